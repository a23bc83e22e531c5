package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/monotonic"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// reachabilityInterval is the minimum time between two announcements of unreachable peers.
const reachabilityInterval = 2 * time.Second

// reachability is the latest sample of the validators that this one does not reach. Only operators' reports use it.
type reachability struct {
	epochNumber        uint64
	unreachablePeers   chain.Bitmap
	version            uint64 // Counts the changes of the sample.
	nextAnnouncementAt monotonic.Optional
}

// SampleUnreachablePeers records and returns the validators of view.Epoch that are disconnected or do not answer.
func (t *Table) SampleUnreachablePeers(view component.View) (unreachablePeers chain.Bitmap) {
	for index, validator := range view.Epoch.Validators {
		if p := t.FindPeer(validator.Name); index != view.Self && (p == nil || p.IsSilent(view)) {
			unreachablePeers.Set(index)
		}
	}
	sample := &t.reachability
	if !slices.Equal(unreachablePeers, sample.unreachablePeers) ||
		len(unreachablePeers) > 0 && view.Epoch.Number != sample.epochNumber {
		sample.version++
	}
	sample.epochNumber = view.Epoch.Number
	sample.unreachablePeers = unreachablePeers
	return unreachablePeers
}

// AnnounceUnreachablePeers sends a changed sample to the peers. One with an active stop reservation gets it in the
// answer to each renewal instead, which an announcement would replace.
func (t *Table) AnnounceUnreachablePeers(view component.View) {
	isStarting := !t.reachability.nextAnnouncementAt.IsSet()
	if !isStarting && !t.reachability.nextAnnouncementAt.IsReached(view.Now) {
		return
	}
	t.reachability.nextAnnouncementAt.Set(view.Now + reachabilityInterval)
	if isStarting || view.Self == component.NoValidator {
		return
	}
	message := &wire.StopAcknowledgement{EpochNumber: view.Epoch.Number, UnreachablePeers: t.SampleUnreachablePeers(view)}
	for _, p := range t.ListPeers() {
		if p.announcedVersion != t.reachability.version && p.Protocol >= wire.StopReservationPeerProtocol &&
			view.Now >= p.StopReservedUntil {
			p.announcedVersion = t.reachability.version
			t.env.SendControl(p.Name, message)
		}
	}
}
