package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
)

// maxResolverLookups bounds the concurrent reads of a receiptResolver. It is half of a signer's concurrent_requests.
const maxResolverLookups = 128

// maxResolverBlockReads bounds those that read a whole block. It is a signer's limit of subscriptions.
const maxResolverBlockReads = 16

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
	client     *Client
	lookups    *semaphore.Weighted
	blockReads *semaphore.Weighted
}

func newReceiptResolver(c *Client) receiptResolver {
	return receiptResolver{
		client:     c,
		lookups:    semaphore.NewWeighted(maxResolverLookups),
		blockReads: semaphore.NewWeighted(maxResolverBlockReads),
	}
}

// submitEncrypted queues an operation that is ready for signing.
func (r *receiptResolver) submitEncrypted(operation Operation, waiter caller) error {
	c := r.client
	if operation.Alias.BlindingKeyPrefix != 0 {
		waiter.onResult = c.aliases.resendIfStale(operation, waiter)
	}
	if mayNeedResolution(&operation) {
		onResult, receivedAt := waiter.onResult, waiter.receivedAt
		waiter.onResult = func(receipt *Receipt, err error) {
			if refusal, isRefused := errors.AsType[*RefusedCopyError](err); isRefused && isRefusedAsLinked(refusal.Receipt) {
				onResult(nil, c.newPendingError(&refusal.Receipt.Operation, ErrLinkedIdentifier))
			} else if err != nil {
				onResult(nil, err)
			} else if resolve := r.selectResolution(receipt); resolve == nil {
				onResult(receipt, nil)
			} else {
				go func() { onResult(r.runResolution(resolve, receipt, receivedAt.Add(c.config.Timeout))) }()
			}
		}
	}
	return c.submitter.enqueue(operation, waiter)
}

// mayNeedResolution excludes payments with keys whose caller searches its own history: that caller also compares the
// originals.
func mayNeedResolution(operation *Operation) bool {
	return !isCheckedByCaller(operation) &&
		(mayHaveOtherForm(operation) || operation.Kind == KindCancel || operation.Kind.IsHoldAnswer())
}

// mayHaveOtherForm reports whether another sender can give operation another digest, by its encryption or by the keys
// that an import adds to a payment.
func mayHaveOtherForm(operation *Operation) bool {
	return operation.Amount != 0 || operation.EncryptedDetails != "" || operation.Memo != "" || operation.Kind == KindGroup
}

// resolution returns the receipt that its caller gets, or the Cause of a PendingError.
type resolution func(context.Context, *Receipt) (*Receipt, error)

// selectResolution returns nil if receipt needs no read, as every receipt of a first submission with an effect.
func (r *receiptResolver) selectResolution(receipt *Receipt) resolution {
	result := receipt.Result
	switch kind := receipt.Operation.Kind; {
	case result.Outcome == OutcomeConflict && mayHaveOtherForm(&receipt.Operation):
		return r.resolveConflict
	case result.IsLinkRepeat():
		return func(context.Context, *Receipt) (*Receipt, error) { return nil, ErrLinkedIdentifier }
	case mayRepeatLinkingCancel(r.client.config.Verifier, receipt):
		return r.resolveCancelledIdentifier
	case kind == KindCancel && result.Outcome == OutcomeSettled && result.OriginalKind == 0:
		return r.resolveCancel
	case kind.IsHoldAnswer() && result.Outcome == OutcomeRejected &&
		(result.Reason == ReasonExpired || result.Reason == ReasonHoldNotOpen) &&
		!provesUnpaidHold(r.client.config.Verifier, receipt):
		return r.resolveLateAnswer
	}
	return nil
}

func (r *receiptResolver) runResolution(resolve resolution, receipt *Receipt, deadline time.Time) (*Receipt, error) {
	ctx, cancel := context.WithDeadline(r.client.ctx, deadline)
	defer cancel()
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return nil, r.client.newPendingError(&receipt.Operation, err)
	}
	defer r.lookups.Release(1)
	resolved, err := resolve(ctx, receipt)
	if err != nil {
		return nil, r.client.newPendingError(&receipt.Operation, err)
	}
	return resolved, nil
}

