package audit

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// This file has the part of the model that protocol 5 adds: the sections "Payment identity" and "Withdraw" of
// docs/reference/ledger.md. It also has a check of identifiers that does not use the model.

var generatedIDPattern = regexp.MustCompile(`^wl\.([0-9a-f]{12})\.[0-9a-f]{19}$`)

// indexIdentifiers returns the identifier of each match_index, or "".
func (o operation) indexIdentifiers() []string { return []string{o.ID, o.Keys[0], o.Keys[1], o.Alias} }

// listIdentifiers returns the ID, the keys and the alias, in the order of match_index.
func (o operation) listIdentifiers() (identifiers []operationKey) {
	for _, identifier := range o.indexIdentifiers() {
		if identifier != "" {
			identifiers = append(identifiers, operationKey{o.Signer, identifier})
		}
	}
	return identifiers
}

func (o operation) hasKeys() bool { return o.Keys[0] != "" }

func (o operation) hasGeneratedID() bool { return generatedIDPattern.MatchString(o.ID) }

func (o operation) hasIDTimeMismatch() bool {
	match := generatedIDPattern.FindStringSubmatch(o.ID)
	if match == nil {
		return false
	}
	idTimeMs := requireValue(strconv.ParseInt(match[1], 16, 64))
	return o.CreatedAtMs > idTimeMs || o.CreatedAtMs < idTimeMs && o.Kind != kindCancel
}

func computeWithdrawalID(group operation) string {
	digest := group.computeDigest()
	return fmt.Sprintf("wdr-%x", digest[:16])
}

func (o operation) getWithdrawnGroup() operation {
	d := decoder{data: []byte(o.Payload)}
	return d.readOperation(d.readString8())
}

func (o operation) listParties() []string {
	parties := []string{o.Signer}
	for _, leg := range o.listLegs() {
		parties = append(parties, leg.Signer, getOwner(leg.Credit))
	}
	return parties
}

func (r result) isPaidOrHeld() bool {
	return r.Outcome == outcomeSettled || r.Outcome == outcomeHoldOpened
}

// isApplied reports whether the operation itself, and not an earlier one, succeeded.
func (r result) isApplied() bool { return r.isPaidOrHeld() && r.Original.Height == 0 }

// findOriginal returns the operation that has consumed identifier, or that it is bound to.
func (m *ledgerModel) findOriginal(identifier operationKey) (original receipt, found bool) {
	if original, found = m.consumed[identifier]; !found {
		original, found = m.bindings[identifier]
	}
	return original, found
}

func (m *ledgerModel) isAnyIdentifierUsed(o operation) bool {
	return slices.ContainsFunc(o.listIdentifiers(), func(identifier operationKey) bool {
		_, isUsed := m.findOriginal(identifier)
		return isUsed
	})
}

func (m *ledgerModel) bindUnusedIdentifiers(o operation, original receipt, isRepeat bool) {
	for _, identifier := range o.listIdentifiers() {
		if _, isUsed := m.findOriginal(identifier); !isUsed {
			m.bindings[identifier] = original
			m.isBoundByRepeat[identifier] = isRepeat
		}
	}
}

// forgetIdentifiers drops those identifiers of o that the ledger may have forgotten, and that actual does not name. Only
// a gateway sends one with a later creation time, and checkIdentifiers still requires that it does not pay.
func (m *ledgerModel) forgetIdentifiers(o operation, actual result) {
	for _, identifier := range o.listIdentifiers() {
		original, isUsed := m.findOriginal(identifier)
		if isUsed && original.Position != actual.Original && original.Result.Outcome != outcomeCancelled &&
			m.isTooOld(original.Operation.CreatedAtMs) {
			delete(m.consumed, identifier)
			delete(m.bindings, identifier)
		}
	}
}

// executeVersion2 is executeOperation for a batch of version 2.
func (m *ledgerModel) executeVersion2(o operation, b batch, actual receipt) result {
	if isFromGateway(m.record, o) && actual.Result.Outcome != outcomeRefused {
		m.forgetIdentifiers(o, actual.Result)
	}
	expected := m.findVersion2Result(o, b, actual)
	if expected.Outcome == outcomeRefused {
		expected.RefusedBatch = batchReference(b.ID[:])
		return expected
	}
	kind := o.Kind
	if at := expected.Original; at.Height > 0 {
		original := m.record.Chain[at.Height-1].getReceipt(at.Index)
		kind = original.Operation.Kind
		expected.OriginalKind = kind
		expected.OriginalOutcome = getLiteralOutcome(original.Result.Outcome, kind)
	}
	expected.Outcome = getLiteralOutcome(expected.Outcome, kind)
	return expected
}

func getLiteralOutcome(outcome, kind uint8) uint8 {
	if outcome == outcomeSettled && kind == kindHold {
		return outcomeHoldOpened
	}
	return outcome
}

func (m *ledgerModel) findVersion2Result(o operation, b batch, actual receipt) result {
	if actual.Result.Outcome == outcomeRefused && !isModelledRefusal(actual.Result.Reason) {
		return actual.Result
	}
	if reason := m.findIdentityRefusal(o); reason != 0 {
		return result{Outcome: outcomeRefused, Reason: reason}
	}
	if o.Kind == kindWithdraw {
		return m.executeWithdraw(o, actual)
	}
	if _, hasExecuted := m.consumed[o.getKey()]; !hasExecuted && m.isAnyIdentifierUsed(o) {
		return m.executeDuplicate(o)
	}
	expected := m.executeOperation(o, b, actual)
	if expected.Outcome != outcomeRefused {
		match, _ := m.findMatch(o)
		m.bindUnusedIdentifiers(o, match, expected.Original.Height > 0)
	}
	return expected
}

