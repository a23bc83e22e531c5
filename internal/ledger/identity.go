package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// An operation's identifiers are its ID, its keys, its alias and its chain.FoldedID. The record of an ID that has
// executed holds that operation's outcome. Every other used identifier has a binding: a record that repeats the outcome
// of its original. See journal/decisions/protocol-5/idempotency-keys.md and
// journal/decisions/protocol-6/folded-ids.md.

func recordIdentityActivation(r *blockRun) {
	r.records.put(chain.IdentityActivationHeightKey, chain.EncodeRecordInteger(int64(r.state.height)))
	r.records.put(chain.IdentityActivationTimeKey, chain.EncodeRecordInteger(r.timeMs))
}

// hasIDTimeMismatch lets a cancel precede the time in its ID, so that it can stop an operation that is dated ahead. The
// ledger remembers that operation for as long as such a cancel can execute.
func hasIDTimeMismatch(operation *chain.Operation) bool {
	idTimeMs, isGenerated := chain.ParseGeneratedID(operation.ID)
	isEarlyCancel := operation.Kind == chain.KindCancel && operation.CreatedAtMs < idTimeMs
	return isGenerated && idTimeMs != operation.CreatedAtMs && !isEarlyCancel
}

// isObsoleteForm reports whether protocol 5 has replaced the form of operation. A sender of preconditions derives no
// keys, so its payment could pay beside another form of it.
func isObsoleteForm(batch *chain.Batch, operation *chain.Operation) bool {
	return operation.Precondition != "" || !batch.IsVersion2 && operation.Kind.IsObsoleteInBatchVersion1()
}

// checkIdentity returns the reason to refuse an obsolete form, or identifiers that the ledger may have forgotten.
func checkIdentity(r *blockRun, batch *chain.Batch, operation *chain.Operation) chain.Reason {
	if !r.protocol.HasPaymentIdentity {
		return chain.ReasonNone
	}
	if isObsoleteForm(batch, operation) {
		return chain.ReasonObsoleteForm
	}
	legs := operation.ListLegs()
	if hasIDTimeMismatch(operation) ||
		slices.ContainsFunc(legs, func(leg chain.Operation) bool { return hasIDTimeMismatch(&leg) }) {
		return chain.ReasonIDTimeMismatch
	}
	hasOwnKeys := operation.HasKeys()
	for index := range legs {
		switch leg := &legs[index]; {
		case !leg.HasKeys():
		case leg.GetPayer() == batch.Signer:
			hasOwnKeys = true
		case operation.CreatedAtMs < getKeyMemoryStartMs(r, leg.GetPayer()): // An approver signs no other time.
			return chain.ReasonHistoryNotChecked
		}
	}
	if !batch.IsVersion2 || !operation.NeedsCheckedThrough(batch.Signer) {
		return chain.ReasonNone
	}
	memoryStartMs := r.state.horizonMs
	if hasOwnKeys {
		memoryStartMs = getKeyMemoryStartMs(r, batch.Signer)
	}
	if operation.CheckedThroughMs < memoryStartMs {
		return chain.ReasonHistoryNotChecked
	}
	return chain.ReasonNone
}

// hasCurrentIdentifiers reports whether no transfer of batch is refused for its checked-through time or a stale alias,
// and none has a shared key.
func hasCurrentIdentifiers(r *blockRun, batch *chain.Batch) bool {
	checkedThroughMs, further := prepared.GetEarliestCheckedThroughMs(batch), prepared.GetFurtherKeys(batch, r.protocol)
	if further == nil {
		return checkedThroughMs >= r.state.horizonMs
	} else if further.HasSharedKey {
		return false
	}
	memoryStartMs := r.state.horizonMs
	if further.HasIdempotencyKey {
		memoryStartMs = getKeyMemoryStartMs(r, batch.Signer)
	}
	return checkedThroughMs >= memoryStartMs && !slices.ContainsFunc(further.BlindingKeyPrefixes,
		func(prefix uint32) bool { return isStalePrefix(r, batch.Signer, prefix) })
}

// getKeyMemoryStartMs returns the time after which the ledger has the keys of all of firm's payments, as its present
// declaration derives them.
func getKeyMemoryStartMs(r *blockRun, firm string) int64 {
	return max(r.state.horizonMs, r.records.getInteger(chain.IdentityActivationTimeKey),
		getDeclaration(&r.records, firm).TimeMs)
}

