package relay

import (
	"maps"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A relay multiplies what it is given, so each peer's requests have budgets. Exceeding one costs an
// honest peer only time: the replica still takes the content, and retransmission bypasses the relays.
const (
	// dataBytesPerSecond admits the 30 MB/s of 100,000 transfers/s even where one peer carries it all.
	dataBytesPerSecond = 48 << 20
	// consensusBytesPerSecond admits both copies of 15 compact blocks a second, of 14,000 batches each.
	consensusBytesPerSecond = 4 << 20
	// The data burst covers what a stalled bulk connection delivers at once. The consensus burst stays
	// well below the queue of a consensus connection, so that relayed bytes displace no vote.
	dataBurst, consensusBurst = time.Second, 300 * time.Millisecond
	// maxRelayedBundleBytes exceeds any bundle: one large batch, or small ones up to maxBundleBytes.
	maxRelayedBundleBytes = chain.MaxBatchBytes + maxBundleBytes
	// messageCostBytes is charged on top of each message's content.
	messageCostBytes = 256
	maxBudgetDebt    = 10 * time.Second
)

// Budget limits a rate. A charge is the time in which the permitted rate would spend it.
type Budget struct{ spentUntil time.Duration }

// IsSpent reports whether the charges are more than burst ahead of now.
func (b *Budget) IsSpent(now, burst time.Duration) bool { return b.spentUntil > now+burst }

// Charge adds cost. The debt is capped, so that a budget recovers within a bounded time.
func (b *Budget) Charge(now, cost time.Duration) {
	b.spentUntil = min(max(b.spentUntil, now)+cost, now+maxBudgetDebt)
}

// tryCharge charges byteCount and reports true, unless the budget is spent.
func (b *Budget) tryCharge(now, burst time.Duration, byteCount, bytesPerSecond int) bool {
	if b.IsSpent(now, burst) {
		return false
	}
	b.Charge(now, time.Duration(byteCount+messageCostBytes)*time.Second/time.Duration(bytesPerSecond))
	return true
}

type peerBudgets struct{ data, consensus Budget }

// requestFilter decides which requests of peers this validator performs as a relay.
type requestFilter struct {
	clock            Clock
	mesh             *Mesh
	budgets          map[string]*peerBudgets // They outlast connections.
	proposalRequests map[proposalRequest]int
}

// admitRequest reports whether to perform the request of peer, and then charges it.
func (f *requestFilter) admitRequest(peer string, message *wire.Relayed) bool {
	sender, isMember := f.mesh.epoch.FindValidator(peer)
	return isMember && f.mesh.self != noValidator && f.isRequestValid(sender, message) &&
		!f.isReplay(sender, message) && f.takeBudget(peer, message.Content)
}

func (f *requestFilter) forgetProposals(decidedHeight uint64) {
	maps.DeleteFunc(f.proposalRequests, func(p proposalRequest, _ int) bool { return p.ballot.Height <= decidedHeight })
}

// isRequestValid reports whether an honest sender could ask for message's hop.
func (f *requestFilter) isRequestValid(sender int, message *wire.Relayed) bool {
	senderSite := f.mesh.epoch.GetSiteIndex(sender)
	batches, isBatches := message.Content.(*wire.Batches)
	if isBatches && batches.CountBytes() > maxRelayedBundleBytes {
		return false
	}
	if _, isVotes := message.Content.(*wire.Votes); isVotes && message.Path > pathThreeQuarters {
		return false
	}
	switch message.Hop {
	case wire.HopCross:
		// A site accepts routed content only from its parent, and the root has none, so nothing loops.
		return f.isRouteValid(message, senderSite)
	case wire.HopCollect:
		votes, isVotes := message.Content.(*wire.Votes)
		return senderSite == f.mesh.site &&
			(isBatches || isVotes && len(votes.Signatures) == 1 && votes.Signers.Has(sender))
	case wire.HopHandover:
		return isBatches
	}
	_, isVotes := message.Content.(*wire.Votes)
	return senderSite == f.mesh.site && (isBatches || isVotes)
}

// takeBudget reports whether peer may have content relayed now.
func (f *requestFilter) takeBudget(peer string, content wire.Message) bool {
	budgets := f.budgets[peer]
	if budgets == nil {
		budgets = new(peerBudgets)
		f.budgets[peer] = budgets
	}
	now, byteCount := f.clock.GetMonotonic(), 0
	switch content := content.(type) {
	case *wire.Batches:
		return budgets.data.tryCharge(now, dataBurst, content.CountBytes(), dataBytesPerSecond)
	case *wire.Votes:
		byteCount = len(content.Signatures) * len(chain.Signature{})
	default:
		byteCount = len(wire.EncodeMessage(content))
	}
	return budgets.consensus.tryCharge(now, consensusBurst, byteCount, consensusBytesPerSecond)
}

// proposalRequest names a proposal that a validator has asked this one to pass on. The requester of the delivery to the
// local site is noValidator.
type proposalRequest struct {
	ballot    chain.Ballot
	requester int
}

// countProposalRequest returns how often requester has now asked for proposal.
func (f *requestFilter) countProposalRequest(proposal *wire.Proposal, requester int) int {
	request := proposalRequest{proposal.Vote.Ballot, requester}
	f.proposalRequests[request]++
	return f.proposalRequests[request]
}

// isReplay reports whether sender has asked for a proposal more often than it has paths and detours.
func (f *requestFilter) isReplay(sender int, message *wire.Relayed) bool {
	proposal, isProposal := message.Content.(*wire.Proposal)
	return isProposal && f.countProposalRequest(proposal, sender) > len(widePaths)
}

func (f *requestFilter) isRouteValid(message *wire.Relayed, senderSite int) bool {
	route := message.Route
	if len(route) != len(f.mesh.epoch.Sites) || int(route[f.mesh.site]) != senderSite {
		return false
	}
	site := f.mesh.site
	for range route {
		if site = int(route[site]); site >= len(route) {
			return false
		}
		if route[site] == wire.NoSite {
			return site == int(message.OriginSite)
		}
	}
	return false
}
