package api

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/internal/chain"
)

// Limits applies to each signer separately. A zero field selects its default.
type Limits struct {
	// RequestsPerSecond counts calls and streamed batches. Default 40,000.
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

// Each signer may keep the server busy with reads of blocks, IDs and account pages for half of the time, and for
// readBudgetBurst at once. The cost of such a read ranges from a cache hit to decoding a full block.
const (
	readBudgetPerSecond = 500 * time.Millisecond
	readBudgetBurst     = 2 * time.Second
)

// localQuotaName owns the connections and reads on plaintext loopback. It is not a valid signer name.
const localQuotaName = "local clients"

// quota is one signer's use of its Limits.
type quota struct {
	name                                                           string
	requests, operations                                           *rate.Limiter
	readMicroseconds                                               *rate.Limiter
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
			name:             name,
			requests:         rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), int(limits.RequestsPerSecond)),
			operations:       rate.NewLimiter(rate.Limit(limits.OperationsPerSecond), max(int(limits.OperationsPerSecond), chain.MaxBatchOperations)),
			readMicroseconds: rate.NewLimiter(rate.Limit(readBudgetPerSecond.Microseconds()), int(readBudgetBurst.Microseconds())),
		}
		q.connections.limit, q.concurrentRequests.limit = int64(limits.Connections), int64(limits.ConcurrentRequests)
		q.subscriptions.limit, q.waitingBatches.limit = int64(limits.Subscriptions), int64(limits.WaitingBatches)
		s.quotas[name] = q
	}
	return q
}

// chargeReadTime charges the time since start, after the fact.
func (q *quota) chargeReadTime(start time.Time) {
	q.readMicroseconds.ReserveN(time.Now(), int(min(time.Since(start), readBudgetBurst).Microseconds()))
}

func (q *quota) hasReadBudget() bool { return q.readMicroseconds.Tokens() > 0 }

// waitForReadBudget blocks until earlier charges are paid off.
func (q *quota) waitForReadBudget(ctx context.Context) error {
	if err := q.readMicroseconds.Wait(ctx); err != nil {
		return newRefusalError(codeOverloaded, "the read time budget of %s is exhausted", q.name)
	}
	return nil
}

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
