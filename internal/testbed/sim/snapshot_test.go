package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func newPruningConfig(seed uint64, validatorCount int) config {
	c := newConfig(seed, validatorCount, 2)
	c.enablePruning()
	return c
}

func getBaseHeight(m *machine) uint64 {
	baseHeight, _ := m.process.replica.GetStore().GetRange()
	return baseHeight
}

func getStoredHeight(m *machine) uint64 {
	_, storedHeight := m.process.replica.GetStore().GetRange()
	return storedHeight
}

func countSnapshots(m *machine) uint64 {
	return m.process.replica.GetStatus().Counters.SnapshotsInstalled
}

// waitForPruning waits until every running validator that prunes has lost the block after height.
func (s scenario) waitForPruning(height uint64) {
	s.t.Helper()
	s.waitUntil("blocks are pruned", time.Minute, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.process != nil && !m.options.Archive && getBaseHeight(m) <= height+1
		})
	})
}

// rewriteTo applies rewrite to the messages that reach receiver.
func (s scenario) rewriteTo(
	receiver *machine, rewrite func(from *machine, message wire.Message) wire.Message,
) (undo func()) {
	return s.addLinkFault(linkFault{
		selects: func(_, to *machine) bool { return to == receiver },
		rewrite: func(from, _ *machine, message wire.Message) wire.Message { return rewrite(from, message) },
	})
}

func TestPruningBoundsTheDiskAndKeepsReceiptsForTheRetention(t *testing.T) {
	t.Parallel()
	config := newPruningConfig(1, 4)
	config.options.Signer.CompactionBytes = 3000
	s := newScenario(t, config)
	pruning, longer, archive := s.machines[0], s.machines[1], s.machines[2]
	longer.options.BlockRetention, archive.options.Archive = 30*time.Second, true
	s.startAll()
	s.clients.startLoad(100 * time.Millisecond)
	s.runFor(20 * time.Second)
	countPrunableBytes := func() int64 { // The mountain range is never pruned.
		nodes, err := disk.ReadFile(pruning.disk, "blocks/mountain-range")
		require.NoError(t, err)
		require.LessOrEqual(t, uint64(len(nodes)), 64*pruning.getHeight())
		return pruning.disk.GetUsedBytes() - int64(len(nodes))
	}
	earlyBytes := countPrunableBytes()
	for range 60 {
		s.runFor(time.Second)
		horizonMs := pruning.process.replica.GetLedger().GetIDHorizonMs()
		require.Less(t, s.history.blocks[getBaseHeight(pruning)-2].Header.TimeMs, horizonMs-ledger.MaxClockSkewMs)
		require.Less(t, countPrunableBytes(), earlyBytes*3/2)
	}
	require.InDelta(t, 31_000, s.getTimeMs()-s.history.blocks[getBaseHeight(longer)-2].Header.TimeMs, 1500)
	require.EqualValues(t, 1, getBaseHeight(archive))
	s.requireRecovery()
}

func TestValidatorJoinsDespiteAPeerThatNeverServesAndPeersThatPruned(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(2, 7))
	joiner, misleading := s.machines[0], s.machines[2]
	height := joiner.getHeight()
	joiner.kill()
	s.waitForPruning(height + 5)
	s.rewriteTo(joiner, func(from *machine, message wire.Message) wire.Message {
		if from != misleading {
			return message
		}
		if probe, isProbe := message.(*wire.Probe); isProbe {
			probe.BaseHeight = 1
			return probe
		}
		return nil
	})
	startHeight := s.history.getHeight()
	joiner.start()
	s.waitUntil("the validator is ready", 15*time.Second, joiner.isReady)
	require.GreaterOrEqual(t, joiner.getHeight(), startHeight)
	require.InDelta(t, s.history.getHeight(), joiner.getHeight(), 16)
	require.NotZero(t, countSnapshots(joiner))
	s.requireRecovery()
}

func TestOnePeerCannotMakeAValidatorDiscardItsBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(3, 4, 2))
	laggard, byzantine := s.machines[0], s.machines[2]
	undo := s.rewriteTo(laggard, func(from *machine, message wire.Message) wire.Message {
		switch message := message.(type) {
		case *wire.Probe:
			if from == byzantine {
				message.BaseHeight = s.history.getHeight()
			}
		case *wire.SnapshotOffer, *wire.PartChunk:
		default:
			return nil
		}
		return message
	})
	s.runFor(20 * time.Second)
	undo()
	s.requireRecovery()
	require.EqualValues(t, 1, getBaseHeight(laggard))
}

