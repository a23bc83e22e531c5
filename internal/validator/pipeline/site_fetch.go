package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// No batch is pushed into a slow site that the quorum needs. One member, the site's fetcher, requests what the proposed
// blocks lack, lowest height first, divided over all links. The others request it from that member. So each byte
// crosses once, and only if a block holds it. See journal/decisions/consensus/needed-slow-site.md.

const (
	// fetcherTermMs of block time have the same fetcher, which bounds the harm of one that delivers slowly.
	fetcherTermMs = 60_000
	// The next member takes over if the lowest incomplete block gains no batch for silentRoundTrips, or is still
	// incomplete after lateRoundTrips.
	silentRoundTrips, lateRoundTrips = 4, 8
	// requestRoundTrips is the timeout of a request on a link that answers nothing.
	requestRoundTrips = 2
	// After maxStripeFailures takeovers or false stripes, a block is fetched in whole batches, which prove themselves.
	maxStripeFailures = 3
	// verificationTimeout is the time in which joined stripes complete their block, unless one is false.
	verificationTimeout = 500 * time.Millisecond
	// initialOperationBytes estimates the size of a block until one is decided.
	initialOperationBytes = 256
)

// siteFetcher obtains the batches of proposed blocks in a slow site that the quorum needs.
type siteFetcher struct {
	env   *component.Environment
	peers *peers.Table
	// operationBytes is the moving average of the size of an operation.
	operationBytes int
	lastID         uint32
	siteFetchState
}

// siteFetchState lasts while the site is needed.
type siteFetchState struct {
	// term is that of the lowest incomplete block, in which takeoverCount members have been replaced.
	term          int64
	takeoverCount int
	// awaited is that block, since awaitedAt.
	awaited   *candidate
	awaitedAt time.Duration

	// windows and fetches are empty unless this validator is the fetcher. The windows' sites are indexes in sites.
	windows []*linkWindow
	sites   []string
	fetches []*stripedFetch
}

// fetchCandidates asks for what the incomplete candidates lack. They are in order of height. bytesPerSecond is the
// expected rate of the links. It returns those that this validator must fetch for its site without stripes.
func (f *siteFetcher) fetchCandidates(
	view component.View, incomplete []*candidate, bytesPerSecond int,
) (unstriped []*candidate) {
	f.watchProgress(view, incomplete)
	var own []*candidate
	for _, c := range incomplete {
		switch fetcher := f.chooseFetcher(view, c); {
		case fetcher != view.Self:
			f.requestLocally(view, c, fetcher)
		case c.fetch.failureCount >= maxStripeFailures || !c.HasList() || !f.hasStripeSource(view):
			unstriped = append(unstriped, c)
		default:
			own = append(own, c)
		}
	}
	if !slices.Equal(f.sites, view.Epoch.Sites) || len(own) == 0 && len(incomplete) > 0 {
		f.sites = view.Epoch.Sites
		f.windows = nil
		f.fetches = nil
	}
	f.fetches = slices.DeleteFunc(f.fetches, func(fetch *stripedFetch) bool {
		return !slices.Contains(own, fetch.candidate) || f.hasFailed(view, fetch)
	})
	roundTrip := f.peers.Mesh.GetNeededRoundTrip()
	for _, w := range f.windows {
		w.expireRequests(f.env, view.Now, requestRoundTrips*roundTrip)
	}
	if len(own) > 0 {
		f.requestStripes(view, own, f.listWindows(float64(bytesPerSecond)*min(roundTrip, time.Second).Seconds()))
	}
	return unstriped
}

func (f *siteFetcher) hasStripeSource(view component.View) bool {
	return slices.ContainsFunc(f.peers.ListPeers(), func(p *peers.Peer) bool {
		return f.peers.Mesh.IsRemote(p) && canServeStripes(view, p)
	})
}

