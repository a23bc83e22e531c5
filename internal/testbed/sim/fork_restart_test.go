package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func (s scenario) requireKeptBranchCommits(holder *machine) {
	height := s.machines[0].getHeight()
	s.runDespiteViolations(30 * time.Second)
	for _, m := range s.machines {
		if m != holder {
			require.NoError(s.t, m.exitError, m.name)
			status := m.process.replica.GetStatus()
			require.True(s.t, status.Ready && status.Signing, "%s: %s", m.name, status.SigningDetail)
			require.Greater(s.t, status.Height, height, m.name)
		}
	}
}

func newPrunableConfig() config {
	config := newConfig(1, 4, 2)
	config.options.Store.SegmentBytes = 4000
	config.options.Ledger.CheckpointBlocks = 4
	return config
}

// pruneAboveFork makes m, which runs, lose the blocks through height.
func (s scenario) pruneAboveFork(m *machine, height uint64) {
	blockLog := m.process.replica.GetStore()
	require.NoError(s.t, blockLog.MountainRange.Sync(m.process.replica.GetLedger().GetMountainRange(), nil))
	require.NoError(s.t, blockLog.Prune(m.process.replica.GetLedger().GetCheckpointHeight()))
	baseHeight, _ := blockLog.GetRange()
	require.Greater(s.t, baseHeight, height, m.name)
}

func TestForkBelowEveryPeersFirstBlockIsReported(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newPrunableConfig(), 5*time.Second, 3*time.Minute)
	holder.start()
	holderHeight := holder.getHeight()
	holder.kill()
	for _, m := range s.machines {
		if m != holder {
			s.pruneAboveFork(m, holderHeight+1)
		}
	}
	holder.start()
	s.runDespiteViolations(time.Minute)
	holder.kill()
	holder.start()
	require.Equal(t, holderHeight, holder.process.replica.GetStatus().UnconfirmedHeight)
	for _, m := range s.machines {
		s.requireStoppedByFork(m)
		require.Equal(t, holderHeight, m.process.replica.GetStatus().Fork.Height, m.name)
	}
}

// After the branches part, each changes another firm's key. Neither can verify the other's tip, and the signers of the
// first differing blocks are no quorum of current keys.
func TestForkIsFoundAfterBothBranchesHaveChangedKeys(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.stakes = []uint64{3, 3, 2, 2}
	s := startScenario(t, config)
	s.clients.stopLoad()
	s.killAll()
	for _, m := range s.machines[:2] {
		m.takeBackup()
	}
	for index, witness := range s.machines[2:] {
		for _, m := range []*machine{s.machines[0], s.machines[1], witness} {
			m.start()
		}
		s.runDespiteViolations(10 * time.Second)
		rotated := s.machines[index]
		s.clients.submitUntilFinal(0, s.clients.buildChange(governance.Action{
			Kind: governance.SetConsensusKey, Name: rotated.name,
			ConsensusKey: listConsensusKeys(rotated.name)[1].GetPublicKey(),
		}), nil)
		s.runDespiteViolations(time.Minute)
		require.EqualValues(t, 1, witness.process.replica.GetStatus().Epoch.Number)
		s.killAll()
		if index == 0 {
			s.machines[0].restoreBackup()
			s.machines[1].restoreBackup()
		}
	}
	for _, m := range s.machines {
		m.start()
	}
	s.runDespiteViolations(20 * time.Second)
	s.requireFirstDifference(s.machines[2], s.machines[2], s.machines[3])
	s.requireStoppedByFork(s.machines[2])
}

func TestStopReservationIsRepeatedOnANewConnection(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	reserving, peer := s.machines[0].process, s.machines[1]
	reserving.deliverInput(func() { reserving.replica.ReserveStop(true) })
	for _, isExpected := range []bool{true, false} {
		peer.kill()
		peer.start()
		s.runFor(5 * time.Second)
		require.Equal(t, isExpected, peer.process.replica.GetStatus().Peers[0].HasReservedStop)
		s.runFor(30 * time.Second)
	}
}

// No rule can prevent this fork; see journal/decisions/protocol-5/incarnations.md. It must be reported once the others return.
func TestRollbackOfAFounderWithAQuorumIsReportedAsAFork(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.stakes = []uint64{7, 1, 1, 1}
	s := startScenario(t, config)
	s.clients.stopLoad()
	founder, witness := s.machines[0], s.machines[1]
	founder.kill()
	founder.takeBackup()
	founder.start()
	s.runFor(20 * time.Second)
	height := witness.getHeight()
	committed, err := witness.process.replica.GetStore().ReadCertificate(height)
	require.NoError(t, err)
	s.killAll()
	founder.restoreBackup()
	founder.start()
	s.runDespiteViolations(time.Minute)
	replaced, err := founder.process.replica.GetStore().ReadCertificate(height)
	require.NoError(t, err)
	require.NotEqual(t, committed.BlockHash, replaced.BlockHash)
	witness.start()
	s.runDespiteViolations(10 * time.Second)
	for _, m := range []*machine{founder, witness} {
		require.NotNil(t, m.process.replica.GetStatus().Fork, m.name)
	}
}

