package voter

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/rejoin"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxAnswerVotes bounds the signature checks that one rejoin answer causes.
	maxAnswerVotes      = 256
	rejoinRetryInterval = 900 * time.Millisecond
	// rejoinAnswerCostBytes is what an answer counts in a peer's budget.
	rejoinAnswerCostBytes = 2 << 20
	// logCheckStallAge is the stall from which checkPeerLog asks. It is shorter than the one that a diagnosis reports.
	logCheckStallAge = 2 * chain.IdleBlockIntervalMs * time.Millisecond
	// logCheckLifetime is how long an answer to checkPeerLog holds.
	logCheckLifetime = 4 * rejoinRetryInterval
)

// RepeatRequests asks the peers that have no answer that stands, if that is due.
func (r *Rejoin) RepeatRequests(view component.View, table *peers.Table) {
	if view.Now >= r.nextRequest {
		r.nextRequest = view.Now + rejoinRetryInterval
		for _, p := range table.ListPeers() {
			r.RequestAnswer(view, p)
			r.checkPeerLog(view, p)
		}
	}
}

// getLogCheckNonce returns a nonce that no present or later attempt has, so that its answers set no fence.
func (r *Rejoin) getLogCheckNonce() uint64 { return r.attempt.Nonce - 1 }

// checkPeerLog asks a peer without a fence in a stall. Its probes do not tell a peer that waits for answers from one
// that has lost its log, but only the former answers.
func (r *Rejoin) checkPeerLog(view component.View, p *peers.Peer) {
	if p.FenceHeight == component.InfiniteFence && view.Now >= view.ProgressAt+logCheckStallAge {
		r.env.SendControl(p.Name, &wire.RejoinRequest{Nonce: r.getLogCheckNonce()})
	}
}

// HasIntactLog reports whether the peer with name has just shown to checkPeerLog that it has its signing log.
func (r *Rejoin) HasIntactLog(view component.View, name string) bool {
	answeredAt, hasAnswered := r.answeredAt[name]
	return hasAnswered && view.Now < answeredAt+logCheckLifetime
}

// RequestAnswer asks p, if its answer is still of use.
func (r *Rejoin) RequestAnswer(view component.View, p *peers.Peer) {
	isNeeded := r.isCollectingAnswers(view) || r.awaitsChainBound(view)
	if isNeeded && r.attempt.ShouldRequest(r.buildChain(view), p.Name, p.Height) {
		r.attempt.RecordRequest(p.Name)
		r.env.SendControl(p.Name, &wire.RejoinRequest{Nonce: r.attempt.Nonce})
	}
}

// AdmitRequest reports whether a request of sender gets an answer, and charges for it. A validator with
// a lost log may have forgotten a higher height or round, so it does not answer. Nor does one that lacks its
// remote signer's records, or whose answer cannot express them.
func (r *Rejoin) AdmitRequest(view component.View, sender *peers.Peer) bool {
	return r.getLogState(view) != rejoin.LogLost && r.remote.coversHeight(view.Height+1) &&
		r.canReportPassedRounds(view) && sender.TryServe(view.Now, rejoinAnswerCostBytes)
}

// ReportLostLog answers a request that AdmitRequest has refused, if a lost log is the reason.
func (r *Rejoin) ReportLostLog(view component.View, sender *peers.Peer, request *wire.RejoinRequest) {
	if r.getLogState(view) == rejoin.LogLost && sender.Protocol >= wire.WaiverPeerProtocol &&
		sender.TryServe(view.Now, rejoinAnswerCostBytes) {
		r.env.SendControl(sender.Name, &wire.LostLogAnswer{Nonce: request.Nonce})
	}
}

// HandleLostLogAnswer records a peer's report to the current attempt.
func (r *Rejoin) HandleLostLogAnswer(sender *peers.Peer, answer *wire.LostLogAnswer) {
	if answer.Nonce == r.attempt.Nonce {
		r.attempt.RecordLostLog(sender.Name)
	}
}

// findHighestPassedHeight returns the highest height at which the key has passed a round, or the tip if that is
// higher. It can be above the heights in flight if a process with a higher tip had the remote signer before.
func (r *Rejoin) findHighestPassedHeight(view component.View) uint64 {
	height := max(r.signer.GetHighestHeight(), view.Height)
	for height > max(view.Height, r.signer.GetFloor()) && r.signer.CountPassedRounds(height) == 0 {
		height--
	}
	return height
}

// canReportPassedRounds reports whether a requester would infer every passed round from an answer. One of protocol 1
// has only the tip, from which package rejoin derives a bound.
func (r *Rejoin) canReportPassedRounds(view component.View) bool {
	switch height := r.findHighestPassedHeight(view); {
	case r.remote == nil || height == view.Height:
		return true
	case view.Epoch.Parameters.GetProtocol().HasRoundFence:
		return height <= view.Height+wire.MaxAnswerHeights
	case view.Epochs.GetAt(height).Parameters.GetProtocol().ChainsPrecommits:
		return height <= view.Height+r.env.PipelineDepth
	default:
		return height <= view.Height+1
	}
}

// AnswerRequest sends the height, the passed rounds, and votes, which are the requester's own at undecided heights.
func (r *Rejoin) AnswerRequest(
	view component.View,
	sender *peers.Peer,
	request *wire.RejoinRequest,
	votes []chain.Vote,
) {
	answer := &wire.RoundAnswer{
		RejoinAnswer: wire.RejoinAnswer{
			Nonce:  request.Nonce,
			Height: view.Height,
			Votes:  votes[:min(len(votes), maxAnswerVotes)],
		},
		IsRestored: r.signer.IsRestored(),
	}
	if !view.Epoch.Parameters.GetProtocol().HasRoundFence {
		r.env.SendControl(sender.Name, &answer.RejoinAnswer)
		return
	}
	heightCount := min(max(r.env.PipelineDepth, r.findHighestPassedHeight(view)-view.Height), wire.MaxAnswerHeights)
	for offset := range heightCount {
		answer.PassedRounds = append(answer.PassedRounds, r.signer.CountPassedRounds(view.Height+1+offset))
	}
	answer.IsWaived = sender.Protocol >= wire.WaiverPeerProtocol && r.isWaived(view)
	r.env.SendControl(sender.Name, answer)
}

// HandleAnswer records a peer's answer to the current attempt. One of protocol 1 has no PassedRounds.
func (r *Rejoin) HandleAnswer(view component.View, sender *peers.Peer, answer *wire.RoundAnswer) {
	if answer.Nonce == r.getLogCheckNonce() && !answer.IsRestored {
		r.answeredAt[sender.Name] = view.Now
	}
	if answer.Nonce != r.attempt.Nonce || len(answer.Votes) > maxAnswerVotes {
		return
	}
	reported := rejoin.Answer{
		Height: answer.Height, PassedRounds: answer.PassedRounds,
		IsRestored: answer.IsRestored, IsWaived: answer.IsWaived,
	}
	if r.attempt.AddAnswer(r.buildChain(view), sender.Name, reported) {
		for _, vote := range answer.Votes {
			r.CheckOwnVote(view, vote)
		}
	}
}
