package sim

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

// evaluateStop returns the verdict on the stake that remains without the validator with index.
func (s scenario) evaluateStop(index int) monitor.StopVerdict {
	server := httptest.NewServer(newMonitor(s.machines[index].process))
	defer server.Close()
	report, err := monitor.FetchReport(s.t.Context(), server.Listener.Addr().String())
	require.NoError(s.t, err)
	return report.EvaluateStop(0)
}

func (s scenario) getRehearsalStatus(index int) rehearsal.Status {
	return s.machines[index].process.replica.GetStatus().StopRehearsal
}

func (s scenario) startRehearsal(index int) {
	s.reserveStop(index, true)
	s.runFor(time.Second)
	p := s.machines[index].process
	p.deliverInput(p.replica.StopRehearsal.Start)
}

// rehearseStop returns the result of a rehearsal, and the longest time in it without a block at validator 1.
func (s scenario) rehearseStop(index int) (status rehearsal.Status, longestStall time.Duration) {
	s.startRehearsal(index)
	height, committedAt := s.machines[1].getHeight(), s.now
	for deadline := s.now + time.Minute; s.now < deadline; {
		s.reserveStop(index, true)
		s.runFor(100 * time.Millisecond)
		longestStall = max(longestStall, s.now-committedAt)
		status = s.getRehearsalStatus(index)
		if s.machines[1].getHeight() > height {
			height, committedAt = s.machines[1].getHeight(), s.now
			if status.State == rehearsal.StatePassed || status.State == rehearsal.StateFailed {
				break
			}
		}
	}
	s.t.Log(status, "longest stall:", longestStall)
	return status, longestStall
}

func (s scenario) countNewHeights(m *machine, duration time.Duration) uint64 {
	height := m.getHeight()
	s.runFor(duration)
	return m.getHeight() - height
}

func TestRehearsalPassesOnAHealthyNetwork(t *testing.T) {
	t.Parallel()
	fixedCadence := newConfig(5, 4, 2)
	fixedCadence.parameters.MinBlockIntervalMs = 2000
	for name, testCase := range map[string]struct {
		config   config
		isLoaded bool
	}{
		"one site":             {newConfig(1, 4, 1), true},
		"a site per validator": {newConfig(2, 4, 4), true},
		"seven in three sites": {newConfig(3, 7, 3), true},
		"idle":                 {newConfig(4, 4, 4), false},
		"fixed cadence":        {fixedCadence, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, testCase.config)
			s.startAll()
			if testCase.isLoaded {
				s.clients.startLoad(100 * time.Millisecond)
			}
			s.runFor(peers.MinUptime)
			for _, index := range []int{0, 2} {
				status, _ := s.rehearseStop(index)
				require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
				verdict := s.evaluateStop(index).RequireAcknowledgements()
				require.True(t, verdict.Safe, verdict.Reason)
				require.True(t, s.machines[1].process.replica.GetStatus().Absent.Has(index))

				s.reserveStop(index, false)
				s.runFor(time.Second)
				s.waitForBlocks(12, time.Minute)
				require.Equal(t, rehearsal.StateIdle, s.getRehearsalStatus(index).State)
				require.False(t, s.machines[1].process.replica.GetStatus().Absent.Has(index))
			}
		})
	}
}

// Validator 3 reaches 1 and 2 well only through 0.
func TestRehearsalFailsIfTheRemainingLinksCannotCarryTheChain(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		siteCount int
		fault     linkFault
	}{
		"rate limit":         {4, linkFault{bytesPerSecond: 6000}},
		"cut between sites":  {4, linkFault{isCut: true}},
		"cut within a site":  {1, linkFault{isCut: true}},
		"loss between sites": {4, linkFault{lossRate: 1}},
		"2 s between sites":  {4, linkFault{delay: 2 * time.Second}},
		"2 s within a site":  {1, linkFault{delay: 2 * time.Second}},
		"15 s within a site": {1, linkFault{delay: 15 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startPartialPartition(t, testCase.siteCount, testCase.fault)
			status, longestStall := s.rehearseStop(0)
			require.Equal(t, rehearsal.StateFailed, status.State, status.Detail)
			require.Less(t, longestStall, 3*time.Second)

			s.startRehearsal(0)
			s.runFor(100 * time.Millisecond)
			require.Equal(t, status, s.getRehearsalStatus(0), "no rehearsal starts within RetryDelay")

			s.network.faults = nil
			s.updateAllConnections()
			s.runFor(25 * time.Second)
			status, _ = s.rehearseStop(0)
			require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
		})
	}
}

