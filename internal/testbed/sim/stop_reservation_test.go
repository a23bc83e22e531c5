package sim

import (
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/server/monitor"
	peertransport "github.com/wickerline/wickerline/internal/server/transport"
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

// evaluateStop reserves a stop of the validator with index, and returns the verdict of safe-to-stop on its status.
func (s scenario) evaluateStop(index int) monitor.StopVerdict {
	s.reserveStop(index, true)
	s.runFor(time.Second)
	validator := s.machines[index].process.replica
	status := validator.GetStatus()
	status.BlockTimeMs = 0 // The monitor would compare the simulated time with the system clock.
	server := httptest.NewServer(monitor.New(monitor.Sources{
		GetStatus:            func() replica.Status { return status },
		GetGovernance:        validator.GetLedger().GetGovernance,
		GetTransportCounters: func() peertransport.Counters { return peertransport.Counters{} },
		GetPeerVersion:       func(string) peertransport.Version { return peertransport.Version{} },
		ListQuotaStatuses:    func() []quota.Status { return nil },
		GetResourceState:     func() monitor.ResourceState { return monitor.ResourceState{} },
	}))
	defer server.Close()
	report, err := monitor.FetchReport(s.t.Context(), server.Listener.Addr().String())
	require.NoError(s.t, err)
	return report.EvaluateStop(0).RequireAcknowledgements()
}

func TestSafeToStopCountsASlowLinkUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		siteCount int
		delay     time.Duration
		isSlow    bool
	}{
		"2 s between sites":    {4, 2 * time.Second, true},
		"2 s within a site":    {1, 2 * time.Second, true},
		"15 s within a site":   {1, 15 * time.Second, true},
		"200 ms between sites": {4, 200 * time.Millisecond, false},
		"200 ms within a site": {1, 200 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startPartialPartition(t, testCase.siteCount, linkFault{delay: testCase.delay})
			for range 10 {
				verdict := s.evaluateStop(0)
				require.False(t, testCase.isSlow && verdict.Safe, verdict.Reason)
				require.Equal(t, testCase.isSlow, s.getPeerStatus(0, 1).UnreachablePeers.Has(3))
			}
			s.network.faults = nil
			s.runFor(25 * time.Second)
			verdict := s.evaluateStop(0)
			require.True(t, verdict.Safe, verdict.Reason)
		})
	}
}

// omitUnreachablePeers gives the peers of validator 0 the status of an earlier release, which reports none.
func omitUnreachablePeers(s scenario) {
	s.rewriteTo(s.machines[0], func(_ *machine, message wire.Message) wire.Message {
		if acknowledgement, isAcknowledgement := message.(*wire.StopAcknowledgement); isAcknowledgement {
			acknowledgement.UnreachablePeers = nil
		}
		return message
	})
}

func TestSafeToStopCountsAFailedLinkBetweenSitesOfEarlierReleases(t *testing.T) {
	t.Parallel()
	for _, fault := range []linkFault{{isCut: true}, {lossRate: 1}} {
		s := startPartialPartition(t, 4, fault)
		omitUnreachablePeers(s)
		require.False(t, s.evaluateStop(0).Safe)

		s.network.faults = nil
		s.updateAllConnections()
		s.runFor(25 * time.Second)
		verdict := s.evaluateStop(0)
		require.True(t, verdict.Safe, verdict.Reason)
	}
}

// Expected: the stop is refused. No round trip between sites shows a failed link within one site.
func TestKnownIssueSafeToStopIgnoresAFailedLinkBetweenEarlierReleases(t *testing.T) {
	t.Parallel()
	s := startPartialPartition(t, 1, linkFault{isCut: true})
	require.False(t, s.evaluateStop(0).Safe)
	omitUnreachablePeers(s)
	verdict := s.evaluateStop(0)
	require.True(t, verdict.Safe, verdict.Reason)

	s.machines[0].kill()
	s.runFor(5 * time.Second)
	height := s.machines[1].getHeight()
	s.runFor(30 * time.Second)
	require.Equal(t, height, s.machines[1].getHeight())
}

// Expected: the stop is refused. The verdict does not depend on how often a peer has restarted.
func TestKnownIssueSafeToStopCountsAPeerBetweenItsCrashes(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	crashing := s.machines[3]
	for range 5 {
		crashing.kill()
		s.runFor(5 * time.Second)
		crashing.start()
		s.runFor(10 * time.Second)
	}
	s.requireConfirmedStop(0)
	s.machines[0].kill()
	crashing.kill()
	s.runFor(5 * time.Second)
	require.Zero(t, s.countNewHeights(s.machines[1], 30*time.Second))
}

func (s scenario) countNewHeights(m *machine, duration time.Duration) uint64 {
	height := m.getHeight()
	s.runFor(duration)
	return m.getHeight() - height
}

// requireConfirmedStop waits until the verdicts of the validator with index stay safe for more heights than
// operator.ConfirmSafeToStop requires.
func (s scenario) requireConfirmedStop(index int) {
	const confirmationHeightCount = 30
	m, deadline := s.machines[index], s.now+30*time.Second
	for unsafeHeight := m.getHeight(); m.getHeight() < unsafeHeight+confirmationHeightCount; {
		if verdict := s.evaluateStop(index); !verdict.Safe {
			require.Less(s.t, s.now, deadline, verdict.Reason)
			unsafeHeight = m.getHeight()
		}
	}
}

// Expected: the stop is refused. The round trip of the limited links stays below a second while validator 0 relays.
func TestKnownIssueSafeToStopIgnoresARateLimitedLink(t *testing.T) {
	t.Parallel()
	s := startPartialPartition(t, 4, linkFault{bytesPerSecond: 6000})
	relayedHeightCount := s.countNewHeights(s.machines[1], 10*time.Second)
	s.requireConfirmedStop(0)
	s.machines[0].kill()
	s.runFor(5 * time.Second)
	require.Less(t, s.countNewHeights(s.machines[1], 10*time.Second), relayedHeightCount/4)
}