// hasFailed reports whether the joined stripes of fetch have left its block incomplete, and excludes the suspects.
func (f *siteFetcher) hasFailed(view component.View, fetch *stripedFetch) bool {
	joinedAt, isJoined := fetch.joinedAt.Get()
	if !isJoined || !f.env.HasReached(view.Now, joinedAt+verificationTimeout+f.env.GetLateness()) {
		return false
	}
	fetch.candidate.fetch.failureCount++
	if fetch.isUnderestimated() {
		fetch.candidate.fetch.minPlannedBytes = len(fetch.stripes) * wire.MaxStripeBytes
		return true
	}
	for _, suspect := range fetch.listSuspects() {
		for _, w := range f.windows {
			w.excludeSuspect(view.Now, suspect)
		}
	}
	return true
}

// watchProgress replaces a fetcher that does not deliver. All members do so at about the same time.
func (f *siteFetcher) watchProgress(view component.View, incomplete []*candidate) {
	if len(incomplete) == 0 {
		f.awaited = nil
		return
	}
	lowest := incomplete[0]
	if lowest != f.awaited {
		f.awaited = lowest
		f.awaitedAt = view.Now
		if term := getFetcherTerm(view, lowest); term != f.term {
			f.term = term
			f.takeoverCount = 0
		}
	}
	if _, cursor := lowest.ListArrivals(0); cursor != lowest.fetch.cursor {
		lowest.fetch.cursor = cursor
		lowest.fetch.progressAt = view.Now
	}
	roundTrip := f.peers.Mesh.GetNeededRoundTrip()
	silentAt := max(f.awaitedAt, lowest.fetch.progressAt) + silentRoundTrips*roundTrip
	if f.env.HasReached(view.Now, min(silentAt, f.awaitedAt+lateRoundTrips*roundTrip)) {
		f.takeoverCount++
		f.awaitedAt = view.Now
		lowest.fetch.failureCount++
	}
}

func getFetcherTerm(view component.View, c *candidate) int64 {
	if c.arrivedAt.IsSet() {
		return c.TimeMs / fetcherTermMs
	}
	return view.TimeMs / fetcherTermMs
}

// chooseFetcher returns the member that requests c across the links. It may be a slow validator, since a successor
// starts with small windows and loses the stripes in flight.
func (f *siteFetcher) chooseFetcher(view component.View, c *candidate) int {
	mesh, term := f.peers.Mesh, getFetcherTerm(view, c)
	members := view.Epoch.GetSiteMembers(mesh.GetSite())
	seed := peers.DrawSeed(uint64(term), mesh.GetSite())
	fetcher := mesh.ChooseMember(mesh.GetSite(), seed, component.NoValidator, mesh.IsAvailable)
	for count := 0; term == f.term && count < f.takeoverCount%len(members); count++ {
		fetcher = mesh.ChooseMember(
			mesh.GetSite(), uint64(slices.Index(members, fetcher)+1), component.NoValidator, mesh.IsAlive)
	}
	return fetcher
}

// requestLocally asks fetcher for c, and another member each time, which may have what fetcher withholds. Both answer
// as the batches arrive.
func (f *siteFetcher) requestLocally(view component.View, c *candidate, fetcher int) {
	if !f.env.HasReached(view.Now, c.fetch.nextAt.SetIfAbsent(view.Now+firstFetchDelay)) {
		return
	}
	c.fetch.nextAt.Set(view.Now + component.TickInterval)
	mesh := f.peers.Mesh
	receivers := []*peers.Peer{mesh.FindMember(fetcher)}
	if c == f.awaited && view.Now > f.awaitedAt+mesh.GetNeededRoundTrip() {
		seed := peers.DrawSeed(uint64(view.Now), view.Self)
		receivers = append(receivers, mesh.FindMember(mesh.ChooseMember(mesh.GetSite(), seed, fetcher, mesh.IsAlive)))
	}
	sendRequest(f.env, &wire.Fetch{Height: c.Height, BlockHash: c.Hash, Indexes: c.ListMissingIndexes()}, receivers)
}

