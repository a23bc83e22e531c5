// Package blocksync plans the download of committed blocks for a validator that is behind. It runs
// beside consensus at all times; there is no catch-up mode to enter or leave.
package blocksync

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// ResponseBytes is the size after which a server adds no further block to a response.
	ResponseBytes = 1 << 20

	// linkResponseBytes replace ResponseBytes on slow links, where those would take longer than their timeout.
	linkResponseBytes = 192 << 10

	// RetryDelay is the time for which a peer gets no request after it has failed.
	RetryDelay = 2 * time.Second

	// maxRequests keep the link to a distant site busy.
	maxRequests      = 8
	maxRequestBlocks = 64
	// A request is overdue after baseTimeout and timeoutRoundTrips, which allow for TCP slow start. Another peer is then
	// asked too.
	baseTimeout       = 500 * time.Millisecond
	timeoutRoundTrips = 10
	// hedgeDelay is ample for the few blocks that a validator near the tip lacks. It follows two round trips, and one
	// more for each bytesPerRoundTrip of a block, which an idle connection needs for TCP slow start.
	hedgeDelay        = 100 * time.Millisecond
	bytesPerRoundTrip = 256 << 10
	maxBufferedBytes  = 32 << 20
	// A link has recovered if its round trip has fallen to half, from at least recoveredRoundTrip.
	recoveredRoundTrip = 700 * time.Millisecond
)

// Source is a connected peer and the blocks that it claims to hold.
type Source struct {
	Peer       string
	BaseHeight uint64
	Height     uint64
	// RoundTrip is that of the peer's site, so the peers of one site take turns.
	RoundTrip time.Duration
	// IsSlow sources get one request at a time between them, and no hedge. A response that is no longer needed still
	// occupies the link, and further ones would keep it slow.
	IsSlow bool
}

func (s Source) hasBlock(height uint64) bool { return s.BaseHeight <= height && height <= s.Height }

// Request is a message to send.
type Request struct {
	Peer    string
	Message wire.BlocksRequest
}

// Block is a downloaded block that nobody has verified.
type Block struct {
	wire.EncodedBlock
	Peer string
}

type pendingRequest struct {
	Request
	hedgeAt, deadline time.Duration
	roundTrip         time.Duration // Of its source, when it was sent.
	isOverdue, isSlow bool
}

func (r *pendingRequest) occupiesSlowLink() bool { return r.isSlow && !r.isOverdue }

func (r *pendingRequest) coversHeight(height uint64) bool {
	return height >= r.Message.Height && height < r.Message.Height+uint64(r.Message.Count)
}

// Syncer tracks requests and downloaded blocks. It is not safe for concurrent use.
type Syncer struct {
	pending       []*pendingRequest // At most one per peer.
	blocks        map[uint64]Block
	bufferedBytes int
	// failedAt holds the last failure of each peer that has not answered in time since.
	failedAt map[string]time.Duration
	// requestLimit and blocksPerRequest grow with timely responses and halve after a timeout,
	// so a slow link carries one small request at a time.
	requestLimit     int
	blocksPerRequest int
	rotation         int
	// TipBytes is the size of the latest block, and the estimate for the next.
	TipBytes int
	// LinkRequestCount, if not 0, replaces requestLimit, for sources that are spread over slow links. A request takes
	// seconds there, so a limit that grows with each response would leave most links idle.
	LinkRequestCount int
}

// New returns an idle Syncer. rotation makes validators start with different sources.
func New(rotation int) *Syncer {
	return &Syncer{
		blocks: map[uint64]Block{}, failedAt: map[string]time.Duration{}, requestLimit: 1, blocksPerRequest: 1,
		rotation: rotation,
	}
}

