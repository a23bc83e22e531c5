package ledger

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
)

// ListAccounts returns up to limit open accounts whose names start with prefix and sort after
// after, in byte order, all at one height.
func (l *Ledger) ListAccounts(prefix, after string, limit int) (accounts []Account, height uint64) {
	l.mutex.RLock()
	order, names := l.order, l.names.freeze()
	l.mutex.RUnlock()
	order.mutex.Lock()
	defer order.mutex.Unlock()
	order.extend(names) // The long first sort must not delay Commit.

	l.mutex.RLock()
	if l.order != order {
		l.mutex.RUnlock()
		return l.ListAccounts(prefix, after, limit) // A snapshot has replaced the accounts.
	}
	defer l.mutex.RUnlock()
	names = l.names.list
	// The accounts opened since the sort are few, and are merged in as the listing advances.
	for slot := range mergeSlots(names, prefix, after, order.slots, sortSlots(names, len(order.slots))) {
		if len(accounts) >= limit || !strings.HasPrefix(string(names.getName(slot)), prefix) {
			break
		}
		if account, isOpen := l.readAccount(slot); isOpen {
			accounts = append(accounts, account)
		}
	}
	return accounts, l.state.height
}

// nameOrder is the slots sorted by name. Readers build it on demand.
type nameOrder struct {
	mutex sync.Mutex
	slots []uint32
}

func (o *nameOrder) extend(names nameList) {
	if names.getCount() <= len(o.slots) {
		return
	}
	added := sortSlots(names, len(o.slots))
	merged, rest := make([]uint32, 0, names.getCount()), o.slots
	for _, slot := range added {
		name := names.getName(int(slot))
		count := sort.Search(len(rest), func(index int) bool { return bytes.Compare(names.getName(int(rest[index])), name) > 0 })
		merged, rest = append(append(merged, rest[:count]...), slot), rest[count:]
	}
	o.slots = append(merged, rest...)
}

// sortSlots returns the slots from firstSlot on, sorted by name.
func sortSlots(names nameList, firstSlot int) []uint32 {
	slots := make([]uint32, names.getCount()-firstSlot)
	for index := range slots {
		slots[index] = uint32(firstSlot + index)
	}
	slices.SortFunc(slots, func(a, b uint32) int { return bytes.Compare(names.getName(int(a)), names.getName(int(b))) })
	return slots
}

// mergeSlots yields the slots of two sorted lists in order, from the first name that is at least
// prefix and greater than after.
func mergeSlots(names nameList, prefix, after string, first, second []uint32) iter.Seq[int] {
	skipEarlier := func(slots []uint32) []uint32 {
		return slots[sort.Search(len(slots), func(index int) bool {
			name := names.getName(int(slots[index]))
			return string(name) >= prefix && string(name) > after
		}):]
	}
	return func(yield func(int) bool) {
		for first, second = skipEarlier(first), skipEarlier(second); len(first)+len(second) > 0; first = first[1:] {
			if len(first) == 0 || len(second) > 0 && bytes.Compare(names.getName(int(second[0])), names.getName(int(first[0]))) < 0 {
				first, second = second, first
			}
			if !yield(int(first[0])) {
				return
			}
		}
	}
}
