package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// confirmation is the probe by which a validator learns what it has missed in a pause. The frames that it reads at
// first may be as old as the pause, so only the answer to a later probe counts.
type confirmation struct {
	id        uint32 // 0 if no pause awaits its confirmation.
	resumedAt time.Duration
}

// RecordPause makes the validator count as cut off until its peers have confirmed its height.
func (t *Table) RecordPause(now time.Duration) {
	t.lastID = max(t.lastID+1, 1)
	t.confirmation = confirmation{id: t.lastID, resumedAt: now}
}

// requestConfirmations ends a confirmation that is complete, or probes the members that have not answered it.
func (d *detector) requestConfirmations(view component.View) {
	if !d.awaitsConfirmation(view) {
		d.confirmation = confirmation{}
		return
	}
	request := d.buildProbe(view)
	request.RequestID = d.confirmation.id
	for _, p := range d.members {
		if p != nil && !d.hasConfirmed(view, p) {
			p.confirmedID = 0 // A crash can take back the height that it has named.
			d.env.SendControl(p.Name, &request)
		}
	}
}

func (d *detector) hasConfirmed(view component.View, p *Peer) bool {
	return p != nil && p.confirmedID == d.confirmation.id && p.confirmedHeight <= view.AppliedHeight
}

// awaitsConfirmation reports whether the validators that have not confirmed the height since a pause form a quorum.
// At first they include this one, since the others may have completed a certificate with its last votes.
func (d *detector) awaitsConfirmation(view component.View) bool {
	if d.confirmation.id == 0 {
		return false
	}
	var stake uint64
	for index, p := range d.members {
		if index != d.self && !d.hasConfirmed(view, p) {
			stake += d.epoch.Validators[index].Stake
		}
	}
	if stake > 0 && d.self != component.NoValidator && view.Now < d.confirmation.resumedAt+backgroundInterval {
		stake += d.epoch.Validators[d.self].Stake
	}
	return d.epoch.IsQuorum(stake)
}

// IsCutOff reports whether the chain can commit without this validator learning of it: it is no member, its height is
// unconfirmed since a pause, or it has stopped committing and the validators that it does not hear form a quorum of a
// known epoch. In a stall with more than a third of stake connected, it is current.
func (t *Table) IsCutOff(view component.View) bool {
	if view.Self == component.NoValidator || t.awaitsConfirmation(view) {
		return true
	}
	if view.Now < view.ProgressAt+MaxRoundTrip {
		return false
	}
	return slices.ContainsFunc(t.listKnownEpochs(view), func(epoch *chain.Epoch) bool {
		unheardStake := epoch.GetTotalStake()
		for _, validator := range epoch.Validators {
			if t.isHeard(view, validator.Name) {
				unheardStake -= validator.Stake
			}
			if !epoch.IsQuorum(unheardStake) {
				return false
			}
		}
		return true
	})
}

// IsIsolated reports whether the validator has stopped committing and hears none of the others, of which there is at
// least one. They may then complete a certificate with its last precommit, even if they are no quorum.
func (t *Table) IsIsolated(view component.View) bool {
	return view.Now >= view.ProgressAt+backgroundInterval && len(view.Epoch.Validators) > 1 &&
		!slices.ContainsFunc(view.Epoch.Validators, func(validator chain.Validator) bool {
			return validator.Name != t.env.Name && t.isHeard(view, validator.Name)
		})
}

// listKnownEpochs returns the epochs of the heights in flight and of the one above them.
func (t *Table) listKnownEpochs(view component.View) []*chain.Epoch {
	epochs := []*chain.Epoch{view.Epoch}
	for offset := range t.env.PipelineDepth {
		if epoch := view.Epochs.GetAt(view.Height + 2 + offset); epoch != epochs[len(epochs)-1] {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// isHeard takes the name of a validator of any known epoch. The detector has no verdict on one of a later epoch.
func (t *Table) isHeard(view component.View, name string) bool {
	if index, isMember := view.Epoch.FindValidator(name); isMember {
		return t.GetVerdict(view, index) == VerdictHealthy ||
			t.IsAcrossNeededLink(t.byName[name]) && t.GetNeededRoundTrip() < maxNeededRoundTrip
	}
	p := t.byName[name]
	return p != nil && view.Now < p.heardAt+backgroundInterval
}

// probeFutureMembers makes the validators that only a later epoch names send frames, for isHeard.
func (t *Table) probeFutureMembers(view component.View) {
	epochs := t.listKnownEpochs(view)[1:]
	for _, p := range t.sorted {
		isFutureMember := p.index == component.NoValidator && slices.ContainsFunc(epochs, func(epoch *chain.Epoch) bool {
			return component.FindIndex(epoch, p.Name) != component.NoValidator
		})
		if isFutureMember {
			t.lastID = max(t.lastID+1, 1)
			request := t.buildProbe(view)
			request.RequestID = t.lastID
			t.env.SendControl(p.Name, &request)
		}
	}
}
