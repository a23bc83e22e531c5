package repair

import (
	"context"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// peerLagBlocks is the distance from the local tip of the block that is compared with a peer that lacks the tip.
const peerLagBlocks = 100

// peerFilter reports whether the answer of peer may be used.
type peerFilter func(peer string) bool

// acceptAnyPeer is the peerFilter for blocks that a hash of the local branch identifies.
func acceptAnyPeer(string) bool { return true }

// newBranchFilter returns a filter for the peers that have one of the stored blocks above height. After a fork, neither
// a certificate nor a kept block shows that a block is an ancestor of those. Each peer is compared once.
func (f *fetcher) newBranchFilter(ctx context.Context, blocks *store.Store, height uint64) peerFilter {
	_, tipHeight := blocks.GetRange()
	heights := slices.Compact([]uint64{tipHeight, tipHeight - min(tipHeight, peerLagBlocks), height + 1})
	results := map[string]bool{}
	return func(peer string) bool {
		if _, isCompared := results[peer]; !isCompared {
			results[peer] = slices.ContainsFunc(heights, func(comparedHeight uint64) bool {
				return comparedHeight > height && f.hasSameBlock(ctx, blocks, peer, comparedHeight)
			})
		}
		return results[peer]
	}
}

// hasSameBlock reports whether peer serves the header that blocks has at height.
func (f *fetcher) hasSameBlock(ctx context.Context, blocks *store.Store, peer string, height uint64) bool {
	certificate, err := blocks.ReadCertificate(height)
	if err != nil {
		return false
	}
	received := f.requestBlocks(ctx, peer, request{height, 1})
	return len(received) > 0 && chain.ReadHeader(codec.NewReader(received[0].Block)).ComputeHash() == certificate.BlockHash
}
