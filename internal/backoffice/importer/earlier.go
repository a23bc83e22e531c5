package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	// identifier is the one by which it was found, or "".
	identifier string
	// isMemoMatch means that it shares no known identifier with the instruction, but its terms and public memo.
	isMemoMatch bool
}

// recordSearch finds the earlier forms of the payments of a file in its journal and its index.
type recordSearch struct{ *File }

// paymentQuery is an instruction during the search for its earlier forms.
type paymentQuery struct {
	*instruction
	payment        identity.Identity
	encodedDetails []byte
	records        []record
	// settlementDate is the payment's IntrBkSttlmDt, or "".
	settlementDate string
	// committedIDs holds the IDs of the journaled forms that the index has as payments with a public memo.
	committedIDs []string
	// secondIDCursors locates the indexed payments whose precondition or memo has the hash of the payment's TxId.
	secondIDCursors []client.Cursor
	// unreadable is a payment in the index whose details could hide an identifier of this one, or nil.
	unreadable *history.Payment
	// pruned is a payment with a public memo whose pruned block could have had the TxId of this one, or nil.
	pruned *history.Payment
	// isPaid means that the index has the same payment as settled or held, and that the ledger still has that outcome.
	isPaid bool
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

func (s recordSearch) findRecords(q *paymentQuery, identifier string) error {
	addRecord := func(earlier identity.Identity, indexed *history.Payment) {
		// Two RtrIds say that there are two returns.
		if identity.IsDerivedReturnID(identifier) && identifier != q.Operation.ID && identifier != earlier.ID {
			return
		}
		relation := q.payment.CompareWith(&earlier)
		if earlier.ID != q.Operation.ID && q.payment.SharesUETR(&earlier) { // No other payment has this UETR.
			relation = max(relation, identity.Unclear)
		}
		// A forgotten return that is dated before the original is that of an earlier use of the original's ID.
		if indexed == nil && q.original != nil && earlier.CreatedAtMs < min(s.horizonMs, q.original.CreatedAtMs) {
			relation = identity.Different
		}
		q.records = append(q.records,
			record{Identity: earlier, relation: relation, indexed: indexed, identifier: identifier})
	}
	if s.options.Journal != nil {
		journaled, err := s.options.Journal.findPayments(identifier, &q.payment)
		if err != nil {
			return err
		}
		for _, earlier := range journaled {
			addRecord(earlier, nil)
		}
	}
	if s.options.Index == nil {
		return nil
	}
	indexed, err := s.options.Index.FindSentPayments(identifier, q.Operation.Amount)
	for _, payment := range indexed {
		addRecord(payment.ComputeIdentity(), payment)
	}
	return err
}

// findCandidates collects, from the journal and the index, the IDs under which a payment may have an outcome.
func (s recordSearch) findCandidates(ctx context.Context, q *paymentQuery) error {
	q.own.id = q.Operation.ID
	q.submittedAtMs = q.Operation.CreatedAtMs
	if s.hasPublicMemos {
		q.submittedAtMs = q.payment.SelectPublicTime(s.horizonMs)
	}
	for _, identifier := range q.listIdentifiers() {
		if err := s.findRecords(q, identifier); err != nil {
			return err
		}
		if chain.ValidateID(identifier) == nil {
			q.addCandidate(identifier)
		}
	}
	q.removeReissues()
	if err := s.removeMemoMatches(ctx, q); err != nil {
		return err
	}
	q.adoptJournaledTime(s.horizonMs, max(s.blockTimeMs, time.Now().UnixMilli()))
	for index := range q.records {
		if err := s.addRecordedCandidate(q, &q.records[index]); err != nil {
			return err
		}
	}
	return s.findUnreadablePayment(q)
}

// findConflictHeight returns the height up to which the first import that met another payment under the payment's own
// ID has compared it with its other forms. It returns 0 if no block records such a conflict. For a return without
// RtrId every failure counts, since each form under another ID is its retry.
func (q *paymentQuery) findConflictHeight() (height uint64) {
	for _, earlier := range q.records {
		switch indexed := earlier.indexed; {
		case indexed == nil || earlier.ID != q.own.id || earlier.relation == identity.Different:
		case indexed.Failed == nil || !indexed.IsConflict && !identity.IsDerivedReturnID(q.own.id):
			return 0 // The ID may have the payment's own outcome.
		case earlier.relation == identity.Same:
			comparedHeight := cmp.Or(indexed.Failed.GetPrecondition().Height, indexed.Cursor.Height-1)
			height = min(cmp.Or(height, comparedHeight), comparedHeight)
		}
	}
	return height
}

// removeReissues drops the records of each other ID that had no outcome at the payment's conflict. A conflict is final,
// so what follows it under a new ID is another payment. Two UETRs tell a reissue apart without this.
func (q *paymentQuery) removeReissues() {
	height := q.findConflictHeight()
	if height == 0 || q.payment.UETR != 0 {
		return
	}
	earlierIDs := map[string]bool{q.own.id: true}
	for _, earlier := range q.records {
		if earlier.indexed != nil && earlier.indexed.Cursor.Height <= height {
			earlierIDs[earlier.ID] = true
		}
	}
	q.records = slices.DeleteFunc(q.records, func(earlier record) bool { return !earlierIDs[earlier.ID] })
}

// adoptJournaledTime submits a payment that the journal has under its own ID with its earlier creation time, so that
// both imports send one operation. A payment whose file and outcome both precede horizonMs keeps its time, so that the
// index answers for it.
func (q *paymentQuery) adoptJournaledTime(horizonMs, nowMs int64) {
	hasOldOutcome := q.submittedAtMs < horizonMs && slices.ContainsFunc(q.records, func(earlier record) bool {
		return earlier.indexed != nil && earlier.indexed.TimeMs < horizonMs &&
			(earlier.relation == identity.Same || earlier.relation == identity.Unclear && earlier.ID == q.own.id)
	})
	hasIDCollision := false
	for _, earlier := range q.records {
		switch {
		case earlier.indexed != nil || earlier.CreatedAtMs < horizonMs || earlier.ID != q.own.id:
		case earlier.relation == identity.Same && q.payment.IsIdentifiedByMessage():
			return // The record may be that of another message.
		case earlier.relation == identity.Same && hasOldOutcome:
		case earlier.relation == identity.Same:
			// A public repeat is journaled only under its TxId, and its copy cannot be sent before its creation time.
			isUnsentCopy := earlier.CreatedAtMs > nowMs && earlier.identifier != q.Operation.ID && q.isPublicRepeat()
			if !isUnsentCopy {
				q.submittedAtMs = earlier.CreatedAtMs
			}
			q.isJournaled = true
			return
		case q.payment.Content != 0:
			hasIDCollision = hasIDCollision ||
				earlier.Amount == q.payment.Amount && earlier.Summary == q.payment.Summary
		}
	}
	q.hasIDCollision = hasIDCollision
}

// isPublicRepeat reports whether q is a transaction whose UETR the index has as the same payment, without details.
func (q *paymentQuery) isPublicRepeat() bool {
	return q.payment.UETR != 0 && q.payment.Content != 0 && q.Original == nil &&
		slices.ContainsFunc(q.records, func(earlier record) bool {
			return earlier.indexed != nil && earlier.ID == q.Operation.ID && earlier.Content == 0 &&
				earlier.relation == identity.Same
		})
}

// adoptJournaledID submits a payment under the unused ID of a form that the journal has, which may be in flight. It
// replaces the precondition where the chain or that form has none. Only details can carry the payment's own ID to the
// index.
func (q *paymentQuery) adoptJournaledID(horizonMs int64, hasPreconditions bool) {
	if q.own.isConsumed() || q.own.relation == identity.Same || q.payment.Content == 0 {
		return
	}
	for _, earlier := range q.records {
		c := q.findCandidate(earlier.ID)
		if earlier.indexed == nil && earlier.relation == identity.Same && earlier.CreatedAtMs >= horizonMs &&
			!c.isConsumed() && (!hasPreconditions || !earlier.HasPrecondition) {
			q.own, *c = *c, q.own
			q.submittedAtMs = earlier.CreatedAtMs
			return
		}
	}
}

// recordsForm reports whether the index finds earlier as the same payment by each identifier of q.
func (s recordSearch) recordsForm(q *paymentQuery, earlier *record) bool {
	indexed := earlier.indexed
	if indexed == nil {
		return false
	}
	isPublicCopy := s.hasPublicMemos && identity.ParseCopyMemo(indexed.Memo) == q.Operation.ID
	isMissing := func(identifier string) bool {
		if s.hasPublicMemos && identifier == cmp.Or(q.SecondID, q.Operation.ID) &&
			(slices.Contains(q.secondIDCursors, indexed.Cursor) || isPublicCopy && s.comparedHeight == 0) {
			return false
		}
		return !slices.ContainsFunc(q.records, func(other record) bool {
			return other.identifier == identifier && other.indexed != nil && other.indexed.Cursor == indexed.Cursor
		})
	}
	isTransactionIDCopy := indexed.ID == q.Operation.ID && slices.Contains(q.secondIDCursors, indexed.Cursor) &&
		indexed.Memo == buildTransactionIDMemo(s.options.Signer, q.getSharedIdentifier(indexed.ID))
	return (earlier.relation == identity.Same || isPublicCopy || isTransactionIDCopy) &&
		!slices.ContainsFunc(q.listIdentifiers(), isMissing)
}

func (s recordSearch) addRecordedCandidate(q *paymentQuery, earlier *record) error {
	if earlier.relation == identity.Different && q.findCandidate(earlier.ID) == nil {
		return nil
	}
	c := q.addCandidate(earlier.ID)
	c.sharesOnlyMemo = earlier.isMemoMatch && (c.sharesOnlyMemo || !c.isRecorded)
	c.isRecorded = true
	c.relation = max(c.relation, earlier.relation)
	c.isRetry = c.isRetry || q.payment.IsRetryOf(&earlier.Identity) || earlier.IsRetryOf(&q.payment)
	c.sharesUETR = c.sharesUETR || earlier.ID != q.Operation.ID && q.payment.SharesUETR(&earlier.Identity)
	switch indexed := earlier.indexed; {
	case earlier.relation == identity.Different:
	case indexed != nil:
		c.hasConflict = c.hasConflict || indexed.IsConflict && q.payment.UETR == 0 && earlier.UETR != 0 &&
			(earlier.relation == identity.Same || earlier.identifier == "")
		if indexed.Failed != nil && indexed.GroupID != "" {
			c.groupIDs = append(c.groupIDs, indexed.GroupID)
		}
	default:
		c.isUnconditional = c.isUnconditional || !earlier.HasPrecondition
		ids, err := s.options.Journal.findGroupIDs(&earlier.Identity)
		c.groupIDs = append(c.groupIDs, ids...)
		return err
	}
	return nil
}

func (s recordSearch) findUnreadablePayment(q *paymentQuery) (err error) {
	if s.options.Index == nil || q.Original != nil {
		return nil
	}
	_, hasOnlyUETR := identity.NormalizeIdentifier(cmp.Or(q.SecondID, q.Operation.ID))
	mayBeSame := func(payment *history.Payment) bool {
		earlier := payment.ComputeIdentity()
		return payment.TimeMs > s.coverage.acceptedUntilMs && q.findCandidate(payment.ID) == nil &&
			(!hasOnlyUETR || earlier.UETR == 0) && q.payment.CompareWith(&earlier) != identity.Different
	}
	q.unreadable, err = s.options.Index.FindUnreadablePayment(client.SideDebit, q.Operation.GetTerms(),
		q.Operation.Amount, mayBeSame)
	return err
}

func (s recordSearch) spoolJournalRecords(q *paymentQuery) error {
	// A record would later pass for proof that the operation without details under this ID is this payment or, for a
	// CSV row with a UETR, that it had no TxId.
	isUnproven := q.own.isConsumed() && !q.isJournaled && slices.ContainsFunc(q.records, func(earlier record) bool {
		mayHideTransactionID := q.payment.UETR != 0 && q.payment.Content == 0 && earlier.Content == 0 &&
			earlier.relation != identity.Different
		return earlier.ID == q.own.id && (mayHideTransactionID ||
			earlier.relation == identity.Unclear && !q.payment.IsComparableWith(&earlier.Identity))
	})
	if q.hasIDCollision || isUnproven || s.options.Journal == nil {
		return nil
	}
	// A repeat may have another TxId than the form that consumed the UETR.
	if q.Original == nil && q.SecondID != "" && s.hasPublicMemos && !q.own.isConsumed() {
		encoded := s.options.Journal.buildTransactionIDRecord(q.Operation.ID)
		if err := s.journalRecords.appendRecord(encoded); err != nil {
			return err
		}
	}
	submitted := q.payment
	submitted.ID = q.own.id
	submitted.HasPrecondition = s.comparedHeight != 0
	submitted.CreatedAtMs = q.submittedAtMs
	// Under the UETR, a record would pass for the details of the public payment that has consumed it.
	isPublicRepeat := q.isPublicRepeat()
	for _, identifier := range q.listIdentifiers() {
		if isPublicRepeat && identifier == q.Operation.ID {
			continue
		}
		if err := s.journalRecords.appendRecord(s.options.Journal.buildRecord(identifier, &submitted)); err != nil {
			return err
		}
	}
	return nil
}

// isForgotten reports whether the ledger no longer answers for the payment of a record.
func (s recordSearch) isForgotten(q *paymentQuery, earlier *record) bool {
	c := q.findCandidate(earlier.ID)
	switch indexed := earlier.indexed; {
	case indexed == nil || c == nil:
		// A verified block outweighs a validator's unproven statement that the ID is unused.
		isDenied := c != nil && !c.isConsumed() && len(c.groupIDs) == 0 && slices.Contains(q.committedIDs, earlier.ID)
		return isDenied || earlier.CreatedAtMs < s.horizonMs
	case indexed.Failed != nil:
		isAnsweredByGroup := indexed.GroupID != "" && (len(c.groupIDs) > 0 || earlier.relation == identity.Different)
		return indexed.TimeMs < s.horizonMs || !c.isConsumed() && !isAnsweredByGroup
	default:
		return indexed.TimeMs < s.horizonMs || c.position != indexed.GetPosition()
	}
}

// isStillAnswered reports whether the ledger has the outcome of a record's payment, as it does beyond the horizon for
// a hold or a cancel. A cancel can also be a later use of the ID of a forgotten payment.
func (q *paymentQuery) isStillAnswered(earlier *record) bool {
	c := q.findCandidate(earlier.ID)
	indexed := earlier.indexed
	switch {
	case c == nil || !c.isConsumed():
		return false
	case indexed != nil && indexed.IsConflict && c != &q.own: // It may be the copy of a paid payment.
		return c.position.Height <= indexed.Cursor.Height
	}
	return indexed == nil || indexed.Failed != nil || indexed.GetPosition() == c.position
}

func (q *paymentQuery) hasSettledUnderOwnID() bool {
	return slices.ContainsFunc(q.records, func(earlier record) bool {
		return earlier.relation != identity.Different && earlier.indexed != nil && earlier.indexed.Failed == nil &&
			earlier.indexed.GetPosition() == q.own.position
	})
}

// describeUnknownHistory returns why nobody can tell whether a payment was made before, or "". It follows the lookup of
// the candidates.
func (s recordSearch) describeUnknownHistory(q *paymentQuery) string {
	isTooOld := q.submittedAtMs < s.horizonMs
	if isTooOld && !q.own.isConsumed() || q.isPaid {
		return "" // It cannot execute, and has no result or a certain one.
	}
	for index := range q.records {
		earlier := &q.records[index]
		if isTooOld && q.isStillAnswered(earlier) {
			continue
		}
		if (earlier.relation != identity.Different || q.payment.SharesUETR(&earlier.Identity)) &&
			s.isForgotten(q, earlier) {
			if earlier.isMemoMatch {
				return fmt.Sprintf("id %q has the accounts, amount and public memo of the payment %q of %s, and may be "+
					"its TxId; check a statement, and give it another memo only if it is to be paid now",
					q.Operation.ID, earlier.ID, formatTime(earlier.CreatedAtMs))
			}
			return fmt.Sprintf("id %q was already imported as id %q, dated %s, and the network has forgotten the "+
				"outcome, or a validator denies it; check a statement, and give the payment new identifiers only if it "+
				"is to be paid now",
				q.Operation.ID, earlier.ID, formatTime(earlier.CreatedAtMs))
		}
	}
	if q.unreadable != nil && !q.hasSettledUnderOwnID() {
		return fmt.Sprintf("id %q may be the payment %q of %s, which has its accounts and amount, and details that no "+
			"configured key decrypts; add that key with --encryption-key or, if it is lost and this is another "+
			"payment, pass --%s",
			q.Operation.ID, q.unreadable.ID, formatTime(q.unreadable.TimeMs), IncompleteHistoryFlag)
	}
	if q.pruned != nil {
		return fmt.Sprintf("id %q may be the TxId of the payment %q of %s, which has its accounts and amount, a public "+
			"memo, and a block that an earlier release indexed and no endpoint has; build a new index from an archive "+
			"validator or, if this is another payment, give it a UETR or pass --%s",
			q.Operation.ID, q.pruned.ID, formatTime(q.pruned.TimeMs), IncompleteHistoryFlag)
	}
	if s.coverage.mayLackFailureOf(q.instruction) && !q.own.isConsumed() && !q.isAnswered && len(q.own.groupIDs) == 0 {
		return fmt.Sprintf("id %q may have been rejected before %s, in blocks that an earlier release indexed and no "+
			"endpoint has; build a new index from an archive validator, or else check the results of the earlier "+
			"imports and pass --%s", q.Operation.ID, formatTime(s.coverage.unrestoredUntilMs), IncompleteHistoryFlag)
	}
	return ""
}

// applyIndexedRecord adds what the index knows about a consumed candidate.
func (s recordSearch) applyIndexedRecord(q *paymentQuery, c *candidate, earlier *record) (err error) {
	indexed := earlier.indexed
	isSame := earlier.relation == identity.Same
	isOtherExport, err := s.isOtherPublicExport(q, earlier)
	if err != nil {
		return err
	}
	c.isIndexed = c.isIndexed || s.recordsForm(q, earlier) && !isOtherExport
	if c.position != indexed.GetPosition() {
		return nil
	}
	q.isAnswered = q.isAnswered || isSame
	if indexed.Failed != nil {
		return nil
	}
	if indexed.Kind == chain.KindHold {
		if c.hold, err = findIndexedHoldState(s.options.Index, indexed); err != nil {
			return err
		}
		if c.hold.status == client.HoldOpen && s.options.Index.GetState().Height < s.latestHeight {
			c.hold = holdState{} // A block that the index lacks may have ended it.
		}
	}
	isPaid := indexed.Kind != chain.KindHold || c.hold.status == client.HoldOpen || c.hold.status == client.HoldAccepted
	q.isPaid = q.isPaid || isSame && isPaid
	if indexed.TimeMs < s.horizonMs {
		c.indexedOperation, err = s.findIndexedOperation(indexed)
	}
	return err
}

// findIndexedOperation returns the operation or leg of a paid or held payment, or nil if the index has no proof of it.
func (s recordSearch) findIndexedOperation(payment *history.Payment) (*chain.Operation, error) {
	receipt, err := s.options.Index.GetReceipt(payment.Cursor)
	if errors.Is(err, history.ErrNoProof) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if operation, isFound := receipt.FindOperation(s.options.Signer, payment.ID); isFound {
		return &operation, nil
	}
	return nil, nil
}

// isOtherPayment reports whether the index shows that a payment which is not related has consumed the ID of c, or was
// sent after its cancel.
func (s recordSearch) isOtherPayment(c *candidate) (bool, error) {
	if c.relation != identity.Different || s.options.Index == nil {
		return false, nil
	}
	payments, err := s.options.Index.FindSentPaymentsByID(c.id)
	return slices.ContainsFunc(payments, func(payment *history.Payment) bool {
		return payment.GetPosition() == c.position ||
			payment.Failed != nil && payment.Cursor.Height >= c.position.Height
	}), err
}

// narrowCandidates keeps the other candidates that matter, and adds what the index knows about the consumed ones.
func (s recordSearch) narrowCandidates(q *paymentQuery) error {
	for index := range q.records {
		earlier := &q.records[index]
		if c := q.findCandidate(earlier.ID); c != nil && c.isConsumed() && earlier.indexed != nil {
			if err := s.applyIndexedRecord(q, c, earlier); err != nil {
				return err
			}
		}
	}
	var err error
	q.others = slices.DeleteFunc(q.others, func(c candidate) (isUnrelated bool) {
		if !c.isConsumed() || err != nil {
			return c.relation == identity.Different
		}
		isUnrelated, err = s.isOtherPayment(&c)
		return isUnrelated
	})
	return err
}
