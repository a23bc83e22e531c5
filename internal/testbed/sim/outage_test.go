package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startIdleScenario returns a network with no operation pending, for long simulated times.
func startIdleScenario(t *testing.T, config config) scenario {
	s := startScenario(t, config)
	s.requireRecovery()
	s.config.diskAuditRate = 0
	return s
}

func TestCommitsResumeAfterADayWithoutQuorum(t *testing.T) {
	t.Parallel()
	s := startIdleScenario(t, newConfig(1, 4, 1))
	s.machines[0].cutPower()
	s.machines[1].cutPower()
	s.runFor(24 * time.Hour)
	s.startAll()
	s.requireRecovery()
}

func TestCommitsResumeAfterTenThousandFailedRounds(t *testing.T) {
	t.Parallel()
	config := newConfig(2, 7, 1)
	s := startIdleScenario(t, config)
	laggard := s.machines[6]
	laggard.kill()
	// No two clocks agree, so every proposal gets a nil quorum without waiting for a timeout.
	for _, m := range s.machines {
		m.clockOffset = time.Duration(m.firm) * time.Hour
	}
	s.waitUntil("10,000 rounds have failed", 24*time.Hour, func() bool { return getRound(s.machines[0]) >= 10_000 })
	// The chain now needs the validator that is 10,000 rounds behind, and the timeouts of late rounds.
	s.machines[4].kill()
	s.machines[5].kill()
	for _, m := range s.machines {
		m.clockOffset = 7 * time.Hour
	}
	laggard.start()
	s.waitForBlocks(1, recoveryTimeout)
	s.startAll()
	s.requireRecovery()
}

func TestLostVotesAndProposalsAreSentAgain(t *testing.T) {
	t.Parallel()
	for step := chain.StepPropose; step <= chain.StepPrecommit; step++ {
		t.Run(step.String(), func(t *testing.T) {
			s := startScenario(t, newConfig(3, 4, 2))
			s.clients.stopLoad()
			undo := s.dropStep(step)
			s.runFor(5 * time.Second)
			height := s.history.getHeight()
			s.runFor(55 * time.Second)
			require.Equal(t, height, s.history.getHeight())
			undo()
			s.requireRecovery()
		})
	}
}

func TestLaggingValidatorThatTheQuorumNeedsCatchesUp(t *testing.T) {
	t.Parallel()
	for _, lag := range []uint64{1, 300} {
		t.Run(fmt.Sprint(lag, " blocks behind"), func(t *testing.T) {
			s := startScenario(t, newConfig(4, 4, 2))
			laggard := s.machines[0]
			target := laggard.getHeight() + lag
			laggard.kill()
			s.waitUntil("the others are ahead", 5*time.Minute, func() bool { return s.history.getHeight() >= target })
			s.machines[1].kill()
			s.runFor(5 * time.Second)
			laggard.start()
			s.waitForBlocks(5, recoveryTimeout)
			require.Greater(t, laggard.getHeight(), target)
		})
	}
}

func TestCatchUpPassesOverPeersThatDoNotServeBlocks(t *testing.T) {
	t.Parallel()
	config := newConfig(5, 7, 3)
	// The laggard's own site, which it prefers, holds only the Byzantine peer and the pruned validator.
	const laggardFirm, byzantineFirm, prunedFirm = 0, 3, 6
	config.behaviors[byzantineFirm] = tampersWithCatchUp
	config.options.Store.SegmentBytes = 4000
	config.options.Ledger.CheckpointBlocks = 4
	s := startScenario(t, config)
	laggard, pruned := s.machines[laggardFirm], s.machines[prunedFirm].process.replica.GetStore()
	laggard.kill()
	s.waitForBlocks(100, 2*time.Minute)
	require.NoError(t, pruned.Prune(s.machines[prunedFirm].process.replica.GetLedger().GetCheckpointHeight()))
	s.machines[prunedFirm].storedBlocks = storedBlockRecord{} // That was within the retention.
	base, _ := pruned.GetRange()
	require.Greater(t, base, uint64(90))
	s.dropMessages(wire.TypeBlocksResponse, func(from, _ *machine) bool { return from.firm == byzantineFirm })
	target := s.history.getHeight()
	laggard.start()
	s.waitUntil("it is ready", recoveryTimeout, laggard.isReady)
	require.GreaterOrEqual(t, laggard.getHeight()+1, target)
}
