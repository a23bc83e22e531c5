package chain

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// IDKeyBytes is the size of the hash under which the ledger records a signer's ID.
const IDKeyBytes = 16

// IDKeyTag starts the input of that hash.
const IDKeyTag = "wickerline/1/id-key\x00"

// Precondition makes the ledger refuse an operation if another form of one of its payments may have executed in a block
// that its sender has not compared. Forms are related by their amount and by an identifier: a second ID, or else the
// ID. It requires protocol 3.
type Precondition struct {
	// Height is the last block with which the sender has compared the payments.
	Height uint64
	// SecondKeys has one element for each of ListPayments: "", or the ComputeIDKey of its second ID.
	SecondKeys []string
}

// ComputeIDKey returns the hash under which the ledger records id for signer.
func ComputeIDKey(signer, id string) string {
	digest := ComputeHash(IDKeyTag, []byte{byte(len(signer))}, []byte(signer), []byte(id))
	return string(digest[:IDKeyBytes])
}

// ListPayments returns the legs of a valid group, or a transfer, hold or return itself, and nil for any other kind.
func (o *Operation) ListPayments() []Operation {
	if o.Kind == KindTransfer || o.Kind == KindHold || o.Kind == KindReturn {
		return []Operation{*o}
	}
	return o.ListLegs()
}

// SetPrecondition replaces the operation's precondition. That changes neither its digest nor its approvals.
func (o *Operation) SetPrecondition(precondition Precondition) error {
	var w codec.Writer
	w.PutUint64(precondition.Height)
	for _, key := range precondition.SecondKeys {
		if err := validateSecondKey(key); err != nil {
			return err
		}
		w.PutString8(key)
	}
	o.Precondition = aliasString(w.Buffer)
	_, err := o.decodePrecondition()
	return err
}

// GetPrecondition returns the precondition of a valid operation, or the zero Precondition if it has none.
func (o *Operation) GetPrecondition() Precondition {
	if o.Precondition == "" {
		return Precondition{}
	}
	precondition, _ := o.decodePrecondition() // Validate has decoded it.
	return precondition
}

// GetContent returns the operation as in its digest and its receipt: without approvals, precondition, alias and
// checked-through time.
func (o *Operation) GetContent() Operation {
	content := *o
	content.Approvals = ""
	content.Precondition = ""
	content.CheckedThroughMs = 0
	content.Alias = IDAlias{}
	return content
}

func (o *Operation) decodePrecondition() (Precondition, error) {
	paymentCount := len(o.ListPayments())
	if paymentCount == 0 {
		return Precondition{}, errors.New("only a transfer, hold, return or group can have a precondition")
	}
	r := codec.NewReader(aliasBytes(o.Precondition))
	precondition := Precondition{Height: r.ReadUint64(), SecondKeys: make([]string, paymentCount)}
	for index := range paymentCount {
		precondition.SecondKeys[index] = aliasString(r.ReadBytes8())
		if err := validateSecondKey(precondition.SecondKeys[index]); err != nil {
			return Precondition{}, err
		}
	}
	if err := r.Finish(); err != nil {
		return Precondition{}, fmt.Errorf("precondition for %d payments: %w", paymentCount, err)
	}
	return precondition, nil
}

func validateSecondKey(key string) error {
	if key != "" && len(key) != IDKeyBytes {
		return fmt.Errorf("second key of a precondition has %d bytes; expected 0 or %d", len(key), IDKeyBytes)
	}
	return nil
}