// PlanRequests returns the requests to send for the blocks above height.
func (s *Syncer) PlanRequests(now time.Duration, height uint64, sources []Source) (requests []Request) {
	s.releaseOutdatedRequests(sources)
	activeCount := s.expireRequests(now, height)
	sources = slices.DeleteFunc(slices.Clone(sources), func(source Source) bool {
		return !s.isAvailable(now, source.Peer)
	})
	requestLimit := cmp.Or(s.LinkRequestCount, s.requestLimit)
	limit := height + uint64(2*(requestLimit+s.LinkRequestCount)*s.blocksPerRequest)
	for first := height + 1; first <= limit && activeCount < requestLimit; first++ {
		if !s.isNeeded(first) {
			continue
		}
		if first > height+1 && s.bufferedBytes >= maxBufferedBytes {
			break
		}
		count := 1
		for count < s.blocksPerRequest && s.isNeeded(first+uint64(count)) {
			count++
		}
		if slices.ContainsFunc(s.pending, (*pendingRequest).occupiesSlowLink) {
			sources = slices.DeleteFunc(sources, func(source Source) bool { return source.IsSlow })
		}
		index := s.chooseSource(sources, first, count)
		if index < 0 {
			break
		}
		requests = append(requests, s.addRequest(now, sources[index], first, count))
		sources = slices.Delete(sources, index, index+1)
		activeCount++
	}
	return requests
}

// PlanHedge repeats the request for the block after height to a random source if every earlier one is late, within half
// of maxRequests. The nearest sources may all be faulty, and each would cost a timeout.
func (s *Syncer) PlanHedge(now time.Duration, height uint64, sources []Source) []Request {
	var lateCount int
	for _, request := range s.pending {
		if request.coversHeight(height+1) && !request.isOverdue {
			if now < request.hedgeAt && !request.isSlow {
				return nil
			}
			lateCount++
		}
	}
	if _, isBuffered := s.blocks[height+1]; isBuffered || lateCount == 0 || lateCount >= maxRequests/2 {
		return nil
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(source Source) bool {
		return source.IsSlow || !source.hasBlock(height+1) || !s.isAvailable(now, source.Peer)
	})
	if len(sources) == 0 {
		return nil
	}
	s.rotation++
	source := sources[rand.NewPCG(uint64(s.rotation), height).Uint64()%uint64(len(sources))]
	return []Request{s.addRequest(now, source, height+1, s.blocksPerRequest)}
}

// isAvailable reports whether peer may get a request. That replaces an overdue one.
func (s *Syncer) isAvailable(now time.Duration, peer string) bool {
	if index := s.findRequest(peer); index >= 0 && !s.pending[index].isOverdue {
		return false
	}
	failedAt, hasFailed := s.failedAt[peer]
	return !hasFailed || now >= failedAt+RetryDelay
}

func (s *Syncer) addRequest(now time.Duration, source Source, first uint64, count int) Request {
	count = int(min(uint64(count), source.Height-first+1))
	request := Request{Peer: source.Peer, Message: wire.BlocksRequest{Height: first, Count: count}}
	s.removeRequest(source.Peer)
	s.pending = append(s.pending, &pendingRequest{
		Request: request, isSlow: source.IsSlow, roundTrip: source.RoundTrip,
		hedgeAt:  now + hedgeDelay + time.Duration(2+s.TipBytes/bytesPerRoundTrip)*source.RoundTrip,
		deadline: now + baseTimeout + timeoutRoundTrips*source.RoundTrip,
	})
	return request
}

func (s *Syncer) removeRequest(peer string) {
	s.pending = slices.DeleteFunc(s.pending, func(request *pendingRequest) bool { return request.Peer == peer })
}

// releaseOutdatedRequests lets other sources be asked for the blocks of a request whose link has since recovered. Its
// deadline is that of the slow link, and its response may wait behind that link's backlog, or be lost in a reset.
func (s *Syncer) releaseOutdatedRequests(sources []Source) {
	for _, request := range s.pending {
		if request.roundTrip >= recoveredRoundTrip && slices.ContainsFunc(sources, func(source Source) bool {
			return source.Peer == request.Peer && 2*source.RoundTrip <= request.roundTrip
		}) {
			request.isOverdue = true
		}
	}
}

