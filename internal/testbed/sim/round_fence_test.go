package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// restartTimeout bounds the time from a start to the first commit or vote.
const restartTimeout = 5 * time.Second

var restores = map[string]func(*machine){
	"whole machine": (*machine).restoreBackup,
	"copied files":  (*machine).restoreFiles,
	"data volume":   (*machine).restoreVolume,
}

func (s scenario) killAll() {
	for _, m := range s.machines {
		m.kill()
	}
}

// In each iteration the victim's last vote reaches no peer that returns, and the chain needs the victim.
func TestRolledBackValidatorSignsNothingTwiceAndEndsTheStall(t *testing.T) {
	t.Parallel()
	for name, restore := range restores {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, newConfig(1, 4, 2))
			victim, witness := s.machines[0], s.machines[3]
			for range 6 {
				s.startAll()
				s.waitUntil("all vote", recoveryTimeout, func() bool {
					return !slices.ContainsFunc(
						s.machines,
						func(m *machine) bool { return !m.process.replica.GetStatus().Signing },
					)
				})
				s.machines[1].kill()
				s.machines[2].kill()
				victim.takeBackup()
				s.runFor(3 * time.Second)
				victim.kill()
				witness.kill()
				restore(victim)
				for _, m := range s.machines[:3] {
					m.start()
				}
				s.waitForBlocks(10, recoveryTimeout)
			}
			s.startAll()
			s.requireRecovery()
		})
	}
}

func TestRepeatedRollbacksAtOneHeightNeverRepeatARound(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(2, 4, 2))
	victim := s.machines[0]
	s.machines[3].kill()
	undo := s.dropStep(chain.StepPropose)
	s.runFor(time.Second)
	victim.takeBackup()
	height, lastRound := victim.getHeight()+1, int32(-1)
	for range 5 {
		votes := recordVotes(victim)
		s.waitUntil(
			"it votes",
			time.Minute,
			func() bool { return len(*votes) > 0 && (*votes)[len(*votes)-1].Height == height },
		)
		round := (*votes)[len(*votes)-1].Round
		require.Greater(t, round, lastRound)
		lastRound = round
		s.killAll()
		victim.restoreBackup()
		for _, m := range s.machines[:3] {
			m.start()
		}
	}
	undo()
	s.startAll()
	s.requireRecovery()
}

func TestChainStallsWhenMoreThanAThirdIsKnownToBeRestored(t *testing.T) {
	t.Parallel()
	t.Run("idle", func(t *testing.T) { checkStallAfterRestores(t, scenario.waitUntilIdle, (*machine).isReady) })
	t.Run("under load", func(t *testing.T) { checkStallAfterRestores(t, func(scenario) {}, servesReceipts) })
}

func checkStallAfterRestores(t *testing.T, prepareCrash func(scenario), servesReads func(*machine) bool) {
	s := startScenario(t, newConfig(3, 4, 2))
	s.machines[0].takeBackup()
	s.machines[1].takeBackup()
	s.waitForBlocks(5, recoveryTimeout)
	prepareCrash(s)
	s.killAll()
	s.machines[0].restoreFiles()
	s.machines[1].restoreFiles()
	first, second := recordVotes(s.machines[0]), recordVotes(s.machines[1])
	s.startAll()
	s.runFor(time.Minute)
	require.Empty(t, append(*first, *second...))
	require.True(t, servesReads(s.machines[2]))
}

func TestCommitsResumeSoonAfterAPowerLossOnAllValidators(t *testing.T) {
	t.Parallel()
	for _, downCount := range []int{0, 2} {
		t.Run(fmt.Sprint(downCount, " stay down"), func(t *testing.T) {
			s := startScenario(t, newConfig(4, 7, 3))
			for range 10 {
				s.runFor(s.drawDuration(0, 2*time.Second))
				for _, m := range s.machines {
					m.cutPower()
				}
				for _, m := range s.machines[downCount:] {
					m.start()
				}
				s.waitForBlocks(1, restartTimeout)
			}
			s.startAll()
			s.requireRecovery()
		})
	}
}

