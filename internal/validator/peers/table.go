// Package peers owns what a validator knows of the others: their connections and claims, the round
// trips to them, their rate limits, and whether they take part in consensus.
package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// farBehindHeights is the lag, beyond the heights in flight, from which a validator is not ready.
	farBehindHeights = 12
	// MaxRoundTrip caps a measured round trip in timeouts; a slower link counts as failed.
	MaxRoundTrip = 400 * time.Millisecond
)

// Peer is a connected peer. Its heights, IsStopping and ClockOffset rest on its own claims.
type Peer struct {
	Name        string
	Height      uint64
	BaseHeight  uint64
	FenceHeight uint64
	IsStopping  bool
	// RefusedHeight is the last height after the local tip for which it has answered a request with no block.
	RefusedHeight uint64
	// Protocol is its peer protocol.
	Protocol uint32
	// StopReservedUntil is the end of the period in which its operator may stop it.
	StopReservedUntil time.Duration
	// StopAcknowledgement is its latest one. Its ID is 0 unless it answers a reservation of this validator.
	StopAcknowledgement wire.StopAcknowledgement
	// announcedVersion is the last reachability.version that was announced to it.
	announcedVersion uint64
	// ClockOffset is the peer's clock minus the local clock, from the last probe.
	ClockOffset time.Duration

	*RateLimits
	liveness
	lag                     lagReport
	declaration             declaration
	nextBandwidthResponseAt time.Duration
	index                   int // In the epoch after the tip, or component.NoValidator.
}

// GetHeardAt returns when the last frame of p arrived.
func (p *Peer) GetHeardAt() time.Duration { return p.heardAt }

// NewDetachedPeer returns a peer with its own rate limits that belongs to no Table, and so has no part in consensus.
func NewDetachedPeer(env *component.Environment, name string) *Peer {
	return &Peer{Name: name, RateLimits: &RateLimits{env: env, peerName: name}, index: component.NoValidator}
}

// BlockLog tells which blocks this validator can serve.
type BlockLog interface {
	GetRange() (base, height uint64)
}

// Table holds the connected peers.
type Table struct {
	detector
	// Mesh is usable after the first UpdateRelays.
	Mesh *Mesh

	byName     map[string]*Peer
	sorted     []*Peer                    // The values of byName, sorted by name.
	rateLimits map[string]*RateLimits     // They outlast connections.
	crashTimes map[string][]time.Duration // When the latest connections of each peer ended unannounced.
	// Participation tracks who votes and proposes.
	Participation *Participation
	// Lags tracks who is slow.
	Lags *LagTracker
	// SlowLinks tracks whose links do not carry the chain.
	SlowLinks *SlowLinks
	// Throttle keeps consensus off slow links.
	Throttle *Throttle
	// HasOnlyLocalPeers is set on an observer, which measures no round trips.
	HasOnlyLocalPeers bool
	// OwnStopReservedUntil is this validator's Peer.StopReservedUntil.
	OwnStopReservedUntil time.Duration
	// OwnStopReservationID identifies this validator's latest reservation. The first is 1.
	OwnStopReservationID uint32

	claimedHeight, networkHeight uint64
	heightProof                  heightProof
	reachability                 reachability
	isAnyWaiting                 bool
	networkRoundTrip             time.Duration
	announcedFence               uint64
}

// NewTable returns a table without peers.
func NewTable(env *component.Environment, blockLog BlockLog) *Table {
	t := &Table{byName: map[string]*Peer{}, rateLimits: map[string]*RateLimits{}}
	t.crashTimes = map[string][]time.Duration{}
	t.detector = detector{Mesh: Mesh{env: env}, blockLog: blockLog}
	t.Participation = &Participation{table: t}
	t.Throttle = &Throttle{table: t, failedAt: map[string]time.Duration{}}
	t.SlowLinks = &SlowLinks{table: t, declaredAt: map[string]time.Duration{}}
	t.Mesh = &t.detector.Mesh
	t.Lags = &LagTracker{mesh: t.Mesh}
	return t
}

// AddPeer records a new connection to a peer that is not in the table.
func (t *Table) AddPeer(view component.View, name string) *Peer {
	t.rateLimits[name] = cmp.Or(t.rateLimits[name], &RateLimits{env: t.env, peerName: name})
	p := &Peer{Name: name, FenceHeight: component.InfiniteFence, RateLimits: t.rateLimits[name]}
	index, _ := slices.BinarySearchFunc(t.sorted, name, func(p *Peer, name string) int {
		return cmp.Compare(p.Name, name)
	})
	t.byName[name], t.sorted = p, slices.Insert(t.sorted, index, p)
	t.addPeer(p)
	t.SendProbe(view, name)
	return p
}

