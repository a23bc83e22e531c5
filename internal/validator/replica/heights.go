package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

const noValidator = -1

// heightState is one height in flight. The lowest is active; the others only propose and prevote in
// round 0.
type heightState struct {
	height   uint64
	epoch    *chain.Epoch
	schedule consensus.Schedule
	self     int              // noValidator if the firm is not in epoch.
	key      chain.SigningKey // nil if the firm lacks the key that epoch names.
	machine  *consensus.Machine

	proposerRound  int32
	proposer       int // Of proposerRound.
	candidates     []*candidate
	isSigning      bool
	unsentProposal chain.Hash
	// openPosition covers the commit that let this height start, and activePosition its parent's.
	// Messages wait for them, which is what bounds the rejoin fence.
	openPosition, activePosition store.Position
	// sentVotes holds this validator's latest vote of each step that has left.
	sentVotes [chain.StepPrecommit + 1]*chain.Vote
	timers    [chain.StepPrecommit + 1]stepTimer
	// dueAt is when a proposal for the active height became due; 0 until then.
	dueAt time.Duration
	// quorumAt is when this height could have precommitted, had it been active; 0 if it did not wait.
	quorumAt time.Duration
	stall    stallState
}

func (r *Replica) findHeight(height uint64) *heightState {
	if height <= r.tip.height || height > r.tip.height+uint64(len(r.heights)) {
		return nil
	}
	return r.heights[height-r.tip.height-1]
}

func (r *Replica) getActive() *heightState { return r.heights[0] }

// getProposer returns the proposer of the current round.
func (s *heightState) getProposer() int {
	if round := s.machine.GetRound(); round != s.proposerRound {
		s.proposerRound, s.proposer = round, s.schedule.GetProposer(round)
	}
	return s.proposer
}

// moveWindow opens the heights up to tip+depth and activates the lowest. commitPosition covers the
// tip's commit record.
func (r *Replica) moveWindow(commitPosition store.Position) {
	for uint64(len(r.heights)) < r.depth {
		r.heights = append(r.heights, r.openHeight(r.tip.height+uint64(len(r.heights))+1, commitPosition))
	}
	active := r.getActive()
	if version := active.epoch.Parameters.ProtocolVersion; version > chain.LatestProtocolVersion {
		r.unsupportedVersion = fmt.Errorf("%w: protocol version %d is active from height %d, and this binary implements up to version %d; upgrade wickerline and start it again", ErrBinaryTooOld, version, active.height, chain.LatestProtocolVersion)
		r.stopIfUnsupported()
	}
	active.activePosition = commitPosition
	active.machine.Activate()
	r.updateEpochs()
	r.updateRouterView()
	r.updateSigningHeights()
	r.applyRejoinChanges()
	r.handleDeferred()
}

// stopIfUnsupported ends the replica once the last block that it understands is applied.
func (r *Replica) stopIfUnsupported() {
	if r.unsupportedVersion != nil && len(r.unapplied) == 0 {
		r.fail(r.unsupportedVersion)
	}
}

func (r *Replica) openHeight(height uint64, commitPosition store.Position) *heightState {
	epoch := r.epochs.GetAt(height)
	var absenceHeaders []*chain.Header
	for _, header := range r.headers {
		if header.Height+r.depth <= height && header.Height+r.depth+consensus.AbsenceHeaderCount > height {
			absenceHeaders = append(absenceHeaders, header)
		}
	}
	earlierEpoch := r.epochs.GetAt(height - min(height-1, consensus.CountNewcomerHeights(r.depth)))
	state := &heightState{
		height: height, epoch: epoch, schedule: consensus.NewSchedule(height, epoch, absenceHeaders).ExcludeNewcomers(earlierEpoch),
		self: noValidator, proposerRound: chain.NoRound, openPosition: commitPosition,
	}
	state.machine = consensus.NewMachine(height, epoch, state.getValidity)
	if self, isMember := epoch.FindValidator(r.config.Name); isMember {
		state.self = self
		if index := slices.IndexFunc(r.config.Keys, func(key chain.SigningKey) bool {
			return key.GetPublicKey() == epoch.Validators[self].ConsensusKey
		}); index >= 0 {
			state.key = r.config.Keys[index]
		}
	}
	if lock := r.signer.GetLock(height); lock != nil {
		state.machine.AddQuorum(lock)
	}
	return state
}

// advanceHeights gives each height one turn, lowest first, and reports whether to repeat.
func (r *Replica) advanceHeights() (hasChanged bool) {
	if r.unsupportedVersion != nil {
		return false
	}
	for _, state := range r.heights {
		if state.epoch.Parameters.ProtocolVersion > chain.LatestProtocolVersion {
			break
		}
		r.updateCandidates(state)
		if quorum := state.machine.GetQuorum(0, chain.StepPrevote); quorum != nil && state.quorumAt == 0 && state != r.getActive() &&
			state.getValidity(quorum.BlockHash) == consensus.Valid {
			state.quorumAt = r.now
		}
		r.expireTimers(state)
		round := state.machine.GetRound()
		for _, action := range state.machine.Advance() {
			switch action := action.(type) {
			case consensus.Sign:
				r.queueVote(state, action)
			case consensus.ScheduleTimeout:
				state.timers[action.Step] = stepTimer{isSet: true, round: action.Round}
				hasChanged = true
			case consensus.Decide:
				r.reportEvidence(state)
				r.decideCandidate(state, action.Certificate)
				return true
			}
		}
		r.reportEvidence(state)
		hasChanged = r.proposeIfDue(state) || hasChanged || round != state.machine.GetRound()
		r.applyRejoinChanges()
		r.signQueuedVotes()
	}
	r.retransmitIfStalled(r.getActive())
	r.updateUpcomingProposers()
	return hasChanged
}
