package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxResolverLookups bounds the concurrent reads of a receiptResolver. It is half of a signer's concurrent_requests.
const maxResolverLookups = 128

// maxResolverBlockReads bounds those that read a whole block. It is a signer's limit of subscriptions.
const maxResolverBlockReads = 16

// maxHoldStateReads bounds its concurrent reads of holds' states. It is a quarter of a signer's concurrent_requests.
const maxHoldStateReads = 64

// errReceiptIsCurrent means that a receipt is from after the start of its submission, and so needs no read.
var errReceiptIsCurrent = errors.New("the receipt's block was committed during the submission")

// HoldEndedError is the Cause of a PendingError for an accept or reject that came after the end of a hold which has
// paid or may have. Its Receipt has the reason expired or hold_not_open, and that operation moved nothing.
type HoldEndedError struct {
	Receipt *Receipt
	// State is the hold's, with the accept as its Answer if that is proven. It is nil if it could not be read.
	State *PaymentState
}

func (e *HoldEndedError) Error() string {
	if e.State != nil && e.State.Status.IsPaid() {
		return "the hold was accepted earlier, and has paid"
	}
	return "the hold had ended, and may have paid"
}

// receiptResolver replaces the receipts that are true of one operation's bytes and misleading about its payment.
type receiptResolver struct {
	client       *Client
	lookups      *semaphore.Weighted
	blockReads   *semaphore.Weighted
	stateReads   *semaphore.Weighted
	startHeights *startHeightReader
}

func newReceiptResolver(c *Client) receiptResolver {
	return receiptResolver{
		client:       c,
		lookups:      semaphore.NewWeighted(maxResolverLookups),
		blockReads:   semaphore.NewWeighted(maxResolverBlockReads),
		stateReads:   semaphore.NewWeighted(maxHoldStateReads),
		startHeights: new(startHeightReader),
	}
}

// submitEncrypted queues an operation that is ready for signing. Its timeout has started at receivedAt.
func (r receiptResolver) submitEncrypted(operation Operation, receivedAt time.Time, onResult resultCallback) error {
	hasDetails := operation.EncryptedDetails != "" || operation.Memo != "" || operation.Kind == KindGroup
	isAnswer := operation.Kind.IsHoldAnswer()
	r.client.config.setCheckedThrough(&operation, receivedAt)
	// Every copy of a hold with keys is in a batch of version 2, whose outcome hold_opened needs no interpretation.
	isCheckedHold := operation.Kind == KindHold && !operation.HasKeys() && !r.client.config.HoldOutcomes.IsRecorded()
	start := submissionStart{receivedAt: receivedAt}
	if isAnswer || isCheckedHold {
		start.height = r.startHeights.requestHeight(r.client)
	}
	if isCheckedHold || operation.Kind == KindCancel {
		onResult = r.wrapReleaseCheck(operation.Kind, onResult, start)
	}
	if hasDetails || isAnswer {
		onResult = r.wrapResolution(hasDetails, isAnswer, onResult, start)
	}
	if isCheckedHold {
		// A hold that is sent after the check opens above start.height, and so needs no read of its state.
		return r.client.holdQueue.enqueue(queuedOperation{operation, onResult, receivedAt, start.height})
	}
	return r.client.submitter.enqueue(operation, receivedAt, onResult)
}

// wrapResolution returns a callback that applies resolveConflict or resolveLateAnswer before onResult.
func (r receiptResolver) wrapResolution(
	hasDetails, isAnswer bool, onResult resultCallback, start submissionStart,
) resultCallback {
	deadline := start.receivedAt.Add(r.client.config.Timeout)
	return func(receipt *Receipt, err error) {
		switch {
		case err == nil && hasDetails && receipt.Result.Outcome == OutcomeConflict:
			go func() { onResult(r.resolveConflict(receipt, deadline)) }()
		case err == nil && isAnswer && provesUnpaidHold(r.client.config.Verifier, receipt):
			if !start.precedesByHeight(receipt) { // The hold may have opened and paid after an earlier execution.
				go func() { onResult(r.resolveLateAnswer(receipt, &start, deadline)) }()
				return
			}
			onResult(receipt, nil)
		case err == nil && isAnswer && (receipt.Result.Reason == ReasonExpired || receipt.Result.Reason == ReasonHoldNotOpen):
			go func() { onResult(r.resolveLateAnswer(receipt, nil, deadline)) }()
		default:
			onResult(receipt, err)
		}
	}
}

// fetchHoldState returns the present state of the hold with key. If start is not nil and is found to precede receipt,
// it returns errReceiptIsCurrent without a read.
func (r receiptResolver) fetchHoldState(
	ctx context.Context, key LookupKey, receipt *Receipt, start *submissionStart,
) (*PaymentState, error) {
	c, checkedAt := r.client, time.Now()
	// The check takes no slot, so that any number of receipts share one round trip to the witness.
	if err := c.confirmHeight(ctx); err != nil {
		return nil, err
	}
	confirmedHeight := c.GetVerifiedHeight()
	if err := r.stateReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.stateReads.Release(1)
	latest := c.config.Verifier.getLatestCommit().Header
	if start != nil && latest != nil && start.precedesByAge(receipt, checkedAt, confirmedHeight, latest) {
		return nil, errReceiptIsCurrent
	}
	return readPaymentState(ctx, c, key, readWithFailover)
}

