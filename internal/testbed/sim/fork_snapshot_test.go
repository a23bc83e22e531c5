package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startAfterSnapshot makes m take a snapshot before it has compared or downloaded any block, as an import does.
func (s scenario) startAfterSnapshot(m *machine) {
	isOwnLink := func(from, to *machine) bool { return from == m || to == m }
	allowTips, allowBlocks := s.dropMessages(wire.TypeTip, isOwnLink), s.dropMessages(wire.TypeBlocksResponse, isOwnLink)
	allowTiles := s.dropMessages(wire.TypeTileResponse, isOwnLink)
	m.start()
	s.runDespiteViolations(20 * time.Second)
	require.NotZero(s.t, countSnapshots(m))
	require.Nil(s.t, m.process.replica.GetStatus().Fork)
	require.NotZero(s.t, m.process.replica.GetStatus().UnconfirmedHeight, "the abandoned blocks are served")
	allowTips()
	allowBlocks()
	allowTiles()
}

func TestForkBelowASnapshotIsReported(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.SnapshotGap = 8
	s, holder := buildFork(t, config, 5*time.Second, 2*time.Minute)
	s.startAfterSnapshot(holder)
	s.runDespiteViolations(20 * time.Second)
	s.requireFirstDifference(holder, holder, s.machines[0])
}

func TestBlocksBelowASnapshotAreWithheldUntilPeersAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		machineIndex int
		isPruned     bool
	}{"validator": {3, false}, "validator with pruned peers": {3, true}, "observer": {4, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startPrunableScenarioWithObserver(t)
			m := s.machines[test.machineIndex]
			height := m.getHeight()
			m.kill()
			s.clients.stopLoad()
			s.runFor(time.Minute)
			if test.isPruned {
				for _, peer := range s.machines[:3] {
					s.pruneAboveFork(peer, height+chain.MaxPipelineDepth)
				}
			}
			allowResponses := s.dropMessages(wire.TypeBlockHashResponse, func(_, to *machine) bool { return to == m })
			s.startAfterSnapshot(m)
			allowResponses()
			s.waitUntil("the blocks are confirmed", time.Minute, func() bool {
				return m.process.replica.GetStatus().UnconfirmedHeight == 0
			})
			require.NotEmpty(t, m.process.replica.GetStore().ListGaps())
		})
	}
}

func startPrunableScenarioWithObserver(t *testing.T) (s scenario, observer *machine) {
	config := newPrunableConfig()
	config.options.SnapshotGap = 8
	config.observers = []int{config.addCandidate(0)}
	s = startScenario(t, config)
	observer = s.machines[4]
	s.clients.submitUntilFinal(0, s.clients.buildChange(governance.Action{
		Kind: governance.AdmitObserver, Name: observer.name, Site: getSiteName(0),
		Key: listConsensusKeys(observer.name)[0].GetPublicKey(),
	}), nil)
	s.waitUntil("the observer is ready", time.Minute, observer.isReady)
	return s, observer
}

// buildObserverFork returns a stopped observer that alone holds a branch, which all validators have left.
func buildObserverFork(t *testing.T) (s scenario, observer *machine) {
	s, observer = startPrunableScenarioWithObserver(t)
	s.killAll()
	for _, m := range s.machines[:4] {
		m.takeBackup()
	}
	s.startAll()
	s.runFor(10 * time.Second)
	s.clients.stopLoad()
	s.killAll()
	for _, m := range s.machines[:4] {
		m.restoreBackup()
		m.start()
	}
	s.runDespiteViolations(3 * time.Minute)
	return s, observer
}

func TestObserverReportsAForkBelowItsSnapshot(t *testing.T) {
	t.Parallel()
	s, observer := buildObserverFork(t)
	s.startAfterSnapshot(observer)
	s.runDespiteViolations(20 * time.Second)
	s.requireFirstDifference(observer, observer, s.machines[0])
}

// Protocol 1 finds the fork by a downloaded block, whose certificate has votes of the rolled-back keys.
func TestBlockOfAnotherBranchMarksNoSigningLogLost(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.parameters.ProtocolVersion = chain.ProtocolV1
	s, holder := buildFork(t, config, 20*time.Second, 10*time.Second)
	holder.start()
	s.runDespiteViolations(10 * time.Second)
	for _, m := range s.machines[:2] {
		status := m.process.replica.GetStatus()
		require.NotNil(t, status.Fork, m.name)
		require.False(t, status.IsSigningLogLost, m.name)
	}
}