func TestCommitsResumeSoonAfterAPowerLossOn120ValidatorsOfTheReferenceNetwork(t *testing.T) {
	testtier.SkipIfQuick(t, "it simulates 120 validators")
	t.Parallel()
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	config := newConfig(1, 120, len(topology.Sites))
	config.diskAuditRate = 0
	for from, roundTrips := range topology.RoundTrips {
		for to, roundTrip := range roundTrips {
			config.oneWayDelays[from][to] = max(roundTrip/2, config.oneWayDelays[from][from])
		}
	}
	s := startScenario(t, config)
	for _, m := range s.machines {
		m.cutPower()
	}
	s.startAll()
	s.waitForBlocks(1, restartTimeout)
	restarted := s.machines[0]
	s.waitUntil(
		"it votes in round 0",
		recoveryTimeout,
		func() bool { return restarted.process.replica.GetStatus().Signing },
	)
	restarted.cutPower()
	votes := recordVotes(restarted)
	restarted.start()
	s.waitUntil(
		"it votes again",
		restartTimeout,
		func() bool { return restarted.process.replica.GetStatus().Signing && len(*votes) > 0 },
	)
}

// The others would otherwise wait out each timeout of the rounds below the fence, at W heights.
func TestHeightsThatNeedARestartedValidatorWaitForNoTimeout(t *testing.T) {
	t.Parallel()
	config := newConfig(8, 7, 3)
	config.options.ProposeTimeout = time.Minute
	s := startScenario(t, config)
	s.machines[5].kill()
	s.machines[6].kill()
	for _, m := range s.machines[:5] {
		s.waitForBlocks(10, recoveryTimeout)
		m.kill()
		s.runFor(time.Second)
		m.start()
		s.waitUntil("it has passed its fence", 2*restartTimeout, func() bool {
			return m.process.replica.GetStatus().Signing
		})
	}
}

func TestRestartedValidatorVotesSoonWithoutAbstainingOnAMovingOrIdleChain(t *testing.T) {
	t.Parallel()
	for _, start := range []func(*testing.T, config) scenario{startScenario, startIdleScenario} {
		s := start(t, newConfig(5, 7, 3))
		for _, m := range s.machines {
			m.cutPower()
			s.runFor(10 * time.Second)
			votes, abstentionCount := recordVotes(m), s.countEvents(event.AbstentionSent{})
			m.start()
			s.waitUntil("it votes", restartTimeout, func() bool { return len(*votes) > 0 })
			require.Equal(t, abstentionCount, s.countEvents(event.AbstentionSent{}))
			s.runFor(5 * time.Second)
		}
	}
}

func TestRestartedValidatorVotesSoonAtAFixedCadence(t *testing.T) {
	t.Parallel()
	config := newConfig(7, 7, 3)
	config.parameters.MinBlockIntervalMs = 2000
	s := newScenario(t, config)
	s.startAll()
	s.waitForBlocks(4, recoveryTimeout)
	for count := range 30 {
		m := s.machines[count%len(s.machines)]
		m.cutPower()
		s.runFor(s.drawDuration(0, 2*time.Second))
		votes := recordVotes(m)
		m.start()
		s.waitUntil("it votes", restartTimeout, func() bool { return len(*votes) > 0 })
	}
}

func TestChainOfProtocol1CarriesOnlyItsOwnMessagesAndGetsTheRoundFenceAtActivation(t *testing.T) {
	t.Parallel()
	config := newConfig(6, 4, 2)
	config.parameters.ProtocolVersion = 1
	s := startScenario(t, config)
	undo := s.addLinkFault(
		linkFault{selects: selectAllLinks, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
			require.NotContains(t, []wire.Type{
				wire.TypeRoundAnswer, wire.TypeAbstention, wire.TypeTip, wire.TypeConflictingCommit, wire.TypeFork,
			}, message.GetType())
			return message
		}},
	)
	s.killAll()
	s.startAll()
	s.waitForBlocks(10, recoveryTimeout)
	undo()

	s.submitActivation(chain.ProtocolV2)
	for !s.history.getEpoch(s.history.getHeight() + 1).Parameters.GetProtocol().HasRoundFence {
		require.Zero(t, s.countEvents(event.AbstentionSent{}))
		s.killAll()
		s.startAll()
		s.waitForBlocks(1, restartTimeout)
		require.Less(t, s.history.getHeight(), uint64(100), "the activation was rejected")
	}
	s.killAll()
	s.startAll()
	s.requireRecovery()
	require.Positive(t, s.countEvents(event.AbstentionSent{}))
}