// provesUnpaidHold reports whether the receipt of a rejected accept or reject shows that its hold had not paid at its
// block. The reason is hold_accepted for as long as the ledger remembers an accept. A repeat has an earlier block's
// reason, and before protocol 5 validators can answer a repeat with that block's receipt.
func provesUnpaidHold(v *Verifier, answer *Receipt) bool {
	header := answer.Commit.Header
	// An epoch that is announced and not yet verified may have shortened the ID retention.
	knowsRetention := header.NextEpochHash == header.EpochHash
	earliestAcceptMs := answer.Operation.GetOriginal().CreatedAtMs - chain.MaxCreationLeadMs
	return answer.Result.Reason == ReasonHoldNotOpen && !answer.Result.IsRepeat() && knowsRetention &&
		v.getProtocol(header.Height).HasPaymentIdentity && earliestAcceptMs >= v.ComputeIDHorizonMs(header.TimeMs)
}

// resolveLateAnswer takes the receipt of an accept or reject with the reason expired or hold_not_open, which the ledger
// also gives for an answered hold whose record it no longer has. It returns late only if a proof shows that the hold
// never paid.
func (r *receiptResolver) resolveLateAnswer(ctx context.Context, late *Receipt) (*Receipt, error) {
	hold := late.Operation.GetOriginal()
	state, err := r.client.GetPaymentState(ctx, LookupKey{hold.GetPayer(), hold.ID, hold.CreatedAtMs})
	switch {
	case err != nil:
	case state.Operation != hold:
		if hold.CreatedAtMs >= r.client.config.Verifier.ComputeIDHorizonMs(late.Commit.Header.TimeMs) {
			return late, nil // Another operation has had the ID for as long as this hold could open.
		}
	case state.Status.IsPaid() || state.Status == HoldEnded:
		return nil, &HoldEndedError{Receipt: late, State: state}
	default:
		return late, nil
	}
	return nil, &HoldEndedError{Receipt: late}
}

// resolveConflict compares plaintext. The ledger compares bytes, so to it a retry under other encryption keys, or
// without the original's idempotency keys, is a conflict. Such a retry gets the original's receipt.
func (r *receiptResolver) resolveConflict(ctx context.Context, conflict *Receipt) (*Receipt, error) {
	original, err := r.client.FetchOriginal(ctx, conflict)
	if err != nil { // Also for ErrPruned: without the original, the conflict may be a retry of a settled payment.
		return nil, err
	}
	operation, _ := original.FindOperation(conflict.Signer, conflict.Operation.ID)
	if isSame, err := r.client.IsSameOperation(conflict.Signer, operation, conflict.Operation); !isSame {
		return conflict, err
	}
	return original, nil
}

// isRefusedAsLinked reports whether protocol 6 has refused the operation of receipt for a linked identifier.
func isRefusedAsLinked(receipt *Receipt) bool {
	return receipt.Result.Reason == chain.ReasonPreconditionFailed && receipt.Result.RefusedBatch != chain.BatchReference{}
}

// mayRepeatLinkingCancel reports whether receipt repeats a cancel for an identifier that an import can have linked.
func mayRepeatLinkingCancel(v *Verifier, receipt *Receipt) bool {
	result := receipt.Result
	_, isGenerated := chain.ParseGeneratedID(receipt.Operation.ID)
	return result.OriginalKind == KindCancel && result.OriginalOutcome == OutcomeCancelled &&
		(!isGenerated || receipt.Operation.HasKeys()) &&
		(!v.getProtocol(result.Original.Height).RefusesLinkedIdentifiers || receipt.Operation.IsLinkingCancel())
}

