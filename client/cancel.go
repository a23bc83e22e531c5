package client

import (
	"context"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// BuildCancel returns the operation that consumes the signer's ID and idempotency keys of original, unless they are
// used.
func (c *Client) BuildCancel(original Operation) Operation {
	createdAtMs, isGenerated := chain.ParseGeneratedID(original.ID)
	if !isGenerated {
		createdAtMs = original.CreatedAtMs
	}
	// The ledger refuses a future time, and a cancel of any time covers its ID forever.
	createdAtMs = min(createdAtMs, c.config.Verifier.GetChainTime().UnixMilli())
	return Operation{Kind: KindCancel, ID: original.ID, Keys: original.Keys, CreatedAtMs: createdAtMs}
}

// Cancel consumes the signer's id unless an operation already has. The receipt is the definite answer: cancelled, or
// the outcome of the original. createdAtMs is the original's creation time. For another firm's group use Withdraw.
func (c *Client) Cancel(ctx context.Context, id string, createdAtMs int64) (*Receipt, error) {
	return c.Submit(ctx, c.BuildCancel(Operation{ID: id, CreatedAtMs: createdAtMs}))
}

// Withdraw stops submitter's group, in which the signer is the submitter, a payer or a payee. The receipt is that
// group's definite outcome: cancelled, or settled or rejected if it has executed. It requires protocol 5.
func (c *Client) Withdraw(ctx context.Context, submitter string, group Operation) (*Receipt, error) {
	withdraw, err := chain.BuildWithdraw(c.config.Verifier.GetChainTime().UnixMilli(), submitter, group)
	if err != nil {
		return nil, err
	}
	receipt, err := c.Submit(ctx, withdraw)
	isOwnEncrypted := func(leg Operation) bool { return leg.EncryptedDetails != "" && leg.GetPayer() == submitter }
	if err != nil || receipt.Result.Outcome != OutcomeCancelled || submitter != c.config.Signer ||
		group.Approvals != "" || !slices.ContainsFunc(group.ListLegs(), isOwnEncrypted) {
		return receipt, err
	}
	return cancelOtherCiphertexts(ctx, c, group, receipt)
}

// cancelOtherCiphertexts returns the receipt of a copy of the signer's group that has executed under other encryption
// keys, or else withdrawal. A withdraw names one ciphertext, so only a cancel of the group's ID stops or finds that
// copy.
func cancelOtherCiphertexts(ctx context.Context, c *Client, group Operation, withdrawal *Receipt) (*Receipt, error) {
	cancel, err := c.Submit(ctx, c.BuildCancel(group))
	if err != nil {
		return nil, err
	} else if cancel.Result.Outcome == OutcomeCancelled || !cancel.Result.IsRepeat() {
		return withdrawal, nil
	}
	original, err := c.FetchOriginal(ctx, cancel)
	isSame := false
	if err == nil {
		isSame, err = c.IsSameOperation(c.config.Signer, original.Operation, group)
	}
	if err != nil {
		return nil, c.newPendingError(&group, err)
	} else if isSame && original.Result.Reason != ReasonWithdrawn {
		return original, nil
	}
	return withdrawal, nil
}
