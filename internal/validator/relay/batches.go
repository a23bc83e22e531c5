package relay

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// defaultBundleInterval is the default, and the least, Options.BundleInterval.
const defaultBundleInterval = 10 * time.Millisecond

// backupTurnCount turns share a bundle of second copies. Those matter only after a loss, and cost as much as the first.
const backupTurnCount = 2

var bundleTurnCounts = [...]int{pathFastest: 1, pathDirect: backupTurnCount}

// backupBytesPerSecond of one origin's large batches get a second copy. Two copies of a payroll for each site would
// fill the origin's interface, and delay its votes and proposals. Reports and pulls cover the rest.
const backupBytesPerSecond = 2 << 20

// bundle is the batches that a collector holds for one path.
type bundle struct {
	batches   []*chain.Batch
	byteCount int
	deadline  time.Duration
}

type collectorState struct {
	bundles [pathStriped]bundle
	// handedBytes counts the bytes of this validator's own batches in the bundle interval handedTurn.
	handedTurn   uint64
	handedBytes  int
	isHighLoad   bool
	backupBudget component.Budget
}

// SendBatches sends this validator's batches to everyone.
func (r *Router) SendBatches(broadcast component.Broadcast) {
	r.collector.isHighLoad = broadcast.IsHighLoad
	if len(broadcast.Accepted) > 0 {
		r.sendAccepted(broadcast.Accepted)
	}
	for _, path := range r.listBatchPaths() {
		r.broadcastOnPath(path, broadcast.Repeated)
	}
}

// listBatchPaths returns the paths of this validator's large batches. Under high load a second copy costs more CPU time
// than its backups save. See journal/decisions/consensus/backup-carriers.md.
func (r *Router) listBatchPaths() []uint8 {
	if r.collector.isHighLoad {
		return stripedPaths[:1]
	}
	return stripedPaths[:r.batchPathCount]
}

// DistributePulled sends batches that this validator has had to pull to the local site, which probably lacks them too.
// A site thus holds what its hubs report. A carrier that has distributed them already ignores the request.
func (r *Router) DistributePulled(batches []*chain.Batch) {
	if len(batches) == 0 {
		return
	}
	for _, path := range stripedPaths {
		r.sendToCarriers(r.site, wire.Relayed{Hop: wire.HopDistribute, Path: path}, batches)
	}
}

// sendAccepted broadcasts batches that this validator has accepted. Small ones go to one collector for each path.
// The site's validators take turns at that, so consecutive bundles use different connections and a lost packet delays
// one. Beyond StripedBytes in a turn, each batch's ID chooses its collector.
func (r *Router) sendAccepted(batches []*chain.Batch) {
	state := &r.collector
	turn := uint64(r.env.Clock.GetWallTime().UnixNano() / int64(r.bundleInterval))
	if turn != state.handedTurn {
		state.handedTurn = turn
		state.handedBytes = 0
	}
	var bundled, striped []*chain.Batch
	for _, batch := range batches {
		if state.handedBytes += len(batch.Encoded); state.handedBytes < component.StripedBytes {
			bundled = append(bundled, batch)
		} else {
			striped = append(striped, batch)
		}
	}
	for index, stripedPath := range r.listBatchPaths() {
		path := uint8(index)
		r.sendGrouped(wire.Relayed{Hop: wire.HopCollect, Path: path}, bundled, func(*chain.Batch) int {
			return r.chooseCollector(turn, path)
		})
		r.sendStriped(stripedPath, striped)
	}
}

func (r *Router) sendStriped(path uint8, batches []*chain.Batch) {
	state := &r.collector
	var collected []*chain.Batch
	for index, batch := range batches {
		switch {
		case path == pathBackup &&
			!state.backupBudget.TryCharge(r.env.Clock.GetMonotonic(), len(batch.Encoded), backupBytesPerSecond):
		case len(batch.Encoded) >= component.BulkBytes && !state.isHighLoad:
			// The origin's own bulk connections keep their congestion windows. Under high load the collectors' do too,
			// and a busy origin could not send a copy to every site.
			r.broadcastOnPath(path, batches[index:index+1])
		default:
			collected = append(collected, batch)
		}
	}
	r.sendGrouped(wire.Relayed{Hop: wire.HopCollect, Path: path}, collected, func(batch *chain.Batch) int {
		return r.chooseByID(r.site, batch, path)
	})
}

