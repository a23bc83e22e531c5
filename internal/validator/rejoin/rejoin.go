// Package rejoin decides where a validator that has just started may sign. A validator cannot always tell
// from its disk whether the disk is a restored copy, so every start follows the same rules. It asks its peers,
// with a fresh nonce, how many rounds they have passed at each undecided height, and derives two bounds on what
// its key may have signed before the start.
//
// The height fence. If a quorum has passed no round of height C, then C had no certificate: the signers of one
// would share an honest validator with that quorum. The key therefore signed nothing above C+W-1, where W is
// the pipeline depth, and above that fence the validator votes as usual.
//
// The round fence. At a height up to the fence, if a quorum has passed at most P rounds, then nobody had entered
// round P+1, because entering a round takes a quorum that has durably passed the previous one. The validator
// abstains through round P and votes from round P+1. This holds for every height in flight: its epoch follows from a
// decided block, and it leaves round 0 before its parent is decided only behind such a quorum too. An abstention
// there, like a precommit for nil, can only raise the fences of validators that ask later.
//
// Both quorums may include the validator itself: either its log is complete and prevents a conflict, or it
// counts toward the faulty third, and the two quorums share another validator that does not. A validator that votes on
// an operator's waiver has the first claim to that third, and restored validators count only if they fit beside it.
// spec/rejoin.pml and spec/round_fence.pml check these rules.
package rejoin

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

const (
	// stallTimeout exceeds the idle block interval plus a slow round.
	stallTimeout = 3500 * time.Millisecond
	// answerTimeout is how long a validator waits for further answers before it counts itself toward a quorum.
	// Safety within the fault limit does not need it; a further answer may show that the limit is exceeded.
	answerTimeout = 1500 * time.Millisecond
)

// IsGenesisQuorum reports whether the firm with name alone is a quorum of the first epoch. At height 0 it then gets
// its fences without an answer from any peer.
func IsGenesisQuorum(genesis *chain.Genesis, name string) bool {
	epoch, err := genesis.BuildEpoch()
	if err != nil {
		return false
	}
	index, isMember := epoch.FindValidator(name)
	return isMember && epoch.IsQuorum(epoch.Validators[index].Stake)
}

// LogState is what a validator knows about its signing log.
type LogState uint8

const (
	// LogIntact means that nothing shows a loss. The log may still have been rolled back.
	LogIntact LogState = iota
	// LogRestored means that the log is, or may be, an earlier state of itself. Its stake counts toward a
	// quorum only while all stake that is known to be restored or waived is at most one third.
	LogRestored
	// LogLost means that the log is missing or damaged. The validator only reports that, does not count itself and
	// gets no round fence, so it uses none of the fault limit.
	LogLost
)

// Chain is the local view of the chain.
type Chain struct {
	Now    time.Duration
	Height uint64 // The last decided height.
	// Epochs holds the epoch of each height in flight, from Height+1. Its length is the pipeline depth.
	Epochs []*chain.Epoch
	// FollowingEpoch is that of the first height above those in flight.
	FollowingEpoch *chain.Epoch
	// ProgressAt is when Height last changed, or when the validator started.
	ProgressAt time.Duration
	Log        LogState
	// IsWaived means that the validator votes on an operator's waiver, although it may have forgotten votes.
	IsWaived bool
}

// Answer is a peer's state at some time after the start.
type Answer struct {
	Height uint64 // The peer's last decided height.
	// PassedRounds holds the number of rounds that the peer has passed at each height from Height+1. It is nil in
	// an answer of protocol 1.
	PassedRounds []int32
	IsRestored   bool
	// IsWaived is the peer's Chain.IsWaived.
	IsWaived bool
}

// countPassedRounds returns the rounds that the peer has passed at a height in flight. isKnown is false if the
// answer gives no bound.
func (a Answer) countPassedRounds(view Chain, height uint64) (roundCount int32, isKnown bool) {
	switch {
	case a.Height > view.Height:
		return 0, false // It counts once the validator has caught up with it.
	case a.PassedRounds == nil:
		return 0, !a.mayHavePrecommittedV1(view, height)
	case height-a.Height > uint64(len(a.PassedRounds)):
		return 0, true
	}
	return a.PassedRounds[height-a.Height-1], true
}

// isProvisional reports whether a later answer of the same peer may count where this one does not.
func (a Answer) isProvisional(view Chain) bool {
	return a.IsRestored || a.IsWaived || a.PassedRounds == nil && view.Epochs[0].Parameters.GetProtocol().HasRoundFence
}

