package ledger

import (
	"encoding/binary"
	"slices"
)

const pageAccounts = 512

// balancePages holds the committed balances. Its pages are copied on the first write after a
// freeze, so that a checkpoint or snapshot reads one height while later blocks commit.
type balancePages struct {
	pages    [][]byte
	isShared []bool
}

func (p *balancePages) getBalance(slot int) int64 {
	return decodeBalance(p.pages[slot/pageAccounts][slot%pageAccounts*balanceBytes:])
}

// setBalance sets an existing slot, or appends the next one.
func (p *balancePages) setBalance(slot int, balance int64) {
	page, offset := slot/pageAccounts, slot%pageAccounts*balanceBytes
	if page == len(p.pages) {
		p.pages, p.isShared = append(p.pages, nil), append(p.isShared, false)
	}
	if p.isShared[page] {
		p.pages[page], p.isShared[page] = slices.Clone(p.pages[page]), false
	}
	if offset == len(p.pages[page]) {
		p.pages[page] = append(p.pages[page], make([]byte, balanceBytes)...)
	}
	binary.BigEndian.PutUint64(p.pages[page][offset:], uint64(balance))
}

// appendEncoded copies balances after the last page, which must be full.
func (p *balancePages) appendEncoded(balances []byte) {
	for page := range slices.Chunk(balances, pageAccounts*balanceBytes) {
		p.pages, p.isShared = append(p.pages, slices.Clone(page)), append(p.isShared, false)
	}
}

// freeze returns the present pages, which never change afterwards.
func (p *balancePages) freeze() [][]byte {
	for page := range p.isShared {
		p.isShared[page] = true
	}
	return slices.Clone(p.pages)
}
