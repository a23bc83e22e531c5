package ledger

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// recordTree holds the records of protocol 2: provable values by key, in key order.
type recordTree = statetree.Node[statetree.Record]

// recordPartBytes is the most that a part of the recordTree holds, unless it is one leaf.
const recordPartBytes = 1 << 20

// recordWriter is the records during the execution of a block. Keys have 1 to 255 bytes, and values at
// most 65,535. It copies both, which may alias a batch.
type recordWriter struct {
	tree    *recordTree
	changes map[string]statetree.Change[statetree.Record]
}

func (w *recordWriter) get(key string) (value string, found bool) {
	if change, isChanged := w.changes[key]; isChanged {
		return change.Entry.Value, !change.IsDeleted
	}
	return statetree.FindRecord(w.tree, key)
}

// getInteger returns the integer that is the value of key, or 0.
func (w *recordWriter) getInteger(key string) int64 {
	value, _ := w.get(key)
	return chain.DecodeRecordInteger(value)
}

// addInteger adds change to the integer that is the value of key. An integer of 0 has no record.
func (w *recordWriter) addInteger(key string, change int64) {
	if sum := w.getInteger(key) + change; sum != 0 {
		w.put(key, chain.EncodeRecordInteger(sum))
	} else {
		w.delete(key)
	}
}

// countRecords returns the number of records whose keys start with prefix. It costs as much as list.
func (w *recordWriter) countRecords(prefix string) int {
	return countPrefixed(w.applyChanges(), prefix)
}

func countPrefixed(tree *recordTree, prefix string) int {
	return statetree.Records.FindIndex(tree, prefix+"\xff") - statetree.Records.FindIndex(tree, prefix)
}

func (w *recordWriter) put(key, value string) { w.addChange(key, value, false) }

func (w *recordWriter) delete(key string) { w.addChange(key, "", true) }

func (w *recordWriter) addChange(key, value string, isDeleted bool) {
	if w.changes == nil {
		w.changes = map[string]statetree.Change[statetree.Record]{}
	}
	record := statetree.Record{Key: strings.Clone(key), Value: strings.Clone(value)}
	w.changes[record.Key] = statetree.Change[statetree.Record]{Entry: record, IsDeleted: isDeleted}
}

// list returns the first limit records whose keys are at least start and below end. It hashes the
// changes so far, so a block calls it a few times, not once per operation.
func (w *recordWriter) list(start, end string, limit int) []statetree.Record {
	return statetree.Records.List(w.applyChanges(), start, end, limit)
}

func (w *recordWriter) applyChanges() *recordTree {
	if len(w.changes) == 0 {
		return w.tree
	}
	changes := slices.SortedFunc(maps.Values(w.changes), func(a, b statetree.Change[statetree.Record]) int {
		return strings.Compare(a.Entry.Key, b.Entry.Key)
	})
	w.tree, w.changes = statetree.Records.Update(w.tree, changes), nil
	return w.tree
}

// putMembers makes the records of the scheme, and of the present or former members with names, equal to rules. It
// writes only those that differ, since each is hashed.
func (w *recordWriter) putMembers(rules *governance.State, names []string) {
	outdated := map[string]string{}
	for _, kind := range chain.ListGovernedRecordKinds() {
		start, end := chain.GetSchemeRange(kind)
		for _, record := range w.list(start, end, math.MaxInt) {
			outdated[record.Key] = record.Value
		}
	}
	records := rules.ListSchemeRecords()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		for _, key := range chain.ListMemberRecordKeys(name) {
			if value, found := w.get(key); found {
				outdated[key] = value
			}
		}
		if member, found := rules.FindMember(name); found {
			records = append(records, member.ListRecords(rules.Protocol, name)...)
		}
	}
	for _, record := range records {
		if value, found := outdated[record.Key]; !found || value != record.Value {
			w.put(record.Key, record.Value)
		}
		delete(outdated, record.Key)
	}
	for key := range outdated {
		w.delete(key)
	}
}

// recordPart names a subtree of the recordTree in a manifest.
type recordPart struct {
	byteCount int
	digest    chain.Hash
}

func (p recordPart) EncodeTo(w *codec.Writer) {
	w.PutUint32(uint32(p.byteCount))
	p.digest.EncodeTo(w)
}

func readRecordPart(r *codec.Reader) recordPart {
	return recordPart{int(r.ReadUint32()), chain.ReadHash(r)}
}

func (s *state) setRecords(tree *recordTree) {
	if tree == s.records {
		return
	}
	s.records, s.roots.Records, s.recordParts = tree, tree.GetHash(), nil
	for _, subtree := range tree.AppendSubtrees(nil, recordPartBytes) {
		s.recordParts = append(s.recordParts, recordPart{subtree.GetByteCount(), subtree.GetHash()})
	}
}

// recordReader reads and proves the committed records, from any goroutine.
type recordReader struct {
	getCommitted func() contents
}

// GetRecord returns the committed value of key.
func (r recordReader) GetRecord(key string) (value string, found bool) {
	return statetree.FindRecord(r.getCommitted().state.records, key)
}

// ListRecords returns the first limit committed records whose keys are at least start and below end.
func (r recordReader) ListRecords(start, end string, limit int) []statetree.Record {
	return statetree.Records.List(r.getCommitted().state.records, start, end, limit)
}
