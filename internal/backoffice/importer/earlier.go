package importer

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// findEarlierPayments returns the payments in the journal and the index that have identifier.
func (v *validator) findEarlierPayments(
	identifier string, payment *identity,
) (journaled, indexed []identity, err error) {
	if journal := v.options.Journal; journal != nil {
		if journaled, err = journal.findPayments(identifier, payment); err != nil {
			return nil, nil, err
		}
	}
	if v.options.Index == nil {
		return journaled, nil, nil
	}
	entries, err := v.options.Index.FindPayments(identifier)
	_, isUETR := normalizeIdentifier(identifier)
	for _, entry := range entries {
		if isUETR || entry.ID == identifier || entry.Details.GetText("PmtId/TxId") == identifier {
			indexed = append(indexed, identifyEntry(&entry.Entry))
		}
	}
	return journaled, indexed, err
}

// checkEarlierImports relates an instruction to the payments that share an identifier with it. The ledger has the
// outcomes of recent ones, so the instruction only notes their IDs. One whose outcome is forgotten is a problem.
func (v *validator) checkEarlierImports(i *instruction) error {
	payment := identifyPayment(&i.Payment)
	i.submittedID, i.submittedAtMs = payment.id, payment.createdAtMs
	identifiers := []string{payment.id}
	if i.SecondID != "" {
		identifiers = append(identifiers, i.SecondID)
	}
	var ids []string
	for _, identifier := range identifiers {
		journaled, indexed, err := v.findEarlierPayments(identifier, &payment)
		if err != nil {
			return err
		}
		for index, earlier := range slices.Concat(journaled, indexed) {
			relation := payment.compareWith(&earlier)
			switch isForgotten := earlier.createdAtMs < v.horizonMs; {
			case isForgotten && payment.createdAtMs < v.horizonMs: // Too old to execute in any case.
			case isForgotten &&
				(payment.sharesUETR(&earlier) || relation != relationDifferent && payment.hasSameContent(&earlier)):
				v.reportProblem(i.Line,
					"id %q was already imported as id %q, dated %s, and the network has forgotten the outcome; "+
						"check a statement, and give the payment new identifiers only if it is to be paid now",
					payment.id, earlier.id, formatTime(earlier.createdAtMs))
				return nil
			case isForgotten:
			case relation == relationSame && !i.isKnown && index < len(journaled):
				// Under the earlier ID, the ledger executes only one of the two, also if the first is still in flight.
				i.submittedID, i.submittedAtMs, i.isKnown = earlier.id, earlier.createdAtMs, true
			case earlier.id == payment.id:
				// The ledger has all that the index knows, and all of a CSV row.
				i.hasLookalike = i.hasLookalike || index < len(journaled) && payment.content != 0 &&
					earlier.amount == payment.amount && earlier.summary == payment.summary
			case relation != relationDifferent:
				ids = append(ids, earlier.id)
			}
		}
	}
	i.hasLookalike = i.hasLookalike && !i.isKnown
	for _, id := range append(ids, identifiers...) {
		if id != i.submittedID && !slices.Contains(i.otherIDs, id) && chain.ValidateID(id) == nil {
			i.otherIDs = append(i.otherIDs, id)
		}
	}
	if i.hasLookalike || v.options.Journal == nil {
		return nil
	}
	payment.id, payment.createdAtMs = i.submittedID, i.submittedAtMs
	for _, identifier := range identifiers {
		key, value := v.options.Journal.buildRecord(identifier, &payment)
		v.buffer = append(append(append(v.buffer[:0], byte(len(key))), key...), value...)
		if err := v.journalRecords.appendRecord(v.buffer); err != nil {
			return err
		}
	}
	return nil
}
