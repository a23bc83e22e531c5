package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestHeapLimitAppliesOnlyToManyParticipantsAndStaysWithinTheFreeMemory(t *testing.T) {
	w := &workload.Workload{RowCount: 400_000, DurationMs: 20_000}
	plan := &Plan{ParticipantCount: 1000, WarmUp: 10 * time.Second}
	require.EqualValues(t, 1000*heapBytesPerParticipant+600_000*heapBytesPerRow, computeHeapLimit(plan, w, 120<<30))
	require.EqualValues(t, 15<<30, computeHeapLimit(plan, w, 45<<30))
	require.Zero(t, computeHeapLimit(plan, w, 16<<30))
	require.Zero(t, computeHeapLimit(&Plan{ParticipantCount: 10}, w, 120<<30))
}
