package commitlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
)

type fixture struct {
	*componenttest.Fixture
	t   *testing.T
	log *Log
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: componenttest.New(t, 1, 4), t: t}
	f.openLog()
	return f
}

func (f *fixture) openLog() {
	storage, err := OpenStorage(f.Env, f.Disk, f.Genesis, Options{})
	require.NoError(f.t, err)
	f.log, err = New(storage)
	require.NoError(f.t, err)
}

func (f *fixture) executeBlock(block *chain.CommittedBlock) *ledger.Execution {
	job := f.log.RunExecution(f.log.GetTip().Execution, ledger.NewInput(block.Block, f.View.Epoch))
	require.NoError(f.t, job.Err)
	return job.Result
}

func (f *fixture) buildDecision(block *chain.CommittedBlock, epoch *chain.Epoch) *Decision {
	header := block.Header
	commit, err := chain.VerifyCommit(f.Env.ChainID, epoch, block.GetCommit(), f.Env.Verifier)
	require.NoError(f.t, err)
	reference := BlockReference{Height: header.Height, Hash: header.ComputeHash(), TimeMs: header.TimeMs}
	return &Decision{BlockReference: reference, Block: block.Block, Commit: commit}
}

func (f *fixture) decideBlocks(blocks ...*chain.CommittedBlock) {
	for _, block := range blocks {
		decision := f.buildDecision(block, f.View.Epoch)
		decision.Execution = f.executeBlock(block)
		require.NoError(f.t, f.log.AppendDecision(f.View.Now, decision))
	}
}

func TestDecisionIsRefusedUnlessTheEpochOfItsHeightHasCertifiedItAsTheChildOfTheTip(t *testing.T) {
	f := newFixture(t)
	epoch := f.View.Epoch
	blocks := f.BuildChain(nil, nil)
	unverified := &Decision{Block: blocks[0].Block}
	require.ErrorContains(t, f.log.AppendDecision(f.View.Now, unverified), "no verified certificate")
	unverified.Commit = f.buildDecision(blocks[1], epoch).Commit
	require.ErrorContains(t, f.log.AppendDecision(f.View.Now, unverified), "no verified certificate")
	require.ErrorContains(t, f.log.AppendDecision(f.View.Now, f.buildDecision(blocks[1], epoch)), "does not extend")

	otherEpoch, err := chain.NewEpoch(1, 1, epoch.Parameters, epoch.Sites, epoch.Validators[:1])
	require.NoError(t, err)
	block := blocks[0]
	block.Header.EpochHash = otherEpoch.GetHash()
	block.Certificate.BlockHash = block.Header.ComputeHash()
	block.Certificate = f.SignCertificate(block.Certificate.Ballot, 0)
	require.ErrorContains(t, f.log.AppendDecision(f.View.Now, f.buildDecision(block, otherEpoch)), "by epoch 0")
	require.Zero(t, f.log.GetTip().Height)
}

func TestDecidedBlocksAreAppliedInOrderAndOnlyAfterTheirSync(t *testing.T) {
	f := newFixture(t)
	blocks := f.BuildChain(f.SignBatch(0, "first"), nil)
	f.decideBlocks(blocks...)
	view := f.log.GetView(f.View.Now)
	require.EqualValues(t, 2, view.Height)
	require.Less(t, view.SyncedSequence, view.TipSequence)
	require.Nil(t, f.log.ApplyNextBlock())
	require.Zero(t, f.log.Ledger.GetHeight())
	require.Zero(t, f.Env.Outbox.SenderHeight, "peers are told only of applied blocks")

	f.RunJobs()
	for _, expected := range blocks {
		require.Equal(t, expected.Header, f.log.ApplyNextBlock().Header)
	}
	require.Nil(t, f.log.ApplyNextBlock())
	require.EqualValues(t, 2, f.log.GetApplied().Height)
	require.EqualValues(t, 2, f.Env.Outbox.SenderHeight)
	require.Len(t, componenttest.ListEvents[event.BlockApplied](f.Fixture), 2)
}

func TestTipCommitIsReadableBeforeAndAfterItIsApplied(t *testing.T) {
	f := newFixture(t)
	block := f.BuildChain(nil)[0]
	f.decideBlocks(block)
	for range 2 {
		commit, err := f.log.ReadTipCommit()
		require.NoError(t, err)
		require.Equal(t, block.Header, commit.Header)
		require.NoError(t, commit.Verify(f.Env.ChainID, f.View.Epoch, f.Env.Verifier))
		f.RunJobs()
		f.log.ApplyNextBlock()
	}
}

func TestCatchUpStopsWhileTooManyBlocksWaitForTheDisk(t *testing.T) {
	f := newFixture(t)
	for _, block := range f.BuildChain(make([]*chain.Batch, maxBacklogBlocks)...) {
		require.True(t, f.log.HasCapacity())
		f.decideBlocks(block)
	}
	require.False(t, f.log.HasCapacity())
	f.RunJobs()
	f.log.ApplyNextBlock()
	require.True(t, f.log.HasCapacity())
}