// applyRestart does to the stopped m what "fork apply" does.
func (s scenario) applyRestart(m *machine, genesis *chain.Genesis) {
	blockLog, err := blocklog.Open(m.disk.Clone(), s.chainID, blocklog.Options{})
	require.NoError(s.t, err)
	incarnation := genesis.GetIncarnation(s.chainID)
	require.NoError(s.t, signinglog.StartIncarnation(m.disk, incarnation, chain.Hash{}, signinglog.Options{}))
	if err := fork.CheckKeptBranch(blockLog, genesis, fakeVerifier{}); err != nil {
		require.ErrorIs(s.t, err, fork.ErrAbandonedBranch)
		s.orphanData(m)
	}
	if h := m.signerHost; h != nil && h.incarnationID != incarnation.GetID() {
		require.NoError(s.t, signinglog.StartIncarnation(h.disk, incarnation, chain.Hash{}, signinglog.Options{}))
		h.incarnationID = incarnation.GetID()
		h.restart(m.name)
	}
	m.genesis = genesis
}

// orphanData leaves m only its signing log. That has no vote, so its copy stands for the link that "fork apply" makes.
func (s scenario) orphanData(m *machine) {
	log, err := disk.ReadFile(m.disk, signinglog.LogPath)
	require.NoError(s.t, err)
	m.wipeDisk()
	require.NoError(s.t, m.disk.MakeDirectory(signinglog.Directory))
	require.NoError(s.t, disk.ReplaceFile(m.disk, signinglog.LogPath, log))
}

// restartOnBranchOf stops all machines, and starts operated with a record that keeps the branch of kept, which runs.
// The record omits the first omittedCount kept blocks.
func (s scenario) restartOnBranchOf(kept *machine, commonHeight uint64, omittedCount int, operated ...*machine) {
	genesis := *kept.genesis
	previousID := genesis.GetIncarnation(s.chainID).GetID()
	record, err := fork.BuildRestartRecord(kept.process.replica.GetStore(), previousID, commonHeight)
	require.NoError(s.t, err)
	record.KeptBlocks = record.KeptBlocks[omittedCount:]
	genesis.Restarts = append(genesis.Restarts, record)
	s.killAll()
	for _, m := range operated {
		s.applyRestart(m, &genesis)
		m.start()
	}
}

func TestRestartContinuesEitherBranch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		holderDuration, majorityDuration time.Duration
		keptIndex, omittedCount          int
	}{
		"longer branch of the majority":    {5 * time.Second, 2 * time.Minute, 0, 0},
		"shorter branch of the majority":   {20 * time.Second, 10 * time.Second, 0, 0},
		"shorter branch of one validator":  {5 * time.Second, 2 * time.Minute, 2, 0},
		"longer branch of one validator":   {20 * time.Second, 10 * time.Second, 2, 0},
		"record omits the earliest blocks": {5 * time.Second, 2 * time.Minute, 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, holder := buildFork(t, newConfig(1, 4, 2), test.holderDuration, test.majorityDuration)
			holder.start()
			s.runDespiteViolations(8 * time.Second)
			kept := s.machines[test.keptIndex]
			commonHeight := s.findFirstDifference(holder, s.machines[0]).Height - 1
			for range 2 {
				s.restartOnBranchOf(kept, commonHeight, test.omittedCount, s.machines...)
				s.requireKeptBranchCommits(nil)
				s.requireFreshnessProof(kept)
			}
		})
	}
}

// The simulator has no handshake, so the holder acts as a faulty peer that claims the new incarnation.
func TestAbandonedBranchHasNoEffectAfterARestart(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.SnapshotGap = 8
	s, holder := buildFork(t, config, 30*time.Second, 10*time.Second)
	holder.start()
	commonHeight := s.findFirstDifference(holder, s.machines[0]).Height - 1
	holder.kill()
	operated := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	s.machines[3].kill()
	s.runDespiteViolations(5 * time.Second)
	s.restartOnBranchOf(s.machines[0], commonHeight, 0, operated...)
	s.orphanData(s.machines[3]) // It must download every block, and the quorum needs its signing log.
	s.machines[3].start()
	holder.start()
	require.Greater(t, holder.getHeight(), s.machines[0].getHeight()+30)
	for height := commonHeight + 1; height <= s.machines[0].getHeight()+20; height++ {
		certificate, err := holder.process.replica.GetStore().ReadCertificate(height)
		require.NoError(t, err)
		s.runDespiteViolations(100 * time.Millisecond)
		for _, m := range operated {
			frame := wire.EncodeFrame(0, &wire.Votes{Certificate: certificate})
			m.process.deliverInput(func() { m.process.replica.HandleFrame(holder.name, frame) })
		}
	}
	s.requireKeptBranchCommits(holder)
}
