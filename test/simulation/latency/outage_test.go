package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// newOutageOptions returns a run in which 9 of 24 validators are killed at offset 1 s, and start again at restartOffset.
// Four of them have lost their disks.
func newOutageOptions(t *testing.T, restartOffset, duration time.Duration) sim.LatencyOptions {
	options := newOptions(t, workload.ScenarioSteady, duration)
	firms := []int{1, 2, 11, 22, 5, 6, 8, 9, 23}
	faults := []byte("offset_ms,action,target,value\n")
	appendFaults := func(offset time.Duration, action workload.Action, firms []int) {
		for _, firm := range firms {
			faults = fmt.Appendf(faults, "%d,%s,firm-%03d,\n", offset.Milliseconds(), action, firm)
		}
	}
	appendFaults(time.Second, workload.ActionKill, firms)
	appendFaults(time.Second, workload.ActionWipe, firms[:4])
	appendFaults(restartOffset, workload.ActionStart, firms)
	options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
	require.NoError(t, os.WriteFile(options.FaultsPath, faults, 0o600))
	return options
}

// The heights below the fence need round 1, in which the validators with lost disks neither vote nor propose.
func TestHeightsBelowTheFenceDecideTogetherAfterAnOutage(t *testing.T) {
	result := runOneSeed(t, newOutageOptions(t, 5*time.Second, 12*time.Second))
	require.Less(t, result.MaxRecovery, 5*time.Second)
}
