// Package catchup brings a validator that is behind to its peers' height, and serves those that are
// behind it. Downloader obtains blocks with their certificates, Snapshots obtains the whole state, and
// Server answers for both. They run beside consensus; there is no mode to enter or leave.
package catchup

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// gracePeriod is how long consensus may take to reach a peer's height before blocks are requested.
	gracePeriod = 200 * time.Millisecond
	// planInterval repeats the search for overdue requests and new sources.
	planInterval = 100 * time.Millisecond
	// BlocksPerTurn is how many downloaded blocks the driver decides before it takes other inputs.
	BlocksPerTurn    = 4
	maxRemoteSources = 64
)

// Downloader requests the blocks above the tip, and checks them.
type Downloader struct {
	env      *component.Environment
	peers    *peers.Table
	requests *blocksync.Syncer
	checker  blockChecker
	sharing  siteSharing

	behindSince monotonic.Optional // When a peer first claimed a height above the current tip.
	nextPlan    time.Duration
	// lastHeight is the last block that came from a peer. The next one needs no grace period.
	lastHeight uint64
	// remoteSources holds a peer of another site for each request that it has not answered, in time or late.
	remoteSources []string
}

// NewDownloader returns an idle downloader. rotation makes validators start with different sources.
func NewDownloader(env *component.Environment, table *peers.Table, state *ledger.Ledger, rotation int) *Downloader {
	checker := blockChecker{env: env, state: state}
	return &Downloader{env: env, peers: table, requests: blocksync.New(rotation), checker: checker}
}

// ForgetPeer drops the request to a peer that has disconnected.
func (d *Downloader) ForgetPeer(now time.Duration, name string) { d.requests.ForgetPeer(now, name) }

// TakeRemoteSources returns the peers of other sites whose blocks may still be on their way, and forgets them.
func (d *Downloader) TakeRemoteSources() []string {
	sources := d.remoteSources
	d.remoteSources = nil
	return sources
}

// HandleResponse buffers the requested blocks of response.
func (d *Downloader) HandleResponse(view component.View, sender *peers.Peer, response *wire.BlocksResponse) {
	d.env.Emit(event.BlocksReceived{Peer: sender.Name, Height: response.Height, Count: len(response.Blocks)})
	if index := slices.Index(d.remoteSources, sender.Name); index >= 0 {
		d.remoteSources = slices.Delete(d.remoteSources, index, index+1)
	}
	d.requests.HandleResponse(view.Now, view.Height, sender.Name, response)
	if response.Height == view.Height+1 && len(response.Blocks) == 0 {
		sender.RefusedHeight = response.Height
	}
	d.nextPlan = view.Now
}

// RecordDecision takes the height and the size of a new tip, whether it was downloaded or not.
func (d *Downloader) RecordDecision(height uint64, byteCount int) {
	d.requests.TipBytes = byteCount
	d.behindSince.Clear()
	d.requests.RemoveBlock(height)
}

// CheckBlocks starts to decode and verify the next downloaded blocks.
func (d *Downloader) CheckBlocks(view component.View) { d.checker.startJobs(view, d.requests) }

// TakeBlock returns the block after the tip with its verified certificate, or nil.
func (d *Downloader) TakeBlock(view component.View) *CheckedBlock {
	block := d.checker.takeBlock(view)
	if block == nil {
		return nil
	}
	d.nextPlan = view.Now
	d.env.WakeAt(view.Now)
	if block.err != nil {
		d.RejectBlock(view.Now, block, block.err)
		return nil
	}
	d.lastHeight = block.height
	d.env.Emit(event.BlockDownloaded{Height: block.height})
	return block
}

// RejectBlock discards block, and all others from its sender.
func (d *Downloader) RejectBlock(now time.Duration, block *CheckedBlock, cause error) {
	d.env.Emit(event.DownloadRejected{Peer: block.encoded.Peer, Height: block.height, Err: cause})
	d.requests.Reject(now, block.encoded.Peer)
	d.checker.checked = nil
}