// The limited links carry the votes, but without validator 0 a quarter of the blocks remains under this load.
func TestRehearsalFailsIfTheRemainingLinksCannotCarryTheBatches(t *testing.T) {
	t.Parallel()
	s := startPartialPartition(t, 4, linkFault{bytesPerSecond: 50_000})
	for index := range 60 {
		if index == 20 {
			s.startRehearsal(0)
		}
		firm := 1 + index%2
		require.NoError(t, s.machines[firm].submit(s.clients.buildLargeBatch(firm, 20)))
		s.runFor(250 * time.Millisecond)
		require.NotEqual(t, rehearsal.StatePassed, s.getRehearsalStatus(0).State)
	}
	require.Equal(t, rehearsal.StateFailed, s.getRehearsalStatus(0).State)
}

func TestRehearsalFailsIfTheQuorumNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.machines[3].process.syncTime = 900 * time.Millisecond // Below replica.SlowDelay.
	s.runFor(peers.MinUptime)
	status, _ := s.rehearseStop(0)
	require.Equal(t, rehearsal.StateFailed, status.State, status.Detail)
}

func TestValidatorResumesIfAPeerFailsAfterAPassedRehearsal(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	status, _ := s.rehearseStop(0)
	require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
	s.machines[3].kill()
	s.runFor(2 * time.Second)
	require.Equal(t, rehearsal.StateFailed, s.getRehearsalStatus(0).State)
	require.NotZero(t, s.countNewHeights(s.machines[1], 2*time.Second))
}

// Seven validators can spare 0 or 2, but not both, since the quorum would then need the slow disk of 6.
func TestRehearsalTestsTheAbsenceOfEarlierReserversToo(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 7, 2))
	s.machines[6].process.syncTime = 900 * time.Millisecond
	status, _ := s.rehearseStop(0)
	require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
	s.startRehearsal(2)
	for range 200 {
		s.runFor(100 * time.Millisecond)
		require.NotEqual(t, rehearsal.StatePassed, s.getRehearsalStatus(2).State)
	}
}

func TestTwoSpareValidatorsPassConcurrentRehearsals(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 7, 2))
	s.startRehearsal(0)
	status, _ := s.rehearseStop(2)
	require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
	s.waitUntil("both have passed", time.Second, func() bool {
		return s.getRehearsalStatus(0).State == rehearsal.StatePassed
	})
}

func TestMutedValidatorServesItsClientsAndResumesWhenItsReservationExpires(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 4))
	status, _ := s.rehearseStop(0)
	require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
	batch := s.clients.buildLargeBatch(0, 250)
	require.NoError(t, s.machines[0].submit(batch))
	s.waitUntil("the batch commits", time.Second, func() bool { return s.hasOutcome(batch) })
	require.Equal(t, status, s.getRehearsalStatus(0))

	s.runFor(31 * time.Second)
	require.Equal(t, rehearsal.StateIdle, s.getRehearsalStatus(0).State)
	require.False(t, s.machines[1].process.replica.GetStatus().Absent.Has(0))
}

func TestStopReliesOnNoPeerBetweenItsCrashes(t *testing.T) {
	t.Parallel()
	for _, uptime := range []time.Duration{10 * time.Second, 40 * time.Second} {
		s := startScenario(t, newConfig(1, 4, 2))
		for crashIndex := range 4 {
			s.machines[3].kill()
			s.runFor(5 * time.Second)
			s.machines[3].start()
			s.runFor(uptime)
			if crashIndex == 0 && uptime >= peers.MinUptime {
				continue // See TestStopReliesOnAPeerAgainAfterOneCrash.
			}
			verdict := s.evaluateStop(0)
			require.False(t, verdict.Safe)
			require.Contains(t, verdict.Reason, "crashed too recently: "+s.machines[3].name)
		}
	}
}

func TestStopReliesOnAPeerAgainAfterOneCrash(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.machines[3].kill()
	s.runFor(5 * time.Second)
	s.machines[3].start()
	s.runFor(peers.MinUptime + 5*time.Second)
	verdict := s.evaluateStop(0)
	require.True(t, verdict.Safe, verdict.Reason)
}
