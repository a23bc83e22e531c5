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
)

// maxFoundPayments bounds the sent payments of a Search, the received ones, and the returns.
const maxFoundPayments = 100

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
// firm, and the returns of either. Of options it uses ReserveMemory and the accepted gaps in the history.
func (m *Importer) FindPayments(ctx context.Context, reference string, options Options) (search Search, err error) {
	err = m.useCurrentIndex(ctx, func(v *view, r resolver) error {
		search.State = r.index.GetState()
		sent, hasMore, err := r.findSent(v, &options, reference, append(r.scheme.ListFoldedKeys(reference),
			r.scheme.DeriveLookupKey(reference), r.scheme.DeriveEndToEndKey(identity.References{EndToEndID: reference})))
		if err != nil {
			return err
		}
		search.HasMore = hasMore
		for _, payment := range sent {
			search.Payments = append(search.Payments, payment.convertToFound())
			err = cmp.Or(err, options.reserveEntry(&payment.use.Entry))
		}
		if err == nil {
			err = r.index.ReadLatestReceived(reference, search.startList(ctx, &options))
		}
		if err == nil {
			err = r.index.ReadLatestReturns(reference, search.startList(ctx, &options))
		}
		return err
	})
	slices.SortFunc(search.Payments, func(a, b FoundPayment) int {
		return history.CompareCursors(b.Entry.Cursor, a.Entry.Cursor)
	})
	return search, err
}

func (o *Options) reserveEntry(entry *client.Entry) error {
	if o.ReserveMemory == nil {
		return nil
	}
	return o.ReserveMemory(history.EstimateMemory(entry))
}

// startList returns a function that adds the first maxFoundPayments of its payments, except those that s has.
func (s *Search) startList(ctx context.Context, options *Options) func(*history.Received) (continues bool, err error) {
	count := 0
	return func(payment *history.Received) (bool, error) {
		if count++; count > maxFoundPayments {
			s.HasMore = true
			return false, nil
		}
		status := Status{Outcome: OutcomeSettled, Position: getPosition(payment.Cursor)}
		if payment.Kind == chain.KindHold {
			status.Outcome = OutcomeHeld
			status.applyHoldState(original.ConvertHoldEnd(payment.End))
		}
		if !slices.ContainsFunc(s.Payments, func(found FoundPayment) bool { return found.Entry.Cursor == payment.Cursor }) {
			s.Payments = append(s.Payments, FoundPayment{new(payment.Entry), status}) // The copy omits the hold's answer.
		}
		return true, cmp.Or(options.reserveEntry(&payment.Entry), ctx.Err())
	}
}

func getPosition(cursor client.Cursor) client.Position {
	return client.Position{Height: cursor.Height, Index: cursor.Index}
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
