package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// record is an earlier payment in the journal or the index that shares an identifier with an instruction.
type record struct {
	identity.Identity
	relation identity.Relation
	// indexed is nil for a record of the journal.
	indexed *history.Payment
}

// paymentQuery is an instruction during the search for its earlier forms.
type paymentQuery struct {
	*instruction
	payment        identity.Identity
	encodedDetails []byte
	records        []record
	// unreadable is a payment in the index whose details could hide an identifier of this one, or nil.
	unreadable *history.Payment
}

// listIdentifiers returns the identifiers under which the payment is searched and recorded.
func (q *paymentQuery) listIdentifiers() []string {
	if q.SecondID == "" || q.SecondID == q.Operation.ID {
		return []string{q.Operation.ID}
	}
	return []string{q.Operation.ID, q.SecondID}
}

// findCandidate returns the candidate with id, or nil.
func (i *instruction) findCandidate(id string) *candidate {
	if id == i.own.id {
		return &i.own
	}
	if index := slices.IndexFunc(i.others, func(other candidate) bool { return other.id == id }); index >= 0 {
		return &i.others[index]
	}
	return nil
}

func (i *instruction) addCandidate(id string) *candidate {
	if i.findCandidate(id) == nil {
		i.others = append(i.others, candidate{id: id})
	}
	return i.findCandidate(id)
}

func (v *fileValidator) findRecords(q *paymentQuery, identifier string) error {
	addRecord := func(earlier identity.Identity, indexed *history.Payment) {
		// Two RtrIds say that there are two returns.
		if !identity.IsDerivedReturnID(identifier) || identifier == q.Operation.ID || identifier == earlier.ID {
			q.records = append(q.records, record{earlier, q.payment.CompareWith(&earlier), indexed})
		}
	}
	if v.options.Journal != nil {
		journaled, err := v.options.Journal.findPayments(identifier, &q.payment)
		if err != nil {
			return err
		}
		for _, earlier := range journaled {
			addRecord(earlier, nil)
		}
	}
	if v.options.Index == nil {
		return nil
	}
	indexed, err := v.options.Index.FindSentPayments(identifier, q.Operation.Amount)
	for _, payment := range indexed {
		addRecord(payment.ComputeIdentity(), payment)
	}
	return err
}

// findPublicRecords adds, for a transaction without a UETR, the payments that may have had its TxId beside their UETR.
// A public memo leaves the TxId only in the journal of the machine that sent it.
func (v *fileValidator) findPublicRecords(q *paymentQuery) error {
	if v.options.Index == nil || q.Original != nil || q.payment.UETR != 0 || q.payment.Content == 0 {
		return nil
	}
	payments, err := v.options.Index.FindPublicPayments(q.Operation.GetTerms(), q.Operation.Memo)
	for _, payment := range payments {
		earlier := payment.ComputeIdentity()
		var journaled []identity.Identity
		if v.options.Journal != nil && err == nil {
			journaled, err = v.options.Journal.findPayments(payment.ID, &earlier)
		}
		if len(journaled) == 0 {
			q.records = append(q.records, record{earlier, identity.Unclear, payment})
		}
	}
	return err
}

// findCandidates collects, from the journal and the index, the IDs under which a payment may have an outcome.
func (v *fileValidator) findCandidates(q *paymentQuery) error {
	q.own.id = q.Operation.ID
	q.submittedAtMs = q.Operation.CreatedAtMs
	identifiers := q.listIdentifiers()
	for _, identifier := range identifiers {
		if err := v.findRecords(q, identifier); err != nil {
			return err
		}
	}
	if err := v.findPublicRecords(q); err != nil {
		return err
	}
	q.adoptJournaledID(v.horizonMs)
	for _, identifier := range identifiers {
		if chain.ValidateID(identifier) == nil {
			q.addCandidate(identifier)
		}
	}
	for index := range q.records {
		if err := v.addRecordedCandidate(q, &q.records[index]); err != nil {
			return err
		}
	}
	return cmp.Or(v.findUnreadablePayment(q), v.spoolJournalRecords(q))
}

// adoptJournaledID submits a payment that the journal knows under its earlier ID and time. The ledger then executes
// only one of the two, also if the first is still in flight.
func (q *paymentQuery) adoptJournaledID(horizonMs int64) {
	hasIDCollision := false
	for _, earlier := range q.records {
		switch {
		case earlier.indexed != nil || earlier.CreatedAtMs < horizonMs:
		// Under another ID, only details can carry the payment's own identifier to the index.
		case earlier.relation == identity.Same && (earlier.ID == q.own.id || q.payment.Content != 0):
			q.own.id = earlier.ID
			q.submittedAtMs = earlier.CreatedAtMs
			return
		case earlier.ID == q.own.id && q.payment.Content != 0:
			hasIDCollision = hasIDCollision ||
				earlier.Amount == q.payment.Amount && earlier.Summary == q.payment.Summary
		}
	}
	q.hasIDCollision = hasIDCollision
}

func (v *fileValidator) addRecordedCandidate(q *paymentQuery, earlier *record) error {
	if earlier.relation == identity.Different && q.findCandidate(earlier.ID) == nil {
		return nil
	}
	c := q.addCandidate(earlier.ID)
	c.isRecorded = true
	c.relation = max(c.relation, earlier.relation)
	c.isRetry = c.isRetry || q.payment.IsRetryOf(&earlier.Identity) || earlier.IsRetryOf(&q.payment)
	switch {
	case earlier.relation == identity.Different:
	case earlier.indexed != nil:
		c.isIndexed = true
		if earlier.indexed.Failed != nil && earlier.indexed.GroupID != "" {
			c.groupIDs = append(c.groupIDs, earlier.indexed.GroupID)
		}
	default:
		ids, err := v.options.Journal.findGroupIDs(&earlier.Identity)
		c.groupIDs = append(c.groupIDs, ids...)
		return err
	}
	return nil
}

