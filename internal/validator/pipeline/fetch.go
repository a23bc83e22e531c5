package pipeline

import (
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// firstFetchDelay lets batches that are already on their way arrive.
	firstFetchDelay = 40 * time.Millisecond
	maxFetchDelay   = 3 * time.Second
	// After maxCompactFetches the compact block itself may be wrong, and the manifest is fetched instead.
	maxCompactFetches = 4
	// Up to maxSmallFetchBatches are worth asking several peers for. More would fill the links.
	maxSmallFetchBatches = 32
	// decidedCandidateCount blocks stay in memory for peers that are still fetching their batches. They cover a
	// second attempt, which follows the first by up to half a second.
	decidedCandidateCount = 10
)

type fetchState struct {
	nextAt       monotonic.Optional // Set once something is found missing.
	attemptCount int
	// sources are the peers of the last attempt.
	sources []*peers.Peer
	// In a needed site, failureCount counts the takeovers and the false stripes. progressAt is when the block, as the
	// lowest incomplete one, last gained a batch, and cursor is that of Assembly.ListArrivals then.
	failureCount, cursor int
	progressAt           time.Duration
	// minPlannedBytes is the least size of the missing batches, if stripes were too large to be sent.
	minPlannedBytes int
	// waiters are the requests, one per peer across its connections, for data that the candidate does not hold yet.
	waiters []*fetchWaiter
}

type fetchWaiter struct {
	peer          *peers.Peer
	isForManifest bool
	// indexes names the requested batches, of which missingCount are not in served.
	indexes, served chain.Bitmap
	missingCount    int
	// cursor is that of Assembly.ListArrivals.
	cursor int
}

// fetcher asks peers for what candidates lack, and answers their requests.
type fetcher struct {
	env     *component.Environment
	peers   *peers.Table
	pool    *batches.Pool
	decided []*candidate
	// unansweredSince is when the latest fetch that had to be repeated became late.
	unansweredSince time.Duration
}

// fetchCandidate asks for what c lacks. It first asks the site's hubs, which ask another site for all members. Further
// attempts also ask validators that should hold the block.
func (f *fetcher) fetchCandidate(view component.View, state *heightState, c *candidate) {
	lateness := f.env.GetLateness()
	if !f.env.HasReached(view.Now, c.fetch.nextAt.SetIfAbsent(view.Now+firstFetchDelay+lateness)) {
		return
	}
	request := &wire.Fetch{Height: state.height, BlockHash: c.Hash, Indexes: c.ListMissingIndexes()}
	for _, source := range c.fetch.sources {
		source.RecordUnansweredRequest(view.Now)
	}
	f.unansweredSince = max(f.unansweredSince, c.LateAt.GetOr(0))
	holders, roundTrip := f.listHolders(view, state, c), f.peers.GetLongestRoundTrip()
	if len(holders) > 0 { // The hub asks that holder too.
		roundTrip = min(roundTrip, f.peers.GetRoundTrip(view, holders[0]))
	}
	c.fetch.sources = f.chooseSources(view, state, c.fetch.attemptCount, holders, len(request.Indexes))
	if len(holders) > 0 && !f.peers.Mesh.IsAcrossNeededLink(holders[0]) && c.fetch.attemptCount < 2*maxCompactFetches {
		c.fetch.sources = slices.DeleteFunc(c.fetch.sources, f.peers.Mesh.IsAcrossNeededLink)
	}
	f.env.Emit(event.BatchesFetched{Count: len(request.Indexes)})
	sendRequest(f.env, request, c.fetch.sources)
	if c.fetch.attemptCount == 0 && len(holders) > 0 && len(request.Indexes) > 1 {
		f.requestShares(view, request, holders[0], c.fetch.sources)
	}
	// The time per batch covers TCP slow start when much of a block is missing.
	delay := 2*firstFetchDelay + roundTrip + lateness + time.Duration(len(request.Indexes))*2*time.Millisecond
	nextAt := view.Now + backoff.ComputeDelay(delay, maxFetchDelay, c.fetch.attemptCount/2)
	c.fetch.nextAt.Set(nextAt)
	c.fetch.attemptCount++
	if proposal := state.getProposal(); proposal != nil && state.self != component.NoValidator &&
		state.epoch.GetSiteIndex(proposal.Validator) == state.epoch.GetSiteIndex(state.self) {
		c.LateAt.SetIfAbsent(view.Now) // What the proposer's own site lacks, the others must fetch across a link.
	}
	c.LateAt.SetIfAbsent(view.Now + firstFetchDelay + lateness)
	f.env.WakeAt(nextAt)
}

