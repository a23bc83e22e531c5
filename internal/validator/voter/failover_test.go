package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const replacedHeight = remoteTip + 100

// newStandbyFixture returns a voter whose session has just opened, after a process that had applied replacedHeight.
func newStandbyFixture(t *testing.T) *fixture {
	f, remote := newRemoteFixture(t, chain.ProtocolV2)
	remote.log.Prune(replacedHeight)
	f.voter.Rejoin.closeSession(errors.New("connection reset"))
	f.callSigner()
	f.voter.remote.failoverTimer = failoverTimer{startedAt: f.View.Now, updatedAt: f.View.Now}
	return f
}

func TestSnapshotDownloadPostponesAFailoverOnlyWithAnHonestSourceOrWhileItListsParts(t *testing.T) {
	for name, test := range map[string]struct {
		hasHonestSource bool
		isChainStalled  bool
		listingTime     time.Duration
		expectedDelay   time.Duration
	}{
		"faulty source": {expectedDelay: failoverTimeoutWithSource},
		"long listing":  {listingTime: time.Minute, expectedDelay: time.Minute + failoverTimeoutWithSource},
		"honest source": {hasHonestSource: true, expectedDelay: time.Hour},
		"stalled chain": {hasHonestSource: true, isChainStalled: true, expectedDelay: failoverTimeoutWithSource},
		"long listing on a stalled chain": {
			isChainStalled: true, listingTime: time.Minute, expectedDelay: time.Minute + failoverTimeoutWithSource,
		},
	} {
		f := newStandbyFixture(t)
		start := f.View.Now
		blocks := BlockAvailability{
			HasSource: true, HasHonestSource: func(uint64) bool { return test.hasHonestSource }, NetworkHeight: replacedHeight,
		}
		for !f.voter.remote.failoverTimer.isExpired && f.View.Now < start+time.Hour {
			f.View.Now += time.Second
			blocks.SnapshotBytes += 4 << 20
			blocks.IsListingParts = f.View.Now <= start+test.listingTime
			if !test.isChainStalled {
				blocks.NetworkHeight++
			}
			f.voter.UpdateFailoverTimer(f.View, blocks)
		}
		require.Equal(t, test.expectedDelay, f.View.Now-start, name)
	}
}

// The timer is not updated during an installation.
func TestLongInstallationOfASnapshotLeavesTimeToFetchTheLockedBlock(t *testing.T) {
	f := newStandbyFixture(t)
	blocks := BlockAvailability{HasSource: true, HasHonestSource: func(uint64) bool { return false }}
	f.voter.UpdateFailoverTimer(f.View, blocks)
	f.View.Now += 2 * failoverTimeoutWithSource
	f.View.Height = replacedHeight
	blocks.LacksLockedBlock = true
	f.voter.UpdateFailoverTimer(f.View, blocks)
	require.False(t, f.voter.remote.failoverTimer.isExpired)
	f.View.Now += minFetchTime
	f.voter.UpdateFailoverTimer(f.View, blocks)
	require.True(t, f.voter.remote.failoverTimer.isExpired)
}