// expireRequests marks the overdue requests, whose responses are still accepted, since on a slow link all are late. It
// returns the number of other requests for blocks above height.
func (s *Syncer) expireRequests(now time.Duration, height uint64) (activeCount int) {
	for _, request := range s.pending {
		isUseful := request.Message.Height+uint64(request.Message.Count) > height+1
		switch {
		case request.isOverdue:
		case now >= request.deadline:
			request.isOverdue = true
			s.failedAt[request.Peer] = now
			if isUseful {
				s.requestLimit = max(1, s.requestLimit/2)
				s.blocksPerRequest = max(1, s.blocksPerRequest/2)
			}
		case isUseful:
			activeCount++
		}
	}
	return activeCount
}

func (s *Syncer) isNeeded(height uint64) bool {
	_, isBuffered := s.blocks[height]
	return !isBuffered && !slices.ContainsFunc(s.pending, func(request *pendingRequest) bool {
		return !request.isOverdue && request.coversHeight(height)
	})
}

// chooseSource prefers a source that has not failed lately, then one with the whole range, then the nearest.
func (s *Syncer) chooseSource(sources []Source, first uint64, count int) int {
	best := -1
	s.rotation++
	for offset := range sources {
		index := (s.rotation + offset) % len(sources)
		source := sources[index]
		if !source.hasBlock(first) {
			continue
		}
		last := first + uint64(count) - 1
		if best < 0 || cmp.Or(
			cmp.Compare(s.failedAt[source.Peer], s.failedAt[sources[best].Peer]),
			cmp.Compare(min(sources[best].Height, last), min(source.Height, last)),
			cmp.Compare(source.RoundTrip, sources[best].RoundTrip),
		) < 0 {
			best = index
		}
	}
	return best
}

func (s *Syncer) findRequest(peer string) int {
	return slices.IndexFunc(s.pending, func(request *pendingRequest) bool { return request.Peer == peer })
}

// HandleResponse buffers the requested blocks above height. It ignores a response that was not requested.
func (s *Syncer) HandleResponse(now time.Duration, height uint64, peer string, response *wire.BlocksResponse) {
	index := s.findRequest(peer)
	if index < 0 || s.pending[index].Message.Height != response.Height {
		return
	}
	request := s.pending[index]
	s.pending = slices.Delete(s.pending, index, index+1)
	if len(response.Blocks) == 0 || len(response.Blocks) > request.Message.Count {
		s.failedAt[peer] = now
		return
	}
	responseBytes := 0
	for offset, block := range response.Blocks {
		blockHeight, size := response.Height+uint64(offset), len(block.Block)+len(block.Certificate)
		if _, isBuffered := s.blocks[blockHeight]; !isBuffered && blockHeight > height {
			s.blocks[blockHeight] = Block{block, peer}
			s.bufferedBytes += size
		}
		responseBytes += size
	}
	if len(response.Blocks) < request.Message.Count && responseBytes < ResponseBytes {
		s.failedAt[peer] = now // The peer has claimed the rest of the range, and withholds it.
	} else if !request.isOverdue {
		delete(s.failedAt, peer)
		s.requestLimit = min(s.requestLimit+1, maxRequests)
		targetBytes := ResponseBytes
		if s.LinkRequestCount > 0 {
			targetBytes = linkResponseBytes
		}
		s.blocksPerRequest = max(1,
			min(2*s.blocksPerRequest, maxRequestBlocks, targetBytes*len(response.Blocks)/max(responseBytes, 1)))
	}
}

// GetBlock returns the downloaded block at height.
func (s *Syncer) GetBlock(height uint64) (block Block, found bool) {
	block, found = s.blocks[height]
	return block, found
}

// RemoveBlock drops the downloaded block at height, if there is one.
func (s *Syncer) RemoveBlock(height uint64) {
	block := s.blocks[height]
	delete(s.blocks, height)
	s.bufferedBytes -= len(block.Block) + len(block.Certificate)
}

// Reject discards everything from a peer that sent an invalid block.
func (s *Syncer) Reject(now time.Duration, peer string) {
	s.failedAt[peer] = now
	for height, block := range s.blocks {
		if block.Peer == peer {
			s.RemoveBlock(height)
		}
	}
}

// ForgetPeer drops the request to a peer that has disconnected.
func (s *Syncer) ForgetPeer(now time.Duration, peer string) {
	if s.findRequest(peer) >= 0 {
		s.failedAt[peer] = now
	}
	s.removeRequest(peer)
}
