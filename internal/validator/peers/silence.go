package peers

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
)

// minReportedSilence separates, for operators, a peer that has stopped from one that answered a probe late.
const minReportedSilence = 2 * time.Second

// IsSilent reports whether the peer is suspected and has sent nothing for a while.
func (p *Peer) IsSilent(view component.View) bool {
	return p.isSuspected && view.Now-p.heardAt >= minReportedSilence
}

// HasFailedProbe reports whether the validator with index in the epoch of view is disconnected, or has not answered
// this validator in time. Unlike IsSuspected, it depends on no other validator's word.
func (t *Table) HasFailedProbe(view component.View, index int) bool {
	p := t.byName[view.Epoch.Validators[index].Name] // The detector may still have the previous epoch.
	return index != view.Self && (p == nil || p.isSuspected && p.accuser == nil)
}
