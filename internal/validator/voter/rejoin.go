package voter

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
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
)

type phase uint8

const (
	// phaseAsking: too few peers have answered. The key signs nothing.
	phaseAsking phase = iota
	// phaseReading: as phaseAsking, but the validator has caught up with a stalled chain and answers clients.
	phaseReading
	// phaseFenced: the key signs above the fence.
	phaseFenced
	// phaseResumed: the chain was stalled, and the key signs from its log without a fence.
	phaseResumed
	// phaseDuplicate: another process signs with this key. This one never signs again.
	phaseDuplicate
)

// Rejoin says where this process may sign. Package rejoin has the rules and their proof.
type Rejoin struct {
	env    *component.Environment
	keys   []chain.SigningKey
	signer *signer.Signer
	sync   *component.LogSync[signer.Position]
	// waivedHeight is the height through which the operator has accepted forgotten votes.
	waivedHeight uint64

	attempt     *rejoin.Attempt
	nextNonce   uint64
	nextRequest time.Duration

	phase phase
	fence uint64 // 0 until enough peers have answered.
	// readyHeight is the tip when the phase began. Clients get answers once that block is applied.
	readyHeight uint64
	// cleanPosition, until it is synced, is the position of the record that ended the lost state.
	cleanPosition signer.Position
	hasChanged    bool
}

// StartAttempt stops signing and asks the peers anew.
func (r *Rejoin) StartAttempt() {
	r.attempt = rejoin.NewAttempt(r.env.Name, r.nextNonce)
	r.nextNonce++
	r.phase, r.fence, r.nextRequest = phaseAsking, 0, 0
	if r.signer.IsLost() {
		r.env.Emit(event.SigningLogLost{Reason: r.signer.GetLossReason()})
	}
}

// TakeChange reports whether the result of GetFence may have jumped since the last call.
func (r *Rejoin) TakeChange() bool {
	hasChanged := r.hasChanged
	r.hasChanged = false
	return hasChanged
}

func (r *Rejoin) hasRejoined() bool { return r.phase >= phaseFenced }

// CanAnswerClients reports whether the validator has established that it has caught up with its peers.
func (r *Rejoin) CanAnswerClients(view component.View) bool {
	return r.phase != phaseAsking && view.AppliedHeight >= r.readyHeight
}

// GetFence returns the height through which this validator signs nothing.
func (r *Rejoin) GetFence(isSuspended bool) uint64 {
	switch {
	case isSuspended:
	case r.phase == phaseResumed:
		return r.signer.GetFloor()
	case r.phase == phaseFenced:
		return max(r.fence, r.signer.GetFloor())
	}
	return component.InfiniteFence
}

func (r *Rejoin) isCollectingAnswers(view component.View) bool {
	return r.phase != phaseResumed && (r.fence == 0 || r.fence > view.Height)
}

// Advance moves to the phase that the answers so far allow.
func (r *Rejoin) Advance(view component.View, table *peers.Table) {
	if r.phase == phaseDuplicate || !r.isCollectingAnswers(view) {
		return
	}
	chainView := rejoin.Chain{
		Height: view.Height, PipelineDepth: int(r.env.PipelineDepth), ProgressAt: view.ProgressAt,
		IsNeeded: !table.CanPeersCommit(view),
		GetEpoch: func(height uint64) *chain.Epoch {
			if height > view.Height+r.env.PipelineDepth {
				return nil
			}
			return view.Epochs.GetAt(height)
		},
	}
	if r.fence == 0 {
		if fence, found := r.attempt.FindFence(chainView); found {
			r.setFence(fence)
			r.phase, r.readyHeight, r.hasChanged = phaseFenced, view.Height, true
			r.env.Emit(event.Rejoined{Height: view.Height, Fence: r.fence})
		}
	}
	isCaughtUpWith := func(name string) bool {
		p := table.FindPeer(name)
		return p != nil && p.HasHeight && p.Height <= view.Height
	}
	switch {
	case r.signer.IsLost():
	case r.attempt.CanResume(view.Now, chainView):
		r.phase, r.readyHeight, r.hasChanged = phaseResumed, view.Height, true
		r.env.Emit(event.Resumed{Height: view.Height})
	case r.phase == phaseAsking && r.attempt.CanServeReads(view.Now, chainView, isCaughtUpWith):
		r.phase, r.readyHeight = phaseReading, view.Height
		r.env.Emit(event.ReadsServedInStall{Height: view.Height})
	}
}

func (r *Rejoin) setFence(fence uint64) {
	r.fence = fence
	if r.signer.IsLost() {
		r.sync.RequestSync(r.signer.SetFence(fence))
		r.fence = r.signer.GetFence()
	}
}

