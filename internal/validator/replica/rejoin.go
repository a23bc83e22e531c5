package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/validator/rejoin"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// infiniteFence is the fence of a validator that may not sign at any height.
	infiniteFence = math.MaxUint64
	// maxAnswerVotes bounds the signature checks that one rejoin answer causes.
	maxAnswerVotes      = 256
	rejoinRetryInterval = 900 * time.Millisecond
	// rejoinAnswerCostBytes is what an answer counts in a peer's budget.
	rejoinAnswerCostBytes = 2 << 20
)

// rejoinState says where this process may sign. Package rejoin has the rules and their proof.
type rejoinState struct {
	attempt      *rejoin.Attempt
	attemptCount uint64
	nextRequest  time.Duration
	// fence is set once enough peers have answered; the key signs only above it.
	fence uint64
	// hasResumed means that the chain was stalled, and the key signs from its log without a fence.
	hasResumed bool
	// height is the tip when the validator rejoined. It is ready once that block is applied.
	height uint64
	// canServeReads means that the validator has caught up with a stalled chain in which it cannot rejoin.
	canServeReads bool
	// cleanPosition, until it is synced, is the position of the record that ended the lost state.
	cleanPosition signer.Position
	// isDuplicate means that another process signs with this key.
	isDuplicate bool
	// waivedHeight is the height through which the operator has accepted forgotten votes.
	waivedHeight uint64
	// hasChanged and ownVotes wait for applyRejoinChanges.
	hasChanged bool
	ownVotes   []chain.Vote
}

func (r *Replica) startRejoin() {
	r.rejoin.attempt = rejoin.NewAttempt(r.config.Name, r.config.BootNonce+r.rejoin.attemptCount)
	r.rejoin.attemptCount++
	r.rejoin.fence, r.rejoin.hasResumed, r.rejoin.canServeReads, r.rejoin.nextRequest = 0, false, false, 0
	if r.signer.IsLost() {
		r.log.Warn("signing log is lost; this validator signs nothing until the chain passes its fence", "reason", r.signer.GetLossReason())
	}
}

func (r *Replica) hasRejoined() bool { return r.rejoin.fence != 0 || r.rejoin.hasResumed }

// getFence returns the height through which this validator signs nothing.
func (r *Replica) getFence() uint64 {
	switch {
	case r.rejoin.isDuplicate || !r.hasRejoined() || r.isSuspended():
		return infiniteFence
	case r.rejoin.hasResumed:
		return r.signer.GetFloor()
	}
	return max(r.rejoin.fence, r.signer.GetFloor())
}

func (r *Replica) advanceRejoin() {
	if r.rejoin.hasResumed || r.rejoin.isDuplicate || r.rejoin.fence != 0 && r.rejoin.fence <= r.tip.height {
		return
	}
	view := rejoin.Chain{
		Height: r.tip.height, PipelineDepth: int(r.depth), ProgressAt: r.progressAt, IsNeeded: !r.canPeersCommit(),
		GetEpoch: func(height uint64) *chain.Epoch {
			if height > r.tip.height+r.depth {
				return nil
			}
			return r.epochs.GetAt(height)
		},
	}
	if r.rejoin.fence == 0 {
		if fence, found := r.rejoin.attempt.FindFence(view); found {
			r.setFence(fence)
			r.rejoin.height = r.tip.height
			r.log.Info("rejoined", "height", r.tip.height, "signs_above_height", r.rejoin.fence)
			r.rejoin.hasChanged = true
		}
	}
	if !r.signer.IsLost() && r.rejoin.attempt.CanResume(r.now, view) {
		r.rejoin.hasResumed, r.rejoin.height = true, r.tip.height
		r.log.Info("resumed from the signing log, since the chain needs this validator", "height", r.tip.height)
		r.rejoin.hasChanged = true
	}
	isCaughtUpWith := func(name string) bool {
		p := r.peers.byName[name]
		return p != nil && p.hasHeight && p.height <= r.tip.height
	}
	if !r.hasRejoined() && !r.rejoin.canServeReads && !r.signer.IsLost() && r.rejoin.attempt.CanServeReads(r.now, view, isCaughtUpWith) {
		r.rejoin.canServeReads, r.rejoin.height = true, r.tip.height
		r.log.Info("serving reads in a stall, although too few peers have intact signing logs for a rejoin", "height", r.tip.height)
	}
}

