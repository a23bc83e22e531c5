package fork

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The block log has the heights 1, 2, 5, 6, 9 and 10 when the branch of its ledger is confirmed.
func TestOnlyBlocksBetweenGapsAboveTheKeptBlockAreUnlinked(t *testing.T) {
	for keptHeight, expectedRanges := range map[uint64]HeightRanges{
		2: {{First: 5, Last: 6}}, 3: {{First: 5, Last: 6}}, 4: {{First: 5, Last: 6}}, 5: nil, 7: nil, 9: nil,
	} {
		f := componenttest.New(t, 1, 4)
		blockLog, err := store.Open(f.Disk, f.Env.ChainID, store.Options{})
		require.NoError(t, err)
		blocks := f.BuildChain(make([]*chain.Batch, 10)...)
		for index := 0; index < len(blocks); index += 4 {
			if index > 0 {
				require.NoError(t, blockLog.SkipTo(store.Skip{Height: uint64(index)}))
			}
			blockLog.AppendCommit(blocks[index], nil)
			blockLog.AppendCommit(blocks[index+1], nil)
		}
		resolution := wire.Resolution{Height: keptHeight, BlockHash: blocks[keptHeight-1].Certificate.BlockHash}
		resolution.ThroughHeight = keptHeight
		openResolver := func() *Resolver {
			log, err := Open(f.Disk, resolution)
			require.NoError(t, err)
			return newResolver(f.Env, log, blockLog)
		}
		resolver := openResolver()
		resolver.recordKeptBranch(f.View, resolution)
		require.Equal(t, expectedRanges, resolver.ListUnlinkedRanges(), "kept height %d", keptHeight)

		require.NoError(t, blockLog.SkipTo(store.Skip{Height: 20}))
		require.Equal(t, expectedRanges, openResolver().ListUnlinkedRanges(), "after a later snapshot")
		(&Detector{Resolver: resolver}).sendProbe("peer", 6)
		f.RunJobs()
		tips, _ := componenttest.ListMessages[*wire.Tip](f.TakeSent())
		require.Equal(t, expectedRanges != nil, len(tips) == 0, "probe at kept height %d", keptHeight)
		if expectedRanges != nil {
			require.NoError(t, disk.ReplaceFile(f.Disk, buildPath(8, unlinkedSuffix), []byte("damaged")))
			require.Equal(t, expectedRanges, openResolver().ListUnlinkedRanges(), "with a damaged file")
		}
	}
}
