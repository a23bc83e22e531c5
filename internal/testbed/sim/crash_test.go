package sim

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// runUntilPowerCut returns at the event in which m reaches its writeCount-th disk operation.
func (s scenario) runUntilPowerCut(m *machine, writeCount int) {
	m.writesUntilPowerCut = writeCount
	for deadline := s.now + time.Minute; m.process != nil; {
		require.True(s.t, s.runNextTask(deadline), "%s made fewer than %d disk operations", m, writeCount)
	}
}

// With one validator down the chain needs the other three, so the victim resumes in the middle of a round.
func TestPowerLossWhileSigningNeverChangesASentMessage(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.Signer.CompactionBytes = 1500
	s := startScenario(t, config)
	s.machines[3].kill()
	for writeCount := 1; writeCount <= 40; writeCount++ {
		s.runUntilPowerCut(s.machines[0], writeCount)
		s.waitForBlocks(5, recoveryTimeout)
	}
	require.GreaterOrEqual(t, s.coverage["power cuts inside a step"], 40)
	s.machines[3].start()
	s.requireRecovery()
}

func TestPowerLossAtEachWriteOfACommitNeedsNoRepair(t *testing.T) {
	t.Parallel()
	for _, isEverywhere := range []bool{false, true} {
		config := newConfig(2, 4, 2)
		config.options.Store.SegmentBytes, config.options.Ledger.CheckpointBlocks, config.options.Ledger.SegmentRecords = 6000, 2, 16
		s := startScenario(t, config)
		for writeCount := 1; writeCount <= 60; writeCount++ {
			s.runUntilPowerCut(s.machines[0], writeCount)
			if isEverywhere {
				for _, m := range s.machines {
					m.cutPower()
				}
			}
			s.startAll()
			s.waitUntil("it is ready", recoveryTimeout, s.machines[0].isReady)
			s.waitForBlocks(1, recoveryTimeout)
		}
		s.requireRecovery()
		require.Greater(t, s.coverage["receipts"], 100)
	}
}

func TestLockSurvivesRestart(t *testing.T) {
	runAtFirstUnfencedHeights(t, checkLockSurvivesRestart)
}

func checkLockSurvivesRestart(t *testing.T, protocolVersion uint32, height uint64) {
	config := newConfig(3, 4, 1)
	config.pipelineDepth = 1
	config.parameters.ProtocolVersion = protocolVersion
	s := newScenario(t, config)
	locked := s.machines[getProposer(t, config, height, 0)]
	blind := s.machines[(locked.firm+1)%4]
	// One validator sees no proposal, and the locked one's prevote stays hidden. So only it sees a
	// quorum in round 0, and no later block gets a quorum without it.
	undo := s.dropVotes(func(to *machine, vote chain.Vote) bool {
		if vote.Height < height {
			return false
		}
		if vote.Step == chain.StepPropose {
			return to == blind || vote.Validator == blind.firm || vote.Validator == locked.firm && vote.Round > 0
		}
		return vote.Step == chain.StepPrevote && vote.Round == 0 && vote.Validator == locked.firm
	})
	var lock chain.Ballot
	locked.onVoteSent = func(vote ownVote) { lock = vote.Ballot }
	s.startAll()
	for lock.Step != chain.StepPrecommit || lock.Height < height {
		require.True(t, s.runNextTask(time.Minute))
	}
	require.False(t, lock.BlockHash.IsZero())
	locked.cutPower()
	locked.start()
	require.Equal(t, lock.BlockHash, locked.process.replica.GetStore().ListUncommitted()[0].Header.ComputeHash())

	votes := recordVotes(locked)
	s.waitUntil("it has voted on another block's proposal", time.Minute, func() bool {
		return slices.ContainsFunc(s.signing.getHeight(height).prevotedBlocks, func(other chain.Ballot) bool {
			return other.BlockHash != lock.BlockHash && other.Round > 1 &&
				slices.Contains(*votes, chain.Ballot{Step: chain.StepPrevote, Height: height, Round: other.Round})
		})
	})
	for _, vote := range *votes {
		require.Contains(t, []chain.Hash{{}, lock.BlockHash}, vote.BlockHash)
	}
	undo()
	s.requireRecovery()
}

// After the power loss no mempool holds the block's batch, and only one validator may send it.
func TestRestartedValidatorSuppliesTheBlockThatItPrecommitted(t *testing.T) {
	t.Parallel()
	config := newConfig(3, 4, 1)
	config.pipelineDepth = 1
	s := startIdleScenario(t, config)
	holder, absent := s.machines[0], s.machines[3]
	absent.kill()
	s.waitForBlocks(8, time.Minute)
	undo := s.dropStep(chain.StepPrecommit)
	batch, votes := s.clients.buildLargeBatch(0, 1), recordVotes(holder)
	require.NoError(t, holder.submit(batch))
	s.runFor(time.Second)
	lock := (*votes)[len(*votes)-1]
	require.Equal(t, chain.StepPrecommit, lock.Step)
	for _, m := range s.machines {
		m.cutPower()
	}
	allowBatches := s.dropMessages(wire.TypeBatches, func(from, _ *machine) bool { return from != holder })
	s.startAll()
	s.waitUntil("the absent validator has stored the undecided block", recoveryTimeout, func() bool {
		return slices.ContainsFunc(absent.openStore(absent.buildCrashImage()).ListUncommitted(),
			func(block *chain.Block) bool {
				return block.Header.ComputeHash() == lock.BlockHash && slices.Contains(block.BatchIDs, batch.ID)
			})
	})
	allowBatches()
	undo()
	s.requireRecovery()
	require.Equal(t, lock.BlockHash, s.history.hashes[lock.Height-1])
}