func (r *Replica) setFence(fence uint64) {
	r.rejoin.fence = fence
	if r.signer.IsLost() {
		r.requestSigningSync(r.signer.SetFence(fence))
		r.rejoin.fence = r.signer.GetFence()
	}
}

func (r *Replica) applyRejoinChanges() {
	for _, vote := range r.rejoin.ownVotes {
		r.checkOwnVote(vote)
	}
	if r.rejoin.ownVotes = nil; r.rejoin.hasChanged {
		r.rejoin.hasChanged = false
		r.announceSigningState()
	}
}

func (r *Replica) announceSigningState() {
	r.updateSigningHeights()
	r.sendProbeToAll()
	r.updatePeerSummary()
}

// pruneSigningLog keeps every record until the answers that could contradict the log are in.
func (r *Replica) pruneSigningLog() {
	if !r.hasRejoined() {
		return
	}
	wasLost := r.signer.IsLost()
	if position := r.signer.Prune(r.applied.height); wasLost && !r.signer.IsLost() {
		// The next vote may be far off, and until a sync a restart would find the log lost again.
		r.rejoin.cleanPosition = position
		r.requestSigningSync(position)
	}
}

// reportCleanLog runs after each sync.
func (r *Replica) reportCleanLog() {
	if r.rejoin.cleanPosition != 0 && r.rejoin.cleanPosition <= r.signingLog.synced && !r.signer.IsLost() {
		r.rejoin.cleanPosition = 0
		r.log.Info("the chain passed the fence; the signing log is clean again", "fence", r.signer.GetFence())
	}
}

// isVotingDurably reports whether the validator votes at the active height, and would after a restart.
func (r *Replica) isVotingDurably() bool {
	return r.getActive().isSigning && r.rejoin.cleanPosition == 0 && !r.signer.IsLost()
}

func (r *Replica) isCollectingAnswers() bool {
	return !r.rejoin.hasResumed && (r.rejoin.fence == 0 || r.rejoin.fence > r.tip.height)
}

func (r *Replica) requestRejoinAnswers() {
	if r.now >= r.rejoin.nextRequest {
		r.rejoin.nextRequest = r.now + rejoinRetryInterval
		for _, p := range r.peers.sorted {
			r.requestRejoinAnswer(p)
		}
	}
}

func (r *Replica) requestRejoinAnswer(p *peer) {
	if r.isCollectingAnswers() && !r.rejoin.attempt.HasAnswered(p.name) {
		r.sendControl(p.name, &wire.RejoinRequest{Nonce: r.rejoin.attempt.Nonce})
	}
}

// answerRejoinRequest sends the height and the requester's votes at undecided heights. A validator
// with a lost log may have forgotten a higher height, so it does not answer.
func (r *Replica) answerRejoinRequest(sender *peer, request *wire.RejoinRequest) {
	if r.signer.IsLost() || !r.chargeBudget(sender, rejoinAnswerCostBytes) {
		return
	}
	answer := &wire.RejoinAnswer{Nonce: request.Nonce, Height: r.tip.height}
	validator := noValidator
	for _, state := range r.heights {
		if index, isMember := state.epoch.FindValidator(sender.name); isMember {
			validator, answer.Votes = index, append(answer.Votes, state.machine.ListVotesOf(index)...)
		}
	}
	for _, deferred := range r.deferred {
		if validator != noValidator && deferred.voters.Has(validator) && len(answer.Votes) < maxAnswerVotes {
			group := deferred.decode().(*wire.Votes)
			answer.Votes = append(answer.Votes, slices.DeleteFunc(group.ListVotes(), func(vote chain.Vote) bool { return vote.Validator != validator })...)
		}
	}
	answer.Votes = answer.Votes[:min(len(answer.Votes), maxAnswerVotes)]
	r.sendControl(sender.name, answer)
}

