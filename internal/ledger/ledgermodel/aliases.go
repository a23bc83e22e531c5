package ledgermodel

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

var (
	derivedKeyPattern = regexp.MustCompile(`^(key|ref)-.{32}$`)
	uuidPattern       = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
)

func isPaymentOrCancel(o chain.Operation) bool {
	return slices.Contains([]chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindReturn, chain.KindCancel}, o.Kind)
}

func hasDerivedKey(o chain.Operation) bool {
	return isPaymentOrCancel(o) && slices.ContainsFunc([]string{o.ID, o.Keys[0], o.Keys[1]}, derivedKeyPattern.MatchString)
}

func needsAlias(o chain.Operation) bool {
	return isPaymentOrCancel(o) && !hasDerivedKey(o) && !uuidPattern.MatchString(o.ID) &&
		!generatedIDPattern.MatchString(o.ID)
}

func omitsAlias(o chain.Operation) bool {
	lowerCaseID := strings.ToLower(o.ID)
	return needsAlias(o) && o.Alias.Key == "" &&
		(!uuidPattern.MatchString(lowerCaseID) || !slices.Contains(o.Keys[:], lowerCaseID))
}

// recordReferences takes the payments and cancels of payer that batch may execute.
func (m *Model) recordReferences(batch *chain.Batch, payer string, payments ...chain.Operation) {
	if !batch.IsVersion2 {
		return
	}
	m.requiresAliases[payer] = m.requiresAliases[payer] || slices.ContainsFunc(payments, hasDerivedKey)
	if !m.requiresAliases[payer] && slices.ContainsFunc(payments, omitsAlias) {
		m.lastOmissionsMs[payer] = m.timeMs
	}
}

func (m *Model) recordBatchReferences(batch *chain.Batch) {
	if !m.canSign(batch.Signer, batch.Key) || batch.DeadlineMs < m.timeMs ||
		!m.canSignKind(batch.Signer, batch.Key, chain.KindTransfer) {
		return
	}
	payments := slices.Clone(batch.Operations)
	for _, o := range batch.Operations {
		payments = append(payments, slices.DeleteFunc(o.ListLegs(),
			func(leg chain.Operation) bool { return leg.GetPayer() != batch.Signer })...)
	}
	m.recordReferences(batch, batch.Signer, payments...)
}

// getBlindingKeyPrefix returns that of the member's first payment key, since the model has no other encryption keys.
func (m *Model) getBlindingKeyPrefix(member string) uint32 {
	// The activation's block ends with the first declaration of each member that has sent none.
	if _, hasDeclared := m.declarations[member]; m.timeMs == m.identityActivationMs && !hasDeclared {
		return 0
	}
	key := m.firstKeys[member]
	return binary.BigEndian.Uint32(key[:])
}

// findAliasRefusal returns the reason for which the ledger refuses o if all of its identifiers are unused.
func (m *Model) findAliasRefusal(batch *chain.Batch, o chain.Operation) (reason chain.Reason) {
	for index, part := range append([]chain.Operation{o}, o.ListLegs()...) {
		payer := batch.Signer
		checkedThroughMs := o.CheckedThroughMs
		if index > 0 && part.GetPayer() != batch.Signer {
			payer = part.GetPayer()
			checkedThroughMs = o.CreatedAtMs
		}
		memoryStartMs := m.identityActivationMs
		if m.requiresAliases[payer] {
			memoryStartMs = max(memoryStartMs, m.getHorizonMs(), m.declarations[payer].TimeMs)
		}
		switch prefix := part.Alias.BlindingKeyPrefix; {
		case prefix != 0 && prefix != m.getBlindingKeyPrefix(payer):
			return chain.ReasonStaleAlias
		case reason != chain.ReasonNone || !batch.IsVersion2:
		case omitsAlias(part) && m.requiresAliases[payer]:
			reason = chain.ReasonAliasRequired
		case needsAlias(part) && checkedThroughMs < memoryStartMs,
			hasDerivedKey(part) && checkedThroughMs < m.lastOmissionsMs[payer]:
			reason = chain.ReasonHistoryNotChecked
		}
	}
	return reason
}
