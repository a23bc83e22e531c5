package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestSnapshotDownloadPostponesAFailoverOnlyWithAnHonestSourceOrWhileItListsParts(t *testing.T) {
	for name, test := range map[string]struct {
		hasHonestSource bool
		listingTime     time.Duration
		expectedDelay   time.Duration
	}{
		"faulty source": {expectedDelay: failoverTimeoutWithSource},
		"long listing":  {listingTime: time.Minute, expectedDelay: time.Minute + failoverTimeoutWithSource},
		"honest source": {hasHonestSource: true, expectedDelay: time.Hour},
	} {
		f, remote := newRemoteFixture(t, chain.ProtocolV2)
		remote.log.Prune(remoteTip + 100)
		f.voter.Rejoin.closeSession(errors.New("connection reset"))
		f.callSigner()
		start := f.View.Now
		f.voter.remote.failoverTimer = failoverTimer{startedAt: start, updatedAt: start}
		blocks := BlockAvailability{HasSource: true, HasHonestSource: func(uint64) bool { return test.hasHonestSource }}
		for !f.voter.remote.failoverTimer.isExpired && f.View.Now < start+time.Hour {
			f.View.Now += time.Second
			blocks.SnapshotBytes += 4 << 20
			blocks.IsListingParts = f.View.Now <= start+test.listingTime
			f.voter.UpdateFailoverTimer(f.View, blocks)
		}
		require.Equal(t, test.expectedDelay, f.View.Now-start, name)
	}
}
