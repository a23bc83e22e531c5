package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// maxFoundPayments bounds the sent payments of a Search, the received ones, and the returns.
const maxFoundPayments = 100

// The reasons of a pending result of AnswerStatusRequests.
const (
	ReasonNotFound     = "not_found"
	ReasonNoIdentifier = "no_identifier"
)

// FoundPayment is a sent or received payment with its present status.
type FoundPayment struct {
	Entry *client.Entry
	Status
}

// Search is the result of FindPayments.
type Search struct {
	// Payments has the newest first. With HasMore, it omits older ones.
	Payments []FoundPayment
	HasMore  bool
	// State is that of the index before the search.
	State history.State
}

// useCurrentIndex calls use once the index has every block that had a receipt before the call.
func (m *Importer) useCurrentIndex(ctx context.Context, use func(*view, resolver) error) error {
	defer m.RetainIndex()()
	v, err := m.loadView(ctx)
	if err != nil {
		return err
	}
	height, err := m.fetchLatestHeight(ctx, v)
	if err != nil {
		return err
	}
	return m.UseLookups(ctx, height, func(index *history.Index) error {
		if state := index.GetState(); state.Height < height {
			return fmt.Errorf("the index ends at height %d, and no endpoint has the next block", state.Height)
		}
		return use(v, resolver{index, v.scheme})
	})
}

// fetchLatestHeight returns a height that is not below any receipt from before the call that has loaded v.
func (m *Importer) fetchLatestHeight(ctx context.Context, v *view) (uint64, error) {
	if m.config.MaxViewAge == 0 {
		return v.latestHeight, nil
	}
	latest, err := m.config.Client.GetCommit(ctx, 0)
	if err != nil {
		return 0, fmt.Errorf("read the latest block: %w", err)
	}
	return latest.Header.Height, nil
}

// FindPayments returns the firm's payments that have reference as their ID, UETR, TxId or EndToEndId, those to the
// firm, and the returns of either.
func (m *Importer) FindPayments(ctx context.Context, reference string) (search Search, err error) {
	err = m.useCurrentIndex(ctx, func(v *view, r resolver) error {
		search.State = r.index.GetState()
		sent, hasMore, err := r.findSent(v, append(r.scheme.ListFoldedKeys(reference),
			r.scheme.DeriveLookupKey(reference), r.scheme.DeriveEndToEndKey(identity.References{EndToEndID: reference}))...)
		if err != nil {
			return err
		}
		for _, payment := range sent {
			if payment.ownKeyCount == 0 {
				payment.Status = markPossibleDuplicate(payment.Status)
			}
			search.Payments = append(search.Payments, FoundPayment{&payment.use.Entry, payment.Status})
		}
		received, receivedErr := r.index.FindLatestReceived(reference, maxFoundPayments+1)
		returns, returnsErr := r.index.FindLatestReturns(reference, maxFoundPayments+1)
		search.HasMore = hasMore
		search.addEntries(received)
		search.addEntries(returns)
		return cmp.Or(receivedErr, returnsErr)
	})
	slices.SortFunc(search.Payments, func(a, b FoundPayment) int {
		return history.CompareCursors(b.Entry.Cursor, a.Entry.Cursor)
	})
	return search, err
}

// addEntries adds the first maxFoundPayments of payments, except those that s has.
func (s *Search) addEntries(payments []*history.Received) {
	s.HasMore = s.HasMore || len(payments) > maxFoundPayments
	for _, payment := range payments[:min(len(payments), maxFoundPayments)] {
		status := Status{Outcome: OutcomeSettled, Position: getPosition(payment.Cursor)}
		if payment.Kind == chain.KindHold {
			status.Outcome = OutcomeHeld
			status.applyHoldState(original.ConvertHoldEnd(payment.End))
		}
		if !slices.ContainsFunc(s.Payments, func(found FoundPayment) bool { return found.Entry.Cursor == payment.Cursor }) {
			s.Payments = append(s.Payments, FoundPayment{&payment.Entry, status})
		}
	}
}

func getPosition(cursor client.Cursor) client.Position {
	return client.Position{Height: cursor.Height, Index: cursor.Index}
}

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
	// ownKeyCount counts the searched keys that it has itself. Any other leads to it only through a binding.
	ownKeyCount int
}

