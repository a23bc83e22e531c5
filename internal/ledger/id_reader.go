package ledger

import (
	"maps"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// scopedID is an ID in the scope of signer.
type scopedID struct{ signer, id string }

// idReader reads the ID records from before a block, for the policies of mempools and proposers.
type idReader struct {
	indexes indexSet
	state   *state
	branch  []*Execution // The uncommitted ancestors of the block.
	runner  chain.ParallelRunner
}

// findRecords returns the live records of keys in a log, by index in keys.
func (r idReader) findRecords(kind int, keys []idindex.Key) (map[int]idindex.Record, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	log := newLogWriter(kind, r.state.logs[kind], r.branch, 0)
	err := log.lookUpEarlier(r.indexes[kind], keys, r.runner)
	return log.earlier, err
}

// findOutcomes returns the outcome of each of ids, which is 0 for an unused one.
func (r idReader) findOutcomes(ids []scopedID) ([]chain.Outcome, error) {
	keys := make([]idindex.Key, len(ids))
	for index, id := range ids {
		keys[index] = idindex.ComputeKey(id.signer, id.id)
	}
	found := map[int]idindex.Record{}
	for _, kind := range []int{idLog, cancelLog} {
		records, err := r.findRecords(kind, keys)
		if err != nil {
			return nil, err
		}
		maps.Copy(found, records)
	}
	outcomes := make([]chain.Outcome, len(ids))
	records := recordWriter{tree: r.state.records}
	for index, id := range ids {
		record, isUsed := found[index]
		if !isUsed {
			record, _ = records.findOpenHoldID(id.signer, id.id)
		}
		outcomes[index] = record.Outcome
	}
	return outcomes, nil
}

// isExecuted reports whether outcome is that of an ID which an operation other than a cancel has consumed.
func isExecuted(outcome chain.Outcome) bool {
	return outcome == chain.OutcomeSettled || outcome == chain.OutcomeRejected
}
