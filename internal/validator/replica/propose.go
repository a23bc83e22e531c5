package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// blockOverheadBytes exceeds the largest header plus MaxBlockEvidence.
	blockOverheadBytes = 6 << 10
	// upcomingProposerCount proposers get batches without delay.
	upcomingProposerCount = 2
)

// proposeIfDue proposes if this validator is the round's proposer and a block is due.
func (r *Replica) proposeIfDue(state *heightState) bool {
	if !state.machine.CanPropose() || state.getProposer() != state.self {
		return false
	}
	quorum, c := state.machine.GetValidQuorum(), r.findExtendedBlock(state)
	if quorum != nil {
		c = state.findCandidate(quorum.BlockHash)
	}
	if c == nil {
		if c = r.buildBlockIfDue(state); c == nil {
			return false
		}
	}
	state.unsentProposal = c.hash
	r.queueProposal(state, &wire.Proposal{Vote: chain.Vote{Ballot: state.machine.ClaimProposal(c.hash)}, Outline: wire.NewOutline(c.manifest), Quorum: quorum})
	return true
}

// findExtendedBlock returns, in round 1, the block of round 0 if the next height's proposal extends it.
// Any valid block may be proposed, and with this one the heights in flight keep their first round.
func (r *Replica) findExtendedBlock(state *heightState) *candidate {
	child := r.findHeight(state.height + 1)
	if child == nil || state.machine.GetRound() != 1 {
		return nil
	}
	if extension := child.findLikelyWinner(); extension != nil && extension.validity == consensus.Valid {
		return state.findCandidate(extension.manifest.Header.ParentHash)
	}
	return nil
}

// listAncestors returns the undecided blocks that a new block at state extends, lowest first.
// isComplete is false if a lower height has no block that is likely to win.
func (r *Replica) listAncestors(state *heightState) (ancestors []*candidate, isComplete bool) {
	parentHash := r.tip.hash
	for _, lower := range r.heights[:state.height-r.tip.height-1] {
		c := lower.findLikelyWinner()
		if c == nil || c.validity != consensus.Valid || c.manifest.Header.ParentHash != parentHash {
			return nil, false
		}
		ancestors, parentHash = append(ancestors, c), c.hash
	}
	return ancestors, true
}

func (s *heightState) findLikelyWinner() *candidate {
	round := s.machine.GetRound()
	if certificate := s.machine.GetCommitCertificate(); certificate != nil {
		return s.findCandidate(certificate.BlockHash)
	}
	if quorum := s.machine.GetQuorum(round, chain.StepPrevote); quorum != nil {
		return s.findCandidate(quorum.BlockHash)
	}
	proposal, prevote := s.machine.GetProposal(round), s.sentVotes[chain.StepPrevote]
	if proposal == nil || prevote != nil && prevote.Round == round && prevote.BlockHash.IsZero() {
		return nil
	}
	return s.findCandidate(proposal.BlockHash)
}

// isBlockDue reports whether a child of parent is due: after the pace if there is work, and after the
// idle interval otherwise.
func (r *Replica) isBlockDue(state *heightState, parent *blockReference, hasWork func() bool) bool {
	interval := time.Duration(state.epoch.Parameters.MinBlockIntervalMs) * time.Millisecond
	if state.machine.GetRound() > 0 {
		return r.hasReached(parent.proposedAt + interval)
	}
	return r.hasReached(parent.proposedAt+max(interval, r.getPace(state.epoch, parent.isFull))) &&
		(hasWork() || r.hasReached(parent.proposedAt+chain.IdleBlockIntervalMs*time.Millisecond))
}