// resolveLateAnswer takes the receipt of an accept or reject with the reason expired or hold_not_open, which the ledger
// also gives for an answered hold whose record it no longer has, or never had. It returns late only if the hold never
// paid. start is nil unless provesUnpaidHold accepts late.
func (r receiptResolver) resolveLateAnswer(late *Receipt, start *submissionStart, deadline time.Time) (*Receipt, error) {
	c := r.client
	hold := late.Operation.GetOriginal()
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	ended := &HoldEndedError{Receipt: late}
	state, err := r.fetchHoldState(ctx, LookupKey{hold.GetPayer(), hold.ID, hold.CreatedAtMs}, late, start)
	switch {
	case errors.Is(err, errReceiptIsCurrent):
		return late, nil
	case err == nil && state.Operation == hold:
		ended.State = state
	case (err == nil || errors.Is(err, errNoResult)) && late.Result.Reason == ReasonHoldNotOpen &&
		hold.CreatedAtMs >= c.config.Verifier.ComputeIDHorizonMs(late.Commit.Header.TimeMs):
		return late, nil // The ledger still remembers every operation of that time, so this hold has never opened.
	}
	if state := ended.State; state != nil && !state.Status.IsPaid() && state.Status != HoldEnded {
		return late, nil
	}
	return nil, c.newPendingError(&late.Operation, ended)
}

// resolveConflict compares plaintext. The ledger compares bytes, so to it a retry under other encryption keys is a
// conflict. Such a retry gets the original's receipt.
func (r receiptResolver) resolveConflict(conflict *Receipt, deadline time.Time) (*Receipt, error) {
	c := r.client
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	original, err := r.fetchOriginal(ctx, conflict)
	if err != nil { // Also for ErrPruned: without the original, the conflict may be a retry of a settled payment.
		return nil, c.newPendingError(&conflict.Operation,
			fmt.Errorf("read the operation that consumed the ID: %w", err))
	}
	operation, _ := original.FindOperation(conflict.Signer, conflict.Operation.ID)
	switch isSame, err := c.IsSameOperation(conflict.Signer, operation, conflict.Operation); {
	case err != nil: // Either receipt could be a wrong answer.
		return nil, c.newPendingError(&conflict.Operation, err)
	case isSame:
		return original, nil
	default:
		return conflict, nil
	}
}

func (r receiptResolver) fetchOriginal(ctx context.Context, conflict *Receipt) (*Receipt, error) {
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.lookups.Release(1)
	for failureCount := 1; ; failureCount++ {
		key := LookupKey{Signer: conflict.Signer, ID: conflict.Operation.ID}
		original, err := fetchRecordedReceipt(ctx, r.client, key)
		if err == nil && original.GetPosition() != conflict.GetPosition() {
			original, err = nil, errors.New("the receipt is that of an earlier use of the ID")
		}
		if err == nil || errors.Is(err, ErrPruned) || !waitForDelay(ctx, computeRetryDelay(failureCount)) {
			return original, err
		}
	}
}

// comparison is the relation of a retry to its original. That of a whole is the greatest of its parts.
type comparison int

const (
	contentEqual comparison = iota
	contentUnknown
	contentDifferent
)

// IsSameOperation reports whether retry differs from signer's original at most in its approvals, its precondition and
// how its memo and details are encrypted. Both are in their signed form. The error is ErrUnreadableOriginal
// if the answer depends on details that the client cannot decrypt.
func (c *Client) IsSameOperation(signer string, original, retry Operation) (bool, error) {
	result := compareOperations(c.keyring, signer, original, retry)
	if result == contentUnknown {
		return false, ErrUnreadableOriginal
	}
	return result == contentEqual, nil
}

func compareOperations(keyring *Keyring, signer string, original, retry Operation) comparison {
	originalLegs, retryLegs := original.ListLegs(), retry.ListLegs()
	if len(originalLegs) != len(retryLegs) {
		return contentDifferent
	}
	result := compareDetails(keyring, signer, &original, &retry)
	for index, leg := range originalLegs {
		result = max(result, compareOperations(keyring, leg.GetPayer(), leg, retryLegs[index]))
	}
	for _, operation := range []*Operation{&original, &retry} {
		*operation = operation.GetContent()
		operation.Memo = ""
		operation.EncryptedDetails = ""
		if operation.Kind == KindGroup {
			operation.Payload = ""
		}
	}
	if original != retry {
		return contentDifferent
	}
	return result
}

func compareDetails(keyring *Keyring, signer string, original, retry *Operation) comparison {
	originalDetails, originalErr := keyring.Decrypt(signer, original)
	retryDetails, retryErr := keyring.Decrypt(signer, retry)
	var isEqual bool
	switch {
	case originalErr != nil || retryErr != nil:
		isEqual = original.EncryptedDetails == retry.EncryptedDetails
		// Lengths prove nothing, since the same details have another in each form.
		if !isEqual && original.EncryptedDetails+original.Memo != "" && retry.EncryptedDetails+retry.Memo != "" {
			return contentUnknown
		}
	case originalDetails != nil && retryDetails != nil && (original.Memo != "" || retry.Memo != ""):
		isEqual = originalDetails.Memo == retryDetails.Memo // A public memo has no elements to compare.
	default:
		isEqual = reflect.DeepEqual(originalDetails, retryDetails)
	}
	if isEqual {
		return contentEqual
	}
	return contentDifferent
}
