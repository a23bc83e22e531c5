package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// A block records settled for a hold that opens, as for a transfer that pays. The client returns OutcomeReleased in its
// place once the hold has ended without a payment.

// HoldStateError is the Cause of a PendingError for a hold that was opened, and whose present state is unknown.
type HoldStateError struct {
	// Receipt has the recorded outcome, which proves only the opening.
	Receipt *Receipt
	// Cause is the failure of the read, or nil if the state is HoldEnded.
	Cause error
}

func (e *HoldStateError) Error() string {
	if e.Cause == nil {
		return "the hold has ended, and the ledger does not show whether it has paid"
	}
	return fmt.Sprintf("the hold was opened, and its present state cannot be read: %v", e.Cause)
}

func (e *HoldStateError) Unwrap() error { return e.Cause }

// wrapReleaseCheck returns a callback that applies resolveRelease before onResult. It precedes the submission.
func (r receiptResolver) wrapReleaseCheck(onResult resultCallback, receivedAt time.Time) resultCallback {
	startHeight := r.client.GetVerifiedHeight()
	return func(receipt *Receipt, err error) {
		if err != nil || !r.mayBeReleased(receipt, startHeight, receivedAt) {
			onResult(receipt, err)
			return
		}
		go func() { onResult(r.resolveRelease(receipt, receivedAt.Add(r.client.config.Timeout))) }()
	}
}

// mayBeReleased reports whether the receipt of an operation that was received at receivedAt and at the verified height
// startHeight can concern a hold that had ended by then. A hold that has opened since then needs no read.
func (r receiptResolver) mayBeReleased(receipt *Receipt, startHeight uint64, receivedAt time.Time) bool {
	operation, header := &receipt.Operation, receipt.Commit.Header
	if receipt.Result.Outcome != OutcomeSettled || r.client.config.HoldOutcomes.IsRecorded() {
		return false
	}
	isNew := !receipt.Result.IsRepeat() && header.Height > startHeight &&
		header.TimeMs >= receivedAt.UnixMilli()-chain.MaxCreationLeadMs &&
		header.TimeMs <= time.Now().UnixMilli()+chain.MaxCreationLeadMs && operation.ExpiresAtMs > receivedAt.UnixMilli()
	return operation.Kind == KindCancel || operation.Kind == KindHold && !isNew
}

// resolveRelease takes the settled receipt of a hold, or of a cancel that came after its ID's operation.
func (r receiptResolver) resolveRelease(receipt *Receipt, deadline time.Time) (*Receipt, error) {
	c := r.client
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return nil, c.newPendingError(&receipt.Operation, err)
	}
	defer r.lookups.Release(1)
	opening := receipt
	if receipt.Operation.Kind == KindCancel {
		var err error
		opening, err = fetchRecordedReceipt(ctx, c, LookupKey{Signer: receipt.Signer, ID: receipt.Operation.ID})
		switch {
		case errors.Is(err, ErrPruned), errors.Is(err, errNoResult), err == nil && opening.Operation.Kind != KindHold:
			return receipt, nil
		case err != nil:
			return nil, c.newPendingError(&receipt.Operation, fmt.Errorf("read the cancelled operation: %w", err))
		}
	}
	return applyHoldState(ctx, c, receipt, &opening.Operation)
}

// applyHoldState returns receipt, which reports the opening of its signer's hold, with the hold's present outcome.
func applyHoldState(ctx context.Context, c *Client, receipt *Receipt, hold *Operation) (*Receipt, error) {
	key := LookupKey{receipt.Signer, hold.ID, hold.CreatedAtMs}
	state, err := c.GetPaymentState(ctx, key)
	if pending, isPending := errors.AsType[*PendingError](err); isPending {
		err = pending.Cause
	} else if err == nil && state.Operation != hold.GetContent() {
		err = errors.New("the state is that of another use of the ID")
	}
	switch {
	case err != nil || state.Status == HoldEnded:
		return nil, &PendingError{Key: key, Cause: &HoldStateError{Receipt: receipt, Cause: err}}
	case state.Status == HoldRejected || state.Status == HoldExpired:
		released := *receipt
		released.Result.Outcome = OutcomeReleased
		return &released, nil
	}
	return receipt, nil
}
