package repair

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// maxDescentsPerGap bounds the time that a gap with many epoch changes can delay other work.
const maxDescentsPerGap = 8

// blockReference identifies a block, or at height 0 the genesis.
type blockReference struct {
	height uint64
	hash   chain.Hash
}

// readReference returns the reference to the stored block at height.
func (s *Service) readReference(blocks *store.Store, height uint64) (blockReference, error) {
	if height == 0 {
		return blockReference{hash: s.config.ChainID}, nil
	}
	header, err := blocks.ReadHeader(height)
	if err != nil {
		return blockReference{}, err
	}
	return blockReference{height, header.ComputeHash()}, nil
}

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

// restoreWithoutChild fetches and stores up to one extent of the blocks of gap, whose last block cannot be obtained. It
// returns the number of blocks stored.
func (s *Service) restoreWithoutChild(ctx context.Context, blocks *store.Store, gap store.Gap) int {
	if count := s.restoreThroughKnownHashes(ctx, blocks, gap); count > 0 {
		return count
	}
	return s.restoreDescendants(ctx, blocks, gap)
}

// restoreThroughKnownHashes splits gap at the heights whose hash is known, and descends in the parts that have not
// failed for the longest time, until one yields blocks. It returns their number.
func (s *Service) restoreThroughKnownHashes(ctx context.Context, blocks *store.Store, gap store.Gap) int {
	hashes := s.listKnownHashes(blocks)
	var parts []store.Gap
	first := gap.First
	for _, height := range slices.Sorted(maps.Keys(hashes)) {
		if gap.Contains(height) {
			parts = append(parts, store.Gap{First: first, Last: height})
			first = height + 1
		}
	}
	slices.SortStableFunc(parts, func(a, b store.Gap) int {
		return s.descentFailedAt[a.Last].Compare(s.descentFailedAt[b.Last])
	})
	for _, part := range parts[:min(len(parts), maxDescentsPerGap)] {
		acceptsPeer := acceptAnyPeer
		if _, isKept := s.config.GetKeptBlocks()[part.Last]; isKept { // The blocks above gap may be abandoned ones.
			acceptsPeer = s.fetcher.newBranchFilter(ctx, blocks, gap.Last)
		}
		if count := s.restoreThroughHash(ctx, blocks, part, hashes[part.Last], acceptsPeer); count > 0 {
			return count
		}
		s.descentFailedAt[part.Last] = time.Now()
	}
	return 0
}

// restoreThroughHash is restoreAncestors for gap, whose last block has lastHash.
func (s *Service) restoreThroughHash(
	ctx context.Context, blocks *store.Store, gap store.Gap, lastHash chain.Hash, acceptsPeer peerFilter,
) int {
	if stored := findChild(blocks, gap.Last); stored != nil && stored.ParentHash != lastHash {
		return 0
	}
	child := &chain.Header{Height: gap.Last + 1, ParentHash: lastHash}
	// Earlier calls may have stored the blocks directly below child.
	lowestStored := gap.First + uint64(sort.Search(int(child.Height-gap.First), func(offset int) bool {
		_, err := blocks.ReadStored(gap.First + uint64(offset))
		return err == nil
	}))
	if header, err := blocks.ReadHeader(lowestStored); err == nil && lowestStored <= gap.Last {
		child = header
	}
	return s.restoreAncestors(ctx, blocks, child, gap.First, math.MinInt64, acceptsPeer)
}

// canProveBlock reports whether precommits of signers in epoch exclude any other block at their height, although
// retired keys and one third of the stake of latest may sign anything. The other signers were locked on the block, so
// the rest of epoch must be no quorum.
func canProveBlock(epoch, latest *chain.Epoch, signers chain.Bitmap) bool {
	currentStakes := make(map[chain.PublicKey]uint64, len(latest.Validators))
	for _, validator := range latest.Validators {
		currentStakes[validator.ConsensusKey] = validator.Stake
	}
	var retainedStake uint64
	for index, validator := range epoch.Validators {
		if signers.Has(index) {
			retainedStake += min(validator.Stake, currentStakes[validator.ConsensusKey])
		}
	}
	honestStake := retainedStake - min(retainedStake, latest.GetTotalStake()/3)
	return !epoch.IsQuorum(epoch.GetTotalStake() - honestStake)
}

// isProvableHeight reports whether any certificate at height satisfies canProveBlock.
func isProvableHeight(epochs *chain.EpochHistory, height uint64) bool {
	epoch := epochs.GetAt(height)
	if epoch == nil {
		return false
	}
	var signers chain.Bitmap
	for index := range epoch.Validators {
		signers.Set(index)
	}
	return canProveBlock(epoch, epochs.GetLatest(), signers)
}

// restoreDescendants fetches and stores up to one extent from the start of gap, whose last block cannot be obtained. It
// returns the number of blocks stored. No stored child vouches for these blocks, so the highest needs a certificate that
// satisfies canProveBlock. The blocks between an epoch change and the start of its epoch can be proved by a later one.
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
	parent, err := s.readReference(blocks, gap.First-1)
	if err != nil {
		return 0
	}
	var fetched []store.StoredBlock
	provenCount := 0
	acceptsPeer := s.fetcher.newBranchFilter(ctx, blocks, gap.Last)
	// A peer answers downward from the requested height, so count adapts to the blocks that it has and to their size.
	for count, byteCount := uint64(1), 0; (byteCount < maxExtentBytes || provenCount == 0) && ctx.Err() == nil; {
		count = min(count, gap.Last-parent.height, maxResponseBlocks, uint64(store.MaxRestoredBlocks-len(fetched)))
		nextHeight := gap.First + uint64(provenCount)
		isProvable := isProvableHeight(epochs, nextHeight) || isProvableHeight(epochs, nextHeight+chain.MaxPipelineDepth)
		if count == 0 || !isProvable || len(fetched)-provenCount > chain.MaxPipelineDepth {
			break
		}
		descendants, highest := s.fetcher.fetchDescendants(ctx, parent, int(count), epochs, acceptsPeer)
		if len(descendants) == 0 {
			count /= 2
			continue
		}
		for _, block := range descendants {
			byteCount += block.CountBytes()
		}
		fetched = append(fetched, descendants...)
		parent = blockReference{highest.Height, highest.ComputeHash()}
		count *= 2
		certificate, err := codec.Decode(descendants[len(descendants)-1].Certificate, chain.ReadCertificate)
		if err == nil && canProveBlock(epochs.GetAt(highest.Height), epochs.GetLatest(), certificate.Signers) {
			provenCount = len(fetched)
		}
	}
	if child := findChild(blocks, gap.Last); parent.height == gap.Last && child != nil &&
		child.ParentHash != parent.hash {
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
	ctx context.Context, parent blockReference, count int, epochs *chain.EpochHistory, acceptsPeer peerFilter,
) (descendants []store.StoredBlock, highest *chain.Header) {
	query := request{parent.height + uint64(count), uint16(count)}
	descendants = f.fetchBlocks(ctx, query, acceptsPeer, func(received []store.StoredBlock) (err error) {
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
	received []store.StoredBlock, query request, parent blockReference, epochs *chain.EpochHistory,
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
	case len(received) == int(query.count) && lowest.ParentHash != parent.hash:
		return nil, fmt.Errorf("block %d is not the child of block %d", lowest.Height, parent.height)
	}
	return highest, nil
}
