package replica

import (
	"errors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// stripeSourcesName stands for the peers whose stripes were joined. No firm can have that name.
const stripeSourcesName = "(sources of stripes)"

// Submit accepts a client's batch, whose chain ID and signature the caller has verified, and broadcasts
// it as soon as its signer has credit. The error is ErrObserver, ErrNotReady or one of the mempool's.
func (r *Replica) Submit(batch batches.PreparedBatch) error {
	r.readClock()
	if r.config.IsObserver {
		return ErrObserver
	}
	if r.forwarder.IsActive() && !r.hasStopped() {
		return r.forwarder.Submit(r.getView(), batch.Batch)
	}
	err := submitToPool(r, batch)
	if err == nil {
		r.forwarder.RecordLocalBatch(r.now, batch.Batch)
	}
	return err
}

// GetCredits returns the credits to advertise to clients, or nil before the first Advance. Unlike the other methods it
// is safe from any goroutine.
func (r *Replica) GetCredits() *mempool.Credits {
	if r.forwarder.IsActive() {
		return forwarding.Credits
	}
	return r.sharedAdmission.Load().GetCredits()
}

// HandlePeerUp records a new connection.
func (r *Replica) HandlePeerUp(name string) {
	r.HandlePeerDown(name)
	view := r.getView()
	protocol := uint32(wire.PeerProtocol)
	if r.host.GetPeerProtocol != nil {
		protocol = r.host.GetPeerProtocol(name)
	}
	if r.config.IsObserver {
		r.forks.AddPeer(name)
		r.peers.AddPeer(view, name).Protocol = protocol
		return
	} else if r.host.IsValidatorPeer != nil && !r.host.IsValidatorPeer(name) {
		r.feed.AddObserver(name)
		r.forks.AnnounceResolutions(name)
		return
	}
	if r.now < r.peers.OwnStopReservedUntil { // It precedes the probe by which the peer counts this validator.
		r.env.SendControl(name, &wire.StopReservation{IsActive: true, ID: r.peers.OwnStopReservationID})
	}
	r.forks.AddPeer(name)
	r.forks.AnnounceResolutions(name)
	peer := r.peers.AddPeer(view, name)
	peer.Protocol = protocol
	r.peers.Lags.HandleConnect(peer)
	r.peers.SlowLinks.HandleConnect(peer)
	r.voter.Rejoin.RequestAnswer(view, peer)
	r.forks.HandleConnect(view, peer, r.log.GetApplied().Hash)
}

// HandlePeerDown records a lost connection.
func (r *Replica) HandlePeerDown(name string) {
	r.readClock()
	r.feed.RemoveObserver(name)
	r.follower.ForgetSource(name)
	r.forks.ForgetPeer(name)
	if p := r.peers.FindPeer(name); p != nil {
		r.pipeline.ForgetPeer(p)
		r.peers.RecordCrash(r.now, p)
		r.peers.RemovePeer(p)
		r.forwarder.ForgetPeer(r.now, name)
	}
	r.downloader.ForgetPeer(r.now, name)
}

// HandleFrame processes a frame from an authenticated peer. The replica keeps data.
func (r *Replica) HandleFrame(peerName string, data []byte) {
	sender := r.peers.FindPeer(peerName)
	if r.hasFailed() {
		return
	}
	if r.readClock(); sender == nil {
		r.feed.HandleFrame(r.getView(), peerName, data)
		return
	}
	frame, err := r.env.Outbox.Traffic.DecodeReceivedFrame(peerName, data)
	if err != nil {
		sender.RejectMessage(r.now, err)
		return
	}
	r.peers.RecordFrame(r.getView(), sender, frame.SenderHeight)
	r.receiver.BeginFrame(len(data))
	arrivalMs := r.env.GetWallMs()
	for _, message := range frame.Messages {
		r.turns.recordMessage(message)
		if r.config.IsObserver {
			r.handleAsObserver(sender, message)
			continue
		}
		if r.handleForkMessage(sender, message) || r.handleStateless(sender, message) || r.snapshots.IsSuspended() {
			continue
		}
		if err := r.handleMessage(sender, message, arrivalMs); err != nil {
			sender.RejectMessage(r.now, err) // The frame's other messages may come from other origins.
		}
	}
}

// handleStateless handles message, and reports true, if it needs no usable ledger.
func (r *Replica) handleStateless(sender *peers.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Probe:
		if r.peers.HandleProbe(r.getView(), sender, message) {
			r.updateRelays()
		}
	case *wire.StopReservation:
		sender.StopReservedUntil = 0
		if message.IsActive {
			sender.StopReservedUntil = r.now + StopReservationDuration
			r.env.SendControl(sender.Name, r.buildStopAcknowledgement(r.getView(), r.peers, message.ID))
		}
	case *wire.StopAcknowledgement:
		sender.StopAcknowledgement = *message
	case *wire.Lag:
		r.peers.Lags.HandleLag(r.now, sender, message)
	case *wire.SlowLinks:
		r.peers.SlowLinks.HandleDeclaration(r.getView(), sender, message)
	case *wire.BandwidthRequest:
		r.peers.SlowLinks.HandleBandwidthRequest(r.now, sender, message)
	case *wire.BandwidthResponse:
		r.peers.SlowLinks.HandleBandwidthResponse(r.getView(), sender, message)
	case *wire.Suspicion:
		r.peers.HandleSuspicion(r.getView(), sender, message)
	case *wire.SnapshotRequest:
		r.server.AnswerSnapshotRequest(r.getView(), sender, message)
	case *wire.PartRequest:
		r.server.AnswerPartRequest(r.getView(), sender, message)
	case *wire.TileRequest:
		r.server.AnswerTileRequest(r.getView(), sender, message)
	case *wire.TileResponse:
		r.backfill.HandleResponse(r.peers, sender.Name, message)
	case *wire.SnapshotOffer:
		r.snapshots.Syncer.HandleOffer(r.now, sender.Name, message)
		r.updatePeerEpochs()
	case *wire.PartChunk:
		r.snapshots.Syncer.HandleChunk(r.now, sender.Name, message)
		r.repair.HandleChunk(r.now, sender.Name, message)
	default:
		return false
	}
	return true
}

