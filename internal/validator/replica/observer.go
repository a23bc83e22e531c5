package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// ErrObserver refuses a submission to an observer.
var ErrObserver = errors.New("this node is an observer, which takes no submissions")

// advanceObserver is Advance for an observer, which runs only catch-up.
func (r *Replica) advanceObserver() time.Duration {
	if r.now >= r.nextTick {
		r.nextTick = r.now + observerTickInterval
		r.repair.RunTick(r.now, r.peers.ListPeers())
		r.snapshots.RunTick(r.getView())
		r.log.PruneBlocks(r.getView())
		r.forks.ProbeGaps(r.getView(), r.peers.ListPeers())
	}
	r.env.WakeAt(r.nextTick)
	r.peers.RefreshClaims(r.getView())
	r.server.Advance(r.getView())
	r.backfill.Advance(r.getView(), r.peers)
	r.snapshots.Advance(r.getView(), r.log.IsIdle() && r.voter.IsIdle())
	if !r.snapshots.IsSuspended() {
		r.advanceCatchUp()
		r.ReadBarrier.Advance(r.getView())
	}
	r.flushNetwork()
	return r.env.GetDeadline()
}

// observerTickInterval also bounds the delay until the host sees that the observer is no longer current.
const observerTickInterval = 100 * time.Millisecond

// handleAsObserver takes a validator's message.
func (r *Replica) handleAsObserver(sender *peers.Peer, message wire.Message) {
	keptHeight := r.env.GetIncarnation().GetKeptHeight()
	switch message := message.(type) {
	case *wire.Probe:
		sender.BaseHeight, sender.FenceHeight = message.BaseHeight, message.FenceHeight
		sender.IsStopping = message.IsStopping
		r.follower.RecordAnnouncement(r.getView(), sender, message.ClockMs)
		if baseHeight, tipHeight := r.storage.Store.GetRange(); sender.Height < min(tipHeight, keptHeight) {
			r.env.SendControl(sender.Name, &wire.Probe{BaseHeight: baseHeight}) // For Feed.ListKeptSources.
		}
	case *wire.BlocksRequest:
		if message.Height <= keptHeight && !r.snapshots.IsSuspended() {
			r.server.AnswerBlockRequest(r.getView(), sender, message)
		}
	case *wire.BarrierResponse:
		r.ReadBarrier.HandleResponse(sender.Name, message)
	case *wire.BlockHashResponse:
		r.forks.HandleBlockHashResponse(r.getView(), sender, message)
	case *wire.ConflictingCommit:
		r.forks.HandleConflictingCommit(r.getView(), sender, message.Commit)
	case *wire.SnapshotOffer, *wire.PartChunk, *wire.TileResponse:
		r.handleStateless(sender, message)
	case *wire.BlocksResponse:
		if !r.snapshots.IsSuspended() {
			r.downloader.HandleResponse(r.getView(), sender, message)
		}
	}
}

func (r *Replica) isObserverCurrent() bool {
	view := r.getView()
	return r.follower.IsCurrent(view, r.log.GetApplied().TimeMs) && !view.IsSuspended && !view.IsStopping &&
		!r.hasFailed()
}

// addObserverStatus replaces what only a validator has.
func (r *Replica) addObserverStatus(status *Status) {
	view := r.getView()
	status.IsObserver, status.IsCutOff, status.IsSigningLogLost, status.Absent = true, false, false, nil
	status.SigningDetail, status.NetworkHeight = "this node is an observer", r.peers.GetClaimedHeight()
	status.ExpiresAt = r.follower.GetExpiry(view, status.BlockTimeMs)
	if !status.Ready {
		status.Staleness = cmp.Or(
			r.snapshots.DescribeProgress(
				view,
			),
			r.follower.DescribeStaleness(view, status.BlockTimeMs),
			"it is stopping",
		)
	}
	for index := range status.Peers {
		status.Peers[index].IsSilent = false // It runs no failure detector.
	}
}
