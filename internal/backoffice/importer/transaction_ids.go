package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// ParseTransactionIDScope returns the rules for the scope in which a firm's TxIds are unique. "" means "always".
func ParseTransactionIDScope(scope string) (chain.IdentifierRules, error) {
	switch scope {
	case "", "always":
		return 0, nil
	case "settlement-date":
		return chain.TxIDIsUniquePerDate, nil
	case "none":
		return chain.TxIDMayRepeat, nil
	}
	return 0, fmt.Errorf(`txid_scope %.40q must be "always", "settlement-date" or "none"`, scope)
}

// transactionIDUse is a paid or held payment that has the TxId of an instruction. The zero value means none.
type transactionIDUse struct {
	position client.Position
	// outcome is "settled" or OutcomeHeld.
	outcome string
}

// findTransactionIDUse sets q.transactionIDUse from the index alone, so no validator's answer affects it. Neither time
// nor content is compared: a payment with such a use is never submitted. The id of a CSV row counts as its TxId.
func (s recordSearch) findTransactionIDUse(q *paymentQuery) error {
	index := s.options.Index
	rules := s.options.IdentifierRules
	isReturn := q.Original != nil || q.Operation.Kind == chain.KindReturn
	if index == nil || isReturn || rules&chain.TxIDMayRepeat != 0 {
		return nil
	}
	transactionID := cmp.Or(q.SecondID, q.Operation.ID)
	var settlementDate string
	if rules&chain.TxIDIsUniquePerDate != 0 {
		settlementDate = q.settlementDate
	}
	payments, err := history.FindTransactionIDUses(index, transactionID, settlementDate)
	if err == nil && settlementDate == "" { // A payment with a public memo states no date.
		var public []*history.Payment
		public, err = index.FindPaymentsBySecondID(transactionID, q.Operation.Amount)
		payments = slices.Concat(payments, public)
	}
	if err != nil {
		return err
	}
	for _, payment := range payments {
		if payment.Failed != nil {
			continue
		}
		result := Result{Outcome: client.OutcomeSettled.String()}
		if payment.Kind == chain.KindHold {
			state, err := findIndexedHoldState(index, payment)
			if err != nil {
				return err
			}
			result.Outcome = OutcomeHeld
			result.applyHoldState(state)
		}
		if !result.hasFailed() {
			q.transactionIDUse = transactionIDUse{payment.GetPosition(), result.Outcome}
			return nil
		}
	}
	return nil
}

// hasUsedTransactionID reports whether a paid or held payment, which may be the same one, has the TxId of i.
func (i *instruction) hasUsedTransactionID() bool { return i.transactionIDUse.position.Height != 0 }

// buildUsedTransactionIDResult returns the result of an instruction that has a used TxId and no outcome of its own.
func (i *instruction) buildUsedTransactionIDResult() Result {
	return Result{
		Payment: &i.Payment, Outcome: client.OutcomeConflict.String(), Reason: ReasonPossibleDuplicate,
		ReasonText: i.transactionIDUse.outcome, Position: i.transactionIDUse.position, IsRepeat: true,
	}
}
