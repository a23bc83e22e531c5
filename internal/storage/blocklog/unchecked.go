package blocklog

import (
	"bytes"
	"iter"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// maxCutCommitBytes exceeds the blocks of any frame. It bounds the memory that imitated records can take.
const maxCutCommitBytes = 1 << 30

// commitRecordPrefix starts the commit record of every height below 2^40.
var commitRecordPrefix = []byte{recordCommit, 0, 0, 0}

// FindUncheckedCommits yields, by height, whatever has the form of a commit of heights in the segments, also in invalid
// frames, and in the extents, whatever their indexes hold. No checksum covers the certificates and results, so the
// caller must verify each block.
func FindUncheckedCommits(s *Store, heights Gap) iter.Seq2[uint64, StoredBlock] {
	return func(yield func(uint64, StoredBlock) bool) {
		s.mutex.Lock()
		extents := s.extents
		s.mutex.Unlock()
		scans := []iter.Seq2[uint64, StoredBlock]{scanSegments(s, heights, true)}
		for _, e := range extents {
			if overlap := (Gap{max(e.first, heights.First), min(e.last, heights.Last)}); overlap.First <= overlap.Last {
				scans = append(scans, scanExtent(s, e, overlap))
			}
		}
		for _, scan := range scans {
			for height, block := range scan {
				if !yield(height, block) {
					return
				}
			}
		}
	}
}

// scanExtent is FindUncheckedCommits for one extent. It locates each block by the chain ID in its header, so a damaged
// length prefix costs no later block.
func scanExtent(s *Store, e extent, heights Gap) iter.Seq2[uint64, StoredBlock] {
	const chainIDOffset = 5 // The length prefix of StoredBlock.Block and the header's version precede it.
	return func(yield func(uint64, StoredBlock) bool) {
		data, _, err := recordlog.ReadIntactPages(s.fs, e.getPath())
		if err != nil {
			return
		}
		for len(data) > chainIDOffset {
			offset := bytes.Index(data[chainIDOffset:], s.chainID[:])
			if offset < 0 {
				return
			}
			block := ReadStoredBlock(codec.NewReader(data[offset:]))
			height := chain.ReadHeader(codec.NewReader(block.Block)).Height
			if heights.Contains(height) && !yield(height, block) {
				return
			}
			data = data[offset+1:]
		}
	}
}

// scanSegments is FindUncheckedCommits for the segments. Unless acceptsUnreadablePages, it omits each segment that has
// one: a start leaves those to recoverRetainedSegments, since the error may be temporary.
func scanSegments(s *Store, heights Gap, acceptsUnreadablePages bool) iter.Seq2[uint64, StoredBlock] {
	return func(yield func(uint64, StoredBlock) bool) {
		s.mutex.Lock()
		segments := s.segments
		s.mutex.Unlock()
		for index, firstHeight := range segments {
			// The segment after an invalid last frame starts at the first height of that frame.
			if firstHeight > heights.Last || index+1 < len(segments) && segments[index+1] < heights.First {
				continue
			}
			for height, block := range scanUncheckedCommits(s.fs, firstHeight, heights, acceptsUnreadablePages) {
				if !yield(height, block) {
					return
				}
			}
		}
	}
}

// scanUncheckedCommits is scanSegments for one segment.
func scanUncheckedCommits(
	fs disk.FS, segment uint64, heights Gap, acceptsUnreadablePages bool,
) iter.Seq2[uint64, StoredBlock] {
	return func(yield func(uint64, StoredBlock) bool) {
		data, hasUnreadablePage, err := recordlog.ReadIntactPages(fs, getSegmentPath(segment))
		if err != nil || hasUnreadablePage && !acceptsUnreadablePages {
			return
		}
		for offset := bytes.Index(data, commitRecordPrefix); offset >= 0; offset = bytes.Index(data, commitRecordPrefix) {
			data = data[offset+1:]
			commit, isCommit := decodeUncheckedCommit(data, heights)
			if !isCommit {
				continue
			}
			block, err := commit.block.readBody(fs)
			if err == nil && !yield(commit.height, StoredBlock{block, commit.certificate, commit.results}) {
				return
			}
		}
	}
}

// collectUncheckedCommits reads those of a segment that has no valid commit.
func collectUncheckedCommits(fs disk.FS, segment uint64) (blocks []StoredBlock) {
	byteCount := 0
	for _, block := range scanUncheckedCommits(fs, segment, Gap{First: segment, Last: segment + MaxRestoredBlocks}, false) {
		byteCount += block.CountBytes()
		if byteCount > maxCutCommitBytes {
			break
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// takeLastCommits yields the unchecked commits above storedHeight, and releases cutCommits.
func takeLastCommits(s *Store, storedHeight uint64) iter.Seq[StoredBlock] {
	cutCommits := s.cutCommits
	s.cutCommits = nil
	if len(cutCommits) > 0 {
		return slices.Values(cutCommits)
	}
	return func(yield func(StoredBlock) bool) {
		for _, block := range scanSegments(s, Gap{First: storedHeight + 1, Last: storedHeight + MaxRestoredBlocks}, false) {
			if !yield(block) {
				return
			}
		}
	}
}

// RecoverLastCommits appends the commits of an invalid last frame that pass verification. A damaged one between them
// becomes a gap. Nothing may have been appended since Open.
func RecoverLastCommits(s *Store, genesis *chain.Genesis, verifier chain.Verifier) error {
	epochs, err := s.BuildEpochHistory(genesis)
	if err != nil {
		return err
	}
	for _, change := range s.Epochs.listChanges() { // An epoch change was synced before its commit.
		if change.Epoch.Number > epochs.GetLatest().Number {
			epochs.AppendTrusted(change.Epoch)
		}
	}
	_, storedHeight := s.GetRange()
	parent, _ := s.ReadHeader(storedHeight)
	for stored := range takeLastCommits(s, storedHeight) {
		header, err := stored.Verify(s.chainID, nil, epochs, verifier)
		if err != nil || header.Height <= storedHeight ||
			parent != nil && header.Height == storedHeight+1 && header.ParentHash != parent.ComputeHash() {
			continue
		}
		block, err := stored.Decode()
		if err == nil && header.Height > storedHeight+1 {
			err = s.SkipTo(Skip{Height: header.Height - 1})
		}
		if err != nil {
			return err
		}
		s.AppendCommit(block, nil)
		parent = header
		storedHeight = header.Height
	}
	_, err = s.Sync()
	return err
}

// decodeUncheckedCommit decodes the record whose kind precedes data, if its height is in heights.
func decodeUncheckedCommit(data []byte, heights Gap) (commit commitBody, isCommit bool) {
	r := codec.NewReader(data)
	height := r.ReadUint64()
	if !heights.Contains(height) {
		return commitBody{}, false
	}
	chain.ReadHash(r)
	commit, err := codec.Decode(r.ReadBytes32(), readCommitBody)
	return commit, err == nil && commit.height == height
}
