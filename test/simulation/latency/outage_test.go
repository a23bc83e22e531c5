package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// formatFaults returns one row of faults.csv for each of firms.
func formatFaults(offset time.Duration, action workload.Action, firms ...int) (rows string) {
	for _, firm := range firms {
		rows += fmt.Sprintf("%d,%s,firm-%03d,\n", offset.Milliseconds(), action, firm)
	}
	return rows
}

// Nine of 24 validators fail, and the chain then needs the five that restart with their disks. The heights below their
// fence need round 1, in which the other four neither vote nor propose.
func TestHeightsBelowTheFenceDecideTogetherAfterAnOutage(t *testing.T) {
	const failureOffset, restartOffset = time.Second, 5 * time.Second
	restarted, absent := []int{5, 6, 8, 9, 23}, []int{1, 2, 11, 22}
	for name, faultsOfAbsent := range map[string]string{
		"wiped": formatFaults(failureOffset, workload.ActionKill, absent...) +
			formatFaults(failureOffset, workload.ActionWipe, absent...) +
			formatFaults(restartOffset, workload.ActionStart, absent...),
		"frozen": formatFaults(failureOffset, workload.ActionPause, absent...),
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, workload.ScenarioSteady, 12*time.Second)
			options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
			faults := "offset_ms,action,target,value\n" + formatFaults(failureOffset, workload.ActionKill, restarted...) +
				faultsOfAbsent + formatFaults(restartOffset, workload.ActionStart, restarted...)
			require.NoError(t, os.WriteFile(options.FaultsPath, []byte(faults), 0o600))
			recoveryTime := runOneSeed(t, options).MaxRecovery
			t.Log("the last validator votes in round 0 after", recoveryTime)
			require.Less(t, recoveryTime, 7*time.Second)
		})
	}
}
