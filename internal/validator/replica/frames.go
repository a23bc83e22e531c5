package replica

import (
	"errors"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// deferredHeightRange is how far above the heights in flight a message is kept for later.
	deferredHeightRange = 6
	// maxDeferredBytes bounds the deferred messages of each peer.
	maxDeferredBytes = 1 << 20
)

// deferredMessage is a proposal or votes for a height whose epoch and schedule are not known yet.
type deferredMessage struct {
	sender    source
	height    uint64
	voters    chain.Bitmap // Empty for a proposal.
	encoded   []byte       // A frame of its own, so that it retains no other message.
	arrivalMs int64
}

// HandleFrame processes a frame from an authenticated peer. The replica keeps data.
func (r *Replica) HandleFrame(peerName string, data []byte) {
	sender := r.peers.byName[peerName]
	if sender == nil || r.failure != nil {
		return
	}
	r.now = r.env.Clock.GetMonotonic()
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		r.rejectMessage(sender, err)
		return
	}
	sender.height, sender.hasHeight = frame.SenderHeight, true
	r.peers.claimedHeight = max(r.peers.claimedHeight, frame.SenderHeight)
	arrivalMs := r.getWallMs()
	for _, message := range frame.Messages {
		if err := r.handleMessage(sender, message, arrivalMs); err != nil {
			r.rejectMessage(sender, err) // The frame's other messages may come from other origins.
		}
	}
}

func (r *Replica) handleMessage(sender *peer, message wire.Message, arrivalMs int64) error {
	if r.handleSnapshotMessage(sender, message) {
		return nil
	}
	switch message := message.(type) {
	case *wire.Relayed:
		return r.handleRelayed(sender, message, arrivalMs)
	case *wire.Proposal:
		return r.handleConsensusMessage(source{sender, r.getProposerName(message) == sender.name}, message, arrivalMs)
	case *wire.Votes, *wire.Evidence:
		return r.handleConsensusMessage(source{sender, true}, message, arrivalMs)
	case *wire.Voters:
		r.markSeen(message.Height, message.Validators)
	case *wire.Batches:
		r.handleBatches(sender, message)
	case *wire.Stalled:
		r.answerStalled(sender, message)
	case *wire.Fetch:
		r.answerFetch(sender, message)
	case *wire.Manifest:
		r.handleManifest(message.Manifest)
	case *wire.Probe:
		r.handleProbe(sender, message)
	case *wire.SyncRequest:
		r.answerSyncRequest(sender, message)
	case *wire.SyncResponse:
		r.log.Debug("blocks received", "peer", sender.name, "height", message.Height, "count", len(message.Blocks))
		r.syncer.HandleResponse(r.now, r.tip.height, sender.name, message)
		r.catchUp.nextPlan = r.now
	case *wire.RejoinRequest:
		r.answerRejoinRequest(sender, message)
	case *wire.RejoinAnswer:
		r.handleRejoinAnswer(sender, message)
	default:
		return errors.New("message type is not expected")
	}
	return nil
}

// handleRelayed takes the content, and passes it on unless it is known or suspected to be invalid.
func (r *Replica) handleRelayed(sender *peer, message *wire.Relayed, arrivalMs int64) error {
	from := source{sender, message.Hop == wire.HopCollect}
	switch content := message.Content.(type) {
	case *wire.Proposal:
		from.isFirstHand = false
		err := r.handleConsensusMessage(from, content, arrivalMs)
		// A forgery in this validator's name would look first-hand to the next receiver.
		if err == nil && !from.isMuted(r.now) && r.getProposerName(content) != r.config.Name {
			r.router.Handle(sender.name, message)
		}
		return err
	case *wire.Votes:
		if !from.isMuted(r.now) {
			r.router.Handle(sender.name, message)
		}
		return r.handleConsensusMessage(from, content, arrivalMs)
	case *wire.Batches:
		if r.now < sender.suspectUntil && !r.areBatchesValid(sender, content) {
			r.handleBatches(sender, content)
			return nil
		}
	}
	r.router.Handle(sender.name, message)
	return r.handleMessage(sender, message.Content, arrivalMs)
}

// getProposerName returns the firm that proposal names as its signer, or "" if there is none.
func (r *Replica) getProposerName(proposal *wire.Proposal) string {
	if epoch := r.epochs.GetAt(proposal.Vote.Height); epoch != nil && proposal.Vote.Validator < len(epoch.Validators) {
		return epoch.Validators[proposal.Vote.Validator].Name
	}
	return ""
}

// handleConsensusMessage processes a proposal, votes or evidence.
func (r *Replica) handleConsensusMessage(sender source, message wire.Message, arrivalMs int64) error {
	if sender.isMuted(r.now) {
		return nil
	}
	defer r.applyRejoinChanges()
	switch message := message.(type) {
	case *wire.Proposal:
		if state := r.findOrDefer(sender, message, message.Vote.Height, nil, arrivalMs); state != nil {
			return r.handleProposal(sender, state, message, arrivalMs)
		}
	case *wire.Votes:
		r.markSeen(message.Height, message.Signers)
		if state := r.findOrDefer(sender, message, message.Height, message.Signers, arrivalMs); state != nil {
			return r.handleVotes(sender, state, message.Certificate)
		}
	case *wire.Evidence:
		return r.handleEvidence(sender, message.Evidence)
	}
	return nil
}

// rejectMessage logs at most one error per peer and tick.
func (r *Replica) rejectMessage(sender *peer, err error) {
	r.counters.RejectedFrames++
	sender.suspectUntil = r.now + suspectDuration
	if r.now >= sender.nextRejectionLog {
		sender.nextRejectionLog = r.now + tickInterval
		r.log.Warn("peer message rejected", "peer", sender.name, "error", err)
	}
}

// findOrDefer returns the state of a height in flight. For a height just above those, it keeps message.
func (r *Replica) findOrDefer(sender source, message wire.Message, height uint64, voters chain.Bitmap, arrivalMs int64) *heightState {
	last := r.tip.height + r.depth
	if height > last && height <= last+deferredHeightRange {
		if encoded := wire.EncodeFrame(0, message); sender.deferredBytes == 0 || sender.deferredBytes+len(encoded) <= maxDeferredBytes {
			sender.deferredBytes += len(encoded)
			r.deferred = append(r.deferred, deferredMessage{sender, height, slices.Clone(voters), encoded, arrivalMs})
		}
	}
	return r.findHeight(height)
}

// handleDeferred processes the deferred messages whose height is now in flight.
func (r *Replica) handleDeferred() {
	var ready []deferredMessage
	r.deferred = slices.DeleteFunc(r.deferred, func(deferred deferredMessage) bool {
		isReady := deferred.height <= r.tip.height+r.depth
		if isReady {
			ready = append(ready, deferred)
			deferred.sender.deferredBytes -= len(deferred.encoded)
		}
		return isReady
	})
	for _, deferred := range ready {
		if err := r.handleConsensusMessage(deferred.sender, deferred.decode(), deferred.arrivalMs); err != nil {
			r.rejectMessage(deferred.sender.peer, err)
		}
	}
}

func (d deferredMessage) decode() wire.Message {
	frame, err := wire.DecodeFrame(d.encoded)
	if err != nil {
		panic("replica: deferred message does not decode: " + err.Error())
	}
	return frame.Messages[0]
}
