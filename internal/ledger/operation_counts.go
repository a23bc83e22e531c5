package ledger

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
)

// addOperationCounts adds the executed batches to the chain.OperationCount of each member that they concern.
func addOperationCounts(r *blockRun, batches []*chain.Batch) {
	increments := map[string]uint64{}
	chain.VisitCountedMembers(batches, r.Results, func(member string) { increments[member]++ })
	for member, increment := range increments {
		key := chain.GetOperationCountKey(member)
		value, _ := r.records.get(key)
		count := chain.DecodeOperationCount(value)
		count.FirstHeight = cmp.Or(count.FirstHeight, r.state.height)
		count.Count += increment
		r.records.put(key, count.EncodeValue())
	}
}
