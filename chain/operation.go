package chain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode/utf8"
	"unsafe"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Size limits of operation fields, in bytes.
const (
	MaxMemoBytes    = 500
	MaxPayloadBytes = 128 << 10
)

// MaxExpiryMs is the longest time from the creation of a hold or group to its expiry.
const MaxExpiryMs = 30 * 24 * 3600 * 1000

// Kind selects what an Operation does and which of its fields are encoded.
type Kind uint8

// The operation kinds, with the fields that each uses besides ID and CreatedAtMs. KindHold and the
// later kinds require protocol 2, and those from KindWithdraw on protocol 5.
const (
	KindTransfer       Kind = 1  // Debit, Credit, Currency, Amount, Memo.
	KindCancel         Kind = 2  // None: ID is the ID to cancel.
	KindOpenAccount    Kind = 3  // Credit (the account), Currency.
	KindCloseAccount   Kind = 4  // Debit (the account).
	KindIssue          Kind = 5  // Credit, Currency, Amount, Memo.
	KindRedeem         Kind = 6  // Debit, Currency, Amount, Memo.
	KindGovern         Kind = 7  // Payload (a governance change).
	KindHold           Kind = 8  // Debit, Credit, Currency, Amount, Memo, ExpiresAtMs.
	KindAccept         Kind = 9  // Payload (the hold; see BuildAccept).
	KindReject         Kind = 10 // Memo, Payload (the hold; see BuildReject).
	KindReturn         Kind = 11 // Amount, Memo, Payload (the original; see BuildReturn).
	KindGroup          Kind = 12 // ExpiresAtMs, Payload (the legs; see BuildGroup).
	KindRequireHolds   Kind = 13 // Credit (the account).
	KindAllowTransfers Kind = 14 // Credit (the account).

	KindWithdraw           Kind = 15 // Payload (a group and its submitter; see BuildWithdraw).
	KindDeclareIdentifiers Kind = 16 // Payload (see BuildDeclaration).
	KindMessage            Kind = 17 // Debit (the sender's account), Credit (the recipient's), Memo. It moves nothing.
)

// The flags of the encoded kind.
const (
	flagEncrypted   = 0x80
	flagApproved    = 0x40
	flagConditional = 0x20
	allFlags        = flagEncrypted | flagApproved | flagConditional
)

type kindLayout struct {
	name                                          string
	debit, credit, currency, amount, memo, expiry bool
	maxPayloadBytes                               int
}

var kindLayouts = [256]kindLayout{
	KindTransfer:     {name: "transfer", debit: true, credit: true, currency: true, amount: true, memo: true},
	KindCancel:       {name: "cancel"},
	KindOpenAccount:  {name: "open_account", credit: true, currency: true},
	KindCloseAccount: {name: "close_account", debit: true},
	KindIssue:        {name: "issue", credit: true, currency: true, amount: true, memo: true},
	KindRedeem:       {name: "redeem", debit: true, currency: true, amount: true, memo: true},
	KindGovern:       {name: "govern", maxPayloadBytes: MaxPayloadBytes},
	KindHold: {
		name: "hold", debit: true, credit: true, currency: true, amount: true, memo: true, expiry: true,
	},
	KindAccept:         {name: "accept", maxPayloadBytes: MaxPayloadBytes},
	KindReject:         {name: "reject", memo: true, maxPayloadBytes: MaxPayloadBytes},
	KindReturn:         {name: "return", amount: true, memo: true, maxPayloadBytes: MaxPayloadBytes},
	KindGroup:          {name: "group", expiry: true, maxPayloadBytes: MaxGroupBytes},
	KindRequireHolds:   {name: "require_holds", credit: true},
	KindAllowTransfers: {name: "allow_transfers", credit: true},

	KindWithdraw:           {name: "withdraw", maxPayloadBytes: maxWithdrawBytes},
	KindDeclareIdentifiers: {name: "declare_identifiers", maxPayloadBytes: 1},
	KindMessage:            {name: "message", debit: true, credit: true, memo: true},
}

func (k Kind) String() string { return cmp.Or(kindLayouts[k].name, "unknown") }

// HasMemo reports whether an operation of the kind can carry a memo or details.
func (k Kind) HasMemo() bool { return kindLayouts[k].memo }

