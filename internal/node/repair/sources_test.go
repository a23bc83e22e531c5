package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// With 16 or 120 peers and other queries in between, one rotation for all queries gives each the same peers every time.
func TestEachQueryReachesTheOnlyPeerThatHasItsBlock(t *testing.T) {
	for _, peerCount := range []int{16, 120} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			queryCount := peerCount / maxPeersPerFetch
			askedPeers := map[uint64]map[string]bool{}
			f.peers = map[string]func(*response) bool{}
			for index := range peerCount {
				name := fmt.Sprintf("peer-%d", index)
				f.peers[name] = func(answer *response) bool {
					if askedPeers[answer.height] == nil {
						askedPeers[answer.height] = map[string]bool{}
					}
					askedPeers[answer.height][name] = true
					answer.blocks = nil
					time.Sleep(time.Millisecond)
					return true
				}
			}
			for range 2 { // A peer may have obtained the block since it was asked.
				clear(askedPeers)
				for range queryCount {
					for _, child := range f.chain[1 : queryCount+1] {
						f.service.fetcher.fetchAncestors(f.t.Context(), child.Header, 1, new(chain.EpochHistory), anyPeer)
					}
				}
				require.Len(f.t, askedPeers, queryCount)
				for height, peers := range askedPeers {
					require.Equal(f.t, peerCount, len(peers), "height %d", height)
				}
			}
		})
	}
}

func TestUnreadableSectorCostsOnlyTheCommitsOfItsPageWithoutAnyPeer(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.storeFrames(2, 60, 62)
		require.NoError(f.t, f.fs.MarkUnreadable(firstSegmentPath, 16<<10))
		f.reopenStore()
		status := f.runFor(time.Minute)
		require.Positive(f.t, status.DamagedBlocks)
		require.Less(f.t, status.DamagedBlocks, 12)
		f.requireBlocks(1, 10)
		f.requireBlocks(50, 62)
	})
}
