package pipeline

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

// maxExecutionTime limits a block where processors are overloaded. A full block usually takes a twentieth of that. After
// round 0 the limit is maxRetryExecutionTime: such heights overlap little, and each failed round wastes an execution.
const maxExecutionTime, maxRetryExecutionTime = 400 * time.Millisecond, 100 * time.Millisecond

// draft is a block that this validator has selected, and is executing. Its header lacks the parent and the results.
type draft struct {
	block *chain.Block
	job   *commitlog.ExecutionJob
	// awaitsParentSince is when the execution was found done while the parent's proposal was missing.
	awaitsParentSince monotonic.Optional
}

// buildBlockIfDue takes a new block through its selection and execution, and returns it once its header is complete.
// It selects again if the parent's proposal differs from its order, or is so late that the block would be stale.
func (p *proposer) buildBlockIfDue(view component.View, heights window, state *heightState) *candidate {
	parent, ancestors, isKnown := heights.findExpectedParent(state.height, p.log.GetTip())
	if !isKnown {
		return nil
	}
	_, _, hasParent := heights.findParent(state.height, p.log.GetTip())
	if d := state.draft; d == nil || d.block.Header.Round != state.machine.GetRound() ||
		d.job.Parent != parent.Execution || hasParent && view.Now > d.awaitsParentSince.GetOr(view.Now)+processingMargin {
		state.draft = p.startDraftIfDue(view, state, parent, ancestors)
		if state.draft != nil {
			p.sendOrder(view, heights, state)
		}
	}
	if state.draft == nil || !state.draft.job.IsDone {
		return nil
	}
	if !hasParent {
		state.draft.awaitsParentSince.SetIfAbsent(view.Now)
		return nil
	}
	return p.finishDraft(view, state, parent.Hash)
}

func (p *proposer) startDraftIfDue(
	view component.View, state *heightState, parent commitlog.BlockReference, ancestors []*candidate,
) *draft {
	timeMs := max(p.env.GetWallMs(), getEarliestChildTime(parent, state.epoch.Parameters))
	eligibility := buildEligibility(timeMs, ancestors)
	hasWork := func() bool {
		// Validators that hold a skipped candidate's block await the substitute's, even an empty one.
		return len(state.candidates) > 0 || p.peers.IsAnyWaiting() || p.hasWork(parent, timeMs, eligibility)
	}
	if p.log.IsExecuting() || !p.timekeeper.isBlockDue(view.Now, state, parent, hasWork) {
		return nil
	}
	input := ledger.Input{
		Height: state.height, TimeMs: timeMs, Evidence: p.evidence.selectEvidence(ancestors),
		Epoch: state.epoch, Proposer: state.epoch.Validators[state.self].Name,
	}
	selection, err := p.log.Ledger.BeginSelection(parent.Execution, input)
	if err != nil {
		p.env.RecordFailure(fmt.Errorf("select the batches of block %d: %w", state.height, err))
		return nil
	}
	executionTime := maxExecutionTime
	if state.machine.GetRound() > 0 {
		executionTime = maxRetryExecutionTime
	}
	maxBytes := p.log.ExecutionTimes.LimitBytes(state.epoch.Parameters.MaxBlockBytes-blockOverheadBytes,
		max(executionTime, getMinBlockInterval(state.epoch.Parameters)))
	input.Batches = p.pool.SelectBatches(view, state.height, maxBytes, eligibility, func(batch *chain.Batch) bool {
		return selection.Add(batch, false) == nil
	})
	job := p.log.StartExecution(parent.Execution, input)
	manifest := &chain.Manifest{Evidence: input.Evidence, BatchIDs: chain.ListBatchIDs(input.Batches)}
	manifest.Header = &chain.Header{
		ChainID: p.env.ChainID, Height: state.height, Round: state.machine.GetRound(), Proposer: state.self,
		TimeMs: timeMs, DataHash: chain.ComputeDataHash(manifest.BatchIDs, input.Evidence),
		EpochHash: state.epoch.GetHash(),
	}
	if !state.epoch.Parameters.GetProtocol().HasRankedProposers {
		manifest.Header.Absent = p.peers.Participation.ListIneligible(view, state.epoch)
	}
	return &draft{block: &chain.Block{Manifest: manifest, Batches: input.Batches}, job: job}
}

func (p *proposer) finishDraft(view component.View, state *heightState, parentHash chain.Hash) *candidate {
	block, job := state.draft.block, state.draft.job
	state.draft = nil
	if job.Err != nil {
		p.env.RecordFailure(fmt.Errorf("execute block %d: %w", state.height, job.Err))
		return nil
	}
	header := block.Header
	header.ParentHash = parentHash
	header.OperationCount = len(job.Result.Results)
	header.ResultsRoot = job.Result.Tree.GetRoot()
	header.StateHash = job.Result.StateHash
	header.NextEpochHash = job.Result.NextEpoch.GetHash()
	c := p.getCandidate(view.Now, state, header.ComputeHash())
	c.block = block
	c.assembledAt.Set(view.Now)
	c.job = job
	p.setBlock(view.Now, c, block)
	p.acceptExecution(view, c, job.Result)
	return c
}
