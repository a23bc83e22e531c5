package fork

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// ErrAbandonedBranch means that a block is not on the branch that the members have kept after a fork.
var ErrAbandonedBranch = errors.New("it is not on the canonical branch of a fork")

// BuildRestartRecord returns the record that ends the incarnation previousID and keeps the last block of blockLog. It
// lists that block's stored ancestors above commonHeight, and the blocks above it that announce an epoch.
func BuildRestartRecord(
	blockLog *blocklog.Store, previousID chain.Hash, commonHeight uint64,
) (*chain.RestartRecord, error) {
	_, tipHeight := blockLog.GetRange()
	if tipHeight <= commonHeight {
		return nil, fmt.Errorf("common height %d must be below this node's height %d", commonHeight, tipHeight)
	}
	tip, err := blockLog.ReadCertificate(tipHeight)
	if err != nil {
		return nil, fmt.Errorf("read the certificate of block %d: %w", tipHeight, err)
	}
	hashes := map[uint64]chain.Hash{tipHeight: tip.BlockHash}
	for _, change := range blockLog.ListEpochChanges(0) {
		if header := change.Commit.Header; commonHeight < header.Height && header.Height < tipHeight {
			hashes[header.Height] = header.ComputeHash()
		}
	}
	// Blocks below a gap may be of another branch, so the list follows parent hashes only.
	for height := tipHeight; height-1 > commonHeight && len(hashes) < chain.MaxKeptBlocks; height-- {
		header, err := blockLog.ReadHeader(height)
		if err != nil || header.ComputeHash() != hashes[height] {
			break
		}
		hashes[height-1] = header.ParentHash
	}
	record := &chain.RestartRecord{Previous: previousID, CommonHeight: commonHeight}
	for _, height := range slices.Sorted(maps.Keys(hashes)) {
		record.KeptBlocks = append(record.KeptBlocks, chain.KeptBlock{Height: height, Hash: hashes[height]})
	}
	return record, nil
}

// CheckKeptBranch returns ErrAbandonedBranch if a restart record of genesis has invalidated the last certificate of a
// contiguous range of blockLog. The other blocks of a range are ancestors of its last one.
func CheckKeptBranch(blockLog *blocklog.Store, genesis *chain.Genesis, verifier chain.Verifier) error {
	if len(genesis.Restarts) == 0 {
		return nil
	}
	epochs, err := blockLog.BuildEpochHistory(genesis)
	if err != nil {
		return err
	}
	_, tipHeight := blockLog.GetRange()
	heights := []uint64{tipHeight}
	for _, gap := range blockLog.ListGaps() {
		heights = append(heights, gap.First-1)
	}
	for _, height := range heights {
		certificate, err := blockLog.ReadCertificate(height)
		if err == nil && certificate.Ancestry != nil {
			certificate = certificate.Ancestry.Descendant.Certificate
		}
		if err == nil && certificate.Verify(epochs.GetIncarnation(), epochs.GetAt(certificate.Height), verifier) != nil {
			return fmt.Errorf(`stored block %d: %w; run "wickerline fork apply"`, height, ErrAbandonedBranch)
		}
	}
	return nil
}

// NeedsSnapshot reports whether a restart record omits a kept block above tipHeight, whose certificate then does not
// verify. Catch-up cannot pass that height.
func NeedsSnapshot(incarnation chain.Incarnation, tipHeight uint64) bool {
	for _, record := range incarnation.Restarts {
		previousHeight := max(tipHeight, record.CommonHeight)
		for _, block := range record.KeptBlocks {
			if block.Height > previousHeight+1 && previousHeight < incarnation.GetKeptHeight() {
				return true
			}
			previousHeight = max(previousHeight, block.Height)
		}
	}
	return false
}
