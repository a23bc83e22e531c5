package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// offerAbandonedSnapshot starts holder, which announces resolution to receiver and sends it no block or vote. It returns
// the number of snapshots that receiver has installed.
func (s scenario) offerAbandonedSnapshot(holder, receiver *machine, resolution wire.Resolution) uint64 {
	for _, messageType := range []wire.Type{wire.TypeResolutions, wire.TypeTip, wire.TypeConflictingCommit, wire.TypeFork} {
		s.dropMessages(messageType, func(_, to *machine) bool { return to == holder })
	}
	s.dropMessages(wire.TypeVotes, func(from, _ *machine) bool { return from == holder })
	offerCount := 0
	s.rewriteTo(receiver, func(from *machine, message wire.Message) wire.Message {
		if response, isBlocks := message.(*wire.BlocksResponse); isBlocks && from == holder {
			response.Blocks = nil
		} else if message.GetType() == wire.TypeSnapshotOffer && from == holder {
			offerCount++
		}
		return message
	})
	holder.start()
	s.runDespiteViolations(time.Second)
	deliverMessages(holder, receiver, &wire.Resolutions{List: []wire.Resolution{resolution}})
	s.runDespiteViolations(time.Minute)
	require.NotZero(s.t, offerCount)
	return countSnapshots(receiver)
}

func TestAbandonedSnapshotAboveTheThroughHeightIsNotInstalled(t *testing.T) {
	t.Parallel()
	for name, isEmptied := range map[string]bool{"tip below the resolved heights": true, "tip above them": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, holder, resolution := buildLongerAbandonedBranch(t)
			resolution.ThroughHeight = resolution.Height
			receiver := s.machines[3]
			if isEmptied {
				receiver.wipeDisk()
			}
			s.startWithResolution(resolution, receiver)
			require.Equal(t, isEmptied, receiver.getHeight() <= resolution.ThroughHeight)
			require.Zero(t, s.offerAbandonedSnapshot(holder, receiver, resolution))
		})
	}
}

// Expected: no snapshot. The peers have at most one third of stake, so their confirmations could never prove one.
func TestKnownIssueEmptiedValidatorWithTwoThirdsOfStakeInstallsAnAbandonedSnapshot(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.stakes = []uint64{6, 1, 1, 1}
	s, holder := buildFork(t, config, time.Minute, 30*time.Second)
	holder.start()
	receiver := s.machines[0]
	resolution := s.findFirstDifference(holder, receiver)
	s.killAll()
	receiver.wipeDisk()
	s.startWithResolution(resolution, receiver)
	require.NotZero(t, s.offerAbandonedSnapshot(holder, receiver, resolution), "the bug is fixed; require 0 snapshots")
}

// Expected: no snapshot. Both branches exceed ThroughHeight, and the abandoned one is higher and newer than the tip.
func TestKnownIssueAbandonedSnapshotNewerThanATipAboveTheThroughHeightIsInstalled(t *testing.T) {
	t.Parallel()
	s, receiver := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 2*time.Minute)
	holder := s.machines[3]
	receiver.start()
	resolution := s.findFirstDifference(holder, receiver)
	resolution.ThroughHeight = resolution.Height
	s.killAll()
	s.startWithResolution(resolution, receiver)
	require.NotZero(t, s.offerAbandonedSnapshot(holder, receiver, resolution), "the bug is fixed; require 0 snapshots")
}

// startEarlierReleaseAboveKeptTip resolves a fork. It returns a holder of the abandoned branch, whose first block is above
// the kept tip, and which gets no resolutions.
func startEarlierReleaseAboveKeptTip(t *testing.T, hasEvidence bool) (s scenario, holder *machine) {
	s, holder = buildFork(t, newPrunableConfig(), time.Minute, 10*time.Second)
	holder.takeBackup()
	holder.start()
	resolution := s.findFirstDifference(holder, s.machines[0])
	resolution.ThroughHeight = holder.getHeight()
	if hasEvidence {
		s.runDespiteViolations(8 * time.Second)
	}
	s.killAll()
	s.startWithResolution(resolution, s.machines[0], s.machines[1], s.machines[3])
	s.requireKeptBranchCommits(holder)
	s.config.peerProtocol = wire.ResolutionsPeerProtocol - 1
	holder.restoreBackup()
	holder.start()
	s.pruneAboveFork(holder, resolution.Height)
	s.requireKeptBranchCommits(holder)
	require.Greater(t, getBaseHeight(holder), s.machines[0].getHeight()+1)
	return s, holder
}

