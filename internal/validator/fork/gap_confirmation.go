package fork

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// hashRequestInterval separates the requests to one peer for the block below a gap.
const hashRequestInterval = time.Second

// gapConfirmations records which gaps have been compared with the peers since the process started. Clients get no block
// below any other gap, since it may be of an abandoned branch.
type gapConfirmations struct {
	confirmed []store.Gap
	// pending is the gap under comparison, or zero. compatiblePeers have the same block below it, or none.
	pending         store.Gap
	compatiblePeers map[string]bool
	nextRequest     time.Duration
}

// findUnconfirmedGap returns the highest gap that is not confirmed. Backfill shrinks a gap without changing its branch.
func (d *Detector) findUnconfirmedGap() (unconfirmed store.Gap, exists bool) {
	for _, gap := range slices.Backward(d.blockLog.ListGaps()) {
		if !slices.ContainsFunc(d.gapConfirmations.confirmed, func(g store.Gap) bool { return g.Contains(gap.First) }) {
			return gap, true
		}
	}
	return store.Gap{}, false
}

// GetUnconfirmedHeight returns the height through which the stored blocks may be of another branch, or 0.
func (d *Detector) GetUnconfirmedHeight() uint64 {
	if gap, exists := d.findUnconfirmedGap(); exists {
		return gap.First - 1
	}
	return 0
}

// confirmGaps ends the comparison of the pending gap if enough peers are compatible, and sends the requests that are due.
func (d *Detector) confirmGaps(view component.View, connected []*peers.Peer) {
	c := &d.gapConfirmations
	gap, exists := d.findUnconfirmedGap()
	if !exists {
		return
	}
	if !c.pending.Contains(gap.First) {
		*c = gapConfirmations{confirmed: c.confirmed, pending: gap, compatiblePeers: map[string]bool{}}
	}
	if c.hasEnoughCompatibleStake(view, connected) {
		base, _ := d.blockLog.GetRange()
		c.confirmed = append(slices.DeleteFunc(c.confirmed, func(g store.Gap) bool { return g.Last < base }), c.pending)
		return
	}
	if view.Now < c.nextRequest {
		return
	}
	for _, peer := range connected {
		if peer.Protocol < wire.BlockHashPeerProtocol { // Only ProbeGaps compares blocks with an earlier release.
			c.compatiblePeers[peer.Name] = true
		} else if !c.compatiblePeers[peer.Name] {
			c.nextRequest = view.Now + hashRequestInterval
			d.env.SendControl(peer.Name, &wire.BlockHashRequest{Height: c.pending.First - 1})
		}
	}
}

// hasEnoughCompatibleStake reports whether the compatible peers have more than one third of stake, or the others have
// at most one third. An observer needs half of its connected validators.
func (c *gapConfirmations) hasEnoughCompatibleStake(view component.View, connected []*peers.Peer) bool {
	if view.Self == component.NoValidator {
		return len(c.compatiblePeers) > 0 && 2*len(c.compatiblePeers) >= len(connected)
	}
	var compatibleStake, otherStake uint64
	for index, validator := range view.Epoch.Validators {
		if c.compatiblePeers[validator.Name] {
			compatibleStake += validator.Stake
		} else if index != view.Self {
			otherStake += validator.Stake
		}
	}
	return view.Epoch.ExceedsOneThird(compatibleStake) || !view.Epoch.ExceedsOneThird(otherStake)
}

// HandleBlockHashRequest answers within the sender's rate limit. It reads the block log off the validator's thread.
func (d *Detector) HandleBlockHashRequest(view component.View, sender *peers.Peer, request *wire.BlockHashRequest) {
	if request.Height > view.AppliedHeight || !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	d.env.RunAsync(func() func(component.View) {
		response := &wire.BlockHashResponse{Height: request.Height}
		if certificate, err := d.blockLog.ReadCertificate(request.Height); err == nil {
			response.BlockHash = certificate.BlockHash
		}
		return func(component.View) { d.env.SendControl(sender.Name, response) }
	})
}

// HandleBlockHashResponse records sender as compatible unless it has another block below the pending gap. ProbeGaps
// obtains the evidence of such a block.
func (d *Detector) HandleBlockHashResponse(view component.View, sender *peers.Peer, response *wire.BlockHashResponse) {
	c := d.gapConfirmations // The copy keeps a late completion from counting for a later gap.
	if c.compatiblePeers == nil || response.Height != c.pending.First-1 || c.compatiblePeers[sender.Name] ||
		!sender.TryServe(view.Now, readCostBytes) {
		return
	}
	d.env.RunAsync(func() func(component.View) {
		certificate, err := d.blockLog.ReadCertificate(response.Height)
		if err == nil && !response.BlockHash.IsZero() && certificate.BlockHash != response.BlockHash {
			return nil
		}
		return func(component.View) { c.compatiblePeers[sender.Name] = true }
	})
}
