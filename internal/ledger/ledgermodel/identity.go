package ledgermodel

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

var generatedIDPattern = regexp.MustCompile(`^wl\.([0-9a-f]{12})\.[0-9a-f]{19}$`)

var paymentAndCancelKinds = []chain.Kind{
	chain.KindTransfer, chain.KindHold, chain.KindReturn, chain.KindIssue, chain.KindRedeem, chain.KindGroup,
	chain.KindCancel,
}

// findIdentityRefusal returns the reason for which protocol 5 refuses the identifiers of o.
func (m *Model) findIdentityRefusal(batch *chain.Batch, o chain.Operation) chain.Reason {
	if m.ProtocolVersion < chain.ProtocolV5 {
		return chain.ReasonNone
	}
	if o.Precondition != "" || !batch.IsVersion2 && (o.Kind == chain.KindCancel || o.Kind == chain.KindHold) {
		return chain.ReasonObsoleteForm
	}
	reason := chain.ReasonNone
	for index, part := range append([]chain.Operation{o}, o.ListLegs()...) {
		match := generatedIDPattern.FindStringSubmatch(part.ID)
		if match != nil {
			timeMs, _ := strconv.ParseInt(match[1], 16, 64)
			if timeMs < part.CreatedAtMs || timeMs > part.CreatedAtMs && part.Kind != chain.KindCancel {
				return chain.ReasonIDTimeMismatch
			}
		}
		owner := batch.Signer
		checkedThroughMs := o.CheckedThroughMs
		if index > 0 && part.GetPayer() != batch.Signer {
			owner = part.GetPayer()
			checkedThroughMs = o.CreatedAtMs
		}
		keyMemoryStartMs := max(m.getHorizonMs(), m.identityActivationMs, m.declarations[owner].TimeMs)
		isUnchecked := match == nil && checkedThroughMs < m.getHorizonMs() ||
			part.Keys[0] != "" && checkedThroughMs < keyMemoryStartMs
		if isUnchecked && batch.IsVersion2 && slices.Contains(paymentAndCancelKinds, o.Kind) {
			reason = chain.ReasonHistoryNotChecked
		}
	}
	return reason
}

// hasUnprotectedID reports whether protocol 6 refuses o, whose ID is unused, for the version of its batch.
func hasUnprotectedID(m *Model, batch *chain.Batch, o chain.Operation) bool {
	isChosen := func(part chain.Operation) bool { return !generatedIDPattern.MatchString(part.ID) }
	return m.ProtocolVersion >= chain.ProtocolV6 && !batch.IsVersion2 && slices.Contains(paymentAndCancelKinds, o.Kind) &&
		slices.ContainsFunc(append([]chain.Operation{o}, o.ListLegs()...), isChosen)
}

// findOriginal returns the record of the operation whose outcome an ID or a key has.
func (m *Model) findOriginal(id ID) (original Record, isUsed bool) {
	if original, isUsed = m.Records[id]; !isUsed {
		original, isUsed = m.bindings[id]
	}
	return original, isUsed
}

// foldID returns the identifier that protocol 6 derives from the ID of o, or "".
func foldID(m *Model, o chain.Operation) (folded string, isShared bool) {
	if !m.foldsIDs {
		return "", false
	}
	derived := chain.DeriveFoldedID(&o)
	return derived.Text, derived.IsShared
}

// identifier is one text under which the ledger looks an operation up.
type identifier struct {
	text       string
	matchIndex int
	isShared   bool
}

// listIdentifiers returns the identifiers of o in the order of their matching.
func listIdentifiers(m *Model, o chain.Operation) (identifiers []identifier) {
	for index, text := range []string{o.ID, o.Keys[0], o.Keys[1], o.Alias.Key} {
		if index > 0 && text == o.ID { // A key may repeat the ID.
			continue
		}
		digits, isShared := strings.CutPrefix(text, "wl~-")
		if isShared = isShared && m.foldsIDs && index > 0 && len(digits) == 32; isShared {
			text = "key-" + digits
		}
		if text != "" && (!isShared || !o.HasIdentifier(text)) {
			identifiers = append(identifiers, identifier{text, index, isShared})
		}
	}
	if folded, isShared := foldID(m, o); folded != "" {
		identifiers = append(identifiers, identifier{folded, 0, isShared})
	}
	return identifiers
}

// hasExclusiveLegs reports whether two identifiers of one payer's legs are equal, and not both shared.
func hasExclusiveLegs(m *Model, legs []chain.Operation) bool {
	isSharedByID := map[ID]bool{}
	for _, leg := range legs {
		for _, used := range listIdentifiers(m, leg) {
			id := ID{leg.GetPayer(), used.text}
			if isShared, isSeen := isSharedByID[id]; isSeen && (!isShared || !used.isShared) {
				return true
			}
			isSharedByID[id] = used.isShared
		}
	}
	return false
}

