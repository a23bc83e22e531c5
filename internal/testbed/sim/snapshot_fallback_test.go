package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startSnapshotStall returns a leadScenario in which source has stopped, and only the snapshot of joiner holds
// leadHeight.
func startSnapshotStall(t *testing.T, seed, leadHeights uint64) leadScenario {
	s := startLeadScenario(t, newConfig(seed, 4, 2), true, leadHeights)
	s.startJoiner(true)
	s.stopSourceAndRestoreDelivery()
	return s
}

// If all running validators discarded their blocks for the snapshot, none would have the chain's history.
func TestSnapshotOfAHeightInFlightDiscardsNoStoredBlock(t *testing.T) {
	t.Parallel()
	for _, isArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("archive ", isArchive), func(t *testing.T) {
			t.Parallel()
			s := startSnapshotStall(t, 1, chain.DefaultPipelineDepth)
			needed := s.machines[1]
			needed.kill()
			needed.options.Archive = isArchive
			needed.options.BlockRetention = time.Hour
			needed.start()
			baseHeight := getBaseHeight(needed)
			s.waitForBlocks(20, time.Minute)
			require.EqualValues(t, 1, countSnapshots(needed))
			needed.kill()
			needed.start()
			for height := baseHeight; height <= s.commonHeight; height++ {
				_, err := needed.process.replica.GetStore().ReadBlock(height)
				require.NoError(t, err)
			}
			require.Zero(t, s.countEvents(event.BlockLogDamaged{}))
		})
	}
}

// The snapshot's origin sends no blocks with it, and then stops. It alone had their certificates.
func TestBlocksThatTheOriginOfASnapshotWithholdsAreServedWithAncestryProofs(t *testing.T) {
	t.Parallel()
	s := startSnapshotStall(t, 1, chain.DefaultPipelineDepth)
	s.waitForBlocks(1, time.Minute)
	for _, m := range []*machine{s.machines[1], s.machines[3]} {
		m.kill()
		m.start()
		blockLog := m.process.replica.GetStore()
		require.Empty(t, blockLog.ListGaps(), "%s", m)
		epochs, err := blockLog.BuildEpochHistory(s.genesis)
		require.NoError(t, err)
		for height := s.commonHeight + 1; height <= s.leadHeight; height++ {
			stored, err := blockLog.ReadStored(height)
			require.NoError(t, err, "%s", m)
			header, err := stored.Verify(s.chainID, nil, epochs, fakeVerifier{})
			require.NoError(t, err, "%s", m)
			require.Equal(t, s.history.hashes[height-1], header.ComputeHash())
			require.Equal(t, height < s.leadHeight, chain.HasAncestryProof(codec.NewReader(stored.Certificate)))
		}
	}
}

// The replay from genesis reaches the gap that an earlier snapshot has left.
func TestDamagedCheckpointCostsNoBlockAboveAGap(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.parameters.ProtocolVersion = chain.ProtocolV4 // Under protocol 5 the tentative blocks would close the gap.
	config.options.SnapshotGap = 8
	s := startLeadScenario(t, config, false, chain.DefaultPipelineDepth)
	undo := s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == s.joiner })
	s.startJoiner(true)
	undo()
	s.stopSourceAndRestoreDelivery()
	damaged := s.machines[1]
	s.waitForBlocks(20, time.Minute)
	require.EqualValues(t, 1, countSnapshots(damaged))
	appliedHeight := damaged.getHeight()

	damaged.flipBit("ledger/checkpoint")
	damaged.start()
	require.EqualValues(t, s.commonHeight, damaged.getHeight())
	for height := s.leadHeight + 1; height <= appliedHeight; height++ {
		_, err := damaged.process.replica.GetStore().ReadBlock(height)
		require.NoError(t, err)
	}
	s.waitUntil("it has a ledger again", time.Minute, func() bool { return damaged.getHeight() >= appliedHeight })
	require.Zero(t, s.countEvents(event.BlockLogDamaged{}))
	require.False(t, damaged.process.replica.GetStatus().IsSigningLogLost)
	s.waitForBlocks(20, time.Minute)
}

// A validator that has skipped the heights in flight keeps its base height, so it claims blocks that it lacks.
func TestChainResumesWhenTheOnlyValidatorAtTheLastHeightClaimsBlocksThatItLacks(t *testing.T) {
	t.Parallel()
	s := startSnapshotStall(t, 1, 2)
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if probe, isProbe := message.(*wire.Probe); isProbe {
			probe.BaseHeight = 1
		}
		return message
	}})
	s.waitForBlocks(1, time.Minute)
}

// holder is locked on the block that follows the snapshot.
func TestPowerLossAtEveryWriteOfASnapshotOfAHeightInFlight(t *testing.T) {
	t.Parallel()
	for writeCount, isInterrupted := 1, true; isInterrupted; writeCount++ {
		config := newConfig(1, 4, 2)
		config.diskAuditRate = 0
		s := startLeadScenario(t, config, true, 1)
		s.startJoiner(true)
		s.stopSourceAndRestoreDelivery()
		holder := s.machines[1]
		s.machines[3].kill()
		s.waitUntil("the installation starts", time.Minute, func() bool {
			return s.countEvents(event.SnapshotInstalling{}) == 2
		})
		first := holder.process
		holder.writesUntilPowerCut = writeCount
		s.waitUntil("holder is at leadHeight", time.Minute, func() bool { return holder.getHeight() == s.leadHeight })
		isInterrupted = holder.process != first
		holder.writesUntilPowerCut = 0
		require.NotEmpty(t, holder.process.replica.GetStore().ListUncommitted(), "after %d writes", writeCount)
		require.False(t, holder.process.replica.GetStatus().IsSigningLogLost, "after %d writes", writeCount)
		s.machines[3].start()
		s.waitForBlocks(1, time.Minute)
		if testtier.IsQuick() {
			writeCount += 7
		}
	}
}

