package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// restoreDescendants fetches and stores up to one extent from the start of gap, whose last block no peer supplies. It
// returns the number of blocks stored. No child vouches for these blocks, so their certificates must: they have to be
// of the latest epoch, whose keys are not retired, and to descend from the kept block of every resolved fork.
func (s *Service) restoreDescendants(ctx context.Context, blocks *store.Store, gap store.Gap) int {
	epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
	if err != nil || gap.First < epochs.GetLatest().StartHeight || blocks.GetEpochHeight() < gap.Last ||
		gap.First <= s.config.GetResolvedForkHeight() {
		return 0
	}
	parent, err := blocks.ReadHeader(gap.First - 1)
	if err != nil {
		return 0
	}
	var fetched []store.StoredBlock
	// A peer answers downward from the requested height, so count adapts to the blocks that it has and to their size.
	for count, byteCount := uint64(1), 0; count > 0 && byteCount < maxExtentBytes && ctx.Err() == nil; {
		count = min(count, gap.Last-parent.Height, maxResponseBlocks, uint64(store.MaxRestoredBlocks-len(fetched)))
		if count == 0 {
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
	}
	if len(fetched) == 0 {
		return 0
	}
	if err := blocks.RestoreBlocks(gap.First, fetched); err != nil {
		s.config.Logger.Error("cannot store blocks from peers", "height", gap.First, "error", err)
		return 0
	}
	return len(fetched)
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
