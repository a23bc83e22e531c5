package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const justInTime = baseTimeout - 100*time.Millisecond

// newChainWithManyParts returns a chain whose snapshot has more than ten parts that only its origin holds.
func newChainWithManyParts(t *testing.T) *testChain {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 300_000), 10)
	c.commitTransfers(10, 5)
	return c
}

func TestOriginThatAnswersEachChunkJustInTimeIsReplaced(t *testing.T) {
	c := newChainWithManyParts(t)
	healthy, delayed := newJoiner(c, disk.NewMemory()), newJoiner(c, disk.NewMemory())
	delayed.chunkDelays = map[string]time.Duration{nearestPeer: justInTime}
	require.NoError(t, healthy.installSnapshot())
	require.NoError(t, delayed.installSnapshot())
	require.Less(t, delayed.now, 2*healthy.now+2*maxLag)
	c.requireChainState(delayed.testNode)
}

func TestDownloadCompletesWhenEveryPeerIsSlow(t *testing.T) {
	c := newChainWithManyParts(t)
	j := newJoiner(c, disk.NewMemory())
	j.chunkDelays = map[string]time.Duration{}
	for _, n := range c.nodes {
		j.chunkDelays[n.name] = justInTime
	}
	require.NoError(t, j.installSnapshot())
	c.requireChainState(j.testNode)
}
