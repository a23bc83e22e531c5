package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A route is a fallback if its delay exceeds the least by fallbackDelay.
	fallbackDelay = 700 * time.Millisecond
	// A link whose probes have gone unanswered for cutRoundTrip is used only if all are.
	cutRoundTrip = 4 * time.Second
	// A server's window holds what its flow sends in the link's round trip and windowMargin. A link with a deep queue drops
	// nothing, and a connection ends once its data has waited there for 13 s.
	windowMargin = 3 * time.Second
)

// route is the server of one link.
type route struct {
	server *peers.Peer
	// backlog is the time until the pacer could send to it.
	backlog time.Duration
	// load is the part of its window that is in use.
	load float64
	// delay is its link's round trip, its queues and the time of one packet.
	delay      time.Duration
	isFallback bool
}

func (r route) isFree(maxLoad float64) bool { return r.backlog == 0 && r.load < maxLoad }

// chooseServer returns this validator's server in site, or nil. Each member of this site starts with another, since a
// machine may get only a share of its link. It keeps that one, whose connection has adapted to the link, until it fails.
func (s *sender) chooseServer(view component.View, site int) (best *peers.Peer) {
	mesh := s.peers.Mesh
	ownOffset := max(0, slices.Index(view.Epoch.GetSiteMembers(mesh.GetSite()), view.Self))
	members := view.Epoch.GetSiteMembers(site)
	for memberOffset := range members {
		switch p := mesh.FindMember(members[(ownOffset+memberOffset)%len(members)]); {
		case !s.canServe(p):
		case !s.getRecord(p.Name).hasFailed(view.Now):
			return p
		case best == nil || s.getRecord(p.Name).failure.Until < s.getRecord(best.Name).failure.Until:
			best = p
		}
	}
	return best
}

// listRoutes returns the routes over the links that work, or else over all.
func (s *sender) listRoutes(view component.View) []route {
	var working, failed []route
	for site := range view.Epoch.Sites {
		server := s.chooseServer(view, site)
		if server == nil {
			continue
		}
		record, roundTrip := s.getRecord(server.Name), s.peers.Mesh.Links.GetRoundTrip(site)
		added := route{server: server, backlog: s.pacer.getBacklog(view, server)}
		unansweredTime := s.pacer.estimateTransferTime(view, server, record.unansweredBytes)
		added.load = float64(unansweredTime) / float64(min(roundTrip, cutRoundTrip)+windowMargin)
		added.delay = roundTrip + s.pacer.getFlow(view, server).getQueueDelay(view.Now) +
			s.pacer.estimateTransferTime(view, server, packetBytes)
		if record.isAwaitingTrial() {
			added.load = max(added.load, 1)
		}
		if roundTrip >= cutRoundTrip || record.hasFailed(view.Now) {
			failed = append(failed, added)
		} else {
			working = append(working, added)
		}
	}
	if len(working) == 0 {
		return failed
	}
	best := slices.MinFunc(working, func(a, b route) int { return cmp.Compare(a.delay, b.delay) })
	for index := range working {
		working[index].isFallback = working[index].delay > best.delay+fallbackDelay
	}
	return working
}

// chooseNeighbor returns the neighbor with the fewest unanswered bytes that can take a request, or nil.
func (s *sender) chooseNeighbor(view component.View, batch *pendingBatch) (best *peers.Peer) {
	mesh := s.peers.Mesh
	members := view.Epoch.GetSiteMembers(mesh.GetSite())
	for offset := range members {
		index := members[(s.rotation+offset)%len(members)]
		p := mesh.FindMember(index)
		if p == nil || p.Protocol < wire.ForwardPeerProtocol || p.IsStopping || !mesh.IsAlive(index) ||
			slices.Contains(batch.receivers, p.Name) {
			continue
		}
		record := s.getRecord(p.Name)
		isBusy := record.unacknowledged != nil && record.unacknowledged.unansweredBytes > 0 ||
			view.Now < record.refusedUntil
		if !isBusy && !record.hasFailed(view.Now) && !record.isAwaitingTrial() &&
			(best == nil || record.unansweredBytes < s.getRecord(best.Name).unansweredBytes) {
			best = p
		}
	}
	return best
}

// chooseReceiver returns the receiver of the request that starts with batch, or nil if that must wait. A validator
// delegates once half of its routes are busy, so that a large firm's batches use the shares of all machines. A
// batch takes a fallback only after it has waited as long for another route.
func (s *sender) chooseReceiver(view component.View, batch *pendingBatch) *peers.Peer {
	s.rotation++
	routes := s.listRoutes(view)
	var preferredCount, idleCount int
	var best route
	for offset := range routes {
		r := routes[(s.rotation+offset)%len(routes)]
		if !r.isFallback {
			preferredCount++
			if r.isFree(0.5) {
				idleCount++
			}
		}
		if r.backlog > 0 {
			s.env.WakeAt(view.Now + r.backlog)
		}
		isRepeated := slices.Contains(batch.receivers, r.server.Name) && batch.attemptCount < len(routes)
		isBetter := best.server == nil || best.isFallback && !r.isFallback || best.isFallback == r.isFallback && r.load < best.load
		if r.isFree(1) && !isRepeated && isBetter && (!r.isFallback || view.Now >= batch.queuedAt+fallbackDelay) {
			best = r
		}
	}
	s.env.HasReached(view.Now, batch.queuedAt+fallbackDelay)
	canDelegate := batch.origin == "" && len(batch.Encoded) <= maxDelegatedBytes && s.peers.Throttle.IsIsolated()
	if canDelegate && (best.server == nil || 2*idleCount <= preferredCount) {
		return cmp.Or(s.chooseNeighbor(view, batch), best.server)
	}
	return best.server
}

// chooseCommitSource returns the server of each route but the fallbacks in turn, or nil.
func (s *sender) chooseCommitSource(view component.View) *peers.Peer {
	routes := slices.DeleteFunc(s.listRoutes(view), func(r route) bool { return r.isFallback })
	if len(routes) == 0 {
		return nil
	}
	s.commitRotation++
	return routes[s.commitRotation%len(routes)].server
}
