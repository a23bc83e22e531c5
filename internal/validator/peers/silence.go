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
