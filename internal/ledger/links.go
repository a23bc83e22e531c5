package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// An import consumes the further identifiers of a payment that the ledger has forgotten by a linking cancel. They must
// never pay, and yet "cancelled" would be false of them. No other outcome can say that to an earlier client, so protocol 6
// refuses their operations. See journal/bugs/payments/receipt-of-a-linked-identifier.md.

// linkReason is the reason of that refusal, and marks the records of such a cancel. No precondition causes it any more.
const linkReason = chain.ReasonPreconditionFailed

func isLinkRecord(record *idindex.Record) bool {
	return record.Outcome == chain.OutcomeCancelled && record.Reason == linkReason
}

// isAnsweredByLink reports whether an operation with uses, the first of which is that of its ID, would get a failure
// although one of its identifiers is linked.
func isAnsweredByLink(uses []identifierUse) bool {
	if uses[0].hasOwnOutcome() {
		return isLinkRecord(&uses[0].record)
	}
	return !slices.ContainsFunc(uses, identifierUse.isPaidOrHeld) &&
		slices.ContainsFunc(uses, func(use identifierUse) bool { return isLinkRecord(&use.record) })
}

// getRecordedReason returns the reason in a result that repeats record.
func getRecordedReason(record *idindex.Record) chain.Reason {
	if isLinkRecord(record) {
		return chain.ReasonNone
	}
	return record.Reason
}
