package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// NewHold returns NewOperation for a two-phase transfer. It reserves amount minor units until the payee
// accepts or rejects it, or lifetime has passed.
func NewHold(debit, credit string, amount int64, currency string, lifetime time.Duration) Operation {
	hold := NewTransfer(debit, credit, amount, currency)
	hold.Kind, hold.ExpiresAtMs = KindHold, hold.CreatedAtMs+lifetime.Milliseconds()
	return hold
}

// NewAccept returns NewOperation for the payee's acceptance of hold, which comes from GetPayment or a receipt.
func NewAccept(hold Operation) (Operation, error) {
	accept := NewOperation(KindAccept)
	return chain.BuildAccept(accept.ID, accept.CreatedAtMs, hold)
}

// NewReject returns NewOperation for the payee's rejection of hold. Its Memo or Details can give the cause.
func NewReject(hold Operation) (Operation, error) {
	reject := NewOperation(KindReject)
	return chain.BuildReject(reject.ID, reject.CreatedAtMs, hold)
}

// NewReturn returns NewOperation for paying back amount minor units of original, which comes from
// GetPayment or a receipt.
func NewReturn(original Operation, amount int64) (Operation, error) {
	operation := NewOperation(KindReturn)
	return chain.BuildReturn(operation.ID, operation.CreatedAtMs, original, amount)
}

// NewGroup returns NewOperation for transfers that settle together or not at all, within lifetime. A leg
// with a memo or details has been through its payer's EncryptDetails. Every payer but the submitting
// firm adds its Approve.
func NewGroup(lifetime time.Duration, legs ...Operation) (Operation, error) {
	group := NewOperation(KindGroup)
	for _, leg := range legs {
		if leg.Approvals != "" {
			return Operation{}, fmt.Errorf("leg %q has an approval, with which it could settle outside the group; "+
				"approve only the group", leg.ID)
		}
		group.CreatedAtMs = max(group.CreatedAtMs, leg.CreatedAtMs) // Another payer's clock may be ahead.
	}
	return chain.BuildGroup(GenerateID(group.CreatedAtMs), group.CreatedAtMs,
		group.CreatedAtMs+lifetime.Milliseconds(), legs)
}

// Approve returns operation with the signature of the client's key: as a second signature, or as its
// firm's consent to a group. submitter is the firm that will submit it. Submit checks that the key can
// sign. Approve uses the network only to read the ID retention, for a leg with a chosen ID and no Config.IDHistory.
func (c *Client) Approve(submitter string, operation Operation) (Operation, error) {
	if c.key == nil {
		return Operation{}, errors.New("client configuration has no Key, so it cannot approve")
	}
	if err := c.config.validateSignedForm(submitter, &operation); err != nil {
		return Operation{}, err
	}
	if submitter != c.config.Signer { // The submitter can send the client's legs until the group expires.
		// An approval states no checked-through time, so the ledger cannot catch a shortened retention.
		if c.protocol.lacksRetention(submitter, &operation, time.Now()) {
			if err := c.protocol.fetchEpoch(c.ctx); err != nil {
				return Operation{}, fmt.Errorf("read the ID retention: %w", err)
			}
		}
		if err := c.config.checkIDReuse(submitter, &operation, time.UnixMilli(operation.ExpiresAtMs)); err != nil {
			return Operation{}, err
		}
		if err := c.config.checkApprovalLead(submitter, &operation); err != nil {
			return Operation{}, err
		}
	}
	message := chain.BuildApprovalMessage(c.config.Verifier.GetChainID(), operation.ComputeDigest(submitter),
		c.config.Signer)
	signature, err := c.key.signMessage(message)
	if err == nil {
		err = operation.AddApproval(
			chain.Approval{Approver: c.config.Signer, Key: c.key.publicKey, Signature: signature},
		)
	}
	return operation, err
}

// validateSignedForm refuses an operation that EncryptDetails would still change.
func (c *Config) validateSignedForm(submitter string, operation *Operation) error {
	if operation.Details != nil || operation.Memo != "" && !c.PublicMemos {
		return fmt.Errorf(
			"operation %q has a plaintext memo or details; call EncryptDetails first, or allow public memos",
			operation.ID,
		)
	}
	return errors.Join(chain.ValidateName("submitter", submitter), c.validateOperation(operation))
}

// GetPayment returns payer's settled transfer, leg or hold with id, as an accept, reject or return
// embeds it. Its errors are those of GetOperationStatus, or say that the ID belongs to no such payment.
func (c *Client) GetPayment(ctx context.Context, payer, id string) (Operation, error) {
	receipt, err := c.GetOperationStatus(ctx, LookupKey{Signer: payer, ID: id})
	if err != nil {
		return Operation{}, err
	}
	payment, _ := receipt.FindOperation(payer, id)
	if !receipt.Result.Outcome.IsSuccess() || payment.Kind != KindTransfer && payment.Kind != KindHold {
		return Operation{}, fmt.Errorf(
			"operation %q of %s has kind %s and outcome %s; expected a settled transfer or hold", id, payer,
			payment.Kind, receipt.Result.Outcome,
		)
	}
	return payment, nil
}
