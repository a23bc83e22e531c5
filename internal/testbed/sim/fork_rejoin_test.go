package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// resolveForkWithoutHolder restarts the other validators of buildFork with a resolution whose ThroughHeight is their own
// height. holder stays down without fork evidence, and has pruned the fork's height. tipHeight is its last block.
func (s scenario) resolveForkWithoutHolder(holder *machine) (resolution wire.Resolution, tipHeight uint64) {
	holder.start()
	resolution = s.findFirstDifference(holder, s.machines[0])
	resolution.ThroughHeight = max(s.machines[0].getHeight(), s.machines[1].getHeight(), s.machines[3].getHeight())
	s.pruneAboveFork(holder, resolution.Height)
	_, tipHeight = holder.process.replica.GetStore().GetRange()
	s.killAll()
	s.startWithResolution(resolution, s.machines[0], s.machines[1], s.machines[3])
	return resolution, tipHeight
}

// restartAbandonedArchiveWithOnePeer starts an archive with abandoned blocks above ThroughHeight while only a quarter of
// stake runs. Validator 1 follows, and then validator 3, whose kept tip is at the height of the last abandoned block.
func restartAbandonedArchiveWithOnePeer(t *testing.T, hasResolution bool) (s scenario, archive *machine) {
	s, archive = buildFork(t, newPrunableConfig(), 20*time.Second, 10*time.Second)
	resolution, tipHeight := s.resolveForkWithoutHolder(archive)
	require.Greater(t, tipHeight, resolution.ThroughHeight)
	lagging := s.machines[3]
	for deadline := s.now + 10*time.Minute; lagging.getHeight() < tipHeight; s.runDespiteViolations(time.Millisecond) {
		require.Less(t, s.now, deadline)
	}
	// The quorum needs validator 3, so a backup preserves its tip.
	lagging.kill()
	lagging.takeBackup()
	lagging.start()
	s.runDespiteViolations(time.Minute)
	for _, peer := range s.machines[:2] {
		s.pruneAboveFork(peer, tipHeight+chain.MaxPipelineDepth)
	}
	s.killAll()
	lagging.restoreBackup()
	archive.options.Archive = true
	if hasResolution {
		require.NoError(t, fork.Resolve(archive.disk, resolution))
	}
	archive.start()
	for _, peer := range []*machine{s.machines[0], s.machines[1], lagging} {
		peer.start()
		s.runDespiteViolations(30 * time.Second)
	}
	return s, archive
}

// Expected: only the archive stops. A snapshot needs one peer, and the adoption more than one third of stake.
func TestKnownIssueArchiveSnapshotBeforeAdoptionStopsEveryValidator(t *testing.T) {
	t.Parallel()
	s, archive := restartAbandonedArchiveWithOnePeer(t, false)
	for _, m := range s.machines {
		require.NotNil(t, m.process.replica.GetStatus().Fork, "%s: the bug is fixed; use requireKeptBranchCommits", m.name)
	}
	require.NotZero(t, countSnapshots(archive))
}

func TestArchiveWithAResolutionBeforeItsStartStopsAlone(t *testing.T) {
	t.Parallel()
	s, archive := restartAbandonedArchiveWithOnePeer(t, true)
	s.requireKeptBranchCommits(archive)
	require.NotNil(t, archive.process.replica.GetStatus().Fork)
}

// restartValidatorWithExpiredBranch returns a validator that is no archive, two minutes after its start. Its blocks are
// abandoned and expired, its branch has committed abandonedActions, and all peers have pruned its tip.
func restartValidatorWithExpiredBranch(t *testing.T, abandonedActions ...governance.Action) (scenario, *machine) {
	config := newPrunableConfig()
	config.parameters.IDRetentionMs = 30_000
	s, holder := buildFork(t, config, 10*time.Second, 20*time.Second, abandonedActions...)
	_, tipHeight := s.resolveForkWithoutHolder(holder)
	s.runDespiteViolations(3 * time.Minute)
	require.Greater(t, getBaseHeight(s.machines[0]), tipHeight+1)
	holder.start()
	s.runDespiteViolations(90 * time.Second)
	s.requireKeptBranchCommits(holder)
	return s, holder
}

// Expected: the validator signs or reports the fork. Its snapshot wait ends the report, and has no timeout.
func TestKnownIssueValidatorWithAnAbandonedEpochNeitherRejoinsNorReportsTheFork(t *testing.T) {
	t.Parallel()
	action := governance.Action{Kind: governance.SetStake, Name: getFirmName(0), Stake: 2}
	s, holder := restartValidatorWithExpiredBranch(t, action)
	status := holder.process.replica.GetStatus()
	require.False(t, status.Signing || status.Fork != nil, "the bug is fixed; require true")
	require.Zero(t, countSnapshots(holder))
	fileNames := strings.Join(listFiles(holder.disk, fork.Directory), " ")
	require.Contains(t, fileNames, ".unverified", "no snapshot wait is active")

	holder.kill()
	holder.wipeDisk()
	holder.start()
	s.requireKeptBranchCommits(nil)
}

func TestValidatorWithExpiredAbandonedBlocksAndNoEpochChangeRejoins(t *testing.T) {
	t.Parallel()
	_, holder := restartValidatorWithExpiredBranch(t)
	require.True(t, holder.process.replica.GetStatus().Signing)
}