func (r *Replica) handleMessage(sender *peers.Peer, message wire.Message, arrivalMs int64) error {
	if r.StopRehearsal.IsMuted() && isRequestForData(message) {
		return nil
	}
	view := r.getView()
	switch message := message.(type) {
	case *wire.Relayed:
		return r.handleRelayed(sender, message, arrivalMs)
	case *wire.Proposal:
		source := peers.Source{Peer: sender, IsFirstHand: getProposerName(view, message) == sender.Name}
		return r.handleConsensusMessage(source, message, arrivalMs)
	case *wire.Votes, *wire.Evidence, *wire.Skip, *wire.Abstention:
		return r.handleConsensusMessage(peers.Source{Peer: sender, IsFirstHand: true}, message, arrivalMs)
	case *wire.Voters:
		r.peers.Participation.RecordVoters(view, message.Height, message.Validators)
	case *wire.Batches:
		r.receiver.HandleBatches(view, sender, message, nil)
		r.router.RecordDistribution(sender, message)
	case *wire.Inventory:
		r.reporter.HandleInventory(view, sender, message)
	case *wire.Pull:
		r.reporter.AnswerPull(r.now, sender, message)
	case *wire.DirectRequest:
		r.router.HandleDirectRequest(sender.Name)
	case *wire.Stalled:
		r.pipeline.AnswerStalled(view, sender, message)
	case *wire.Fetch:
		r.pipeline.AnswerFetch(r.now, sender, message)
	case *wire.StripeRequest:
		r.pipeline.AnswerStripeRequest(r.now, sender, message)
	case *wire.Stripe:
		if joined := r.pipeline.HandleStripe(r.now, sender, message); joined != nil {
			r.receiver.HandleBatches(view, peers.NewDetachedPeer(r.env, stripeSourcesName), joined, nil)
		}
	case *wire.Order:
		r.pipeline.HandleOrder(view, sender, message)
	case *wire.Manifest:
		r.pipeline.HandleManifest(r.now, message.Manifest)
	case *wire.BlocksRequest:
		r.server.AnswerBlockRequest(view, sender, message)
	case *wire.BlocksResponse:
		r.downloader.HandleResponse(view, sender, message)
	case *wire.RejoinRequest:
		if r.voter.Rejoin.AdmitRequest(view, sender) {
			r.voter.Rejoin.AnswerRequest(view, sender, message, r.pipeline.ListVotesOf(sender.Name))
			r.pipeline.RepeatAbstentions(sender)
		} else {
			r.voter.Rejoin.ReportLostLog(view, sender, message)
		}
	case *wire.LostLogAnswer:
		r.voter.Rejoin.HandleLostLogAnswer(sender, message)
	case *wire.RejoinAnswer:
		return r.handleMessage(sender, &wire.RoundAnswer{RejoinAnswer: *message}, arrivalMs)
	case *wire.RoundAnswer:
		r.voter.Rejoin.HandleAnswer(view, sender, message)
		r.updateSigning()
	case *wire.BarrierRequest:
		r.ReadBarrier.HandleRequest(view, sender, message)
	case *wire.BarrierResponse:
		r.ReadBarrier.HandleResponse(sender.Name, message)
	case *wire.Forward:
		if len(message.Encoded) == 0 {
			r.forwarder.HandleNotice(r.now, sender)
		} else {
			r.forwardServer.HandleRequest(view, sender, message)
		}
	case *wire.ForwardAcknowledgement:
		r.forwarder.HandleAcknowledgement(r.now, sender, message)
	case *wire.Ancestors:
		r.forwarder.HandleAncestors(view, sender, message)
	case *wire.Timing:
		r.pacer.HandleTiming(view, sender, message)
	case *wire.Fragment:
		joined, err := r.pacer.HandleFragment(view, sender, message)
		if joined == nil || err != nil {
			return err
		}
		return r.handleMessage(sender, joined, arrivalMs)
	case *wire.ForwardResults:
		r.forwarder.HandleResults(view, sender, message)
	case *wire.CommitRequest:
		if r.peers.Mesh.IsRemote(sender) {
			r.forwardServer.HandleCommitRequest(view, sender, message.Height)
		} else {
			r.forwarder.HandleNeighborRequest(message.Height)
		}
	case *wire.EpochRequest:
		r.forwardServer.HandleEpochRequest(view, sender, message.AfterNumber)
	case *wire.EpochResponse:
		r.forwarder.HandleEpoch(view, sender, message)
	case *wire.ReadRequest:
		r.ForwardedReads.HandleRequest(view, sender, message.ReadCall)
	case *wire.ReadResponse:
		r.ForwardedReads.HandleResponse(sender, message.ReadCall)
	case *wire.CommitResponse:
		r.forwarder.HandleCommit(view, sender, message.Commit)
	default:
		return errors.New("message type is not expected")
	}
	return nil
}

