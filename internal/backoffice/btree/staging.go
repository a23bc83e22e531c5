package btree

import (
	"bytes"
	"maps"

	memorytree "github.com/tidwall/btree"
)

// A commit syncs twice and rewrites a page for each random key. A writer that must show its changes within milliseconds
// therefore stages them in memory, and commits those of many seconds beside the readers. See journal/gateway.md.

// layer holds staged changes. A nil value deletes its key.
type layer = memorytree.BTreeG[pair]

// Stage shows batch to reads and empties it. Its changes are durable only after the next StartCommit or Commit.
func (t *Tree) Stage(batch *Batch) {
	if t.staged == nil {
		t.staged = memorytree.NewBTreeGOptions(func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 },
			memorytree.Options{NoLocks: true})
	}
	for _, next := range batch.changes {
		t.staged.Set(next.pair)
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
	writer := &Tree{storage: t.storage, fileState: t.fileState, cache: maps.Clone(t.cache)}
	write = func() {
		changes := make([]change, 0, committing.Len())
		committing.Scan(func(next pair) bool {
			changes = append(changes, change{pair: next})
			return true
		})
		if len(changes) > 0 {
			writer.commitErr = writer.commitChanges(changes)
		}
	}
	return write, func() error {
		if t.commitErr = writer.commitErr; t.commitErr == nil {
			t.fileState = writer.fileState
			t.committing = nil
			clear(t.cache)
		}
		return t.commitErr
	}
}

// scanLayers runs s on layers, newest first, and the file below them.
func (t *Tree) scanLayers(s scan, layers ...*layer) error {
	if len(layers) == 0 {
		_, err := t.scanNode(t.header.root, &s)
		return err
	} else if layers[0] == nil {
		return t.scanLayers(s, layers[1:]...)
	}
	iterator := layers[0].Iter()
	defer iterator.Release()
	hasItem := iterator.Seek(pair{key: s.bound})
	if s.step < 0 && hasItem {
		hasItem = iterator.Prev()
	} else if s.step < 0 {
		hasItem = iterator.Last()
	}
	if !hasItem || !bytes.HasPrefix(iterator.Item().key, s.prefix) {
		return t.scanLayers(s, layers[1:]...)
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