// listWindows returns the windows of the links that work. New ones share initialBytes.
func (f *siteFetcher) listWindows(initialBytes float64) (windows []*linkWindow) {
	for _, site := range f.peers.Mesh.ListNeededLinks() {
		index := slices.IndexFunc(f.windows, func(w *linkWindow) bool { return w.site == site })
		if index < 0 {
			index = len(f.windows)
			maxStripes := max(initialBytes/stripeBytes/float64(len(f.sites)-1), initialWindowStripes)
			f.windows = append(f.windows, &linkWindow{
				site: site, maxStripes: maxStripes, sources: map[string]*stripeSource{},
			})
		}
		windows = append(windows, f.windows[index])
	}
	return windows
}

// requestStripes asks for the stripes of candidates in order, as far as windows allow now.
func (f *siteFetcher) requestStripes(view component.View, candidates []*candidate, windows []*linkWindow) {
	var turn int
	for _, c := range candidates {
		fetch := f.getFetch(c)
		for index := range fetch.stripes {
			s := &fetch.stripes[index]
			for s.needsRequest() && len(s.requests) < maxStripeRequests {
				if len(windows) == 0 {
					return
				}
				turn %= len(windows)
				started := windows[turn].startRequest(f.env, view, f.peers.Mesh)
				if started == nil {
					windows = slices.Delete(windows, turn, turn+1)
					continue
				}
				turn++
				started.id = fetch.request.ID
				started.index = uint16(index)
				s.requests = append(s.requests, started)
				request := fetch.request
				request.Index = uint16(index)
				f.env.Outbox.SendBulk(started.source.peer.Name, wire.EncodeMessage(&request))
			}
		}
	}
}

// maxStripeRequests bounds the record of one stripe. A takeover precedes the last.
const maxStripeRequests = 16

// getFetch returns the transfer of c, and starts it if needed.
func (f *siteFetcher) getFetch(c *candidate) *stripedFetch {
	if index := slices.IndexFunc(f.fetches, func(fetch *stripedFetch) bool { return fetch.candidate == c }); index >= 0 {
		return f.fetches[index]
	}
	f.lastID++
	missing := c.ListMissingIndexes()
	f.env.Emit(event.BatchesFetched{Count: len(missing)})
	byteCount := max(c.EstimateMissingBytes(f.operationBytes), c.fetch.minPlannedBytes)
	f.fetches = append(f.fetches, newStripedFetch(c, f.lastID, missing, byteCount))
	return f.fetches[len(f.fetches)-1]
}

// handleStripe takes a stripe that sender was asked for. It returns the unverified batches that it completes, or nil.
func (f *siteFetcher) handleStripe(now time.Duration, sender *peers.Peer, message *wire.Stripe) *wire.Batches {
	for _, w := range f.windows {
		w.handleAnswer(now, sender, message)
	}
	index := slices.IndexFunc(f.fetches, func(fetch *stripedFetch) bool { return fetch.request.ID == message.ID })
	if index < 0 || int(message.Index) >= len(f.fetches[index].stripes) {
		return nil
	}
	s := &f.fetches[index].stripes[message.Index]
	if s.source != nil || !slices.ContainsFunc(s.requests, func(r *linkRequest) bool { return r.source.peer == sender }) {
		return nil
	}
	s.source = sender
	s.data = slices.Clone(message.Data)
	return f.fetches[index].joinStripes(now)
}

// recordDecision takes a decided block of byteCount bytes.
func (f *siteFetcher) recordDecision(block *chain.Block, byteCount int) {
	if block.Header.OperationCount > 0 {
		// After smaller operations the stripes of large ones would exceed wire.MaxStripeBytes, and get no answer.
		const gainDivisor, minOperationBytes = 4, 128
		sample := max((byteCount-len(block.Batches)*chain.MinBatchBytes)/block.Header.OperationCount, minOperationBytes)
		f.operationBytes += (sample - f.operationBytes) / gainDivisor
	}
}
