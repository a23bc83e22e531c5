package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// waitUntilIdle ends the load, and returns between two empty blocks, when no height is in flight.
func (s scenario) waitUntilIdle() {
	s.t.Helper()
	s.clients.stopLoad()
	s.runFor(10 * time.Second)
	s.waitForBlocks(1, recoveryTimeout)
	s.runFor(500 * time.Millisecond)
}

// A validator that has lost its disk may have decided the next height alone, and shown it to a client.
func TestNoReadsInAStallWithLostLogsIfTheNextHeightHasPrecommits(t *testing.T) {
	t.Parallel()
	s, height, undo := startChainingScenario(t, newConfig(5, 4, 2))
	s.runFor(10 * time.Second)
	s.killAll()
	undo()
	s.machines[2].wipeDisk()
	s.machines[3].wipeDisk()
	s.startAll()
	s.runFor(time.Minute)
	for index, m := range s.machines {
		require.Equal(t, height-1, m.getHeight())
		require.False(t, m.isReady())
		require.Equal(t, index < 2, m.process.replica.GetStatus().IsStalled, "only intact ones serve receipts and blocks")
	}
}

func TestValidatorThatResumesFromAPauseIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.clients.stopLoad()
	paused := s.machines[3]
	s.waitUntil("it is ready", recoveryTimeout, paused.isReady)
	status := paused.process.replica.GetStatus()
	resume := pauseProcess(paused)
	s.runFor(15 * time.Second)
	status.ApplyExpiry(paused.process.GetMonotonic())
	require.False(t, status.Ready, "the status from before the pause")

	missedHeight := s.history.getHeight()
	s.runFor(100 * time.Millisecond)
	resume()
	s.waitUntil("it is ready again", recoveryTimeout, paused.isReady)
	require.GreaterOrEqual(t, paused.getHeight(), missedHeight)
}

func TestValidatorWithAHungDiskIsNotReadyAndHoldsABoundedNumberOfBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(2, 4, 2))
	hung := s.machines[3]
	s.waitUntil("it is ready", recoveryTimeout, hung.isReady)
	hung.process.areJobsBlocked = true
	s.runFor(5 * time.Second)
	require.False(t, hung.isReady())
	status := hung.process.replica.GetStatus()
	require.True(t, status.IsDiskBehind)
	require.True(t, status.CanServeBoundedReads())

	s.runFor(10 * time.Second)
	decisionCount, height := s.countEvents(event.BlockDecided{}), s.history.getHeight()
	s.waitForBlocks(100, time.Minute)
	othersCount := 3 * int(s.history.getHeight()-height+uint64(s.config.pipelineDepth))
	require.LessOrEqual(t, s.countEvents(event.BlockDecided{})-decisionCount, othersCount, "only the others decide")

	hung.process.areJobsBlocked = false
	s.waitUntil("it is ready again", recoveryTimeout, hung.isReady)
	s.requireRecovery()
}

func TestValidatorWithASlowDiskServesNoReadDuringItsFirstCatchUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(2, 4, 2))
	s.waitForBlocks(100, time.Minute)
	slow := s.machines[3]
	slow.kill()
	slow.wipeDisk()
	slow.start()
	slow.process.extraDelay = 20 * time.Second
	s.waitUntil("its disk is behind", 5*time.Minute, func() bool { return slow.process.replica.GetStatus().IsDiskBehind })
	status := slow.process.replica.GetStatus()
	require.Less(t, status.Height, uint64(100))
	require.False(t, status.CanServeBoundedReads())

	slow.process.extraDelay = 0
	s.requireRecovery()
}

// The others are no quorum, but they can complete a certificate with this validator's last precommit.
func TestValidatorThatHearsNobodyAfterItsPrecommitIsNotReady(t *testing.T) {
	t.Parallel()
	config := newConfig(3, 4, 1)
	config.stakes[0] = 2
	s, height, _ := startChainingScenario(t, config)
	isolated := s.machines[0]
	votes := recordVotes(isolated)
	s.waitUntil("it has precommitted the next height", recoveryTimeout, func() bool {
		return isolated.getHeight() == height-1 && slices.ContainsFunc(*votes, func(vote chain.Ballot) bool {
			return vote.Step == chain.StepPrecommit && vote.Height == height
		})
	})
	s.machines[1].kill()
	s.runFor(5 * time.Second)
	require.True(t, isolated.isReady())
	s.machines[2].kill()
	s.machines[3].kill()
	s.runFor(5 * time.Second)
	require.False(t, isolated.isReady())
}
