package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomRunsKeepEveryPromise(t *testing.T) {
	const groupCount, groupSize = 6, 25
	for group := range uint64(groupCount) {
		first := 1 + group*groupSize
		t.Run(fmt.Sprintf("seeds %d to %d", first, first+groupSize-1), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+groupSize; seed++ {
				require.NoError(t, RunSeed(seed, nil).Violation,
					"replay it: go run ./cmd/wickerline-sim --seed %d --trace", seed)
			}
		})
	}
}

// A seed takes another path whenever the code changes, so each of these bugs also has a scenario in
// regression_test.go. journal/decisions/testing/simulator.md describes them.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		2375, 2641, 3147, 3424, 5559, 5662, 6201, 6498, 6752, 7039, 7595, 7599, 7786, 7962, 11777, 14448, 17819, 174497,
		299792, 514379, 938383, 941565, 5029339, 7001390, 7038946,
	} {
		require.NoError(t, RunSeed(seed, nil).Violation, "seed %d", seed)
		config := drawConfig(seed)
		config.hasIdentityLoad = false // The traffic with which the seed failed.
		require.NoError(t, runRandomFaults(newCluster(config)).Violation, "seed %d without identity load", seed)
	}
}

func TestRandomRunsReachTheFormsOfProtocolV5(t *testing.T) {
	t.Parallel()
	missing := []string{
		"batches of version 2", "batches of version 1 under protocol 5", "operations duplicate", "lookups of keys",
		"operations hold_opened", "cancel cancelled ", "withdraw cancelled ", "withdraw settled ",
		"group rejected withdrawn", "transfer refused history_not_checked", "declare_identifiers settled ",
		"reads that pass the barrier",
	}
	for seed := uint64(2001); seed <= 2200 && len(missing) > 0; seed++ {
		result := RunSeed(seed, nil)
		require.NoError(t, result.Violation, "seed %d", seed)
		missing = slices.DeleteFunc(missing, func(name string) bool { return result.Coverage[name] > 0 })
	}
	require.Empty(t, missing)
}

func TestSeedDeterminesTheRun(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := uint64(1001); seed <= 1020; seed++ {
		result := RunSeed(seed, nil)
		require.Equal(t, result, RunSeed(seed, io.Discard), "seed %d", seed)
		digests[result.Digest] = true
	}
	require.Len(t, digests, 20)
}

func TestSeedDeterminesTheTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		var first, second strings.Builder
		RunSeed(seed, &first)
		RunSeed(seed, &second)
		firstLines, secondLines := strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n")
		require.Equal(t, len(firstLines), len(secondLines), "seed %d", seed)
		for index, line := range firstLines {
			require.Equal(t, line, secondLines[index], "seed %d", seed)
		}
	}
}
