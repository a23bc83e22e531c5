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

// ProbeGaps compares the block below a gap with that of one of connected, once per broadcastInterval. A snapshot does not
// name its ancestors, so the blocks that precede it may be of another branch.
func (d *Detector) ProbeGaps(view component.View, connected []*peers.Peer) {
	d.confirmGaps(view, connected)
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
