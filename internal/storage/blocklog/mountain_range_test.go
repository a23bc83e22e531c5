package blocklog

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const firstLeafHeight = 5

// leafChain is a block log of empty blocks, with the mountain range after each of them from firstLeafHeight.
type leafChain struct {
	*Store
	t      testing.TB
	ranges map[uint64]chain.MountainRange
	hashes map[uint64]chain.Hash
}

func openLeafChain(t testing.TB, fs disk.FS) *leafChain {
	blocks, err := Open(fs, chain.Hash{1}, Options{SegmentBytes: 64 << 10})
	require.NoError(t, err)
	return &leafChain{blocks, t, map[uint64]chain.MountainRange{}, map[uint64]chain.Hash{}}
}

// appendBlocks returns the range through lastHeight. The blocks of two branches differ.
func (c *leafChain) appendBlocks(lastHeight uint64, branch int64) chain.MountainRange {
	_, height := c.GetRange()
	for height++; height <= lastHeight; height++ {
		header := &chain.Header{
			Height: height, TimeMs: branch, ParentHash: c.hashes[height-1], DataHash: chain.ComputeDataHash(nil, nil),
		}
		c.hashes[height] = header.ComputeHash()
		if height >= firstLeafHeight {
			c.ranges[height] = c.ranges[height-1].AppendBlock(height, c.hashes[height])
		}
		ballot := chain.Ballot{Step: chain.StepPrecommit, Height: height, BlockHash: c.hashes[height]}
		c.AppendCommit(&chain.CommittedBlock{
			Block: &chain.Block{Manifest: &chain.Manifest{Header: header}}, Certificate: &chain.Certificate{Ballot: ballot},
		}, nil)
		if height%100 == 0 || height == lastHeight {
			_, err := c.Sync()
			require.NoError(c.t, err)
		}
	}
	return c.ranges[lastHeight]
}

// skipTo continues c after a snapshot of source at height.
func (c *leafChain) skipTo(source *leafChain, height uint64) {
	require.NoError(c.t, c.SkipTo(Skip{Height: height}))
	c.hashes[height] = source.hashes[height]
	c.ranges[height] = source.ranges[height]
	require.NoError(c.t, c.MountainRange.Sync(c.ranges[height], nil))
}

// repairAll does one pass of the backfill, with source as the peer unless it is nil, and returns the number of requests.
func (c *leafChain) repairAll(mountains chain.MountainRange, source *leafChain) (requestCount int) {
	for height := mountains.FirstHeight + mountains.LeafCount - 1; height >= mountains.FirstHeight; {
		status, err := c.MountainRange.RepairTile(mountains, height, nil)
		require.NoError(c.t, err)
		for isProgressing := source != nil; !status.IsComplete && isProgressing; isProgressing = status.HasChanged {
			requestCount++
			tile, err := source.MountainRange.ReadTile(mountains, status.Root)
			require.NoError(c.t, err)
			status, err = c.MountainRange.RepairTile(mountains, height, tile)
			require.NoError(c.t, err)
		}
		if start, _ := status.Root.GetLeafBounds(); status.IsComplete || !status.HasChanged {
			height = mountains.FirstHeight + start - 1
		}
	}
	return requestCount
}

func (c *leafChain) requireProofs(mountains chain.MountainRange, source *leafChain, first, last uint64) {
	c.t.Helper()
	for height := first; height <= last; height++ {
		hash, path, err := c.MountainRange.ProveBlock(mountains, height)
		require.NoError(c.t, err)
		require.Equal(c.t, source.hashes[height], hash)
		require.True(c.t, mountains.VerifyPath(height, hash, path), "height %d", height)
	}
}

func TestSyncedHashesOutlastPruningAndPowerLoss(t *testing.T) {
	fs := disk.NewMemory()
	c := openLeafChain(t, fs)
	mountains := c.appendBlocks(3000, 0)
	require.NoError(t, c.MountainRange.Sync(mountains, nil))
	require.NoError(t, c.Prune(3000))
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	reopened := openLeafChain(t, fs)
	_, err := reopened.ReadBlock(2000)
	require.ErrorIs(t, err, ErrPruned)
	reopened.requireProofs(mountains, c, firstLeafHeight, 3000)
}

func TestBlockLogRestoresUnsyncedDamagedAndDeletedHashesWithoutAPeer(t *testing.T) {
	const lastHeight = maxDerivedLeaves + 3000
	fs, random := disk.NewMemory(), rand.New(rand.NewPCG(1, 2))
	c := openLeafChain(t, fs)
	mountains := c.appendBlocks(lastHeight, 0)
	for height := uint64(firstLeafHeight); height < lastHeight; height += 37 {
		c.requireProofs(c.ranges[height], c, height, height)
	}
	for _, causeLoss := range []func(){
		func() { fs.Crash(nil) },
		func() {
			for range 200 {
				require.NoError(t, fs.FlipBit(mountainRangePath, random.Int64N(lastHeight*500)))
			}
		},
		func() { require.NoError(t, fs.Remove(mountainRangePath)) },
	} {
		causeLoss()
		reopened := openLeafChain(t, fs)
		require.Zero(t, reopened.repairAll(mountains, nil))
		reopened.requireProofs(mountains, c, firstLeafHeight, lastHeight)
	}
}

func TestPeerReplacesTheHashesOfAnotherBranchAndThoseThatASnapshotSkipped(t *testing.T) {
	source, c := openLeafChain(t, disk.NewMemory()), openLeafChain(t, disk.NewMemory())
	mountains := source.appendBlocks(10_000, 0)
	require.NoError(t, c.MountainRange.Sync(c.appendBlocks(1500, 1), nil))
	c.skipTo(source, 9001)
	c.appendBlocks(10_000, 0)
	c.requireProofs(mountains, source, 9002, 10_000)
	for _, height := range []uint64{1500, 5000} {
		_, _, err := c.MountainRange.ProveBlock(mountains, height)
		require.ErrorIs(t, err, ErrMissingAncestry)
	}
	require.LessOrEqual(t, c.repairAll(mountains, source), 10)
	c.requireProofs(mountains, source, firstLeafHeight, 10_000)
}

func TestHashesThatNobodyHasCostNoProofOfALaterBlock(t *testing.T) {
	source := openLeafChain(t, disk.NewMemory())
	mountains := source.appendBlocks(5000, 0)
	partial, c := openLeafChain(t, disk.NewMemory()), openLeafChain(t, disk.NewMemory())
	partial.skipTo(source, 1234)
	partial.appendBlocks(5000, 0)
	c.skipTo(source, 5000)
	c.repairAll(mountains, partial)
	c.requireProofs(mountains, source, 1235, 5000)
}

func FuzzTileRequest(f *testing.F) {
	c := openLeafChain(f, disk.NewMemory())
	mountains := c.appendBlocks(2500, 0)
	f.Add(uint8(11), uint64(0), []byte{})
	f.Add(uint8(255), uint64(1<<63), binary.BigEndian.AppendUint64(nil, 1))
	f.Fuzz(func(t *testing.T, level uint8, index uint64, data []byte) {
		tile, err := c.MountainRange.ReadTile(mountains, chain.Subtree{Level: level, Index: index})
		require.NoError(t, err)
		for offset := range min(len(tile), len(data)) {
			tile[offset][0] ^= data[offset]
		}
		status, err := c.MountainRange.RepairTile(mountains, firstLeafHeight+index%mountains.LeafCount, tile)
		require.NoError(t, err)
		require.True(t, status.IsComplete && !status.HasChanged)
	})
}
