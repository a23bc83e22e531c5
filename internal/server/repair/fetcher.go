package repair

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/storage/store"
)

const (
	responseTimeout = 10 * time.Second
	// A peer whose answer is empty, invalid or slower than slowResponseTime is asked last for demotionPeriod,
	// which is long enough for every other peer to be tried first.
	slowResponseTime = 2 * time.Second
	demotionPeriod   = time.Hour
	// maxPeersPerFetch bounds the time that a block which nobody has can delay other work.
	maxPeersPerFetch = 8
	// verificationIdleFactor is the idle time per unit of verification time, which leaves the CPU to consensus.
	verificationIdleFactor = 3
	// trackedQueryCount is the least number of failed queries for which the fetcher remembers whom it has asked.
	trackedQueryCount = 1024
)

type pendingRequest struct {
	peer     string
	height   uint64
	response chan response
}

// fetcher has one request outstanding. Only deliverResponse may be called from other goroutines.
type fetcher struct {
	config    Config
	pending   atomic.Pointer[pendingRequest]
	demotedAt map[string]time.Time
	// failedPeers holds the peers that have not answered a query with a block, until all have failed.
	failedPeers recent.Map[request, map[string]bool]
}

func newFetcher(config Config) *fetcher {
	return &fetcher{config: config, demotedAt: map[string]time.Time{}}
}

func (f *fetcher) deliverResponse(peer string, answer response) (isExpected bool) {
	pending := f.pending.Load()
	if pending == nil || pending.peer != peer || pending.height != answer.height ||
		!f.pending.CompareAndSwap(pending, nil) {
		return false
	}
	pending.response <- answer
	return true
}

// listSources returns nearby peers, then the others, then the demoted ones with the earliest demotion first.
// Those in failed come last, so that repetitions of a query reach every peer. It clears failed once that has all.
func (f *fetcher) listSources(failed map[string]bool) []string {
	peers := f.config.ListPeers()
	if !slices.ContainsFunc(peers, func(peer string) bool { return !failed[peer] }) {
		clear(failed)
	}
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	ranks := map[string]int64{}
	for _, peer := range peers {
		if failed[peer] {
			ranks[peer] = math.MaxInt64
		} else if demotedAt := f.demotedAt[peer]; time.Since(demotedAt) < demotionPeriod {
			ranks[peer] = demotedAt.UnixNano()
		} else if f.config.IsNearby(peer) {
			ranks[peer] = -1
		}
	}
	slices.SortStableFunc(peers, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return peers[:min(len(peers), maxPeersPerFetch)]
}

// fetchAncestors returns up to count verified blocks below child, highest first, and the header of the lowest.
func (f *fetcher) fetchAncestors(
	ctx context.Context, child *chain.Header, count int, epochs *chain.EpochHistory, acceptsPeer peerFilter,
) (ancestors []store.StoredBlock, lowest *chain.Header) {
	query := request{child.Height - 1, uint16(count)}
	ancestors = f.fetchBlocks(ctx, query, acceptsPeer, func(received []store.StoredBlock) (err error) {
		lowest, err = f.verifyAncestors(received, child, epochs)
		return err
	})
	return ancestors, lowest
}

// fetchBlocks returns the first answer to query that has a block and passes acceptsPeer and verify, or nil.
func (f *fetcher) fetchBlocks(
	ctx context.Context, query request, acceptsPeer peerFilter, verify func([]store.StoredBlock) error,
) (blocks []store.StoredBlock) {
	failed, isKnown := f.failedPeers.Get(query)
	if !isKnown {
		failed = map[string]bool{}
	}
	for _, peer := range f.listSources(failed) {
		requestedAt := time.Now()
		received := f.requestBlocks(ctx, peer, query)
		responseTime := time.Since(requestedAt)
		if len(received) > 0 && !acceptsPeer(peer) {
			received = nil
		}
		receivedAt := time.Now()
		if blocks = received[:min(len(received), int(query.count))]; len(blocks) > 0 {
			if err := verify(blocks); err != nil {
				f.config.Logger.Warn("peer sent an invalid block for repair", "peer", peer, "error", err)
				blocks = nil
			}
		}
		if len(blocks) == 0 || responseTime > slowResponseTime {
			f.demotedAt[peer] = receivedAt
		}
		failed[peer] = len(blocks) == 0
		if !sleep(ctx, verificationIdleFactor*time.Since(receivedAt)) || len(blocks) > 0 {
			break
		}
	}
	if len(blocks) == 0 {
		f.failedPeers.Rotate(trackedQueryCount)
		f.failedPeers.Put(query, failed)
	}
	return blocks
}

func (f *fetcher) requestBlocks(ctx context.Context, peer string, q request) []store.StoredBlock {
	pending := &pendingRequest{peer, q.height, make(chan response, 1)}
	f.pending.Store(pending)
	defer f.pending.Store(nil)
	f.config.Send(peer, codec.Encode(q))
	select {
	case answer := <-pending.response:
		return answer.blocks
	case <-time.After(responseTimeout):
	case <-ctx.Done():
	}
	return nil
}

func (f *fetcher) verifyAncestors(
	ancestors []store.StoredBlock, child *chain.Header, epochs *chain.EpochHistory,
) (lowest *chain.Header, err error) {
	for _, block := range ancestors {
		if child, err = block.Verify(f.config.ChainID, child, epochs, f.config.Verifier); err != nil {
			return nil, err
		}
	}
	return child, nil
}
