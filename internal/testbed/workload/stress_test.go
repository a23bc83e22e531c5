package workload

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDominantFirmSendsHalfAndDependsOnTheSeed(t *testing.T) {
	dominantFirms := make(map[string]bool)
	for seed := range uint64(3) {
		w := generateWorkload(t, Scenario{Name: ScenarioDominantFirm, Seed: seed, Rate: 1000})
		counts := slices.Sorted(maps.Values(w.RowCountByFirm))
		largest, second := counts[len(counts)-1], counts[len(counts)-2]
		require.InDelta(t, 0.5, float64(largest)/float64(w.RowCount), 0.01)
		const harmonicNumber120 = 5.369
		require.InEpsilon(t, 0.5*0.5/(harmonicNumber120-1), float64(second)/float64(w.RowCount), 0.1)
		for firm, count := range w.RowCountByFirm {
			if count == largest {
				dominantFirms[firm] = true
			}
		}
		require.Zero(t, w.FaultPeriod)
	}
	require.Len(t, dominantFirms, 3)
}

func TestRetryStormTriplesEveryFirmsRateFor20Seconds(t *testing.T) {
	scenario := Scenario{Name: ScenarioRetryStorm, Seed: 1, Rate: 1000}
	w := generateWorkload(t, scenario)
	require.Equal(t, Period{10_000, 30_000}, w.FaultPeriod)
	require.InDelta(t, 3000, w.PeakRate, 0)
	require.Equal(t, 5*time.Second, scenario.GetCallerTimeout())
	countByFirm, stormCount := make(map[string]int), 0
	for _, transfer := range listTransfers(t, w) {
		if w.FaultPeriod.Contains(transfer.OffsetMs) {
			countByFirm[transfer.GetFirm()]++
			stormCount++
		}
	}
	require.InEpsilon(t, 60_000, stormCount, 0.02)
	require.InEpsilon(t, 40_000, w.RowCount-stormCount, 0.02)
	require.Less(t, slices.Max(slices.Collect(maps.Values(countByFirm))), stormCount/5)
}

func TestSlowMachinesSlowsAndStallsATenthOfTheValidators(t *testing.T) {
	w := generateWorkload(t, Scenario{Name: ScenarioSlowMachines, Seed: 1, Rate: 1})
	faultsByFirm := make(map[string][]Fault)
	for _, fault := range w.Faults {
		faultsByFirm[fault.Target] = append(faultsByFirm[fault.Target], fault)
	}
	require.Len(t, faultsByFirm, 12)
	for firm, faults := range faultsByFirm {
		require.Equal(t, Fault{10_000, ActionSlow, firm, 33.3}, faults[0])
		require.Equal(t, Fault{70_000, ActionSlow, firm, 100}, faults[len(faults)-1])
		stalls := slices.Collect(slices.Chunk(faults[1:len(faults)-1], 2))
		require.InDelta(t, 19, len(stalls), 7)
		for _, stall := range stalls {
			require.Equal(t, []Action{ActionPause, ActionResume}, []Action{stall[0].Action, stall[1].Action})
			require.InDelta(t, 175, stall[1].OffsetMs-stall[0].OffsetMs, 125)
		}
	}
}

func TestSlowActionRequiresAPercentage(t *testing.T) {
	for _, value := range []string{"", "0", "101", "NaN", "third"} {
		_, err := readFiles(t, map[string]string{faultsFile: faultsHeader + "0,slow,firm-000," + value + "\n"})
		require.ErrorContains(t, err, "expected a percentage of the full speed", "value %q", value)
	}
}

func TestPeakRateOfADirectoryIsItsBusiestSecond(t *testing.T) {
	w, err := readFiles(t, map[string]string{transfersFile: transfersHeader +
		"0,a,firm-000/a,firm-001/a,1,EUR,\n1000,b,firm-000/a,firm-001/a,1,EUR,\n" +
		"1999,c,firm-000/a,firm-001/a,1,EUR,\n2000,d,firm-000/a,firm-001/a,1,EUR,\n"})
	require.NoError(t, err)
	require.InDelta(t, 2, w.PeakRate, 0)
}
