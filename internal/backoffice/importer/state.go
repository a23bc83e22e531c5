package importer

import (
	"cmp"
	"context"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Every interface that only reads gets the state of a reference from findSent, which follows the uses and bindings as
// an import does. See journal/decisions/clients/state-of-a-reference.md.

// markPossibleDuplicate returns the status of a payment that may or may not be the one with status. Only its own
// import can compare the two.
func markPossibleDuplicate(status Status) Status {
	return Status{
		Outcome: OutcomeConflict, Reason: ReasonPossibleDuplicate, ReasonText: status.Outcome, Position: status.Position,
	}
}

// sentPayment is an original with its status.
type sentPayment struct {
	use *history.Use
	Status
	// ownKeys holds the searched keys that it has itself. Any other leads to it only through a binding.
	ownKeys []string
}

func (p *sentPayment) convertToFound() FoundPayment {
	if len(p.ownKeys) == 0 {
		return FoundPayment{&p.use.Entry, markPossibleDuplicate(p.Status)}
	}
	return FoundPayment{&p.use.Entry, p.Status}
}

// hasSecondAttempt reports whether use is the first attempt at a return that resendReturn has sent again. It leads to
// another return, and only the second attempt gives the state of its RtrId.
func (r resolver) hasSecondAttempt(use *history.Use) (bool, error) {
	if use.Kind != chain.KindReturn || !use.Result.IsRepeat() || isResentReturn(use) ||
		identity.IsDerivedReturnID(use.ID) {
		return false, nil
	}
	uses, err := r.findUses(r.scheme.DeriveLookupKey(use.ID), endOfHistory)
	return slices.ContainsFunc(uses, isResentReturn), err
}

// findSent returns the payments and cancels to which the latest uses of lookupKeys lead, and those that an earlier
// release has sent with transactionID, which may be empty, without showing it.
func (r resolver) findSent(
	v *view, options *Options, transactionID string, lookupKeys []string,
) (payments []sentPayment, hasMore bool, err error) {
	search := useSearch{resolver: r}
	ownKeys := make(map[client.Cursor][]string)
	hasCancel := false
	for _, key := range lookupKeys {
		uses, err := r.listUses(key, endOfHistory, func(indexKey string) ([]*history.Use, error) {
			return r.index.FindLatestUses(indexKey, maxFoundPayments+1)
		})
		uses = slices.DeleteFunc(uses, func(use *history.Use) bool {
			isReplaced, attemptErr := r.hasSecondAttempt(use)
			err = cmp.Or(err, attemptErr)
			return isReplaced
		})
		if len(uses) > maxFoundPayments {
			hasMore = true
			uses = uses[len(uses)-maxFoundPayments:]
		}
		if err = cmp.Or(err, search.addUses(uses)); err != nil {
			return nil, false, err
		}
		for _, use := range uses {
			ownKeys[use.Cursor] = append(ownKeys[use.Cursor], key)
			hasCancel = hasCancel || use.Kind == chain.KindCancel
		}
	}
	if r.scheme.Declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0 {
		hidden, err := r.index.FindHiddenUses(identity.References{TransactionID: transactionID}, new(client.Operation), 0)
		for index := 0; index < len(hidden.Uses) && err == nil; index++ {
			err = search.addUses(hidden.Uses[index : index+1])
		}
		if err != nil {
			return nil, false, err
		}
	}
	coverage := v.computeCoverage(options)
	groups := make(shortAccounts)
	for _, use := range search.originals {
		if !isPaymentKind(use.Kind) && use.Kind != chain.KindCancel ||
			use.IsLegOfCancelledGroup() && len(search.originals) > 1 {
			continue
		}
		status, err := r.findStatus(use)
		if err != nil {
			return nil, false, err
		}
		groups.explainRejection(r.index, nil, &status, use.Account)
		switch {
		case use.IsLegOfCancelledGroup() && !hasCancel:
			status.Outcome = OutcomePending
		case use.Kind == chain.KindCancel && v.blindingErr != nil && slices.ContainsFunc(use.Keys[:], chain.IsDerivedKey):
			status = markPossibleDuplicate(status) // Only the firm's secret shows whether those keys are a paid payment's.
		}
		if status, err = r.limitExpiredCancel(use, status, v.cutoffMs); err != nil {
			return nil, false, err
		}
		status = coverage.limitResolution(resolution{Status: status}).Status
		payments = append(payments, sentPayment{use, status, ownKeys[use.Cursor]})
	}
	return payments, hasMore, nil
}

// limitExpiredCancel withholds the status of use if that is a cancel from before cutoffMs that the ledger may have
// forgotten, and that no later operation has renewed.
func (r resolver) limitExpiredCancel(use *history.Use, status Status, cutoffMs int64) (Status, error) {
	state := r.index.GetState()
	if !state.IsExpiringCancel(use) || use.TimeMs > cutoffMs {
		return status, nil
	}
	uses, err := r.findUses(r.scheme.DeriveLookupKey(use.ID), endOfHistory)
	if slices.ContainsFunc(uses, func(later *history.Use) bool {
		return later.ID == use.ID && later.Result.Outcome == chain.OutcomeCancelled && !state.IsExpiringCancel(later)
	}) {
		return status, err
	}
	return Status{
		Outcome: OutcomePending, Reason: ReasonIncompleteHistory,
		ReasonText: "a cancel under protocol 1 may have expired; cancel the ID again, or import its payment again",
	}, err
}

// FindState returns the firm's payment or cancel that decides the state of identifier: an ID, a UETR or a TxId in any
// spelling. It is StateFailed only if every operation to which identifier leads has failed, and zero if there is none.
// Of options it uses the accepted gaps in the history.
func (m *Importer) FindState(ctx context.Context, identifier string, options Options) (found FoundPayment, err error) {
	err = m.useCurrentIndex(ctx, func(v *view, r resolver) error {
		lookupKey := r.scheme.DeriveLookupKey(identifier)
		payments, _, err := r.findSent(v, &options, identifier, append(r.scheme.ListFoldedKeys(identifier), lookupKey))
		for _, payment := range payments {
			isIdentified := len(payment.ownKeys) == 0 || r.isIdentifiedBy(payment.use, lookupKey)
			if isIdentified && (found.Entry == nil || !payment.hasFailed()) {
				found = FoundPayment{&payment.use.Entry, payment.Status}
				if !payment.hasFailed() && payment.Reason != ReasonIncompleteHistory {
					found = payment.convertToFound()
					break
				}
			}
		}
		return err
	})
	return found, err
}
