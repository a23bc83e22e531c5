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

// findPublicRecords adds, for a payment with a TxId, the payments that may have had it beside their UETR. A public memo
// leaves the TxId only in the journal of the machine that sent it, and its hash in the precondition.
func (s recordSearch) findPublicRecords(q *paymentQuery) error {
	hasTransactionID := q.payment.UETR == 0 || q.SecondID != ""
	if s.options.Index == nil || q.Original != nil || !hasTransactionID {
		return nil
	}
	payments, err := s.options.Index.FindPaymentsBySecondID(cmp.Or(q.SecondID, q.Operation.ID), q.Operation.Amount)
	var copies, sameMemo []*history.Payment
	if err == nil && !s.options.Genesis.Parameters.GetProtocol().HasPreconditions {
		memo := buildTransactionIDMemo(s.options.Signer, q.getSharedIdentifier(q.Operation.ID))
		copies, err = s.options.Index.FindPublicPayments(q.Operation.GetTerms(), memo)
		payments = append(payments, copies...)
	}
	for _, payment := range payments {
		q.secondIDCursors = append(q.secondIDCursors, payment.Cursor)
	}
	if err == nil && q.Operation.Memo != "" {
		sameMemo, err = s.options.Index.FindPublicPayments(q.Operation.GetTerms(), q.Operation.Memo)
		payments = append(payments, slices.DeleteFunc(slices.Clone(sameMemo), func(payment *history.Payment) bool {
			// From protocol 3, the precondition shows whether the ID of a CSV row was its TxId.
			return q.payment.Content == 0 && s.options.findProtocol(payment.Cursor.Height).HasPreconditions
		})...)
	}
	if err != nil {
		return err
	}
	for _, payment := range payments {
		earlier := payment.ComputeIdentity()
		if slices.Contains(copies, payment) &&
			slices.ContainsFunc(sameMemo, func(copied *history.Payment) bool { return copied.ID == payment.ID }) {
			earlier.Summary = q.payment.Summary // A copy is compared by the memo of its payment.
		}
		if q.payment.SharesUETR(&earlier) || q.payment.CompareWith(&earlier) == identity.Different {
			continue
		}
		found := record{
			Identity: earlier, relation: identity.Unclear, indexed: payment,
			isMemoMatch: !slices.Contains(q.secondIDCursors, payment.Cursor),
		}
		if isRelevant, err := s.isRelevantPublicRecord(q, &found); err != nil {
			return err
		} else if isRelevant {
			q.records = append(q.records, found)
		}
	}
	return nil
}

// isRelevantPublicRecord reports whether public may be a form of q about which the journal says less.
func (s recordSearch) isRelevantPublicRecord(q *paymentQuery, public *record) (bool, error) {
	if public.indexed.IsConflict {
		return s.isConflictOfForm(q, public)
	}
	isExplained, err := s.isExplainedByJournal(q, public)
	if err != nil || isExplained || !public.isMemoMatch {
		return !isExplained, err
	}
	return s.mayBeImported(public.indexed)
}

// mayBeImported returns false if the index proves that the ID of payment is from client.GenerateID, and so in no file.
func (s recordSearch) mayBeImported(payment *history.Payment) (_ bool, err error) {
	operation := payment.Failed
	if operation == nil {
		operation, err = s.findIndexedOperation(payment)
	}
	return operation == nil || !client.IsGeneratedID(operation.ID, operation.CreatedAtMs), err
}

// isConflictOfForm reports whether a conflict without details may be that of a form of q. The journal has no outcomes,
// so its record of that form does not replace it.
func (s recordSearch) isConflictOfForm(q *paymentQuery, conflict *record) (bool, error) {
	if !conflict.isMemoMatch || conflict.indexed.Failed.Precondition != "" {
		return !conflict.isMemoMatch, nil // The precondition has its TxId.
	}
	if isJournaled, err := s.isJournaledForm(q, conflict.ID); isJournaled || err != nil {
		return isJournaled, err
	}
	forms, err := s.findJournaledForms(conflict.indexed)
	isOtherForm := len(forms) > 0 // This machine has sent it, with another TxId or none.
	return !isOtherForm && conflict.CreatedAtMs+identity.ReexportWindowMs > q.Operation.CreatedAtMs, err
}

// findJournaledForms returns the records of the journal that have the ID, terms and public memo of payment. The memo of
// a copy is that of no file. A CSV row, which shows that there was no TxId, also needs the operation's creation time.
func (s recordSearch) findJournaledForms(payment *history.Payment) ([]identity.Identity, error) {
	if s.options.Journal == nil {
		return nil, nil
	}
	public := payment.ComputeIdentity()
	forms, err := s.options.Journal.findPayments(payment.ID, &public)
	operation := payment.Failed
	if err == nil && len(forms) > 0 && operation == nil {
		operation, err = s.findIndexedOperation(payment)
	}
	return slices.DeleteFunc(forms, func(form identity.Identity) bool {
		isOtherRow := form.Content == 0 && operation != nil && form.CreatedAtMs != operation.CreatedAtMs
		return isOtherRow || form.Amount != public.Amount ||
			form.Summary != public.Summary && identity.ParseCopyMemo(payment.Memo) == ""
	}), err
}

