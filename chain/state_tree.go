package chain

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// The kinds of node in the proof of a key range.
const (
	ProofHash     = 0 // A subtree outside the range, by its hash.
	ProofInterior = 1
	ProofLeaf     = 2
)

// maxStateTreeDepth is the number of bits at which keys of 255 bytes can differ.
const maxStateTreeDepth = 9 * 255

// StateEntry is a key and its value in one of the ledger's ordered trees.
type StateEntry struct {
	Key, Value string
}

// HashStateLeaf returns the hash of a leaf with the concatenated entries.
func HashStateLeaf(entries []byte) Hash { return ComputeHash("\x02", entries) }

// AppendStateEntries decodes concatenated entries, whose keys must ascend from those in entries.
func AppendStateEntries(entries []StateEntry, data []byte) ([]StateEntry, error) {
	r := codec.NewReader(data)
	for r.CountRemainingBytes() > 0 && r.GetError() == nil {
		entry := StateEntry{r.ReadString8(), r.ReadString16()}
		if len(entries) > 0 && entry.Key <= entries[len(entries)-1].Key {
			r.Fail("key %q does not follow the previous one", entry.Key)
		}
		entries = append(entries, entry)
	}
	return entries, r.GetError()
}

// rangeProof is a part of an ordered tree: consecutive entries, and the root that they lead to.
type rangeProof struct {
	root    Hash
	entries []StateEntry
	// hasEarlier and hasLater say that the tree has further entries on that side.
	hasEarlier, hasLater bool
}

func readRangeProof(r *codec.Reader) *rangeProof {
	p := new(rangeProof)
	p.root = p.readNode(r, 0)
	return p
}

func (p *rangeProof) readNode(r *codec.Reader, depth int) Hash {
	switch kind := r.ReadUint8(); {
	case r.GetError() != nil:
	case kind == ProofHash:
		p.hasEarlier, p.hasLater = p.hasEarlier || len(p.entries) == 0, len(p.entries) > 0
		return ReadHash(r)
	case kind == ProofInterior && depth < maxStateTreeDepth:
		return HashInterior(p.readNode(r, depth+1), p.readNode(r, depth+1))
	case kind == ProofLeaf && !p.hasLater:
		data := r.ReadBytes32()
		var err error
		if p.entries, err = AppendStateEntries(p.entries, data); err != nil {
			r.Fail("leaf: %v", err)
		}
		return HashStateLeaf(data)
	default:
		r.Fail("node of kind %d is not allowed at depth %d after %d entries", kind, depth, len(p.entries))
	}
	return Hash{}
}

// listFrom returns the entries with keys from start and below end. The tree has no others between
// start and the last of them and, if isComplete, none after it either.
func (p *rangeProof) listFrom(start, end string) (entries []StateEntry, isComplete bool, err error) {
	if p.hasEarlier && (len(p.entries) == 0 || p.entries[0].Key > start) {
		return nil, false, fmt.Errorf("it omits the entries from key %q", start)
	}
	for _, entry := range p.entries {
		if entry.Key >= end {
			return entries, true, nil
		}
		if entry.Key >= start {
			entries = append(entries, entry)
		}
	}
	return entries, !p.hasLater, nil
}

// listAll returns every entry of the tree with a key from start and below end.
func (p *rangeProof) listAll(start, end string) ([]StateEntry, error) {
	entries, isComplete, err := p.listFrom(start, end)
	if err == nil && !isComplete {
		err = errors.New("it omits the last entries of the range")
	}
	return entries, err
}
