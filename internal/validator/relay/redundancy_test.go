package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestOneIncidentRequestsNoRedundancy(t *testing.T) {
	m := newMesh(t)
	m.now += settleTime
	for range 20 {
		require.False(t, m.routers[0].RecordMiss(MissResend))
	}
}

func TestRepeatedMissesRequestRedundancyForALimitedTime(t *testing.T) {
	m := newMesh(t)
	m.now += settleTime
	require.False(t, m.routers[0].RecordMiss(MissResend))
	m.runFor(500 * time.Millisecond)
	require.True(t, m.routers[0].RecordMiss(MissResend))
	m.runFor(100 * time.Millisecond)
	m.requireDeliveryToAll(0, new(wire.RedundancyRequest))
	require.True(t, m.routers[0].IsRedundant())
	m.now += firstRedundancy
	require.False(t, m.routers[0].IsRedundant())
}

func TestValidatorThatIsShortOfCPUIgnoresARedundancyRequest(t *testing.T) {
	router := newMesh(t).routers[0]
	router.SetLoad(10*time.Millisecond, true)
	router.StartRedundancy()
	require.False(t, router.IsRedundant())
}

func TestRedundantBatchPassesAnyTwoSilentRelaysOfASite(t *testing.T) {
	for first := siteSize; first < 2*siteSize; first++ {
		for second := first + 1; second < 2*siteSize; second++ {
			m := newMesh(t)
			for _, router := range m.routers {
				router.StartRedundancy()
			}
			m.isDown[first], m.isDown[second] = true, true
			expected := m.sendBatch(0, 200)
			m.runFor(time.Second)
			m.requireDeliveryToAll(0, expected)
		}
	}
}
