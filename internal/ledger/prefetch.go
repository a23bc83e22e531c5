package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// prefetchedRecords holds the newest record before a block of the keys in idLog that its operations read besides their
// own identifiers, or nil for a key without one. Each may cost two disk reads, which would otherwise run in series.
type prefetchedRecords map[idindex.Key]*idindex.Record

// listRelatedKeys returns the keys in idLog that signer's operation reads for its payments.
func listRelatedKeys(protocol *chain.Protocol, signer string, operation *chain.Operation) (keys []idindex.Key) {
	if operation.Precondition != "" && protocol.SkipsPreconditionLookups {
		return nil
	}
	if operation.Precondition != "" {
		for _, alias := range listAliases(signer, operation, operation.GetPrecondition().SecondKeys) {
			keys = append(keys, alias.recordKey)
			if alias.hasSecondID() {
				keys = append(keys, alias.sharedKey, computeAliasKey(signer, alias.ownKey, alias.amount))
			}
		}
	}
	for _, leg := range operation.ListLegs() {
		for key := range prepared.IterateFurtherKeys(&leg, protocol.FoldsIDs) {
			keys = append(keys, idindex.ComputeKey(leg.GetPayer(), key.Text))
		}
		keys = append(keys, idindex.ComputeKey(leg.GetPayer(), leg.ID))
	}
	if operation.Kind.HasOriginal() {
		original := operation.GetOriginal()
		digest := original.ComputeDigest(original.GetPayer())
		if operation.Kind != chain.KindReturn {
			return append(keys, computeReturnKey(digest, 0))
		}
		keys = append(append(keys, idindex.ComputeKey(original.GetPayer(), original.ID)), listReturnKeys(digest)...)
	}
	return keys
}

// prefetchRecords looks up the related keys of batches in parallel.
func prefetchRecords(r *blockRun, batches []*chain.Batch) (prefetchedRecords, error) {
	runner := r.ledger.options.Parallel
	keysByBatch := make([][]idindex.Key, len(batches))
	runner.RunJobs(len(r.keys), len(batches), func(index int) {
		batch := batches[index]
		identifierCount, recordCount := len(batch.Operations), prepared.CountRecords(batch)
		if further := prepared.GetFurtherKeys(batch, r.protocol); further != nil {
			identifierCount += len(further.Keys)
		}
		if r.protocol.FoldsIDs {
			recordCount += prepared.GetFoldedIDCounts(batch).All
		}
		if !batch.RequiresProtocolV3 && recordCount == identifierCount {
			return // No operation has a related key.
		}
		for offset := range batch.Operations {
			related := listRelatedKeys(r.protocol, batch.Signer, &batch.Operations[offset])
			keysByBatch[index] = append(keysByBatch[index], related...)
		}
	})
	keys := slices.Concat(keysByBatch...)
	log := *r.logs[idLog]
	if err := log.lookUpEarlier(r.ledger.indexes[idLog], keys, runner); err != nil {
		return nil, err
	}
	records := make(prefetchedRecords, len(keys))
	for _, key := range keys {
		records[key] = nil
	}
	for index, record := range log.earlier {
		records[keys[index]] = &record
	}
	return records, nil
}

// selectRecords returns the records of keys by index, unless one of keys was not prefetched.
func (p prefetchedRecords) selectRecords(keys []idindex.Key) (records map[int]idindex.Record, isComplete bool) {
	records = map[int]idindex.Record{}
	for index, key := range keys {
		record, isPrefetched := p[key]
		if !isPrefetched {
			return nil, false
		}
		if record != nil {
			records[index] = *record
		}
	}
	return records, true
}

// countOldRecords returns how many identifiers and related keys of signer's operation, at index in the block, had a
// record older than quota.CachedHeights before the block. It is part of protocol 5, and so is listRelatedKeys.
func countOldRecords(r *blockRun, index int, signer string, operation *chain.Operation) (count int) {
	countPosition := func(position chain.Position) {
		if position.Height+quota.CachedHeights < r.state.height {
			count++
		}
	}
	countIdentifier := func(keyIndex int) {
		for _, kind := range [...]int{idLog, cancelLog} {
			if record, found := r.logs[kind].earlier[keyIndex]; found {
				countPosition(record.Position)
			}
		}
	}
	countIdentifier(index)
	for keyIndex, end := r.ledger.buffers.getFurtherRange(index); keyIndex < end; keyIndex++ {
		countIdentifier(keyIndex)
	}
	for _, key := range listRelatedKeys(r.protocol, signer, operation) {
		if record := r.prefetched[key]; record != nil {
			countPosition(record.Position)
		}
	}
	if result := &r.Results[index]; count == 0 && result.IsRepeat() { // Such as a withdraw that has found its group.
		countPosition(result.Original)
	}
	return count
}