// Attempt collects the answers to one nonce.
type Attempt struct {
	Nonce   uint64
	name    string
	answers map[string]Answer
	// members caches answers for membersEpoch, which is nil after a change. Every input sums their stake.
	members      []member
	membersEpoch *chain.Epoch
	// isRequested holds the peers that have been asked since their recorded answer.
	isRequested map[string]bool
	// hasLostLog holds the peers that have reported a lost log instead of an answer.
	hasLostLog map[string]bool
	// quorumAt is when the responders and the validator first had a quorum.
	quorumAt monotonic.Optional
}

// member is a validator that has answered, or this one.
type member struct {
	stake  uint64
	answer Answer
	isSelf bool
}

// NewAttempt starts an attempt by the firm with name. nonce must never have been used with its key.
func NewAttempt(name string, nonce uint64) *Attempt {
	return &Attempt{
		Nonce: nonce, name: name, answers: map[string]Answer{}, isRequested: map[string]bool{}, hasLostLog: map[string]bool{},
	}
}

// ShouldRequest reports whether peer, whose latest frame named appliedHeight, has yet to give an answer that stands.
//
// An answer names the peer's tip, which a crash or a restore can take back. Until the peer has applied that height,
// the validator may never reach it, so the request is repeated.
func (a *Attempt) ShouldRequest(view Chain, peer string, appliedHeight uint64) bool {
	answer, hasAnswered := a.answers[peer]
	return peer != a.name &&
		(!hasAnswered || answer.isProvisional(view) || answer.Height > max(view.Height, appliedHeight))
}

// RecordRequest allows peer to lower the height of its answer once.
func (a *Attempt) RecordRequest(peer string) { a.isRequested[peer] = true }

// RecordLostLog records that peer cannot answer. It counts only for CanServeReads, and only until peer answers.
func (a *Attempt) RecordLostLog(peer string) { a.hasLostLog[peer] = true }

// AddAnswer records a peer's answer and reports whether it did. The first one stands, so that the fences do not
// follow a moving chain. A provisional one yields only to a better one, and one above the local height only to a
// requested lower one, so a peer gets few answers recorded.
func (a *Attempt) AddAnswer(view Chain, peer string, answer Answer) bool {
	previous, hasAnswered := a.answers[peer]
	isBetter := previous.isProvisional(view) && answer.PassedRounds != nil &&
		(previous.PassedRounds == nil || !answer.IsRestored && (previous.IsRestored || !answer.IsWaived))
	isLower := a.isRequested[peer] && previous.Height > max(view.Height, answer.Height)
	if peer == a.name || hasAnswered && !isBetter && !isLower {
		return false
	}
	a.answers[peer] = answer
	a.membersEpoch = nil
	delete(a.isRequested, peer)
	return true
}

// FindFence returns the height through which the key may have signed. It uses only answers whose height the
// validator has reached, so a false claim cannot raise the fence, and a validator with a fence has caught up.
func (a *Attempt) FindFence(view Chain) (fence uint64, found bool) {
	height, found := a.FindUnpassedHeight(view, 0)
	if !found {
		return 0, false
	}
	return height + uint64(len(view.Epochs)) - 1, true
}

// FindUnpassedHeight returns the lowest height in flight above passedHeight at which a quorum of its epoch had passed
// no round. The quorum may include this validator, so that height had no certificate at the start only if the key had
// passed no round above passedHeight.
func (a *Attempt) FindUnpassedHeight(view Chain, passedHeight uint64) (height uint64, found bool) {
	for offset, epoch := range view.Epochs {
		if height = view.Height + 1 + uint64(offset); height > passedHeight && a.hasQuorum(view, epoch, height, 0) {
			return height, true
		}
	}
	return 0, false
}

// ListFirstRounds returns the round fences of the heights in flight, from view.Height+1 up to the first height that has
// none. Each is the lowest round in which the key cannot have signed. Further answers may lower it, so a false claim
// delays the validator only until the honest ones arrive.
func (a *Attempt) ListFirstRounds(view Chain) (rounds []int32) {
	for offset, epoch := range view.Epochs {
		round, found := a.findFirstRound(view, epoch, view.Height+1+uint64(offset))
		if !found {
			break
		}
		rounds = append(rounds, round)
	}
	return rounds
}

func (a *Attempt) findFirstRound(view Chain, epoch *chain.Epoch, height uint64) (round int32, found bool) {
	if view.Log == LogLost || view.Log == LogRestored && a.exceedsFaultLimit(view, epoch) {
		return 0, false
	}
	roundCounts := []int32{0}
	for _, answer := range a.answers {
		if roundCount, _ := answer.countPassedRounds(view, height); !slices.Contains(roundCounts, roundCount) {
			roundCounts = append(roundCounts, roundCount)
		}
	}
	slices.Sort(roundCounts)
	for _, roundCount := range roundCounts {
		if a.hasQuorum(view, epoch, height, roundCount) {
			return roundCount + 1, true
		}
	}
	return 0, false
}

