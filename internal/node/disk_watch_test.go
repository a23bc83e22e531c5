package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/replica"
)

func TestOnlyOneCallThatExceedsTheTimeoutIsOverdue(t *testing.T) {
	var watch diskWatch
	var now time.Duration
	call := watch.beginCall()
	for ; now < time.Minute; now += time.Second { // The calls overlap, so the disk is never idle.
		require.False(t, watch.hasOverdueCall(now))
		nextCall := watch.beginCall()
		call.Add(-1)
		call = nextCall
	}
	require.False(t, watch.hasOverdueCall(now))
	watch.beginCall().Add(-1)
	require.False(t, watch.hasOverdueCall(now+hungDiskTimeout-1))
	require.True(t, watch.hasOverdueCall(now+hungDiskTimeout))
	call.Add(-1)
	require.False(t, watch.hasOverdueCall(now+hungDiskTimeout))
}

func TestHungCallDoesNotBlockAValidatorThatCommitsAndVotes(t *testing.T) {
	n := &node{loop: newLoop()}
	n.loop.clock = systemClock{time.Now().Add(-2 * time.Hour)}
	require.False(t, n.isBlockedByDisk())
	n.diskWatch.beginCall()
	require.False(t, n.diskWatch.hasOverdueCall(0))
	require.True(t, n.isBlockedByDisk(), "before the replica has opened")
	n.loop.status.Store(&replica.Status{Signing: true})
	require.True(t, n.isBlockedByDisk(), "without a recent commit")
	n.committedAt.Store(int64(3 * time.Hour))
	require.False(t, n.isBlockedByDisk())
	n.loop.status.Store(new(replica.Status))
	require.True(t, n.isBlockedByDisk(), "without votes")
}
