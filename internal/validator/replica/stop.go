package replica

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// stopTimeout bounds a graceful stop when the chain does not move.
const stopTimeout = 3 * time.Second

// maxAnnouncementDelay exceeds the time from a proposal to its prevote quorum.
const maxAnnouncementDelay = 500 * time.Millisecond

// StopReservationDuration covers the time from the last renewal of a reservation to the operator's stop.
const StopReservationDuration = 30 * time.Second

// SlowDelay is the Status.BlockSyncDelay or Status.SigningDelay from which no peer's stop may rely on a validator.
const SlowDelay = time.Second

// ReserveStop tells the peers that this validator may stop within StopReservationDuration, or that it will not.
func (r *Replica) ReserveStop(isActive bool) {
	r.readClock()
	if r.now >= r.peers.OwnStopReservedUntil {
		r.peers.OwnStopReservationID++
	}
	r.peers.OwnStopReservedUntil = 0
	if isActive {
		r.peers.OwnStopReservedUntil = r.now + StopReservationDuration
	}
	for _, p := range r.peers.ListPeers() {
		r.env.SendControl(p.Name, &wire.StopReservation{IsActive: isActive, ID: r.peers.OwnStopReservationID})
	}
}

// buildStopAcknowledgement returns the answer to a peer's reservation with id.
func (c *components) buildStopAcknowledgement(
	view component.View, table *peers.Table, id uint32,
) *wire.StopAcknowledgement {
	answer := &wire.StopAcknowledgement{
		ID: id, HasReservation: view.Now < table.OwnStopReservedUntil,
		IsSlow: c.isDiskBehind(view, table) || max(c.log.GetSyncDelay(), c.voter.GetSigningDelay()) >= SlowDelay,
	}
	answer.EpochNumber = view.Epoch.Number
	answer.UnreachablePeers = table.SampleUnreachablePeers(view)
	return answer
}

// addStopState sets the fields of the status of p that describe its reservation, and its answer to the local one.
func (s *PeerStatus) addStopState(view component.View, table *peers.Table, p *peers.Peer) {
	answer := p.StopAcknowledgement
	isCurrent := table.HasAnsweredReservation(view.Now, p)
	s.HasReservedStop = table.HasReservedStop(view.Now, p)
	s.LacksUptime = !table.HasMinUptime(view.Now, p)
	isAcknowledged := isCurrent && answer.EpochNumber == view.Epoch.Number
	if answer.EpochNumber == view.Epoch.Number {
		s.UnreachablePeers = slices.Clone(answer.UnreachablePeers)
	}
	s.IsStopUnacknowledged = !isAcknowledged
	s.IsSlow = isCurrent && answer.IsSlow
}

// BeginStop announces a shutdown. The validator refuses submissions but keeps voting until
// the schedule excludes it, so that its exit fails no round.
func (r *Replica) BeginStop() {
	if !r.announceBy.IsSet() {
		r.readClock()
		r.announceBy.Set(r.now + maxAnnouncementDelay + r.env.GetLateness())
		r.announceStop()
	}
}

// announceStop waits for this validator's open proposals. Requests to skip it could overtake one, and the
// substitute's proposal would then split the round.
func (r *Replica) announceStop() {
	announceBy, isStopping := r.announceBy.Get()
	if !isStopping || r.stopDeadline.IsSet() {
		return
	}
	canBeSkipped := r.peers.CanPeersCommit(r.getView())
	if canBeSkipped && r.pipeline.HasOpenProposal() && !r.env.HasReached(r.now, announceBy) {
		return
	}
	r.stopDeadline.Set(r.now + stopTimeout)
	r.stopHeight = r.getView().Height
	r.peers.AnnounceState(r.getView())
	r.updateRelays()
}

// CanExit reports whether a stop that BeginStop began is complete.
func (r *Replica) CanExit() bool {
	if !r.stopDeadline.IsSet() {
		return false
	}
	if !r.voter.IsSigning() || r.snapshots.IsSuspended() || r.StopRehearsal.IsMuted() || r.stopDeadline.IsReached(r.now) {
		return true
	}
	view := r.getView()
	stoppingStake := view.Epoch.Validators[view.Self].Stake +
		r.peers.SumStake(view.Epoch, func(p *peers.Peer) bool { return p.IsStopping })
	isBeyondExclusion := view.Epoch.ExceedsOneThird(stoppingStake) || !r.peers.CanPeersCommit(view)
	return isBeyondExclusion || r.pipeline.IsSelfExcluded(r.stopHeight)
}
