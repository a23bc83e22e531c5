package store

import (
	"bytes"
	"iter"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// commitRecordPrefix starts the commit record of every height below 2^40.
var commitRecordPrefix = []byte{recordCommit, 0, 0, 0}

// FindUncheckedCommits yields, by height, whatever has the form of a commit of heights in the segments, also in invalid
// frames. No checksum covers the certificates and results, so the caller must verify each block.
func FindUncheckedCommits(s *Store, heights Gap) iter.Seq2[uint64, StoredBlock] {
	return func(yield func(uint64, StoredBlock) bool) {
		s.mutex.Lock()
		segments := s.segments
		s.mutex.Unlock()
		for index, firstHeight := range segments {
			// The segment after an invalid last frame starts at the first height of that frame.
			if firstHeight > heights.Last || index+1 < len(segments) && segments[index+1] < heights.First {
				continue
			}
			data, err := disk.ReadFile(s.fs, getSegmentPath(firstHeight))
			if err != nil {
				continue
			}
			for offset := bytes.Index(data, commitRecordPrefix); offset >= 0; offset = bytes.Index(data, commitRecordPrefix) {
				data = data[offset+1:]
				commit, isCommit := decodeUncheckedCommit(data, heights)
				if !isCommit {
					continue
				}
				block, err := commit.block.readBody(s.fs)
				if err == nil && !yield(commit.height, StoredBlock{block, commit.certificate, commit.results}) {
					return
				}
			}
		}
	}
}

// RecoverLastCommits appends the commits of an invalid last frame that continue the log and pass verification.
// Nothing may have been appended since Open.
func RecoverLastCommits(s *Store, genesis *chain.Genesis, verifier chain.Verifier) error {
	epochs, err := s.BuildEpochHistory(genesis)
	if err != nil {
		return err
	}
	_, storedHeight := s.GetRange()
	parent, _ := s.ReadHeader(storedHeight)
	if parent == nil {
		return nil
	}
	for _, stored := range FindUncheckedCommits(s, Gap{First: storedHeight + 1, Last: storedHeight + MaxRestoredBlocks}) {
		header, err := stored.Verify(s.chainID, nil, epochs, verifier)
		if err != nil || header.ParentHash != parent.ComputeHash() {
			continue
		}
		block, err := stored.Decode()
		if err != nil {
			return err
		}
		s.AppendCommit(block, nil) // An epoch change was synced before its commit.
		parent = header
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
