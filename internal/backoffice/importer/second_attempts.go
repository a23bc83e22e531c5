package importer

import (
	"context"
	"errors"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Two results of the ledger leave a payment without the outcome that it is due, however often it is repeated. The run
// that gets one sends a second operation.

// reasonCodeLate is the ISO 20022 status reason for a payment that has missed its deadline.
const reasonCodeLate = "AB03"

// isLateAndRefused reports whether err is a refusal by the key's daily limit in a block at or after the deadline of i.
// The ledger applies that limit first, and so would not reject the payment before the next UTC day.
func (r *run) isLateAndRefused(i *instruction, err error) bool {
	refusal, isRefused := errors.AsType[*client.RefusedCopyError](err)
	return isRefused && refusal.Receipt.Result.Reason == chain.ReasonDailyLimitExceeded &&
		r.options.hasLedgerDeadline(&i.Payment) && refusal.Receipt.Commit.Header.TimeMs >= i.DeadlineMs
}

// planCancel makes reportEarlierUse cancel every identifier of i.
func (i *instruction) planCancel() {
	i.earlier = resolution{Status: Status{Outcome: OutcomePending}, unboundMask: 1<<len(i.identifiers.LookupKeys) - 1}
}

// explainLateCancel gives the reason of a late payment to a result that was cancelled at or after its deadline.
func (r *run) explainLateCancel(ctx context.Context, result *Result) {
	if result.Outcome != OutcomeCancelled || !r.options.hasLedgerDeadline(result.Payment) {
		return
	}
	_ = r.importer.UseLookups(ctx, result.Position.Height, func(index *history.Index) error {
		cancel, err := index.FindUseAt(result.Position)
		if err == nil && cancel.TimeMs >= result.DeadlineMs {
			result.Reason, result.ReasonCode = chain.ReasonExpired.String(), reasonCodeLate
		}
		return err
	})
}

// isResentReturn reports whether use is the second attempt of resendReturn.
func isResentReturn(use *history.Use) bool {
	return use.Kind == chain.KindReturn && chain.IsLinkKey(use.ID)
}

// resendReturn returns the height of the last attempt at the return of i, which has receipt.
//
// Concurrent returns of one payment and amount all take the key of its form without an RtrId. If another RtrId has won
// that key, the ledger has consumed the ID of i without paying. Its link key is then the ID of a second attempt: the
// index lists that under the RtrId, and the ledger executes it once. A later run never sends it, since the firm may
// have returned the money under a new RtrId by then.
func (r *run) resendReturn(ctx context.Context, i *instruction, receipt *client.Receipt) (uint64, error) {
	height := receipt.Commit.Header.Height
	if !i.takesReturnKey || i.sequenceKey != "" || !receipt.Result.IsRepeat() {
		return height, nil
	}
	ownKey := i.identifiers.LookupKeys[0]
	var hasLostOnlyTheKey bool
	err := r.importer.UseLookups(ctx, height, func(index *history.Index) error {
		uses, err := resolver{index, r.scheme}.findUses(ownKey, endOfHistory)
		if err != nil || len(uses) != 1 || uses[0].Cursor.Height != height || uses[0].Cursor.Index != receipt.Index {
			return err
		}
		uses, err = resolver{index, r.scheme}.findUses(r.scheme.DeriveLookupKey(i.deriveReturnID()), endOfHistory)
		hasLostOnlyTheKey = slices.ContainsFunc(uses, func(winner *history.Use) bool {
			otherID := winner.Details.GetText("RtrId")
			return getPosition(winner.Cursor) == receipt.Result.Original && winner.Result.IsApplied() && otherID != "" &&
				!identity.IsDerivedReturnID(winner.ID) && !slices.Contains(r.scheme.ListFoldedKeys(otherID), ownKey)
		})
		return err
	})
	if err != nil || !hasLostOnlyTheKey {
		return height, err
	}
	operation, err := r.buildOperation(i)
	if err == nil {
		operation.ID, operation.Keys = r.scheme.BlindKey(identity.ConvertToLinkKey(ownKey)), chain.IdempotencyKeys{}
		err = r.checkDeadline(i)
	}
	if err == nil {
		receipt, err = r.payer.Submit(ctx, operation)
	}
	if err != nil {
		return height, err
	}
	return receipt.Commit.Header.Height, nil
}
