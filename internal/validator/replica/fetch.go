package replica

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// firstFetchDelay lets batches that are already on their way arrive.
	firstFetchDelay = 40 * time.Millisecond
	maxFetchDelay   = 3 * time.Second
	// After maxOutlineFetches the outline itself may be wrong, and the manifest is fetched instead.
	maxOutlineFetches = 4
	// fetchChunkBytes keeps each answer small, so that the first batches are usable early.
	fetchChunkBytes = 128 << 10
)

type fetchState struct {
	nextAt       time.Duration // 0 until something is found missing.
	attemptCount int
	// waiters are the requests, one per peer across its connections, for data that the candidate does not hold yet.
	waiters []fetchWaiter
}

type fetchWaiter struct {
	peer    *peer
	request *wire.Fetch
}

// fetchCandidate asks for what c lacks: first through the site's relay, which asks the proposer once
// for the whole site, and then from the proposer and the validators that voted for the block.
func (r *Replica) fetchCandidate(state *heightState, c *candidate) {
	if c.fetch.nextAt == 0 {
		c.fetch.nextAt = r.now + firstFetchDelay
	}
	if !r.hasReached(c.fetch.nextAt) {
		return
	}
	request := &wire.Fetch{Height: state.height, BlockHash: c.hash}
	if c.outline != nil {
		for index, id := range c.outline.ShortIDs {
			if c.outline.isMissing(id) {
				request.Indexes = append(request.Indexes, uint32(index))
			}
		}
	} else if c.manifest != nil {
		for index, id := range c.manifest.BatchIDs {
			if c.isMissing(id) {
				request.Indexes = append(request.Indexes, uint32(index))
			}
		}
	}
	source := r.peers.byName[r.router.GetLocalRelay(state.height)]
	holders := r.listHolders(state, c)
	if (source == nil || c.fetch.attemptCount > 0) && len(holders) > 0 {
		source = holders[max(0, c.fetch.attemptCount-1)%len(holders)]
	}
	// The allowance per batch covers TCP slow start when much of a block is missing.
	delay := 100*time.Millisecond + r.getLongestRoundTrip() + time.Duration(len(request.Indexes))*2*time.Millisecond
	c.fetch.nextAt = r.now + min(delay<<min(c.fetch.attemptCount/2, 8), maxFetchDelay)
	c.fetch.attemptCount++
	r.wakeAt(c.fetch.nextAt)
	if source != nil {
		r.counters.BatchesFetched += uint64(len(request.Indexes))
		r.outbox.Send(source.name, relay.ClassControl, request)
	}
}

// listHolders returns the connected peers that should hold c: those that voted for it, nearest first,
// with its proposer after the nearest.
func (r *Replica) listHolders(state *heightState, c *candidate) (holders []*peer) {
	for _, group := range state.machine.ListRetransmission(0) {
		if group.BlockHash != c.hash {
			continue
		}
		for validator := range group.Signers.IterateIndexes() {
			if holder := r.peers.byName[state.epoch.Validators[validator].Name]; holder != nil && !slices.Contains(holders, holder) {
				holders = append(holders, holder)
			}
		}
	}
	slices.SortStableFunc(holders, func(a, b *peer) int { return int(r.getRoundTrip(a) - r.getRoundTrip(b)) })
	if proposal := state.machine.GetProposal(state.machine.GetRound()); proposal != nil && proposal.BlockHash == c.hash {
		if proposer := r.peers.byName[state.epoch.Validators[proposal.Validator].Name]; proposer != nil {
			holders = slices.Insert(holders, min(1, len(holders)), proposer)
		}
	}
	return holders
}

func (r *Replica) answerFetch(sender *peer, request *wire.Fetch) {
	var c *candidate
	if state := r.findHeight(request.Height); state != nil {
		c = state.findCandidate(request.BlockHash)
	} else if index := slices.IndexFunc(r.decided, func(decided *candidate) bool { return decided.hash == request.BlockHash }); index >= 0 {
		c = r.decided[index]
	}
	if c == nil || c.validationErr != nil || len(request.Indexes) > wire.MaxBlockBatches {
		return
	}
	c.fetch.waiters = slices.DeleteFunc(c.fetch.waiters, func(waiter fetchWaiter) bool { return waiter.peer.name == sender.name })
	c.fetch.waiters = append(c.fetch.waiters, fetchWaiter{sender, request})
	r.serveFetchWaiters(c)
}

// serveFetchWaiters sends each waiter what c holds of its request.
func (r *Replica) serveFetchWaiters(c *candidate) {
	if c.manifest == nil {
		return
	}
	c.fetch.waiters = slices.DeleteFunc(c.fetch.waiters, func(waiter fetchWaiter) bool {
		if len(waiter.request.Indexes) == 0 {
			if r.chargeBudget(waiter.peer, len(c.manifest.BatchIDs)*len(chain.Hash{})) {
				r.outbox.Send(waiter.peer.name, relay.ClassData, &wire.Manifest{Manifest: c.manifest})
			}
			return true
		}
		answer, answerBytes := new(wire.Batches), 0
		sendAnswer := func() {
			if answerBytes > 0 && r.chargeBudget(waiter.peer, answerBytes) {
				r.outbox.Send(waiter.peer.name, relay.ClassData, answer)
			}
			answer, answerBytes = new(wire.Batches), 0
		}
		waiter.request.Indexes = slices.DeleteFunc(waiter.request.Indexes, func(index uint32) bool {
			if int(index) >= len(c.manifest.BatchIDs) {
				return true
			}
			batch := c.batches[c.manifest.BatchIDs[index]]
			if batch != nil {
				answer.Encoded = append(answer.Encoded, batch.Encoded)
				if answerBytes += len(batch.Encoded); answerBytes >= fetchChunkBytes {
					sendAnswer()
				}
			}
			return batch != nil
		})
		sendAnswer()
		return len(waiter.request.Indexes) == 0
	})
}

func (r *Replica) handleManifest(manifest *chain.Manifest) {
	if state := r.findHeight(manifest.Header.Height); state != nil {
		if c := state.findCandidate(manifest.Header.ComputeHash()); c != nil && c.manifest == nil {
			r.setManifest(c, manifest)
			for _, id := range manifest.BatchIDs {
				if batch := r.mempool.Get(id); batch != nil {
					c.addBatch(batch)
				}
			}
		}
	}
}
