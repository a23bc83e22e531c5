package peers

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// heightProof is a quorum's vote far above the tip. Most peers seldom send a frame to a validator, so their claims are
// seconds old, but quorums reach it at every height.
type heightProof struct {
	voteHeight uint64
	epoch      *chain.Epoch // The guess under which the quorum was verified.
}

// getHeight returns a height that more than one third of stake has reached, since a validator votes only at the heights
// in flight. It is 0 if the epoch has turned out to be another.
func (p heightProof) getHeight(view component.View, pipelineDepth uint64) uint64 {
	if p.epoch == nil || view.Epochs.GetAt(p.voteHeight).Number != p.epoch.Number {
		return 0
	}
	return p.voteHeight - pipelineDepth
}

// RecordQuorum raises the network height if votes is a quorum that proves this validator to be behind by more than the
// heights in flight.
func (t *Table) RecordQuorum(view component.View, sender *Peer, votes *chain.Certificate) {
	depth := t.env.PipelineDepth
	if votes.Height <= max(t.networkHeight, view.Height+depth)+depth || sender.heightChecks.IsSpent(view.Now) {
		return
	}
	epoch := view.Epochs.GetAt(votes.Height)
	if stake, isInRange := epoch.SumStake(votes.Signers); !isInRange || !epoch.IsQuorum(stake) {
		return
	}
	if votes.Verify(t.env.GetIncarnation(), epoch, t.env.Verifier) != nil {
		sender.heightChecks.ChargeChecks(view.Now, 2*len(votes.Signatures))
		return
	}
	t.heightProof = heightProof{voteHeight: votes.Height, epoch: epoch}
	t.networkHeight = t.heightProof.getHeight(view, depth)
}
