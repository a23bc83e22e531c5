package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

var defaultStorageFlag = flag.Bool("sim.default-storage", false,
	"make the joiner of a leadScenario miss 10,000 blocks under the default options, instead of pruning early")

// leadScenario is a stalled chain in which only source has decided the heights above commonHeight, and joiner is
// far behind.
type leadScenario struct {
	scenario
	joiner, source           *machine
	commonHeight, leadHeight uint64
	// restoreDelivery removes the link faults that keep the others at commonHeight.
	restoreDelivery func()
	// serveRecentBlocks makes snapshots come with their last blocks, which peers of earlier releases do not send.
	serveRecentBlocks func()
}

// startLeadScenario stops joiner, with usesSnapshot until it needs a snapshot. It keeps as many further firms down as
// the fault limit allows beside source.
func startLeadScenario(t *testing.T, config config, usesSnapshot bool, leadHeights uint64) leadScenario {
	if usesSnapshot && !*defaultStorageFlag {
		config.enablePruning()
	}
	s := leadScenario{scenario: startScenario(t, config)}
	s.joiner, s.source = s.machines[0], s.machines[2]
	stoppedHeight := s.joiner.getHeight()
	s.joiner.kill()
	if s.waitForBlocks(30, time.Minute); usesSnapshot && *defaultStorageFlag {
		s.waitForBlocks(10_000, time.Hour)
	} else if usesSnapshot {
		s.waitForPruning(stoppedHeight + 5)
	}
	for _, m := range s.machines[4:][:(len(s.machines)-1)/3-1] {
		m.isKeptDown = true
		m.kill()
	}
	s.commonHeight = s.history.getHeight() + 2*chain.DefaultPipelineDepth
	s.leadHeight = s.commonHeight + leadHeights
	removals := []func(){
		s.dropVotes(func(to *machine, vote chain.Vote) bool {
			return vote.Height > s.commonHeight && (to == s.joiner ||
				vote.Step == chain.StepPrecommit && (to != s.source || vote.Height > s.leadHeight))
		}),
		s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to != s.joiner }),
		s.dropMessages(wire.TypeSnapshotOffer, func(from, _ *machine) bool { return from != s.source }),
	}
	s.serveRecentBlocks = s.dropSnapshotBlocks(s.joiner.firm)
	s.restoreDelivery = func() {
		for _, remove := range removals {
			remove()
		}
	}
	s.waitUntil("source is at leadHeight", time.Minute, func() bool { return s.source.getHeight() == s.leadHeight })
	return s
}

// startJoiner returns once joiner has obtained leadHeight from source.
func (s leadScenario) startJoiner(expectsSnapshot bool) {
	s.joiner.start()
	s.waitUntil("joiner is at leadHeight", time.Minute, func() bool {
		return s.joiner.getHeight() == s.leadHeight && !s.joiner.process.isInstalling
	})
	require.Equal(s.t, expectsSnapshot, countSnapshots(s.joiner) > 0)
	require.Equal(s.t, s.commonHeight, s.machines[1].getHeight())
}

// stopSourceAndRestoreDelivery leaves a quorum of honest validators with normal delays.
func (s leadScenario) stopSourceAndRestoreDelivery() {
	s.clients.stopLoad()
	s.source.isKeptDown = true
	s.source.kill()
	s.runFor(time.Second) // The frames of source that are in flight pass the link faults too.
	s.restoreDelivery()
}

// No firm is Byzantine, and no disk loses data. The validators at commonHeight need the votes of joiner.
func TestChainResumesWhenOnlyASnapshotHoldsTheLastDecidedHeight(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		validatorCount int
		usesSnapshot   bool
		leadHeights    uint64
	}{{4, false, 1}, {4, true, 1}, {4, true, chain.DefaultPipelineDepth}, {7, true, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			s := startLeadScenario(t, newConfig(1, test.validatorCount, 2), test.usesSnapshot, test.leadHeights)
			s.startJoiner(test.usesSnapshot)
			s.stopSourceAndRestoreDelivery()
			s.waitForBlocks(1, 10*time.Minute)
		})
	}
}

// Only source has the certificates of the last blocks, which the other two have stored. It then loses its disk.
func TestBlocksThatOnlyTheOriginOfASnapshotHasDecidedSurviveIt(t *testing.T) {
	t.Parallel()
	s := startLeadScenario(t, newConfig(1, 4, 2), true, chain.DefaultPipelineDepth)
	s.serveRecentBlocks()
	s.startJoiner(true)
	s.stopSourceAndRestoreDelivery()
	s.waitForBlocks(1, time.Minute)
	for _, m := range []*machine{s.joiner, s.machines[1], s.machines[3]} {
		for height := s.commonHeight + 1; height <= s.leadHeight; height++ {
			_, err := m.process.replica.GetStore().ReadBlock(height)
			require.NoError(t, err, "%s", m)
		}
	}
}