// PruneLog drops the records through appliedHeight. It keeps every record until the answers that could
// contradict the log are in.
func (r *Rejoin) PruneLog(appliedHeight uint64) {
	if !r.hasRejoined() {
		return
	}
	wasLost := r.signer.IsLost()
	if position := r.signer.Prune(appliedHeight); wasLost && !r.signer.IsLost() {
		// The next vote may be far off, and until a sync a restart would find the log lost again.
		r.cleanPosition = position
		r.sync.RequestSync(position)
	}
}

// ReportCleanLog emits event.SigningLogClean once the end of the lost state is synced.
func (r *Rejoin) ReportCleanLog() {
	if r.cleanPosition != 0 && r.cleanPosition <= r.sync.Synced && !r.signer.IsLost() {
		r.cleanPosition = 0
		r.env.Emit(event.SigningLogClean{Fence: r.signer.GetFence()})
	}
}

func (r *Rejoin) isLogClean() bool { return r.cleanPosition == 0 && !r.signer.IsLost() }

// RepeatRequests asks the peers that have not answered, if that is due.
func (r *Rejoin) RepeatRequests(view component.View, table *peers.Table) {
	if view.Now >= r.nextRequest {
		r.nextRequest = view.Now + rejoinRetryInterval
		for _, p := range table.ListPeers() {
			r.RequestAnswer(view, p)
		}
	}
}

// RequestAnswer asks p, if its answer is still of use.
func (r *Rejoin) RequestAnswer(view component.View, p *peers.Peer) {
	if r.isCollectingAnswers(view) && !r.attempt.HasAnswered(p.Name) {
		r.env.SendControl(p.Name, &wire.RejoinRequest{Nonce: r.attempt.Nonce})
	}
}

// AdmitRequest reports whether a request of sender gets an answer, and charges for it. A validator with
// a lost log may have forgotten a higher height, so it does not answer.
func (r *Rejoin) AdmitRequest(now time.Duration, sender *peers.Peer) bool {
	return !r.signer.IsLost() && sender.TryServe(now, rejoinAnswerCostBytes)
}

// AnswerRequest sends the height, and votes, which are the requester's own at undecided heights.
func (r *Rejoin) AnswerRequest(view component.View, sender *peers.Peer, request *wire.RejoinRequest, votes []chain.Vote) {
	votes = votes[:min(len(votes), maxAnswerVotes)]
	r.env.SendControl(sender.Name, &wire.RejoinAnswer{Nonce: request.Nonce, Height: view.Height, Votes: votes})
}

// HandleAnswer records a peer's first answer to the current attempt.
func (r *Rejoin) HandleAnswer(sender *peers.Peer, answer *wire.RejoinAnswer) {
	if answer.Nonce != r.attempt.Nonce || r.attempt.HasAnswered(sender.Name) || len(answer.Votes) > maxAnswerVotes {
		return
	}
	r.attempt.AddAnswer(sender.Name, answer.Height)
	for _, vote := range answer.Votes {
		r.CheckOwnVote(vote)
	}
}

// CheckOwnVote reacts to a vote of this firm's key that the signing log lacks. Votes at or below the
// log's floor prove nothing, since any peer can replay them. isForged means that a check failed.
func (r *Rejoin) CheckOwnVote(vote chain.Vote) (isForged bool) {
	isFenced := r.phase == phaseFenced
	isExpected := r.signer.IsLost() && (!isFenced || vote.Height <= r.fence)
	if r.phase == phaseDuplicate || isExpected || vote.Height <= max(r.signer.GetFloor(), r.waivedHeight) ||
		r.signer.HasSigned(vote.Ballot) {
		return false
	}
	if !slices.ContainsFunc(r.keys, func(key chain.SigningKey) bool {
		return chain.VerifyAll(r.env.Verifier, vote.GetSignatureCheck(r.env.ChainID, key.GetPublicKey()))
	}) {
		return true
	}
	reason := fmt.Sprintf("a peer holds this key's %s at height %d, round %d, which the log lacks",
		vote.Step, vote.Height, vote.Round)
	r.sync.RequestSync(r.signer.MarkLost(reason))
	r.hasChanged = true
	switch {
	case isFenced && vote.Height > r.fence:
		r.phase = phaseDuplicate
		r.env.Emit(event.DuplicateInstance{Reason: reason})
	case isFenced:
		r.setFence(r.fence)
		r.env.Emit(event.SigningLogOutdated{Reason: reason, Fence: r.fence})
	default:
		r.StartAttempt()
	}
	return false
}