// chooseCollector returns the collector of path in turn. The two paths have different ones.
func (r *Router) chooseCollector(turn uint64, path uint8) int {
	first := r.chooseRelay(r.site, turn, pathFastest)
	if path == pathFastest {
		return first
	}
	seed := turn - turn%backupTurnCount + uint64(max(len(r.epoch.GetSiteMembers(r.site))/2, backupTurnCount))
	return r.mesh.ChooseMember(r.site, seed, first, r.mesh.IsPreferred)
}

func (r *Router) collectBatches(path uint8, batches []*chain.Batch) {
	if path >= pathStriped {
		if sumBatchBytes(batches) >= component.StripedBytes {
			r.broadcastOnPath(path, batches)
			return
		}
		path = uint8(slices.Index(stripedPaths[:], path)) // A busy origin's small batches share frames too.
	}
	collected, interval := &r.collector.bundles[path], time.Duration(bundleTurnCounts[path])*r.bundleInterval
	if len(collected.batches) == 0 {
		// The offset lets a batch that was sent at the end of the turn join that turn's bundle.
		elapsed := time.Duration(r.env.Clock.GetWallTime().Add(-r.bundleInterval/10).UnixNano()) % interval
		collected.deadline = r.env.Clock.GetMonotonic() + interval - elapsed
	}
	for _, batch := range batches {
		collected.batches = append(collected.batches, batch)
		collected.byteCount += len(batch.Encoded)
	}
}

func sumBatchBytes(batches []*chain.Batch) (byteCount int) {
	for _, batch := range batches {
		byteCount += len(batch.Encoded)
	}
	return byteCount
}

// flushBundles sends the bundles that are due at now. Large ones would overload one carrier.
func (r *Router) flushBundles(now time.Duration) {
	for path, collected := range r.collector.bundles {
		if len(collected.batches) == 0 || !r.env.HasReached(now, collected.deadline) {
			continue
		}
		r.collector.bundles[path] = bundle{}
		if r.collector.isHighLoad || collected.byteCount >= bundleTurnCounts[path]*component.StripedBytes {
			r.broadcastOnPath(stripedPaths[path], collected.batches)
		} else {
			r.broadcastOnPath(uint8(path), collected.batches)
		}
	}
}

func (r *Router) broadcastOnPath(path uint8, batches []*chain.Batch) {
	if len(batches) == 0 {
		return
	}
	// One copy leaves a slow site. It then reaches all other sites at about the same time, so no proposer names a batch
	// that the others cannot have.
	switch site, handover := r.mesh.Links.FindHandoverSite(), (wire.Relayed{Hop: wire.HopHandover, Path: path}); {
	case r.mesh.IsOwnSiteNeeded():
		handOverSingly(r, handover, batches)
	case site >= 0 && !isSecondPath(path):
		r.sendToCarriers(site, handover, batches)
	}
	r.sendToOtherSites(wire.Relayed{Path: path}, batches)
	r.sendToCarriers(r.site, wire.Relayed{Hop: wire.HopDistribute, Path: path, OriginSite: uint8(r.site)}, batches)
}

// handOverSingly sends batches out of a site that the quorum needs. The pacer joins small messages, and hurries only
// large ones. A small batch gets a second copy on another link, since a loss would delay it by seconds.
func handOverSingly(r *Router, request wire.Relayed, batches []*chain.Batch) {
	for _, batch := range batches {
		if !isSecondPath(request.Path) || len(batch.Encoded) <= component.StripedBytes/2 {
			r.sendBatchRequest(request, []*chain.Batch{batch}, func() int {
				return r.chooseHandoverReceiver(batch, request.Path)
			})
		}
	}
}

// sendToOtherSites sends batches from the local site along the route of the path of request.
func (r *Router) sendToOtherSites(request wire.Relayed, batches []*chain.Batch) {
	request.Hop = wire.HopCross
	request.OriginSite = uint8(r.site)
	// If the site of a handover finds all its links slow too, the machines are overloaded or there is no better way.
	includeSlow := request.IsHandedOver && r.mesh.Links.FindHandoverSite() >= 0
	request.Route = r.adaptRoute(r.mesh.Links.BuildRoute(request.Path == pathFastest, includeSlow), false)
	for site, parent := range request.Route {
		if int(parent) == r.site {
			r.sendToCarriers(site, request, batches)
		}
	}
}

// sendBatchRequest sends request for batches to the validator that choose returns.
func (r *Router) sendBatchRequest(request wire.Relayed, batches []*chain.Batch, choose func() int) {
	content := wire.NewBatches(batches)
	request.Content = content
	r.sendToRelay(recentSend{request: &request, batches: batches, batchBytes: content.CountBytes(), choose: choose})
}