// findEarlierUse returns the first original of the identifiers of payer's o that has paid or is held, or else the first.
func (m *Model) findEarlierUse(payer string, o chain.Operation) (earlier Record, matchIndex int, isUsed bool) {
	for _, used := range listIdentifiers(m, o) {
		if used.isShared && m.sharedIDs[ID{payer, used.text}] {
			continue
		}
		original, found := m.findOriginal(ID{payer, used.text})
		if original.Result.Outcome == chain.OutcomeSettled {
			return original, used.matchIndex, true
		}
		if found && !isUsed {
			earlier, matchIndex, isUsed = original, used.matchIndex, true
		}
	}
	return earlier, matchIndex, isUsed
}

// isRespelledImport reports whether protocol 6 refuses payer's o, since a paid operation with another ID has itself
// consumed the ID or the folded ID of o.
func isRespelledImport(m *Model, payer string, o chain.Operation) bool {
	_, hasOwnOutcome := m.Records[ID{payer, o.ID}]
	if !m.foldsIDs || hasOwnOutcome || o.Kind == chain.KindCancel || o.Alias.Key != "" || !o.HasReferenceKey() {
		return false
	}
	folded, isShared := foldID(m, o)
	if isShared && m.sharedIDs[ID{payer, folded}] {
		folded = ""
	}
	return slices.ContainsFunc([]string{o.ID, folded}, func(identifier string) bool {
		original, _ := m.findOriginal(ID{payer, identifier})
		return original.Result.Outcome == chain.OutcomeSettled && !original.isBoundByRepeat
	})
}

// bindUnusedIdentifiers gives each unused identifier of payer's o the outcome of its earlier use, which may be o itself.
func (m *Model) bindUnusedIdentifiers(payer string, o chain.Operation, position chain.Position) {
	original, _, hasOriginal := m.findEarlierUse(payer, o)
	for _, used := range listIdentifiers(m, o) {
		id := ID{payer, used.text}
		hasPaid := m.bindings[id].Result.Outcome == chain.OutcomeSettled
		if used.isShared {
			if original.Position == position && (original.Result.Outcome == chain.OutcomeSettled || !hasPaid) {
				m.bindings[id] = original
				m.sharedIDs[id] = true
			}
			continue
		}
		if !hasPaid {
			delete(m.sharedIDs, id)
		}
		if _, isUsed := m.findOriginal(id); hasOriginal && !isUsed {
			original.isBoundByRepeat = original.Position != position
			m.bindings[id] = original
		}
	}
}

// recordIdentifiers binds the identifiers of an operation that was not refused, and of the legs that it has consumed.
func (m *Model) recordIdentifiers(batch *chain.Batch, o chain.Operation, position chain.Position) {
	m.recordedKinds[position] = o.Kind
	m.bindUnusedIdentifiers(batch.Signer, o, position)
	for _, leg := range o.ListLegs() {
		if m.Records[ID{leg.GetPayer(), leg.ID}].Position == position {
			m.bindUnusedIdentifiers(leg.GetPayer(), leg, position)
			m.recordReferences(batch, leg.GetPayer(), leg)
		}
	}
}

// convertToVersion2 adds to the result of o what a batch of version 2 reports, before o's identifiers are recorded.
// The ledger may or may not know the kind of a hold from before protocol 5, or of an original whose equal retry has
// bound an alias. actualKind shows that.
func (m *Model) convertToVersion2(
	batch *chain.Batch, o chain.Operation, result chain.Result, actualKind chain.Kind,
) chain.Result {
	kind := o.Kind
	if result.Outcome == chain.OutcomeRefused {
		result.RefusedBatch = chain.BatchReference(batch.ID[:])
	}
	if result.IsRepeat() {
		original, hasOwnOutcome := m.Records[ID{batch.Signer, o.ID}]
		if !hasOwnOutcome {
			var matchIndex int
			original, matchIndex, _ = m.findEarlierUse(batch.Signer, o)
			result.Outcome = chain.OutcomeDuplicate
			result.Reason = original.Result.Reason
			result.MatchIndex = uint8(matchIndex)
		}
		if recordedKind := m.recordedKinds[original.Position]; recordedKind != 0 || original.Operation != o.GetContent() {
			kind = recordedKind
		}
		if kind == 0 && actualKind == original.Operation.Kind && (actualKind == chain.KindHold || !hasOwnOutcome) {
			kind = actualKind
		}
		result.OriginalKind = kind
		result.OriginalOutcome = original.Result.Outcome
	}
	for _, outcome := range []*chain.Outcome{&result.Outcome, &result.OriginalOutcome} {
		if kind == chain.KindHold && *outcome == chain.OutcomeSettled {
			*outcome = chain.OutcomeHoldOpened
		}
	}
	return result
}

func (m *Model) applyDeclaration(signer string, o chain.Operation) chain.Reason {
	m.requiresAliases[signer] = true
	declaration := m.declarations[signer]
	if declaration.Rules != o.GetDeclaredRules() {
		declaration = chain.Declaration{Rules: o.GetDeclaredRules(), TimeMs: m.timeMs}
	}
	m.declarations[signer] = declaration
	return chain.ReasonNone
}
