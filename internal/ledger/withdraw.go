package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// executeWithdraw returns the outcome of the group that withdraw embeds, or makes sure that it never settles. Its
// record is a cancel of the group's withdrawal ID. See journal/decisions/protocol-5/literal-withdraw.md.
func executeWithdraw(
	r *blockRun, signer string, withdraw *chain.Operation, content idindex.ContentDigest,
) chain.Result {
	submitter, group := withdraw.GetWithdrawnGroup()
	isSigner := func(party groupParty) bool { return party.name == signer }
	switch {
	case signer != submitter && !slices.ContainsFunc(listGroupParties(submitter, group.ListLegs()), isSigner):
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonNotAuthorized}
	case group.CreatedAtMs < r.state.horizonMs: // Its record may have expired.
		if r.protocol.RepeatsOldWithdraws { // Unlike a cancel, a withdraw is recorded only if its group has not executed.
			own := findPartyIDs(r, []groupParty{{name: signer}}, withdraw.ID)[0]
			if own.Kind == chain.KindWithdraw && !own.IsBinding {
				return describeOriginal(own)
			}
		}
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
		if hold, isAmbiguous := findAmbiguousHold(r.protocol, &r.records, signer, withdraw.ID); isAmbiguous {
			r.ambiguousWithdraws = append(r.ambiguousWithdraws, ambiguousWithdraw{len(r.Results), hold.Position.Height})
		}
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

// isGroupWithdrawn reports whether submitter or one of parties has withdrawn from group, or has a cancel from before
// protocol 5 that covers it.
func isGroupWithdrawn(r *blockRun, submitter string, group *chain.Operation, parties []groupParty) bool {
	withdrawalID := group.ComputeWithdrawalID(submitter)
	var keys []idindex.Key
	for _, party := range parties {
		keys = append(keys, idindex.ComputeKey(party.name, withdrawalID))
	}
	if r.protocol.HasPaymentIdentity {
		keys = append(keys, idindex.ComputeKey(submitter, withdrawalID))
	}
	mayHaveInheritedCancels := !r.protocol.HasPaymentIdentity || r.records.getInteger(chain.IdentityActivationHeightKey) > 0
	return len(r.findRecords(cancelLog, keys)) > 0 || mayHaveInheritedCancels && isGroupCancelled(r, group, parties)
}
