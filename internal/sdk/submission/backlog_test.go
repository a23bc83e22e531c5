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

// newBacklogNetwork returns four validators with the least send window, and a client that has measured their latency.
func newBacklogNetwork(t *testing.T) *fakeNetwork {
	n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
	for _, v := range n.validators {
		v.window.ByteCount = minWindowBytes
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
	first := n.machine.pool.ranked[0]
	sampleCount := first.roundTripSamples
	n.submitOperations(15_500)
	require.Greater(t, n.finishLoad(), n.machine.config.Timeout/4*3)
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
}

func TestBacklogThatNoEndpointDrainsSendsNoBatchTwice(t *testing.T) {
	n := newBacklogNetwork(t)
	for _, v := range n.validators {
		v.link = &fakeLink{}
	}
	n.runLoad(4 * time.Minute)
	require.Positive(t, countBatches(n.validators[1:]...))
	require.Zero(t, n.validators[3].batchCount, "expected at most one move from a fallback")
	outstandingCount := n.machine.flow.outstandingBatches
	require.LessOrEqual(t, countBatches(n.validators...), len(n.committedAt)+outstandingCount)
}

func TestBacklogLeavesAnEndpointWithALowCredit(t *testing.T) {
	n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
	n.validators[0].window.ByteCount = minWindowBytes
	n.submitOperations(25_000)
	require.Less(t, n.finishLoad(), n.machine.config.Timeout/3)
	require.Equal(t, n.operationCount, countBatches(n.validators...))
}

func TestOneStandbyCannotAttractABacklogWithAFalseCredit(t *testing.T) {
	n := newBacklogNetwork(t)
	n.validators[1].window.ByteCount = 1 << 30
	n.submitOperations(10_000)
	n.finishLoad()
	require.Zero(t, countBatches(n.validators[1:]...))
}

func TestBacklogLeavesASlowLinkBeforeAContextDeadline(t *testing.T) {
	n := newBacklogNetwork(t)
	n.contextTimeout = 30 * time.Second
	n.validators[0].link = &fakeLink{}
	n.runLoad(3 * time.Minute)
	require.Less(t, n.finishLoad(), n.contextTimeout)
}