func (r *Replica) handleRejoinAnswer(sender *peer, answer *wire.RejoinAnswer) {
	if answer.Nonce != r.rejoin.attempt.Nonce || r.rejoin.attempt.HasAnswered(sender.name) || len(answer.Votes) > maxAnswerVotes {
		return
	}
	r.rejoin.attempt.AddAnswer(sender.name, answer.Height)
	for _, vote := range answer.Votes {
		r.checkOwnVote(vote)
	}
	r.applyRejoinChanges()
}

// checkOwnSignature passes this validator's vote in group, if there is one, to checkOwnVote.
func (r *Replica) checkOwnSignature(state *heightState, group *chain.Certificate) (isForged bool) {
	if state.self == noValidator || !group.Signers.Has(state.self) || r.signer.HasSigned(group.Ballot) {
		return false
	}
	votes := group.ListVotes()
	return r.checkOwnVote(votes[slices.IndexFunc(votes, func(vote chain.Vote) bool { return vote.Validator == state.self })])
}

// checkOwnVote reacts to a vote of this firm's key that the signing log lacks. Votes at or below the
// log's floor prove nothing, since any peer can replay them. isForged means that a check failed.
func (r *Replica) checkOwnVote(vote chain.Vote) (isForged bool) {
	isFenced := r.rejoin.fence != 0 && !r.rejoin.hasResumed
	isExpected := r.signer.IsLost() && (!isFenced || vote.Height <= r.rejoin.fence)
	if r.rejoin.isDuplicate || isExpected || vote.Height <= max(r.signer.GetFloor(), r.rejoin.waivedHeight) || r.signer.HasSigned(vote.Ballot) {
		return false
	}
	if !slices.ContainsFunc(r.config.Keys, func(key chain.SigningKey) bool {
		return chain.VerifyAll(r.env.Verifier, vote.GetSignatureCheck(r.config.ChainID, key.GetPublicKey()))
	}) {
		return true
	}
	reason := fmt.Sprintf("a peer holds this key's %s at height %d, round %d, which the log lacks", vote.Step, vote.Height, vote.Round)
	r.requestSigningSync(r.signer.MarkLost(reason))
	switch {
	case isFenced && vote.Height > r.rejoin.fence:
		r.rejoin.isDuplicate = true
		r.log.Error("duplicate instance: another process signs with this consensus key; this one has stopped signing", "reason", reason)
	case isFenced:
		r.setFence(r.rejoin.fence)
		r.log.Warn("signing log is older than this key's votes", "reason", reason, "signs_above_height", r.rejoin.fence)
	default:
		r.startRejoin()
	}
	r.rejoin.hasChanged = true
	return false
}

// describeSigning returns why this validator does not vote at the active height, and what to do.
func (r *Replica) describeSigning() string {
	active := r.getActive()
	switch {
	case r.isVotingDurably():
		return ""
	case active.isSigning:
		return "the chain has passed the fence; the signing log is being marked clean"
	case r.describeSnapshot() != "":
		return r.describeSnapshot()
	case r.rejoin.isDuplicate:
		return "another process signs with this consensus key: stop one of them, then restart the other"
	case active.self == noValidator:
		return fmt.Sprintf("firm %s is not in the validator set of epoch %d", r.config.Name, active.epoch.Number)
	case active.key == nil:
		return fmt.Sprintf("the validator set names consensus key %s, which is not in the keys directory", active.epoch.Validators[active.self].ConsensusKey)
	case r.signer.IsLost():
		return fmt.Sprintf("the signing log is lost (%s): this validator votes again once the others have committed %d further blocks without it; "+
			"if they cannot, follow the runbook for lost signing logs", r.signer.GetLossReason(), r.depth+1)
	case r.rejoin.fence == 0:
		return "waiting for answers from more than two thirds of stake, and catching up to their height"
	}
	return fmt.Sprintf("rejoining: this validator votes again above height %d", r.getFence())
}
