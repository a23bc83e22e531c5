package replica

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

const (
	// absentAfterHeights decided heights without a vote make a validator absent.
	absentAfterHeights = 3
	// suspensionDuration is how long a proposer whose round failed is reported unfit.
	suspensionDuration = 20 * time.Second
)

// participation is the local view of who votes and proposes. It reaches the schedule only through the
// headers that this validator proposes.
type participation struct {
	epoch           *chain.Epoch
	lastSeenHeights []uint64
	suspendedUntil  []time.Duration
}

func (r *Replica) resetParticipation(epoch *chain.Epoch) {
	previous := r.participation
	if previous.epoch == epoch {
		return
	}
	r.participation = participation{epoch, make([]uint64, len(epoch.Validators)), make([]time.Duration, len(epoch.Validators))}
	for index, validator := range epoch.Validators {
		r.participation.lastSeenHeights[index] = r.tip.height
		if previous.epoch == nil {
			continue
		}
		if previousIndex, found := previous.epoch.FindValidator(validator.Name); found {
			r.participation.lastSeenHeights[index], r.participation.suspendedUntil[index] = previous.lastSeenHeights[previousIndex], previous.suspendedUntil[previousIndex]
		}
	}
}

func (r *Replica) markSeen(height uint64, validators chain.Bitmap) {
	if height > r.tip.height+r.depth+deferredHeightRange || r.epochs.GetAt(height) != r.participation.epoch {
		return
	}
	for index := range validators.IterateIndexes() {
		if index < len(r.participation.lastSeenHeights) {
			r.participation.lastSeenHeights[index] = max(r.participation.lastSeenHeights[index], height)
		}
	}
}

// skipSeenHeight keeps a downloaded block, whose votes were not observed, from counting against anyone.
func (r *Replica) skipSeenHeight() {
	for index, height := range r.participation.lastSeenHeights {
		if height <= r.tip.height {
			r.participation.lastSeenHeights[index]++
		}
	}
}

// isAbsent reports whether a validator of the active epoch is disconnected or has stopped voting.
func (r *Replica) isAbsent(index int) bool {
	active := r.getActive()
	if index == active.self {
		return false
	}
	lastSeen := r.participation.lastSeenHeights[index]
	return r.peers.byName[active.epoch.Validators[index].Name] == nil || lastSeen+absentAfterHeights <= r.tip.height ||
		lastSeen < r.tip.height && r.router.Links.GetRoundTrip(active.epoch.GetSiteIndex(index)) >= relay.SlowRoundTrip
}

// suspendFailedProposers blames the proposers of the rounds before the decided block's, except for a
// proposal whose parent lost.
func (r *Replica) suspendFailedProposers(state *heightState, decidedRound int32) {
	for round := range min(decidedRound, consensus.FilteredRoundCount) {
		if proposal := state.machine.GetProposal(round); proposal != nil {
			if c := state.findCandidate(proposal.BlockHash); c != nil && c.validationErr == errParentLost { //nolint:errorlint // Never wrapped.
				continue
			}
		}
		r.participation.suspendedUntil[state.schedule.GetProposer(round)] = r.now + suspensionDuration
	}
}

// listUnfitProposers returns Header.Absent. The schedule excludes at most one third of stake, so the
// strongest reasons come first.
func (r *Replica) listUnfitProposers(epoch *chain.Epoch) (unfit chain.Bitmap) {
	if epoch != r.participation.epoch {
		return nil
	}
	var stake uint64
	for _, isUnfit := range []func(index int) bool{
		r.isAbsent,
		func(index int) bool {
			p := r.peers.byName[epoch.Validators[index].Name]
			return p != nil && (p.isStopping || p.fenceHeight > r.tip.height+2*r.depth) || index == r.getActive().self && r.stopDeadline != 0
		},
		func(index int) bool { return r.now < r.participation.suspendedUntil[index] },
	} {
		for index, validator := range epoch.Validators {
			if !unfit.Has(index) && !epoch.ExceedsOneThird(stake+validator.Stake) && isUnfit(index) {
				unfit.Set(index)
				stake += validator.Stake
			}
		}
	}
	return unfit
}
