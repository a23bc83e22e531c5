package ledger

import (
	"cmp"
	"maps"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// Once a signer's rejected changes in one block have maxRejectedChangeBytes of payload, its further
// changes in that block are refused unread. A change costs a hundred times as much as a transfer.
const maxRejectedChangeBytes = 4 << 10

// executeOnce executes operation unless its ID already has an outcome.
func (r *blockRun) executeOnce(
	batch *chain.Batch,
	operation *chain.Operation,
	content idindex.ContentDigest,
) chain.Result {
	signer, index, isCancel := batch.Signer, len(r.Results), operation.Kind == chain.KindCancel
	record, isConsumed := r.logs[cancelLog].find(index, r.keys[index])
	isPermanent := isConsumed
	if !isConsumed {
		if record, isConsumed = r.logs[idLog].find(index, r.keys[index]); isConsumed && r.protocol.RenewsIDs {
			r.renewRecord(record, content)
		}
	}
	if !isConsumed && r.mayBeOpenHold(r.keys[index]) {
		record, isConsumed = r.records.findOpenHoldID(signer, operation.ID)
	}
	var aliases paymentAliases
	// The answer "cancelled" is final for the payment, so it has the same precondition as an execution.
	if operation.Precondition != "" && (!isConsumed || record.Outcome == chain.OutcomeCancelled) {
		var isMet bool
		if aliases, isMet = checkPrecondition(r, signer, operation); !isMet {
			return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonPreconditionFailed}
		}
	}
	if start, end := r.ledger.buffers.getFurtherRange(index); batch.IsVersion2 && (isConsumed || start < end) {
		idUse := identifierUse{key: r.keys[index], record: record, isPermanent: isPermanent}
		if result, isHit := answerFromEarlierUse(r, signer, operation, content, idUse); isHit {
			aliases.addRecords(r.tables[idLog], r.getPosition(), record.Outcome)
			return result
		}
	}
	switch {
	case isConsumed && isLinkRecord(&record): // The batch has version 1.
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: linkReason}
	case isConsumed && (isCancel || record.Outcome == chain.OutcomeCancelled || record.Content == content):
		aliases.addRecords(r.tables[idLog], r.getPosition(), record.Outcome)
		return chain.Result{Outcome: record.Outcome, Reason: record.Reason, Original: record.Position}
	case isConsumed:
		return chain.Result{Outcome: chain.OutcomeConflict, Original: record.Position}
	case batch.IsVersion2 && hasStaleAlias(r, signer, operation):
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonStaleAlias}
	case operation.Kind == chain.KindGovern && r.rejectedChangeBytes[signer] >= maxRejectedChangeBytes &&
		(!r.protocol.ReservesOwnChanges || !isOwnChange(r.ledger, batch, r.rules, r.timeMs)):
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonChangeLimit}
	}
	if reason := checkReferences(r, batch, operation); reason != chain.ReasonNone {
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: reason}
	}
	record = idindex.Record{
		Key: r.keys[index], Content: content, Position: r.getPosition(),
		Kind: getRecordedKind(r.protocol, operation.Kind),
	}
	log := idLog
	if isCancel {
		record.Outcome = chain.OutcomeCancelled
		if r.protocol.RenewsIDs {
			log = cancelLog
		}
		if r.protocol.RefusesLinkedIdentifiers && operation.IsLinkingCancel() {
			record.Reason = linkReason
		}
	} else if record.Reason = r.applyOperation(batch, operation); record.Reason == chain.ReasonNone {
		record.Outcome = chain.OutcomeSettled
	} else if record.Reason == chain.ReasonDailyLimitExceeded || record.Reason == chain.ReasonCreatedInFuture {
		// The same ID can settle later.
		return chain.Result{Outcome: chain.OutcomeRefused, Reason: record.Reason}
	} else {
		record.Outcome = chain.OutcomeRejected
		if operation.Kind == chain.KindGovern {
			r.rejectedChangeBytes[signer] += len(operation.Payload)
		}
	}
	aliases.addRecords(r.tables[idLog], r.getPosition(), record.Outcome)
	r.tables[log].Add(&record)
	consumeKeys(r, log, signer, operation, &record)
	if batch.IsVersion2 {
		record.Outcome = getLiteralOutcome(operation.Kind, record.Outcome)
	}
	return chain.Result{Outcome: record.Outcome, Reason: getRecordedReason(&record)}
}

// renewRecord keeps a record of idLog for as long as the operation with content, which it answers, can
// execute. That operation may have a later creation time than the one that consumed the ID.
func (r *blockRun) renewRecord(record idindex.Record, content idindex.ContentDigest) {
	active := &r.state.logs[idLog].Active
	record.IsRenewal = true
	switch {
	case record.Outcome == chain.OutcomeCancelled && !record.IsBinding: // A cancel from before protocol 2.
		r.tables[cancelLog].Add(&record)
	case record.Content == content:
	case record.Ordinal >= active.First:
		active.LastTimeMs = r.timeMs
	default:
		r.tables[idLog].Add(&record)
	}
}

// mayBeOpenHold reports whether key can be the ID of an open hold although idLog lacks it.
func (r *blockRun) mayBeOpenHold(key idindex.Key) bool {
	_, isCommitted := r.oldHoldIDs[key]
	return isCommitted || r.hasDroppedAncestorIDs
}

// getPosition returns the position of the executing operation.
func (r *blockRun) getPosition() chain.Position {
	return chain.Position{Height: r.state.height, Index: len(r.Results)}
}

// addRecord adds a further record to idLog, at the position of the executing operation. It is settled without a reason.
func (r *blockRun) addRecord(key idindex.Key, content idindex.ContentDigest, reason chain.Reason) {
	r.tables[idLog].Add(buildIDRecord(key, content, r.getPosition(), reason))
}

func buildIDRecord(
	key idindex.Key, content idindex.ContentDigest, position chain.Position, reason chain.Reason,
) *idindex.Record {
	record := idindex.Record{
		Key: key, Content: content, Position: position, Outcome: chain.OutcomeSettled, Reason: reason,
	}
	if reason != chain.ReasonNone {
		record.Outcome = chain.OutcomeRejected
	}
	return &record
}

// findIDs returns the records of the consumed IDs among keys, by index in keys. Those of open holds are in neither log
// once they are older than the retention, so getID gives the signer and the ID of a key. mayBeOpenHold differs between
// validators for a key that a log has, so such a key is never looked up there.
func (r *blockRun) findIDs(keys []idindex.Key, getID func(index int) (signer, id string)) map[int]idindex.Record {
	records := r.findRecords(idLog, keys)
	maps.Copy(records, r.findRecords(cancelLog, keys))
	for index, key := range keys {
		if _, isLogged := records[index]; isLogged || !r.mayBeOpenHold(key) {
			continue
		}
		if record, found := r.records.findOpenHoldID(getID(index)); found {
			records[index] = record
		}
	}
	return records
}

// findRecords returns the live records of keys in a log, by index in keys. A failed read fails the block.
func (r *blockRun) findRecords(kind int, keys []idindex.Key) map[int]idindex.Record {
	log, records := *r.logs[kind], map[int]idindex.Record{}
	if earlier, isComplete := r.prefetched.selectRecords(keys); isComplete && kind == idLog {
		log.earlier = earlier
	} else {
		r.lookupCount += len(keys)
		r.readError = cmp.Or(r.readError, log.lookUpEarlier(r.ledger.indexes[kind], keys, r.ledger.options.Parallel))
	}
	for index, key := range keys {
		if record, found := log.find(index, key); found {
			records[index] = record
		}
	}
	return records
}
