package bench

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func runPlan(t *testing.T, plan Plan) *Report {
	plan.ValidatorCount = 4
	plan.Topology = "none"
	report, err := Run(devnettest.NewContext(t), plan, "", RunOptions{
		OutputDirectory: t.TempDir(), BinaryPath: devnettest.BuildBinary(t), Progress: io.Discard,
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	return report
}

// No quorum runs from offset 0 to 8 s, so every row's first call times out.
func TestCallersSubmitAgainAfterTheirTimeout(t *testing.T) {
	t.Parallel()
	const rowCount = 20
	var transfers string
	for index := range rowCount {
		transfers += fmt.Sprintf("%d,id-%d,firm-000/main,firm-001/main,1,EUR,memo\n", 2000+10*index, index)
	}
	report := runPlan(t, Plan{CallerTimeout: 3 * time.Second, WorkloadDirectory: writeWorkload(t,
		"firm-000/main,EUR,100\nfirm-001/main,EUR,0\n", transfers,
		"0,slow,firm-001,50\n0,pause,firm-002,\n0,pause,firm-003,\n8000,resume,firm-002,\n8000,resume,firm-003,\n")})
	require.Equal(t, map[string]int{"settled": rowCount}, report.Outcomes)
	require.GreaterOrEqual(t, report.CallerRetries, int64(rowCount))
	require.Greater(t, report.Latency.P50, Milliseconds(5000), "latency counts from the row's scheduled time")
}

// The load lasts 2 ms, so it has few rows.
func TestQuotasOfAHighRateAreSetAndReported(t *testing.T) {
	t.Parallel()
	plan := Plan{Scenario: workload.Scenario{
		Name: workload.ScenarioDominantFirm, Rate: 125_000, Duration: 2 * time.Millisecond, AccountCount: 40,
	}}
	report := runPlan(t, plan)
	require.Zero(t, report.CountPendingRows())
	require.Subset(t, report.Settings, map[string]string{
		"quota.load_per_second": "64000000", "genesis.max_block_bytes": "4000000",
	})
}

func TestPlanIsSizedForItsWorkload(t *testing.T) {
	sizePlan := func(plan Plan, peakRate float64) Plan {
		plan.ValidatorCount = 2
		plan.sizeForWorkload(&workload.Workload{
			PeakRate: peakRate, DurationMs: 10_000, RowCountByFirm: map[string]int{"firm-000": 10_000, "firm-001": 10},
		})
		return plan
	}
	plan := sizePlan(Plan{}, maxDefaultRate)
	require.Zero(t, plan.MaxBlockBytes)
	const replayBytes = 256<<20 + 32<<10*7*86_400
	require.Equal(t, []chain.QuotaSetting{
		{Member: "firm-000", Name: "volume_per_second", Value: 650_000}, {Name: "volume_per_second", Value: minVolumeRate},
		{Name: "disk_budget", Value: (650_000+2*minVolumeRate)*8*86_400 + replayBytes},
	}, plan.Quotas)
	require.Equal(t, chain.MaxBlockBytesLimit, sizePlan(Plan{}, 1_000_000).MaxBlockBytes)
	require.Contains(t, sizePlan(Plan{}, 100_100).Quotas, chain.QuotaSetting{Name: "signer_block_operations", Value: 12_499})
	require.Equal(t, 3<<20, sizePlan(Plan{MaxBlockBytes: 3 << 20}, 125_000).MaxBlockBytes)
	singlySigned := Plan{ValidatorCount: 1, MaxBatchOperations: 1}
	singlySigned.sizeForWorkload(&workload.Workload{DurationMs: 1000, RowCountByFirm: map[string]int{"firm-000": 10_000}})
	require.Contains(t, singlySigned.Quotas, chain.QuotaSetting{Name: "load_per_second", Value: 40_960_000})
	require.Empty(t, sizePlan(Plan{ProtocolVersion: chain.ProtocolV4}, 125_000).Quotas)
}

func TestParticipantsPayAndAreAudited(t *testing.T) {
	t.Parallel()
	report := runPlan(t, Plan{ParticipantCount: 9, Scenario: workload.Scenario{
		Name: workload.ScenarioSteady, Rate: 500, Duration: time.Second, AccountCount: 60,
	}})
	require.Zero(t, report.CountPendingRows())
	validatorRowCount := 0
	for _, validator := range report.Validators {
		validatorRowCount += validator.RowCount
	}
	require.Less(t, validatorRowCount, report.RowCount)
}

func TestFaultPeriodSeparatesTheFirmsWithinAnEqualShare(t *testing.T) {
	rows := faultPeriodRows{
		Period: workload.Period{StartMs: 1000, EndMs: 3000}, latencyByFirm: make(map[string][]uint32),
	}
	addRows := func(firm string, count int, offsetMs, latencyMs int64) {
		for range count {
			rows.addRow(&workload.Transfer{Debit: firm + "/a", OffsetMs: offsetMs},
				uint32((offsetMs+latencyMs)*ticksPerMs), uint32(latencyMs*ticksPerMs))
		}
	}
	addRows("large", 2, 500, 600) // Only its receipt is in the period.
	addRows("large", 2, 1000, 900)
	addRows("large", 9, 2000, 4000)
	addRows("equal", 3, 1000, 400)
	addRows("small", 2, 1000, 100)
	addRows("small", 5, 3000, 7000)
	report := rows.buildReport([]ValidatorReport{
		{Name: "large", Site: "a"}, {Name: "equal", Site: "b"}, {Name: "small", Site: "b"},
	})
	require.InDelta(t, 8, report.OfferedPerSecond, 0)
	require.InDelta(t, 4.5, report.CommittedPerSecond, 0)
	require.EqualValues(t, 4000, report.LatencyBySite["a"].P99)
	require.Equal(t, &FirmGroupReport{
		Firms: []string{"equal", "small"}, Latency: Latency{400, 400, 400, 400}, WorstFirm: "equal", WorstFirmP99: 400,
	}, report.WithinEqualShare)
}

func TestBacklogCoversTheIntervalsUntilItHasDrained(t *testing.T) {
	buildTimeline := func(offered, committed []float64) (timeline []TimelinePoint) {
		for index := range offered {
			timeline = append(timeline, TimelinePoint{
				OffsetMs: 1000 * int64(index), OfferedPerSecond: offered[index], CommittedPerSecond: committed[index],
			})
		}
		return timeline
	}
	require.Nil(t, summarizeBacklog(buildTimeline([]float64{10, 10, 10, 0}, []float64{5, 10, 10, 5}), 1000))
	timeline := buildTimeline([]float64{10, 30, 30, 10, 10, 10, 0}, []float64{5, 15, 15, 5, 25, 30, 5})
	require.Equal(t,
		&BacklogReport{DurationMs: 3000, EndMs: 5000, MeanCommittedPerSecond: 15, MinCommittedPerSecond: 5},
		summarizeBacklog(timeline, 1000))
}
