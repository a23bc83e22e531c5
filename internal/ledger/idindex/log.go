package idindex

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const encodedSegmentBytes = 8 + 4 + 8 + 8 + len(chain.Hash{})

// Segment describes the records of consecutive blocks.
type Segment struct {
	First       uint64 // The ordinal of its first record among all records since genesis.
	Count       int
	FirstTimeMs int64 // The block times of the first and last record.
	LastTimeMs  int64
	Digest      chain.Hash // ComputeSegmentDigest of its records.
}

func (s Segment) getEnd() uint64 { return s.First + uint64(s.Count) }

// EncodeTo appends the segment.
func (s Segment) EncodeTo(w *codec.Writer) {
	w.PutUint64(s.First)
	w.PutUint32(uint32(s.Count))
	w.PutInt64(s.FirstTimeMs)
	w.PutInt64(s.LastTimeMs)
	s.Digest.EncodeTo(w)
}

func readSegment(r *codec.Reader) Segment {
	return Segment{r.ReadUint64(), int(r.ReadUint32()), r.ReadInt64(), r.ReadInt64(), chain.ReadHash(r)}
}

// ComputeSegmentDigest returns the hash chain over records.
func ComputeSegmentDigest(records []byte) chain.Hash { return extendDigest(chain.Hash{}, records) }

// extendDigest adds one link per renewal, and one per sequence of other records of one block.
func extendDigest(digest chain.Hash, records []byte) chain.Hash {
	for len(records) >= RecordBytes {
		end := RecordBytes
		for end+RecordBytes <= len(records) && decodeHeight(records[end:]) == decodeHeight(records) &&
			!isRenewal(records) && !isRenewal(records[end:]) {
			end += RecordBytes
		}
		digest, records = chain.ComputeHash(tagSegment, digest[:], records[:end]), records[end:]
	}
	return digest
}

// Log is the immutable description of all live records. The zero value is the empty log.
type Log struct {
	Sealed []Segment
	Active Segment

	sealedDigest chain.Hash
	// If isChained, sealedDigest covers a hash chain over Sealed that starts at firstLink and ends at lastLink. A segment
	// then costs one hash when it is sealed and one when it expires. Both links are zero while Sealed is empty.
	isChained           bool
	firstLink, lastLink chain.Hash
	// arrayEnd is the end of the last segment in the array of Sealed, which logs of several branches share.
	arrayEnd *atomic.Uint64
}

// Limits are the rules of Log.Advance. Every validator must apply the same.
type Limits struct {
	// The active segment is sealed once it has SegmentRecords records or is SegmentSpanMs old.
	SegmentRecords int
	SegmentSpanMs  int64
	// A sealed segment expires once its last record is older than ExpiryTimeMs, unless it has one of the last
	// RetainedCount records.
	ExpiryTimeMs  int64
	RetainedCount uint64
	// IsChained selects the digest of protocol 5 for the sealed segments. It never changes back.
	IsChained bool
}

// Advance returns the log at the start of a block with timeMs.
func (l Log) Advance(timeMs int64, limits Limits) Log {
	isSealing := l.Active.Count >= limits.SegmentRecords ||
		l.Active.Count > 0 && timeMs-l.Active.FirstTimeMs >= limits.SegmentSpanMs
	isChanged := isSealing || limits.IsChained != l.isChained
	if limits.IsChained && !l.isChained {
		l.isChained = true
		l.lastLink = extendLink(l.firstLink, l.Sealed)
	}
	if isSealing {
		l.sealActive()
	}
	expiredCount := 0
	for expiredCount < len(l.Sealed) && l.Sealed[expiredCount].LastTimeMs < limits.ExpiryTimeMs &&
		l.Sealed[expiredCount].getEnd()+limits.RetainedCount <= l.GetEnd() {
		expiredCount++
	}
	if isChanged || expiredCount > 0 {
		l.dropSealed(expiredCount)
	}
	return l
}

func (l *Log) sealActive() {
	if l.arrayEnd == nil || !l.arrayEnd.CompareAndSwap(l.Active.First, l.Active.getEnd()) {
		l.Sealed, l.arrayEnd = slices.Clip(l.Sealed), new(atomic.Uint64) // Another branch has used the next element.
		l.arrayEnd.Store(l.Active.getEnd())
	}
	l.Sealed, l.Active = append(l.Sealed, l.Active), Segment{First: l.Active.getEnd()}
	if l.isChained {
		l.lastLink = extendLink(l.lastLink, l.Sealed[len(l.Sealed)-1:])
	}
}

// dropSealed removes the oldest count segments, and sets sealedDigest.
func (l *Log) dropSealed(count int) {
	dropped := l.Sealed[:count]
	switch l.Sealed = l.Sealed[count:]; {
	case len(l.Sealed) == 0:
		l.sealedDigest, l.firstLink, l.lastLink = chain.Hash{}, chain.Hash{}, chain.Hash{}
	case l.isChained:
		l.firstLink = extendLink(l.firstLink, dropped)
		l.sealedDigest = chain.ComputeHash(tagRange, l.firstLink[:], l.lastLink[:])
	default:
		w := &codec.Writer{Buffer: make([]byte, 0, 4+len(l.Sealed)*encodedSegmentBytes)}
		codec.PutList(w, l.Sealed)
		l.sealedDigest = chain.ComputeHash(tagSealed, w.Buffer)
	}
}

func extendLink(link chain.Hash, segments []Segment) chain.Hash {
	for _, segment := range segments {
		link = chain.ComputeHash(tagLink, link[:], codec.Encode(segment))
	}
	return link
}

// Append returns the log with the records of one block.
func (l Log) Append(timeMs int64, block *Table) Log {
	if block.GetCount() > 0 {
		if l.Active.Count == 0 {
			l.Active.FirstTimeMs = timeMs
		}
		l.Active.Count += block.GetCount()
		l.Active.LastTimeMs, l.Active.Digest = timeMs, extendDigest(l.Active.Digest, block.data)
	}
	return l
}

// GetFirstLive returns the ordinal of the oldest record that has not expired.
func (l Log) GetFirstLive() uint64 {
	if len(l.Sealed) > 0 {
		return l.Sealed[0].First
	}
	return l.Active.First
}

// GetEnd returns the ordinal of the next record.
func (l Log) GetEnd() uint64 { return l.Active.getEnd() }

// findSealed returns the index of the sealed segment that holds ordinal, which must be live.
func (l Log) findSealed(ordinal uint64) int {
	return sort.Search(len(l.Sealed), func(index int) bool { return l.Sealed[index].getEnd() > ordinal })
}

// ComputeHash returns the log's contribution to the state hash.
func (l Log) ComputeHash() chain.Hash {
	return chain.ComputeHash(tagLog, l.sealedDigest[:], codec.Encode(l.Active))
}

// EncodeTo appends the log.
func (l Log) EncodeTo(w *codec.Writer) {
	codec.PutList(w, l.Sealed)
	l.Active.EncodeTo(w)
	if l.isChained && len(l.Sealed) > 0 {
		l.firstLink.EncodeTo(w)
	}
}

// ReadLog decodes a Log whose last Advance had isChained in its limits. The caller authenticates it by ComputeHash.
func ReadLog(r *codec.Reader, isChained bool) Log {
	l := Log{Sealed: codec.ReadList(r, encodedSegmentBytes, readSegment), Active: readSegment(r), isChained: isChained}
	if isChained && len(l.Sealed) > 0 {
		l.firstLink = chain.ReadHash(r)
		l.lastLink = extendLink(l.firstLink, l.Sealed)
	}
	l.dropSealed(0)
	return l
}
