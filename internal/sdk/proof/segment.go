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
	// TargetSegmentBytes ends a segment, as a file and as a response.
	TargetSegmentBytes = 1 << 20
	// minExcerptBytes is a lower bound: the hashes of one header.
	minExcerptBytes = 7 * len(chain.Hash{})
)

// Segment is one firm's history in consecutive blocks. It proves each operation, but not that it omits none.
type Segment struct {
	Firm        string
	FirstHeight uint64
	// Excerpts are those of the blocks that concern Firm, of block 1, and of the last block, in order.
	Excerpts []*Excerpt
	// ParentPrefixes has the start of each block's ParentHash.
	ParentPrefixes []uint64
}

// GetLastHeight returns the height of the last block.
func (s *Segment) GetLastHeight() uint64 { return s.FirstHeight + uint64(len(s.ParentPrefixes)) - 1 }

// HasParent reports whether the block at height, which must be in the segment, is a child of parentHash.
func (s *Segment) HasParent(height uint64, parentHash chain.Hash) bool {
	return s.ParentPrefixes[height-s.FirstHeight] == GetParentPrefix(parentHash)
}

// ReadSegment decodes a Segment.
func ReadSegment(r *codec.Reader) *Segment {
	r.ReadVersion("history segment", segmentVersion)
	s := &Segment{Firm: r.ReadString8(), FirstHeight: r.ReadUint64()}
	s.ParentPrefixes = codec.ReadList(r, hashPrefixBytes, (*codec.Reader).ReadUint64)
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

// GetParentPrefix returns the element of Segment.ParentPrefixes for the child of parentHash.
func GetParentPrefix(parentHash chain.Hash) uint64 { return binary.BigEndian.Uint64(parentHash[:]) }

// SegmentBuilder encodes a Segment of Firm.
type SegmentBuilder struct {
	Firm        string
	FirstHeight uint64
	// LastHeight is that of the last excerpt, or 0.
	LastHeight uint64

	excerpts     codec.Writer
	excerptCount uint32
}

// AddExcerpt adds the excerpt of a block above LastHeight.
func (b *SegmentBuilder) AddExcerpt(excerpt *Excerpt) {
	excerpt.EncodeTo(&b.excerpts)
	b.excerptCount++
	b.LastHeight = excerpt.Commit.Header.Height
}

// CountBytes returns about the size of the encoding, if the segment ends at lastHeight.
func (b *SegmentBuilder) CountBytes(lastHeight uint64) int {
	return int(lastHeight+1-b.FirstHeight)*hashPrefixBytes + len(b.excerpts.Buffer)
}

// AppendSegment appends the segment, which ends with the last excerpt, to buffer. parentPrefixes start at FirstHeight.
func (b *SegmentBuilder) AppendSegment(buffer []byte, parentPrefixes []uint64) []byte {
	w := &codec.Writer{Buffer: buffer}
	w.PutUint8(segmentVersion)
	w.PutString8(b.Firm)
	w.PutUint64(b.FirstHeight)
	codec.PutEach(w, parentPrefixes[:b.LastHeight+1-b.FirstHeight], w.PutUint64)
	w.PutUint32(b.excerptCount)
	return append(w.Buffer, b.excerpts.Buffer...)
}

// OmitSignatures reduces the certificate to its ballot, for storage. A server replaces that by an ancestry proof.
func (e *Excerpt) OmitSignatures() {
	e.Commit.Certificate = &chain.Certificate{Ballot: e.Commit.Certificate.Ballot}
}

// LacksSignatures reports whether OmitSignatures was called.
func (e *Excerpt) LacksSignatures() bool {
	return e.Commit.Certificate.Ancestry == nil && len(e.Commit.Certificate.Signatures) == 0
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