func (m *ledgerModel) findIdentityRefusal(o operation) uint8 {
	if m.isTooOld(o.CreatedAtMs) {
		return reasonCreatedTooLongAgo
	}
	operations := append(o.listLegs(), o)
	if slices.ContainsFunc(operations, operation.hasIDTimeMismatch) {
		return reasonIDTimeMismatch
	}
	return selectReason(o.needsCheckedThrough() && m.isTooOld(o.CheckedThroughMs), reasonHistoryNotChecked)
}

func (o operation) needsCheckedThrough() bool {
	kinds := []uint8{kindTransfer, kindHold, kindReturn, kindIssue, kindRedeem, kindGroup, kindCancel}
	return slices.Contains(kinds, o.Kind) && slices.ContainsFunc(append(o.listLegs(), o), func(part operation) bool {
		return part.Signer == o.Signer && (part.hasKeys() || !part.hasGeneratedID())
	})
}

// findMatch returns the original of the first identifier of o that is paid or held, or else of the first used one.
func (m *ledgerModel) findMatch(o operation) (match receipt, matchIndex int) {
	for index, identifier := range o.indexIdentifiers() {
		original, isUsed := m.findOriginal(operationKey{o.Signer, identifier})
		if isUsed && (match.Position.Height == 0 || original.Result.isPaidOrHeld() && !match.Result.isPaidOrHeld()) {
			match = original
			matchIndex = index
		}
	}
	return match, matchIndex
}

func (m *ledgerModel) executeDuplicate(o operation) result {
	match, matchIndex := m.findMatch(o)
	m.bindUnusedIdentifiers(o, match, true)
	return result{
		Outcome: outcomeDuplicate, Reason: match.Result.Reason, Original: match.Position, MatchIndex: uint8(matchIndex),
	}
}

// executeWithdraw omits the outcome conflict, since the workload uses no withdrawal ID for another operation.
func (m *ledgerModel) executeWithdraw(withdraw operation, actual receipt) result {
	group := withdraw.getWithdrawnGroup()
	switch {
	case !slices.Contains(group.listParties(), withdraw.Signer):
		return result{Outcome: outcomeRefused, Reason: reasonNotAuthorized}
	case m.isTooOld(group.CreatedAtMs):
		return result{Outcome: outcomeRefused, Reason: reasonCreatedTooLongAgo}
	}
	original, found := m.consumed[withdraw.getKey()]
	executed := m.consumed[group.getKey()]
	if executed.Operation == group && (!found || executed.Result.Outcome == outcomeSettled) {
		original = executed
		found = true
	}
	if found {
		return result{Outcome: original.Result.Outcome, Reason: original.Result.Reason, Original: original.Position}
	}
	expected := result{Outcome: outcomeCancelled}
	m.consumeID(receipt{withdraw.getContent(), expected, actual.Position, actual.BlockHash})
	return expected
}

func (m *ledgerModel) hasWithdraw(group operation) bool {
	if group.Kind != kindGroup {
		return false
	}
	id := computeWithdrawalID(group)
	return slices.ContainsFunc(group.listParties(), func(party string) bool {
		return m.consumed[operationKey{party, id}].Result.Outcome == outcomeCancelled
	})
}

// checkIdentifiers reports a payment with an identifier that an earlier payment or cancel has carried to an outcome.
func checkIdentifiers(r *record, report reporter) {
	firstUses := map[operationKey]position{}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			actual := b.getReceipt(index)
			parts := []operation{o}
			if actual.Result.isApplied() {
				parts = append(parts, o.listLegs()...)
			} else if actual.Result.Outcome == outcomeRefused || o.Kind == kindCancel && actual.Result.isPaidOrHeld() {
				continue // The second case includes a payer's cancel of another member's group, which consumes no ID.
			}
			for _, part := range parts {
				for _, identifier := range part.listIdentifiers() {
					if firstUse, isUsed := firstUses[identifier]; !isUsed {
						firstUses[identifier] = actual.Position
					} else if actual.Result.isApplied() && firstUse != actual.Position {
						report("%v paid at %v, after the use of %v at %v", part, actual.Position, identifier, firstUse)
					}
				}
			}
		}
	}
}

// checkWithdrawals reports a group that settles although a withdraw of it has the outcome cancelled or rejected.
func checkWithdrawals(r *record, report reporter) {
	isSettled, isStopped := map[operation]bool{}, map[operation]bool{}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			switch actual := b.Results[index]; {
			case o.Kind == kindGroup && actual.isApplied():
				isSettled[o.getContent()] = true
			case o.Kind == kindWithdraw && actual.Outcome == outcomeSettled && !isSettled[o.getWithdrawnGroup()]:
				report("%v in block %d has the outcome settled, and its group has not settled", o, b.Height)
			case o.Kind == kindWithdraw && (actual.Outcome == outcomeCancelled || actual.Outcome == outcomeRejected):
				isStopped[o.getWithdrawnGroup()] = true
			}
		}
	}
	for group := range isStopped {
		if isSettled[group] {
			report("%v has settled, although a withdraw says that it never will", group)
		}
	}
}