// Operation is one instruction to the ledger. Its ID is scoped to the signer of its batch.
type Operation struct {
	Kind        Kind
	ID          string
	CreatedAtMs int64 // Unix milliseconds, fixed by the client; a retry repeats it.
	Debit       string
	Credit      string
	Currency    string
	Amount      int64 // Minor units, positive.
	// Memo is encoded as plaintext. By default the SDK moves it into EncryptedDetails before it signs.
	Memo string
	// Details is input to the SDK, which moves it into EncryptedDetails. It is never encoded.
	Details *Details
	// EncryptedDetails replaces Memo in the encoding. Only the payer and the payee can decrypt it.
	EncryptedDetails string
	ExpiresAtMs      int64 // The first block time at which a hold is over, or a group is rejected.
	Payload          string
	// Approvals holds the signatures of further keys; see AddApproval. It is not part of the digest.
	Approvals string
	// Precondition is empty, or set by SetPrecondition. It is not part of the digest.
	Precondition string
	// Keys are consumed together with ID: the operation executes only if all are unused. They are part of the digest.
	Keys IdempotencyKeys
	// Alias is consumed like a key, but is not part of the digest. The SDK sets it for a chosen ID.
	Alias IDAlias
	// CheckedThroughMs is 0, or the block time through which the sender has searched its own history for ID and Keys.
	// The ledger refuses the operation if its own memory starts later. It is not part of the digest.
	CheckedThroughMs int64
}

// RequiresProtocolV2 reports whether protocol 1 cannot decode the operation.
func (o *Operation) RequiresProtocolV2() bool {
	return o.Kind >= KindHold || o.EncryptedDetails != "" || o.Approvals != "" || o.Precondition != ""
}

// Validate checks the form of every field. It consults no state.
func (o *Operation) Validate() error {
	layout := &kindLayouts[o.Kind]
	if layout.name == "" {
		return fmt.Errorf("operation kind %d is unknown", o.Kind)
	}
	if !layout.debit && o.Debit != "" || !layout.credit && o.Credit != "" || !layout.currency && o.Currency != "" ||
		!layout.amount && o.Amount != 0 || !layout.expiry && o.ExpiresAtMs != 0 ||
		!layout.memo && (o.Memo != "" || o.Details != nil || o.EncryptedDetails != "") ||
		layout.maxPayloadBytes == 0 && o.Payload != "" {
		return fmt.Errorf("operation sets a field that kind %s does not use", o.Kind)
	}
	err := ValidateID(o.ID)
	if err == nil {
		err = validateIdentity(o)
	}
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
	case len(o.Payload) > layout.maxPayloadBytes:
		return fmt.Errorf("payload has %d bytes; the limit is %d", len(o.Payload), layout.maxPayloadBytes)
	case o.Details != nil || o.RequiresProtocolV2():
		return o.validatePaymentFields()
	}
	return nil
}

// validatePaymentFields checks the fields that protocol 1 lacks.
func (o *Operation) validatePaymentFields() (err error) {
	switch size := len(o.EncryptedDetails); {
	case size > 0 && (o.Memo != "" || o.Details != nil):
		return errors.New("operation has both encrypted details and a plaintext memo or details")
	case size > MaxEncryptedDetailsBytes:
		return fmt.Errorf("encrypted details have %d bytes; the limit is %d", size, MaxEncryptedDetailsBytes)
	case kindLayouts[o.Kind].expiry && (o.ExpiresAtMs <= o.CreatedAtMs || o.ExpiresAtMs-o.CreatedAtMs > MaxExpiryMs):
		return fmt.Errorf("expiry time %d ms must be after the creation time %d ms, by at most 30 days",
			o.ExpiresAtMs, o.CreatedAtMs)
	case o.Details != nil:
		_, err = o.AppendPlaintext(nil)
	}
	if err == nil && o.Approvals != "" {
		_, err = o.decodeApprovals()
	}
	switch {
	case err == nil && o.Kind == KindGroup:
		err = o.validateLegs()
	case err == nil && o.Kind.HasOriginal():
		err = o.validateOriginal()
	case err == nil && o.Kind == KindWithdraw:
		err = o.validateWithdraw()
	case err == nil && o.Kind == KindDeclareIdentifiers:
		err = o.validateDeclaration()
	}
	if err == nil && o.Precondition != "" {
		_, err = o.decodePrecondition()
	}
	return err
}

