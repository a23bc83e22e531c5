package original

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A reference that can recur selects a payment only if no other candidate can be unknown, in a gap of the index or
// behind unreadable details. A file is refused before its CreDtTm, so no import of it can have acted on a payment from
// more than one retention period before that time, except by a late return. That has an RtrId, and so executes once.
// No option waives this, since the result selects who is paid.

func (s *Source) computePeriodStart(found *search) int64 {
	if found.IsTooOld && found.References.TransactionID != "" { // A late return may mean a payment of any age.
		return 0
	}
	return found.WrittenAtMs - s.MaxRetentionMs
}

// checkCompleteness sets the problem of each search that may name a payment which it has not found.
func (s *Source) checkCompleteness(ctx context.Context, searches []*search) error {
	// A UETR is unique for one payer.
	searches = slices.DeleteFunc(slices.Clone(searches), func(found *search) bool {
		return found.Problem != "" || found.hasPosition() ||
			found.Original.UETR != "" && found.terms.Debit != "" && !found.isAnswer()
	})
	// An imported payment has its UETR as its ID, which is public.
	hasUETR := func(found *search) bool { return found.Original.UETR != "" }
	if err := s.checkOpaquePayments(ctx, slices.DeleteFunc(slices.Clone(searches), hasUETR)); err != nil {
		return err
	}
	for _, found := range searches {
		if gap := s.describeGap(found); gap != "" && found.Problem == "" && (found.selected != nil || found.isAnswer()) {
			found.setIncompleteProblem(gap)
		}
	}
	return nil
}

// describeGap returns which blocks that the index lacks may have a candidate, or "".
func (s *Source) describeGap(found *search) string {
	const remedy = " (use the firm's complete index, or its own validator or an archive as --endpoint)"
	state := s.Index.GetState()
	sinceMs := s.computePeriodStart(found)
	if found.isAnswer() && found.Original.UETR != "" {
		sinceMs = found.WrittenAtMs // Any hold that the file has answered was open then or later.
	}
	switch {
	case !s.isIndexCurrent():
		return "may be in the blocks after the end of the index, which no endpoint has" + remedy
	case !state.HasReceivedPaymentsSince(sinceMs):
		return "may precede the index, which starts only at " + formatTime(state.StartMs) + remedy
	}
	return ""
}

func (f *search) setIncompleteProblem(cause string) {
	switch {
	case f.selected != nil:
		f.Problem = fmt.Sprintf("%s; if the payment %q from %s is meant, state %s", cause, f.selected.ID,
			f.selected.Counterparty, f.formatUniqueReference(f.selected))
	case f.isAnswer():
		f.Problem = cause + "; name it by the reference that `wickerline holds` lists, as OrgnlInstrId"
	default:
		f.Problem = cause + "; name it by OrgnlUETR, or by its position as OrgnlClrSysRef"
	}
}

// termsMask says which fields of chain.Terms a query states.
type termsMask struct{ hasDebit, hasCredit, hasCurrency, hasAmount bool }

func (m termsMask) selectFields(terms chain.Terms) (selected chain.Terms) {
	if m.hasDebit {
		selected.Debit = terms.Debit
	}
	if m.hasCredit {
		selected.Credit = terms.Credit
	}
	if m.hasCurrency {
		selected.Currency = terms.Currency
	}
	if m.hasAmount {
		selected.Amount = terms.Amount
	}
	return selected
}

// opaqueCheck compares each payment with unknown references with the searches that state its terms.
type opaqueCheck struct {
	source *Source
	masks  []termsMask
	// Each list is in ascending order of the returned amount, so that the scan of a small payment ends early.
	searchesByTerms map[chain.Terms][]*search
}

// checkOpaquePayments reads the payments with unknown references once. If every search states its payer, it reads only
// those of these payers.
func (s *Source) checkOpaquePayments(ctx context.Context, searches []*search) error {
	slices.SortStableFunc(searches, func(a, b *search) int {
		return cmp.Compare(a.Operation.Amount, b.Operation.Amount)
	})
	check := &opaqueCheck{source: s, searchesByTerms: make(map[chain.Terms][]*search)}
	payerAccounts := make(map[string]bool)
	sinceMs := int64(math.MaxInt64)
	for _, found := range searches {
		terms := found.terms
		mask := termsMask{terms.Debit != "", terms.Credit != "", terms.Currency != "", terms.Amount != 0}
		if !slices.Contains(check.masks, mask) {
			check.masks = append(check.masks, mask)
		}
		check.searchesByTerms[terms] = append(check.searchesByTerms[terms], found)
		payerAccounts[terms.Debit] = true
		sinceMs = min(sinceMs, s.computePeriodStart(found))
	}
	if payerAccounts[""] || len(payerAccounts) > 1 && !s.Index.GetState().HasScanKeys {
		payerAccounts = map[string]bool{"": true}
	}
	for _, account := range slices.Sorted(maps.Keys(payerAccounts)) {
		if err := s.Index.ReadOpaquePayments(ctx, account, sinceMs, check); err != nil {
			return err
		}
	}
	return nil
}

// listSearches returns the searches without a problem whose terms and amount fit entry.
func (c *opaqueCheck) listSearches(entry *client.Entry) iter.Seq[*search] {
	return func(yield func(*search) bool) {
		terms := identity.GetEntryTerms(entry)
		for _, mask := range c.masks {
			for _, found := range c.searchesByTerms[mask.selectFields(terms)] {
				if found.Operation.Amount > terms.Amount {
					break
				}
				if found.Problem == "" && !yield(found) {
					return
				}
			}
		}
	}
}

// NeedsPayment assumes that a hold is not released.
func (c *opaqueCheck) NeedsPayment(entry *client.Entry) bool {
	payment := &history.Received{Entry: *entry}
	for found := range c.listSearches(entry) {
		if c.source.mayNameOpaquePayment(found, payment) {
			return true
		}
	}
	return false
}

func (c *opaqueCheck) VisitPayment(payment *history.Received) bool {
	for found := range c.listSearches(&payment.Entry) {
		if c.source.mayNameOpaquePayment(found, payment) {
			found.setIncompleteProblem(describeOpaquePayment(payment))
		}
	}
	return true
}

// mayNameOpaquePayment takes a payment that has the stated terms.
func (s *Source) mayNameOpaquePayment(found *search, payment *history.Received) bool {
	_, transactionID := identity.DeriveReferences(payment.ID)
	switch {
	case found.selected != nil && found.selected.Cursor == payment.Cursor,
		found.isAnswer() && payment.Kind != chain.KindHold,
		!found.isAnswer() && payment.End.IsReleased(),
		max(payment.TimeMs, payment.ExpiresAtMs) < s.computePeriodStart(found):
		return false
	}
	// An ID that is neither a UETR nor a derived key is the payment's TxId.
	return found.Original.TransactionID == "" || transactionID == "" || chain.IsDerivedKey(payment.ID) ||
		transactionID == found.Original.TransactionID
}

func describeOpaquePayment(payment *history.Received) string {
	cause := "whose references a public memo or a snapshot has dropped"
	if payment.HasUnreadableDetails && !payment.IsFromSnapshot {
		cause = "whose details no configured key decrypts (add that key with --encryption-key)"
	}
	return fmt.Sprintf("may be the payment %q from %s at %s, %s", payment.ID, payment.Counterparty,
		formatPosition(payment.Cursor), cause)
}