// findSent returns the payments and cancels to which the latest uses of lookupKeys lead.
func (r resolver) findSent(v *view, lookupKeys ...string) (payments []sentPayment, hasMore bool, err error) {
	search := useSearch{resolver: r}
	keyCounts := make(map[client.Cursor]int)
	for _, key := range lookupKeys {
		uses, err := r.listUses(key, endOfHistory, func(indexKey string) ([]*history.Use, error) {
			return r.index.FindLatestUses(indexKey, maxFoundPayments+1)
		})
		if len(uses) > maxFoundPayments {
			hasMore = true
			uses = uses[len(uses)-maxFoundPayments:]
		}
		if err = cmp.Or(err, search.addUses(uses)); err != nil {
			return nil, false, err
		}
		for _, use := range uses {
			keyCounts[use.Cursor]++
		}
	}
	coverage := v.computeCoverage(new(Options))
	for _, use := range search.originals {
		status, err := r.findStatus(use)
		if err != nil {
			return nil, false, err
		}
		// Without the firm's secret, a cancel that binds the keys of a paid payment looks like one that has none.
		if use.Kind == chain.KindCancel && v.blindingErr != nil {
			status = markPossibleDuplicate(status)
		}
		if isPaymentKind(use.Kind) || use.Kind == chain.KindCancel {
			payments = append(payments, sentPayment{
				use, coverage.limitResolution(resolution{Status: status}).Status, keyCounts[use.Cursor],
			})
		}
	}
	return payments, hasMore, nil
}

// AnswerStatusRequests returns a result for each transaction of a pacs.028, which asks about the firm's own payments.
func (m *Importer) AnswerStatusRequests(ctx context.Context, requests []*paymentfile.Payment) (results []*Result, err error) {
	err = m.useCurrentIndex(ctx, func(v *view, r resolver) error {
		for _, request := range requests {
			status, err := r.findRequestedStatus(v, request.Original)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			results = append(results, &Result{Payment: request, Status: status})
		}
		return nil
	})
	return results, err
}

// findRequestedStatus is final only for a payment that has every identifier which an import of stated would have.
func (r resolver) findRequestedStatus(v *view, stated *paymentfile.Original) (Status, error) {
	own := identity.References{
		UETR: stated.UETR, TransactionID: stated.TransactionID, EndToEndID: stated.EndToEndID,
		SettlementDate: identity.RemoveZone(stated.SettlementDate),
	}
	identifiers, identifierErr := r.scheme.SelectIdentifiers(own)
	if identifierErr != nil {
		//nolint:nilerr // The request is valid, and names no single payment.
		return Status{Outcome: OutcomePending, Reason: ReasonNoIdentifier}, nil
	}
	payments, _, err := r.findSent(v, identifiers.LookupKeys...)
	if err != nil || len(payments) == 0 {
		return Status{Outcome: OutcomePending, Reason: ReasonNotFound}, err
	}
	payment := payments[0]
	earlier := identity.ReadReferences(payment.use.ID, payment.use.Details)
	terms := identity.GetEntryTerms(&payment.use.Entry)
	hasOtherAmount := stated.Amount.MinorUnits != 0 && payment.use.Kind != chain.KindCancel &&
		stated.Amount != paymentfile.Amount{MinorUnits: terms.Amount, Currency: terms.Currency}
	if len(payments) > 1 || payment.ownKeyCount < len(identifiers.LookupKeys) || hasOtherAmount ||
		areDifferent(own.UETR, earlier.UETR) || areDifferent(own.TransactionID, earlier.TransactionID) ||
		areDifferent(own.EndToEndID, earlier.EndToEndID) || areDifferent(own.SettlementDate, earlier.SettlementDate) {
		return markPossibleDuplicate(payment.Status), nil
	}
	return payment.Status, nil
}

// GetEventStatus returns the status that the payment of event had then.
func GetEventStatus(event *history.Event) Status {
	if event.Kind == history.EventFailure {
		return convertUse(event.Use)
	}
	status := Status{Outcome: OutcomeHeld, Position: event.Position}
	switch {
	case event.Kind == history.EventExpiry:
		status.applyHoldState(original.ConvertHoldEnd(history.HoldEnd{IsExpired: true}))
	case event.Entry.Kind == chain.KindReject:
		status.applyHoldState(original.ConvertHoldEnd(history.HoldEnd{Answer: event.Entry}))
	case event.Entry.Kind != chain.KindHold:
		status.Outcome = OutcomeSettled
	}
	return status
}
