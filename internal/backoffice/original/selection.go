package original

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// maxComparedPayments ends the count of the candidates, and the search for the best description of a mismatch.
const maxComparedPayments = 10

// selection finds the only payment that a query can name, among any number that it visits newest first.
//
// A candidate has the stated references and terms, and contradicts no stated element. No candidate is preferred to
// another, and a paid one never stops being one, so a repeated file selects the same payment or none.
type selection struct {
	*query
	visitedCount                     int
	referenceMismatch, termsMismatch string
	// released holds the holds that have paid nothing, and never will. They count only if usable is empty.
	usable, released namedPayments
}

// namedPayments holds payments with the stated references and terms.
type namedPayments struct {
	all, candidates paymentSample
	// compared is the comparison of a candidate, and contradiction that of another payment, or "".
	compared      comparison
	contradiction string
}

// paymentSample counts payments, and keeps the first two.
type paymentSample struct {
	count int
	first [2]*history.Received
}

func (s *paymentSample) addPayment(payment *history.Received) {
	if s.count < len(s.first) {
		s.first[s.count] = payment
	}
	s.count++
}

func (s *selection) NeedsPayment(entry *client.Entry) bool {
	return s.visitedCount < maxComparedPayments || s.describeOtherTerms(identity.GetEntryTerms(entry)) == ""
}

func (s *selection) VisitPayment(payment *history.Received) (continues bool) {
	s.visitedCount++
	if mismatch := s.describeReferenceMismatch(payment); mismatch != "" {
		s.referenceMismatch = mismatch
		return s.position == "" // No payment at that position has a stated reference.
	} else if mismatch := s.describeTermsMismatch(payment); mismatch != "" {
		s.termsMismatch = mismatch
		return true
	}
	named := &s.usable
	if !s.isAnswer() && payment.End.IsReleased() {
		named = &s.released
	}
	named.all.addPayment(payment)
	if result := s.compareElements(payment); result.contradiction != "" {
		named.contradiction = result.contradiction
	} else {
		named.candidates.addPayment(payment)
		named.compared = result
	}
	return s.usable.candidates.count < maxComparedPayments
}

// visitPayments takes the payments of one operation, in its order.
func (s *selection) visitPayments(payments []*history.Received) {
	for _, payment := range slices.Backward(payments) {
		s.VisitPayment(payment)
	}
}

// getResult returns the only visited payment that the query can name, or else why there is none. Both results are zero
// if no payment has any stated reference.
func (s *selection) getResult() (selected *history.Received, problem string) {
	named := &s.usable
	if named.all.count == 0 {
		named = &s.released
	}
	selected = named.candidates.first[0]
	switch {
	case selected == nil:
		return nil, cmp.Or(named.contradiction, s.termsMismatch, s.referenceMismatch)
	case named.candidates.count > 1:
		return nil, s.describeAmbiguity(named.candidates)
	case named.all.count > 1 && !named.compared.isExact: // An element that contradicts one payment does not select another.
		return nil, s.describeAmbiguity(named.all)
	case !named.compared.hasPayerAgent && !s.hasPosition() && s.Original.UETR == "":
		return nil, fmt.Sprintf("came from %s, and does not say whether that is the agent %.40q; %s",
			selected.Counterparty, s.Original.PayerAgent.GetIdentifier(), s.getAgentAdvice())
	}
	return selected, ""
}

// describeAmbiguity names the two latest of payments.
func (q *query) describeAmbiguity(payments paymentSample) string {
	describe := func(payment *history.Received) string {
		return fmt.Sprintf("%q from %s of %s (%s)", payment.ID, payment.Counterparty, formatTime(payment.TimeMs),
			q.formatUniqueReference(payment))
	}
	count := strconv.Itoa(payments.count)
	if payments.count == maxComparedPayments {
		count = "at least " + count
	}
	return fmt.Sprintf("fits %s payments, such as %s and %s; state that reference, OrgnlUETR, or the payment's "+
		"settlement date or OrgnlMsgId", count, describe(payments.first[1]), describe(payments.first[0]))
}
