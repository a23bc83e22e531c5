package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/catchup"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/fork"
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
		r.forks.RepeatGreeting(r.getView(), r.peers.ListPeers(), r.log.GetApplied().Hash)
	}
	// A fork that is not resolved causes no failover, since a standby without the evidence would sign.
	if r.forks.IsStoppedByResolution() {
		r.voter.AdvanceForkFailover(r.getView())
	}
	r.env.WakeAt(r.nextTick)
	r.env.WakeAt(r.env.Outbox.Flush(r.now))
	return r.env.GetDeadline()
}

// recordConflict takes a certified block that does not extend the tip, or that a resolution has replaced.
func (r *Replica) recordConflict(child chain.Commit) {
	if r.forks.IsResolvedBlock(child, r.log.GetTip().Hash, "") {
		return
	}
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

// rejectAbandonedBlock reports whether a resolution excludes downloaded, which then costs only its sender. It precedes
// the search for own votes, since this key may have signed the abandoned branch.
func (c *components) rejectAbandonedBlock(
	view component.View, forks *fork.Detector, downloaded *catchup.CheckedBlock,
) bool {
	commit := chain.Commit{Header: downloaded.Block.Header, Certificate: downloaded.Commit.GetCertificate()}
	if !forks.IsResolvedBlock(commit, c.log.GetTip().Hash, downloaded.GetPeerName()) {
		return false
	}
	c.downloader.RejectBlock(view.Now, downloaded, fork.ErrAbandonedBranch)
	forks.RecordResolvedBlock(view, downloaded.GetPeerName())
	return true
}

// leaveUnknownBranch replaces a state whose branch no peer can confirm by a snapshot. A validator that must still keep
// one of its blocks stays stopped, since it would serve that block.
func (c *components) leaveUnknownBranch(view component.View, forks *fork.Detector, table *peers.Table) {
	if forks.CanLeaveUnknownBranch(view, table) && c.log.HasOnlyExpiredBlocks(view) {
		forks.StartSnapshotWait(view)
		c.snapshots.RequireSnapshot()
	}
}

// mayBeAbandoned reports whether ballot may be a replay from an abandoned branch, which this key may have signed with a
// signing log that was replaced since. Only its block can show that it is of the kept branch.
func (c *components) mayBeAbandoned(forks *fork.Detector, ballot chain.Ballot) bool {
	return forks.HasAbandonedVotes(ballot.Height) && !c.pipeline.IsValidBlock(ballot.Height, ballot.BlockHash)
}

// removeAbandonedVotes deletes from votes those that prove neither a second instance nor a restored signing log.
func (c *components) removeAbandonedVotes(forks *fork.Detector, votes []chain.Vote) []chain.Vote {
	return slices.DeleteFunc(votes, func(vote chain.Vote) bool { return c.mayBeAbandoned(forks, vote.Ballot) })
}

// handleForkMessage reports whether message needs no further handling. After a fork that is true of all but probes, and
// for a peer that may be on an abandoned branch, of all but probes and requests to catch up.
func (r *Replica) handleForkMessage(sender *peers.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Probe:
		return false
	case *wire.BlocksRequest, *wire.SnapshotRequest, *wire.PartRequest:
		return r.hasForked()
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
		for _, adopted := range r.forks.HandleResolutions(r.getView(), sender, message) {
			r.host.Logger.Warn("more than one third of stake has resolved a fork, and this validator adopts that",
				"height", adopted.Height, "kept_block", adopted.BlockHash)
			r.handleJobResults() // It does nothing while a fork stops the validator.
		}
	default:
		if response, isBlocks := message.(*wire.BlocksResponse); isBlocks { // The downloader gets it too.
			r.forks.HandleBlocksResponse(r.getView(), sender, response)
		}
		if offer, isOffer := message.(*wire.SnapshotOffer); isOffer { // The syncer gets it too.
			r.forks.HandleSnapshotOffer(sender, offer)
		}
		return r.hasForked() || r.forks.IsDistrusted(sender.Name, r.log.GetTip().Height)
	}
	return true
}
