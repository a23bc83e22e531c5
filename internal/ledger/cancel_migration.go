package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// Protocol 1 wrote its cancels to idLog, which forgets them. From the activation of protocol 4 on, each block searches
// a part of the inherited records and copies such cancels to cancelLog. No record expires before that search.

const (
	// The records under these keys hold the ordinals of idLog that remain to be searched.
	migrationStartKey = "cancel-migration/start"
	migrationEndKey   = "cancel-migration/end"
	// migrationRecordsPerBlock is twice what a block of 2 s adds at 4,000 transfers a second.
	migrationRecordsPerBlock = 16384
)

// getMigrationRange returns the ordinals of idLog that remain to be searched at the start of next, a child of base.
func getMigrationRange(base, next *state) (start, end uint64) {
	switch {
	case !next.getProtocol().MigratesCancels:
		return 0, 0
	case !base.getProtocol().MigratesCancels:
		return base.logs[idLog].GetFirstLive(), base.logs[idLog].GetEnd()
	}
	records := recordWriter{tree: base.records}
	return uint64(records.getInteger(migrationStartKey)), uint64(records.getInteger(migrationEndKey))
}

// countRetainedRecords returns the number of last records of idLog that may not expire in next, a child of base.
func countRetainedRecords(base, next *state) uint64 {
	if start, end := getMigrationRange(base, next); start < end {
		return base.logs[idLog].GetEnd() - start
	}
	return 0
}

// migrateCancels searches the next inherited records at the start of a child of base.
func migrateCancels(r *blockRun, base *state) error {
	start, end := getMigrationRange(base, r.state)
	if start == end {
		return nil
	}
	nextStart := min(end, start+migrationRecordsPerBlock)
	cancels, err := r.ledger.indexes[idLog].ListCancels(start, nextStart)
	if err != nil {
		return err
	}
	for _, cancel := range append(cancels, idindex.ListCancels(r.logs[idLog].tables, start, nextStart)...) {
		cancel.IsRenewal = true
		r.tables[cancelLog].Add(&cancel)
	}
	if nextStart == end {
		r.records.delete(migrationStartKey)
		r.records.delete(migrationEndKey)
		return nil
	}
	r.records.put(migrationStartKey, chain.EncodeRecordInteger(int64(nextStart)))
	r.records.put(migrationEndKey, chain.EncodeRecordInteger(int64(end)))
	return nil
}
