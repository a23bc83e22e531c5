package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// originalSearch finds the received payment that a return or an answer names.
type originalSearch struct {
	*instruction
	// indexed is the payment as the index has it, or nil, and hold its state if it is a hold.
	indexed *history.Payment
	hold    holdState
	// selected is the only payment that fits, from the index or else the ledger, or nil.
	selected *history.Payment
	// hasMismatch means that the index has a payment with a stated reference, and that it does not fit.
	hasMismatch bool
	// isAmbiguous means that several payments of the index fit.
	isAmbiguous bool
	// isOnlyIndexed means that no validator proves the indexed payment, which is pruned or forgotten.
	isOnlyIndexed bool
	// problem completes the sentence "it names a payment, which ...".
	problem string
}

// maxLookups bounds the concurrent reads of originals.
const maxLookups = 32

// findOriginals sets the original of each return or answer in the chunk, and the ID of a return without an RtrId.
func (v *fileValidator) findOriginals() error {
	if v.Client == nil || !slices.ContainsFunc(v.lastChunk, func(i *instruction) bool { return i.Original != nil }) {
		return nil
	}
	var minHeight uint64
	if v.MaxViewAge > 0 { // The original may be later than the view.
		latest, err := v.Client.GetCommit(v.ctx, 0)
		if err != nil {
			return fmt.Errorf("read the latest block: %w", err)
		}
		minHeight = latest.Header.Height
	}
	return v.importer.UseIndex(v.ctx, minHeight, v.searchOriginals)
}

