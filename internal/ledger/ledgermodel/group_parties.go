package ledgermodel

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// timedCancel is a cancel that executed under protocol 4, whatever its result.
type timedCancel struct {
	id     ID
	timeMs int64
}

// foreignGroup is a group that settled under protocol 4, as a party other than its submitter names it.
type foreignGroup struct {
	id          ID
	isPayer     bool
	createdAtMs int64
	position    chain.Position
}

// mapOtherParties returns for each party of group but submitter whether it pays a leg.
func mapOtherParties(submitter string, group chain.Operation) map[string]bool {
	isPayer := map[string]bool{}
	for _, leg := range group.ListLegs() {
		isPayer[chain.GetAccountFirm(leg.Credit)] = false
	}
	for _, leg := range group.ListLegs() {
		isPayer[leg.GetPayer()] = true
	}
	delete(isPayer, submitter)
	return isPayer
}

func (m *Model) isWithdrawn(submitter string, group chain.Operation) bool {
	content := group.GetContent()
	for party, isPayer := range mapOtherParties(submitter, group) {
		id := ID{party, group.ID}
		if record := m.Records[id]; record.Operation.Kind == chain.KindCancel && record.version < chain.ProtocolV4 {
			return true
		}
		if record, isUsed := m.Records[id]; isUsed && isPayer && record.Position.Height < m.activationHeight &&
			group.CreatedAtMs <= m.blockTimes[m.activationHeight]+maxClockSkewMs {
			return true
		}
		dated := m.Records[ID{party, chain.ComputeDatedID(group.ID, group.CreatedAtMs)}]
		cancelsDate := dated.Operation.Kind == chain.KindCancel && dated.version < chain.ProtocolV5
		if m.ProtocolVersion >= chain.ProtocolV4 && (cancelsDate || m.hasWithdrawn(party, submitter, content)) {
			return true
		}
		if slices.ContainsFunc(m.timedCancels, func(cancel timedCancel) bool {
			limitMs := cancel.timeMs
			if isPayer {
				limitMs += m.genesis.Parameters.IDRetentionMs
			}
			return cancel.id == id && group.CreatedAtMs <= limitMs+maxClockSkewMs
		}) {
			return true
		}
	}
	return m.ProtocolVersion >= chain.ProtocolV5 && m.hasWithdrawn(submitter, submitter, content)
}

// findForeignGroup returns the last settled group with id in which its signer pays, or else the last that pays it.
func (m *Model) findForeignGroup(id ID) (last foreignGroup, found bool) {
	for _, group := range m.foreignGroups {
		if group.id == id && (group.isPayer || !last.isPayer) {
			last = group
			found = true
		}
	}
	return last, found
}

// applyCancelToGroups takes the result of a cancel for its signer's own ID under protocol 4. It returns the final
// result, and whether the cancel concerns that ID.
func (m *Model) applyCancelToGroups(id ID, createdAtMs int64, own chain.Result) (result chain.Result, isOwn bool) {
	m.timedCancels = append(m.timedCancels, timedCancel{id, m.timeMs})
	switch group, found := m.findForeignGroup(id); {
	case !found || own.Outcome == chain.OutcomeSettled:
		return own, true
	case own.Outcome == chain.OutcomeCancelled && group.isPayer && group.createdAtMs == createdAtMs:
		return chain.Result{Outcome: chain.OutcomeSettled, Original: group.position}, false
	default:
		return chain.Result{Outcome: chain.OutcomeConflict, Reason: own.Reason, Original: group.position}, true
	}
}