// RequestBlocks sends the requests that are due. isHeld means that consensus has the whole block that is likely to
// follow the tip. isLocalOnly excludes the sources of other sites. observers are further sources above the tip.
func (d *Downloader) RequestBlocks(view component.View, isHeld, isLocalOnly bool, observers ...*peers.Peer) {
	if d.peers.GetClaimedHeight() <= view.Height && len(observers) == 0 {
		return
	}
	behindSince := d.behindSince.SetIfAbsent(view.Now)
	networkHeight := d.peers.GetNetworkHeight()
	var delay time.Duration
	if isHeld || networkHeight <= view.Height+d.env.PipelineDepth && d.lastHeight != view.Height {
		delay = gracePeriod
	}
	if !d.env.HasReached(view.Now, behindSince+delay) || !d.env.HasReached(view.Now, d.nextPlan) {
		return
	}
	d.nextPlan = view.Now + planInterval
	d.env.WakeAt(d.nextPlan)
	sources := d.selectSources(view, isHeld, isLocalOnly)
	for _, p := range observers {
		sources = append(sources, blocksync.Source{Peer: p.Name, BaseHeight: p.BaseHeight, Height: p.Height})
	}
	requests := d.requests.PlanRequests(view.Now, view.Height, sources)
	if !d.peers.IsFarBehind(view) && !d.peers.Mesh.IsOwnSiteNeeded() { // Otherwise copies would reduce the throughput.
		requests = append(requests, d.requests.PlanHedge(view.Now, view.Height, sources)...)
	}
	for _, request := range requests {
		d.env.Emit(event.BlocksRequested{
			Peer: request.Peer, Height: request.Message.Height, Count: request.Message.Count,
			Tip: view.Height, NetworkHeight: networkHeight,
		})
		d.env.SendControl(request.Peer, &request.Message)
		if p := d.peers.FindPeer(request.Peer); p != nil && d.peers.Mesh.IsRemote(p) {
			d.remoteSources = recent.Append(d.remoteSources, p.Name, maxRemoteSources)
		}
	}
}

func (d *Downloader) selectSources(view component.View, isHeld, isLocalOnly bool) []blocksync.Source {
	sources := listSources(view, d.peers)
	if networkHeight := d.peers.GetNetworkHeight(); networkHeight > view.Height && !d.peers.IsFarBehind(view) {
		for index := range sources { // Otherwise those that claim the most would all be asked first.
			sources[index].Height = min(sources[index].Height, networkHeight)
		}
	}
	d.requests.LinkRequestCount = 0
	switch {
	case isLocalOnly:
		d.sharing = siteSharing{} // The leader gets no blocks either, and its followers would all leave it.
		return slices.DeleteFunc(sources, func(source blocksync.Source) bool {
			return d.peers.Mesh.IsRemote(d.peers.FindPeer(source.Peer))
		})
	case d.peers.Mesh.IsOwnSiteNeeded() && view.Self != component.NoValidator:
		d.requests.LinkRequestCount = sourcesPerLink * (len(view.Epoch.Sites) - 1)
		d.sharing.preferOwnSite(view, d.peers, nil) // It tells the neighbors of each new height.
		return selectInNeededSite(d.env, view, d.peers, sources, isHeld)
	case view.Now < view.ProgressAt+leaderRoundTrips*d.peers.Mesh.GetNeededRoundTrip():
		// A needed site is ahead only by the votes that it has had first, and a block from it would delay them.
		sources = slices.DeleteFunc(sources, func(source blocksync.Source) bool {
			return d.peers.Mesh.IsAcrossNeededLink(d.peers.FindPeer(source.Peer))
		})
	}
	return d.sharing.preferOwnSite(view, d.peers, sources)
}

func listSources(view component.View, table *peers.Table) (sources []blocksync.Source) {
	for _, p := range table.ListPeers() {
		roundTrip := min(table.GetRoundTrip(view, p), 2*peers.SlowRoundTrip)
		sources = append(sources, blocksync.Source{
			Peer: p.Name, BaseHeight: p.BaseHeight, Height: p.Height, RoundTrip: roundTrip,
			IsSlow: roundTrip >= peers.SlowRoundTrip && !table.IsFarBehind(view), // Far behind, a site shares its download.
		})
	}
	return sources
}
