package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The backup lacks only votes that no running peer holds, and the chain needs the restored validator.
func TestRestoreAfterAStallSignsNothingUnderProtocol1(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*machine){
		"copied files": (*machine).restoreFiles, "volume snapshot": (*machine).restoreVolume,
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(4, 4, 2)
			config.parameters.ProtocolVersion = 1
			s := startScenario(t, config)
			victim := s.machines[0]
			votes := recordVotes(victim)
			victim.takeBackup()
			undo := s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Validator == victim.firm })
			s.waitForBlocks(5, recoveryTimeout)
			require.NotEmpty(t, *votes)
			s.clients.stopLoad()
			for _, m := range s.machines {
				m.kill()
			}
			undo()
			restore(victim)
			votes = recordVotes(victim)
			for _, m := range s.machines[:3] {
				m.start()
			}
			s.runFor(time.Minute)
			require.Empty(t, *votes)
			require.Contains(t, victim.process.replica.GetStatus().SigningDetail, "the signing log is lost")
			s.machines[3].start()
			s.requireRecovery()
		})
	}
}

func TestValidatorReportsSigningOnlyOnceItsLogIsCleanOnDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := startScenario(t, newConfig(seed, 4, 2))
		victim := s.machines[0]
		victim.wipeDisk()
		victim.start()
		for deadline := s.now + time.Minute; !victim.process.replica.GetStatus().Signing; {
			require.True(t, s.runNextTask(deadline))
		}
		log, err := signinglog.Open(victim.buildCrashImage(), s.chainID, signinglog.Options{Salt: 1})
		require.NoError(t, err)
		require.False(t, log.IsLost(), "seed %d", seed)

		victim.cutPower()
		s.machines[1].wipeDisk()
		s.startAll()
		s.requireRecovery()
	}
}

func TestIntactValidatorsServeReadsInAStallWithLostLogs(t *testing.T) {
	t.Parallel()
	t.Run("idle", func(t *testing.T) { checkReadsInStallWithLostLogs(t, scenario.waitUntilIdle, (*machine).isReady) })
	t.Run("heights in flight", func(t *testing.T) {
		checkReadsInStallWithLostLogs(t, func(s scenario) { s.clients.stopLoad() }, servesReceipts)
	})
}

// servesReceipts reports whether m serves at least receipts and blocks. With a height in flight that a lost log may
// have decided, it must not serve the present state.
func servesReceipts(m *machine) bool { return m.isReady() || m.process.replica.GetStatus().IsStalled }

func checkReadsInStallWithLostLogs(t *testing.T, endLoad func(scenario), servesReads func(*machine) bool) {
	s := startScenario(t, newConfig(5, 4, 2))
	endLoad(s)
	s.killAll()
	s.machines[2].wipeDisk()
	s.machines[3].wipeDisk()
	intact := s.machines[0]
	votes := recordVotes(intact)
	intact.start()
	s.machines[1].start()
	s.runFor(time.Minute)
	require.False(t, intact.isReady(), "half of the stake is unreachable and may be ahead")

	s.startAll()
	s.waitUntil("both intact validators serve reads", recoveryTimeout, func() bool {
		return servesReads(intact) && servesReads(s.machines[1])
	})
	require.Empty(t, *votes)
	require.False(t, servesReceipts(s.machines[2]))
}

// Only the stopped witness has decided the last block. One of the other two signers denies its precommit.
func TestLateAnswerDoesNotConfirmTheHeightOfAStalledChain(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		s := startScenario(t, newConfig(5, 4, 2))
		s.waitUntilIdle()
		restarted, faulty, delayed, witness := s.machines[0], s.machines[1], s.machines[2], s.machines[3]
		restarted.kill()
		height := s.history.getHeight()
		s.dropVotes(func(to *machine, vote chain.Vote) bool {
			return vote.Height > height && vote.Step == chain.StepPrecommit && to != witness
		})
		s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
		s.waitUntil("the witness decides a block", time.Minute, func() bool { return witness.getHeight() > height })
		witness.kill()
		s.rewriteTo(restarted, func(from *machine, message wire.Message) wire.Message {
			if answer, isAnswer := message.(*wire.RoundAnswer); isAnswer && from == faulty {
				clear(answer.PassedRounds)
			}
			return message
		})
		s.dropMessages(wire.TypeRoundAnswer, func(from, _ *machine) bool { return from == delayed })
		if isRestarted {
			delayed.restart()
		}
		restarted.start()
		s.runFor(30 * time.Second)
		require.Equal(t, height, restarted.getHeight())
		require.False(t, restarted.isReady())
	}
}

// An answer with too low a height would give a rejoining peer too low a fence.
func TestValidatorThatKeptOnlyItsSigningLogAnswersNoRejoinRequestUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(6, 4, 2))
	victim, restarted := s.machines[0], s.machines[1]
	height := victim.getHeight()
	victim.kill()
	for _, name := range listFiles(victim.disk, ".") {
		if !strings.Contains(name, signinglog.Directory+"/") {
			require.NoError(t, victim.disk.Remove(name))
		}
	}
	victim.recordDataLoss(false)
	allowBlocks := s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == victim })
	s.rewriteTo(restarted, func(from *machine, message wire.Message) wire.Message {
		if answer, isAnswer := message.(*wire.RoundAnswer); isAnswer && from == victim {
			require.GreaterOrEqual(t, answer.Height, height)
		}
		return message
	})
	victim.start()
	restarted.kill()
	restarted.start()
	s.runFor(5 * time.Second)
	allowBlocks()
	s.requireRecovery()
}

