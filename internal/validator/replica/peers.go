package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// farBehindHeights is the lag, beyond the heights in flight, from which a validator is not ready.
	farBehindHeights = 12
	// maxRoundTrip caps a measured round trip in timeouts; a slower link counts as failed.
	maxRoundTrip   = 400 * time.Millisecond
	localRoundTrip = 10 * time.Millisecond
)

// peer is a connected peer. Everything in it is the peer's own claim.
type peer struct {
	name        string
	height      uint64
	hasHeight   bool
	baseHeight  uint64
	fenceHeight uint64
	isStopping  bool
	clockOffset time.Duration

	deferredBytes int
	*allowance
}

type peerTable struct {
	byName     map[string]*peer
	sorted     []*peer // The values of byName, sorted by name.
	allowances map[string]*allowance
	// epochs is the last argument of Environment.OnEpochs.
	epochs []*chain.Epoch
	// claimedHeight is the highest height that a connected peer claims. It is not verified.
	claimedHeight uint64
	// networkHeight is the highest height that more than one third of stake claims.
	networkHeight uint64
	// isAnyWaiting means that a validator needs a few more blocks to start or stop signing.
	isAnyWaiting bool
}

// HandlePeerUp records a new connection.
func (r *Replica) HandlePeerUp(name string) {
	r.HandlePeerDown(name)
	r.peers.allowances[name] = cmp.Or(r.peers.allowances[name], new(allowance))
	p := &peer{name: name, fenceHeight: infiniteFence, allowance: r.peers.allowances[name]}
	index, _ := slices.BinarySearchFunc(r.peers.sorted, name, func(p *peer, name string) int { return cmp.Compare(p.name, name) })
	r.peers.byName[name], r.peers.sorted = p, slices.Insert(r.peers.sorted, index, p)
	r.router.SetConnected(name, true)
	r.router.SendProbe(name, r.buildProbe())
	r.requestRejoinAnswer(p)
}

// HandlePeerDown records a lost connection.
func (r *Replica) HandlePeerDown(name string) {
	p := r.peers.byName[name]
	if p == nil {
		return
	}
	delete(r.peers.byName, name)
	r.peers.sorted = slices.DeleteFunc(r.peers.sorted, func(other *peer) bool { return other == p })
	// The peer's deferred messages go too, or reconnecting would renew its allowance.
	r.deferred = slices.DeleteFunc(r.deferred, func(deferred deferredMessage) bool { return deferred.sender.peer == p })
	r.router.SetConnected(name, false)
	r.syncer.ForgetPeer(r.env.Clock.GetMonotonic(), name)
}

func (r *Replica) sendControl(peerName string, message wire.Message) {
	r.outbox.Send(peerName, relay.ClassControl, message)
}

func (r *Replica) buildProbe() wire.Probe {
	baseHeight, _ := r.store.GetRange()
	return wire.Probe{ClockMs: r.getWallMs(), BaseHeight: baseHeight, FenceHeight: r.getFence(), IsStopping: r.stopDeadline != 0}
}

func (r *Replica) sendProbeToAll() {
	probe := r.buildProbe()
	for _, p := range r.peers.sorted {
		r.router.SendProbe(p.name, probe)
	}
}

func (r *Replica) handleProbe(sender *peer, probe *wire.Probe) {
	isWaiting := func() bool { return sender.isStopping || r.isFenceNear(sender.fenceHeight) }
	wasWaiting := isWaiting()
	sender.baseHeight, sender.fenceHeight, sender.isStopping = probe.BaseHeight, probe.FenceHeight, probe.IsStopping
	if roundTrip := r.router.HandleProbe(sender.name, probe); roundTrip > 0 {
		sender.clockOffset = time.UnixMilli(probe.ClockMs).Sub(r.env.Clock.GetWallTime().Add(-roundTrip / 2))
	}
	if probe.RequestID != 0 {
		reply := r.buildProbe()
		reply.ReplyID = probe.RequestID
		r.router.SendProbe(sender.name, reply)
	}
	if isWaiting() != wasWaiting {
		r.updatePeerSummary()
		r.updateRouterView()
	}
}