// damageSigningRecord flips a random bit of the signing log, except in the empty frame and the zeros at its end,
// whose damage loses no record.
func damageSigningRecord(m *machine) {
	m.kill()
	data, err := disk.ReadFile(m.disk, signinglog.LogPath)
	m.cluster.checkSetup(err)
	const maxEmptyFrameBytes = 64
	bitIndex := m.cluster.random.Int64N(8 * int64(len(bytes.TrimRight(data, "\x00"))-maxEmptyFrameBytes))
	m.cluster.checkSetup(m.disk.FlipBit(signinglog.LogPath, bitIndex))
	m.recordDataLoss(true)
}

func TestOldOrMissingSigningLogSignsNothingDuringAHalt(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(*machine){
		"restored backup": (*machine).restoreBackup,
		"missing log":     (*machine).removeSigningLog,
		"empty disk":      (*machine).wipeDisk,
		"damaged log":     damageSigningRecord,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, newConfig(4, 4, 2))
			victim := s.machines[0]
			victim.takeBackup()
			s.waitForBlocks(5, 10*time.Second)
			undo := s.dropStep(chain.StepPrecommit)
			s.runFor(5 * time.Second)
			s.clients.stopLoad()
			loseData(victim)
			votes := recordVotes(victim)
			victim.start()
			s.runFor(time.Minute)
			require.Empty(t, *votes)
			require.Contains(t, victim.process.replica.GetStatus().SigningDetail, "the signing log is lost")
			undo()
			s.requireRecovery()
		})
	}
}

func TestFailedSyncEndsTheProcessBeforeAnythingDependsOnIt(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{signinglog.Directory, blocklog.Directory} {
		config := newConfig(5, 4, 2)
		config.diskAuditRate = 1
		s := startScenario(t, config)
		victim := s.machines[0]
		victim.hasDiskFault = true
		hasFailed := false
		victim.disk.SetFaultInjector(func(operation disk.Operation, name string) error {
			if hasFailed || operation != disk.OperationSync || name[:len(directory)] != directory {
				return nil
			}
			hasFailed = true
			return syscall.EIO
		})
		s.waitUntil("it exits", time.Second, func() bool { return victim.exitError != nil })
		require.ErrorIs(t, victim.exitError, syscall.EIO)
		require.ErrorContains(t, victim.exitError, "sync "+directory+"/")
		s.requireRecovery()
	}
}

func TestLocalSettingsAndRestartsDoNotChangeTheState(t *testing.T) {
	t.Parallel()
	s := newScenario(t, newConfig(6, 4, 2))
	for index, m := range s.machines {
		m.clockOffset = time.Duration(index) * 200 * time.Millisecond
		m.options.Ledger.CheckpointBlocks, m.options.Store.SegmentBytes = 3*index, int64(5000*index)
	}
	s.startAll()
	s.clients.startLoad(30 * time.Millisecond)
	for _, m := range s.machines {
		s.waitForBlocks(20, recoveryTimeout)
		m.kill()
		m.start()
	}
	s.requireRecovery()
	require.Zero(t, s.countEvents(event.BlockInvalid{}))
}

func TestValidatorWithAnAlteredBalanceStopsAndNamesTheHeight(t *testing.T) {
	t.Parallel()
	s := newScenario(t, newConfig(7, 4, 2))
	altered := s.machines[0]
	altered.genesis, altered.hasDamage = s.config.buildGenesis(), true
	altered.hasOtherGenesis = true
	altered.genesis.Accounts[0].Balance++
	s.startAll()
	s.clients.startLoad(100 * time.Millisecond)
	s.waitUntil("it exits", recoveryTimeout, func() bool { return altered.exitError != nil })
	require.ErrorContains(t, altered.exitError, "diverges from the certified block at height 1 ")
	require.Zero(t, altered.record.publishedHeight)
	s.waitForBlocks(10, recoveryTimeout)
}

func TestSecondInstanceOfAKeyStopsSigning(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(8, 4, 1))
	victim := s.machines[0]
	victim.kill()
	victim.start()
	s.waitUntil("it votes again", recoveryTimeout, func() bool { return victim.process.replica.GetStatus().Signing })
	s.dropStep(chain.StepPrecommit)
	s.runFor(time.Second)
	victim.recordDataLoss(false) // The log lacks the other instance's vote.
	foreign := victim.signBallot(chain.Ballot{Step: chain.StepPrevote, Height: victim.getHeight() + 1, Round: 1})
	s.machines[1].process.injectMessages(victim.firm, wire.NewSingleVote(foreign))
	s.runFor(time.Second)
	require.Contains(t, victim.process.replica.GetStatus().SigningDetail,
		"another process signs with this consensus key")
}