// RemovePeer records a lost connection.
func (t *Table) RemovePeer(p *Peer) {
	delete(t.byName, p.Name)
	t.sorted = slices.DeleteFunc(t.sorted, func(other *Peer) bool { return other == p })
	if p.index != component.NoValidator {
		t.members[p.index] = nil
		p.index = component.NoValidator
	}
	t.recordChange()
}

// FindPeer returns the connected peer with name, or nil.
func (t *Table) FindPeer(name string) *Peer { return t.byName[name] }

// ListPeers returns the connected peers, sorted by name. The caller must not change the slice.
func (t *Table) ListPeers() []*Peer { return t.sorted }

// RecordFrame takes a frame from sender, with the height in its header.
func (t *Table) RecordFrame(view component.View, sender *Peer, height uint64) {
	sender.Height = height
	t.claimedHeight = max(t.claimedHeight, height)
	t.recordFrame(view, sender)
}

// RunTick recomputes what depends on all peers.
func (t *Table) RunTick(view component.View) {
	t.runTick(view)
	t.probeFutureMembers(view)
	t.RefreshClaims(view)
	t.SlowLinks.RunTick(view)
	t.networkRoundTrip = min(t.Links.computeDiameter(), MaxRoundTrip)
}

// SendProbe tells one peer this validator's state.
func (t *Table) SendProbe(view component.View, name string) {
	state := t.buildProbe(view)
	t.env.SendControl(name, &state)
}

// AnnounceChanges calls AnnounceState if the fence has changed, unless both are behind the tip.
func (t *Table) AnnounceChanges(view component.View) {
	if max(view.Fence, view.Height) != max(t.announcedFence, view.Height) {
		t.AnnounceState(view)
	}
}

// AnnounceState tells all peers this validator's fence and blocks, and whether it is stopping.
func (t *Table) AnnounceState(view component.View) {
	t.announcedFence = view.Fence
	for _, p := range t.sorted {
		t.SendProbe(view, p.Name)
	}
	t.RefreshClaims(view)
}

// HandleProbe records and answers a probe. It reports whether sender has started or stopped waiting
// for blocks, as IsAnyWaiting defines it.
func (t *Table) HandleProbe(view component.View, sender *Peer, probe *wire.Probe) (hasChanged bool) {
	wasWaiting := t.isWaiting(view, sender.IsStopping, sender.FenceHeight)
	sender.BaseHeight, sender.FenceHeight, sender.IsStopping = probe.BaseHeight, probe.FenceHeight, probe.IsStopping
	if sender.index != component.NoValidator {
		t.recordRoundTrips(view, sender, probe)
	}
	if probe.RequestID != 0 {
		reply := t.buildProbe(view)
		reply.ReplyID = probe.RequestID
		t.env.SendControl(sender.Name, &reply)
		t.SlowLinks.sendDeclaration(sender)
	}
	if hasChanged = t.isWaiting(view, sender.IsStopping, sender.FenceHeight) != wasWaiting; hasChanged {
		t.RefreshClaims(view)
	}
	return hasChanged
}

func (t *Table) recordRoundTrips(view component.View, sender *Peer, probe *wire.Probe) {
	if site := view.Epoch.GetSiteIndex(sender.index); site != t.site &&
		len(probe.RoundTrips) == len(view.Epoch.Sites) {
		t.handleRoundTripReport(sender, site, probe.RoundTrips)
	}
	if probe.ReplyID == 0 {
		return
	}
	// The offset's error is up to half the round trip, so a pause at either end would look like a wrong clock.
	roundTrip := t.handleAnswer(view, sender, probe.ReplyID)
	if roundTrip > 0 && roundTrip < SlowRoundTrip {
		sender.ClockOffset = time.UnixMilli(probe.ClockMs).Sub(t.env.Clock.GetWallTime().Add(-roundTrip / 2))
	}
}

func (t *Table) isWaiting(view component.View, isStopping bool, fence uint64) bool {
	return isStopping || fence > view.Height && fence <= view.Height+2*t.env.PipelineDepth+2
}

// RefreshClaims recomputes the heights that the peers claim. An observer calls it in place of Advance and RunTick.
func (t *Table) RefreshClaims(view component.View) {
	t.claimedHeight, t.networkHeight = 0, 0
	t.isAnyWaiting = t.isWaiting(view, view.IsStopping, view.Fence)
	var stake uint64
	compareHeights := func(a, b *Peer) int { return cmp.Compare(b.Height, a.Height) }
	for _, p := range slices.SortedStableFunc(slices.Values(t.sorted), compareHeights) {
		t.claimedHeight = max(t.claimedHeight, p.Height)
		t.isAnyWaiting = t.isAnyWaiting || t.isWaiting(view, p.IsStopping, p.FenceHeight)
		if index, isMember := view.Epoch.FindValidator(p.Name); isMember && t.networkHeight == 0 {
			if stake += view.Epoch.Validators[index].Stake; view.Epoch.ExceedsOneThird(stake) {
				t.networkHeight = p.Height
			}
		}
	}
	t.networkHeight = max(t.networkHeight, t.heightProof.getHeight(view, t.env.PipelineDepth))
}

