package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// buildResolvedFork returns a network of protocol 4 in which release 0.3.0 has kept the shorter branch. The holder of
// the longer one is a faulty peer that compares no blocks. The victim is stopped, and its disk is empty.
func buildResolvedFork(t *testing.T, seed uint64) (s scenario, holder, victim *machine) {
	config := newConfig(seed, 4, 2)
	config.parameters.ProtocolVersion = 4
	config.options.SnapshotGap = 8
	s, holder = buildFork(t, config, 30*time.Second, 10*time.Second)
	for _, messageType := range []wire.Type{wire.TypeTip, wire.TypeFork, wire.TypeConflictingCommit} {
		s.dropMessages(messageType, selectAllLinks)
	}
	holder.start()
	resolution := s.findFirstDifference(holder, s.machines[0])
	s.killAll()
	for _, m := range s.machines {
		if m != holder {
			m.resolutions = []wire.Resolution{resolution}
		}
		m.start()
	}
	victim = s.machines[3]
	victim.wipeDisk()
	return s, holder, victim
}

// requireNoAbandonedTip fails if the last block of another machine is on the branch of holder.
func (s scenario) requireNoAbandonedTip(holder *machine) {
	for _, m := range s.machines {
		status := m.process.replica.GetStatus()
		abandoned, err := holder.process.replica.GetStore().ReadCertificate(status.Height)
		if m != holder && err == nil && status.Height >= m.resolutions[0].Height {
			require.NotEqual(s.t, abandoned.BlockHash, status.BlockHash, "%s, ready: %t", m.name, status.Ready)
		}
	}
}

func TestSnapshotOfABranchThatAnEarlierReleaseAbandonedIsNotInstalled(t *testing.T) {
	t.Parallel()
	s, holder, victim := buildResolvedFork(t, 1)
	s.dropMessages(wire.TypeSnapshotOffer, func(from, _ *machine) bool { return from != holder })
	victim.start()
	s.runDespiteViolations(30 * time.Second)
	s.requireNoAbandonedTip(holder)
	// Either may apply a block first.
	kept := s.machines[0].process.replica.GetStatus()
	require.InDelta(t, kept.Height, victim.getHeight(), 1)
	s.runDespiteViolations(time.Second)
	certificate, err := victim.process.replica.GetStore().ReadCertificate(kept.Height)
	require.NoError(t, err)
	require.Equal(t, kept.BlockHash, certificate.BlockHash)
	require.Zero(t, countSnapshots(victim))
}

func TestVotesOfABranchThatAnEarlierReleaseAbandonedDecideNothing(t *testing.T) {
	t.Parallel()
	s, holder, victim := buildResolvedFork(t, 1)
	forkHeight := victim.resolutions[0].Height
	abandoned, err := holder.process.replica.GetStore().ReadBlock(forkHeight)
	require.NoError(t, err)
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if response, isResponse := message.(*wire.BlocksResponse); isResponse {
			response.Blocks = response.Blocks[:min(uint64(len(response.Blocks)), forkHeight-min(forkHeight, response.Height))]
		}
		return message
	}})
	s.dropMessages(wire.TypeSnapshotOffer, selectAllLinks)
	s.addLinkFault(linkFault{isCut: true, selects: func(from, to *machine) bool { return from != holder && to != holder }})
	victim.start()
	s.runDespiteViolations(5 * time.Second)
	require.Equal(t, forkHeight-1, victim.getHeight())
	for _, message := range []wire.Message{
		&wire.Votes{Certificate: abandoned.Certificate}, &wire.Manifest{Manifest: abandoned.Manifest},
		wire.NewBatches(abandoned.Batches),
	} {
		frame := wire.EncodeFrame(0, message)
		victim.process.deliverInput(func() { victim.process.replica.HandleFrame(holder.name, frame) })
		s.runDespiteViolations(100 * time.Millisecond)
	}
	s.requireNoAbandonedTip(holder)
}

func TestResolvedChainTakesSnapshotsOfProtocol5(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.SnapshotGap = 8
	s := startScenario(t, config)
	victim := s.machines[3]
	kept, err := victim.process.replica.GetStore().ReadCertificate(1)
	require.NoError(t, err)
	victim.kill()
	victim.resolutions = []wire.Resolution{{Height: 1, BlockHash: kept.BlockHash, ThroughHeight: 1 << 30}}
	s.waitForBlocks(50, time.Minute)
	s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == victim })
	victim.start()
	s.waitUntil("the victim is ready", time.Minute, victim.isReady)
	require.NotZero(t, countSnapshots(victim))
}

// A new node knows only the stakes of the genesis file, whose holders may have given them up.
func TestNewNodeIgnoresTheResolutionsOfItsPeers(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.parameters.ProtocolVersion = 4
	config.stakes[0] = 2
	s := startScenario(t, config)
	s.machines[0].kill()
	s.machines[0].resolutions = []wire.Resolution{{Height: 1 << 20, BlockHash: chain.Hash{1}, ThroughHeight: 1 << 20}}
	s.machines[0].start()
	s.requireRecovery()
	s.machines[3].kill()
	s.machines[3].wipeDisk()
	s.machines[3].start()
	s.requireRecovery()
	require.NoError(t, s.machines[3].exitError)
}

func TestNewNodeWithoutResolvedForksAnswersNoClientOnAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		requireNoAnswerOnAbandonedSnapshot(t, seed)
	}
}

func requireNoAnswerOnAbandonedSnapshot(t *testing.T, seed uint64) {
	s, holder, victim := buildResolvedFork(t, seed)
	victim.resolutions = nil
	s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
	s.dropMessages(wire.TypeSnapshotOffer, func(from, _ *machine) bool { return from != holder })
	victim.start()
	for step := range 4000 {
		if step == 3000 {
			s.machines[0].kill()
			s.machines[1].kill()
		}
		s.runDespiteViolations(10 * time.Millisecond)
		status := victim.process.replica.GetStatus()
		require.False(t, status.Ready || status.CanServeBoundedReads(), "at %s", s.now)
	}
	require.Equal(t, holder.getHeight(), victim.getHeight())
}

func TestNewNodeWithoutResolvedForksAnswersClientsOnTheKeptBranch(t *testing.T) {
	t.Parallel()
	for _, snapshotGap := range []uint64{8, 10_000} {
		config := newConfig(1, 4, 2)
		config.parameters.ProtocolVersion = 4
		config.options.SnapshotGap = snapshotGap
		s := startScenario(t, config)
		s.waitForBlocks(30, time.Minute)
		kept, err := s.machines[0].process.replica.GetStore().ReadCertificate(5)
		require.NoError(t, err)
		s.killAll()
		for _, m := range s.machines[:3] {
			m.resolutions = []wire.Resolution{{Height: 5, BlockHash: kept.BlockHash, ThroughHeight: 10}}
		}
		s.machines[3].wipeDisk()
		s.startAll()
		s.waitUntil("the new node is ready", time.Minute, s.machines[3].isReady)
	}
}

func TestKnownIssueNewNodeWithoutResolvedForksFollowsAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	s, holder, victim := buildResolvedFork(t, 1)
	forkHeight := victim.resolutions[0].Height
	victim.resolutions = nil
	s.machines[0].kill()
	s.machines[1].kill()
	victim.start()
	s.runDespiteViolations(30 * time.Second)
	status := victim.process.replica.GetStatus()
	require.Greater(t, status.Height, forkHeight)
	abandoned, err := holder.process.replica.GetStore().ReadCertificate(status.Height)
	require.NoError(t, err)
	require.Equal(t, abandoned.BlockHash, status.BlockHash)
}
