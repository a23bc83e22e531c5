package chain

import (
	"cmp"
	"fmt"
	"unicode/utf8"
	"unsafe"

	"github.com/wickerline/wickerline/internal/codec"
)

// Size limits of operation fields, in bytes.
const (
	MaxMemoBytes    = 500
	MaxPayloadBytes = 128 << 10
)

// Kind selects what an Operation does and which of its fields are encoded.
type Kind uint8

// The operation kinds, with the fields that each uses besides ID and CreatedAtMs.
const (
	KindTransfer     Kind = 1 // Debit, Credit, Currency, Amount, Memo.
	KindCancel       Kind = 2 // None: ID is the ID to cancel.
	KindOpenAccount  Kind = 3 // Credit (the account), Currency.
	KindCloseAccount Kind = 4 // Debit (the account).
	KindIssue        Kind = 5 // Credit, Currency, Amount, Memo.
	KindRedeem       Kind = 6 // Debit, Currency, Amount, Memo.
	KindGovern       Kind = 7 // Payload.
)

type kindLayout struct {
	name                                     string
	debit, credit, currency, amount, payload bool
}

var kindLayouts = [256]kindLayout{
	KindTransfer:     {name: "transfer", debit: true, credit: true, currency: true, amount: true},
	KindCancel:       {name: "cancel"},
	KindOpenAccount:  {name: "open_account", credit: true, currency: true},
	KindCloseAccount: {name: "close_account", debit: true},
	KindIssue:        {name: "issue", credit: true, currency: true, amount: true},
	KindRedeem:       {name: "redeem", debit: true, currency: true, amount: true},
	KindGovern:       {name: "govern", payload: true},
}

func (k Kind) String() string { return cmp.Or(kindLayouts[k].name, "unknown") }

// Operation is one instruction to the ledger. Its ID is scoped to the signer of its batch.
type Operation struct {
	Kind        Kind
	ID          string
	CreatedAtMs int64 // Unix milliseconds, fixed by the client; a retry repeats it.
	Debit       string
	Credit      string
	Currency    string
	Amount      int64 // Minor units, positive.
	Memo        string
	Payload     string // An encoded governance change.
}

// Validate checks the form of every field. It consults no state.
func (o *Operation) Validate() error {
	layout := &kindLayouts[o.Kind]
	if layout.name == "" {
		return fmt.Errorf("operation kind %d is unknown", o.Kind)
	}
	if !layout.debit && o.Debit != "" || !layout.credit && o.Credit != "" || !layout.currency && o.Currency != "" ||
		!layout.amount && (o.Amount != 0 || o.Memo != "") || !layout.payload && o.Payload != "" {
		return fmt.Errorf("operation sets a field that kind %s does not use", o.Kind)
	}
	err := ValidateID(o.ID)
	if err == nil && layout.debit {
		err = ValidateAccount("debit account", o.Debit)
	}
	if err == nil && layout.credit {
		err = ValidateAccount("credit account", o.Credit)
	}
	if err == nil && layout.currency {
		err = ValidateCurrency(o.Currency)
	}
	switch {
	case err != nil:
		return err
	case o.CreatedAtMs <= 0:
		return fmt.Errorf("creation time %d ms must be positive", o.CreatedAtMs)
	case layout.amount && o.Amount <= 0:
		return fmt.Errorf("amount %d must be positive", o.Amount)
	case len(o.Memo) > MaxMemoBytes:
		return fmt.Errorf("memo has %d bytes; the limit is %d", len(o.Memo), MaxMemoBytes)
	case !utf8.ValidString(o.Memo):
		return fmt.Errorf("memo %.32q is not valid UTF-8", o.Memo)
	case len(o.Payload) > MaxPayloadBytes:
		return fmt.Errorf("payload has %d bytes; the limit is %d", len(o.Payload), MaxPayloadBytes)
	}
	return nil
}

// EncodeTo appends the encoding of an operation that has passed Validate.
func (o *Operation) EncodeTo(w *codec.Writer) {
	layout := &kindLayouts[o.Kind]
	w.PutUint8(uint8(o.Kind))
	w.PutString8(o.ID)
	w.PutInt64(o.CreatedAtMs)
	if layout.debit {
		w.PutString8(o.Debit)
	}
	if layout.credit {
		w.PutString8(o.Credit)
	}
	if layout.currency {
		w.PutString8(o.Currency)
	}
	if layout.amount {
		w.PutInt64(o.Amount)
		w.PutString16(o.Memo)
	}
	if layout.payload {
		w.PutBytes32([]byte(o.Payload))
	}
}

// ReadOperation decodes and validates an Operation. Its strings alias the reader's buffer, which
// must never change; a caller that retains a string for long clones it to release the buffer.
func ReadOperation(r *codec.Reader) (o Operation) {
	o.Kind = Kind(r.ReadUint8())
	layout := &kindLayouts[o.Kind]
	o.ID = aliasString(r.ReadBytes8())
	o.CreatedAtMs = r.ReadInt64()
	if layout.debit {
		o.Debit = aliasString(r.ReadBytes8())
	}
	if layout.credit {
		o.Credit = aliasString(r.ReadBytes8())
	}
	if layout.currency {
		o.Currency = aliasString(r.ReadBytes8())
	}
	if layout.amount {
		o.Amount = r.ReadInt64()
		o.Memo = aliasString(r.ReadBytes16())
	}
	if layout.payload {
		o.Payload = aliasString(r.ReadBytes32())
	}
	if err := o.Validate(); err != nil {
		r.Fail("%v", err)
	}
	return o
}

// ComputeDigest returns the hash that identifies the operation's signer and content.
func (o *Operation) ComputeDigest(signer string) Hash {
	return computeOperationDigest(signer, codec.Encode(o))
}

func computeOperationDigest(signer string, encodedOperation []byte) Hash {
	return ComputeHash(tagOperation, []byte{byte(len(signer))}, []byte(signer), encodedOperation)
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
