package api

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
)

// Limits applies to each signer separately. A zero field selects its default.
type Limits struct {
	// RequestsPerSecond counts calls, and streamed batches and probes. Default 40,000.
	RequestsPerSecond uint32
	// OperationsPerSecond counts submitted operations. Default 200,000.
	OperationsPerSecond uint32
	// Connections: default 256.
	Connections uint32
	// ConcurrentRequests counts calls in progress, including those that wait for a commit. Default 256.
	ConcurrentRequests uint32
	// Subscriptions counts block streams and other calls with large responses. Default 16.
	Subscriptions uint32
	// WaitingBatches counts batches whose result has not been written yet. Default 32,768.
	WaitingBatches uint32
}

func (l *Limits) applyDefaults() {
	l.RequestsPerSecond = cmp.Or(l.RequestsPerSecond, 40_000)
	l.OperationsPerSecond = cmp.Or(l.OperationsPerSecond, 200_000)
	l.Connections = cmp.Or(l.Connections, 256)
	l.ConcurrentRequests = cmp.Or(l.ConcurrentRequests, 256)
	l.Subscriptions = cmp.Or(l.Subscriptions, 16)
	l.WaitingBatches = cmp.Or(l.WaitingBatches, 32_768)
}

// The cost of reading a block ranges from a cache hit to decoding megabytes, so such reads are
// limited by their measured time. journal/api-cost.md has the measurements.
const (
	// Queries and block streams of one signer.
	readTimePerSecond = 500 * time.Millisecond
	readTimeBurst     = 2 * time.Second
	// Fetching the originals of retried operations, which delays the other results of a stream.
	originalTimePerSecond = 10 * time.Millisecond
	originalTimeBurst     = 100 * time.Millisecond
)

// localQuotaName owns the connections and reads on plaintext loopback. It is not a valid signer name.
const localQuotaName = "local clients"

// quota is one signer's use of its Limits.
type quota struct {
	name                 string
	requests, operations *rate.Limiter
	// refusedBytes limits the batches in which nothing can execute.
	refusedBytes                                                   *rate.Limiter
	readTime, originalTime                                         timeBudget
	readSlot                                                       *semaphore.Weighted
	connections, concurrentRequests, subscriptions, waitingBatches slotCounter
}

// getQuota is called with authenticated names only, which bounds s.quotas.
func (s *Server) getQuota(name string) *quota {
	s.quotaMutex.Lock()
	defer s.quotaMutex.Unlock()
	q := s.quotas[name]
	if q == nil {
		limits := s.config.Limits
		q = &quota{
			name:     name,
			requests: rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), int(limits.RequestsPerSecond)),
			operations: rate.NewLimiter(
				rate.Limit(limits.OperationsPerSecond),
				max(int(limits.OperationsPerSecond), chain.MaxBatchOperations),
			),
			refusedBytes: rate.NewLimiter(refusedBytesPerSecond, chain.MaxBatchBytes),
			readTime:     newTimeBudget(readTimePerSecond, readTimeBurst),
			originalTime: newTimeBudget(originalTimePerSecond, originalTimeBurst),
			readSlot:     semaphore.NewWeighted(1),
		}
		q.connections.limit, q.concurrentRequests.limit = int64(limits.Connections), int64(limits.ConcurrentRequests)
		q.subscriptions.limit, q.waitingBatches.limit = int64(limits.Subscriptions), int64(limits.WaitingBatches)
		s.quotas[name] = q
	}
	return q
}

// timeBudget is a token bucket of microseconds that is charged after the work, and so can go negative.
type timeBudget struct {
	limiter *rate.Limiter
}

func newTimeBudget(perSecond, burst time.Duration) timeBudget {
	return timeBudget{rate.NewLimiter(rate.Limit(perSecond.Microseconds()), int(burst.Microseconds()))}
}

func (b timeBudget) chargeSince(start time.Time) {
	b.limiter.ReserveN(time.Now(), min(int(time.Since(start).Microseconds()), b.limiter.Burst()))
}

func (b timeBudget) isExhausted() bool { return b.limiter.Tokens() <= 0 }

// slotCounter is a counting semaphore that never blocks.
type slotCounter struct {
	used  atomic.Int64
	limit int64
}

func (c *slotCounter) tryAcquire() bool {
	if c.used.Add(1) > c.limit {
		c.used.Add(-1)
		return false
	}
	return true
}

func (c *slotCounter) release() { c.used.Add(-1) }
