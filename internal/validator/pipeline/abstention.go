package pipeline

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// claimAbstention returns this validator's abstention from a round below its round fence, if the height needs it, or
// from a round that others' abstentions block. An abstention starts the others' timeouts sooner, so round 0 gets none
// while they can decide without one.
//
// A higher height follows once the active one has left round 0. A quorum then has its round fences, which abstentions
// would otherwise raise, and all heights below the fence run their round 1 together.
func claimAbstention(
	view component.View, table *peers.Table, heights window, state *heightState,
) []component.OwnMessage {
	active := heights.getActive()
	if state != active && active.machine.GetRound() == 0 {
		return nil
	}
	// If a faulty third abstains, one lost probe would block every early round, so it counts only in a stall.
	state.machine.AbandonIfBlocked(func(validator int) bool {
		return validator == state.self || table.FindPeer(state.getName(validator)) != nil &&
			!state.isFenced(table, validator) &&
			(active.stall.count == 0 || state.epoch != view.Epoch || table.GetVerdict(view, validator) != peers.VerdictFailed)
	})
	round := state.machine.GetRound()
	// A validator that has just started stalls at a height whose certificate has preceded its connections. It also
	// lacks the round trips, and so retransmits before a healthy height can have been decided.
	isStalled := state.stall.count > 0 && table.GetNetworkHeight() < state.height &&
		state.dueAt.IsReached(view.Now-3*peers.MaxRoundTrip/2)
	isOptional := round == 0 && state.height <= view.Fence && !isStalled
	if !state.machine.CanAbstain() || isOptional && table.CanPeersCommitAt(state.epoch, state.height) {
		return nil
	}
	state.machine.ClaimAbstention()
	ballot := chain.Ballot{Height: state.height, Round: round}
	return []component.OwnMessage{{Vote: chain.Vote{Ballot: ballot}, IsAbstention: true}}
}

// isFenced reports whether a peer's height fence keeps it from signing in the current round. A peer that has a round
// fence shows it by leaving round 0. One with a lost signing log has none, and sends nothing.
func (s *heightState) isFenced(table *peers.Table, validator int) bool {
	peer := table.FindPeer(s.getName(validator))
	return peer != nil && peer.FenceHeight >= s.height && !s.machine.HasLeftFirstRound(validator)
}

// sendAbstention sends an abstention that the voter has released. The lock precedes it, so that after a restart of
// all validators the first proposer above the fence knows the block to propose.
func (p *Pipeline) sendAbstention(ballot chain.Ballot) {
	state := p.heights.findHeight(ballot.Height)
	if state == nil {
		return
	}
	state.sentAbstention = &wire.Abstention{Height: ballot.Height, Round: ballot.Round}
	p.retransmitter.sendLock(state)
	p.peers.Mesh.SendToAll(state.sentAbstention)
	state.machine.AddAbstention(state.self, ballot.Round)
}

// RepeatAbstentions sends the latest abstention of each height to a peer that may have missed it.
func (p *Pipeline) RepeatAbstentions(peer *peers.Peer) {
	for _, state := range p.heights {
		if state.sentAbstention != nil {
			p.env.SendControl(peer.Name, state.sentAbstention)
		}
	}
}

// HandleAbstention counts the abstention of sender.
func (p *Pipeline) HandleAbstention(view component.View, sender peers.Source, abstention *wire.Abstention) {
	state := p.findOrQueue(sender, abstention, abstention.Height, nil, 0)
	if state == nil || !state.epoch.Parameters.GetProtocol().HasRoundFence {
		return
	}
	if index, isMember := state.epoch.FindValidator(sender.Name); isMember {
		state.machine.AddAbstention(index, abstention.Round)
		var voters chain.Bitmap
		voters.Set(index)
		p.peers.Participation.RecordVoters(view, state.height, voters)
	}
}
