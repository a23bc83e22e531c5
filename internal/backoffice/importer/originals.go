package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// originalSearch finds the received payment that a return or an answer names.
type originalSearch struct {
	*instruction
	// indexed is the payment as the index has it, or nil, and hold its state if it is a hold.
	indexed *history.Payment
	hold    holdState
	// problem completes the sentence "it names a payment, which ...".
	problem string
}

// findOriginals sets the original of each queued return or answer, and the identifier of a return that follows from it.
func (v *fileValidator) findOriginals() error {
	var searches []*originalSearch
	for _, q := range v.queue {
		if q.Original != nil && v.options.Client != nil {
			search := &originalSearch{instruction: q.instruction}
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
	if err := cmp.Or(lookups.Wait(), v.loadAnsweredHolds(searches)); err != nil {
		return err
	}
	for _, s := range searches {
		if s.hasOldOriginal && s.original == nil && s.problem == "" {
			if err := v.loadOldOriginal(s); err != nil {
				return err
			}
		}
		if s.problem != "" {
			v.reportProblem(s.Line, "the transaction names the payment %q, which %s", s.Original.GetReference(),
				s.problem)
		}
		if s.problem != "" || s.isAnswer() {
			continue
		}
		s.Operation.Debit = s.original.Credit
		s.Operation.Credit = s.original.Debit
		s.SecondID = identity.DeriveReturnID(s.original.GetPayer(), s.original.ID, s.Operation.Amount)
		if s.References.TransactionID == "" {
			s.Operation.ID = s.SecondID
		}
	}
	return nil
}

// reference is a text by which a return names its original, and the path of that text in the original's details.
type reference struct{ text, path string }

// holdReferencePattern matches what `wickerline holds` writes as InstrId. That reference has no path, since a payer
// could state it too.
var holdReferencePattern = regexp.MustCompile(`^` + history.HoldReferencePrefix + `\d+-\d+$`)

// listReferences returns the stated references, the most selective first.
func listReferences(stated *paymentfile.Original) []reference {
	if holdReferencePattern.MatchString(stated.InstructionID) {
		return []reference{{text: stated.InstructionID}}
	}
	return slices.DeleteFunc([]reference{
		{stated.UETR, "PmtId/UETR"}, {stated.EndToEndID, "PmtId/EndToEndId"}, {stated.TransactionID, "PmtId/TxId"},
		{stated.InstructionID, "PmtId/InstrId"},
	}, func(r reference) bool { return r.text == "" || iso20022.IsPlaceholder(r.text) })
}

// isReferenceOf reports whether a payment has the reference. Its ID stands in for an element that it lacks.
func (r reference) isReferenceOf(payment *history.Payment) bool {
	if r.path == "" {
		return r.text == history.FormatHoldReference(payment.Cursor)
	}
	uetr, transactionID := identity.DeriveReferences(payment.ID)
	return r.text == cmp.Or(payment.Details.GetText(r.path), uetr, transactionID)
}

// searchIndex finds the payment by any of its references, of which the ledger knows only the one that is its ID.
func (v *fileValidator) searchIndex(s *originalSearch) error {
	if v.options.Index == nil {
		return nil
	}
	var matches []*history.Payment
	var mismatch string
	for _, r := range listReferences(s.Original) {
		payments, err := v.options.Index.FindReceivedPayments(r.text)
		if err != nil {
			return err
		}
		for _, payment := range payments {
			if !r.isReferenceOf(payment) || s.isAnswer() && payment.Kind != chain.KindHold {
				continue
			}
			terms := identity.GetEntryTerms(&payment.Entry)
			if found := s.describeMismatch(payment.ID, terms, payment.Details); found != "" {
				mismatch = cmp.Or(mismatch, found)
			} else {
				matches = append(matches, payment)
			}
		}
		if len(matches) > 0 {
			break
		}
	}
	matches, err := v.narrowMatches(s, matches)
	if err == nil && len(matches) <= 1 && s.Original.UETR == "" &&
		!holdReferencePattern.MatchString(s.Original.InstructionID) {
		err = v.checkUnreadableOriginals(s, matches)
	}
	switch {
	case err != nil || s.problem != "":
	case len(matches) == 0:
		s.problem = mismatch
	case len(matches) > 1:
		s.problem = fmt.Sprintf("fits %d payments, such as %q and %q; add OrgnlUETR, OrgnlTxId or OrgnlMsgId",
			len(matches), matches[0].ID, matches[1].ID)
	default:
		s.indexed = matches[0]
		if s.indexed.Kind == chain.KindHold {
			s.hold, err = findIndexedHoldState(v.options.Index, s.indexed)
		}
	}
	return err
}

// narrowMatches tells payments with equal references apart: by what intermediaries may change, and by leaving out the
// holds that were released.
func (v *fileValidator) narrowMatches(s *originalSearch, matches []*history.Payment) (_ []*history.Payment, err error) {
	filterMatches := func(isKept func(*history.Payment) bool) {
		if len(matches) < 2 {
			return
		}
		kept := slices.DeleteFunc(slices.Clone(matches),
			func(payment *history.Payment) bool { return !isKept(payment) })
		if len(kept) > 0 {
			matches = kept
		}
	}
	for _, r := range []reference{
		{s.Original.MessageID, "MsgId"}, {s.Original.InstructionID, "PmtId/InstrId"},
		{s.Original.SettlementDate, "IntrBkSttlmDt"},
	} {
		filterMatches(func(payment *history.Payment) bool {
			actual := payment.Details.GetText(r.path)
			return r.text == "" || actual == "" || actual == r.text
		})
	}
	filterMatches(func(payment *history.Payment) bool {
		return s.Original.ClearingReference == fmt.Sprintf("%d-%d", payment.Cursor.Height, payment.Cursor.Index)
	})
	filterMatches(func(payment *history.Payment) bool {
		// For an answer, a released hold may be the one that the same file has rejected before.
		if payment.Kind != chain.KindHold || s.isAnswer() || err != nil {
			return true
		}
		var state holdState
		state, err = findIndexedHoldState(v.options.Index, payment)
		return state.status == client.HoldOpen || state.status == client.HoldAccepted
	})
	return matches, err
}

// checkUnreadableOriginals sets a problem if a recent payment with unreadable details may have the stated references.
func (v *fileValidator) checkUnreadableOriginals(s *originalSearch, matches []*history.Payment) error {
	refund := &s.Operation
	terms := chain.Terms{Debit: refund.Credit, Credit: refund.Debit}
	if len(matches) == 1 {
		terms = identity.GetEntryTerms(&matches[0].Entry)
	}
	terms.Amount = cmp.Or(s.Original.Amount.MinorUnits, refund.Amount)
	maxAmount := cmp.Or(s.Original.Amount.MinorUnits, math.MaxInt64)
	isOther := func(payment *history.Payment) bool {
		_, isUETR := identity.NormalizeIdentifier(payment.ID)
		return (!s.isAnswer() || payment.Kind == chain.KindHold) &&
			payment.TimeMs >= max(v.horizonMs, v.coverage.acceptedUntilMs) &&
			(len(matches) == 0 || matches[0].Cursor != payment.Cursor) && (isUETR || s.Original.TransactionID == "")
	}
	unreadable, err := v.options.Index.FindUnreadablePayment(client.SideCredit, terms, maxAmount, isOther)
	if unreadable != nil {
		s.problem = fmt.Sprintf("may be the payment %q, whose details no configured key decrypts; add that key with "+
			"--encryption-key, or name the payment by OrgnlUETR", unreadable.ID)
	}
	return err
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
		state, err := v.options.Client.GetPaymentState(ctx,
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
	s.hasOldOriginal = s.indexed != nil
	if !s.hasOldOriginal {
		s.problem = "the network does not know; check its references"
	}
	return nil
}

// loadOldOriginal sets an original that only the index still has. A return of it may have an outcome.
func (v *fileValidator) loadOldOriginal(s *originalSearch) error {
	receipt, err := v.options.Index.GetReceipt(s.indexed.Cursor)
	if errors.Is(err, history.ErrNoProof) {
		s.problem = v.describeOldOriginal()
		return nil
	} else if err != nil {
		return err
	}
	original, _ := receipt.FindOperation(s.indexed.Signer, s.indexed.ID)
	s.original = new(original.GetContent())
	return nil
}

func (v *fileValidator) describeOldOriginal() string {
	return fmt.Sprintf("is older than the %v for which a payment can be returned; if it was not returned yet, pay it "+
		"back as a new one", v.retention)
}

func (v *fileValidator) checkOriginal(s *originalSearch, state *client.PaymentState) {
	original := state.Operation
	// Without readable details, the ID alone names the payment.
	details, _ := v.options.Client.GetKeyring().Decrypt(original.GetPayer(), &original)
	isHold := original.Kind == chain.KindHold
	hold := resolveHoldState(state, s.hold)
	switch status := hold.status; {
	case status == client.HoldOpen:
		s.problem = "is an open hold, and has paid nothing yet; reject it, or accept it first"
	case status == client.HoldRejected || status == client.HoldExpired:
		s.problem = "is a hold that was rejected or has expired, and has paid nothing"
	case !status.IsPaid() || original.Kind != chain.KindTransfer && !isHold:
		s.problem = fmt.Sprintf("is a %s with the status %s", original.Kind, status)
	default:
		s.hasOldOriginal = cmp.Or(hold.acceptedAtMs, original.CreatedAtMs) < v.horizonMs
		s.problem = s.describeMismatch(original.ID, original.GetTerms(), details)
	}
	if s.problem == "" {
		s.original = new(original.GetContent())
	}
}

// describeMismatch returns how the payment with id, terms and details contradicts the return, or "".
func (i *instruction) describeMismatch(id string, terms chain.Terms, details *chain.Details) string {
	stated := i.Original
	refund := &i.Operation
	differs := func(stated, actual string) bool {
		return stated != "" && actual != "" && stated != actual && !iso20022.IsPlaceholder(stated) &&
			!iso20022.IsPlaceholder(actual)
	}
	uetr := details.GetText("PmtId/UETR")
	if normalized, isUETR := identity.NormalizeIdentifier(id); isUETR && uetr == "" {
		uetr = normalized
	}
	switch amount := (paymentfile.Amount{MinorUnits: terms.Amount, Currency: terms.Currency}); {
	case terms.Debit != cmp.Or(refund.Credit, terms.Debit) || terms.Credit != cmp.Or(refund.Debit, terms.Credit):
		return fmt.Sprintf("went from %s to %s", terms.Debit, terms.Credit)
	case terms.Currency != cmp.Or(refund.Currency, terms.Currency) || terms.Amount < refund.Amount:
		return "has a smaller amount or another currency"
	case stated.Amount.Currency != "" && stated.Amount != amount:
		return "has another amount than OrgnlIntrBkSttlmAmt"
	case differs(stated.UETR, uetr), differs(stated.TransactionID, details.GetText("PmtId/TxId")),
		differs(stated.EndToEndID, details.GetText("PmtId/EndToEndId")):
		return "has another UETR, TxId or EndToEndId"
	}
	return ""
}
