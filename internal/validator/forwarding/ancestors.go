package forwarding

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// All receipts of a height need its commit, which one lost packet or one faulty member delays by seconds. So each commit
// comes with the headers before it, and the commits of the next heights, which take other routes, prove those too.

// A block's own commit makes a smaller receipt, and has ancestryDelay to follow a proof by a descendant.
const ancestryDelay = 200 * time.Millisecond

// indirectCommit is a commit with a chain.AncestryProof.
type indirectCommit struct {
	chain.Commit
	usableAt time.Duration
}

// recordHeader takes the header of each applied block.
func (s *Server) recordHeader(header *chain.Header) {
	if len(s.headers) > 0 && s.headers[len(s.headers)-1].Height+1 != header.Height {
		s.headers = nil
	}
	s.headers = recent.Append(s.headers, header, 2*maxOnsetHeights)
}

// sendAncestors follows the commit at height.
func (s *Server) sendAncestors(view component.View, receiver *peers.Peer, height uint64) {
	end := slices.IndexFunc(s.headers, func(header *chain.Header) bool { return header.Height == height })
	if end > 0 && receiver.Protocol >= wire.PacingPeerProtocol {
		message := &wire.Ancestors{Headers: slices.Clone(s.headers[max(end-wire.MaxAncestors, 0):end])}
		slices.Reverse(message.Headers)
		s.pacer.sendMessage(view, receiver, message)
	}
}

// HandleAncestors proves the headers of message by the commit of their descendant, if that is stored and of their epoch.
func (f *Forwarder) HandleAncestors(view component.View, sender *peers.Peer, message *wire.Ancestors) {
	if len(message.Headers) == 0 {
		return
	}
	c := &f.commits
	descendant, isStored := c.byHeight[message.Headers[0].Height+1]
	if !isStored || !view.Epoch.Parameters.GetProtocol().HasMountainRange {
		return
	}
	var isNew bool
	later := []*chain.Header{descendant.Header}
	for _, header := range message.Headers {
		if header.ComputeHash() != later[0].ParentHash || header.EpochHash != descendant.Header.EpochHash {
			break
		}
		if _, isProven := c.findCommit(component.Never, header.Height); !isProven && c.isRetained(header.Height) {
			certificate := chain.CertifyByHeaders(header.Height, later, descendant.Certificate)
			c.indirect[header.Height] = indirectCommit{
				chain.Commit{Header: header, Certificate: certificate}, view.Now + ancestryDelay,
			}
			isNew = true
		}
		later = append([]*chain.Header{header}, later...)
	}
	if isNew && f.peers.Mesh.IsRemote(sender) {
		c.sendToNeighbors(view, message, wire.PacingPeerProtocol)
	}
}

// findCommit returns the commit at height, or else a proof by a descendant that is usable at now.
func (c *commitStore) findCommit(now time.Duration, height uint64) (_ chain.Commit, isFound bool) {
	if commit, isStored := c.byHeight[height]; isStored {
		return commit, true
	}
	indirect, isStored := c.indirect[height]
	return indirect.Commit, isStored && c.env.HasReached(now, indirect.usableAt)
}