// resolveCancelledIdentifier returns repeat unless its original is a linking cancel. If that block is pruned, it returns
// only a repeat whose own ID is cancelled, which must stay final.
func (r *receiptResolver) resolveCancelledIdentifier(ctx context.Context, repeat *Receipt) (*Receipt, error) {
	original, err := r.client.FetchOriginal(ctx, repeat)
	switch {
	case errors.Is(err, ErrPruned) && repeat.Result.Outcome == OutcomeCancelled:
	case err != nil:
		return nil, err
	case original.Operation.IsLinkingCancel():
		return nil, ErrLinkedIdentifier
	}
	return repeat, nil
}

// resolveCancel takes the settled receipt of a cancel whose original precedes protocol 5, and so may be a hold.
func (r *receiptResolver) resolveCancel(ctx context.Context, cancel *Receipt) (*Receipt, error) {
	original, err := r.client.FetchOriginal(ctx, cancel)
	if err != nil {
		return nil, fmt.Errorf("the cancel came after a payment or a hold: %w", err)
	}
	operation, _ := original.FindOperation(cancel.Signer, cancel.Operation.ID)
	labelOpenedHold(cancel, operation.Kind)
	return cancel, nil
}

func labelOpenedHold(receipt *Receipt, kind Kind) {
	receipt.Result = receipt.Result.LabelOpenedHold(kind)
}

// FetchOriginal returns the receipt of the operation that the repeat, conflict or duplicate in receipt names. It fails
// with ErrPruned if the validators no longer have that block.
func (c *Client) FetchOriginal(ctx context.Context, receipt *Receipt) (*Receipt, error) {
	identifiers := receipt.Operation.IndexIdentifiers()
	position := receipt.Result.Original
	if !receipt.Result.IsRepeat() || int(receipt.Result.MatchIndex) >= len(identifiers) {
		return nil, fmt.Errorf("the result of operation %q names no original", receipt.Operation.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	key := LookupKey{Signer: receipt.Signer, ID: identifiers[receipt.Result.MatchIndex]}
	key.ID = cmp.Or(key.ID, receipt.Operation.ID) // A receipt does not show an alias.
	original, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*Receipt, error) {
		found, err := c.fetchStatus(ctx, e, key)
		if errors.Is(err, ErrPruned) { // A failure would wait for every endpoint, and leave GetBlock no time.
			return nil, nil
		}
		return found, err
	})
	if err == nil && original != nil && original.GetPosition() == position && !original.Result.IsRepeat() {
		return original, nil
	}
	// No lookup finds the original of a bound identifier or of a withdraw, or one that the ledger has forgotten since.
	if err := c.resolver.blockReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.resolver.blockReads.Release(1)
	block, err := c.GetBlock(ctx, position.Height)
	if err != nil {
		return nil, fmt.Errorf("read block %d, which has the original of %q: %w", position.Height, key.ID, err)
	}
	if original = block.BuildReceipt(position.Index); original == nil {
		return nil, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
	}
	labelOpenedHold(original, original.Operation.Kind)
	return original, nil
}

// comparison is the relation of a retry to its original. That of a whole is the greatest of its parts.
type comparison int

const (
	contentEqual comparison = iota
	contentUnknown
	contentDifferent
)

// IsSameOperation reports whether retry differs from signer's original at most in its approvals, its precondition,
// how its memo and details are encrypted, and in the keys and elements that an import adds. Both are in their signed
// form. The error is ErrUnreadableOriginal if the answer depends on details that the client cannot decrypt.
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
	if !original.HasKeys() || !retry.HasKeys() {
		retry.Keys = original.Keys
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
	default:
		a, b := cmp.Or(originalDetails, new(Details)), cmp.Or(retryDetails, new(Details))
		// A public memo has no elements to compare. An import adds them to a payment that a program sends without any.
		isEqual = a.Memo == b.Memo && (original.Memo != "" || len(b.Elements) == 0 && original.HasKeys() ||
			retry.Memo != "" || reflect.DeepEqual(a.Elements, b.Elements))
	}
	if isEqual {
		return contentEqual
	}
	return contentDifferent
}
