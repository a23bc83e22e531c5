package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// The benchmark's runs so stand for the genesis parameters of docs/operators/sizing.md.
func TestDocumentedGenesisParametersCoverThoseOfTheBenchmark(t *testing.T) {
	for _, documented := range []struct {
		scenario                          string
		participantCount, maxBlockBytes   int
		rate, peakRate                    float64
		diskBudget, volumeRate, loadLimit uint64
	}{
		{workload.ScenarioSteady, 0, 0, 4000, 4000, 2e12, 500_000, 0},
		{workload.ScenarioDominantFirm, 880, 4_000_000, 20_000, 125_000, 11e12, 6_600_000, 64_000_000},
	} {
		plan := &Plan{ValidatorCount: 120, ParticipantCount: documented.participantCount}
		w, err := workload.Generate(workload.Scenario{
			Name: documented.scenario, Seed: 1, Rate: documented.rate, AccountCount: 2000, Duration: 20 * time.Second,
		}, workload.Network{Firms: plan.listFirms(), Participants: plan.listParticipants()})
		require.NoError(t, err)
		w.PeakRate = documented.peakRate
		plan.sizeForWorkload(w)
		require.Equal(t, documented.maxBlockBytes, plan.MaxBlockBytes)
		maxValues := map[string]uint64{}
		for _, setting := range plan.Quotas {
			maxValues[setting.Name] = max(maxValues[setting.Name], setting.Value)
		}
		for limit, expected := range map[quota.Limit]uint64{
			quota.DiskBudget: documented.diskBudget, quota.VolumeRate: documented.volumeRate,
			quota.LoadRate: documented.loadLimit, quota.LoadBurst: documented.loadLimit,
		} {
			require.LessOrEqual(t, maxValues[limit.String()], expected, limit)
			require.GreaterOrEqual(t, maxValues[limit.String()], expected*8/10, limit)
			delete(maxValues, limit.String())
		}
		require.Empty(t, maxValues, "the other quotas have their defaults")
	}
}
