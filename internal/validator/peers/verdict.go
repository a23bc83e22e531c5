package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
)

// Verdict is what the failure detector concludes of a validator. A wrong one costs time, never safety.
type Verdict uint8

// The verdicts.
const (
	VerdictHealthy Verdict = iota
	// VerdictSuspected rests on another validator's hint, on missing votes or on the state of the link.
	VerdictSuspected
	// VerdictFailed rests on no other validator's word: there is no connection, or a probe is overdue.
	VerdictFailed
)

// GetVerdict returns the verdict on the validator with index in the epoch of view.
func (t *Table) GetVerdict(view component.View, index int) Verdict {
	p := t.byName[view.Epoch.Validators[index].Name] // The detector may still have the previous epoch.
	switch {
	case index == view.Self:
		return VerdictHealthy
	case p == nil || p.hasFailedProbe && p.reporter == nil:
		return VerdictFailed
	case p.hasFailedProbe || t.epoch == view.Epoch &&
		(t.Participation.HasStoppedVoting(view, index) || t.isBehindFailedLink(index)):
		return VerdictSuspected
	}
	return VerdictHealthy
}

func (t *Table) isBehindFailedLink(index int) bool {
	return t.links[t.epoch.GetSiteIndex(index)].state != linkHealthy
}

// IsSilent reports whether the peer has failed a probe and has sent nothing since the one before. For operators that
// separates a peer that has stopped from one that answered late.
func (p *Peer) IsSilent(view component.View) bool {
	return p.hasFailedProbe && view.Now-p.heardAt >= backgroundInterval
}

// HasJustReturned reports whether the peer has connected or ended a silence within period.
func (p *Peer) HasJustReturned(view component.View, period time.Duration) bool {
	return !p.returnedAt.IsReached(view.Now - period)
}

// HasResponsiveQuorum reports whether the validators that have not failed form a quorum.
func (t *Table) HasResponsiveQuorum(view component.View) bool {
	return t.hasQuorumOf(view, VerdictHealthy, VerdictSuspected)
}

func (t *Table) hasQuorumOf(view component.View, verdicts ...Verdict) bool {
	var stake uint64
	for index, validator := range view.Epoch.Validators {
		if slices.Contains(verdicts, t.GetVerdict(view, index)) {
			stake += validator.Stake
		}
	}
	return view.Epoch.IsQuorum(stake)
}
