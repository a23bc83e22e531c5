package repair

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/timer"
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
	height   uint64
	response chan response
}

// fetcher has at most one request outstanding for each source. Calls that name different sources may run concurrently,
// and deliverResponse may run at any time.
type fetcher struct {
	config Config
	// pending holds a *pendingRequest, and demotedAt a time.Time, by peer.
	pending, demotedAt sync.Map
	// failedPeers holds the peers that have not answered a query with a block, until all have failed.
	failedPeers recent.Map[request, map[string]bool]
	renamed     map[string]*renamedDirectory
}

func newFetcher(config Config) *fetcher {
	f := &fetcher{config: config, renamed: map[string]*renamedDirectory{}}
	for name, open := range config.RenamedDirectories {
		f.renamed[name] = &renamedDirectory{name: name, config: &f.config, open: open}
	}
	return f
}

// closeRenamedDirectories releases their locks and files until the next request.
func (f *fetcher) closeRenamedDirectories() {
	for _, directory := range f.renamed {
		directory.closeBlockLog()
	}
}

func (f *fetcher) deliverResponse(peer string, answer response) (isExpected bool) {
	value, _ := f.pending.Load(peer)
	pending, isPending := value.(*pendingRequest)
	if !isPending || pending.height != answer.height || !f.pending.CompareAndDelete(peer, pending) {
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
		value, _ := f.demotedAt.Load(peer)
		if failed[peer] {
			ranks[peer] = math.MaxInt64
		} else if demotedAt, _ := value.(time.Time); time.Since(demotedAt) < demotionPeriod {
			ranks[peer] = demotedAt.UnixNano()
		} else if f.config.IsNearby(peer) {
			ranks[peer] = -1
		}
	}
	slices.SortStableFunc(peers, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return peers[:min(len(peers), maxPeersPerFetch)]
}

// anyPeer is the source of a fetch that may use every peer.
const anyPeer = ""

// fetchAncestors returns up to count verified blocks below child, highest first, and the header of the lowest.
func (f *fetcher) fetchAncestors(
	ctx context.Context, child *chain.Header, count int, epochs *chain.EpochHistory, source string,
) (ancestors []blocklog.StoredBlock, lowest *chain.Header) {
	query := request{child.Height - 1, uint16(count)}
	fetchFrom := func(peer string) bool {
		requestedAt := time.Now()
		received := f.sendRequest(ctx, peer, query).blocks
		receivedAt := time.Now()
		ancestors = received[:min(len(received), count)]
		var err error
		if lowest, err = f.verifyAncestors(ancestors, child, epochs); err != nil {
			f.config.Logger.Warn("peer sent an invalid block for repair", "peer", peer, "error", err)
			ancestors = nil
		}
		if len(ancestors) == 0 || receivedAt.Sub(requestedAt) > slowResponseTime {
			f.demotedAt.Store(peer, receivedAt)
		}
		timer.Sleep(ctx, verificationIdleFactor*time.Since(receivedAt))
		return len(ancestors) > 0
	}
	if source == anyPeer {
		f.askPeers(ctx, query, fetchFrom)
	} else {
		fetchFrom(source)
	}
	return ancestors, lowest
}

// askPeers calls tryPeer for the sources of query, until it reports success.
func (f *fetcher) askPeers(ctx context.Context, query request, tryPeer func(peer string) bool) {
	for name := range f.renamed {
		if tryPeer(name) {
			return
		}
	}
	failed, isKnown := f.failedPeers.Get(query)
	if !isKnown {
		failed = map[string]bool{}
	}
	for _, peer := range f.listSources(failed) {
		if failed[peer] = !tryPeer(peer); !failed[peer] || ctx.Err() != nil {
			return
		}
	}
	f.failedPeers.Rotate(trackedQueryCount)
	f.failedPeers.Put(query, failed)
}

// sendRequest returns the answer of peer, which is empty after a timeout.
func (f *fetcher) sendRequest(ctx context.Context, peer string, q request) response {
	if directory := f.renamed[peer]; directory != nil {
		return directory.answerRequest(q)
	}
	pending := &pendingRequest{q.height, make(chan response, 1)}
	f.pending.Store(peer, pending)
	defer f.pending.Delete(peer)
	f.config.Send(peer, codec.Encode(q))
	select {
	case answer := <-pending.response:
		return answer
	case <-time.After(responseTimeout):
	case <-ctx.Done():
	}
	return response{}
}

func (f *fetcher) verifyAncestors(
	ancestors []blocklog.StoredBlock, child *chain.Header, epochs *chain.EpochHistory,
) (lowest *chain.Header, err error) {
	for _, block := range ancestors {
		if child, err = block.Verify(f.config.ChainID, child, epochs, f.config.Verifier); err != nil {
			return nil, err
		}
	}
	return child, nil
}
