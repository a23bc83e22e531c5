package proof

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	segmentVersion = 1
	// hashPrefixBytes is how much of each block's ParentHash a segment keeps.
	hashPrefixBytes = 8
	// minExcerptBytes is a lower bound: the hashes of one header.
	minExcerptBytes = 7 * len(chain.Hash{})
)

// Segment is one firm's history in consecutive blocks. It proves each operation, but not that it omits none.
type Segment struct {
	Firm        string
	FirstHeight uint64
	// Excerpts are those of the blocks that concern Firm, of block 1, and of the last block, in order.
	Excerpts []*Excerpt
	// parentPrefixes has the start of each block's ParentHash.
	parentPrefixes []uint64
}

// GetLastHeight returns the height of the last block.
func (s *Segment) GetLastHeight() uint64 { return s.FirstHeight + uint64(len(s.parentPrefixes)) - 1 }

// HasParent reports whether the block at height, which must be in the segment, is a child of parentHash.
func (s *Segment) HasParent(height uint64, parentHash chain.Hash) bool {
	return s.parentPrefixes[height-s.FirstHeight] == binary.BigEndian.Uint64(parentHash[:])
}

// ReadSegment decodes a Segment.
func ReadSegment(r *codec.Reader) *Segment {
	r.ReadVersion("history segment", segmentVersion)
	s := &Segment{Firm: r.ReadString8(), FirstHeight: r.ReadUint64()}
	s.parentPrefixes = codec.ReadList(r, hashPrefixBytes, (*codec.Reader).ReadUint64)
	s.Excerpts = codec.ReadList(r, minExcerptBytes, ReadExcerpt)
	if r.GetError() != nil {
		return s
	}
	previousHeight := s.FirstHeight - 1
	for _, excerpt := range s.Excerpts {
		if excerpt.Commit.Header.Height <= previousHeight {
			r.Fail("history segment has block %d after block %d", excerpt.Commit.Header.Height, previousHeight)
		}
		previousHeight = excerpt.Commit.Header.Height
	}
	if len(s.Excerpts) == 0 || previousHeight != s.GetLastHeight() {
		r.Fail("history segment does not end with its last block %d", s.GetLastHeight())
	}
	return s
}

// SegmentBuilder encodes a Segment of Firm.
type SegmentBuilder struct {
	Firm string

	parentPrefixes []byte
	excerpts       codec.Writer
	excerptCount   uint32
	lastBlock      *chain.CommittedBlock
	hasLastExcerpt bool
}

// AddBlock adds the block that follows the last one, with the firm's result of ListMemberOperations.
func (b *SegmentBuilder) AddBlock(block *chain.CommittedBlock, indexes []int) {
	b.parentPrefixes = append(b.parentPrefixes, block.Header.ParentHash[:hashPrefixBytes]...)
	b.lastBlock, b.hasLastExcerpt = block, false
	if len(indexes) > 0 || block.Header.Height == 1 {
		b.addExcerpt(indexes)
	}
}

func (b *SegmentBuilder) addExcerpt(indexes []int) {
	BuildExcerpt(b.lastBlock, indexes, false).EncodeTo(&b.excerpts)
	b.excerptCount++
	b.hasLastExcerpt = true
}

// CountBytes returns about the size of the encoding, and 0 before the first block.
func (b *SegmentBuilder) CountBytes() int { return len(b.parentPrefixes) + len(b.excerpts.Buffer) }

// GetRange returns the first height and the last header. The builder must have a block.
func (b *SegmentBuilder) GetRange() (firstHeight uint64, last *chain.Header) {
	last = b.lastBlock.Header
	return last.Height + 1 - uint64(len(b.parentPrefixes)/hashPrefixBytes), last
}

// EncodeTo appends the segment. The builder must have a block.
func (b *SegmentBuilder) EncodeTo(w *codec.Writer) {
	if !b.hasLastExcerpt {
		b.addExcerpt(nil)
	}
	firstHeight, _ := b.GetRange()
	w.PutUint8(segmentVersion)
	w.PutString8(b.Firm)
	w.PutUint64(firstHeight)
	w.PutUint32(uint32(len(b.parentPrefixes) / hashPrefixBytes))
	w.Buffer = append(w.Buffer, b.parentPrefixes...)
	w.PutUint32(b.excerptCount)
	w.Buffer = append(w.Buffer, b.excerpts.Buffer...)
}

// ListMemberOperations returns, for each member in isListed, the sorted indexes of the operations that have an entry of
// it and, whatever their result, of those that it has signed or in which it pays a leg. Its cost does not depend on the
// number of members.
func ListMemberOperations(block *chain.CommittedBlock, isListed map[string]bool) map[string][]int {
	indexesByMember := map[string][]int{}
	index := 0
	addMember := func(member string) {
		if !isListed[member] {
			return
		}
		if indexes := indexesByMember[member]; len(indexes) == 0 || indexes[len(indexes)-1] != index {
			indexesByMember[member] = append(indexes, index)
		}
	}
	addParties := func(terms chain.Terms) {
		if block.Results[index].IsApplied() {
			addMember(chain.GetAccountFirm(terms.Debit))
			addMember(chain.GetAccountFirm(terms.Credit))
		}
	}
	for _, batch := range block.Batches {
		for offset := range batch.Operations {
			operation := &batch.Operations[offset]
			addMember(batch.Signer)
			addParties(operation.GetTerms())
			for _, leg := range operation.ListLegs() {
				addMember(leg.GetPayer())
				addParties(leg.GetTerms())
			}
			index++
		}
	}
	return indexesByMember
}
