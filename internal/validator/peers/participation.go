package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	// absentAfterHeights decided heights without a vote make a validator absent.
	absentAfterHeights = 3
	// suspensionDuration is how long a proposer whose round failed is reported ineligible.
	suspensionDuration = 20 * time.Second
)

// Participation is the local view of who votes and proposes, by index in the epoch after the tip.
type Participation struct {
	table   *Table
	epoch   *chain.Epoch
	records []participationRecord
}

type participationRecord struct {
	lastVoteHeight uint64
	suspendedUntil time.Duration
}

// UpdateEpoch carries the records over to the epoch of view.
func (p *Participation) UpdateEpoch(view component.View) {
	if p.epoch == view.Epoch {
		return
	}
	records := slices.Repeat([]participationRecord{{lastVoteHeight: view.Height}}, len(view.Epoch.Validators))
	for previousIndex, record := range p.records {
		if index, isMember := view.Epoch.FindValidator(p.epoch.Validators[previousIndex].Name); isMember {
			records[index] = record
		}
	}
	p.records = records
	p.epoch = view.Epoch
}

// RecordVoters notes that validators have voted at height. The votes need not be verified.
func (p *Participation) RecordVoters(view component.View, height uint64, validators chain.Bitmap) {
	if height > view.Height+p.table.env.PipelineDepth+component.FutureHeightRange ||
		view.Epochs.GetAt(height) != p.epoch {
		return
	}
	for index := range validators.IterateIndexes() {
		if index < len(p.records) {
			p.records[index].lastVoteHeight = max(p.records[index].lastVoteHeight, height)
		}
	}
}

// SkipHeight keeps the height after the tip, whose votes were not observed, from counting against anyone.
func (p *Participation) SkipHeight(view component.View) {
	for index, record := range p.records {
		if record.lastVoteHeight <= view.Height {
			p.records[index].lastVoteHeight++
		}
	}
}

// SuspendProposer blames a validator for a round that failed.
func (p *Participation) SuspendProposer(now time.Duration, index int) {
	p.records[index].suspendedUntil = now + suspensionDuration
}

// IsAbsent reports whether a validator is not healthy, unless only its link is slow and it has voted at the tip.
func (p *Participation) IsAbsent(view component.View, index int) bool {
	return p.table.GetVerdict(view, index) != VerdictHealthy &&
		(p.records[index].lastVoteHeight < view.Height || !p.table.IsAlive(index))
}

// HasStoppedVoting reports whether no vote of the validator with index has arrived for absentAfterHeights.
func (p *Participation) HasStoppedVoting(view component.View, index int) bool {
	return p.records[index].lastVoteHeight+absentAfterHeights <= view.Height
}

func (p *Participation) hasVotedAtTip(view component.View, index int) bool {
	return p.records[index].lastVoteHeight >= view.Height
}

// IsProposerDown reports, under protocol 1, whether waiting for the proposal at height of the validator with index
// in epoch is pointless. isDue means that height follows the tip and that its block is due.
func (p *Participation) IsProposerDown(
	view component.View, height uint64, epoch *chain.Epoch, index int, isDue bool,
) bool {
	proposer := p.table.byName[epoch.Validators[index].Name]
	if proposer == nil {
		return true
	}
	// A validator that has just passed its fence has had no height at which to be seen voting.
	hasJustRejoined := proposer.FenceHeight < height && height-proposer.FenceHeight <= absentAfterHeights
	return epoch == p.epoch && (isDue || p.table.isBehindFailedLink(index)) &&
		p.IsAbsent(view, index) && !hasJustRejoined
}

// ListIneligible returns Header.Absent for a block of epoch under protocol 1. The schedule excludes at most one third
// of stake, so the strongest reasons come first.
func (p *Participation) ListIneligible(view component.View, epoch *chain.Epoch) (ineligible chain.Bitmap) {
	if epoch != p.epoch {
		return nil
	}
	isAbsent := func(index int) bool { return p.IsAbsent(view, index) }
	isLeavingOrRejoining := func(index int) bool {
		peer := p.table.byName[epoch.Validators[index].Name]
		return peer != nil && (peer.IsStopping || peer.FenceHeight > view.Height+2*p.table.env.PipelineDepth) ||
			index == view.Self && view.IsStopping
	}
	isSuspended := func(index int) bool { return view.Now < p.records[index].suspendedUntil }
	var stake uint64
	for _, isIneligible := range []func(index int) bool{isAbsent, isLeavingOrRejoining, isSuspended} {
		for index, validator := range epoch.Validators {
			if !ineligible.Has(index) && !epoch.ExceedsOneThird(stake+validator.Stake) && isIneligible(index) {
				ineligible.Set(index)
				stake += validator.Stake
			}
		}
	}
	return ineligible
}
