package importer

import (
	"cmp"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// adoptIndexedPositions takes the outcomes of a payment that is too old to execute from the index, since the ledger may
// have forgotten its IDs, or have later uses of them. A file is repeated that late for the end of a long hold.
func (s recordSearch) adoptIndexedPositions(q *paymentQuery) error {
	if err := cmp.Or(
		s.recognizePublicRecords(q), s.linkJournaledForms(q), s.adoptIndexedPosition(q, &q.own, true),
	); err != nil {
		return err
	}
	// Reporting a form that no block has would take a copy, which would consume a forgotten ID again.
	if !slices.ContainsFunc(q.records, func(earlier record) bool { return s.recordsForm(q, &earlier) }) {
		return nil
	}
	for index := range q.others {
		// A failure is final only once the payment's own ID is consumed.
		if err := s.adoptIndexedPosition(q, &q.others[index], q.own.isConsumed()); err != nil {
			return err
		}
	}
	return nil
}

// recognizePublicRecords finds the paid records that are the payment of q without its details.
func (s recordSearch) recognizePublicRecords(q *paymentQuery) error {
	for index := range q.records {
		earlier := &q.records[index]
		isSame, err := s.isSamePublicPayment(q, earlier)
		if isSame {
			earlier.relation = identity.Same
			err = s.addRecordedCandidate(q, earlier)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isSamePublicPayment reports whether an unclear record of a paid or held payment is that of q. Only the creation time
// shows that, which an entry lacks.
func (s recordSearch) isSamePublicPayment(q *paymentQuery, earlier *record) (bool, error) {
	if earlier.indexed == nil || earlier.indexed.Failed != nil || earlier.relation != identity.Unclear {
		return false, nil
	}
	operation, err := s.findIndexedOperation(earlier.indexed)
	return operation != nil && q.isOnlyPaymentAt(operation) &&
		q.payment.CompareWith(new(identity.IdentifyOperation(operation, earlier.indexed.Details))) == identity.Same, err
}

// isOnlyPaymentAt reports whether no other payment is known that would have had the ID and creation time of operation.
// Without the offset of q's content, two customers' payments can share those.
func (q *paymentQuery) isOnlyPaymentAt(operation *chain.Operation) bool {
	return operation.CreatedAtMs == q.payment.PublicAtMs || operation.ID == q.own.id &&
		!slices.ContainsFunc(q.records, func(other record) bool {
			return other.indexed == nil && other.relation != identity.Same && other.ID == operation.ID &&
				other.CreatedAtMs == operation.CreatedAtMs
		})
}

// linkJournaledForms adds the indexed records of the forms that only the journal relates to q, since they were sent with
// a public memo under a UETR that q lacks.
func (s recordSearch) linkJournaledForms(q *paymentQuery) error {
	for _, form := range slices.Clone(q.records) {
		if form.indexed != nil || form.relation != identity.Same || form.ID == q.own.id || s.options.Index == nil {
			continue
		}
		payments, err := s.options.Index.FindSentPaymentsByID(form.ID)
		if err != nil {
			return err
		}
		for _, payment := range payments {
			earlier := record{Identity: payment.ComputeIdentity(), relation: identity.Same, indexed: payment}
			if payment.Details == nil && form.SharesUETR(&earlier.Identity) &&
				form.CompareWith(&earlier.Identity) == identity.Same {
				q.records = append(q.records, earlier)
			}
		}
	}
	return nil
}

// adoptIndexedPosition gives c the position at which the payment was paid under that ID before the horizon or, if
// includesFailures, at which it first failed. A failure replaces only a later use of the ID by an unrelated payment.
func (s recordSearch) adoptIndexedPosition(q *paymentQuery, c *candidate, includesFailures bool) error {
	var failure *history.Payment
	for _, earlier := range q.records {
		switch indexed := earlier.indexed; {
		case indexed == nil || earlier.ID != c.id || indexed.TimeMs >= s.horizonMs:
		case indexed.Failed == nil && earlier.relation == identity.Same:
			c.position = indexed.GetPosition()
			return nil
		case indexed.Failed == nil || !includesFailures:
		case earlier.relation == identity.Same, earlier.relation == identity.Unclear && c != &q.own:
			failure = cmp.Or(failure, indexed)
		}
	}
	if failure == nil {
		return nil
	}
	if c.isConsumed() {
		if isReused, err := s.isReusedAfter(q, c, failure); !isReused {
			return err
		}
	}
	c.position = failure.GetPosition()
	for _, earlier := range q.records { // The index has the state of a similar payment that has caused the conflict.
		if cause := earlier.indexed; failure.IsConflict && cause != nil && earlier.ID == c.id && cause.Failed == nil &&
			earlier.relation == identity.Unclear && cause.Cursor.Height <= failure.Cursor.Height {
			c.position = cause.GetPosition()
		}
	}
	return nil
}

// isReusedAfter reports whether the index shows that a payment unrelated to q has consumed the ID of c after failure.
func (s recordSearch) isReusedAfter(q *paymentQuery, c *candidate, failure *history.Payment) (bool, error) {
	payments, err := s.options.Index.FindSentPaymentsByID(c.id)
	return slices.ContainsFunc(payments, func(payment *history.Payment) bool {
		return payment.GetPosition() == c.position && payment.Cursor.Height > failure.Cursor.Height &&
			q.payment.CompareWith(new(payment.ComputeIdentity())) == identity.Different
	}), err
}