// removeMemoMatches keeps an outcome under the payment's own ID final. It drops the records that share only the memo,
// and that follow that outcome or that its import has compared the payment with.
func (s recordSearch) removeMemoMatches(ctx context.Context, q *paymentQuery) error {
	if !slices.ContainsFunc(q.records, func(other record) bool { return other.isMemoMatch }) {
		return nil
	}
	for _, earlier := range q.records {
		own := earlier.indexed
		if earlier.ID != q.own.id || own == nil || own.IsConflict {
			continue
		}
		if isSame, err := s.isSamePublicPayment(q, &earlier); err != nil {
			return err
		} else if !isSame && earlier.relation != identity.Same {
			continue
		}
		var comparedHeight uint64
		if own.Failed != nil {
			comparedHeight = own.Failed.GetPrecondition().Height
		} else if s.options.findProtocol(own.Cursor.Height).HasPreconditions { // An entry omits its precondition.
			comparedHeight = own.Cursor.Height
		}
		// Without preconditions, an import cancels an undecided form, which then fails, and pays it under its UETR.
		if own.Failed != nil && comparedHeight == 0 && s.options.Client != nil {
			positions, err := s.options.Client.FindConsumedIDs(ctx, s.options.Signer, []string{own.ID})
			if err != nil || positions[0] != own.GetPosition() {
				return err
			}
		}
		q.records = slices.DeleteFunc(q.records, func(other record) bool {
			return other.isMemoMatch &&
				(other.indexed.Cursor.Height > own.Cursor.Height || other.indexed.Cursor.Height <= comparedHeight)
		})
		break
	}
	return nil
}

// isJournaledForm reports whether the journal has a payment under id with the TxId of q, which q may repeat.
func (s recordSearch) isJournaledForm(q *paymentQuery, id string) (bool, error) {
	if s.options.Journal == nil {
		return false, nil
	}
	forms, err := s.options.Journal.findPayments(cmp.Or(q.SecondID, q.Operation.ID), &q.payment)
	return slices.ContainsFunc(forms, func(form identity.Identity) bool {
		return form.ID == id && q.payment.CompareWith(&form) != identity.Different
	}), err
}

// isExplainedByJournal reports whether the journal has a payment with a public memo under the TxId of q, where
// findRecords finds it, or shows that it is another payment. Another TxId explains only a match by the memo.
func (s recordSearch) isExplainedByJournal(q *paymentQuery, found *record) (bool, error) {
	journal := s.options.Journal
	if journal == nil {
		return false, nil
	}
	public := &found.Identity
	// The journal may have only a later export, whose date does not show that the ledger has forgotten the payment.
	isJournaled, err := s.isJournaledForm(q, public.ID)
	if err != nil || isJournaled && found.indexed.TimeMs >= s.horizonMs {
		q.committedIDs = append(q.committedIDs, public.ID)
		return isJournaled, err
	}
	if !found.isMemoMatch && q.payment.UETR == 0 {
		// Another machine may have reported it as paid with this TxId and other details.
		if isPaid, err := s.isPaidOrHeld(found.indexed); isPaid || err != nil {
			return false, err
		}
	}
	if found.isMemoMatch && !isJournaled {
		if hasTransactionID, err := journal.hasTransactionID(public.ID); hasTransactionID || err != nil {
			return hasTransactionID, err
		}
	}
	forms, err := s.findJournaledForms(found.indexed)
	return len(forms) > 0 && !slices.ContainsFunc(forms, func(form identity.Identity) bool {
		areCSVRows := form.Content == 0 && q.payment.Content == 0
		return q.payment.CompareWith(&form) != identity.Different && (!found.isMemoMatch || !areCSVRows)
	}), err
}

// isOtherPublicExport reports whether earlier has consumed the UETR of q without details, and with another creation
// time. q may then have corrected details, which the journal that has sent earlier would take for another customer's
// under a new UETR or none. So q needs a copy, which no journal overrides.
func (s recordSearch) isOtherPublicExport(q *paymentQuery, earlier *record) (_ bool, err error) {
	indexed := earlier.indexed
	hasBothIdentifiers := q.payment.UETR != 0 && q.SecondID != "" && q.Original == nil && q.preparedIdentity == nil
	isPublicConsumer := earlier.ID == q.own.id && indexed.GetPosition() == q.own.position && !indexed.IsConflict &&
		indexed.Details == nil && earlier.relation == identity.Same
	if !s.hasPublicMemos || !hasBothIdentifiers || !isPublicConsumer || min(indexed.TimeMs, q.submittedAtMs) < s.horizonMs {
		return false, nil
	}
	operation := indexed.Failed
	if operation == nil {
		operation, err = s.findIndexedOperation(indexed)
	}
	return operation != nil && operation.CreatedAtMs != q.submittedAtMs, err
}

