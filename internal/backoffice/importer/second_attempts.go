package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Some results of the ledger leave a payment without the outcome that it is due, however often it is repeated. Each
// needs a second operation.

// reasonCodeLate is the ISO 20022 status reason for a payment that has missed its deadline.
const reasonCodeLate = "AB03"

// isLateAndRefused reports whether err is a refusal by the key's daily limit in a block at or after the deadline of i.
// The ledger applies that limit first, and so would not reject the payment before the next UTC day.
func (r *run) isLateAndRefused(i *instruction, err error) bool {
	refusal, isRefused := errors.AsType[*client.RefusedCopyError](err)
	return isRefused && refusal.Receipt.Result.Reason == chain.ReasonDailyLimitExceeded &&
		r.options.hasLedgerDeadline(&i.Payment) && refusal.Receipt.Commit.Header.TimeMs >= i.DeadlineMs
}

// planCancel makes reportEarlierUse cancel every identifier of i as late.
func (i *instruction) planCancel() {
	i.earlier = resolution{Status: Status{Outcome: OutcomePending}, unboundMask: 1<<len(i.identifiers.LookupKeys) - 1}
	i.earlier.isLate = true
}

// deriveLateMarkerID returns the ID that is cancelled before the cancel with cancelID, if that is due to a deadline. A
// cancel has no content that could state its reason, and no index keeps a refusal.
func deriveLateMarkerID(cancelID string) string { return chain.DeriveKey("late payment", cancelID) }

// markCancelAsLate must precede the submission of cancel.
func (r *run) markCancelAsLate(ctx context.Context, cancel client.Operation) error {
	cancel.ID, cancel.Keys, cancel.Alias = deriveLateMarkerID(cancel.ID), chain.IdempotencyKeys{}, chain.IDAlias{}
	_, err := r.payer.Submit(ctx, cancel)
	return err
}

// explainCancel adds the reason of a late payment to the status of cancel, if markCancelAsLate has preceded that.
func (r resolver) explainCancel(cancel *history.Use, status *Status) error {
	markers, err := r.findUses(r.scheme.DeriveLookupKey(deriveLateMarkerID(cancel.ID)), cancel.Cursor)
	if len(markers) > 0 {
		status.Reason, status.ReasonCode = chain.ReasonExpired.String(), reasonCodeLate
	}
	return err
}

// repeatWithoutAddedKeys returns receipt, unless that may be a conflict only since the original, which the index lacks,
// has none of the keys that release 0.4.0 did not add. It then returns the receipt of that form, which cannot execute:
// after a conflict the ledger keeps the ID for as long as an operation with this creation time is valid.
func (r *run) repeatWithoutAddedKeys(
	ctx context.Context, i *instruction, receipt *client.Receipt,
) (*client.Receipt, error) {
	sent, result := &receipt.Operation, receipt.Result
	if result.Outcome != chain.OutcomeConflict || result.OriginalOutcome != chain.OutcomeSettled || i.original != nil ||
		sent.Kind != chain.KindTransfer || r.describeGapSince(0) == "" {
		return receipt, nil
	}
	declared, _ := r.scheme.SelectIdentifiers(i.references)
	if declared.ID != sent.ID || declared.Keys == sent.Keys {
		return receipt, nil
	}
	return r.queue.submitAndWait(ctx, 0, func() (client.Operation, error) {
		operation, err := r.buildOperation(i)
		operation.Keys = declared.Keys
		return operation, err
	})
}

// isResentReturn reports whether use is the second attempt of resendReturn.
func isResentReturn(use *history.Use) bool {
	return use.Kind == chain.KindReturn && chain.IsLinkKey(use.ID)
}

