package fork

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// gapProber paces ProbeGaps, and selects its peer and gap.
type gapProber struct {
	nextProbe  time.Duration
	probeCount int
}

// ProbeGaps confirms the block below each gap, which may be of another branch than the snapshot above it. It also offers
// that block to one of connected once per broadcastInterval, whose answer starts the search for the first difference.
func (d *Detector) ProbeGaps(view component.View, connected []*peers.Peer) {
	if d.GetSummary() == nil {
		d.confirmGaps(view, connected)
	}
	p := &d.gapProber
	if len(connected) == 0 || view.Now < p.nextProbe {
		return
	}
	gaps := d.blockLog.ListGaps()
	if len(gaps) == 0 {
		return
	}
	peer, gap := connected[p.probeCount%len(connected)], gaps[len(gaps)-1-p.probeCount/len(connected)%len(gaps)]
	p.probeCount++
	if peer.BaseHeight < gap.First {
		p.nextProbe = view.Now + broadcastInterval
		d.sendProbe(peer.Name, gap.First-1)
	}
}
