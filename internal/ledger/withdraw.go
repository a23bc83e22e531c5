package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// executeWithdraw returns the outcome of the group that withdraw embeds, or makes sure that it never settles. Its
// record is a cancel of the group's withdrawal ID. See journal/literal-withdraw.md.
func executeWithdraw(
	r *blockRun, signer string, withdraw *chain.Operation, content idindex.ContentDigest,
) chain.Result {
	submitter, group := withdraw.GetWithdrawnGroup()
	isSigner := func(party groupParty) bool { return party.name == signer }
	switch {
	case signer != submitter && !slices.ContainsFunc(listGroupParties(submitter, group.ListLegs()), isSigner):
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonNotAuthorized}
	case group.CreatedAtMs < r.state.horizonMs: // Its record may have expired.
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonCreatedTooLongAgo}
	}
	digest := group.ComputeDigest(submitter)
	groupRecord := findPartyIDs(r, []groupParty{{name: submitter}}, group.ID)[0]
	hasExecuted := !groupRecord.IsBinding && groupRecord.Content == idindex.ContentDigest(digest[:])
	groupRecord.Kind = chain.KindGroup // A record from before protocol 5 has none.
	own, isUsed := findPartyIDs(r, []groupParty{{name: signer}}, withdraw.ID)[0]
	isWithdrawn := own.Outcome == chain.OutcomeCancelled && !own.IsBinding
	switch {
	case hasExecuted && (groupRecord.Outcome == chain.OutcomeSettled || !isWithdrawn):
		return describeOriginal(groupRecord)
	case isWithdrawn:
		return describeOriginal(own)
	case isUsed:
		result := describeOriginal(own)
		result.Outcome = chain.OutcomeConflict
		result.Reason = chain.ReasonNone
		return result
	}
	r.tables[cancelLog].Add(&idindex.Record{
		Key: idindex.ComputeKey(signer, withdraw.ID), Content: content, Position: r.getPosition(),
		Outcome: chain.OutcomeCancelled, Kind: chain.KindWithdraw,
	})
	return chain.Result{Outcome: chain.OutcomeCancelled}
}

// isWithdrawnBySubmitter reports whether submitter has withdrawn its own group.
func isWithdrawnBySubmitter(r *blockRun, submitter, withdrawalID string) bool {
	return r.protocol.HasPaymentIdentity &&
		len(r.findRecords(cancelLog, []idindex.Key{idindex.ComputeKey(submitter, withdrawalID)})) > 0
}

// isInheritedCancel reports whether record is that of a cancel from before protocol 5.
func isInheritedCancel(record idindex.Record) bool {
	return record.Outcome == chain.OutcomeCancelled && record.Kind == 0 && !record.IsBinding
}
