package fork

import (
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A validator that lacks a resolution of release 0.3.0 may have installed a snapshot of the abandoned branch. It cannot
// adopt a peer's resolution, which may be false. But a peer that announces one does not confirm the local chain, unless
// that chain has the kept block. A faulty peer thus achieves only what it would by disconnecting.

// announcedResolutions outlasts the connections, since a peer's absence does not refute it.
type announcedResolutions struct {
	byPeer map[string][]wire.Resolution
	// localHashes holds the blocks of the local chain at the announced heights, as far as they have been read.
	localHashes map[uint64]chain.Hash
	isReading   bool
	isReported  bool
}

// HandleResolutions replaces the earlier announcement of sender.
func (d *Detector) HandleResolutions(sender *peers.Peer, message *wire.Resolutions) {
	if d.announced.byPeer == nil {
		d.announced.byPeer = map[string][]wire.Resolution{}
	}
	d.announced.byPeer[sender.Name] = slices.DeleteFunc(slices.Clone(message.List), func(r wire.Resolution) bool {
		return slices.Contains(d.resolutions, r)
	})
}

// mayBeAbandoned is false from protocol 5 on, of which release 0.3.0 cannot have certified a block.
func (d *Detector) mayBeAbandoned(view component.View) bool {
	return len(d.announced.byPeer) > 0 && view.AppliedHeight > 0 &&
		!view.Epochs.GetAt(view.AppliedHeight).Parameters.GetProtocol().HasMountainRange
}

// disputesBranch reports whether the peer with name has announced a kept block that the tip may not descend from.
func (d *Detector) disputesBranch(view component.View, name string) bool {
	return slices.ContainsFunc(d.announced.byPeer[name], func(r wire.Resolution) bool {
		isAbove := func(gap blocklog.Gap) bool { return gap.Last > r.Height }
		return r.Height <= view.AppliedHeight &&
			(d.announced.localHashes[r.Height] != r.BlockHash || slices.ContainsFunc(d.blockLog.ListGaps(), isAbove))
	})
}

// IsBranchDisputed reports whether a validator disputes the local chain, and the connected others lack a quorum.
func (d *Detector) IsBranchDisputed(view component.View, table *peers.Table) bool {
	if !d.mayBeAbandoned(view) || !slices.ContainsFunc(view.Epoch.Validators, func(validator chain.Validator) bool {
		return d.disputesBranch(view, validator.Name)
	}) {
		return false
	}
	stake := table.SumStake(view.Epoch, func(p *peers.Peer) bool {
		hasSentProbe := p.BaseHeight > 0 // Its announcement precedes that.
		return hasSentProbe && !d.disputesBranch(view, p.Name)
	})
	if view.Self != component.NoValidator {
		stake += view.Epoch.Validators[view.Self].Stake
	}
	return !view.Epoch.IsQuorum(stake)
}

// CheckAnnouncedResolutions reads the local blocks at the announced heights, off the validator's thread. It runs once
// per tick.
func (d *Detector) CheckAnnouncedResolutions(view component.View, table *peers.Table) {
	a := &d.announced
	if a.isReading || !d.mayBeAbandoned(view) {
		return
	}
	hashes := map[uint64]chain.Hash{}
	for _, resolutions := range a.byPeer {
		for _, r := range resolutions {
			hashes[r.Height] = a.localHashes[r.Height]
		}
	}
	a.isReading = true
	d.env.RunAsync(func() func(component.View) {
		for _, height := range slices.Sorted(maps.Keys(hashes)) {
			if hashes[height].IsZero() && height <= view.AppliedHeight {
				hashes[height] = d.readBlockHash(height)
			}
		}
		return func(view component.View) {
			a.isReading = false
			a.localHashes = hashes
			if !a.isReported && d.IsBranchDisputed(view, table) {
				a.isReported = true
				d.env.Emit(event.BranchDisputed{})
			}
		}
	})
}
