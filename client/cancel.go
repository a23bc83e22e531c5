package client

import (
	"context"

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
	return c.Submit(ctx, withdraw)
}