// GetClaimedHeight returns the highest height that a connected peer claims. It is not verified.
func (t *Table) GetClaimedHeight() uint64 { return t.claimedHeight }

// GetNetworkHeight returns the highest height that more than one third of stake claims, or has proved by its votes.
func (t *Table) GetNetworkHeight() uint64 { return t.networkHeight }

// IsAnyWaiting reports whether a validator needs a few more blocks to start or stop signing.
func (t *Table) IsAnyWaiting() bool { return t.isAnyWaiting }

// IsFarBehind reports whether only catch-up can bring this validator to the network's height.
func (t *Table) IsFarBehind(view component.View) bool {
	return t.networkHeight > view.Height+t.env.PipelineDepth+farBehindHeights
}

// CanPeersCommit reports whether the peers that sign at the height after the tip form a quorum.
func (t *Table) CanPeersCommit(view component.View) bool {
	return t.CanPeersCommitAt(view.Epoch, view.Height+1)
}

// CanPeersCommitAt reports whether the peers that sign in round 0 of height form a quorum of epoch.
func (t *Table) CanPeersCommitAt(epoch *chain.Epoch, height uint64) bool {
	return epoch.IsQuorum(t.SumStake(epoch, func(p *Peer) bool { return p.FenceHeight <= max(height-1, p.Height) }))
}

// SumStake returns the stake in epoch of the connected peers that match.
func (t *Table) SumStake(epoch *chain.Epoch, matches func(*Peer) bool) (stake uint64) {
	for _, validator := range epoch.Validators {
		if p := t.byName[validator.Name]; p != nil && matches(p) {
			stake += validator.Stake
		}
	}
	return stake
}

// GetRoundTrip returns the measured round trip to the site of p. Until the first measurement it assumes
// that only the local site is near.
func (t *Table) GetRoundTrip(view component.View, p *Peer) time.Duration {
	index, isMember := view.Epoch.FindValidator(p.Name)
	if !isMember {
		return MaxRoundTrip
	}
	site := view.Epoch.GetSiteIndex(index)
	if t.HasOnlyLocalPeers || view.Self != component.NoValidator && site == view.Epoch.GetSiteIndex(view.Self) {
		return t.Links.GetRoundTrip(site)
	}
	return cmp.Or(t.Links.GetRoundTrip(site), MaxRoundTrip)
}

// GetLongestRoundTrip returns the longest direct round trip from this site to one that is not slow.
func (t *Table) GetLongestRoundTrip() time.Duration {
	return min(cmp.Or(findLongestHealthy(t.Links.ListRoundTrips()), MaxRoundTrip), MaxRoundTrip)
}

// GetNetworkRoundTrip returns the longest round trip between any two sites that are not slow.
func (t *Table) GetNetworkRoundTrip() time.Duration { return t.networkRoundTrip }

// UpdateRelays keeps relay work away from the validators that are excluded, stopping, not voting, rate-limited or slow.
func (t *Table) UpdateRelays(view component.View, excluded chain.Bitmap) {
	unavailable := slices.Clone(excluded)
	if t.epoch != view.Epoch {
		t.setEpoch(view, t.byName)
	}
	slow := t.Lags.updateSlow(view.Now)
	for index, p := range t.members {
		// A validator that is not connected now is avoided too, since it will be behind when it returns.
		isPoorRelay := p == nil || p.IsStopping || t.Participation.HasStoppedVoting(view, index) ||
			p.isIgnoredAsRelay(view.Now)
		if index == view.Self {
			isPoorRelay = view.IsStopping || view.Fence > view.Height ||
				t.networkHeight > view.Height+t.env.PipelineDepth
		}
		if isPoorRelay {
			unavailable.Set(index)
		}
	}
	t.unavailable = unavailable
	avoided := slices.Clone(unavailable)
	for index := range slow.IterateIndexes() {
		avoided.Set(index)
	}
	if !slices.Equal(t.avoided, avoided) || !slices.Equal(t.slow, slow) {
		t.avoided = avoided
		t.slow = slow
		t.revision++
	}
}

// CompareSources orders peers by how soon they should answer a request for batches.
func (t *Table) CompareSources(view component.View, a, b *Peer) int {
	if a.HasRecentTimeout(view.Now) && b.HasRecentTimeout(view.Now) { // They take turns, since some may be honest.
		return cmp.Compare(a.unansweredUntil, b.unansweredUntil)
	}
	estimateDelay := func(p *Peer) time.Duration {
		if p.HasRecentTimeout(view.Now) || p.hasFailedProbe {
			return t.GetRoundTrip(view, p) + MaxRoundTrip
		}
		return t.GetRoundTrip(view, p) + p.lag.getDeclared(view.Now)
	}
	return cmp.Compare(estimateDelay(a), estimateDelay(b))
}
