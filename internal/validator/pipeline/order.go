package pipeline

import (
	"cmp"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A proposer must execute its parent before it can select, and a header holds the results. So each would wait first for
// its predecessor's execution of the parent, and then for its own. With the predecessor's order the two overlap, and it
// selects on the result. A false order costs its receiver two executions. See journal/decisions/consensus/orders.md.

// sendOrder sends the draft of state to the proposer that follows this validator's run. That needs the orders of the
// whole run, or its ledger would fall behind by the first.
func (p *proposer) sendOrder(view component.View, heights window, state *heightState) {
	for _, next := range p.predictProposers(view, heights, state.height+1, consensus.RunLength) {
		if receiver := p.peers.Mesh.FindMember(next); receiver != nil && !p.peers.Mesh.IsAcrossNeededLink(receiver) {
			order := &wire.Order{CompactBlock: wire.NewCompactBlock(state.draft.block.Manifest)}
			p.env.Outbox.Send(receiver.Name, component.ClassConsensus, order)
		}
	}
}

// HandleOrder keeps the first order of a height, if it is from the expected proposer and this validator is the next.
func (p *Pipeline) HandleOrder(view component.View, sender *peers.Peer, order *wire.Order) {
	state := p.heights.findHeight(order.Header.Height)
	if state == nil || state.order != nil || state.getProposal() != nil ||
		!canFitBlock(len(order.ShortIDs), state.epoch) ||
		state.getName(state.getProposer()) != sender.Name ||
		!slices.Contains(p.proposer.predictProposers(view, p.heights, state.height+1, consensus.RunLength), view.Self) {
		return
	}
	state.order = &candidate{Assembly: p.assembler.pool.OpenAssembly()}
	state.order.SetCompactBlock(order.CompactBlock)
	state.order.Height = state.height
	state.order.TimeMs = order.Header.TimeMs
	state.order.ProposedAt = commitlog.EstimateProposalTime(p.env, view.Now, order.Header.TimeMs)
}

// advanceOrder starts to execute the order of state once its batches and its parent are there. It follows the turns
// of all heights, so that the ledger executes proposed blocks first.
func (a assembler) advanceOrder(heights window, state *heightState) {
	order := state.order
	if order == nil || order.job != nil || order.Err != nil {
		return
	}
	if state.getProposal() != nil {
		a.pool.CloseAssembly(order.Assembly)
		return
	}
	order.ResolveCompactBlock(false)
	parent, _, isKnown := heights.findExpectedParent(state.height, a.log.GetTip())
	if order.block = order.BuildBlock(); order.block != nil && isKnown {
		order.IsFull = isFullBlock(order, state.epoch)
		order.job = a.startExecution(state, order, parent, a.log.StartExecution)
	}
}

// findExpectedParent is findParent, except that the parent's proposal may still be on its way. The parent is then this
// validator's block whose proposal waits for its sync, or an executed order, which has no hash. The grandparent always
// has its proposal, so orders cannot outrun proposals.
func (w window) findExpectedParent(
	height uint64, tip commitlog.BlockReference,
) (parent commitlog.BlockReference, ancestors []*candidate, isKnown bool) {
	lower := w.findHeight(height - 1)
	if lower == nil || lower.getProposal() != nil || lower.findLikelyWinner() != nil {
		return w.findParent(height, tip)
	}
	grandparent, ancestors, isComplete := w.findParent(height-1, tip)
	c := cmp.Or(lower.findCandidate(lower.unsentProposal), lower.order)
	if !isComplete || c == nil || c.job == nil || c.job.Result == nil || c.job.Parent != grandparent.Execution ||
		c.block.Header.Round != lower.machine.GetRound() {
		return parent, nil, false
	}
	parent = c.BlockReference
	parent.Execution = c.job.Result
	return parent, append(ancestors, c), true
}

// findOrderJob returns the execution of the order if that has had every input of the block with header, or nil.
func (s *heightState) findOrderJob(header *chain.Header, parent commitlog.BlockReference) *commitlog.ExecutionJob {
	if s.order == nil || s.order.job == nil || s.order.job.Parent != parent.Execution {
		return nil
	}
	ordered := s.order.block.Header
	if ordered.DataHash != header.DataHash || ordered.TimeMs != header.TimeMs || ordered.Proposer != header.Proposer {
		return nil
	}
	return s.order.job
}
