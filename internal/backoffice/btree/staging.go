package btree

import (
	"bytes"
	"encoding/binary"

	memorytree "github.com/tidwall/btree"
)

// A commit syncs twice and rewrites the path to each changed leaf. A writer that must show its changes in milliseconds
// therefore stages them in memory, and commits those of many seconds beside the readers. See journal/decisions/clients/gateway.md.

// layer holds staged changes. A nil value deletes its key.
type layer = memorytree.BTreeG[stagedPair]

// stagedPair has the start of its key inline, which decides most comparisons without a cache miss.
type stagedPair struct {
	keyStart uint64
	change
}

func newStagedPair(p pair) stagedPair {
	var start [8]byte
	copy(start[:], p.key)
	return stagedPair{binary.BigEndian.Uint64(start[:]), change{pair: p}}
}

func isStagedPairLess(a, b stagedPair) bool {
	return a.keyStart < b.keyStart || a.keyStart == b.keyStart && bytes.Compare(a.key, b.key) < 0
}

// Stage shows batch to reads and empties it. Its changes are durable only after the next StartCommit or Commit.
func (t *Tree) Stage(batch *Batch) {
	if t.staged == nil {
		t.staged = memorytree.NewBTreeGOptions(isStagedPairLess, memorytree.Options{NoLocks: true})
	}
	var hints [256]memorytree.PathHint // Keys with the same first byte often ascend.
	for _, next := range batch.changes {
		staged := newStagedPair(next.pair)
		staged.placement = next.placement
		t.staged.SetHint(staged, &hints[staged.keyStart>>56])
	}
	t.stagedBytes += batch.byteCount + stagedPairBytes*len(batch.changes)
	clear(batch.changes)
	*batch = Batch{changes: batch.changes[:0]}
}

// stagedPairBytes estimates the memory of a staged change besides its key and value.
const stagedPairBytes = 96

// CountStagedBytes estimates the memory of the changes that were staged since the last StartCommit.
func (t *Tree) CountStagedBytes() int { return t.stagedBytes }

// StartCommit begins the commit of the staged changes. write stores them, and may run beside reads and Stage, since it
// overwrites no page that they reach. finish follows it, before any other commit, and returns its error.
func (t *Tree) StartCommit() (write func(), finish func() error) {
	committing := t.staged
	if committing == nil || t.commitErr != nil {
		return func() {}, func() error { return t.commitErr }
	}
	t.committing = committing
	t.staged = nil
	t.stagedBytes = 0
	writer := &Tree{storage: t.storage, fileState: t.fileState, cache: t.cache}
	write = func() {
		changes := make([]change, 0, committing.Len())
		committing.Scan(func(next stagedPair) bool {
			changes = append(changes, next.change)
			return true
		})
		if len(changes) > 0 {
			writer.commitErr = wrapCommitError(writer.commitChanges(changes))
		}
	}
	return write, func() error {
		if t.commitErr = writer.commitErr; t.commitErr == nil {
			t.fileState = writer.fileState
			t.committing = nil
			t.cache.removeAll()
		}
		return t.commitErr
	}
}

// scanLayers runs s on layers, newest first, and the file below them.
func (t *Tree) scanLayers(s scan, layers ...*layer) error {
	if len(layers) == 0 {
		return t.scanFile(s)
	}
	hasPrefix := false
	if layers[0] != nil {
		layers[0].Ascend(newStagedPair(pair{key: s.prefix}), func(first stagedPair) bool {
			hasPrefix = bytes.HasPrefix(first.key, s.prefix)
			return false
		})
	}
	if hasPrefix {
		return t.mergeLayer(s, layers)
	}
	return t.scanLayers(s, layers[1:]...)
}

// mergeLayer is scanLayers for a first layer that has a key with the prefix.
func (t *Tree) mergeLayer(s scan, layers []*layer) error {
	iterator := layers[0].Iter()
	defer iterator.Release()
	hasItem := iterator.Seek(newStagedPair(pair{key: s.bound}))
	if s.step < 0 && hasItem {
		hasItem = iterator.Prev()
	} else if s.step < 0 {
		hasItem = iterator.Last()
	}
	continues := true
	// visitThrough visits the layer's pairs up to and including key, or all for nil, and reports whether it has key.
	visitThrough := func(key []byte) (hasKey bool, err error) {
		for continues && err == nil && hasItem && !hasKey {
			item := iterator.Item()
			order := s.step * bytes.Compare(item.key, key)
			if key != nil && order > 0 || !bytes.HasPrefix(item.key, s.prefix) {
				break
			}
			hasKey = order == 0
			if item.value != nil {
				continues, err = s.visit(item.key, item.value)
			}
			if s.step > 0 {
				hasItem = iterator.Next()
			} else {
				hasItem = iterator.Prev()
			}
		}
		return hasKey, err
	}
	lower := s
	lower.visit = func(key, value []byte) (bool, error) {
		hasKey, err := visitThrough(key)
		if continues && err == nil && !hasKey {
			continues, err = s.visit(key, value)
		}
		return continues, err
	}
	if err := t.scanLayers(lower, layers[1:]...); err != nil {
		return err
	}
	_, err := visitThrough(nil)
	return err
}
