package idindex

import (
	"slices"
	"sort"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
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
}

// Advance returns the log at the start of a block with timeMs.
func (l Log) Advance(timeMs int64, limits Limits) Log {
	isSealing := l.Active.Count >= limits.SegmentRecords ||
		l.Active.Count > 0 && timeMs-l.Active.FirstTimeMs >= limits.SegmentSpanMs
	if isSealing {
		l.Sealed, l.Active = append(slices.Clip(l.Sealed), l.Active), Segment{First: l.Active.getEnd()}
	}
	expiredCount := 0
	for expiredCount < len(l.Sealed) && l.Sealed[expiredCount].LastTimeMs < limits.ExpiryTimeMs &&
		l.Sealed[expiredCount].getEnd()+limits.RetainedCount <= l.GetEnd() {
		expiredCount++
	}
	if isSealing || expiredCount > 0 {
		l.Sealed = l.Sealed[expiredCount:]
		l.sealedDigest = hashSegments(l.Sealed)
	}
	return l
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

func hashSegments(segments []Segment) chain.Hash {
	if len(segments) == 0 {
		return chain.Hash{}
	}
	w := &codec.Writer{Buffer: make([]byte, 0, 4+len(segments)*encodedSegmentBytes)}
	codec.PutList(w, segments)
	return chain.ComputeHash(tagSealed, w.Buffer)
}

// EncodeTo appends the log.
func (l Log) EncodeTo(w *codec.Writer) {
	codec.PutList(w, l.Sealed)
	l.Active.EncodeTo(w)
}

// ReadLog decodes a Log. The caller authenticates it by ComputeHash.
func ReadLog(r *codec.Reader) Log {
	sealed := codec.ReadList(r, encodedSegmentBytes, readSegment)
	return Log{Sealed: sealed, Active: readSegment(r), sealedDigest: hashSegments(sealed)}
}
