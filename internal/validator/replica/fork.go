package replica

import (
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func (r *Replica) hasForked() bool { return r.forks.GetSummary() != nil }

// hasStopped reports whether the validator must decide, apply, prune and sign nothing further.
func (r *Replica) hasStopped() bool { return r.hasFailed() || r.hasForked() }

// advanceForked replaces Advance after a fork. The validator only stays connected and passes the evidence on.
func (r *Replica) advanceForked() time.Duration {
	if r.now >= r.nextTick {
		r.nextTick = r.now + component.TickInterval
		r.peers.RunTick(r.getView())
		r.forks.ProbeGaps(r.getView(), r.peers.ListPeers())
		r.forks.RepeatTip(r.getView(), r.peers.ListPeers(), r.log.GetApplied().Hash)
	}
	r.env.WakeAt(r.nextTick)
	r.env.WakeAt(r.env.Outbox.Flush(r.now))
	return r.env.GetDeadline()
}

// recordConflict takes a certified block that does not extend the tip.
func (r *Replica) recordConflict(child chain.Commit) {
	if tip, err := r.log.ReadTipCommit(); err != nil {
		cause := errors.Join(errors.New("the block extends another branch of the chain"), err)
		r.env.RecordFailure(commitlog.NewDivergenceError(child.Header.Height, cause))
	} else {
		r.forks.RecordConflict(r.getView(), tip, child)
	}
	r.env.WakeAt(r.now)
}

// HandleRejectedChange takes the commit of an epoch change that does not continue the local chain, from a dialer whose
// key is unknown. It proves a fork to a validator whose branch lacks the admission of all its peers.
func (r *Replica) HandleRejectedChange(commit chain.Commit) {
	r.readClock()
	r.forks.HandleAnonymousCommit(r.getView(), commit)
}

// handleForkMessage reports whether message needs no further handling. After a fork that is true of all but probes.
func (r *Replica) handleForkMessage(sender *peers.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Probe:
		return false
	case *wire.Tip:
		r.forks.HandleTip(r.getView(), sender, message)
	case *wire.BlockHashRequest:
		r.forks.HandleBlockHashRequest(r.getView(), sender, message)
	case *wire.BlockHashResponse:
		r.forks.HandleBlockHashResponse(r.getView(), sender, message)
	case *wire.ConflictingCommit:
		r.forks.HandleConflictingCommit(r.getView(), sender, message.Commit)
	case *wire.Fork:
		r.forks.HandleEvidence(r.getView(), sender, message)
	case *wire.Resolutions:
		r.forks.HandleResolutions(sender, message)
	default:
		return r.hasForked()
	}
	return true
}
