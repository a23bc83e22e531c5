package ledger

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// From protocol 4 on, a group consumes its ID only for its submitter. The other parties may use the same ID for their
// own operations. Under protocol 4 alone they name the group by its ID and its creation time, and both what their
// cancels cover and the groups that have settled have records apart from those of IDs. Protocol 5 writes neither, and
// only keeps the promise of those cancels. See journal/bugs/payments/group-identity.md.

const tagPartyKey = "wickerline/4/party-key\x00"

// The records under these keys describe the first block of protocol 4, if that followed protocol 3.
const (
	groupActivationHeightKey = "group-activation/height"
	groupActivationTimeKey   = "group-activation/time"
)

// partyRecordKind selects one of the records that relate a party's ID to other members' groups.
type partyRecordKind byte

const (
	// withdrawalRecord is in cancelLog. It holds the latest creation times of the groups that the party's cancels
	// cover: as a payee, and as a payer.
	withdrawalRecord partyRecordKind = iota
	// payerRecord and payeeRecord are in idLog. They hold the position and the creation time of the last settled group
	// in which the party has that role.
	payerRecord
	payeeRecord
)

// groupParty is a payer or payee of a group, other than its submitter.
type groupParty struct {
	name    string
	isPayer bool
}

// listGroupParties returns the payers and then the other payees, each in order of their first legs.
func listGroupParties(submitter string, legs []chain.Operation) (parties []groupParty) {
	isListed := map[string]bool{submitter: true}
	addParty := func(account string, isPayer bool) {
		if name := chain.GetAccountFirm(account); !isListed[name] {
			isListed[name] = true
			parties = append(parties, groupParty{name, isPayer})
		}
	}
	for index := range legs {
		addParty(legs[index].Debit, true)
	}
	for index := range legs {
		addParty(legs[index].Credit, false)
	}
	return parties
}

func computePartyKey(kind partyRecordKind, party, id string) idindex.Key {
	idKey := idindex.ComputeKey(party, id)
	digest := chain.ComputeHash(tagPartyKey, []byte{byte(kind)}, idKey[:])
	return idindex.Key(digest[:])
}

// buildPartyRecord returns a record of two times. Its outcome marks it as one whose key can repeat.
func buildPartyRecord(key idindex.Key, position chain.Position, firstMs, secondMs int64) *idindex.Record {
	record := &idindex.Record{Key: key, Position: position, Outcome: chain.OutcomeRefused}
	binary.BigEndian.PutUint64(record.Content[:], uint64(firstMs))
	binary.BigEndian.PutUint64(record.Content[8:], uint64(secondMs))
	return record
}

// decodePartyRecord returns zeros for the zero record.
func decodePartyRecord(record idindex.Record) (firstMs, secondMs int64) {
	return int64(binary.BigEndian.Uint64(record.Content[:])), int64(binary.BigEndian.Uint64(record.Content[8:]))
}

func recordGroupActivation(r *blockRun) {
	r.records.put(groupActivationHeightKey, chain.EncodeRecordInteger(int64(r.state.height)))
	r.records.put(groupActivationTimeKey, chain.EncodeRecordInteger(r.timeMs))
}

// mayHideCancel reports whether protocol 3 can have answered a cancel of group from own, a party's record of its ID.
// Such a cancel left no record.
func mayHideCancel(r *blockRun, own idindex.Record, group *chain.Operation) bool {
	return isExecuted(own.Outcome) && own.Position.Height < uint64(r.records.getInteger(groupActivationHeightKey)) &&
		group.CreatedAtMs <= r.records.getInteger(groupActivationTimeKey)+MaxClockSkewMs
}

// isInheritedCancel reports whether record is that of a cancel from before protocol 5.
func isInheritedCancel(record idindex.Record) bool {
	return record.Outcome == chain.OutcomeCancelled && record.Kind == 0 && !record.IsBinding
}

