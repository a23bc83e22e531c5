package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidatorsBelowTheKeptHeightAnswerNoClient(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 10*time.Second)
	holder.start()
	orphaned := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	s.restartOnBranchOf(holder, s.findFirstDifference(holder, s.machines[0]).Height-1, 0, orphaned...)
	s.runDespiteViolations(30 * time.Second)
	for _, m := range orphaned {
		require.False(t, servesReceipts(m), m.name)
		require.Contains(t, m.process.replica.GetStatus().SigningDetail, "the restart record keeps the blocks")
	}
	s.applyRestart(holder, orphaned[0].genesis)
	holder.start()
	s.requireKeptBranchCommits(nil)
}

func TestStandbyWithoutTheKeptBlocksPassesTheSessionOn(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 10*time.Second)
	holder.start()
	keptHeight := holder.getHeight()
	s.restartOnBranchOf(holder, s.findFirstDifference(holder, s.machines[0]).Height-1, 0,
		s.machines[0], s.machines[1], s.machines[3])
	s.addStandby(holder)
	for _, m := range []*machine{holder.partner, holder} {
		s.applyRestart(m, s.machines[0].genesis)
		m.start()
		s.runDespiteViolations(time.Second)
	}
	require.True(t, holder.isStandingBy())
	s.runDespiteViolations(30 * time.Second)
	require.Greater(t, s.machines[0].getHeight(), keptHeight)
}

func TestValidatorsDownloadTheKeptBlocksFromAnObserver(t *testing.T) {
	t.Parallel()
	s, observer := startPrunableScenarioWithObserver(t)
	commonHeight := observer.getHeight()
	validators := s.machines[:4]
	s.killAll()
	for _, m := range validators {
		m.takeBackup()
	}
	s.startAll()
	s.runFor(10 * time.Second)
	s.clients.stopLoad()
	for _, m := range validators {
		m.restoreBackup()
	}
	s.restartOnBranchOf(observer, commonHeight, 0, s.machines...)
	keptHeight := observer.genesis.Restarts[0].GetLastKeptBlock().Height
	require.Less(t, validators[0].getHeight()+10, keptHeight)
	s.runDespiteViolations(30 * time.Second)
	for _, m := range s.machines {
		require.Greater(t, m.getHeight(), keptHeight, m.name)
	}
}
