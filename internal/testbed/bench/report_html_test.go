package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestPageStatesTheVerdictListsFaultsAndPlotsOnlyMeasuredValues(t *testing.T) {
	measured, pending := Latency{P50: 400, P99: 400}, Latency{P50: infiniteMilliseconds, P99: infiniteMilliseconds}
	report := &Report{
		DurationMs: 3100, Plan: new(Plan), Covered: &RowGroupReport{PendingCount: 7},
		Faults: []workload.Fault{{OffsetMs: 1500, Action: workload.ActionCut, Target: "na-west"}},
		Timeline: []TimelinePoint{
			{OffsetMs: 0, OfferedPerSecond: 80, Latency: measured},
			{OffsetMs: 1000, OfferedPerSecond: 80, Latency: pending},
			{OffsetMs: 2000, OfferedPerSecond: 80, Latency: measured},
			{OffsetMs: 3000, OfferedPerSecond: 8, Latency: measured},
		},
	}
	var page strings.Builder
	require.NoError(t, report.writeHTML(&page))
	heading, _, _ := strings.Cut(page.String(), "<table")
	require.Contains(t, heading, "Failed. Covered rows pending: 7")
	require.Contains(t, page.String(), "<th>1.5 s<td>cut na-west")
	require.Contains(t, page.String(), `<rect class="pending" x="33.333"`)
	require.Contains(t, page.String(), `"first" d="M0.00,-80.00h0M66.67,-80.00h0L100.00,-80.00h0"`)
	require.Contains(t, page.String(), `"second" d="M0.00,-80.00h0L33.33,-80.00h0L66.67,-80.00h0"`)
}
