package forwarding

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A request goes to the peer with the least expected delay. That assumes these rates of one connection and of a
	// link, which the members of the site share equally.
	linkBytesPerSecond, connectionBytesPerSecond = 125_000, 20_000
	// A busy validator so delegates requests to its neighbors, once its own links seem delegationDelay slower. A
	// neighbor gets at most a member's share of siteWindowBytes, and no more than the burst that it serves.
	delegationDelay   = 500 * time.Millisecond
	maxDelegatedBytes = 64 << 10
	// A timeout or an invalid result adds failureDelay for failurePeriod. It is finite because congestion makes most peers
	// fail, and the connections of the others cannot carry all requests.
	failureDelay, failurePeriod = 2 * time.Second, 30 * time.Second
	// untriedDelay prefers a peer that has answered before to one that may be faulty.
	untriedDelay = 50 * time.Millisecond
	// A link whose probes have gone unanswered for cutRoundTrip has a delay of maxRequestTimeout.
	cutRoundTrip = 4 * time.Second
)

// estimateDelay returns the expected delay of a request to the peer of record, apart from its link's.
func estimateDelay(now time.Duration, record *peerRecord) time.Duration {
	delay := time.Duration(max(0, record.unansweredBytes-connectionBytes/2)) * time.Second / connectionBytesPerSecond
	if now < record.failedUntil {
		delay += failureDelay
	}
	if !record.hasAnswered {
		delay += untriedDelay
	}
	return delay
}

// estimateLinkTime returns the time of byteCount bytes at one member's share of a link.
func (s *sender) estimateLinkTime(view component.View, byteCount int) time.Duration {
	memberCount := len(view.Epoch.GetSiteMembers(s.peers.Mesh.GetSite()))
	return time.Duration(byteCount*memberCount) * time.Second / linkBytesPerSecond
}

// chooseInSite returns the best server of site, or nil, and the expected delay of a request to it.
func (s *sender) chooseInSite(view component.View, site int) (best *peers.Peer, delay time.Duration) {
	mesh := s.peers.Mesh
	// Each member of this site starts with another peer, since a peer may get only a share of its link.
	ownOffset := max(0, slices.Index(view.Epoch.GetSiteMembers(mesh.GetSite()), view.Self))
	var peerDelay, linkDelay time.Duration
	members := view.Epoch.GetSiteMembers(site)
	for memberOffset := range members {
		p := mesh.FindMember(members[(ownOffset+memberOffset)%len(members)])
		if !s.canServe(p) {
			continue
		}
		record := s.getRecord(p.Name)
		linkDelay += s.estimateLinkTime(view, record.unansweredBytes)
		if delay := estimateDelay(view.Now, record); best == nil || delay < peerDelay {
			best, peerDelay = p, delay
		}
	}
	if mesh.Links.GetRoundTrip(site) >= cutRoundTrip {
		linkDelay += maxRequestTimeout
	}
	if best != nil && !s.getRecord(best.Name).hasAnswered {
		peerDelay -= untriedDelay // It would keep a validator on its first link.
	}
	return best, peerDelay + linkDelay
}

// chooseNeighbor returns the best neighbor that may get a further request, or nil, and the expected delay.
func (s *sender) chooseNeighbor(view component.View) (best *peers.Peer, bestDelay time.Duration) {
	mesh := s.peers.Mesh
	members := view.Epoch.GetSiteMembers(mesh.GetSite())
	maxBytes := min(siteWindowBytes/len(members), maxDelegatedBytes)
	for offset := range members {
		index := members[(s.rotation+offset)%len(members)]
		p := mesh.FindMember(index)
		if p == nil || p.Protocol < wire.ForwardPeerProtocol || p.IsStopping || !mesh.IsAlive(index) {
			continue
		}
		record := s.getRecord(p.Name)
		delay := delegationDelay + s.estimateLinkTime(view, record.unansweredBytes/(len(view.Epoch.Sites)-1))
		if view.Now < record.failedUntil {
			delay += failureDelay
		}
		if record.unansweredBytes < maxBytes && (best == nil || delay < bestDelay) {
			best, bestDelay = p, delay
		}
	}
	return best, bestDelay
}

// chooseReceiver returns the receiver of the next request, or nil.
func (s *sender) chooseReceiver(view component.View, canDelegate bool) (best *peers.Peer) {
	var bestDelay time.Duration
	if s.rotation++; s.unansweredBytes < s.windowBytes {
		best, bestDelay = s.chooseFrom(view, s.rotation, 0)
	}
	if canDelegate && s.peers.Throttle.IsIsolated() && (best == nil || bestDelay > delegationDelay) {
		if neighbor, delay := s.chooseNeighbor(view); neighbor != nil && (best == nil || delay < bestDelay) {
			return neighbor
		}
	}
	return best
}

// chooseCommitSource returns a server of each link in turn, unless that is much worse than another.
func (s *sender) chooseCommitSource(view component.View) *peers.Peer {
	if s.commitRotation++; s.commitRotation%len(view.Epoch.Sites) == s.peers.Mesh.GetSite() {
		s.commitRotation++
	}
	source, _ := s.chooseFrom(view, s.commitRotation, failureDelay/2)
	return source
}

// chooseFrom visits the sites from firstSite. A later one must be faster by more than tolerance.
func (s *sender) chooseFrom(
	view component.View, firstSite int, tolerance time.Duration,
) (best *peers.Peer, bestDelay time.Duration) {
	for offset := range view.Epoch.Sites {
		p, delay := s.chooseInSite(view, (firstSite+offset)%len(view.Epoch.Sites))
		if p != nil && (best == nil || delay+tolerance < bestDelay) {
			best, bestDelay = p, delay
		}
	}
	return best, bestDelay
}