// isGroupCancelled reports whether one of parties has a cancel from before protocol 5 that covers group by its ID or
// its dated ID, or a payer may have one.
func isGroupCancelled(r *blockRun, group *chain.Operation, parties []groupParty) bool {
	const keysPerParty = 2
	datedID := chain.ComputeDatedID(group.ID, group.CreatedAtMs)
	ownRecords := findPartyIDs(r, parties, group.ID)
	var keys []idindex.Key
	for _, party := range parties {
		keys = append(keys, computePartyKey(withdrawalRecord, party.name, group.ID), idindex.ComputeKey(party.name, datedID))
	}
	records := r.findRecords(cancelLog, keys)
	for index, party := range parties {
		withdrawal, hasLimits := records[keysPerParty*index]
		limitMs, payerLimitMs := decodePartyRecord(withdrawal)
		if party.isPayer {
			limitMs = payerLimitMs
		}
		hasCancelledDate := isInheritedCancel(records[keysPerParty*index+1])
		isUnlimited := !hasLimits && isInheritedCancel(ownRecords[index]) // From before protocol 4.
		if hasCancelledDate || isUnlimited || group.CreatedAtMs <= limitMs ||
			party.isPayer && mayHideCancel(r, ownRecords[index], group) {
			return true
		}
	}
	return false
}

// recordSettledGroup makes group visible to the cancels of parties.
func recordSettledGroup(r *blockRun, group *chain.Operation, parties []groupParty) {
	for _, party := range parties {
		kind := payeeRecord
		if party.isPayer {
			kind = payerRecord
		}
		key := computePartyKey(kind, party.name, group.ID)
		r.tables[idLog].Add(buildPartyRecord(key, r.getPosition(), group.CreatedAtMs, 0))
	}
}

// executeCancel executes a cancel under protocol 4. Its result is "cancelled" or "rejected" only if no group with its ID
// has settled in which the signer is a party, whatever the creation times.
func executeCancel(
	r *blockRun, batch *chain.Batch, cancel *chain.Operation, content idindex.ContentDigest,
) chain.Result {
	settledGroups := r.findRecords(idLog, []idindex.Key{
		computePartyKey(payerRecord, batch.Signer, cancel.ID), computePartyKey(payeeRecord, batch.Signer, cancel.ID),
	})
	group, isPayer := settledGroups[0]
	if !isPayer {
		group = settledGroups[1]
	}
	// Only a payer has approved the group. Any member can give a payee a group with the ID and time of its operation.
	if createdAtMs, _ := decodePartyRecord(group); isPayer && createdAtMs == cancel.CreatedAtMs {
		own, isConsumed := findPartyIDs(r, []groupParty{{name: batch.Signer}}, cancel.ID)[0]
		if !isConsumed || own.Outcome == chain.OutcomeCancelled {
			recordWithdrawal(r, batch.Signer, cancel, own.Outcome)
			return chain.Result{Outcome: chain.OutcomeSettled, Original: group.Position}
		}
	}
	result := r.executeOnce(batch, cancel, content)
	var previousOutcome chain.Outcome
	if result.IsRepeat() {
		previousOutcome = result.Outcome
	}
	recordWithdrawal(r, batch.Signer, cancel, previousOutcome)
	if len(settledGroups) == 0 || result.Outcome == chain.OutcomeSettled {
		return result
	}
	group.IsRenewal = true // The record must last for as long as the cancel can execute.
	r.tables[idLog].Add(&group)
	return chain.Result{Outcome: chain.OutcomeConflict, Reason: result.Reason, Original: group.Position}
}

// recordWithdrawal extends what signer's cancels of an ID cover. previousOutcome is that of the ID before cancel, or 0.
// A payer's cancel also covers later groups: it may stand for one that is dated ahead, without a cancel of the dated ID.
func recordWithdrawal(r *blockRun, signer string, cancel *chain.Operation, previousOutcome chain.Outcome) {
	key := computePartyKey(withdrawalRecord, signer, cancel.ID)
	previous, hasLimits := r.findRecords(cancelLog, []idindex.Key{key})[0]
	if !hasLimits && previousOutcome == chain.OutcomeCancelled {
		return // A cancel from before protocol 4 covers every group.
	}
	payeeLimitMs, payerLimitMs := decodePartyRecord(previous)
	payeeLimitMs = max(payeeLimitMs, r.timeMs+MaxClockSkewMs)
	payerLimitMs = max(payerLimitMs, r.timeMs+MaxClockSkewMs+r.rules.Parameters.IDRetentionMs)
	r.tables[cancelLog].Add(buildPartyRecord(key, r.getPosition(), payeeLimitMs, payerLimitMs))
}

// isExecuted reports whether outcome is that of an ID which an operation other than a cancel has consumed.
func isExecuted(outcome chain.Outcome) bool {
	return outcome == chain.OutcomeSettled || outcome == chain.OutcomeRejected
}
