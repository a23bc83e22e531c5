package backoff_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoff"
)

func TestDelayDoublesUpToTheLimitWithoutOverflow(t *testing.T) {
	for doublingCount, expected := range map[int]time.Duration{
		-1: 3, 0: 3, 1: 6, 2: 12, 3: 23, 62: 23, math.MaxInt: 23,
	} {
		require.Equal(t, expected, backoff.ComputeDelay(3, 23, doublingCount), doublingCount)
	}
}

func TestPeriodGrowsOnlyWhileTheFaultReturnsWithinTheMemory(t *testing.T) {
	var period backoff.Period
	for _, step := range []struct{ gap, expected time.Duration }{{1, 2}, {10, 8}, {0, 20}, {11, 2}} {
		now := period.Until + step.gap
		period.Start(now, 2, 20, 10)
		require.Equal(t, step.expected, period.Until-now)
	}
}