func TestEarlierReleaseAboveTheKeptTipIsStopped(t *testing.T) {
	t.Parallel()
	s, holder := startEarlierReleaseAboveKeptTip(t, true)
	s.requireStoppedByFork(holder)
}

// Expected: the holder reports the fork. Only evidence stops an earlier release, and no validator has stored any.
func TestKnownIssueEarlierReleaseAboveTheKeptTipIsNotStoppedWithoutStoredEvidence(t *testing.T) {
	t.Parallel()
	_, holder := startEarlierReleaseAboveKeptTip(t, false)
	require.Nil(t, holder.process.replica.GetStatus().Fork, "the bug is fixed; require the fork to be reported")
}

// The rewritten BaseHeight makes the follower request the snapshot.
func TestEarlierReleaseOnTheKeptBranchGetsNoEvidence(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 20*time.Second)
	follower, earlier := s.machines[0], s.machines[3]
	s.resolveFork(holder, follower, s.machines[1], earlier)
	s.requireKeptBranchCommits(holder)
	earlier.kill()
	s.config.peerProtocol = wire.ResolutionsPeerProtocol - 1
	offerCount := 0
	s.rewriteTo(follower, func(from *machine, message wire.Message) wire.Message {
		if probe, isProbe := message.(*wire.Probe); isProbe && from == earlier {
			probe.BaseHeight = 1e6
		} else if offer, isOffer := message.(*wire.SnapshotOffer); isOffer && len(offer.Manifest) > 0 {
			offerCount++
		}
		return message
	})
	s.rewriteTo(earlier, func(_ *machine, message wire.Message) wire.Message {
		require.NotEqual(t, wire.TypeFork, message.GetType())
		if request, isRequest := message.(*wire.SnapshotRequest); isRequest {
			request.MinHeight = 1
		}
		return message
	})
	earlier.start()
	s.requireKeptBranchCommits(holder)
	require.Equal(t, 1, offerCount)
}

func TestRemovedFirmWithoutTheForkHeightReportsAForkOnlyOnTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	for name, isAbandoned := range map[string]bool{"abandoned removal": true, "kept removal": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newPrunableConfig()
			config.stakes = []uint64{3, 3, 3, 1}
			s := startScenario(t, config)
			members, removed := s.machines[:3], s.machines[3]
			forkHeight := members[0].getHeight() + 10
			s.killAll()
			for _, m := range members {
				m.takeBackup()
			}
			s.startAll()
			s.runFor(30 * time.Second)
			s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: removed.name})
			s.waitUntil("the firm is removed", time.Minute, func() bool { return removed.process.replica.GetStatus().IsRemoved })
			s.clients.stopLoad()
			s.runFor(5 * time.Second)
			s.pruneAboveFork(removed, forkHeight)
			if isAbandoned {
				s.killAll()
				for _, m := range members {
					m.restoreBackup()
					m.start()
				}
				s.runDespiteViolations(time.Minute)
			}
			kept, err := members[0].process.replica.GetStore().ReadCertificate(forkHeight)
			require.NoError(t, err)
			s.killAll()
			resolution := wire.Resolution{Height: forkHeight, BlockHash: kept.BlockHash, ThroughHeight: 1e6}
			s.startWithResolution(resolution, members...)
			s.runDespiteViolations(3 * time.Minute)
			s.startWithResolution(resolution, removed)
			s.requireKeptBranchCommits(removed)
			status := removed.process.replica.GetStatus()
			require.True(t, status.IsRemoved)
			require.Equal(t, isAbandoned, status.Fork != nil && status.Fork.IsBranchUnknown)
		})
	}
}

// The holder was down during the resolution, and lacks its height. Its peers then show it a conflict above ThroughHeight.
func TestEvidenceAboveAnUnknownBranchDoesNotMakeItsHolderAFollower(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newPrunableConfig(), 10*time.Second, 4*time.Minute)
	holder.start()
	resolution := s.findFirstDifference(holder, s.machines[0])
	resolution.ThroughHeight = resolution.Height
	s.killAll()
	s.startWithResolution(resolution, s.machines[0], s.machines[1], s.machines[3])
	s.requireKeptBranchCommits(holder)
	s.rewriteTo(s.machines[0], func(from *machine, message wire.Message) wire.Message {
		if announcement, isAnnouncement := message.(*wire.Resolutions); isAnnouncement && from == holder {
			require.Empty(t, announcement.List)
		}
		return message
	})
	holder.start()
	s.pruneAboveFork(holder, resolution.Height)
	s.requireKeptBranchCommits(holder)
	summary := holder.process.replica.GetStatus().Fork
	require.NotNil(t, summary)
	require.Greater(t, summary.Height, resolution.Height, "the holder must have recorded evidence")
}