// The power fails after joiner has skipped its block log to leadHeight, and before that state becomes its checkpoint. Its
// disk holds the manifest, every part and the certificate, and no running peer has that height.
func TestChainResumesAfterAnInterruptedInstallationOfTheLastDecidedHeight(t *testing.T) {
	t.Parallel()
	s := startLeadScenario(t, newConfig(1, 4, 2), true, 1)
	s.joiner.start()
	first := s.joiner.process
	s.joiner.disk.SetFaultInjector(func(operation disk.Operation, name string) error {
		isRunning := s.joiner.process == first
		if isRunning && name == "ledger/checkpoint"+disk.TemporarySuffix && getStoredHeight(s.joiner) == s.leadHeight {
			first.isPowerCut, s.joiner.isKeptDown = true, true
		}
		return s.joiner.countDiskOperation(operation, name)
	})
	s.waitUntil("the power has failed", time.Minute, func() bool { return s.joiner.process != first })
	s.stopSourceAndRestoreDelivery()
	s.joiner.isKeptDown = false
	s.joiner.start()
	s.waitForBlocks(1, 10*time.Minute)
}

// countTentativeCopies returns the number of validators other than source whose disk holds the block of ballot.
func (s leadScenario) countTentativeCopies(ballot chain.Ballot) (copyCount int) {
	isSameBlock := func(block *chain.Block) bool { return block.Header.ComputeHash() == ballot.BlockHash }
	for _, m := range s.machines {
		if m != s.source && slices.ContainsFunc(m.openStore(m.buildCrashImage()).ListUncommitted(), isSameBlock) {
			copyCount++
		}
	}
	return copyCount
}

// One of four firms, source, is Byzantine: it claims to have pruned leadHeight. With joiner's true claim that is more
// than one third of stake, so the other two install the snapshot of leadHeight. Their chained precommits, with that of
// source, have already certified the next block.
func TestCertifiedBlockSurvivesASnapshotOfItsParent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := startLeadScenario(t, newConfig(seed, 4, 2), true, 1)
			s.startJoiner(true)
			s.runFor(time.Second)
			height, holders := s.leadHeight+1, []*machine{s.machines[1], s.machines[3]}
			precommit := s.signing.getHeight(height).slots[voteSlot{s.source.firm, 0, chain.StepPrecommit}]
			certificate := s.assembleVotes(precommit)
			require.NoError(t, certificate.Verify(s.chainID, s.history.getEpoch(height), fakeVerifier{}))
			require.Equal(t, len(holders), s.countTentativeCopies(precommit))

			s.addLinkFault(linkFault{
				selects: func(from, _ *machine) bool { return from == s.source },
				rewrite: func(_, _ *machine, message wire.Message) wire.Message {
					if probe, isProbe := message.(*wire.Probe); isProbe {
						probe.BaseHeight = s.leadHeight + 1
					}
					return message
				},
			})
			for _, holder := range holders {
				s.waitUntil("it has caught up", time.Minute, func() bool { return holder.getHeight() == s.leadHeight })
			}
			assert.NotZero(t, s.countTentativeCopies(precommit), "honest copies of the certified block %d", height)

			s.stopSourceAndRestoreDelivery()
			s.waitForBlocks(1, 10*time.Minute)
			require.Equal(t, precommit.BlockHash, s.history.hashes[height-1])
		})
	}
}

func removeBlockLog(t *testing.T, target *disk.Memory) {
	for _, name := range listFiles(target, blocklog.Directory) {
		require.NoError(t, target.Remove(name))
	}
	require.NoError(t, target.SyncDirectory(blocklog.Directory))
}

func copyBlockLog(t *testing.T, target, source *disk.Memory) {
	for _, name := range listFiles(source, blocklog.Directory) {
		data, err := disk.ReadFile(source, name)
		require.NoError(t, err)
		require.NoError(t, disk.ReplaceFile(target, name, data))
	}
}

// The ledger's checkpoint is above an epoch change that the block log lacks.
func TestValidatorWhoseBlockLogEndsBelowAnEpochChangeOfItsLedgerRejoins(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isLogEmpty, hasEpochChange bool
		snapshotGap                uint64
	}{{false, false, 0}, {true, false, 0}, {false, true, 0}, {true, true, 0}, {false, true, 100}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			config := newConfig(1, 4, 2)
			config.options.Ledger.CheckpointBlocks, config.options.SnapshotGap = 4, test.snapshotGap
			s := startScenario(t, config)
			damaged := s.machines[1]
			olderDisk := damaged.disk.Clone()
			if test.hasEpochChange {
				change := governance.Action{
					Kind: governance.SetAddress, Name: getFirmName(3), PeerAddress: "new.invalid:7400",
				}
				require.Equal(t, chain.OutcomeSettled, s.commitChange(change).outcome)
			}
			s.waitForBlocks(30, time.Minute)
			damaged.kill()
			if removeBlockLog(t, damaged.disk); !test.isLogEmpty {
				copyBlockLog(t, damaged.disk, olderDisk)
			}
			damaged.storedBlocks = storedBlockRecord{}
			damaged.recordDataLoss(false)
			damaged.hasDamage = true
			targetHeight := s.history.getHeight() + 30
			damaged.start()
			isLevel := s.runUntil(time.Minute, func() bool { return damaged.getHeight() >= targetHeight })
			require.True(t, isLevel, "%s is at height %d of %d after %d exits; the last error is: %v%s", damaged,
				damaged.getHeight(), s.history.getHeight(), s.coverage["exits after a disk fault"], damaged.exitError,
				s.describeMachines())
			s.requireRecovery()
		})
	}
}