// requestShares spreads a fetch over the members of the site. Each fetches its share from holder, and the hubs collect
// the shares. One idle connection would take a round trip for each doubling of its congestion window. askedPeers have
// been asked for all of request.
func (f *fetcher) requestShares(
	view component.View, request *wire.Fetch, holder *peers.Peer, askedPeers []*peers.Peer,
) {
	mesh := f.peers.Mesh
	members, hubs := view.Epoch.GetSiteMembers(mesh.GetSite()), mesh.ListHubs(mesh.GetSite())
	for offset, member := range members {
		source := mesh.FindMember(member)
		if member == view.Self {
			source = holder
		} else if !slices.Contains(hubs[:], view.Self) {
			continue
		}
		share := *request
		share.Indexes = slices.DeleteFunc(slices.Clone(request.Indexes), func(index uint32) bool {
			return int(index)%len(members) != offset
		})
		if len(share.Indexes) > 0 && source != nil && !slices.Contains(askedPeers, source) {
			f.env.SendControl(source.Name, &share)
		}
	}
}

// chooseSources returns the peers to ask in attempt. A peer answers as soon as it can, so missing batches spread from
// any one honest holder, although the only known one may be a faulty proposer.
func (f *fetcher) chooseSources(
	view component.View, state *heightState, attempt int, holders []*peers.Peer, missingCount int,
) (sources []*peers.Peer) {
	addSource := func(source *peers.Peer) {
		if source != nil && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	hubs, isSmall := f.peers.Mesh.ListHubs(f.peers.Mesh.GetSite()), missingCount <= maxSmallFetchBatches
	for _, hub := range hubs {
		addSource(f.peers.Mesh.FindMember(hub))
	}
	// A site that is only overloaded still delivers, late. In one whose members drop, each new hub would cost an attempt.
	isSiteSilent := len(sources) == 0 || f.pool.LocalAnswerAt < f.unansweredSince
	asksOtherSites := isSiteSilent || hubs[0] == view.Self || attempt > 1 || isSmall && attempt > 0
	if asksOtherSites && len(holders) > 0 {
		addSource(holders[0])
	}
	if proposal := state.getProposal(); proposal != nil && isSmall && asksOtherSites {
		addSource(f.peers.FindPeer(state.getName(proposal.Validator))) // The nearest voters may be faulty.
	}
	if isSmall && (asksOtherSites || hubs[1] == view.Self) {
		addSource(f.findNearestRemotePeer(view, state))
	}
	// Most of the known voters may be faulty, or all may have lost the block. So they alternate with every peer in turn.
	for index, drawn := range state.drawPeers(f.peers, attempt) {
		if isSmall && attempt%2 == 0 && len(holders) > 1 {
			drawn = holders[(attempt/2*askedPeerCount+index)%len(holders)]
		}
		if isSmall && attempt > 0 || index == 0 && attempt >= maxCompactFetches {
			addSource(drawn)
		}
	}
	if !isSmall && hubs[0] != view.Self && attempt < 2*maxCompactFetches { // A copy per member would keep a link slow.
		isSlow := func(p *peers.Peer) bool { return f.peers.GetRoundTrip(view, p) >= peers.SlowRoundTrip }
		return slices.DeleteFunc(sources, isSlow)
	}
	return sources
}

// findNearestRemotePeer returns a peer of another site that should answer soonest, or nil.
func (f *fetcher) findNearestRemotePeer(view component.View, state *heightState) (nearest *peers.Peer) {
	connected := f.peers.ListPeers()
	for offset := range uint64(len(connected)) {
		p := connected[(state.drawPeerSeed(0)+offset)%uint64(len(connected))]
		if f.peers.Mesh.IsRemote(p) && (nearest == nil || f.peers.CompareSources(view, p, nearest) < 0) {
			nearest = p
		}
	}
	return nearest
}

// sendRequest sends request once to each of receivers that is not nil.
func sendRequest(env *component.Environment, request wire.Message, receivers []*peers.Peer) {
	for index, receiver := range receivers {
		if receiver != nil && !slices.Contains(receivers[:index], receiver) {
			env.SendControl(receiver.Name, request)
		}
	}
}

// listHolders returns the connected peers that should hold c: its voters and its proposer, best source first.
func (f *fetcher) listHolders(view component.View, state *heightState, c *candidate) (holders []*peers.Peer) {
	for _, group := range state.machine.ListRetransmission(0) {
		if group.BlockHash != c.Hash {
			continue
		}
		for validator := range group.Signers.IterateIndexes() {
			if holder := f.peers.FindPeer(state.getName(validator)); holder != nil &&
				!slices.Contains(holders, holder) {
				holders = append(holders, holder)
			}
		}
	}
	if proposal := state.getProposal(); proposal != nil && proposal.BlockHash == c.Hash {
		if proposer := f.peers.FindPeer(state.getName(proposal.Validator)); proposer != nil {
			holders = append(holders, proposer)
		}
	}
	slices.SortStableFunc(holders, func(a, b *peers.Peer) int { return f.peers.CompareSources(view, a, b) })
	return holders
}

// findCandidate returns the block with hash at a height that is in flight or lately decided, or nil.
func (f *fetcher) findCandidate(heights window, height uint64, hash chain.Hash) *candidate {
	if state := heights.findHeight(height); state != nil {
		return state.findCandidate(hash)
	}
	if index := slices.IndexFunc(f.decided, func(c *candidate) bool { return c.Hash == hash }); index >= 0 {
		return f.decided[index]
	}
	return nil
}

// answerStripeRequest charges sender for the search through the block too.
func (f *fetcher) answerStripeRequest(
	now time.Duration, heights window, sender *peers.Peer, request *wire.StripeRequest,
) {
	const batchCostBytes = 16
	c := f.findCandidate(heights, request.Height, request.BlockHash)
	if c == nil || c.block == nil || !sender.TryServe(now, len(c.block.Batches)*batchCostBytes+len(request.Batches)) {
		return
	}
	if answer := buildStripe(c.block, request); answer != nil {
		answer.SentMs = uint32(now.Milliseconds())
		sender.ChargeServedBytes(now, len(answer.Data))
		f.env.Outbox.CrossSiteBatchBytes += uint64(len(answer.Data))
		f.env.Outbox.SendBulk(sender.Name, wire.EncodeMessage(answer))
	}
}

func (f *fetcher) answerFetch(now time.Duration, heights window, sender *peers.Peer, request *wire.Fetch) {
	c := f.findCandidate(heights, request.Height, request.BlockHash)
	if c == nil || len(request.Indexes) > wire.MaxBlockBatches {
		return
	}
	// The manifest of a block whose parent lost releases a lock that was logged without its header.
	if c.Err != nil && (!errors.Is(c.Err, errParentLost) || len(request.Indexes) > 0) {
		return
	}
	waiter := &fetchWaiter{peer: sender, isForManifest: len(request.Indexes) == 0}
	for _, index := range request.Indexes {
		if index < wire.MaxBlockBatches && !waiter.indexes.Has(int(index)) {
			waiter.indexes.Set(int(index))
			waiter.missingCount++
		}
	}
	c.fetch.waiters = slices.DeleteFunc(c.fetch.waiters, func(w *fetchWaiter) bool { return w.peer.Name == sender.Name })
	_, waiter.cursor = c.ListArrivals(0)
	if !f.serveWaiter(now, c, waiter, request.Indexes) {
		c.fetch.waiters = append(c.fetch.waiters, waiter)
	}
}

// serveWaiters sends each waiter what c has gained of its request. It runs in every turn, which no peer pays for, so
// its work depends on the arrivals alone.
func (f *fetcher) serveWaiters(now time.Duration, c *candidate) {
	c.fetch.waiters = slices.DeleteFunc(c.fetch.waiters, func(waiter *fetchWaiter) bool {
		var arrivals []uint32
		arrivals, waiter.cursor = c.ListArrivals(waiter.cursor)
		return f.serveWaiter(now, c, waiter, arrivals)
	})
}

// serveWaiter sends the manifest, or those batches with indexes that c holds and waiter lacks.
func (f *fetcher) serveWaiter(now time.Duration, c *candidate, waiter *fetchWaiter, indexes []uint32) (isDone bool) {
	if waiter.isForManifest {
		if c.Manifest != nil && waiter.peer.TryServe(now, len(c.Manifest.BatchIDs)*len(chain.Hash{})) {
			f.env.Outbox.Send(waiter.peer.Name, component.ClassData, &wire.Manifest{Manifest: c.Manifest})
		}
		return c.Manifest != nil
	}
	var held []*chain.Batch
	for _, index := range indexes {
		if !waiter.indexes.Has(int(index)) || waiter.served.Has(int(index)) {
			continue
		}
		if batch := c.FindBatchAt(index); batch != nil {
			held = append(held, batch)
			waiter.served.Set(int(index))
			waiter.missingCount--
		}
	}
	batches.ServeBatches(f.env, f.peers.Mesh, now, waiter.peer, held)
	return waiter.missingCount == 0 || c.block != nil
}
