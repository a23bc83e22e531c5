package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidatorLosesItsCoreOnlyWhileTheOthersFormAQuorumWithoutIt(t *testing.T) {
	var state placement
	recordChecks := func(checkCount int, isReady, isNeeded bool) bool {
		for range checkCount {
			state.recordCheck(isReady, isNeeded)
		}
		return state.isPinned
	}
	require.False(t, recordChecks(10, false, true), "the whole network starts")
	require.True(t, recordChecks(minReadyCount, true, false))
	require.True(t, recordChecks(minNotReadyCount-1, false, false), "a short lag")
	require.True(t, recordChecks(10, false, true), "a partition or an overload")
	require.False(t, recordChecks(1, false, false), "the others have recovered")
	require.False(t, recordChecks(1, true, false), "a stale answer after a pause")
	require.True(t, recordChecks(1, false, true), "the quorum is lost again")
}

func TestValidatorThatStaysBehindGetsTheUsualPriority(t *testing.T) {
	const pinnedSlot = 3
	var state placement
	require.Equal(t, spareCores, state.selectSlot(pinnedSlot, 2*maxSpareDuration, true), "a pause")
	require.Equal(t, spareCores, state.selectSlot(pinnedSlot, maxSpareDuration/2, false))
	require.Equal(t, allCores, state.selectSlot(pinnedSlot, maxSpareDuration/2, false))
	state.isPinned = true
	require.Equal(t, pinnedSlot, state.selectSlot(pinnedSlot, pinnedInterval, false))
	state.isPinned = false
	require.Equal(t, spareCores, state.selectSlot(pinnedSlot, pinnedInterval, false), "a new lag")
}
