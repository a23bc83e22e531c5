package node

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestBusyShareCountsOnlyTheIntervalAndNoProcessThatYields(t *testing.T) {
	from := procfs.CPUStat{User: 1000, Idle: 10}
	to := procfs.CPUStat{User: 1050, System: 20, SoftIRQ: 5, Nice: 15, Idle: 20}
	require.Equal(t, 75, computeBusyPercent(from, to))
	require.Zero(t, computeBusyPercent(to, to))
}
