package remotesigner

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

func TestLargestBlockOutlastsTheSigner(t *testing.T) {
	f := newFixture(t)
	hash, expected := chain.Hash{7}, bytes.Repeat([]byte{1}, chain.MaxBlockBytesLimit)
	c := f.connect()
	f.signBallot(c, f.buildRequest(chain.StepPrevote, 0, hash))
	require.Eventually(t, func() bool { return c.StoreBlock(5, hash, expected) == nil }, time.Minute, 10*time.Millisecond)
	f.stop()
	f.disk.Crash(nil)
	f.startServer()
	require.Eventually(t, func() bool {
		actual, _ := c.LoadBlock(5, hash)
		return bytes.Equal(expected, actual)
	}, time.Minute, 10*time.Millisecond)
}

func TestBlockStoreKeepsOnlyVotedBlocksAboveTheFloorWithinItsBound(t *testing.T) {
	fs := disk.NewMemory()
	require.NoError(t, signinglog.Create(fs))
	log, err := signinglog.Open(fs, testChainID, signinglog.Options{})
	require.NoError(t, err)
	store := blockStore{fs: fs, log: log}
	isKept := func(height uint64, isVoted bool) bool {
		request := blockRequest{height, chain.Hash{7}, []byte{1}}
		if isVoted {
			log.RecordVote(chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: height, BlockHash: request.hash}})
		}
		require.NoError(t, store.storeBlock(request))
		encoded, err := store.loadBlock(request)
		require.NoError(t, err)
		return encoded != nil
	}
	require.False(t, isKept(1, false))
	const maxCount = maxStoredBlockBytes / minChargedBlockBytes
	for height := uint64(1); height <= maxCount+1; height++ {
		require.Equal(t, height <= maxCount, isKept(height, true), height)
	}
	log.Prune(1)
	require.True(t, isKept(maxCount+1, true))
	require.False(t, isKept(1, true))
}
