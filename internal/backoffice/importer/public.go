package importer

import (
	"cmp"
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
	for _, payment := range payments {
		q.secondIDCursors = append(q.secondIDCursors, payment.Cursor)
	}
	if err == nil && q.payment.Content != 0 {
		var sameMemo []*history.Payment
		sameMemo, err = s.options.Index.FindPublicPayments(q.Operation.GetTerms(), q.Operation.Memo)
		payments = append(payments, sameMemo...)
	}
	if err != nil {
		return err
	}
	for _, payment := range payments {
		earlier := payment.ComputeIdentity()
		if q.payment.SharesUETR(&earlier) || q.payment.CompareWith(&earlier) == identity.Different {
			continue
		}
		isMemoMatch := !slices.Contains(q.secondIDCursors, payment.Cursor)
		if isExplained, err := s.isExplainedByJournal(q, &earlier, isMemoMatch); err != nil {
			return err
		} else if !isExplained {
			q.records = append(q.records,
				record{Identity: earlier, relation: identity.Unclear, indexed: payment, isMemoMatch: isMemoMatch})
		}
	}
	return nil
}

// removeMemoMatches keeps a failure under the payment's own ID final. It drops the records that share only the memo, and
// that follow the failure or that its import has compared the payment with.
func (q *paymentQuery) removeMemoMatches() {
	index := slices.IndexFunc(q.records, func(earlier record) bool {
		return earlier.ID == q.own.id && earlier.relation == identity.Same && earlier.indexed != nil &&
			earlier.indexed.Failed != nil && !earlier.indexed.IsConflict
	})
	if index < 0 {
		return
	}
	failure := q.records[index].indexed
	comparedHeight := failure.Failed.GetPrecondition().Height
	q.records = slices.DeleteFunc(q.records, func(other record) bool {
		return other.isMemoMatch &&
			(other.indexed.Cursor.Height > failure.Cursor.Height || other.indexed.Cursor.Height <= comparedHeight)
	})
}

// isExplainedByJournal reports whether the journal has the TxId of a payment with a public memo, under which
// findRecords finds it, or shows that it is another payment. Another TxId explains only a match by the memo.
func (s recordSearch) isExplainedByJournal(q *paymentQuery, public *identity.Identity, isMemoMatch bool) (bool, error) {
	journal := s.options.Journal
	if journal == nil {
		return false, nil
	}
	if hasTransactionID, err := journal.hasTransactionID(public.ID); hasTransactionID && isMemoMatch || err != nil {
		return hasTransactionID, err
	}
	sharing, err := journal.findPayments(cmp.Or(q.SecondID, q.Operation.ID), &q.payment)
	if err != nil || slices.ContainsFunc(sharing, func(form identity.Identity) bool { return form.ID == public.ID }) {
		return err == nil, err
	}
	forms, err := journal.findPayments(public.ID, public)
	return len(forms) > 0 && !slices.ContainsFunc(forms, func(form identity.Identity) bool {
		return q.payment.CompareWith(&form) != identity.Different
	}), err
}

// unlinkedPayment is a paid or held payment with a UETR and a public memo, from before protocol 3, whose TxId neither
// the chain nor the journal has.
type unlinkedPayment struct {
	*history.Payment
	// forms holds what the journal has under its UETR.
	forms []identity.Identity
}

// findUnlinkedRecord adds, for a new transaction without a UETR, the latest recent unlinkedPayment that it may repeat
// with another remittance text. It follows findCandidates.
func (v *fileValidator) findUnlinkedRecord(q *paymentQuery) error {
	isIndexed := slices.ContainsFunc(q.records, func(earlier record) bool {
		return earlier.indexed != nil && earlier.relation != identity.Different
	})
	if v.options.Index == nil || q.Original != nil || q.payment.Content == 0 || q.payment.UETR != 0 || isIndexed {
		return nil
	}
	payments, err := v.listUnlinkedPayments(q.Operation.GetTerms())
	mayBeSame := func(form identity.Identity) bool { return q.payment.CompareWith(&form) != identity.Different }
	for _, payment := range slices.Backward(payments) {
		if payment.TimeMs+identity.ReexportWindowMs <= q.Operation.CreatedAtMs {
			break
		}
		if payment.Memo == "" && q.Operation.Memo != "" && !v.hasPublicMemos {
			continue // Only a firm that publishes memos sends a transaction without its details.
		}
		if len(payment.forms) == 0 || slices.ContainsFunc(payment.forms, mayBeSame) {
			earlier := record{Identity: payment.ComputeIdentity(), relation: identity.Unclear, indexed: payment.Payment}
			q.records = append(q.records, earlier)
			return v.addRecordedCandidate(q, &earlier)
		}
	}
	return err
}

// listUnlinkedPayments returns those with terms that a new payment can follow within identity.ReexportWindowMs.
func (v *fileValidator) listUnlinkedPayments(terms chain.Terms) (unlinked []unlinkedPayment, err error) {
	if cached, isCached := v.unlinkedPayments[terms]; isCached {
		return cached, nil
	}
	payments, err := v.options.Index.FindUnconditionalPayments(terms, v.horizonMs-identity.ReexportWindowMs)
	if err != nil {
		return nil, err
	}
	for _, payment := range payments {
		forms, isUnlinked, err := v.checkIsUnlinked(payment)
		if err != nil {
			return nil, err
		}
		if isUnlinked {
			unlinked = append(unlinked, unlinkedPayment{payment, forms})
		}
	}
	v.unlinkedPayments[terms] = unlinked
	return unlinked, nil
}

func (s recordSearch) checkIsUnlinked(payment *history.Payment) (forms []identity.Identity, isUnlinked bool, err error) {
	if s.options.findProtocol(payment.Cursor.Height).HasPreconditions { // An import would have stated its TxId.
		return nil, false, nil
	}
	if payment.Kind == chain.KindHold {
		state, err := findIndexedHoldState(s.options.Index, payment)
		if err != nil || state.status == client.HoldRejected || state.status == client.HoldExpired {
			return nil, false, err
		}
	}
	journal := s.options.Journal
	if journal == nil {
		return nil, true, nil
	}
	if hasTransactionID, err := journal.hasTransactionID(payment.ID); hasTransactionID || err != nil {
		return nil, false, err
	}
	forms, err = journal.findPayments(payment.ID, new(payment.ComputeIdentity()))
	isCSVRow := len(forms) > 0 && !slices.ContainsFunc(forms, func(form identity.Identity) bool { return form.Content != 0 })
	return forms, !isCSVRow, err
}
