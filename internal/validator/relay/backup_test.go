package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

var batchByteCounts = []int{300, component.StripedBytes, component.BulkBytes}

func (m *mesh) setHighLoad(isHighLoad bool) {
	for _, router := range m.routers {
		router.SendBatches(component.Broadcast{IsHighLoad: isHighLoad})
	}
}

func TestBatchReachesEveryoneWithoutAVerdictWhicheverRelayIsSilent(t *testing.T) {
	for _, byteCount := range batchByteCounts {
		for silent := 1; silent < validatorCount; silent++ {
			m := newMesh(t)
			m.isDown[silent] = true
			expected := m.sendBatch(0, byteCount)
			m.runFor(defaultBundleInterval + 2*stripedDelay + distributionDelay)
			for validator := 1; validator < validatorCount; validator++ {
				// In the origin's site, one path's collector can be the other path's carrier.
				if validator != silent && max(validator, silent) >= siteSize {
					require.Contains(t, m.received[validator], expected, "validator %d, silent %d", validator, silent)
				}
			}
		}
	}
}

func TestBackupAddsNoCopyInsideTheSiteWhileTheCarrierIsTimely(t *testing.T) {
	for _, byteCount := range batchByteCounts {
		m := newMesh(t)
		m.sendBatch(0, byteCount)
		m.runFor(time.Second)
		require.Equal(t, [siteCount]int{0, 2, 2}, m.crossingCounts)
		require.Equal(t, siteSize+1, m.countSiteCopies(1), "one copy for each member, and the backup's own")
	}
}

func TestOriginSendsOneCopyBeyondItsBudgetOfBackups(t *testing.T) {
	const batchCount = 100
	m := newMesh(t)
	for range batchCount {
		m.sendBatch(0, component.BulkBytes)
	}
	m.runFor(time.Second)
	require.Greater(t, m.crossingCounts[1], batchCount)
	require.Less(t, m.crossingCounts[1], batchCount+backupBytesPerSecond/2/component.BulkBytes)
	require.Equal(t, m.crossingCounts[1]+batchCount*(siteSize-1), m.countSiteCopies(1))
}

func TestPulledBatchReachesTheLocalSiteOnceHoweverManyMembersHavePulledIt(t *testing.T) {
	m := newMesh(t)
	batches := []*chain.Batch{m.buildBatch(siteSize, component.StripedBytes)}
	for _, router := range m.routers[:2] {
		router.DistributePulled(batches)
	}
	m.runFor(time.Second)
	for member := 2; member < siteSize; member++ {
		require.NotEmpty(t, m.received[member], "member %d", member)
	}
	require.LessOrEqual(t, m.countSiteCopies(0), siteSize-1+2*len(stripedPaths))
	require.Zero(t, m.crossingCounts)
}

func TestBulkBatchesGoThroughCollectorsUnderHighLoad(t *testing.T) {
	var remoteFrameCount int
	m := newMesh(t)
	m.setHighLoad(true)
	const batchCount = 8
	for extraBytes := range batchCount {
		expected := m.sendBatch(0, component.BulkBytes+extraBytes)
		for _, frame := range m.sent[0] {
			if receiver, _ := m.epoch.FindValidator(frame.peer); receiver >= siteSize {
				remoteFrameCount++
			}
		}
		m.runFor(200 * time.Millisecond)
		m.requireDeliveryToAll(0, expected)
	}
	require.LessOrEqual(t, remoteFrameCount, batchCount*(siteCount-1), "only as the collector of one of two paths")
}

func TestBatchCrossesOnceUnderHighLoad(t *testing.T) {
	for _, byteCount := range batchByteCounts {
		m := newMesh(t)
		m.setHighLoad(true)
		expected := m.sendBatch(0, byteCount)
		m.runFor(200 * time.Millisecond)
		m.requireDeliveryToAll(0, expected)
		require.Equal(t, [siteCount]int{0, 1, 1}, m.crossingCounts)
	}
}