// hasStaleAlias reports whether signer's operation or a leg has an alias that its payer's imports no longer derive.
func hasStaleAlias(r *blockRun, signer string, operation *chain.Operation) bool {
	return isStalePrefix(r, signer, operation.Alias.BlindingKeyPrefix) ||
		slices.ContainsFunc(operation.ListLegs(), func(leg chain.Operation) bool {
			return hasStaleAlias(r, leg.GetPayer(), &leg)
		})
}

func isStalePrefix(r *blockRun, payer string, blindingKeyPrefix uint32) bool {
	return blindingKeyPrefix != 0 && blindingKeyPrefix != getDeclaration(&r.records, payer).GetBlindingKeyPrefix()
}

// consumeKeys binds the further keys of payer's operation or leg to the record of its ID, in that record's log.
func consumeKeys(r *blockRun, log int, payer string, operation *chain.Operation, record *idindex.Record) {
	for key := range prepared.IterateFurtherKeys(operation, r.protocol.FoldsIDs) {
		if binding := record.BuildBinding(idindex.ComputeKey(payer, key.Text), record.Position); key.IsShared {
			addSharedBinding(r, binding)
		} else {
			r.tables[log].Add(binding)
		}
	}
}

// addSharedBinding replaces the binding of another operation that shares the key, unless only that has paid. It is never
// permanent, since a further one can pay after a cancel.
func addSharedBinding(r *blockRun, binding *idindex.Record) {
	if binding.Outcome == chain.OutcomeSettled ||
		r.findRecords(idLog, []idindex.Key{binding.Key})[0].Outcome != chain.OutcomeSettled {
		binding.MarkAsShared()
		r.tables[idLog].Add(binding)
	}
}

// isExcludedBy reports whether record, which has the index key of key, keeps the operation with key from executing.
func isExcludedBy(key prepared.FurtherKey, record *idindex.Record) bool {
	return !key.IsShared || !record.IsShared()
}

// identifierUse is what the ledger remembers of one identifier. record is zero if it is unused.
type identifierUse struct {
	key        idindex.Key
	matchIndex uint8
	record     idindex.Record
	// isPermanent means that record is in cancelLog.
	isPermanent bool
}

func (u identifierUse) isUsed() bool { return u.record.Outcome != 0 }

func (u identifierUse) isPaidOrHeld() bool { return u.record.Outcome == chain.OutcomeSettled }

// hasOwnOutcome reports whether u is the operation's ID, and an operation with that ID has executed.
func (u identifierUse) hasOwnOutcome() bool {
	return u.matchIndex == 0 && u.isUsed() && !u.record.IsBinding
}

// findKeyUses looks up the further keys of the executing operation. With mustRenew, it keeps them while that can
// execute. It omits a shared key unless that excludes the operation.
func findKeyUses(r *blockRun, signer string, operation *chain.Operation, mustRenew bool) (uses []identifierUse) {
	buffers := &r.ledger.buffers
	start, end := buffers.getFurtherRange(len(r.Results))
	if start == end {
		return nil
	}
	index := start - 1
	for key := range prepared.IterateFurtherKeys(operation, r.protocol.FoldsIDs) {
		index++
		use := identifierUse{key: buffers.keys[index], matchIndex: key.MatchIndex}
		if use.record, use.isPermanent = r.logs[cancelLog].find(index, use.key); !use.isPermanent {
			use.record, _ = r.logs[idLog].find(index, use.key)
		}
		if !use.isUsed() && r.mayBeOpenHold(use.key) {
			use.record, _ = r.records.findOpenHoldID(signer, key.Text)
		} else if use.isUsed() && !use.isPermanent && mustRenew {
			r.renewRecord(use.record, idindex.ContentDigest{})
		}
		if !key.IsShared || use.isUsed() && isExcludedBy(key, &use.record) {
			uses = append(uses, use)
		}
	}
	return uses
}