func TestArchiveBehindItsPeersPruningTakesASnapshotAndKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	s := newScenario(t, newPruningConfig(4, 7))
	laggard, other := s.machines[5], s.machines[6]
	laggard.options.Archive, other.options.Archive = true, true
	s.startAll()
	s.clients.startLoad(100 * time.Millisecond)
	s.waitForBlocks(8, 10*time.Second)
	keptHeight := laggard.getHeight()
	laggard.kill()
	s.waitForPruning(s.history.getHeight() + 3)
	other.kill()
	laggard.start()
	s.waitUntil("the archive is ready", 10*time.Second, laggard.isReady)
	require.EqualValues(t, 1, countSnapshots(laggard))
	for height := uint64(1); height <= keptHeight; height++ {
		_, err := laggard.process.replica.GetStore().ReadBlock(height)
		require.NoError(t, err)
	}
}

func TestSnapshotThatSavesTimeOrReplacesADamagedLedgerKeepsTheStoredBlocks(t *testing.T) {
	t.Parallel()
	for _, hasDamagedLedger := range []bool{false, true} {
		config := newPruningConfig(4, 4)
		config.options.SnapshotGap = 8
		s := startScenario(t, config)
		s.waitForPruning(0)
		keeper := s.machines[0]
		baseHeight, keptHeight := keeper.process.replica.GetStore().GetRange()
		keeper.kill()
		keeper.options.BlockRetention = time.Hour
		if hasDamagedLedger {
			keeper.flipBit("ledger/checkpoint")
		}
		s.waitForBlocks(30, time.Minute)
		s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == keeper })
		keeper.start()
		s.waitUntil("a snapshot is installed", time.Minute, func() bool { return countSnapshots(keeper) > 0 })
		for height := baseHeight; height <= keptHeight; height++ {
			_, err := keeper.process.replica.GetStore().ReadBlock(height)
			require.NoError(t, err)
		}
	}
}

// The chain stops at the snapshot's height until the restored validator votes, so each offset is exact.
func TestRestoredValidatorFollowsTheProposerScheduleAroundAMembershipChange(t *testing.T) {
	t.Parallel()
	for offset := uint64(0); offset <= chain.DefaultPipelineDepth+2; offset++ {
		t.Run(fmt.Sprintf("%d blocks after the block before the change", offset), func(t *testing.T) {
			t.Parallel()
			config := newConfig(5, 7, 3)
			config.stakes, config.options.SnapshotGap, config.diskAuditRate = []uint64{3, 5, 4, 2, 3, 4, 3}, 8, 0
			s := startScenario(t, config)
			restored := s.machines[0]
			restored.wipeDisk()
			s.dropVotes(func(_ *machine, vote chain.Vote) bool {
				return vote.Step == chain.StepPropose && vote.Round == 0 && vote.Height%50 == 0 &&
					vote.Validator != restored.firm
			})
			ownVotes := recordVotes(restored)
			s.restoreNearChange(restored, offset)

			const blockCount = 1000
			s.runFor(25 * time.Second) // The schedule passes over a proposer for 20 s after its round has failed.
			first := s.history.getHeight()
			s.waitUntil("the chain is long", 10*time.Minute, func() bool {
				return restored.getHeight() >= first+blockCount
			})
			ownCount := 0
			for _, block := range s.history.blocks[first:] {
				if block.Header.Proposer == 0 {
					ownCount++
				}
			}
			require.Greater(t, ownCount, blockCount/20, "blocks of the restored validator")
			// A validator with another schedule would reject proposals, or have its own rejected.
			require.Zero(t, s.countEvents(event.MessageRejected{})+s.countEvents(event.BlockInvalid{}))
			s.requireProposalsCommitted(*ownVotes)
			require.NotZero(t, s.coverage["heights with several rounds"])
			require.EqualValues(t, 1, countSnapshots(restored))
		})
	}
}

// requireProposalsCommitted checks the proposals among ballots, except those of round 0 on a parent that
// may have lost.
func (s scenario) requireProposalsCommitted(ballots []chain.Ballot) {
	hasLaterRound := func(block *chain.CommittedBlock) bool { return block.Header.Round > 0 }
	for _, ballot := range ballots {
		if ballot.Step != chain.StepPropose || ballot.Height > s.history.getHeight() {
			continue
		}
		if ballot.Round > 0 || !slices.ContainsFunc(s.history.blocks[ballot.Height-
			chain.DefaultPipelineDepth:ballot.Height-1], hasLaterRound) {
			require.Equal(s.t, ballot.BlockHash, s.history.hashes[ballot.Height-1], describeBallot(ballot))
		}
	}
}

