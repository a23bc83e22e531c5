package repair

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// listKnownHashes returns the block hashes, by height, that the stored epoch changes and the resolved forks state.
func (s *Service) listKnownHashes(blocks *store.Store) map[uint64]chain.Hash {
	hashes := map[uint64]chain.Hash{}
	for _, change := range blocks.ListEpochChanges(0) {
		header := change.Commit.Header
		hashes[header.Height-1] = header.ParentHash
		hashes[header.Height] = header.ComputeHash()
	}
	maps.Copy(hashes, s.config.GetKeptBlocks())
	return hashes
}

// restoreThroughKnownHash fetches and stores up to one extent of the blocks of gap through the lowest one whose hash is
// known. It returns the number of blocks stored.
func (s *Service) restoreThroughKnownHash(ctx context.Context, blocks *store.Store, gap store.Gap) int {
	var child *chain.Header
	for height, hash := range s.listKnownHashes(blocks) {
		if gap.Contains(height) && (child == nil || height < child.Height) {
			child = &chain.Header{Height: height + 1, ParentHash: hash}
		}
	}
	if child == nil {
		return 0
	}
	// Earlier calls may have stored the blocks directly below child.
	lowestStored := gap.First + uint64(sort.Search(int(child.Height-gap.First), func(offset int) bool {
		_, err := blocks.ReadStored(gap.First + uint64(offset))
		return err == nil
	}))
	if header, err := blocks.ReadHeader(lowestStored); err == nil {
		child = header
	}
	return s.restoreAncestors(ctx, blocks, child, gap.First, math.MinInt64)
}

// hasCurrentSigners reports whether the validators at height have the keys and stakes of the latest epoch. Otherwise
// retired keys could certify any block there.
func hasCurrentSigners(epochs *chain.EpochHistory, height uint64) bool {
	epoch := epochs.GetAt(height)
	return epoch != nil && slices.EqualFunc(epoch.Validators, epochs.GetLatest().Validators,
		func(a, b chain.Validator) bool { return a.ConsensusKey == b.ConsensusKey && a.Stake == b.Stake })
}

// restoreDescendants fetches and stores up to one extent from the start of gap, whose last block cannot be obtained. It
// returns the number of blocks stored. No stored child vouches for these blocks, so the highest needs a certificate of
// current signers. The blocks between an epoch change and the start of its epoch are thus proved by a later one.
func (s *Service) restoreDescendants(ctx context.Context, blocks *store.Store, gap store.Gap) int {
	epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
	if err != nil || blocks.GetEpochHeight() < gap.Last {
		return 0
	}
	for keptHeight := range s.config.GetKeptBlocks() {
		if gap.First <= keptHeight { // An abandoned branch has valid certificates, and may start below keptHeight.
			return 0
		}
	}
	parent, err := blocks.ReadHeader(gap.First - 1)
	if err != nil {
		return 0
	}
	var fetched []store.StoredBlock
	provenCount := 0
	// A peer answers downward from the requested height, so count adapts to the blocks that it has and to their size.
	for count, byteCount := uint64(1), 0; (byteCount < maxExtentBytes || provenCount == 0) && ctx.Err() == nil; {
		count = min(count, gap.Last-parent.Height, maxResponseBlocks, uint64(store.MaxRestoredBlocks-len(fetched)))
		nextHeight := gap.First + uint64(provenCount)
		isProvable := hasCurrentSigners(epochs, nextHeight) || hasCurrentSigners(epochs, nextHeight+chain.MaxPipelineDepth)
		if count == 0 || !isProvable || len(fetched)-provenCount > chain.MaxPipelineDepth {
			break
		}
		descendants, highest := s.fetcher.fetchDescendants(ctx, parent, int(count), epochs)
		if len(descendants) == 0 {
			count /= 2
			continue
		}
		for _, block := range descendants {
			byteCount += block.CountBytes()
		}
		fetched, parent, count = append(fetched, descendants...), highest, 2*count
		if hasCurrentSigners(epochs, highest.Height) {
			provenCount = len(fetched)
		}
	}
	if child := findChild(blocks, gap.Last); parent.Height == gap.Last && child != nil &&
		child.ParentHash != parent.ComputeHash() {
		s.config.Logger.Error("the peers' blocks do not lead to the stored ones", "height", gap.Last)
		return 0
	}
	if provenCount == 0 {
		return 0
	}
	if err := blocks.RestoreBlocks(gap.First, fetched[:provenCount]); err != nil {
		s.config.Logger.Error("cannot store blocks from peers", "height", gap.First, "error", err)
		return 0
	}
	return provenCount
}

// fetchDescendants returns the count verified blocks above parent, lowest first, and the header of the highest. It
// returns none if a peer's answer has fewer.
func (f *fetcher) fetchDescendants(
	ctx context.Context, parent *chain.Header, count int, epochs *chain.EpochHistory,
) (descendants []store.StoredBlock, highest *chain.Header) {
	query := request{parent.Height + uint64(count), uint16(count)}
	descendants = f.fetchBlocks(ctx, query, func(received []store.StoredBlock) (err error) {
		highest, err = f.verifyDescendants(received, query, parent, epochs)
		return err
	})
	if len(descendants) < count {
		return nil, nil
	}
	slices.Reverse(descendants)
	return descendants, highest
}

// verifyDescendants checks the answer to query, which is not empty, and returns the header of its first block.
func (f *fetcher) verifyDescendants(
	received []store.StoredBlock, query request, parent *chain.Header, epochs *chain.EpochHistory,
) (*chain.Header, error) {
	highest, err := received[0].Verify(f.config.ChainID, nil, epochs, f.config.Verifier)
	if err != nil {
		return nil, err
	}
	lowest, err := f.verifyAncestors(received[1:], highest, epochs)
	switch {
	case err != nil:
		return nil, err
	case highest.Height != query.height:
		return nil, fmt.Errorf("block has height %d; expected %d", highest.Height, query.height)
	case len(received) == int(query.count) && lowest.ParentHash != parent.ComputeHash():
		return nil, fmt.Errorf("block %d is not the child of block %d", lowest.Height, parent.Height)
	}
	return highest, nil
}
