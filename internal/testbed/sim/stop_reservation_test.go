package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func (s scenario) reserveStop(index int, isActive bool) {
	p := s.machines[index].process
	p.deliverInput(func() { p.replica.ReserveStop(isActive) })
}

func (s scenario) getPeerStatus(index, peerIndex int) replica.PeerStatus {
	return s.machines[index].process.replica.GetStatus().Peers[peerIndex]
}

func TestConcurrentStopReservationsAreNeverBothAcknowledgedAsAlone(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 4))
	first, second := s.machines[0], s.machines[1]
	s.addLinkFault(linkFault{delay: 2 * time.Second, selects: func(from, to *machine) bool {
		return from == first && to == second || from == second && to == first
	}})
	s.reserveStop(0, true)
	s.runFor(5 * time.Second)
	require.False(t, s.getPeerStatus(0, 1).IsStopUnacknowledged)
	require.False(t, s.getPeerStatus(0, 1).HasReservedStop)
	s.reserveStop(0, false)
	s.runFor(5 * time.Second)

	s.reserveStop(0, true)
	s.reserveStop(1, true)
	for range 50 {
		s.runFor(100 * time.Millisecond)
		for _, status := range []replica.PeerStatus{s.getPeerStatus(0, 1), s.getPeerStatus(1, 0)} {
			require.True(t, status.IsStopUnacknowledged || status.HasReservedStop)
		}
	}
	require.False(t, s.getPeerStatus(0, 1).IsStopUnacknowledged)
}

func TestAcknowledgementReportsAReservationThatWasLost(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		if _, isReservation := message.(*wire.StopReservation); isReservation && from == s.machines[1] {
			return nil
		}
		return message
	}})
	s.reserveStop(1, true)
	s.runFor(time.Second)
	require.False(t, s.getPeerStatus(0, 1).HasReservedStop)
	s.reserveStop(0, true)
	s.runFor(time.Second)
	require.True(t, s.getPeerStatus(0, 1).HasReservedStop)
}

func TestSlowDiskIsReportedAlsoWhileTheQuorumWaitsForIt(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	slow := s.machines[3].process
	s.machines[2].kill()
	for _, syncTime := range []time.Duration{2 * time.Second, 0} {
		slow.syncTime = syncTime
		s.waitForBlocks(20, 5*time.Minute)
		require.Equal(t, syncTime > 0, slow.replica.GetStatus().BlockSyncDelay >= replica.SlowDelay)
		s.reserveStop(0, true)
		s.runFor(time.Second)
		require.Equal(t, syncTime > 0, s.getPeerStatus(0, 3).IsSlow)
		require.False(t, s.getPeerStatus(0, 1).IsSlow)
	}
}

// startPartialPartition returns four validators, of which 3 exchanges frames only with 0.
func startPartialPartition(t *testing.T, siteCount int, fault linkFault) scenario {
	s := startScenario(t, newConfig(1, 4, siteCount))
	fault.selects = func(from, to *machine) bool {
		return from != s.machines[0] && to != s.machines[0] && (from == s.machines[3] || to == s.machines[3])
	}
	s.addLinkFault(fault)
	s.runFor(25 * time.Second)
	return s
}

func TestAcknowledgementReportsUnreachablePeers(t *testing.T) {
	t.Parallel()
	for _, fault := range []linkFault{{isCut: true}, {lossRate: 1}} {
		s := startPartialPartition(t, 4, fault)
		s.reserveStop(0, true)
		s.runFor(time.Second)
		for index, expected := range map[int][]int{1: {3}, 2: {3}, 3: {1, 2}} {
			require.Equal(t, expected, slices.Collect(s.getPeerStatus(0, index).UnreachablePeers.IterateIndexes()))
		}
	}
}

func TestFailedLinkBetweenPeersIsKnownWithoutAReservation(t *testing.T) {
	t.Parallel()
	for _, fault := range []linkFault{{isCut: true}, {lossRate: 1}} {
		s := startPartialPartition(t, 4, fault)
		require.Equal(t, []int{1, 2}, slices.Collect(s.getPeerStatus(0, 3).UnreachablePeers.IterateIndexes()))
		s.network.faults = nil
		s.updateAllConnections()
		s.runFor(25 * time.Second)
		for index := 1; index < 4; index++ {
			require.Empty(t, s.getPeerStatus(0, index).UnreachablePeers)
		}
	}
}
