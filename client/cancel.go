package client

import (
	"context"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// Cancel consumes id unless an operation already has. The receipt is the definite answer: cancelled,
// or the outcome of the original. createdAtMs is the original's creation time. It also stops another firm's group with
// that ID and time in which the signer pays or receives. If another firm's group with id has settled, the outcome is
// settled for its payer's cancel with its time, and else conflict; [chain.Receipt.GetOwnResult] then covers the own ID.
func (c *Client) Cancel(ctx context.Context, id string, createdAtMs int64) (*Receipt, error) {
	receivedAt := time.Now()
	exact := Operation{Kind: KindCancel, ID: id, CreatedAtMs: createdAtMs}
	sent := exact
	// The ledger refuses a future time. Under protocol 2 a cancel of any time covers its ID forever.
	if nowMs := receivedAt.UnixMilli(); createdAtMs > nowMs {
		latest, err := c.GetCommit(ctx, 0)
		if err == nil && c.config.Verifier.getProtocol(latest.Header.Height).RenewsIDs &&
			createdAtMs > latest.Header.TimeMs+chain.MaxCreationLeadMs {
			sent.CreatedAtMs = nowMs
		}
	}
	receipt, err := submitAndWait(ctx, c, sent, receivedAt, c.encryptAndEnqueue)
	if err != nil || sent == exact || !c.config.Verifier.getProtocol(receipt.Commit.Header.Height).SeparatesGroupIDs {
		return receipt, err
	}

	// The first cancel has passed the check of forgotten IDs, and a dated ID belongs to no payment.
	dated := Operation{Kind: KindCancel, ID: chain.ComputeDatedID(id, createdAtMs), CreatedAtMs: sent.CreatedAtMs}
	stop, err := submitAndWait(ctx, c, dated, receivedAt, c.submitter.enqueue)
	if err == nil && createdAtMs <= stop.Commit.Header.TimeMs+chain.MaxCreationLeadMs {
		// The group may have settled before stop, and the ledger now accepts its time.
		receipt, err = submitAndWait(ctx, c, exact, receivedAt, c.resolver.submitEncrypted)
	}
	if err != nil {
		return nil, c.newPendingError(&exact, err)
	}
	return receipt, nil
}
