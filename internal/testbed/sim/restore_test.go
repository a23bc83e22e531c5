package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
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

// A waiver covers the heights in flight at the stall, but the restored validators have forgotten later votes too.
func TestKnownIssueWaiverEndsWhenALateValidatorSuppliesBlocks(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 5, 2)
	config.stakes = []uint64{10, 10, 10, 10, 1}
	config.parameters.MinBlockIntervalMs = 400
	s := startScenario(t, config)
	s.waitUntilIdle()
	chosen, other, witness, intact, late := s.machines[0], s.machines[1], s.machines[2], s.machines[3], s.machines[4]
	stallHeight := intact.getHeight()
	s.killAll()
	chosen.takeBackup()
	other.takeBackup()
	waivedHeight := stallHeight + uint64(config.pipelineDepth) + 1
	for _, m := range []*machine{chosen, other, witness, late} {
		m.start()
	}
	s.waitUntil("the waived height commits", time.Minute, func() bool { return late.getHeight() >= waivedHeight })
	require.Equal(t, waivedHeight, late.getHeight())
	late.kill()
	s.waitUntil("a later block commits", time.Minute, func() bool { return witness.getHeight() > waivedHeight })
	s.killAll()
	chosen.restoreFiles()
	other.restoreFiles()
	for _, m := range []*machine{chosen, other, intact} {
		m.start()
	}
	s.runFor(30 * time.Second)
	require.Equal(t, stallHeight, intact.getHeight())
	s.acceptSigningLoss(chosen, stallHeight)
	chosen.start()
	s.runDespiteViolations(10 * time.Second)

	late.start()
	s.runDespiteViolations(30 * time.Second)
	witness.start()
	s.runDespiteViolations(30 * time.Second)
	require.NotNil(t, witness.process.replica.GetStatus().Fork)
}