// hasQuorum reports whether a quorum of epoch has passed at most maxRoundCount rounds at height.
func (a *Attempt) hasQuorum(view Chain, epoch *chain.Epoch, height uint64, maxRoundCount int32) bool {
	countsSelf := view.Log != LogLost && a.hasWaited(view)
	countsRestored := countsSelf && !a.exceedsFaultLimit(view, epoch)
	countsSelf = countsSelf && (view.Log == LogIntact || countsRestored)
	return epoch.IsQuorum(a.sumStake(epoch, countsSelf, func(answer Answer) bool {
		roundCount, isKnown := answer.countPassedRounds(view, height)
		return isKnown && roundCount <= maxRoundCount && (countsRestored || !answer.IsRestored)
	}))
}

// exceedsFaultLimit reports whether more than one third of stake is known to be restored or to vote on a waiver.
func (a *Attempt) exceedsFaultLimit(view Chain, epoch *chain.Epoch) bool {
	return epoch.ExceedsOneThird(a.sumStake(epoch, view.Log == LogRestored || view.IsWaived, func(answer Answer) bool {
		return answer.IsRestored || answer.IsWaived
	}))
}

// hasWaited reports whether the validator has caught up with a quorum, and with all others unless
// answerTimeout has passed since.
func (a *Attempt) hasWaited(view Chain) bool {
	epoch := view.Epochs[0]
	stake := a.sumStake(epoch, true, func(answer Answer) bool { return answer.Height <= view.Height })
	if !epoch.IsQuorum(stake) {
		return false
	}
	quorumAt := a.quorumAt.SetIfAbsent(view.Now)
	return stake == epoch.GetTotalStake() || view.Now >= quorumAt+answerTimeout
}

// CanServeReads reports whether a validator with an intact log has caught up with a stalled chain, although too
// few peers answer for a fence. A peer that has reported a lost or restored log completes the quorum if isCaughtUpWith
// reports that it has claimed, since this start, a height of at most view.Height. A silent peer does not, since its
// answer may only be late.
//
// The caller has checked that its key has precommitted no block at view.Height+1, and a responder counts only if it has
// passed no round there. The signers of a certificate at that height would share a validator with the quorum that is
// honest and has its data, unless more than a third of stake is Byzantine or lost. Even then one of them has answered,
// unless a responder is faulty. Each known epoch must confirm the height, since a quorum of a later one can continue
// the chain without any validator of the present one.
func (a *Attempt) CanServeReads(view Chain, isCaughtUpWith func(peer string) bool) bool {
	if view.Log != LogIntact || view.Now < view.ProgressAt+stallTimeout {
		return false
	}
	epochs := slices.Compact(append(slices.Clone(view.Epochs), view.FollowingEpoch))
	return !slices.ContainsFunc(epochs, func(epoch *chain.Epoch) bool {
		return !a.isHeightConfirmed(view, epoch, isCaughtUpWith)
	})
}

func (a *Attempt) isHeightConfirmed(view Chain, epoch *chain.Epoch, isCaughtUpWith func(peer string) bool) bool {
	stake := a.sumStake(epoch, true, func(answer Answer) bool {
		roundCount, isKnown := answer.countPassedRounds(view, view.Height+1)
		return isKnown && roundCount == 0 && !answer.IsRestored
	})
	if !epoch.ExceedsOneThird(stake) {
		return false
	}
	for _, validator := range epoch.Validators {
		answer, hasAnswered := a.answers[validator.Name]
		if (!hasAnswered && a.hasLostLog[validator.Name] || answer.IsRestored) && isCaughtUpWith(validator.Name) {
			stake += validator.Stake
		}
	}
	return epoch.IsQuorum(stake)
}

// sumStake returns the stake of the responders whose answer matches.
func (a *Attempt) sumStake(epoch *chain.Epoch, includesSelf bool, matches func(Answer) bool) (stake uint64) {
	for _, m := range a.listMembers(epoch) {
		if m.isSelf && includesSelf || !m.isSelf && matches(m.answer) {
			stake += m.stake
		}
	}
	return stake
}

func (a *Attempt) listMembers(epoch *chain.Epoch) []member {
	if a.membersEpoch != epoch {
		a.membersEpoch = epoch
		a.members = a.members[:0]
		for _, validator := range epoch.Validators {
			if answer, hasAnswered := a.answers[validator.Name]; hasAnswered || validator.Name == a.name {
				a.members = append(a.members, member{validator.Stake, answer, !hasAnswered})
			}
		}
	}
	return a.members
}
