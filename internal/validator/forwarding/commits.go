package forwarding

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// The site asks for the commits up to prefetchHeights above the network's known height. That covers the blocks of a
	// round trip of 5 s, so that a server has the request before the commit.
	prefetchHeights = 96
	// A site that is at most maxOnsetHeights behind also asks for the commits in between. Those blocks hold the batches
	// that it broadcast as its links failed.
	maxOnsetHeights = 64
	// retainedHeights exceeds the blocks of maxRequestTimeout.
	retainedHeights = 256
)

// commitStore brings each commit into the site once, whatever the number of members with results in its block. A
// commit of 120 validators is ten times as large as the results of a batch.
type commitStore struct {
	env    *component.Environment
	peers  *peers.Table
	sender *sender
	epochs *epochTracker

	// byHeight holds the verified commits within retainedHeights of highestHeight.
	byHeight      map[uint64]chain.Commit
	highestHeight uint64
	// indirect holds the proofs of the heights whose commits were missing when a later one arrived.
	indirect map[uint64]indirectCommit
	// prefetchedHeight is the last height that was divided among the site's members.
	prefetchedHeight uint64
	// isRequested holds the heights for which a member of the site has asked outside its share.
	isRequested map[uint64]bool
	// prefetches are this validator's unanswered requests for its share.
	prefetches []prefetch
}

// prefetch is a request for a future commit. Its timeout runs from dueAt, when the site has a later commit.
type prefetch struct {
	height uint64
	source *peers.Peer
	dueAt  monotonic.Optional
}

func newCommitStore(s *sender) commitStore {
	return commitStore{
		env: s.env, peers: s.peers, sender: s, epochs: &epochTracker{sender: s},
		byHeight: map[uint64]chain.Commit{}, indirect: map[uint64]indirectCommit{}, isRequested: map[uint64]bool{},
	}
}

func (c *commitStore) isRetained(height uint64) bool {
	return height > c.highestHeight || c.highestHeight-height < retainedHeights
}

// listSharers returns the members of the site that fetch commits, and the index of this validator among them.
func (c *commitStore) listSharers(view component.View) (members []int, ownIndex int) {
	mesh := c.peers.Mesh
	for _, index := range view.Epoch.GetSiteMembers(mesh.GetSite()) {
		if p := mesh.FindMember(index); index == view.Self {
			ownIndex, members = len(members), append(members, index)
		} else if p != nil && mesh.IsAlive(index) && p.Protocol >= wire.ForwardPeerProtocol {
			members = append(members, index)
		}
	}
	return members, ownIndex
}

// prefetchCommits asks for this validator's share of the heights that the site has not asked for.
func (c *commitStore) prefetchCommits(view component.View) {
	c.expirePrefetches(view.Now)
	networkHeight := max(c.peers.GetNetworkHeight(), c.highestHeight, view.Height)
	if c.prefetchedHeight = max(c.prefetchedHeight, view.Height); c.prefetchedHeight+maxOnsetHeights < networkHeight {
		c.prefetchedHeight = networkHeight
	}
	if c.prefetchedHeight >= networkHeight+prefetchHeights {
		return
	}
	members, ownIndex := c.listSharers(view)
	for ; c.prefetchedHeight < networkHeight+prefetchHeights; c.prefetchedHeight++ {
		height := c.prefetchedHeight + 1
		if _, isStored := c.byHeight[height]; isStored || int(height%uint64(len(members))) != ownIndex {
			continue
		}
		if source := c.sender.chooseCommitSource(view); source != nil {
			c.prefetches = recent.Append(c.prefetches, prefetch{height: height, source: source}, retainedHeights)
			c.sender.pacer.sendMessage(view, source, &wire.CommitRequest{Height: height})
		}
	}
}

// expirePrefetches counts a timeout for each server that has withheld a commit.
func (c *commitStore) expirePrefetches(now time.Duration) {
	for index := range c.prefetches {
		if p := &c.prefetches[index]; !p.dueAt.IsSet() && p.height <= c.highestHeight {
			p.dueAt.Set(now)
		}
	}
	c.prefetches = slices.DeleteFunc(c.prefetches, func(p prefetch) bool {
		dueAt, isDue := p.dueAt.Get()
		if isDue = isDue && now >= dueAt+c.sender.getTimeout(); isDue {
			c.sender.getRecord(p.source.Name).recordTimeout(now, dueAt)
		}
		return isDue
	})
}

// requestCommit asks source for a commit that the site's prefetch has not supplied.
func (c *commitStore) requestCommit(view component.View, source *peers.Peer, height uint64) {
	request := &wire.CommitRequest{Height: height}
	c.sender.pacer.sendMessage(view, source, request)
	c.sendToNeighbors(view, request, wire.ForwardPeerProtocol)
	c.recordRequest(height)
}

func (c *commitStore) recordRequest(height uint64) {
	if c.isRetained(height) && height <= max(c.highestHeight, c.prefetchedHeight) &&
		len(c.isRequested) < retainedHeights+prefetchHeights {
		c.isRequested[height] = true
	}
}

func (c *commitStore) sendToNeighbors(view component.View, message wire.Message, minProtocol uint32) {
	encoded := wire.EncodeMessage(message)
	for _, index := range view.Epoch.GetSiteMembers(c.peers.Mesh.GetSite()) {
		if p := c.peers.Mesh.FindMember(index); p != nil && p.Protocol >= minProtocol {
			c.env.Outbox.Enqueue(p.Name, component.ClassControl, encoded, 0)
		}
	}
}

// addCommit verifies and stores a new commit, passes one from another site on, and reports whether it has done so. A
// commit below the retained heights counts only if it isAwaited.
func (c *commitStore) addCommit(view component.View, sender *peers.Peer, commit chain.Commit, isAwaited bool) bool {
	height := commit.Header.Height
	c.prefetches = slices.DeleteFunc(c.prefetches, func(p prefetch) bool { return p.height == height && p.source == sender })
	epoch := c.epochs.findEpoch(view, commit.Header)
	if epoch == nil {
		c.epochs.holdCommit(sender, commit)
	}
	if _, isStored := c.byHeight[height]; isStored || !isAwaited && !c.isRetained(height) ||
		epoch == nil || sender.BatchChecks.IsSpent(view.Now) {
		return false
	}
	if err := commit.Verify(c.env.GetIncarnation(), epoch, c.env.Verifier); err != nil {
		c.sender.rejectAnswer(view, sender, fmt.Errorf("forwarded commit: %w", err))
		return false
	}
	if c.peers.Mesh.IsRemote(sender) {
		c.sender.getRecord(sender.Name).answeredAt = view.Now
		c.sendToNeighbors(view, &wire.CommitResponse{Commit: commit}, wire.ForwardPeerProtocol)
	}
	c.peers.RecordQuorum(view, sender, commit.Certificate)
	c.byHeight[height], c.highestHeight = commit, max(c.highestHeight, height)
	maps.DeleteFunc(c.byHeight, func(height uint64, _ chain.Commit) bool { return !c.isRetained(height) })
	maps.DeleteFunc(c.indirect, func(height uint64, _ indirectCommit) bool { return !c.isRetained(height) })
	maps.DeleteFunc(c.isRequested, func(height uint64, _ bool) bool { return !c.isRetained(height) })
	return true
}