// buildStallWithWaiver returns a stall in which machines 0 and 1 have forgotten a block that only the stopped machine 2
// has. Machine 0 has a waiver, and is stopped too. loseData is how it has forgotten the block.
func buildStallWithWaiver(t *testing.T, loseData func(*machine)) (s scenario, stallHeight uint64) {
	s = startScenario(t, newConfig(1, 4, 2))
	s.waitUntilIdle()
	chosen, other, witness, intact := s.machines[0], s.machines[1], s.machines[2], s.machines[3]
	s.killAll()
	chosen.takeBackup()
	other.takeBackup()
	for _, m := range s.machines[:3] {
		m.start()
	}
	height := witness.getHeight()
	s.waitUntil("a block commits", time.Minute, func() bool { return witness.getHeight() > height })
	s.killAll()
	loseData(chosen)
	other.restoreFiles()
	for _, m := range []*machine{chosen, other, intact} {
		m.start()
	}
	s.runFor(30 * time.Second)
	stallHeight = intact.getHeight()
	s.acceptSigningLoss(chosen, stallHeight)
	return s, stallHeight
}

// acceptSigningLoss stops m, and gives it a waiver.
func (s scenario) acceptSigningLoss(m *machine, stallHeight uint64) {
	m.kill()
	require.NoError(s.t, waiver.WriteStallHeight(m.disk, stallHeight))
	log, err := signinglog.Open(m.disk, s.chainID, signinglog.Options{Salt: 1})
	require.NoError(s.t, err)
	log.AcceptLoss(stallHeight)
	require.NoError(s.t, log.Close())
}

func TestWaiverLetsNoOtherRestoredValidatorVote(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(*machine){"restored": (*machine).restoreFiles, "lost": (*machine).wipeDisk} {
		t.Run(name+", running", func(t *testing.T) { requireOnlyChosenValidatorVotes(t, loseData, false) })
		t.Run(name+", started later", func(t *testing.T) { requireOnlyChosenValidatorVotes(t, loseData, true) })
	}
}

func requireOnlyChosenValidatorVotes(t *testing.T, loseData func(*machine), restartsOther bool) {
	s, stallHeight := buildStallWithWaiver(t, loseData)
	chosen, other, witness, intact := s.machines[0], s.machines[1], s.machines[2], s.machines[3]
	if restartsOther {
		other.kill()
		other.start()
	}
	votes := recordVotes(other)
	chosen.start()
	s.runDespiteViolations(time.Minute)
	require.Equal(t, stallHeight, intact.getHeight(), "a second branch has started")
	require.Empty(t, *votes)

	witness.start()
	s.runDespiteViolations(time.Minute)
	for _, m := range s.machines {
		status := m.process.replica.GetStatus()
		require.True(t, status.Fork == nil && status.Signing, "%s: %s", m.name, status.SigningDetail)
	}
}

// The restored validators have also forgotten votes above the heights that were in flight at the stall. A validator
// that was down supplies lateBlockCount such blocks.
func TestWaiverOutlastsTheBlocksThatALateValidatorSupplies(t *testing.T) {
	t.Parallel()
	for lateBlockCount := range uint64(9) {
		for _, hasSigner := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d blocks, remote signer %t", lateBlockCount, hasSigner), func(t *testing.T) {
				requireNoForkAfterLateBlocks(t, lateBlockCount, hasSigner)
			})
		}
	}
}

func requireNoForkAfterLateBlocks(t *testing.T, lateBlockCount uint64, hasSigner bool) {
	config := newConfig(1, 5, 2)
	config.pipelineDepth = 4
	config.stakes = []uint64{10, 10, 10, 10, 1}
	config.parameters.MinBlockIntervalMs = 400
	s := newScenario(t, config)
	chosen, other, witness, intact, late := s.machines[0], s.machines[1], s.machines[2], s.machines[3], s.machines[4]
	if hasSigner {
		attachRemoteSigner(chosen)
	}
	s.startAll()
	s.waitForBlocks(10, recoveryTimeout)
	s.waitUntilIdle()
	stallHeight := intact.getHeight()
	s.killAll()
	chosen.takeBackup()
	other.takeBackup()
	for _, m := range []*machine{chosen, other, witness, late} {
		m.start()
	}
	lateHeight := stallHeight + lateBlockCount
	s.waitUntil("the late validator has its blocks", time.Minute, func() bool { return late.getHeight() >= lateHeight })
	late.kill()
	s.waitUntil("later blocks commit", time.Minute, func() bool { return witness.getHeight() > lateHeight+2 })
	s.killAll()
	chosen.restoreFiles()
	other.restoreFiles()
	if host := chosen.signerHost; hasSigner {
		host.disk = disk.NewMemory()
		host.restart(chosen.name)
		require.True(t, host.log.AcceptLossAbove(stallHeight))
	} else {
		s.acceptSigningLoss(chosen, stallHeight)
	}
	votes := recordVotes(other)
	for _, m := range []*machine{other, intact, chosen, late} {
		m.start()
		s.runDespiteViolations(10 * time.Second)
	}
	chosen.restart()
	other.restart()
	s.runDespiteViolations(10 * time.Second)
	require.Empty(t, *votes)

	witness.start()
	s.runDespiteViolations(time.Minute)
	for _, m := range s.machines {
		status := m.process.replica.GetStatus()
		require.True(t, status.Fork == nil && status.Signing, "%s: %s", m.name, status.SigningDetail)
	}

	// The waiver has ended, so a restored validator that the chain needs votes again.
	other.takeBackup()
	s.killAll()
	other.restoreFiles()
	for _, m := range []*machine{chosen, other, intact} {
		m.start()
	}
	height := intact.getHeight()
	s.runDespiteViolations(30 * time.Second)
	require.Greater(t, intact.getHeight(), height+2)
}
