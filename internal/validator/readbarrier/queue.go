package readbarrier

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	// maxTreeDepth divides a path among the three stages and an observer's collector.
	maxTreeDepth      = chain.MaxNoncePathLength / 4
	maxQueuedRequests = 1 << maxTreeDepth
	// maxClientRequests leaves room for observers.
	maxClientRequests = maxQueuedRequests * 3 / 4
	maxSignerRequests = 256
	maxPeerRequests   = 16
	// maxRounds bounds the unfinished rounds of a stage.
	maxRounds = 256
	// intervalPerValidator separates the rounds of a stage, for each validator that a round covers. A stage so handles at
	// most 2,500 statements a second.
	intervalPerValidator = 400 * time.Microsecond
)

type request struct {
	nonce    chain.Hash
	onResult func(Result)
}

// requestQueue holds the requests that wait for the next round of a stage.
type requestQueue struct {
	requests         []request
	countByRequester map[string]int
	nextRoundAt      time.Duration
}

// addRequest reports false if the queue is full, or holds requesterLimit requests of requester.
func (q *requestQueue) addRequest(requester string, requesterLimit int, added request) bool {
	if len(q.requests) == maxQueuedRequests || q.countByRequester[requester] == requesterLimit {
		return false
	}
	if q.countByRequester == nil {
		q.countByRequester = map[string]int{}
	}
	q.countByRequester[requester]++
	q.requests = append(q.requests, added)
	return true
}

// takeBatch empties the queue and delays the next batch by interval. It returns nil if no batch is due.
func (q *requestQueue) takeBatch(env *component.Environment, now, interval time.Duration) *requestBatch {
	if len(q.requests) == 0 || !env.HasReached(now, q.nextRoundAt) {
		return nil
	}
	batch := &requestBatch{requests: q.requests}
	*q = requestQueue{nextRoundAt: now + interval}
	nonces := make([]chain.Hash, len(batch.requests))
	for index, queued := range batch.requests {
		nonces[index] = queued.nonce
	}
	batch.root, batch.paths = chain.BuildNonceTree(nonces)
	return batch
}

// requestBatch holds the requests that share a round, and the tree of their nonces.
type requestBatch struct {
	requests []request
	root     chain.Hash
	paths    [][]chain.Hash
}

// deliverResult passes a result for the root to each request.
func (b *requestBatch) deliverResult(result Result) {
	for index, answered := range b.requests {
		answered.onResult(Result{Height: result.Height, Proof: result.Proof.PrependPath(b.paths[index]), Err: result.Err})
	}
}
