package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// maxListedVotes bounds the future messages that ListVotesOf decodes.
const maxListedVotes = 256

// Progress describes the active height.
type Progress struct {
	Round         int32
	Step          chain.Step
	Proposer      int
	HasProposal   bool
	Prevoters     chain.Bitmap
	Precommitters chain.Bitmap
}

// GetProgress returns a snapshot that shares no mutable state with the pipeline.
func (p *Pipeline) GetProgress() Progress {
	active := p.heights.getActive()
	machine, round := active.machine, active.machine.GetRound()
	return Progress{
		Round: round, Step: machine.GetStep(), Proposer: active.getProposer(), HasProposal: active.getProposal() != nil,
		Prevoters: machine.GetVoters(round, chain.StepPrevote), Precommitters: machine.GetVoters(round, chain.StepPrecommit),
	}
}

// HasLikelyWinner reports whether the block that the active height is likely to decide is complete.
func (p *Pipeline) HasLikelyWinner() bool {
	c := p.heights.getActive().findLikelyWinner()
	return c != nil && c.block != nil
}

// GetBlockInterval returns the least interval between proposals whose parent is not full.
func (p *Pipeline) GetBlockInterval() time.Duration {
	return p.timekeeper.getBlockInterval(p.heights.getActive().epoch, false)
}

// FindTally returns the verified votes of a height in flight, or nil. The caller only reads them.
func (p *Pipeline) FindTally(height uint64) *consensus.Machine {
	if state := p.heights.findHeight(height); state != nil {
		return state.machine
	}
	return nil
}

// GetExcluded returns the validators of the active epoch that the latest schedule skips.
func (p *Pipeline) GetExcluded() chain.Bitmap {
	if last := p.heights.getLast(); last.epoch == p.heights.getActive().epoch {
		return last.schedule.GetExcluded()
	}
	return nil
}

// HasOpenProposal reports whether a proposal of this validator has yet to get its prevote quorum.
func (p *Pipeline) HasOpenProposal() bool {
	return slices.ContainsFunc(p.heights, func(state *heightState) bool {
		proposal := state.getProposal()
		return !state.unsentProposal.IsZero() || proposal != nil && proposal.Validator == state.self &&
			state.machine.GetQuorum(proposal.Round, chain.StepPrevote) == nil
	})
}

// IsSelfExcluded reports whether no height in flight has this validator propose in its first rounds. It has been
// stopping since the tip was stopHeight.
func (p *Pipeline) IsSelfExcluded(stopHeight uint64) bool {
	if active := p.heights.getActive(); active.epoch.Parameters.GetProtocol().HasRankedProposers {
		// The others have requested to skip it at every height that has opened since.
		return active.height > stopHeight+p.env.PipelineDepth+1
	}
	return !slices.ContainsFunc(p.heights, func(state *heightState) bool {
		return state.self != component.NoValidator && !state.schedule.GetExcluded().Has(state.self)
	})
}

// ListVotesOf returns the votes and proposals at undecided heights of the firm with name.
func (p *Pipeline) ListVotesOf(name string) (votes []chain.Vote) {
	validator := component.NoValidator
	for _, state := range p.heights {
		if index, isMember := state.epoch.FindValidator(name); isMember {
			validator, votes = index, append(votes, state.machine.ListVotesOf(index)...)
		}
	}
	if validator == component.NoValidator {
		return nil
	}
	return p.future.appendVotesOf(votes, validator, maxListedVotes)
}
