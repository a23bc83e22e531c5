package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A block records settled for a hold that opens, as for a transfer that pays. The client returns OutcomeReleased in its
// place once the hold has ended without a payment.

// HoldStateError is the Cause of a PendingError for a hold that was opened, and whose present state is unknown. For a
// cancel it can also mean that the original, which may be such a hold, cannot be read.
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
	if e.Receipt != nil && e.Receipt.Operation.Kind == KindCancel {
		return fmt.Sprintf("the ID's operation has paid or has opened a hold, and its state cannot be read: %v", e.Cause)
	}
	return fmt.Sprintf("the hold was opened, and its present state cannot be read: %v", e.Cause)
}

func (e *HoldStateError) Unwrap() error { return e.Cause }

// wrapReleaseCheck returns a callback that applies resolveOpening or resolveCancel before onResult.
func (r receiptResolver) wrapReleaseCheck(kind Kind, onResult resultCallback, start submissionStart) resultCallback {
	c := r.client
	if c.config.HoldOutcomes.IsRecorded() {
		return onResult
	}
	if kind == KindCancel {
		return func(receipt *Receipt, err error) {
			if err != nil || receipt.Result.Outcome != OutcomeSettled || receipt.Result.OriginalKind != 0 {
				onResult(receipt, err)
				return
			}
			go func() { onResult(r.resolveCancel(receipt, start.receivedAt.Add(c.config.Timeout))) }()
		}
	}
	return func(receipt *Receipt, err error) {
		if err != nil || receipt.Result.Outcome != OutcomeSettled || start.precedesByHeight(receipt) {
			onResult(receipt, err)
			return
		}
		go func() { onResult(r.resolveOpening(receipt, start)) }()
	}
}

// resolveOpening takes the settled receipt of a hold that may have opened before start.
func (r receiptResolver) resolveOpening(receipt *Receipt, start submissionStart) (*Receipt, error) {
	ctx, cancel := context.WithDeadline(r.client.ctx, start.receivedAt.Add(r.client.config.Timeout))
	defer cancel()
	hold := &receipt.Operation
	state, err := r.fetchHoldState(ctx, LookupKey{receipt.Signer, hold.ID, hold.CreatedAtMs}, receipt, &start)
	if errors.Is(err, errReceiptIsCurrent) {
		return receipt, nil
	}
	return buildHoldReceipt(receipt, hold, state, err)
}

// resolveCancel takes the settled receipt of a cancel that came after its ID's operation.
func (r receiptResolver) resolveCancel(receipt *Receipt, deadline time.Time) (*Receipt, error) {
	c := r.client
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return nil, c.newPendingError(&receipt.Operation, err)
	}
	hold, err := FetchOriginalHold(ctx, c, receipt)
	r.lookups.Release(1)
	switch {
	case err != nil:
		return nil, err
	case hold == nil:
		return receipt, nil
	}
	state, err := r.fetchHoldState(ctx, LookupKey{receipt.Signer, hold.ID, hold.CreatedAtMs}, receipt, nil)
	return buildHoldReceipt(receipt, hold, state, err)
}

// FetchOriginalHold takes the receipt of a cancel whose recorded outcome is settled. It returns the hold that has
// consumed the ID, or nil if that was another kind of operation. The error is a *PendingError with a *HoldStateError.
func FetchOriginalHold(ctx context.Context, c *Client, cancel *Receipt) (*Operation, error) {
	if !c.config.Verifier.getProtocol(cancel.GetPosition().Height).HasPaymentOperations {
		return nil, nil
	}
	original, err := fetchCancelledReceipt(ctx, c, cancel)
	if err != nil {
		key := LookupKey{cancel.Signer, cancel.Operation.ID, cancel.Operation.CreatedAtMs}
		return nil, &PendingError{Key: key, Cause: &HoldStateError{Receipt: cancel, Cause: err}}
	} else if original.Operation.Kind != KindHold {
		return nil, nil
	}
	return &original.Operation, nil
}

// fetchCancelledReceipt returns the receipt at the position that the result of cancel names.
func fetchCancelledReceipt(ctx context.Context, c *Client, cancel *Receipt) (*Receipt, error) {
	position := cancel.GetPosition()
	key := LookupKey{Signer: cancel.Signer, ID: cancel.Operation.ID}
	original, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*Receipt, error) {
		receipt, err := c.fetchStatus(ctx, e, key)
		if errors.Is(err, ErrPruned) { // A failure would wait for every endpoint, and leave GetBlock no time.
			return nil, nil
		}
		return receipt, err
	})
	if err == nil && original != nil && original.GetPosition() == position {
		return original, nil
	}
	// No lookup finds another member's group, or an ID that the ledger has forgotten since.
	if err := c.resolver.blockReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.resolver.blockReads.Release(1)
	block, err := c.GetBlock(ctx, position.Height)
	if err != nil {
		return nil, err
	} else if original = block.BuildReceipt(position.Index); original == nil {
		return nil, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
	}
	return original, nil
}

// applyHoldState returns receipt, which reports the opening of its signer's hold, with the hold's present outcome.
func applyHoldState(ctx context.Context, c *Client, receipt *Receipt, hold *Operation) (*Receipt, error) {
	state, err := c.GetPaymentState(ctx, LookupKey{receipt.Signer, hold.ID, hold.CreatedAtMs})
	return buildHoldReceipt(receipt, hold, state, err)
}

// buildHoldReceipt is applyHoldState for the result of a read, state or err.
func buildHoldReceipt(receipt *Receipt, hold *Operation, state *PaymentState, err error) (*Receipt, error) {
	key := LookupKey{receipt.Signer, hold.ID, hold.CreatedAtMs}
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