func TestRestartReplaysDecidedBlocksAndKeepsTheSavedUndecidedOne(t *testing.T) {
	f := newFixture(t)
	blocks := f.BuildChain(f.SignBatch(0, "decided"), f.SignBatch(1, "locked"))
	f.decideBlocks(blocks[0])
	f.log.SaveBlock(blocks[1].Block)
	f.RunJobs()
	require.NoError(t, f.log.Close())

	f.openLog()
	require.Equal(t, blocks[0].Header.ComputeHash(), f.log.GetApplied().Hash)
	_, found, err := f.log.Ledger.LookUpID(ledgertest.GetFirmName(0), "decided")
	require.NoError(t, err)
	require.True(t, found)
	lockedHash := blocks[1].Header.ComputeHash()
	require.Equal(t, blocks[1].BatchIDs, f.log.FindStoredBlock(2, lockedHash).BatchIDs)
	f.decideBlocks(blocks[1])
	require.Nil(t, f.log.FindStoredBlock(2, lockedHash))
}

func TestReplayStopsAtADamagedRestoredBlockInAGap(t *testing.T) {
	f := newFixture(t)
	f.decideBlocks(f.BuildChain(f.SignBatch(0, "decided"))...)
	f.RunJobs()
	require.NoError(t, f.log.Store.SkipTo(blocklog.Skip{Height: 2}))
	require.NoError(t, f.log.Store.RestoreBlocks(2, []blocklog.StoredBlock{{Block: []byte("restored")}}))
	require.NoError(t, f.log.Close())
	path := fmt.Sprintf("%s/restored/%020d-%020d", blocklog.Directory, 2, 2)
	content, err := disk.ReadFile(f.Disk, path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, disk.ReplaceFile(f.Disk, path, content))

	f.openLog()
	require.EqualValues(t, 1, f.log.GetApplied().Height)
	_, err = f.log.Store.ReadBlock(2)
	require.ErrorIs(t, err, blocklog.ErrDamaged)
}

func TestBlockLogBelowAHeightThatWasAppliedIsALoss(t *testing.T) {
	f := newFixture(t)
	f.decideBlocks(f.BuildChain(nil)...)
	f.RunJobs()
	require.Empty(t, f.log.FindLoss(1))
	require.Contains(t, f.log.FindLoss(2), "damaged above height 1")
}

func TestEachClaimOfAHeaderIsComparedWithTheExecution(t *testing.T) {
	f := newFixture(t)
	block := f.BuildChain(f.SignBatch(0, "transfer"))[0]
	execution := f.executeBlock(block)
	require.NoError(t, CheckExecution(block.Header, execution))
	for name, tamper := range map[string]func(*chain.Header){
		"operation count": func(header *chain.Header) { header.OperationCount++ },
		"results root":    func(header *chain.Header) { header.ResultsRoot[0]++ },
		"state hash":      func(header *chain.Header) { header.StateHash[0]++ },
		"next epoch":      func(header *chain.Header) { header.NextEpochHash[0]++ },
	} {
		header := *block.Header
		tamper(&header)
		require.Error(t, CheckExecution(&header, execution), name)
	}
}

func TestWrongBlockTimeMovesTheEstimateOfItsProposalByABoundedAmount(t *testing.T) {
	f := newFixture(t)
	for ageMs, expectedAge := range map[int64]time.Duration{
		-5000: 0, 100: 100 * time.Millisecond, 5000: maxProposalAge,
	} {
		require.Equal(t, f.View.Now-expectedAge, EstimateProposalTime(f.Env, f.View.Now, f.Env.GetWallMs()-ageMs))
	}
}

func TestDamagedCheckpointIsCounted(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.log.Store.DamagedFiles.Load())
	require.NoError(t, f.log.Close())
	require.NoError(t, disk.ReplaceFile(f.Disk, "ledger/checkpoint", []byte("damaged")))
	f.openLog()
	require.EqualValues(t, 1, f.log.Store.DamagedFiles.Load())
}

func TestUnreadableTentativeBlocksDoNotExplainMissingCommits(t *testing.T) {
	for _, mayHoldCommits := range []bool{false, true} {
		f := newFixture(t)
		f.log.Store.Retained = blocklog.RetainedSegments{Count: 1, ExplainsLoss: true, MayHoldCommits: mayHoldCommits}
		require.NotEmpty(t, f.log.FindLoss(1))
		require.Equal(t, mayHoldCommits, f.log.Store.Retained.ExplainsLoss)
	}
}

func TestFewerLargeBlocksWaitForTheDisk(t *testing.T) {
	f := newFixture(t)
	for _, block := range f.BuildChain(make([]*chain.Batch, maxUnappliedBlocks)...) {
		require.True(t, f.log.HasCapacity())
		decision := f.buildDecision(block, f.View.Epoch)
		decision.Execution, decision.BatchBytes = f.executeBlock(block), smallUnappliedBytes
		require.NoError(t, f.log.AppendDecision(f.View.Now, decision))
	}
	require.False(t, f.log.HasCapacity())
}

// A sync covers only the blocks that precede its start, while the chain commits 40 blocks during each.
// Expected: the validator appends all 40, and not 32.
func TestKnownIssueCatchUpFallsBehindWithManyBlocksPerSync(t *testing.T) {
	const syncCount, blocksPerSync = 8, 40
	f := newFixture(t)
	blocks := f.BuildChain(make([]*chain.Batch, syncCount*blocksPerSync)...)
	var completeSync func(component.View)
	f.Env.RunAsync = func(job func() func(component.View)) { completeSync = job() }
	for index := range syncCount {
		for f.log.HasCapacity() && f.log.GetTip().Height < uint64((index+1)*blocksPerSync) {
			f.decideBlocks(blocks[f.log.GetTip().Height])
		}
		completeSync(f.View)
		for range maxBacklogBlocks {
			f.log.ApplyNextBlock()
		}
	}
	require.InDelta(t, syncCount*32, f.log.GetTip().Height, 8)
}