// answerFromEarlierUse returns the result of an operation in a batch of version 2 if any of its identifiers is used,
// and then binds the others. idUse is that of its ID.
func answerFromEarlierUse(
	r *blockRun, signer string, operation *chain.Operation, content idindex.ContentDigest, idUse identifierUse,
) (result chain.Result, isHit bool) {
	isEqual := idUse.hasOwnOutcome() && idUse.record.Content == content
	if isEqual && idUse.record.Kind == 0 { // A record from before protocol 5.
		idUse.record.Kind = operation.Kind
	}
	uses := append([]identifierUse{idUse}, findKeyUses(r, signer, operation, !isEqual)...)
	originalIndex := slices.IndexFunc(uses, identifierUse.isPaidOrHeld)
	if originalIndex < 0 {
		originalIndex = slices.IndexFunc(uses, identifierUse.isUsed)
	}
	if originalIndex < 0 {
		return chain.Result{}, false
	}
	isCancel := operation.Kind == chain.KindCancel
	isLinked := isAnsweredByLink(uses) && !operation.IsLinkingCancel()
	// An import's cancel must be able to bind further identifiers to a link.
	if isLinked && (!isCancel || !operation.HasReferenceKey()) || r.protocol.FoldsIDs && isRespelledImport(operation, uses) {
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: linkReason}, true
	}
	bindIdentifiers(r, uses, &uses[originalIndex].record, isCancel)
	if isLinked {
		return chain.Result{Outcome: chain.OutcomeDuplicate, Original: uses[originalIndex].record.Position}, true
	}
	if !idUse.hasOwnOutcome() {
		result = describeOriginal(uses[originalIndex].record)
		result.Outcome = chain.OutcomeDuplicate
		result.MatchIndex = uses[originalIndex].matchIndex
		return result, true
	}
	result = describeOriginal(idUse.record)
	if !isEqual && !isCancel && result.Outcome != chain.OutcomeCancelled {
		result.Outcome = chain.OutcomeConflict
		result.Reason = chain.ReasonNone
	}
	return result, true
}

// isRespelledImport reports whether operation has the form of an import's payment, and a paid one with another ID has
// itself consumed its ID or folded ID. Release 0.4.0 cannot relate the two, and would report a duplicate as a failure.
func isRespelledImport(operation *chain.Operation, uses []identifierUse) bool {
	return operation.Kind != chain.KindCancel && operation.Alias.Key == "" && operation.HasReferenceKey() &&
		!uses[0].hasOwnOutcome() && slices.ContainsFunc(uses, func(use identifierUse) bool {
		return use.matchIndex == 0 && use.isPaidOrHeld() && use.record.GetConsumer() == use.record.Position
	})
}

// bindIdentifiers binds the unused ones of uses to original. Only a cancel, which pays for it, adds permanent records.
func bindIdentifiers(r *blockRun, uses []identifierUse, original *idindex.Record, isCancel bool) {
	for _, use := range uses {
		binding := &use.record
		if !use.isUsed() {
			binding = original.BuildBinding(use.key, r.getPosition())
		}
		// The operation is given this failure, so no further one that shares the key may pay in its place.
		endsSharing := use.record.IsShared() && !use.isPaidOrHeld()
		if endsSharing {
			binding = use.record.BuildBinding(use.key, r.getPosition())
		}
		binding.IsRenewal = true
		if isCancel && binding.IsBinding && binding.Outcome == chain.OutcomeCancelled && !use.isPermanent {
			r.tables[cancelLog].Add(binding)
		} else if !use.isUsed() || endsSharing {
			r.tables[idLog].Add(binding)
		}
	}
}

// describeOriginal returns the result that repeats record in a batch of version 2.
func describeOriginal(record idindex.Record) chain.Result {
	outcome := getLiteralOutcome(record.Kind, record.Outcome)
	return chain.Result{
		Outcome: outcome, Reason: getRecordedReason(&record), Original: record.Position, OriginalOutcome: outcome,
		OriginalKind: record.Kind,
	}
}

// getLiteralOutcome converts the outcome in a record to that of a result in a batch of version 2.
func getLiteralOutcome(kind chain.Kind, outcome chain.Outcome) chain.Outcome {
	if kind == chain.KindHold && outcome == chain.OutcomeSettled {
		return chain.OutcomeHoldOpened
	}
	return outcome
}

// getRecordedKind returns what a record holds for kind under protocol.
func getRecordedKind(protocol *chain.Protocol, kind chain.Kind) chain.Kind {
	if !protocol.HasPaymentIdentity {
		return 0
	}
	return kind
}
