package ledger

import (
	"hash/maphash"
	"runtime"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// prefetchOperations is the number of operations whose accounts are loaded into the CPU cache at once.
const prefetchOperations = 64

// fillSlotHints sets each element of hints that has none. getOperation returns the operation of an index. Finding an
// account is a chain of dependent cache misses; taking each link for many accounts before the next lets them overlap.
func (t *nameTable) fillSlotHints(hints []prepared.SlotHints, getOperation func(index int) *chain.Operation) {
	var hashBuffer [2 * prefetchOperations]uint64
	var targetBuffer [2 * prefetchOperations]*uint32
	for index := 0; index < len(hints); {
		hashes, targets := hashBuffer[:0], targetBuffer[:0]
		for ; index < len(hints) && len(hashes) < len(hashBuffer); index++ {
			if hint := &hints[index]; *hint == (prepared.SlotHints{}) {
				operation := getOperation(index)
				hashes = append(hashes, maphash.String(nameSeed, operation.Debit), maphash.String(nameSeed, operation.Credit))
				targets = append(targets, &hint[0], &hint[1])
			}
		}
		var sum uint32
		for _, hash := range hashes {
			if buckets := t.getShard(hash).buckets; len(buckets) > 0 {
				sum += buckets[int(hash)&(len(buckets)-1)]
			}
		}
		runtime.KeepAlive(sum)
		for hashIndex, hash := range hashes {
			if slot, found := t.getShard(hash).findSlot(uint32(hash), func(int) bool { return true }); found {
				*targets[hashIndex] = uint32(slot + 1)
			}
		}
	}
}

// prefetchAccounts reads the records and balances of up to prefetchOperations hints, so that the cache misses overlap.
func (w *workspace) prefetchAccounts(hints []prepared.SlotHints) {
	var recordBuffer [2 * prefetchOperations][]byte
	var sum byte
	records, committedCount := recordBuffer[:0], w.names.list.getCount()
	for index := range hints {
		for _, hint := range hints[index] {
			if slot := int(hint) - 1; slot >= 0 && slot < committedCount {
				records = append(records, w.names.list.getRecord(slot))
				sum += w.balances.levels[0][slot*balanceBytes]
			}
		}
	}
	for _, record := range records {
		sum += record[0]
	}
	runtime.KeepAlive(sum)
}

// prefetchNodes reads both cache lines of each of nodes in level.
func prefetchNodes(level []byte, nodes []uint32) {
	var sum byte
	for _, node := range nodes {
		if start := int(node) * nodeBytes; start+nodeBytes <= len(level) {
			sum += level[start] + level[start+nodeBytes-1]
		}
	}
	runtime.KeepAlive(sum)
}
