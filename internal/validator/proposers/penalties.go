package proposers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	// A validator's first penalty lasts firstPenalty, and each further one four times as long, up to maxPenalty.
	firstPenalty, maxPenalty = 2 * time.Minute, 2 * time.Hour
	// Faults that prove nothing penalize at most one part in unprovenStakeDivisor of the stake. A faulty proposer
	// can make its successor late, and so a third of the stake must leave the others most of the blocks.
	unprovenStakeDivisor = 5
	// A late turn adds 1 to a validator's score, a missed one half of penaltyScore, and a timely one takes 1 away.
	penaltyScore = 4
)

// Outcome is how a validator has used its turn to propose.
type Outcome uint8

// The outcomes.
const (
	OutcomeTimely Outcome = iota
	// OutcomeLate is a block that was overdue and was decided all the same.
	OutcomeLate
	// OutcomeMissed is a turn that a substitute took because no proposal arrived.
	OutcomeMissed
	// OutcomeFailed is a proposal whose batches did not arrive, or whose round failed.
	OutcomeFailed
	// OutcomeFaulty is a signed invalid block or an equivocation, which no honest validator produces.
	OutcomeFaulty
)

// Penalties holds the validators whose recent turns have cost the network time. Penalties end by block time, so
// validators that have seen the same turns agree on them.
type Penalties struct {
	env *component.Environment
	// records is in the order of each validator's first fault.
	records   []*record
	penalized map[string]bool
	// unprovenStake is that of the validators in penalized whose fault has no proof.
	unprovenStake uint64
}

type record struct {
	name                string
	score, penaltyCount int
	untilMs             int64
	isProven            bool
}

func (p *Penalties) isPenalized(epoch *chain.Epoch, validator int) bool {
	return len(p.penalized) > 0 && p.penalized[epoch.Validators[validator].Name]
}

// CountPenalized returns the number of validators that are skipped although they are up.
func (p *Penalties) CountPenalized() int { return len(p.penalized) }

// RecordOutcome takes a turn of the validator with name.
func (p *Penalties) RecordOutcome(view component.View, name string, outcome Outcome) {
	index := slices.IndexFunc(p.records, func(r *record) bool { return r.name == name })
	if index < 0 && outcome == OutcomeTimely || name == p.env.Name {
		return
	}
	if index < 0 {
		index, p.records = len(p.records), append(p.records, &record{name: name, untilMs: view.TimeMs})
	}
	r := p.records[index]
	if outcome <= OutcomeLate && !r.isProven {
		r.untilMs = min(r.untilMs, view.TimeMs) // Too few validators share the penalty, so it only costs time.
	}
	switch outcome {
	case OutcomeTimely:
		r.score = max(0, r.score-1)
	case OutcomeLate:
		r.score++
	case OutcomeMissed:
		r.score += penaltyScore / 2
	case OutcomeFailed, OutcomeFaulty:
		r.score, r.isProven = penaltyScore, r.isProven || outcome == OutcomeFaulty
	}
	if r.score >= penaltyScore && !p.penalized[name] {
		duration := backoff.ComputeDelay(firstPenalty, maxPenalty, 2*r.penaltyCount)
		r.penaltyCount, r.untilMs = r.penaltyCount+1, view.TimeMs+duration.Milliseconds()
		p.env.Emit(event.ProposerPenalized{Name: name, Duration: duration})
	}
	if r.score >= penaltyScore {
		r.score = penaltyScore / 2 // One more missed turn renews the penalty.
	}
	p.updatePenalized(view)
}

// updatePenalized ends the expired penalties, and applies the limit on stake. The most frequent offenders come first.
func (p *Penalties) updatePenalized(view component.View) {
	p.records = slices.DeleteFunc(p.records, func(r *record) bool {
		return view.TimeMs > r.untilMs+maxPenalty.Milliseconds() ||
			component.FindIndex(view.Epoch, r.name) == component.NoValidator
	})
	clear(p.penalized)
	p.unprovenStake = 0
	compareCounts := func(a, b *record) int { return cmp.Compare(b.penaltyCount, a.penaltyCount) }
	for _, r := range slices.SortedStableFunc(slices.Values(p.records), compareCounts) {
		if view.TimeMs >= r.untilMs {
			continue
		}
		stake := view.Epoch.Validators[component.FindIndex(view.Epoch, r.name)].Stake
		if r.isProven {
			p.penalized[r.name] = true
		} else if isWithinUnprovenLimit(view.Epoch, p.unprovenStake, stake) {
			p.penalized[r.name] = true
			p.unprovenStake += stake
		}
	}
}

// isWithinUnprovenLimit reports whether addedStake may be skipped without proof besides skippedStake. In a small
// network one validator exceeds the limit by itself.
func isWithinUnprovenLimit(epoch *chain.Epoch, skippedStake, addedStake uint64) bool {
	return unprovenStakeDivisor*(skippedStake+addedStake) <= epoch.GetTotalStake() ||
		skippedStake == 0 && !epoch.ExceedsOneThird(addedStake)
}

// selectSlow returns the first of the slow validators that fit into what the penalties leave of their limit. Skips of
// slow validators so give faulty ones no more turns than penalties can, and a false declaration ends no penalty.
func (p *Penalties) selectSlow(epoch *chain.Epoch, slow []int) (selected chain.Bitmap) {
	skippedStake := p.unprovenStake
	for _, validator := range slow {
		stake := epoch.Validators[validator].Stake
		if !p.isPenalized(epoch, validator) && isWithinUnprovenLimit(epoch, skippedStake, stake) {
			selected.Set(validator)
			skippedStake += stake
		}
	}
	return selected
}