func (v *fileValidator) findUnreadablePayment(q *paymentQuery) (err error) {
	if v.options.Index == nil || q.Original != nil {
		return nil
	}
	_, hasOnlyUETR := identity.NormalizeIdentifier(cmp.Or(q.SecondID, q.Operation.ID))
	mayBeSame := func(payment *history.Payment) bool {
		earlier := payment.ComputeIdentity()
		return payment.TimeMs > v.coverage.acceptedUntilMs && q.findCandidate(payment.ID) == nil &&
			(!hasOnlyUETR || earlier.UETR == 0) && q.payment.CompareWith(&earlier) != identity.Different
	}
	q.unreadable, err = v.options.Index.FindUnreadablePayment(client.SideDebit, q.Operation.GetTerms(),
		q.Operation.Amount, mayBeSame)
	return err
}

func (v *fileValidator) spoolJournalRecords(q *paymentQuery) error {
	if q.hasIDCollision || v.options.Journal == nil {
		return nil
	}
	submitted := q.payment
	submitted.ID = q.own.id
	submitted.CreatedAtMs = q.submittedAtMs
	for _, identifier := range q.listIdentifiers() {
		if err := v.journalRecords.appendRecord(v.options.Journal.buildRecord(identifier, &submitted)); err != nil {
			return err
		}
	}
	return nil
}

// isForgotten reports whether the ledger no longer answers for the payment of a record.
func (v *fileValidator) isForgotten(q *paymentQuery, earlier *record) bool {
	c := q.findCandidate(earlier.ID)
	switch indexed := earlier.indexed; {
	case indexed == nil || c == nil:
		return earlier.CreatedAtMs < v.horizonMs
	case indexed.Failed != nil:
		return indexed.TimeMs < v.horizonMs || !c.isConsumed() && indexed.GroupID == ""
	default:
		return indexed.TimeMs < v.horizonMs || c.position != indexed.GetPosition()
	}
}

// isStillAnswered reports whether the ledger has the outcome of a record's payment, as it does beyond the horizon for
// a hold or a cancel. A cancel can also be a later use of the ID of a forgotten payment.
func (q *paymentQuery) isStillAnswered(earlier *record) bool {
	c := q.findCandidate(earlier.ID)
	indexed := earlier.indexed
	return c != nil && c.isConsumed() &&
		(indexed == nil || indexed.Failed != nil || indexed.GetPosition() == c.position)
}

// describeUnknownHistory returns why nobody can tell whether a payment was made before, or "". It follows the lookup of
// the candidates.
func (v *fileValidator) describeUnknownHistory(q *paymentQuery) string {
	isTooOld := q.submittedAtMs < v.horizonMs
	if isTooOld && !q.own.isConsumed() {
		return "" // It cannot execute, and has no result.
	}
	for index := range q.records {
		earlier := &q.records[index]
		if isTooOld && q.isStillAnswered(earlier) {
			continue
		}
		if (earlier.relation != identity.Different || q.payment.SharesUETR(&earlier.Identity)) &&
			v.isForgotten(q, earlier) {
			return fmt.Sprintf("id %q was already imported as id %q, dated %s, and the network has forgotten the "+
				"outcome; check a statement, and give the payment new identifiers only if it is to be paid now",
				q.Operation.ID, earlier.ID, formatTime(earlier.CreatedAtMs))
		}
	}
	hasSettledUnderOwnID := slices.ContainsFunc(q.records, func(earlier record) bool {
		return earlier.relation != identity.Different && earlier.indexed != nil && earlier.indexed.Failed == nil &&
			earlier.indexed.GetPosition() == q.own.position
	})
	if q.unreadable != nil && !hasSettledUnderOwnID {
		return fmt.Sprintf("id %q may be the payment %q of %s, which has its accounts and amount, and details that no "+
			"configured key decrypts; add that key with --encryption-key or, if it is lost and this is another "+
			"payment, pass --%s",
			q.Operation.ID, q.unreadable.ID, formatTime(q.unreadable.TimeMs), IncompleteHistoryFlag)
	}
	return ""
}

// narrowCandidates keeps the other candidates that matter, and adds what the index knows about the consumed ones.
func (v *fileValidator) narrowCandidates(q *paymentQuery) error {
	for _, earlier := range q.records {
		c := q.findCandidate(earlier.ID)
		indexed := earlier.indexed
		if c != nil && indexed != nil && indexed.Kind == chain.KindHold && indexed.Failed == nil &&
			c.position == indexed.GetPosition() {
			var err error
			if c.hold, err = findIndexedHoldState(v.options.Index, indexed); err != nil {
				return err
			}
		}
	}
	for index := range q.others {
		c := &q.others[index]
		if c.isRecorded || !c.isConsumed() || v.options.Index == nil {
			continue
		}
		// The search by amount has not found these, so they are different payments.
		payments, err := v.options.Index.FindSentPaymentsByID(c.id)
		if err != nil {
			return err
		}
		c.isRecorded = slices.ContainsFunc(payments, func(payment *history.Payment) bool {
			return payment.Failed != nil || payment.GetPosition() == c.position
		})
	}
	q.others = slices.DeleteFunc(q.others, func(c candidate) bool {
		return !c.isConsumed() && c.relation == identity.Different
	})
	return nil
}
