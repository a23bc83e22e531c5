package ledgermodel

import (
	"github.com/wickerline/wickerline/chain"
)

// hasWithdrawn reports whether party has a withdraw of submitter's group, or a cancel of its withdrawal ID.
func (m *Model) hasWithdrawn(party, submitter string, group chain.Operation) bool {
	return m.Records[ID{party, group.ComputeWithdrawalID(submitter)}].Result.Outcome == chain.OutcomeCancelled
}

// executeWithdraw returns the result of a withdraw that has passed admission.
func (m *Model) executeWithdraw(batch *chain.Batch, withdraw chain.Operation, position chain.Position) chain.Result {
	submitter, group := withdraw.GetWithdrawnGroup()
	refusal := chain.Result{Outcome: chain.OutcomeRefused, RefusedBatch: chain.BatchReference(batch.ID[:])}
	if _, isParty := mapOtherParties(submitter, group)[batch.Signer]; !isParty && batch.Signer != submitter {
		refusal.Reason = chain.ReasonNotAuthorized
		return refusal
	}
	hasSentWithdraw := m.Records[ID{batch.Signer, withdraw.ID}].Operation.Kind == chain.KindWithdraw
	if group.CreatedAtMs < m.getHorizonMs() && (m.ProtocolVersion < chain.ProtocolV6 || !hasSentWithdraw) {
		refusal.Reason = chain.ReasonCreatedTooLongAgo
		return refusal
	}
	repeatRecord := func(record Record, kind chain.Kind) chain.Result {
		result := record.Result
		result.Original = record.Position
		if kind == chain.KindHold && result.Outcome == chain.OutcomeSettled {
			result.Outcome = chain.OutcomeHoldOpened
		}
		result.OriginalOutcome = result.Outcome
		result.OriginalKind = kind
		return result
	}
	id := ID{batch.Signer, withdraw.ID}
	own, isUsed := m.findOriginal(id)
	executed := m.Records[ID{submitter, group.ID}]
	hasExecuted := executed.Operation == group && !executed.IsForeignGroup
	switch hasWithdrawn := m.hasWithdrawn(batch.Signer, submitter, group); {
	case hasExecuted && (executed.Result.Outcome == chain.OutcomeSettled || !hasWithdrawn):
		return repeatRecord(executed, chain.KindGroup)
	case hasWithdrawn:
		return repeatRecord(own, m.recordedKinds[own.Position])
	case isUsed:
		result := repeatRecord(own, m.recordedKinds[own.Position])
		result.Outcome = chain.OutcomeConflict
		result.Reason = chain.ReasonNone
		return result
	}
	result := chain.Result{Outcome: chain.OutcomeCancelled}
	m.Records[id] = Record{Operation: withdraw, Result: result, Position: position, version: m.ProtocolVersion}
	m.recordedKinds[position] = chain.KindWithdraw
	return result
}
