package chain

import (
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxWithdrawBytes bounds a group with its ID, its times and its submitter's name.
const maxWithdrawBytes = MaxGroupBytes + 128

// BuildWithdraw returns the operation with which a party stops submitter's group, unless that has executed.
func BuildWithdraw(createdAtMs int64, submitter string, group Operation) (Operation, error) {
	if err := ValidateName("submitter", submitter); err != nil {
		return Operation{}, err
	}
	if err := group.validateEncodable(); err != nil {
		return Operation{}, fmt.Errorf("group %q: %w", group.ID, err)
	}
	var w codec.Writer
	w.PutString8(submitter)
	group.encodeContent(&w)
	withdraw := Operation{
		Kind: KindWithdraw, ID: group.ComputeWithdrawalID(submitter), CreatedAtMs: createdAtMs,
		Payload: aliasString(w.Buffer),
	}
	return withdraw, withdraw.Validate()
}

// GetWithdrawnGroup returns the group that a valid withdraw embeds, and zero values for any other kind.
func (o *Operation) GetWithdrawnGroup() (submitter string, group Operation) {
	if o.Kind == KindWithdraw {
		submitter, group, _ = o.decodeWithdrawnGroup() // Validate has decoded the payload.
	}
	return submitter, group
}

func (o *Operation) decodeWithdrawnGroup() (submitter string, group Operation, err error) {
	r := codec.NewReader(aliasBytes(o.Payload))
	submitter = aliasString(r.ReadBytes8())
	group.decodeFields(r)
	return submitter, group, r.Finish()
}

func (o *Operation) validateWithdraw() error {
	submitter, group, err := o.decodeWithdrawnGroup()
	if err != nil {
		return fmt.Errorf("payload of %s: %w", o.Kind, err)
	}
	if err := ValidateName("submitter", submitter); err != nil {
		return err
	}
	if err := group.validateEmbedded(group.Kind == KindGroup, o.Kind); err != nil {
		return err
	}
	if expected := group.ComputeWithdrawalID(submitter); o.ID != expected {
		return fmt.Errorf("withdraw has id %q; expected its group's withdrawal ID %q", o.ID, expected)
	}
	return nil
}
