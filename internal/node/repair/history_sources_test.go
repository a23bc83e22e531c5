package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

const (
	outageBlockInterval = time.Second
	// The validator returns with a snapshot of height returnHeight-1.
	returnHeight = blockCount
)

// outage is a validator that returns while the chain grows, and its peers prune, by one block per outageBlockInterval.
type outage struct {
	*fixture
	returnedAt time.Time
	// firstRetainedHeight is the lowest block of the retention period at returnedAt.
	firstRetainedHeight uint64
}

// runOutage requires that the history, which ends below firstUnsavedHeight, gets every block with the peers of addPeers.
func runOutage(t *testing.T, firstUnsavedHeight, firstRetainedHeight uint64, addPeers func(o *outage)) {
	getTimeMs := func(height uint64) int64 {
		return time.Now().Add(-time.Duration(blockCount-height) * outageBlockInterval).UnixMilli()
	}
	runWithBlockTimes(t, returnHeight, 0, getTimeMs, func(f *fixture) {
		o := &outage{f, time.Now(), firstRetainedHeight}
		f.service.config.GetOldestTimeMs = func() int64 { return getTimeMs(firstRetainedHeight) }
		f.service.config.GetPeersOldestTimeMs = f.service.config.GetOldestTimeMs
		f.service.config.IsNearby = func(peer string) bool { return peer[0] == 'n' }
		f.service.history.chunkBytes = 1 // As with the largest blocks, a chunk and a response have one.
		history := f.addHistory(firstUnsavedHeight, firmhistory.Options{})
		f.peers = map[string]func(*response) bool{}
		addPeers(o)
		f.runFor(20 * time.Minute)
		require.Empty(t, history.GetStatus(f.blocks).Gaps)
	})
}

func (o *outage) listRetainedRanges() []blocklog.Gap {
	first := o.firstRetainedHeight + uint64(time.Since(o.returnedAt)/outageBlockInterval)
	return []blocklog.Gap{{First: first, Last: blockCount}}
}

// addPeers adds count peers that have the blocks of listRanges, highest first, and need blockDelay for each.
func (o *outage) addPeers(prefix string, count int, blockDelay time.Duration, listRanges func() []blocklog.Gap) {
	for index := range count {
		o.peers[fmt.Sprint(prefix, index)] = func(answer *response) bool {
			if len(answer.ranges) > 0 {
				answer.ranges = listRanges()
			} else if !slices.ContainsFunc(listRanges(), func(stored blocklog.Gap) bool { return stored.Contains(answer.height) }) {
				answer.blocks = nil
			} else {
				answer.blocks = answer.blocks[:1]
				time.Sleep(blockDelay)
			}
			return true
		}
	}
}

func TestHistoryStaysAheadOfPruningBesideNeighborsThatReturnFromTheSameOutage(t *testing.T) {
	runOutage(t, 10, 1, func(o *outage) {
		o.addPeers("neighbor", 40, 300*time.Millisecond, func() []blocklog.Gap { return []blocklog.Gap{{First: 200, Last: blockCount}} })
		o.addPeers("remote", 2, 400*time.Millisecond, o.listRetainedRanges)
	})
}

func TestHistoryStaysAheadOfPruningThatIsFasterThanAnyOnePeer(t *testing.T) {
	runOutage(t, 60, 1, func(o *outage) { o.addPeers("remote", 8, 3*outageBlockInterval/2, o.listRetainedRanges) })
}

func TestHistoryStaysAheadOfPeersThatKeepFewerBlocksThanTheValidator(t *testing.T) {
	runOutage(t, 60, 1, func(o *outage) {
		o.service.config.GetOldestTimeMs = func() int64 { return time.Now().Add(-time.Hour).UnixMilli() }
		o.addPeers("remote", 8, 3*outageBlockInterval/2, o.listRetainedRanges)
	})
}

func TestBlocksOfAnArchiveWaitForThoseThatPeersPrune(t *testing.T) {
	runOutage(t, 1, 180, func(o *outage) {
		o.addPeers("archive", 1, outageBlockInterval/2, func() []blocklog.Gap { return []blocklog.Gap{{First: 1, Last: 199}} })
		o.addPeers("remote", 3, outageBlockInterval/2, func() []blocklog.Gap {
			return []blocklog.Gap{{First: max(o.listRetainedRanges()[0].First, 200), Last: blockCount}}
		})
	})
}

func TestFaultySourcesDoNotLetPruningOvertakeTheHistory(t *testing.T) {
	for name, answerBlocks := range map[string]func(*response) bool{
		"empty":  func(answer *response) bool { answer.blocks = nil; return true },
		"silent": func(*response) bool { return false },
		"slow": func(answer *response) bool {
			answer.blocks = answer.blocks[:1]
			time.Sleep(responseTimeout - time.Second)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOutage(t, 120, 1, func(o *outage) {
				o.addPeers("remote", 5, outageBlockInterval/2, o.listRetainedRanges)
				for _, peer := range []string{"neighbor0", "neighbor1"} {
					o.peers[peer] = func(answer *response) bool { return len(answer.blocks) == 0 || answerBlocks(answer) }
				}
			})
		})
	}
}

func TestServerSendsBlocksFasterThanTheChainCommittedThem(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		answer := readBlocks(f.source, request{height: 250, count: 100})
		require.Equal(t, 100*time.Millisecond, answer.chainTime)
		for frameBytes, expected := range map[int]time.Duration{
			minServedBytesPerSecond / 64: time.Second / 64,
			minServedBytesPerSecond / 8:  answer.chainTime / servingSpeedFactor,
			maxServedBytesPerSecond / 8:  time.Second / 8,
		} {
			require.Equal(t, expected, computeServingDelay(answer, frameBytes))
		}
	})
}

func TestKnownIssueHistoryGapBeforeTheMountainRangeIsNotFilled(t *testing.T) {
	runWithFixture(t, 250, 251, func(f *fixture) {
		history := f.addHistory(20, firmhistory.Options{})
		f.mountains.LeafCount, f.mountains.Peaks = 0, nil
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		f.runFor(10 * time.Minute)
		require.Equal(t, []blocklog.Gap{{First: 20, Last: 249}}, history.GetStatus(f.blocks).Gaps)
	})
}

// The service starts once the snapshot is installed. Expected: no gap, since the peers had every block at the return.
func TestKnownIssueBlocksPrunedDuringTheSnapshotDownloadAreLost(t *testing.T) {
	runWithFixture(t, returnHeight, 0, func(f *fixture) {
		const firstUnsavedHeight = 10
		o := &outage{f, time.Now(), 1}
		history := f.addHistory(firstUnsavedHeight, firmhistory.Options{})
		f.peers = map[string]func(*response) bool{}
		o.addPeers("remote", 3, 0, o.listRetainedRanges)
		time.Sleep(30 * outageBlockInterval)
		f.runFor(20 * time.Minute)
		gaps := history.GetStatus(f.blocks).Gaps
		require.Len(t, gaps, 1)
		require.EqualValues(t, firstUnsavedHeight, gaps[0].First)
		require.InDelta(t, 30, gaps[0].Last, 10)
	})
}
