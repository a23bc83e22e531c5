package bench

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMachineCoresCoverOnlyTheLoad(t *testing.T) {
	var meter machineMeter
	meter.recordTotals(procfs.CPUStat{User: 50}, -1000, false)
	meter.recordTotals(procfs.CPUStat{User: 100, Idle: 10}, 0, false)
	require.Zero(t, meter.getCores())

	meter.recordTotals(procfs.CPUStat{User: 101, Idle: 11}, 1000, true)
	meter.recordTotals(procfs.CPUStat{User: 101, Nice: 1, System: 0.5, SoftIRQ: 0.5, Steal: 2, Idle: 13}, 2000, true)
	meter.recordTotals(procfs.CPUStat{User: 500, Idle: 500}, 3000, false)
	require.Equal(t, MachineCores{User: 1, Kernel: 0.5, Steal: 1, Idle: 1.5}, meter.getCores())

	report := Report{Generators: []GeneratorReport{{MachineCores: meter.getCores()}, {}, {}}}
	require.Equal(t, "0.0% of the median machine's CPU time (max 25.0%)", report.describeSteal().Value)
}