func TestPeerThatWaitsBelowItsSignersHeightHasNoFence(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	receiver := s.machines[0]
	require.True(t, receiver.process.replica.GetStatus().Peers[1].HasFence)
	s.rewriteTo(receiver, func(_ *machine, message wire.Message) wire.Message {
		if probe, isProbe := message.(*wire.Probe); isProbe {
			probe.FenceHeight = component.StandbyFence
		}
		return message
	})
	s.runFor(5 * time.Second)
	require.False(t, receiver.process.replica.GetStatus().Peers[1].HasFence)
}

// buildPrunedForkBelowGap returns the holder of an abandoned block at height, below a gap. Validators 0 and 1 have pruned
// that height, and validator 3 has the other block. No peer has answered the holder yet.
func buildPrunedForkBelowGap(t *testing.T, protocolVersion uint32) (s scenario, holder *machine, height uint64) {
	config := newPrunableConfig()
	config.parameters.ProtocolVersion = protocolVersion
	config.options.SnapshotGap = 8
	s, holder = buildFork(t, config, 5*time.Second, 2*time.Minute)
	allowResponses := s.dropMessages(wire.TypeBlockHashResponse, selectAllLinks)
	s.startAfterSnapshot(holder)
	height = holder.process.replica.GetStatus().UnconfirmedHeight
	for _, peer := range s.machines[:2] {
		s.pruneAboveFork(peer, height)
	}
	require.LessOrEqual(t, s.findFirstDifference(holder, s.machines[3]).Height, height)
	allowResponses()
	return s, holder, height
}

func TestAbandonedBlockOfProtocol4BelowAGapIsWithheldAlthoughOverAThirdOfStakeLacksIt(t *testing.T) {
	t.Parallel()
	s, holder, height := buildPrunedForkBelowGap(t, chain.ProtocolV4)
	allowTips := s.dropMessages(wire.TypeTip, selectAllLinks)
	s.runDespiteViolations(5 * time.Second)
	require.True(t, holder.isReady())
	require.Equal(t, height, holder.process.replica.GetStatus().UnconfirmedHeight)

	allowTips()
	s.runDespiteViolations(20 * time.Second)
	require.NotNil(t, holder.process.replica.GetStatus().Fork)
	require.Equal(t, height, holder.process.replica.GetStatus().UnconfirmedHeight)
}

func TestAbandonedBlockBelowAGapIsNeverServedAlthoughNoReachablePeerHasItsHeight(t *testing.T) {
	t.Parallel()
	s, holder, height := buildPrunedForkBelowGap(t, chain.ProtocolV5)
	s.machines[3].kill()
	allowTiles := s.dropMessages(wire.TypeTileResponse, selectAllLinks)
	s.runDespiteViolations(time.Minute)
	require.True(t, holder.isReady())
	require.Equal(t, height, holder.process.replica.GetStatus().UnconfirmedHeight)

	allowTiles()
	s.runDespiteViolations(2 * time.Minute)
	s.requireStoppedByFork(holder)
	require.Equal(t, height, holder.process.replica.GetStatus().UnconfirmedHeight)
}

func TestRemovedArchiveServesBlocksBelowItsGapAfterARestart(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 6, 2)
	config.options.SnapshotGap = 8
	s := startScenario(t, config)
	archive := s.machines[5]
	isConfirmed := func() bool { return archive.process.replica.GetStatus().UnconfirmedHeight == 0 }
	restartArchive := func() {
		archive.kill()
		archive.start()
		s.runFor(30 * time.Second)
		require.NotEmpty(t, archive.process.replica.GetStore().ListGaps())
	}
	archive.kill()
	s.clients.stopLoad()
	s.runFor(time.Minute)
	allowResponses := s.dropMessages(wire.TypeBlockHashResponse, func(_, to *machine) bool { return to == archive })
	s.startAfterSnapshot(archive)
	allowResponses()
	restartArchive()
	require.True(t, isConfirmed(), "UnconfirmedHeight is not 0 after a restart before the removal")

	removal := s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: archive.name})
	require.Equal(t, chain.OutcomeSettled, removal.outcome)
	s.runFor(3 * time.Minute) // Peers still confirm the blocks 30 s after the removal.
	require.True(t, isConfirmed(), "UnconfirmedHeight is not 0 between the removal and the restart")
	restartArchive()
	require.True(t, isConfirmed(), "UnconfirmedHeight is not 0 after a restart without peers")
}