// Only source has decided the last heights. It has no usable ledger, and must take a snapshot below them.
func TestValidatorWithADamagedLedgerAheadOfAllPeersReplaysItsLastBlocks(t *testing.T) {
	t.Parallel()
	s := startLeadScenario(t, newConfig(1, 4, 2), true, chain.DefaultPipelineDepth)
	s.source.flipBit("ledger/checkpoint")
	s.runFor(time.Second)
	s.restoreDelivery()
	s.source.start()
	s.waitUntil("source is at leadHeight", time.Minute, func() bool { return s.source.getHeight() >= s.leadHeight })
	s.waitForBlocks(1, time.Minute)
}

// No validator serves a snapshot while its own replay is incomplete.
func TestReplayContinuesOnceItsDamagedBlockIsRepaired(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.Store.SegmentBytes, config.options.Ledger.CheckpointBlocks = 4000, 1_000_000
	s := startScenario(t, config)
	s.waitForBlocks(30, time.Minute)
	const damagedHeight = 1
	var intactBlocks []blocklog.StoredBlock
	for _, m := range s.machines {
		block, err := m.process.replica.GetStore().ReadStored(damagedHeight)
		require.NoError(t, err)
		intactBlocks = append(intactBlocks, block)
		m.kill()
		const name = blocklog.Directory + "/00000000000000000001.log"
		data, err := disk.ReadFile(m.disk, name)
		require.NoError(t, err)
		offset := int64(bytes.Index(data, block.Block))
		recordDamagedBytes(m, name, data, offset)
		require.NoError(t, m.disk.FlipBit(name, 8*offset))
		m.hasDamage = true
	}
	for _, m := range s.machines {
		m.start()
	}
	s.runFor(5 * time.Second)
	for index, m := range s.machines {
		require.Zero(t, m.getHeight())
		require.NoError(t, m.process.replica.GetStore().RestoreBlocks(damagedHeight, intactBlocks[index:index+1]))
	}
	s.waitForBlocks(5, time.Minute)
	require.Zero(t, s.countEvents(event.SnapshotInstalled{}))
}

// A repair leaves the damaged bytes in their segment, where the replay from genesis meets them.
func TestDamagedCheckpointCostsNoBlockAboveARepairedOne(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.Store.SegmentBytes, config.options.Ledger.CheckpointBlocks = 4000, 4
	s := startScenario(t, config)
	s.waitForBlocks(30, time.Minute)
	const damagedHeight, segmentName = 1, blocklog.Directory + "/00000000000000000001.log"
	m := s.machines[0]
	intact, err := m.process.replica.GetStore().ReadStored(damagedHeight)
	require.NoError(t, err)
	data, err := disk.ReadFile(m.disk, segmentName)
	require.NoError(t, err)
	offset := int64(bytes.Index(data, intact.Block))
	recordDamagedBytes(m, segmentName, data, offset)
	require.NoError(t, m.disk.FlipBit(segmentName, 8*offset))
	require.NoError(t, m.process.replica.GetStore().RestoreBlocks(damagedHeight, []blocklog.StoredBlock{intact}))
	appliedHeight := m.getHeight()

	for _, peer := range s.machines[1:] {
		peer.kill()
	}
	m.flipBit("ledger/checkpoint")
	m.start()
	require.GreaterOrEqual(t, m.getHeight(), appliedHeight)
	for height := range appliedHeight {
		_, err := m.process.replica.GetStore().ReadBlock(height + 1)
		require.NoError(t, err)
	}
}

func TestLostEpochChangesAreRecoveredAndNoBlockIsRemoved(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isPruned, isRemoved bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			config := newConfig(1, 4, 2)
			config.options.Ledger.CheckpointBlocks = 4
			if test.isPruned {
				config.enablePruning()
			}
			s := startScenario(t, config)
			s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(3), Stake: 2})
			if s.waitForBlocks(30, time.Minute); test.isPruned {
				s.waitForPruning(s.history.getHeight())
			}
			damaged := s.machines[1]
			baseHeight := getBaseHeight(damaged)
			damaged.kill()
			damaged.options.BlockRetention = time.Hour
			for _, name := range []string{"blocks/epochs-a", "blocks/epochs-b"} {
				if test.isRemoved {
					require.NoError(t, damaged.disk.Remove(name))
				} else {
					require.NoError(t, damaged.disk.FlipBit(name, 800))
				}
			}
			damaged.hasDamage = true
			targetHeight := s.history.getHeight() + 10
			damaged.start()
			s.waitUntil("it commits again", time.Minute, func() bool { return damaged.getHeight() >= targetHeight })
			require.NoError(t, damaged.exitError)
			require.False(t, damaged.process.replica.GetStatus().IsSigningLogLost)
			blocks := damaged.process.replica.GetStore()
			require.Len(t, blocks.ListEpochChanges(0), 1)
			require.Equal(t, getStoredHeight(damaged), blocks.GetEpochHeight())
			require.Equal(t, baseHeight, getBaseHeight(damaged))
		})
	}
}

// All clocks stay two hours ahead for many pruning checks, and across a further restart.
func TestClocksThatStayWrongTogetherPruneNoRetainedBlock(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.enablePruning()
	config.options.BlockRetention = time.Hour
	s := startScenario(t, config)
	s.waitForBlocks(30, time.Minute)
	for range 2 {
		for _, m := range s.machines {
			m.kill()
			m.clockOffset = 2 * time.Hour
			m.start()
		}
		s.waitForBlocks(30, time.Minute)
		s.runFor(3 * time.Second)
	}
	for _, m := range s.machines {
		require.EqualValues(t, 1, getBaseHeight(m))
	}
}