func (r *Replica) buildBlockIfDue(state *heightState) *candidate {
	ancestors, isComplete := r.listAncestors(state)
	if !isComplete {
		return nil
	}
	parent := &r.tip
	if len(ancestors) > 0 {
		parent = &ancestors[len(ancestors)-1].blockReference
	}
	timeMs := max(r.getWallMs(), getEarliestChildTime(parent, state.epoch.Parameters))
	isEligible := func(batch *chain.Batch) bool {
		return batch.DeadlineMs >= timeMs && !slices.ContainsFunc(ancestors, func(c *candidate) bool { return c.batches[batch.ID] != nil })
	}
	if !r.isBlockDue(state, parent, func() bool { return r.peers.isAnyWaiting || r.mempool.HasEligible(isEligible) }) {
		return nil
	}
	batches := r.mempool.Select(state.epoch.Parameters.MaxBlockBytes-blockOverheadBytes, state.height, func(batch *chain.Batch) bool {
		return !r.isHeld(batch) && isEligible(batch)
	})
	evidence := slices.DeleteFunc(slices.Clone(r.evidence), func(evidence chain.Evidence) bool {
		return slices.ContainsFunc(ancestors, func(c *candidate) bool { return hasEvidenceFor(c.manifest.Evidence, evidence.Key) })
	})
	evidence = evidence[:min(len(evidence), chain.MaxBlockEvidence)]
	execution, err := r.ledger.Execute(parent.execution, ledger.Input{Height: state.height, TimeMs: timeMs, Batches: batches, Evidence: evidence})
	if err != nil {
		r.fail(fmt.Errorf("execute block %d: %w", state.height, err))
		return nil
	}
	batchIDs := chain.ListBatchIDs(batches)
	header := &chain.Header{
		ChainID: r.config.ChainID, Height: state.height, Round: state.machine.GetRound(), Proposer: state.self,
		TimeMs: timeMs, ParentHash: parent.hash, DataHash: chain.ComputeDataHash(batchIDs, evidence),
		OperationCount: len(execution.Results), ResultsRoot: execution.Tree.GetRoot(), StateHash: execution.StateHash,
		EpochHash: state.epoch.GetHash(), NextEpochHash: execution.NextEpoch.GetHash(), Absent: r.listUnfitProposers(state.epoch),
	}
	c := r.getCandidate(state, header.ComputeHash())
	c.block = &chain.Block{Manifest: &chain.Manifest{Header: header, Evidence: evidence, BatchIDs: batchIDs}, Batches: batches}
	r.setBlock(c, c.block)
	r.acceptExecution(c, parent, execution)
	return c
}

// updateUpcomingProposers tells the router who builds the next blocks.
func (r *Replica) updateUpcomingProposers() {
	active := r.getActive()
	next := active.height
	for _, state := range r.heights {
		if state.machine.GetProposal(state.machine.GetRound()) == nil {
			break
		}
		next++
	}
	key := upcomingKey{next, active.height, active.machine.GetRound()}
	if key == r.upcoming.key {
		return
	}
	r.upcoming.key = key
	var proposers []int
	for height := next; height < next+upcomingProposerCount; height++ {
		if proposer, found := r.predictProposer(height); found {
			proposers = append(proposers, proposer)
		}
	}
	r.router.SetUpcomingProposers(proposers)
	if r.upcoming.includesSelf = slices.Contains(proposers, active.self); r.upcoming.includesSelf && len(r.relayed.unverified) > 0 {
		r.wakeAt(r.now)
	}
}

// predictProposer returns the proposer of height, if that height is in the active epoch. Beyond the
// heights in flight it predicts from the latest schedule.
func (r *Replica) predictProposer(height uint64) (proposer int, found bool) {
	epoch, last := r.getActive().epoch, r.heights[len(r.heights)-1]
	if state := r.findHeight(height); state != nil && state.epoch == epoch {
		return state.getProposer(), true
	}
	if last.epoch != epoch {
		return noValidator, false
	}
	return last.schedule.MoveTo(height).GetProposer(0), true
}

// upcomingProposers is the latest prediction of who builds the next blocks.
type upcomingProposers struct {
	key          upcomingKey
	includesSelf bool
}

// upcomingKey is the state from which the upcoming proposers were last computed.
type upcomingKey struct {
	nextHeight, activeHeight uint64
	activeRound              int32
}
