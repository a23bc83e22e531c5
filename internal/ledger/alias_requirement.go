package ledger

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// A sender without its firm's secret cannot derive an ID alias, so the ledger cannot compare its payment with an import.
// A firm therefore sends such payments only until it first imports. See journal/decisions/protocol-5/sender-without-the-secret.md.

// aliasRequirement is a firm's record under getAliasRequirementKey.
type aliasRequirement struct {
	// isRequired means that the firm has used a derived key, or declared its identifiers.
	isRequired bool
	// lastOmissionMs is the time of the last block in which a payment of the firm could execute without its alias.
	lastOmissionMs int64
}

const aliasRequiredSuffix = "required"

func getAliasRequirementKey(firm string) string { return "id-aliases/" + firm }

func getAliasRequirement(r *blockRun, firm string) aliasRequirement {
	value, _ := r.records.get(getAliasRequirementKey(firm))
	return aliasRequirement{strings.HasSuffix(value, aliasRequiredSuffix), chain.DecodeRecordInteger(value)}
}

// recordReferenceUse updates the record of firm, whose payments with use may execute now.
func recordReferenceUse(r *blockRun, firm string, use prepared.ReferenceUse) {
	if !use.HasDerivedKey && !use.OmitsAlias {
		return
	}
	switch previous := getAliasRequirement(r, firm); {
	case previous.isRequired:
	case use.HasDerivedKey:
		r.records.put(getAliasRequirementKey(firm), chain.EncodeRecordInteger(previous.lastOmissionMs)+aliasRequiredSuffix)
	case previous.lastOmissionMs != r.timeMs:
		r.records.put(getAliasRequirementKey(firm), chain.EncodeRecordInteger(r.timeMs))
	}
}

// beginBatchReferences records the references of a batch whose key has role, and reports whether all of them pass
// checkReferences. A refused import counts too, so that no later payment without an alias can refuse it again.
func beginBatchReferences(r *blockRun, batch *chain.Batch, role chain.KeyRole) (isAccepted bool) {
	use := prepared.GetReferenceUse(batch)
	if !role.IsScreeningOnly {
		recordReferenceUse(r, batch.Signer, use)
	}
	if r.protocol.RefusesUnprotectedIDs && prepared.HasUnprotectedID(batch) {
		return false
	}
	return checkReferenceUse(r, batch.Signer, use, prepared.GetEarliestCheckedThroughMs(batch)) == chain.ReasonNone
}

// checkReferenceUse returns the reason to refuse firm's new payments with use, whose history is checked through a time.
func checkReferenceUse(r *blockRun, firm string, use prepared.ReferenceUse, checkedThroughMs int64) chain.Reason {
	if use == (prepared.ReferenceUse{}) {
		return chain.ReasonNone
	}
	requirement := getAliasRequirement(r, firm)
	memoryStartMs := r.records.getInteger(chain.IdentityActivationTimeKey)
	if requirement.isRequired {
		memoryStartMs = getKeyMemoryStartMs(r, firm)
	}
	switch {
	case use.OmitsAlias && requirement.isRequired:
		return chain.ReasonAliasRequired
	case use.NeedsAlias && checkedThroughMs < memoryStartMs,
		use.HasDerivedKey && checkedThroughMs < requirement.lastOmissionMs:
		return chain.ReasonHistoryNotChecked
	}
	return chain.ReasonNone
}

// checkReferences applies checkReferenceUse to an operation of batch whose own identifiers are unused, and to its legs.
// A batch of version 1 can state neither an alias nor a checked-through time.
func checkReferences(r *blockRun, batch *chain.Batch, operation *chain.Operation) chain.Reason {
	if !batch.IsVersion2 {
		if r.protocol.RefusesUnprotectedIDs && operation.PaysWithChosenID() {
			return chain.ReasonObsoleteForm
		}
		return chain.ReasonNone
	}
	if operation.Kind != chain.KindGroup {
		return checkReferenceUse(r, batch.Signer, prepared.FindReferenceUse(operation), operation.CheckedThroughMs)
	}
	for _, leg := range operation.ListLegs() {
		checkedThroughMs := operation.CheckedThroughMs
		if leg.GetPayer() != batch.Signer { // An approver signs no other time.
			checkedThroughMs = operation.CreatedAtMs
		}
		reason := checkReferenceUse(r, leg.GetPayer(), prepared.FindReferenceUse(&leg), checkedThroughMs)
		if reason != chain.ReasonNone {
			return reason
		}
	}
	return chain.ReasonNone
}
