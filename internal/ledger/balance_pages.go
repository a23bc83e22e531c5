package ledger

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	pageAccounts = 512
	groupPages   = groupAccounts / pageAccounts
	// pageDepth levels of the balance tree lie within one page.
	pageDepth = 3
)

// balancePage holds consecutive balances. Once isFrozen, it never changes.
type balancePage struct {
	data     []byte
	isFrozen bool

	hashOnce sync.Once
	hashes   []byte
}

// getHashes returns the nodes of a frozen page at level pageDepth of the balance tree.
func (p *balancePage) getHashes() []byte {
	p.hashOnce.Do(func() { p.hashes = buildLevels(p.data, pageDepth)[pageDepth] })
	return p.hashes
}

// balancePages holds the committed balances. A frozen page is copied on its first write, so that a
// checkpoint, a snapshot or a proof reads one height while later blocks commit.
type balancePages []*balancePage

func (p balancePages) getBalance(slot int) int64 {
	return decodeBalance(p[slot/pageAccounts].data[slot%pageAccounts*balanceBytes:])
}

// setBalance sets an existing slot, or appends the next one.
func (p *balancePages) setBalance(slot int, balance int64) {
	index, offset := slot/pageAccounts, slot%pageAccounts*balanceBytes
	if index == len(*p) {
		*p = append(*p, new(balancePage))
	}
	page := (*p)[index]
	if page.isFrozen {
		page = &balancePage{data: slices.Clone(page.data)}
		(*p)[index] = page
	}
	if offset == len(page.data) {
		page.data = append(page.data, make([]byte, balanceBytes)...)
	}
	binary.BigEndian.PutUint64(page.data[offset:], uint64(balance))
}

// appendEncoded copies balances after the last page, which must be full.
func (p *balancePages) appendEncoded(balances []byte) {
	for data := range slices.Chunk(balances, pageAccounts*balanceBytes) {
		*p = append(*p, &balancePage{data: slices.Clone(data)})
	}
}

// getGroup returns the pages of the account group with index.
func (p balancePages) getGroup(index int) balancePages {
	return p[index*groupPages : min((index+1)*groupPages, len(p))]
}

// freeze returns the present pages, which never change afterwards.
func (p balancePages) freeze() balancePages {
	for _, page := range p {
		page.isFrozen = true
	}
	return slices.Clone(p)
}

func (p balancePages) encode() []byte {
	data := make([]byte, 0, len(p)*pageAccounts*balanceBytes)
	for _, page := range p {
		data = append(data, page.data...)
	}
	return data
}