func (v *fileValidator) searchOriginals(index *history.Index) (err error) {
	if v.received == nil {
		if v.received, err = newReceivedPayments(v, index); err != nil {
			return err
		}
	}
	var searches []*originalSearch
	for _, i := range v.lastChunk {
		if i.Original != nil {
			search := &originalSearch{instruction: i}
			if err := v.searchIndex(search); err != nil {
				return err
			}
			searches = append(searches, search)
		}
	}
	lookups, ctx := errgroup.WithContext(v.ctx)
	lookups.SetLimit(maxLookups)
	for _, search := range searches {
		if search.problem == "" && !search.isAnswer() {
			lookups.Go(func() error { return v.searchLedger(ctx, search) })
		}
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	for _, s := range searches {
		if !s.isAmbiguous && (s.selected == nil || s.problem == "") {
			if err := v.received.checkCandidates(s); err != nil {
				return err
			}
		}
	}
	if err := v.loadAnsweredHolds(searches); err != nil {
		return err
	}
	for _, s := range searches {
		if s.isOnlyIndexed && s.problem == "" {
			if err := v.loadOldOriginal(s); err != nil {
				return err
			}
		}
		if s.problem != "" {
			s.original = nil
			v.reportProblem(s.Line, "the transaction names the payment %q, which %s", s.Original.GetReference(),
				s.problem)
		}
		if s.problem != "" || s.isAnswer() {
			continue
		}
		s.Operation.Debit = s.original.Credit
		s.Operation.Credit = s.original.Debit
		if s.References.TransactionID == "" {
			s.Operation.ID = s.deriveReturnID()
		}
	}
	return nil
}

// searchIndex finds the payment by its references, of which the ledger knows only the one that is its ID.
func (v *fileValidator) searchIndex(s *originalSearch) error {
	references := listRequiredReferences(s.Original)
	texts := make([]string, len(references))
	for index, r := range references {
		texts[index] = r.text
	}
	payments, err := v.received.index.FindReceivedCandidates(texts...)
	if err != nil {
		return err
	}
	payments = append(payments, v.received.snapshotHolds.FindHolds(texts...)...)
	payments = slices.DeleteFunc(payments, func(payment *history.Payment) bool {
		return s.isAnswer() && payment.Kind != chain.KindHold
	})
	matches, mismatch := s.selectOriginals(slices.Clone(payments))
	// For an answer, a released hold may be the one that the same file has rejected before.
	if !s.isAnswer() {
		matches, err = v.removeReleasedHolds(matches)
	}
	if err == nil && len(matches) == 1 {
		var displaced []*history.Payment
		displaced, err = v.received.findDisplacedOriginals(s, matches[0], payments)
		matches = append(displaced, matches[0])
	}
	switch {
	case err != nil:
	case len(matches) == 0:
		s.problem = mismatch
		s.hasMismatch = mismatch != ""
	case len(matches) > 1:
		s.isAmbiguous = true
		s.problem = fmt.Sprintf("fits %d payments, such as %q at %s and %q at %s; add OrgnlUETR or OrgnlTxId or, if "+
			"those are equal too, %s", len(matches), matches[0].ID, formatClearingReference(matches[0]), matches[1].ID,
			formatClearingReference(matches[1]), s.describeUniqueReference())
	default:
		s.indexed = matches[0]
		s.selected = s.indexed
		s.problem = s.describeContradiction(s.indexed)
		if s.indexed.Kind == chain.KindHold {
			s.hold, err = findIndexedHoldState(v.received.index, s.indexed)
		}
	}
	return err
}

// removeReleasedHolds leaves out the holds that were rejected or have expired, unless matches has only such.
func (v *fileValidator) removeReleasedHolds(matches []*history.Payment) (_ []*history.Payment, err error) {
	matches = narrowPayments(matches, func(payment *history.Payment) bool {
		if payment.Kind != chain.KindHold || err != nil {
			return true
		}
		var state holdState
		state, err = findIndexedHoldState(v.received.index, payment)
		return state.status == client.HoldOpen || state.status == client.HoldAccepted
	})
	return matches, err
}

// searchLedger sets the original from the ledger's answer for its ID.
func (v *fileValidator) searchLedger(ctx context.Context, s *originalSearch) error {
	payer := chain.GetAccountFirm(s.Operation.Credit)
	ids := []string{s.Original.UETR, s.Original.TransactionID}
	if s.indexed != nil {
		payer = s.indexed.Signer
		ids = []string{s.indexed.ID}
	}
	for _, id := range ids {
		if payer == "" || chain.ValidateID(id) != nil {
			continue
		}
		// Without a creation time, an unknown ID counts as pruned once the chain has forgotten any.
		state, err := v.Client.GetPaymentState(ctx,
			client.LookupKey{Signer: payer, ID: id, CreatedAtMs: v.nowMs})
		_, isUnknown := errors.AsType[*client.PendingError](err)
		if isUnknown && !errors.Is(err, client.ErrStale) || errors.Is(err, client.ErrPruned) {
			continue
		} else if err != nil {
			return fmt.Errorf("line %d: look up the returned payment: %w", s.Line, err)
		}
		if s.indexed == nil || s.indexed.GetPosition() == state.Receipt.GetPosition() {
			v.checkOriginal(s, state)
			return nil
		}
	}
	s.isOnlyIndexed = s.indexed != nil
	if !s.isOnlyIndexed {
		s.problem = "the network does not know; check its references"
	}
	return nil
}

// loadOldOriginal sets an original that only the index still has. It can be recent, as a hold counts from its accept.
// Otherwise a return of it may have an outcome.
func (v *fileValidator) loadOldOriginal(s *originalSearch) error {
	receipt, err := v.received.index.GetReceipt(s.indexed.Cursor)
	if errors.Is(err, history.ErrNoProof) {
		s.problem = "is in a pruned block, and the index has no proof of it; pass an archive validator as --endpoint"
		if cmp.Or(s.hold.acceptedAtMs, s.indexed.TimeMs) < v.horizonMs {
			s.problem = v.describeOldOriginal()
		}
		return nil
	} else if err != nil {
		return err
	}
	original, _ := receipt.FindOperation(s.indexed.Signer, s.indexed.ID)
	s.original = new(original.GetContent())
	s.hasOldOriginal = cmp.Or(s.hold.acceptedAtMs, original.CreatedAtMs) < v.horizonMs
	s.problem = describeUnpaidHold(s.hold.status)
	return nil
}

// describeUnpaidHold returns "" unless status is that of an open or released hold.
func describeUnpaidHold(status client.PaymentStatus) string {
	switch status {
	case client.HoldOpen:
		return "is an open hold, and has paid nothing yet; reject it, or accept it first"
	case client.HoldRejected, client.HoldExpired:
		return "is a hold that was rejected or has expired, and has paid nothing"
	default:
		return ""
	}
}

func (v *fileValidator) describeOldOriginal() string {
	return fmt.Sprintf("is older than the %v for which a payment can be returned; if it was not returned yet, pay it "+
		"back as a new one", v.retention)
}

func (v *fileValidator) checkOriginal(s *originalSearch, state *client.PaymentState) {
	original := state.Operation
	isHold := original.Kind == chain.KindHold
	hold := resolveHoldState(state, s.hold)
	if s.indexed == nil {
		s.selected = v.buildReceivedPayment(state)
	}
	switch status := hold.status; {
	case describeUnpaidHold(status) != "":
		s.problem = describeUnpaidHold(status)
	case !status.IsPaid() || original.Kind != chain.KindTransfer && !isHold:
		s.problem = fmt.Sprintf("is a %s with the status %s", original.Kind, status)
	default:
		s.hasOldOriginal = cmp.Or(hold.acceptedAtMs, original.CreatedAtMs) < v.horizonMs
		if s.indexed == nil {
			_, mismatch := s.selectOriginals([]*history.Payment{s.selected})
			s.problem = cmp.Or(mismatch, s.describeContradiction(s.selected))
		}
	}
	if s.problem == "" {
		s.original = new(original.GetContent())
	}
}

// buildReceivedPayment returns the payment of state as the index would have it.
func (v *fileValidator) buildReceivedPayment(state *client.PaymentState) *history.Payment {
	operation := &state.Operation
	terms := operation.GetTerms()
	position := state.Receipt.GetPosition()
	// Without readable details, the ID alone names the payment.
	details, _ := v.Client.GetKeyring().Decrypt(operation.GetPayer(), operation)
	return &history.Payment{Entry: client.Entry{
		Cursor: client.Cursor{Height: position.Height, Index: position.Index, Side: client.SideCredit},
		TimeMs: state.Receipt.Commit.Header.TimeMs, Kind: operation.Kind, ID: operation.ID, Details: details,
		Account: terms.Credit, Counterparty: terms.Debit, Currency: terms.Currency, Amount: terms.Amount,
	}}
}
