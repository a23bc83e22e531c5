package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// findBatchHeights returns for each of batches the height of the committed block that has charged its signer for it, or
// 0. It ignores the records of each log below its element of firstLive. Protocol 1 records none.
func (indexes indexSet) findBatchHeights(batches []*chain.Batch, firstLive [logCount]uint64) ([]uint64, error) {
	heights := make([]uint64, len(batches))
	for _, kind := range []int{batchLog, idLog} {
		var keys []idindex.Key
		var batchIndexes []int
		for index, batch := range batches {
			if selectBatchLog(batch) == kind {
				keys = append(keys, getBatchKey(batch))
				batchIndexes = append(batchIndexes, index)
			}
		}
		if len(keys) == 0 {
			continue
		}
		records, err := indexes[kind].FindAll(keys, firstLive[kind])
		if err != nil {
			return heights, err
		}
		for keyIndex, record := range records {
			heights[batchIndexes[keyIndex]] = record.Position.Height
		}
	}
	return heights, nil
}

// FindBatchHeight returns the height of the committed block that has charged the signer for batch, or 0 if none is
// known. It returns 0 after a failed read too, which Execute reports.
func (r recordReader) FindBatchHeight(batch *chain.Batch) uint64 {
	heights, _ := r.getCommitted().indexes.findBatchHeights([]*chain.Batch{batch}, [logCount]uint64{})
	return heights[0]
}

// FindCommittedBatches is FindBatchHeight for many batches. Its result covers at least the blocks through height.
func (r recordReader) FindCommittedBatches(batches []*chain.Batch) (isCommitted []bool, height uint64) {
	committed := r.getCommitted()
	heights, _ := committed.indexes.findBatchHeights(batches, [logCount]uint64{})
	isCommitted = make([]bool, len(batches))
	for index, batchHeight := range heights {
		isCommitted[index] = batchHeight > 0
	}
	return isCommitted, committed.state.height
}