// EncodeTo appends the encoding of an operation that has passed Validate.
func (o *Operation) EncodeTo(w *codec.Writer) {
	if o.CheckedThroughMs != 0 {
		w.PutUint8(markerCheckedThrough)
		w.PutInt64(o.CheckedThroughMs)
	}
	o.Alias.encodeTo(w)
	o.encodeKeys(w)
	start := len(w.Buffer)
	o.encodeFields(w)
	encodeFlaggedFields(w, o, start)
}

// encodeFlaggedFields appends the approvals and the precondition, and sets their flags in the kind at kindOffset.
func encodeFlaggedFields(w *codec.Writer, o *Operation, kindOffset int) {
	if o.Approvals != "" {
		w.Buffer[kindOffset] |= flagApproved
		w.PutString16(o.Approvals)
	}
	if o.Precondition != "" {
		w.Buffer[kindOffset] |= flagConditional
		w.PutString16(o.Precondition)
	}
}

// encodeContent appends the encoding of the operation as GetContent returns it.
func (o *Operation) encodeContent(w *codec.Writer) {
	o.encodeKeys(w)
	o.encodeFields(w)
}

// isContentOnly reports whether the operation's digest covers all of its fields.
func (o *Operation) isContentOnly() bool {
	return o.Approvals == "" && o.Precondition == "" && o.CheckedThroughMs == 0 && o.Alias.Key == ""
}

// encodeFields appends the kind and the fields that it selects.
func (o *Operation) encodeFields(w *codec.Writer) {
	layout, kind, memo := &kindLayouts[o.Kind], uint8(o.Kind), o.Memo
	if o.EncryptedDetails != "" {
		kind, memo = kind|flagEncrypted, o.EncryptedDetails
	}
	w.PutUint8(kind)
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
	}
	if layout.memo {
		w.PutString16(memo)
	}
	if layout.expiry {
		w.PutInt64(o.ExpiresAtMs)
	}
	if layout.maxPayloadBytes > 0 {
		w.PutBytes32(aliasBytes(o.Payload))
	}
}

// ReadOperation decodes and validates an Operation. Its strings alias the reader's buffer, which
// must never change; a caller that retains a string for long clones it to release the buffer.
func ReadOperation(r *codec.Reader) (o Operation) {
	o.decodeFields(r)
	if err := o.Validate(); err != nil {
		r.Fail("%v", err)
	}
	return o
}

// decodeFields is ReadOperation without the validation, into a zero Operation.
func (o *Operation) decodeFields(r *codec.Reader) {
	kind := o.decodeIdentity(r)
	o.Kind = Kind(kind &^ allFlags)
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
	}
	if layout.memo {
		o.Memo = aliasString(r.ReadBytes16())
	}
	if layout.expiry {
		o.ExpiresAtMs = r.ReadInt64()
	}
	if layout.maxPayloadBytes > 0 {
		o.Payload = aliasString(r.ReadBytes32())
	}
	decodeFlaggedFields(r, o, kind)
}

// decodeFlaggedFields applies the flags of the encoded kind, after the other fields are decoded.
func decodeFlaggedFields(r *codec.Reader, o *Operation, kind uint8) {
	if kind&flagEncrypted != 0 {
		if o.Memo, o.EncryptedDetails = "", o.Memo; o.EncryptedDetails == "" {
			r.Fail("operation has the encryption flag but no encrypted details")
		}
	}
	if kind&flagApproved != 0 {
		if o.Approvals = aliasString(r.ReadBytes16()); o.Approvals == "" {
			r.Fail("operation has the approval flag but no approvals")
		}
	}
	if kind&flagConditional != 0 {
		o.Precondition = aliasString(r.ReadBytes16())
		if o.Precondition == "" {
			r.Fail("operation has the precondition flag but no precondition")
		}
	}
}

// ComputeDigest returns the hash that identifies the operation's signer and content. It omits the
// approvals, the precondition, the alias and the checked-through time, so a copy with others is the same operation.
func (o *Operation) ComputeDigest(signer string) Hash {
	w := codec.Writer{Buffer: appendDigestPrefix(make([]byte, 0, typicalDigestInputBytes), signer)}
	o.encodeContent(&w)
	return sha256.Sum256(w.Buffer)
}

const typicalDigestInputBytes = 384

// appendDigestPrefix appends what precedes an encoded operation of signer in the input of its digest.
func appendDigestPrefix(input []byte, signer string) []byte {
	return append(append(append(input, tagOperation...), byte(len(signer))), signer...)
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// aliasBytes returns the bytes of text, which the caller must not modify.
func aliasBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
