package fork

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// An earlier release knows no resolutions, and only evidence stops it. Evidence also stops one on the kept branch, so it
// is sent only to a peer that has shown a block of another branch. If all blocks of the peer are above the local tip, the
// header of its snapshot is the only one that it is certain to have. A false header stops only its sender.

// snapshotCheck is the progress of CheckEarlierReleases on one connection.
type snapshotCheck struct {
	nextCheck   time.Duration
	isRequested bool
	isAnswered  bool
	// header is nil unless the answer has a decodable manifest.
	header *chain.Header
}

// CheckEarlierReleases sends the evidence of the latest resolved fork to each of connected that runs an earlier release,
// shares no height with this validator, and has a snapshot that conflicts with the tip. The validator must be ready.
func (d *Detector) CheckEarlierReleases(view component.View, connected []*peers.Peer) {
	if len(d.resolutions) == 0 {
		return
	}
	forkHeight := d.resolutions[len(d.resolutions)-1].Height
	for _, peer := range connected {
		state := d.getPeerState(peer.Name)
		check := &state.snapshotCheck
		if state.acceptsResolutions || !acceptsForkMessages(view, peer) || peer.BaseHeight <= view.Height+1 ||
			view.Now < check.nextCheck {
			continue
		}
		check.nextCheck = view.Now + broadcastInterval
		if !check.isAnswered {
			check.isRequested = true
			d.env.SendControl(peer.Name, &wire.SnapshotRequest{MinHeight: view.Height + 1, EpochNumber: view.Epoch.Number})
		} else if check.header != nil && conflictsWithTip(view, check.header) {
			if evidence := readResolvedEvidence(d.fs, forkHeight); evidence != nil {
				d.env.SendControl(peer.Name, evidence)
			}
		}
	}
}

// HandleSnapshotOffer records the answer to the request of CheckEarlierReleases. It decodes one offer per connection.
func (d *Detector) HandleSnapshotOffer(sender *peers.Peer, offer *wire.SnapshotOffer) {
	check := &d.getPeerState(sender.Name).snapshotCheck
	if !check.isRequested || check.isAnswered {
		return
	}
	check.isAnswered = true
	if manifest, err := codec.Decode(offer.Manifest, ledger.ReadStateManifest); err == nil {
		check.header = manifest.GetHeader()
	}
}
