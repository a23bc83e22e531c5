package statesync

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// justInTime is far below maxLag, so no single chunk times out.
const justInTime = 900 * time.Millisecond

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

func TestAThirdOfTheSourcesCannotLowerTheExpectedRate(t *testing.T) {
	s := newJoiner(newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10), disk.NewMemory()).syncer
	sources := make([]blocksync.Source, 6)
	expected := s.estimateAnswerTime(sources[0], ChunkBytes)
	for range 10 {
		s.recordSlowOrigin("first", sources)
		s.recordSlowOrigin("second", sources)
	}
	require.Equal(t, expected, s.estimateAnswerTime(sources[0], ChunkBytes))
	s.recordSlowOrigin("third", sources)
	require.Equal(t, 2*expected, s.estimateAnswerTime(sources[0], ChunkBytes))
}

func TestDownloadCompletesWhenEveryChunkTakesLongerThanTheFirstTimeout(t *testing.T) {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 70_000), 10)
	c.commitTransfers(1, 5)
	j := newJoiner(c, disk.NewMemory())
	j.chunkDelays = map[string]time.Duration{}
	for _, n := range c.nodes {
		j.chunkDelays[n.name] = maxLag + 400*time.Millisecond
	}
	require.NoError(t, j.installSnapshot())
	c.requireChainState(j.testNode)
}

func TestSilentNearestThirdOfTheSourcesDelaysAnOfferByAFewSeconds(t *testing.T) {
	const sourceCount, silentCount = 119, 39
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	var sources []blocksync.Source
	for index := range sourceCount {
		sources = append(sources, blocksync.Source{Peer: strconv.Itoa(index), Height: 1, RoundTrip: time.Duration(index)})
	}
	for startTime := range time.Duration(50) {
		s, isHonestAsked := newJoiner(c, disk.NewMemory()).syncer, false
		s.config.Send = func(peer string, _ wire.Message) {
			index, _ := strconv.Atoi(peer)
			isHonestAsked = index >= silentCount
		}
		for now := startTime; !isHonestAsked; now += 50 * time.Millisecond {
			require.Less(t, now, 15*time.Second)
			_, err := s.Advance(now, 1, sources)
			require.NoError(t, err)
		}
	}
}