func (r *Replica) isFenceNear(fence uint64) bool {
	return fence > r.tip.height && fence <= r.tip.height+2*r.depth+2
}

// updatePeerSummary recomputes what depends on all peers' claims.
func (r *Replica) updatePeerSummary() {
	epoch := r.getActive().epoch
	r.peers.claimedHeight, r.peers.networkHeight = 0, 0
	r.peers.isAnyWaiting = r.isFenceNear(r.getFence()) || r.stopDeadline != 0
	byHeight := slices.SortedStableFunc(slices.Values(r.peers.sorted), func(a, b *peer) int { return cmp.Compare(b.height, a.height) })
	var stake uint64
	for _, p := range byHeight {
		r.peers.claimedHeight = max(r.peers.claimedHeight, p.height)
		r.peers.isAnyWaiting = r.peers.isAnyWaiting || p.isStopping || r.isFenceNear(p.fenceHeight)
		if index, isMember := epoch.FindValidator(p.name); isMember && r.peers.networkHeight == 0 {
			if stake += epoch.Validators[index].Stake; epoch.ExceedsOneThird(stake) {
				r.peers.networkHeight = p.height
			}
		}
	}
}

func (r *Replica) isFarBehind() bool {
	return r.peers.networkHeight > r.tip.height+r.depth+farBehindHeights
}

// canPeersCommit reports whether the peers that sign at the active height form a quorum.
func (r *Replica) canPeersCommit() bool {
	return r.getActive().epoch.IsQuorum(r.sumPeerStake(r.isPeerSigning))
}

func (r *Replica) isPeerSigning(p *peer) bool { return p.fenceHeight <= max(r.tip.height, p.height) }

func (r *Replica) sumPeerStake(matches func(*peer) bool) (stake uint64) {
	for _, validator := range r.getActive().epoch.Validators {
		if p := r.peers.byName[validator.Name]; p != nil && matches(p) {
			stake += validator.Stake
		}
	}
	return stake
}

// getRoundTrip returns the measured round trip to the site of p. Until the first measurement it assumes
// that only the local site is near.
func (r *Replica) getRoundTrip(p *peer) time.Duration {
	active := r.getActive()
	index, isMember := active.epoch.FindValidator(p.name)
	if !isMember {
		return maxRoundTrip
	}
	site, assumed := active.epoch.GetSiteIndex(index), maxRoundTrip
	if active.self != noValidator && site == active.epoch.GetSiteIndex(active.self) {
		assumed = localRoundTrip
	}
	return cmp.Or(r.router.Links.GetRoundTrip(site), assumed)
}

func (r *Replica) getLongestRoundTrip() time.Duration {
	return min(cmp.Or(r.router.Links.GetLongestRoundTrip(), maxRoundTrip), maxRoundTrip)
}

// updateEpochs tells the transport who the peers are: the validators of the heights in flight, and
// those of the previous epoch, which may still need the blocks that end it.
func (r *Replica) updateEpochs() {
	current := r.getActive().epoch
	epochs := []*chain.Epoch{current}
	for _, state := range r.heights {
		if !slices.Contains(epochs, state.epoch) {
			epochs = append(epochs, state.epoch)
		}
	}
	const previousEpochHeights = 20
	if current.Number > 0 && r.tip.height < current.StartHeight+previousEpochHeights {
		epochs = append(epochs, r.epochs.GetAt(current.StartHeight-1))
	}
	epochs = r.addSnapshotEpoch(epochs)
	if !slices.Equal(epochs, r.peers.epochs) {
		r.peers.epochs = epochs
		r.env.OnEpochs(epochs...)
	}
	r.resetParticipation(current)
}

// updateRouterView keeps relay duty away from validators that the schedule excludes or that are stopping.
func (r *Replica) updateRouterView() {
	active, last := r.getActive(), r.heights[len(r.heights)-1]
	var avoided chain.Bitmap
	for index, validator := range active.epoch.Validators {
		p := r.peers.byName[validator.Name]
		if last.epoch == active.epoch && last.schedule.GetExcluded().Has(index) || p != nil && p.isStopping || index == active.self && r.stopDeadline != 0 {
			avoided.Set(index)
		}
	}
	r.router.SetView(r.tip.height, active.epoch, avoided)
}