// restoreNearChange changes a stake, and makes restored install the snapshot that lies offset blocks
// after the block before the change.
func (s scenario) restoreNearChange(restored *machine, offset uint64) {
	s.waitForBlocks(10, 30*time.Second)
	s.clients.submitChanges([]governance.Action{{Kind: governance.SetStake, Name: getFirmName(3), Stake: 6}})
	var snapshotHeight uint64
	undo := s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		if vote.Step != chain.StepPrecommit {
			return false
		}
		if snapshotHeight == 0 && s.carriesChange(vote) {
			snapshotHeight = vote.Height - 1 + offset
		}
		return snapshotHeight != 0 && vote.Height > snapshotHeight
	})
	s.waitUntil("the chain stops", time.Minute, func() bool {
		return snapshotHeight != 0 && s.history.getHeight() == snapshotHeight
	})
	s.runFor(time.Second)
	allowBlocks := s.rewriteTo(restored, func(_ *machine, message wire.Message) wire.Message {
		if _, isBlocks := message.(*wire.BlocksResponse); isBlocks {
			return nil
		}
		return message
	})
	restored.start()
	s.waitUntil("the snapshot is installed", 10*time.Second, func() bool { return countSnapshots(restored) > 0 })
	require.Equal(s.t, snapshotHeight, restored.getHeight())
	allowBlocks()
	undo()
}

// carriesChange reports whether the block of a precommit, as its signer has stored it, starts an epoch.
func (s scenario) carriesChange(precommit chain.Vote) bool {
	m := s.machines[precommit.Validator]
	return slices.ContainsFunc(m.openStore(m.buildCrashImage()).ListUncommitted(), func(block *chain.Block) bool {
		return block.Header.ComputeHash() == precommit.BlockHash && block.Header.NextEpochHash != block.Header.EpochHash
	})
}

func TestInterruptedSnapshotIsCompletedUnaided(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(6, 7))
	joiner := s.machines[0]
	joiner.wipeDisk()
	s.waitForPruning(0)
	chunkCount := 0
	s.rewriteTo(joiner, func(from *machine, message wire.Message) wire.Message {
		chunk, isChunk := message.(*wire.PartChunk)
		if !isChunk || len(chunk.Data) == 0 {
			return message
		}
		switch chunkCount++; chunkCount {
		case 2:
			chunk.Data = slices.Clone(chunk.Data)
			chunk.Data[0]++
		case 5: // The restart removes the snapshot from its server.
			s.scheduleAfter(0, func() { from.kill(); from.start() })
		case 9:
			s.scheduleAfter(0, func() { joiner.cutPower(); joiner.start() })
		}
		return chunk
	})
	joiner.start()
	s.waitUntil("the snapshot is installed", time.Minute, func() bool {
		require.True(t, joiner.getHeight() > 0 || !joiner.isReady(), "partial state is never served")
		return countSnapshots(joiner) > 0
	})
	require.Greater(t, chunkCount, 9)
	s.requireRecovery()
}

func TestPowerLossAtEveryWriteOfASnapshotJoin(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(7, 4))
	s.config.diskAuditRate = 0
	joiner := s.machines[0]
	joiner.kill()
	joiner.takeBackup()
	s.waitForPruning(s.history.getHeight() + 3)
	s.clients.stopLoad()
	s.runFor(10 * time.Second) // The IDs expire, which keeps the snapshot small.
	for writeCount, isInterrupted := 1, true; isInterrupted; writeCount++ {
		joiner.restoreBackup()
		joiner.start()
		first := joiner.process
		joiner.writesUntilPowerCut = writeCount
		s.waitUntil("the validator is ready", time.Minute, joiner.isReady)
		isInterrupted, joiner.writesUntilPowerCut = joiner.process != first, 0
	}
	require.NotZero(t, s.countEvents(event.InstallationResumed{}))
	require.Zero(t, s.countEvents(event.LedgerMissing{}), "no power loss may leave the block log without its ledger")
	s.requireRecovery()
}

func TestDamagedLedgerAfterPruningIsReplacedInAStall(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(8, 4))
	s.waitForPruning(0)
	damaged := s.machines[0]
	s.machines[1].kill()
	damaged.kill()
	s.runFor(2 * time.Second)
	require.NoError(t, damaged.disk.FlipBit("ledger/checkpoint", 100))
	damaged.hasDamage = true // Until the snapshot, its disk cannot serve its height.
	damaged.start()
	require.Zero(t, damaged.getHeight())
	s.waitForBlocks(5, recoveryTimeout)
	require.EqualValues(t, 1, countSnapshots(damaged))
	require.NoError(t, damaged.exitError)
	require.Zero(t, s.countEvents(event.BlockLogDamaged{}))
	damaged.hasDamage = false
	s.startAll()
	s.requireRecovery()
}
