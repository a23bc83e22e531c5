package importer

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A payment that agrees with more of the stated elements, such as a forwarder's InstrId, wins the selection. A file can
// be repeated at any time, so a later payment must not displace the one that the file has named before. That is a
// payment to which the index shows that the instruction may have been applied, or one that it named at its CreDtTm.

// findDisplacedOriginals returns those of payments that s may have named before selected arrived.
func (r *receivedPayments) findDisplacedOriginals(
	s *originalSearch, selected *history.Payment, payments []*history.Payment,
) ([]*history.Payment, error) {
	if len(payments) < 2 {
		return nil, nil
	}
	if !s.isAnswer() { // A return that the index has keeps its original.
		if isReturned, err := r.hasMatchingReturn(s, selected, true); err != nil || isReturned {
			return nil, err
		}
	}
	var displaced, earlier []*history.Payment
	for _, payment := range payments {
		if payment == selected {
			continue
		}
		isApplied, err := r.mayBeApplied(s, payment, selected)
		if err != nil {
			return nil, err
		}
		isEnded, err := r.mayBeReportedAsEnded(s, payment, selected)
		if err != nil {
			return nil, err
		}
		if isApplied || isEnded {
			displaced = append(displaced, payment)
		}
		if s.predatesPayment(selected) && !s.predatesPayment(payment) {
			isEligible, err := r.isEligibleAtCreation(s, payment)
			if err != nil {
				return nil, err
			}
			if isEligible {
				earlier = append(earlier, payment)
			}
		}
	}
	if len(displaced) > 0 {
		return displaced, nil
	}
	return s.selectConsistentOriginals(earlier), nil
}

// mayBeReportedAsEnded reports whether an import of the answer s, before selected arrived, may have found that hold had
// ended. Such an import leaves no record for mayBeApplied. hold may follow the CreDtTm of s, which can be read early.
func (r *receivedPayments) mayBeReportedAsEnded(s *originalSearch, hold, selected *history.Payment) (bool, error) {
	if !s.isAnswer() || !s.mayPredatePayment(selected) || len(s.selectConsistentOriginals([]*history.Payment{hold})) == 0 {
		return false, nil
	}
	if isEligible, err := r.isEligibleAtCreation(s, hold); err != nil || !isEligible {
		return false, err
	}
	end, err := r.index.FindHoldEnd(&hold.Entry)
	if err != nil {
		return false, err
	} else if end.Answer != nil {
		return end.Answer.TimeMs <= selected.TimeMs, nil
	}
	return end.IsExpired && hold.ExpiresAtMs <= selected.TimeMs, nil
}

// mayPredatePayment is predatesPayment for a CreDtTm that precedes every block of its second.
func (i *instruction) mayPredatePayment(payment *history.Payment) bool {
	return payment != nil && payment.TimeMs >= i.WrittenAtMs
}

// selectConsistentOriginals is selectOriginals without the payments that contradict s.
func (s *originalSearch) selectConsistentOriginals(payments []*history.Payment) []*history.Payment {
	matches, _ := s.selectOriginals(payments)
	return slices.DeleteFunc(matches, func(payment *history.Payment) bool { return s.describeContradiction(payment) != "" })
}

// mayBeApplied reports whether payment fits s, and has a return or an answer that an earlier import of s may have sent.
func (r *receivedPayments) mayBeApplied(s *originalSearch, payment, selected *history.Payment) (bool, error) {
	if len(s.selectConsistentOriginals([]*history.Payment{payment})) == 0 {
		return false, nil
	}
	mayPredateSelected := s.mayPredatePayment(selected)
	if !s.isAnswer() {
		return r.hasMatchingReturn(s, payment, mayPredateSelected)
	}
	end, err := r.index.FindHoldEnd(&payment.Entry)
	if err != nil || end.Answer == nil || end.Answer.TimeMs < s.WrittenAtMs || !mayPredateSelected {
		return false, err
	}
	if end.Answer.TimeMs <= selected.TimeMs {
		return true, nil
	}
	// An answer that was signed before selected arrived can execute after it.
	selectedEnd, err := r.index.FindHoldEnd(&selected.Entry)
	return selectedEnd.Answer == nil, err
}

// hasMatchingReturn reports whether payment has a return, failed ones included, with the ID and amount of s and no other
// content. That return must have the MsgId of s or, if isTimeSufficient, a block time from the CreDtTm on.
func (r *receivedPayments) hasMatchingReturn(
	s *originalSearch, payment *history.Payment, isTimeSufficient bool,
) (bool, error) {
	derivedID := identity.DeriveReturnID(payment.Signer, payment.ID, s.Operation.Amount)
	refunds, err := r.index.FindSentPayments(derivedID, s.Operation.Amount)
	if err != nil || len(refunds) == 0 {
		return false, err
	}
	expectedID := s.Operation.ID
	if s.References.TransactionID == "" {
		expectedID = derivedID
	}
	return slices.ContainsFunc(refunds, func(refund *history.Payment) bool {
		actual := getElements(refund.Details)
		// A return that precedes payment is that of an earlier use of its ID.
		if refund.ID != expectedID || refund.Cursor.Height < payment.Cursor.Height ||
			len(actual) > 0 && !areElementsEqual(actual, getElements(s.Operation.Details)) {
			return false
		}
		return isTimeSufficient && refund.TimeMs >= s.WrittenAtMs ||
			len(actual) > 0 && refund.Details.GetText("MsgId") == s.References.MessageID
	}), nil
}

// isEligibleAtCreation reports whether payment was settled or open within the retention period before the CreDtTm of s.
// A return cannot name a released hold.
func (r *receivedPayments) isEligibleAtCreation(s *originalSearch, payment *history.Payment) (bool, error) {
	sinceMs := r.computePeriodStart(s)
	if payment.Kind != chain.KindHold {
		return payment.TimeMs >= sinceMs, nil
	}
	switch end, err := r.index.FindHoldEnd(&payment.Entry); {
	case err != nil:
		return false, err
	case end.Answer != nil:
		return end.Answer.TimeMs >= sinceMs && (s.isAnswer() || end.Answer.Kind == chain.KindAccept), nil
	default:
		return !end.IsExpired || s.isAnswer() && payment.ExpiresAtMs >= sinceMs, nil
	}
}