// hasLostOnlyTheKey reports whether the return of i has had one attempt, which moved nothing, and is due a second.
//
// Concurrent returns of one payment and amount all take the key of its form without an RtrId. If another RtrId has won
// that key, the ledger has consumed the ID of i without paying. A later return of that amount ends the claim, since
// the firm may have sent it in place of this one.
func (r resolver) hasLostOnlyTheKey(i *instruction) (bool, error) {
	if i.original == nil || i.sequenceKey != "" || i.identifiers.ID == i.deriveReturnID() {
		return false, nil
	}
	uses, err := r.findUses(i.identifiers.LookupKeys[0], endOfHistory)
	// Several instances may each have sent a copy of the first attempt.
	isOtherUse := func(use *history.Use) bool {
		return use.Kind != chain.KindReturn || !use.Result.IsRepeat() || isResentReturn(use)
	}
	if err != nil || len(uses) == 0 || slices.ContainsFunc(uses, isOtherUse) {
		return false, err
	}
	attempt, content := uses[0], *uses[0]
	content.Result = chain.Result{} // No repeat is an equal payment.
	if !isEqualPayment(i, &content, r.scheme.Declaration.Rules) {
		return false, nil
	}
	// The ID of a second attempt has no folded form, so the ledger would not compare it with another spelling.
	for _, key := range r.scheme.ListFoldedKeys(i.references.ID) {
		spelled, err := r.findUses(key, endOfHistory)
		if err != nil || slices.ContainsFunc(spelled, func(use *history.Use) bool { return use.ID != attempt.ID }) {
			return false, err
		}
	}
	uses, err = r.findUses(r.scheme.DeriveLookupKey(i.deriveReturnID()), endOfHistory)
	isWinner := func(use *history.Use) bool {
		return getPosition(use.Cursor) == attempt.Result.Original && use.Result.IsApplied() &&
			use.Details.GetText("RtrId") != "" && !identity.IsDerivedReturnID(use.ID)
	}
	mayBeReplacement := func(use *history.Use) bool {
		return use.Cursor.IsAfter(attempt.Cursor) && use.Result.IsApplied() && !isResentReturn(use)
	}
	// The run that has made the first attempt has reported nothing yet, so nothing replaces its return.
	return slices.ContainsFunc(uses, isWinner) && (i.takesReturnKey || !slices.ContainsFunc(uses, mayBeReplacement)), err
}

// resumeReturn makes i the second attempt at its return, if an earlier run has ended before it sent that.
func (v *fileValidator) resumeReturn(i *instruction, index *history.Index) (isResumed bool, err error) {
	if i.earlier.Reason != ReasonPossibleDuplicate || i.Operation.CreatedAtMs <= v.cutoffMs {
		return false, nil
	}
	if isResumed, err = (resolver{index, v.scheme}).hasLostOnlyTheKey(i); isResumed {
		i.identifiers.ID, i.identifiers.Keys = v.scheme.DeriveResentID(i.references.ID), chain.IdempotencyKeys{}
		i.earlier = resolution{}
		v.checkNewPayment(i)
	}
	return isResumed, err
}

// resendReturn returns the height of the last attempt at the return of i, which has receipt.
func (r *run) resendReturn(ctx context.Context, i *instruction, receipt *client.Receipt) (uint64, error) {
	height := receipt.Commit.Header.Height
	if !i.takesReturnKey || !receipt.Result.IsRepeat() {
		return height, nil
	}
	var isDue bool
	err := r.importer.UseLookups(ctx, height, func(index *history.Index) (err error) {
		isDue, err = resolver{index, r.scheme}.hasLostOnlyTheKey(i)
		return err
	})
	if err != nil || !isDue {
		return height, err
	}
	receipt, err = r.queue.submitAndWait(ctx, r.options.getLastBlockTimeMs(&i.Payment), func() (client.Operation, error) {
		operation, err := r.buildOperation(i)
		operation.ID = r.scheme.DeriveResentID(i.references.ID)
		operation.Keys = chain.IdempotencyKeys{}
		return operation, cmp.Or(err, r.checkDeadline(i))
	})
	if err != nil {
		return height, err
	}
	return receipt.Commit.Header.Height, nil
}
