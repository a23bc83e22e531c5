package ledger

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// ListAccounts returns up to limit open accounts whose names start with prefix and sort after
// after, in byte order, all at one height. It reads frozen pages, so that neither the first sort nor
// a long scan of closed accounts delays Commit.
func (l *Ledger) ListAccounts(prefix, after string, limit int) (accounts []Account, height uint64) {
	l.order.mutex.Lock()
	l.mutex.Lock()
	names, balances, height := l.names.freeze(), &balancePages{pages: l.balances.freeze()}, l.state.height
	l.mutex.Unlock()
	slots := l.order.addNewSlots(names)
	l.order.mutex.Unlock()

	start := sort.Search(len(slots), func(index int) bool {
		name := names.getName(int(slots[index]))
		return string(name) >= prefix && string(name) > after
	})
	for _, slot := range slots[start:] {
		if len(accounts) >= limit || !bytes.HasPrefix(names.getName(int(slot)), []byte(prefix)) {
			break
		}
		if account, isOpen := readAccount(names, balances, int(slot)); isOpen {
			accounts = append(accounts, account)
		}
	}
	return accounts, height
}

// nameOrder is the slots sorted by name. Readers build it on demand. A slot's name never changes, so
// it stays valid when a snapshot is installed.
type nameOrder struct {
	mutex sync.Mutex
	slots []uint32
}

// addNewSlots adds the new slots of names and returns all. It never modifies an earlier result.
func (o *nameOrder) addNewSlots(names nameList) []uint32 {
	added := make([]uint32, names.getCount()-len(o.slots))
	if len(added) == 0 {
		return o.slots
	}
	for index := range added {
		added[index] = uint32(len(o.slots) + index)
	}
	compareNames := func(a, b uint32) int { return bytes.Compare(names.getName(int(a)), names.getName(int(b))) }
	slices.SortFunc(added, compareNames)
	merged, rest := make([]uint32, 0, names.getCount()), o.slots
	for _, slot := range added {
		count, _ := slices.BinarySearchFunc(rest, slot, compareNames)
		merged, rest = append(append(merged, rest[:count]...), slot), rest[count:]
	}
	o.slots = append(merged, rest...)
	return o.slots
}