// isPaidOrHeld reports whether payment has neither failed nor been released.
func (s recordSearch) isPaidOrHeld(payment *history.Payment) (bool, error) {
	if payment.Failed != nil || payment.Kind != chain.KindHold {
		return payment.Failed == nil, nil
	}
	state, err := findIndexedHoldState(s.options.Index, payment)
	return state.status != client.HoldRejected && state.status != client.HoldExpired, err
}

// unlinkedPayment is a paid or held payment with a UETR and a public memo, whose TxId neither the index nor the journal
// has. It is from before protocol 3, or else isPruned.
type unlinkedPayment struct {
	*history.Payment
	// forms holds what the journal has under its UETR.
	forms []identity.Identity
	// isPruned means that its block had the TxId's hash, and that an earlier release has indexed it without that.
	isPruned bool
}

// findUnlinkedRecord adds, for a new payment without a UETR, the latest unlinkedPayment that it may repeat. It follows
// findCandidates.
func (v *fileValidator) findUnlinkedRecord(q *paymentQuery) error {
	isIndexed := slices.ContainsFunc(q.records, func(earlier record) bool {
		return earlier.indexed != nil &&
			(earlier.relation == identity.Same || earlier.relation == identity.Unclear && earlier.indexed.Failed == nil)
	})
	if v.options.Index == nil || q.Original != nil || q.payment.UETR != 0 || isIndexed {
		return nil
	}
	payments, err := v.listUnlinkedPayments(q.Operation.GetTerms())
	for _, payment := range slices.Backward(payments) {
		switch {
		case len(payment.forms) > 0 && !slices.ContainsFunc(payment.forms, func(form identity.Identity) bool {
			return q.payment.CompareWith(&form) != identity.Different
		}):
		case payment.isPruned:
			if payment.Memo != "" || v.hasPublicMemos || v.mayRepeatMemo(q, "") {
				q.pruned = payment.Payment
			}
		case payment.TimeMs+identity.ReexportWindowMs > q.Operation.CreatedAtMs && v.mayRepeatMemo(q, payment.Memo):
			earlier := record{Identity: payment.ComputeIdentity(), relation: identity.Unclear, indexed: payment.Payment}
			q.records = append(q.records, earlier)
			return v.addRecordedCandidate(q, &earlier)
		}
	}
	return err
}

// mayRepeatMemo reports whether q may be a transaction that was sent with only memo. A transaction can have a corrected
// remittance text. A payment without any memo is more often a plain transfer, unless the firm publishes its memos.
func (s recordSearch) mayRepeatMemo(q *paymentQuery, memo string) bool {
	return q.payment.Content != 0 && (memo != "" || q.Operation.Memo == "" || s.hasPublicMemos)
}

// listUnlinkedPayments returns those with terms that are pruned, or that a new payment can follow within
// identity.ReexportWindowMs.
func (v *fileValidator) listUnlinkedPayments(terms chain.Terms) (unlinked []unlinkedPayment, err error) {
	if cached, isCached := v.unlinkedPayments[terms]; isCached {
		return cached, nil
	}
	sinceMs := v.horizonMs - identity.ReexportWindowMs
	if v.coverage.unrestoredUntilMs != 0 {
		sinceMs = min(sinceMs, v.coverage.acceptedUntilMs)
	}
	payments, err := v.options.Index.FindUnconditionalPayments(terms, sinceMs)
	if err != nil {
		return nil, err
	}
	for _, payment := range payments {
		// From protocol 3, an import has stated the TxId in a precondition.
		hasPreconditions := v.options.findProtocol(payment.Cursor.Height).HasPreconditions
		isPruned := hasPreconditions && payment.TimeMs <= v.coverage.unrestoredUntilMs &&
			payment.TimeMs > v.coverage.acceptedUntilMs
		if hasPreconditions && !isPruned {
			continue
		}
		forms, isUnlinked, err := v.checkIsUnlinked(payment)
		if err != nil {
			return nil, err
		}
		if isUnlinked {
			unlinked = append(unlinked, unlinkedPayment{payment, forms, isPruned})
		}
	}
	v.unlinkedPayments[terms] = unlinked
	return unlinked, nil
}

func (s recordSearch) checkIsUnlinked(payment *history.Payment) (forms []identity.Identity, isUnlinked bool, err error) {
	if mayBeImported, err := s.mayBeImported(payment); err != nil || !mayBeImported {
		return nil, false, err
	}
	if isPaid, err := s.isPaidOrHeld(payment); err != nil || !isPaid {
		return nil, false, err
	}
	journal := s.options.Journal
	if journal == nil {
		return nil, true, nil
	}
	if hasTransactionID, err := journal.hasTransactionID(payment.ID); hasTransactionID || err != nil {
		return nil, false, err
	}
	forms, err = s.findJournaledForms(payment)
	isCSVRow := len(forms) > 0 && !slices.ContainsFunc(forms, func(form identity.Identity) bool { return form.Content != 0 })
	return forms, !isCSVRow, err
}
