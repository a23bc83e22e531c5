package signinglog

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/wickerline/wickerline/chain"
)

// A remote signer's applied height is not in its log, which earlier releases must be able to read. It has a file in the
// format of the watermark, which is never synced either. After a power loss the floor is still a lower bound, and
// the records above it show a validator which heights may be decided.
const appliedHeightPath = Directory + "/applied-height"

// loadAppliedHeight follows replayLog. The log has the records of at most chain.MaxPipelineDepth applied heights, so a
// file that is further ahead belongs to another log.
func (s *Signer) loadAppliedHeight(chainID chain.Hash) error {
	file, err := s.fs.Open(appliedHeightPath)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	height, err := readCounter(file, chainID)
	if height <= s.contents.floor+chain.MaxPipelineDepth {
		s.contents.appliedHeight = max(s.contents.appliedHeight, appliedHeight(height))
	}
	return errors.Join(err, file.Close())
}

// storeAppliedHeight is called under syncMutex.
func (s *Signer) storeAppliedHeight() (err error) {
	s.mutex.Lock()
	chainID, height := s.contents.chainID, s.contents.appliedHeight
	s.mutex.Unlock()
	if height == s.storedAppliedHeight {
		return nil
	}
	if s.appliedHeightFile == nil {
		s.appliedHeightFile, err = s.fs.Create(appliedHeightPath)
	}
	if err == nil {
		err = writeCounter(s.appliedHeightFile, chainID, uint64(height))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", appliedHeightPath, err)
	}
	s.storedAppliedHeight = height
	return nil
}
