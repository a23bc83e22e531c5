package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// ListAccounts returns up to limit open accounts whose names start with prefix and sort after
// after, in byte order, all at one height. It reads frozen pages, so that a long scan of closed
// accounts does not delay Commit.
func (l *Ledger) ListAccounts(prefix, after string, limit int) (accounts []Account, height uint64) {
	l.mutex.Lock()
	names, balances, committed := l.names.freeze(), l.balances.freeze(), l.state
	l.mutex.Unlock()
	schema, tree := newNameSchema(names.getRecord), committed.nameIndex()
	start, end := chain.GetNameRange(prefix, after)
	for slot := range tree.IterateFrom(schema.FindIndex(tree, start)) {
		if len(accounts) >= limit || schema.GetKey(slot) >= end {
			break
		}
		if account, isOpen := committed.readAccount(names, balances, int(slot)); isOpen {
			accounts = append(accounts, account)
		}
	}
	return accounts, committed.height
}

// accountRange is the first accounts of a range of names, at one height.
type accountRange struct {
	contents
	schema *statetree.Schema[uint32]
	// slots is in order of name, from firstIndex in the nameTree.
	slots      []uint32
	firstIndex int
	hasMore    bool
	// groups holds the frozen pages of each group that has one of slots.
	groups map[int]balancePages
}

// viewAccounts freezes only the groups that it needs, since Commit copies a frozen page to change it.
func (l *Ledger) viewAccounts(start, end string, limit int) *accountRange {
	l.getContents().state.nameIndex() // The first call after a start is too slow to hold the mutex.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	view := &accountRange{contents: l.contents, groups: map[int]balancePages{}}
	view.schema = newNameSchema(l.names.freeze().getRecord)
	tree := l.state.nameIndex()
	view.firstIndex = view.schema.FindIndex(tree, start)
	count := view.schema.FindIndex(tree, end) - view.firstIndex
	view.hasMore = count > limit
	for slot := range tree.IterateFrom(view.firstIndex) {
		if len(view.slots) == min(count, limit) {
			break
		}
		view.slots = append(view.slots, slot)
		if group := int(slot) / groupAccounts; view.groups[group] == nil {
			view.groups[group] = l.balances.getGroup(group).freeze()
		}
	}
	return view
}
