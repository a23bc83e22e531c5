package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// proposer builds this validator's proposals, and predicts who builds the next ones.
type proposer struct {
	assembler
	peers      *peers.Table
	timekeeper *timekeeper
	evidence   *evidencePool
	selector   *proposers.Selector
	// predictedFrom is the state from which the upcoming proposers were last computed.
	predictedFrom predictionKey
}

type predictionKey struct {
	nextHeight, activeHeight uint64
	activeRound              int32
	expectationCount         uint64
}

// proposeIfDue returns a proposal to sign if this validator is the round's proposer and a block is due.
func (p *proposer) proposeIfDue(view component.View, heights window, state *heightState) *wire.Proposal {
	if !state.machine.CanPropose() {
		return nil
	}
	var skip *wire.Skip
	entitled := state.getProposer()
	if state.turn.round != state.machine.GetRound() {
		return nil // The round has just begun, and gets another turn.
	} else if selection := state.turn.selection; selection != nil {
		if view.IsStopping || p.peers.Mesh.IsOwnSiteNeeded() {
			return nil // The others skip it, and its substitute's proposal may be on its way.
		}
		entitled, skip = selection.GetEntitled(), selection.GetCertificate()
	}
	if entitled != state.self ||
		state.turn.selection != nil && p.selector.IsAwaitingCertificate(view, state.turn.selection) {
		return nil
	}
	quorum, c := state.machine.GetValidQuorum(), heights.findExtendedBlockV1(state)
	if quorum != nil {
		c = state.findCandidate(quorum.BlockHash)
	}
	if c == nil {
		if skip != nil && (state.turn.isYielding || !state.machine.CanNewBlockWin()) {
			return nil // It would only take prevotes from the skipped candidate's block, and earn a penalty.
		}
		if c = p.buildBlockIfDue(view, heights, state); c == nil {
			return nil
		}
	} else if _, _, isComplete := heights.findParent(state.height, p.log.GetTip()); !isComplete {
		return nil // Even a block of an earlier round needs a parent that is likely to win.
	}
	state.unsentProposal = c.Hash
	vote := chain.Vote{Ballot: state.machine.ClaimProposal(c.Hash)}
	proposal := &wire.Proposal{Vote: vote, CompactBlock: wire.NewCompactBlock(c.Manifest), Quorum: quorum}
	if state.epoch.Parameters.GetProtocol().AuthorizesProposals {
		signature, _ := p.selector.SignMessage(state.epoch, state.self, proposal.CompactBlock.BuildMessage())
		proposal.Authorization = &wire.Authorization{Signature: signature, Skip: skip}
	}
	return proposal
}

// WithdrawProposal reports whether a message that the voter has released is a proposal that must not leave, because it
// has been overtaken during its sync: a quorum has skipped its signer, or it is a substitute's new block that can no
// longer win. It would only split the prevotes, and its signer would build the next block on it.
func (p *Pipeline) WithdrawProposal(message component.OwnMessage) bool {
	state := p.heights.findHeight(message.Vote.Height)
	if message.Proposal == nil || state == nil || state.turn.selection == nil || state.turn.round != message.Vote.Round {
		return false
	}
	isNewSubstitute := message.Proposal.GetRank() > 0 && message.Proposal.Quorum == nil
	if state.turn.selection.GetEntitled() == state.self && (!isNewSubstitute || state.machine.CanNewBlockWin()) {
		return false
	}
	state.unsentProposal = chain.Hash{}
	p.env.WakeAt(p.env.Clock.GetMonotonic())
	return true
}

// updateUpcomingProposers returns who builds the next run of blocks if that prediction is new, and tells the pool.
func (p *proposer) updateUpcomingProposers(view component.View, heights window) []int {
	active := heights.getActive()
	next := active.height
	for _, state := range heights {
		if state.getProposal() == nil {
			break
		}
		next++
	}
	key := predictionKey{next, active.height, active.machine.GetRound(), p.selector.CountExpectations()}
	if key == p.predictedFrom {
		return nil
	}
	p.predictedFrom = key
	upcoming := p.predictProposers(view, heights, next, consensus.RunLength)
	p.pool.IsProposerSoon = slices.Contains(upcoming, active.self)
	return upcoming
}

// predictProposers returns the expected proposers of heightCount heights from first, within the active epoch.
func (p *proposer) predictProposers(view component.View, heights window, first, heightCount uint64) (expected []int) {
	active := heights.getActive()
	for height := first; height < first+heightCount; height++ {
		selection := p.selector.FindRound(view, height, 0)
		if selection != nil && height > active.height && view.Epochs.GetAt(height) == active.epoch {
			expected = append(expected, selection.GetExpected())
		} else if index, found := heights.predictProposer(height); found {
			expected = append(expected, index)
		}
	}
	return slices.Compact(expected)
}

// ListNextProposers returns the validators whose blocks a report of holdings can reach in time.
func (p *Pipeline) ListNextProposers(view component.View) []int {
	// This validator learns of a proposal one way late, and its report takes one way.
	roundTripHeights := uint64(3 * p.peers.GetNetworkRoundTrip() / 2 / max(p.GetBlockInterval(), time.Millisecond))
	heightCount := consensus.RunLength + min(roundTripHeights, p.env.PipelineDepth)
	return p.proposer.predictProposers(view, p.heights, p.proposer.predictedFrom.nextHeight, heightCount)
}
