package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeLink carries 12.5 batches a second, a quarter of runLoad's rate, to its validators.
type fakeLink struct{ idleAt time.Time }

// reserveBatch returns the time at which a batch that is sent now has crossed the link.
func (l *fakeLink) reserveBatch(now time.Time) time.Time {
	l.idleAt = getLater(l.idleAt, now).Add(80 * time.Millisecond)
	return l.idleAt
}

// newBacklogNetwork returns four validators with the least credit, and a client that has measured their latency.
func newBacklogNetwork(t *testing.T) *fakeNetwork {
	n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
	for _, v := range n.validators {
		v.credit.ByteCount = minCreditBytes
	}
	n.runLoad(time.Second)
	return n
}

func TestBacklogLeavesAnEndpointBehindASlowLink(t *testing.T) {
	n := newBacklogNetwork(t)
	n.validators[0].link = &fakeLink{}
	n.runLoad(3 * time.Minute)
	n.finishLoad()

	n.validators[0].link = nil
	n.runLoad(maxUnreliableDelay + 2*time.Second)
	batchCount := countBatches(n.validators[1:]...)
	n.runLoad(time.Second)
	require.Equal(t, batchCount, countBatches(n.validators[1:]...), "expected a return to the first endpoint")
}

func TestBacklogOfASaturatedChainMovesNoBatch(t *testing.T) {
	n := newBacklogNetwork(t)
	first := n.machine.selector.ranked[0]
	sampleCount := first.roundTripSamples
	n.submitOperations(15_500)
	require.Greater(t, n.finishLoad(), n.machine.config.Timeout/4*3+3*maxProbeDelay)
	require.Zero(t, countBatches(n.validators[1:]...))
	require.Equal(t, sampleCount, first.roundTripSamples, "expected no round-trip sample from a probe")
}

func TestBacklogInASharedQueueMovesNoBatch(t *testing.T) {
	n := newBacklogNetwork(t)
	link := &fakeLink{}
	for _, v := range n.validators {
		v.link = link
	}
	n.runLoad(2 * time.Minute)
	require.NotEmpty(t, n.failures)
	require.Zero(t, countBatches(n.validators[1:]...))
	require.False(t, n.machine.hasBacklogFailover)
}

func TestBacklogThatNoEndpointDrainsCausesOneFailover(t *testing.T) {
	n := newBacklogNetwork(t)
	for _, v := range n.validators {
		v.link = &fakeLink{}
	}
	n.runLoad(2 * time.Minute)
	batchCount := countBatches(n.validators[1:]...)
	require.Positive(t, batchCount)
	n.runLoad(2 * time.Minute)
	require.Equal(t, batchCount, countBatches(n.validators[1:]...))
}

// Expected: the client tries a standby. An endpoint with a low credit and prompt pings looks like a saturated chain.
func TestKnownIssueBacklogStaysOnAnEndpointWithALowCredit(t *testing.T) {
	n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
	n.validators[0].credit.ByteCount = minCreditBytes
	n.submitOperations(25_000)
	n.runUntil(func() bool { return n.machine.countPending() == 0 })
	require.NotEmpty(t, n.failures)
	require.Zero(t, countBatches(n.validators[1:]...))
}

// Expected: the client leaves the slow link before calls with a context deadline of callTimeout expire. The machine
// receives no call's deadline, and derives its threshold from Config.Timeout.
func TestKnownIssueBacklogStaysOnASlowLinkBeyondAContextDeadline(t *testing.T) {
	const callTimeout = 30 * time.Second
	n := newBacklogNetwork(t)
	n.validators[0].link = &fakeLink{}
	n.runLoad(time.Minute)
	require.Zero(t, countBatches(n.validators[1:]...), "the bug is fixed; require a failover")
	require.Greater(t, n.finishLoad(), callTimeout)
}