func isRequestForData(message wire.Message) bool {
	messageType := message.GetType()
	return messageType == wire.TypePull || messageType == wire.TypeFetch || messageType == wire.TypeBlocksRequest ||
		messageType == wire.TypeStripeRequest
}

// handleRelayed takes the content, and passes on only what it has verified.
func (r *Replica) handleRelayed(sender *peers.Peer, message *wire.Relayed, arrivalMs int64) error {
	view, source := r.getView(), peers.Source{Peer: sender}
	passOn := func(verified wire.Message) {
		message.Content = verified
		r.router.HandleRequest(sender.Name, message)
	}
	switch content := message.Content.(type) {
	case *wire.Proposal:
		if err := r.handleConsensusMessage(source, content, arrivalMs); err != nil || source.IsRateLimited(r.now) {
			return err
		}
		if verified := r.pipeline.FindRelayableProposal(view, source, content); verified != nil {
			passOn(verified)
		}
	case *wire.Votes:
		if source.IsFirstHand = message.Hop == wire.HopCollect; source.IsRateLimited(r.now) {
			return nil
		}
		if message.Hop == wire.HopDistribute {
			passOn(content) // These leave only in a quorum that the machine has verified.
		} else if verified := r.pipeline.SelectRelayableVotes(view, source, content.Certificate); verified != nil {
			passOn(verified)
		}
		return r.handleConsensusMessage(source, content, arrivalMs)
	case *wire.Batches:
		r.receiver.HandleBatches(view, sender, content, message)
	}
	return nil
}

// getProposerName returns the firm that proposal names as its signer, or "" if there is none.
func getProposerName(view component.View, proposal *wire.Proposal) string {
	epoch := view.Epochs.GetAt(proposal.Vote.Height)
	if epoch == nil || proposal.Vote.Validator >= len(epoch.Validators) {
		return ""
	}
	return epoch.Validators[proposal.Vote.Validator].Name
}

// handleConsensusMessage processes a proposal, votes, a skip or evidence.
func (r *Replica) handleConsensusMessage(sender peers.Source, message wire.Message, arrivalMs int64) (err error) {
	if sender.IsRateLimited(r.now) {
		return nil
	}
	var ownVotes []chain.Vote
	switch message := message.(type) {
	case *wire.Proposal:
		ownVotes, err = r.pipeline.HandleProposal(r.getView(), sender, message, arrivalMs)
	case *wire.Votes:
		if r.forks.IsAbandonedBallot(message.Ballot) {
			return fork.ErrAbandonedBranch
		}
		r.voter.CheckOwnSignature(r.getView(), &sender, message.Certificate)
		r.peers.RecordQuorum(r.getView(), sender.Peer, message.Certificate)
		err = r.pipeline.HandleVotes(r.getView(), sender, message, arrivalMs)
	case *wire.Skip:
		err = r.selector.HandleSkip(r.getView(), sender, message)
	case *wire.Abstention:
		r.pipeline.HandleAbstention(r.getView(), sender, message)
	case *wire.Evidence:
		ownVotes, err = r.pipeline.HandleEvidence(r.getView(), sender, message.Evidence)
	}
	r.updateSigning(ownVotes...)
	return err
}
