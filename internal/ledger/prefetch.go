package ledger

import (
	"hash/maphash"
	"runtime"

	"github.com/wickerline/wickerline/chain"
)

// prefetchOperations is the number of operations whose accounts are loaded into the CPU cache at once.
const prefetchOperations = 64

// prefetchAccounts reads what executing operations will read. Finding an account is a chain of
// dependent cache misses; taking each link for all accounts before the next lets the misses overlap.
func (w *workspace) prefetchAccounts(operations []*chain.Operation) {
	var hashBuffer [2 * prefetchOperations]uint64
	var slotBuffer [2 * prefetchOperations]int
	var recordBuffer [2 * prefetchOperations][]byte
	hashes, slots, records := hashBuffer[:0], slotBuffer[:0], recordBuffer[:0]
	for _, operation := range operations {
		hashes = append(hashes, maphash.String(nameSeed, operation.Debit), maphash.String(nameSeed, operation.Credit))
	}
	var sum uint32
	for _, hash := range hashes {
		if buckets := w.names.getShard(hash).buckets; len(buckets) > 0 {
			sum += buckets[int(hash)&(len(buckets)-1)]
		}
	}
	for _, hash := range hashes {
		if slot, found := w.names.getShard(hash).findSlot(uint32(hash), func(int) bool { return true }); found {
			slots = append(slots, slot)
		}
	}
	for _, slot := range slots {
		records = append(records, w.names.list.getRecord(slot))
		sum += uint32(w.balances.levels[0][slot*balanceBytes])
	}
	for _, record := range records {
		sum += uint32(record[0])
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
