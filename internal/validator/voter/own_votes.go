package voter

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// futureVote is a vote of a loaded key above the heights in flight. Whether that key is retired there is not known yet.
type futureVote struct {
	key  chain.PublicKey
	vote chain.Vote
}

// keepFutureVote keeps the lowest valid vote of each key, so that a retired key cannot displace the current one's.
func (r *Rejoin) keepFutureVote(vote chain.Vote) (isForged bool) {
	keyIndex := slices.IndexFunc(r.keys, func(key chain.PublicKey) bool {
		return chain.VerifyAll(r.env.Verifier, vote.GetSignatureCheck(r.env.GetIncarnation(), key))
	})
	if keyIndex < 0 {
		return true
	}
	key := r.keys[keyIndex]
	index := slices.IndexFunc(r.futureVotes, func(kept futureVote) bool { return kept.key == key })
	if index < 0 {
		r.futureVotes = append(r.futureVotes, futureVote{key, vote})
	} else if vote.Height < r.futureVotes[index].vote.Height {
		r.futureVotes[index].vote = vote
	}
	return false
}

// checkFutureVotes passes the kept votes whose epoch is now known to CheckOwnVote.
func (r *Rejoin) checkFutureVotes(view component.View) {
	r.futureVotes = slices.DeleteFunc(r.futureVotes, func(kept futureVote) bool {
		isEpochKnown := kept.vote.Height <= view.Height+r.env.PipelineDepth
		if isEpochKnown {
			r.CheckOwnVote(view, kept.vote)
		}
		return isEpochKnown
	})
}

// findCurrentKey returns the firm's consensus key at height, or after the tip if height is decided. A key that a
// rotation has retired stays loaded until the next start, but anybody may hold it by then.
func (r *Rejoin) findCurrentKey(view component.View, height uint64) (key chain.PublicKey, isLoaded bool) {
	epoch := view.Epochs.GetAt(max(height, view.Height+1))
	index, isMember := epoch.FindValidator(r.env.Name)
	if !isMember {
		return key, false
	}
	key = epoch.Validators[index].ConsensusKey
	return key, slices.Contains(r.keys, key)
}

// HasFoundDuplicate reports whether CheckOwnVote has stopped this process from signing.
func (r *Rejoin) HasFoundDuplicate() bool { return r.phase == phaseDuplicate }

// CheckOwnVote reacts to a vote of this firm's key that the signing log lacks. Votes at or below the
// log's floor prove nothing, since any peer can replay them. isForged means that a check failed.
func (r *Rejoin) CheckOwnVote(view component.View, vote chain.Vote) (isForged bool) {
	isAboveFences := r.isAboveFences(vote.Height, vote.Round)
	isExpected := (r.signer.IsLost() || signinglog.IsWaived(r.signer)) && !isAboveFences
	if r.phase == phaseDuplicate || isExpected || vote.Height <= max(r.signer.GetFloor(), r.waivedHeight) ||
		r.signer.HasSigned(vote.Ballot) || !r.remote.coversHeight(vote.Height) {
		return false
	}
	if vote.Height > view.Height+r.env.PipelineDepth {
		return r.keepFutureVote(vote)
	}
	key, isLoaded := r.findCurrentKey(view, vote.Height)
	if !isLoaded {
		return false
	}
	if !chain.VerifyAll(r.env.Verifier, vote.GetSignatureCheck(r.env.GetIncarnation(), key)) {
		return true
	}
	if r.deferOwnVote(vote) {
		return false
	}
	reason := fmt.Sprintf("a peer holds this key's %s at height %d, round %d, which the log lacks",
		vote.Step, vote.Height, vote.Round)
	r.sync.RequestSync(r.signer.MarkRestored(reason))
	switch {
	case isAboveFences:
		r.sync.RequestSync(r.signer.MarkLost(reason))
		r.phase = phaseDuplicate
		r.env.Emit(event.DuplicateInstance{Reason: reason})
	case r.fence != 0:
		r.phase = phaseFenced
		r.setFence(r.fence)
		r.env.Emit(event.SigningLogOutdated{Reason: reason, Fence: r.fence})
	default:
		r.StartAttempt()
	}
	return false
}
