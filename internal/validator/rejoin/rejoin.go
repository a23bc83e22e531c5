// Package rejoin decides when a validator that has just started may sign. A validator cannot always
// tell from its disk whether the disk is a restored copy, so every start follows the same rules.
//
// The fence. Suppose that other validators with more than two thirds of stake answer, after this
// start, with committed heights of at most H. Had this key signed at height H+W+2 or above (W is the
// pipeline depth), it would have seen a certificate for H+2, whose signers had all synced H+1; one of
// them is an honest responder, which is a contradiction. So the key signs nothing through H+W+1, and
// what its log may lack no longer matters.
//
// The stall. If the chain cannot pass the fence without this validator, it resumes from its log,
// unless that log is lost or a peer has shown a vote that the log lacks.
package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// stallTimeout exceeds the idle block interval plus a slow round.
	stallTimeout = 3500 * time.Millisecond
	// answerTimeout is how long a validator that the chain needs waits for further answers, any of
	// which may show that its log is outdated.
	answerTimeout = 1500 * time.Millisecond
	// fenceTimeout ends the wait for a fence on a moving chain. A faulty validator that votes but does
	// not answer could otherwise keep this one out for ever. It could as well stall the chain, so
	// resuming gives it nothing new.
	fenceTimeout = 10 * time.Second
)

// Chain is the local view of the chain.
type Chain struct {
	Height        uint64 // The last decided height.
	PipelineDepth int
	// GetEpoch returns the epoch of a height, or nil if it is not known yet.
	GetEpoch func(height uint64) *chain.Epoch
	// ProgressAt is when Height last changed, or when the validator started.
	ProgressAt time.Duration
	// IsNeeded reports that the peers that sign at the next height lack a quorum.
	IsNeeded bool
}

// Attempt collects the answers to one nonce.
type Attempt struct {
	Nonce    uint64
	name     string
	heights  map[string]uint64
	quorumAt time.Duration
	hasFence bool
}

// NewAttempt starts an attempt by the firm with name. nonce must never have been used with its key.
func NewAttempt(name string, nonce uint64) *Attempt {
	return &Attempt{Nonce: nonce, name: name, heights: map[string]uint64{}}
}

// AddAnswer records a peer's committed height. Its first answer stands.
func (a *Attempt) AddAnswer(peer string, height uint64) {
	if !a.HasAnswered(peer) && peer != a.name {
		a.heights[peer] = height
	}
}

// HasAnswered reports whether peer has answered.
func (a *Attempt) HasAnswered(peer string) bool {
	_, hasAnswered := a.heights[peer]
	return hasAnswered
}

// FindFence returns the height through which the key may have signed. It uses only heights that the
// validator has reached itself, so a false claim cannot raise the fence, and a validator with a fence
// has caught up.
func (a *Attempt) FindFence(view Chain) (fence uint64, found bool) {
	for _, height := range slices.Compact(slices.Sorted(maps.Values(a.heights))) {
		if height > view.Height {
			break
		}
		if epoch := view.GetEpoch(height + 2); epoch != nil && epoch.IsQuorum(a.sumStake(epoch, height, false)) {
			a.hasFence = true
			return height + uint64(view.PipelineDepth) + 1, true
		}
	}
	return 0, false
}

// CanResume reports whether a validator whose log is not lost may sign from that log without a fence.
func (a *Attempt) CanResume(now time.Duration, view Chain) bool {
	epoch := view.GetEpoch(view.Height + 1)
	stake := a.sumStake(epoch, view.Height, true)
	if !epoch.IsQuorum(stake) {
		return false
	}
	if a.quorumAt == 0 {
		a.quorumAt = now
	}
	hasWaited := stake == epoch.GetTotalStake() || now >= a.quorumAt+answerTimeout
	return hasWaited && (view.IsNeeded || now >= view.ProgressAt+stallTimeout || !a.hasFence && now >= a.quorumAt+fenceTimeout)
}

// CanServeReads reports whether a validator whose log is not lost is level with a stalled chain,
// although too few peers answer for it to rejoin. Peers with lost logs do not answer; isLevel reports
// whether one has claimed, since this start, a height of at most view.Height.
//
// The signers of a certificate two heights further had synced a higher block. The quorum that is level
// includes one of them that is honest and has its data, unless more than a third of stake is Byzantine
// or lost. Even then one of them has answered, unless a responder lies.
func (a *Attempt) CanServeReads(now time.Duration, view Chain, isLevel func(peer string) bool) bool {
	epoch := view.GetEpoch(view.Height + 1)
	answeredStake := a.sumStake(epoch, view.Height, true)
	if now < view.ProgressAt+stallTimeout || !epoch.ExceedsOneThird(answeredStake) {
		return false
	}
	levelStake := answeredStake
	for _, validator := range epoch.Validators {
		if !a.HasAnswered(validator.Name) && isLevel(validator.Name) {
			levelStake += validator.Stake
		}
	}
	return epoch.IsQuorum(levelStake)
}

// sumStake returns the stake of the responders whose height is at most maxHeight.
func (a *Attempt) sumStake(epoch *chain.Epoch, maxHeight uint64, includeSelf bool) (stake uint64) {
	for _, validator := range epoch.Validators {
		height, hasAnswered := a.heights[validator.Name]
		if hasAnswered && height <= maxHeight || includeSelf && validator.Name == a.name {
			stake += validator.Stake
		}
	}
	return stake
}
