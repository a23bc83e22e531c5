package api

import (
	"cmp"
	"maps"
	"net"
	"sync"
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
// limited by their measured time. journal/decisions/clients/api-cost.md has the measurements.
const (
	// Queries and block streams of one signer.
	readTimePerSecond = 500 * time.Millisecond
	readTimeBurst     = 2 * time.Second
)

// localQuotaName owns the connections and reads on plaintext loopback. It is not a valid signer name.
const localQuotaName = "local clients"

// signerQuota is one signer's use of its Limits.
type signerQuota struct {
	name                             string
	signerRequests, signerOperations *rate.Limiter
	// refusedBytes limits the batches in which nothing can execute.
	refusedBytes *rate.Limiter
	readTime     timeBudget
	readSlot     *semaphore.Weighted
	// searchSlots bounds the searches of searchEarlierBlocks.
	searchSlots *semaphore.Weighted
	// forwardSlots bounds the reads that go to other sites, and servedSlots those that a validator has sent here.
	forwardSlots, servedSlots *semaphore.Weighted
	// searchMutex lets one of them run, so that any other read waits for one at most.
	searchMutex sync.Mutex
	// The counts are the sums over all keys.
	connectionCount, requestCount, subscriptionCount, waitingBatchCount atomic.Int64
	// keys is guarded by Server.quotaMutex.
	keys map[keyHolder]*quota
}

// keyHolder is the users of one key that share a reserve. Those on the validator's own machine have a separate one, so
// that the firm can revoke its only key while a thief uses it.
type keyHolder struct {
	key     chain.PublicKey
	isLocal bool
}

func newKeyHolder(key chain.PublicKey, remoteAddress string, localAddress net.Addr) keyHolder {
	return keyHolder{key, localAddress != nil && getHost(remoteAddress) == getHost(localAddress.String())}
}

// quota is one keyHolder's use of its signer's Limits. A key may exceed those within its reserve, so that no key can
// exclude another.
type quota struct {
	*signerQuota
	requests, operations                                           rateLimit
	connections, concurrentRequests, subscriptions, waitingBatches *slotCounter
	// keyReadSlot gives each key one waiter for readSlot.
	keyReadSlot *semaphore.Weighted
}

// computeReserve returns the part of limit that each key has whatever the other keys use.
func computeReserve(limit uint32) uint32 {
	const minReserve = 4 // Covers the concurrent calls of one command.
	return max(limit/chain.MaxPaymentKeys, min(limit, minReserve))
}

// getQuota is called with authenticated names and keys only, which bounds s.quotas.
func (s *Server) getQuota(name string, holder keyHolder) *quota {
	s.quotaMutex.Lock()
	defer s.quotaMutex.Unlock()
	signer := s.quotas[name]
	if signer == nil {
		signer = newSignerQuota(name, s.config.Limits)
		s.quotas[name] = signer
	}
	if signer.keys[holder] == nil {
		maps.DeleteFunc(signer.keys, func(other keyHolder, _ *quota) bool {
			return !s.backend.Ledger.CheckReader(name, other.key)
		})
		signer.keys[holder] = newKeyQuota(signer, s.config.Limits)
	}
	return signer.keys[holder]
}

func newSignerQuota(name string, limits Limits) *signerQuota {
	return &signerQuota{
		name:             name,
		signerRequests:   newLimiter(limits.RequestsPerSecond, 1),
		signerOperations: newLimiter(limits.OperationsPerSecond, chain.MaxBatchOperations),
		refusedBytes:     rate.NewLimiter(refusedBytesPerSecond, chain.MaxBatchBytes),
		readTime:         newTimeBudget(readTimePerSecond, readTimeBurst),
		readSlot:         semaphore.NewWeighted(1),
		forwardSlots:     semaphore.NewWeighted(maxSignerForwardedReads),
		servedSlots:      semaphore.NewWeighted(maxForwardedReads),
		searchSlots:      semaphore.NewWeighted(maxSearchCount),
		keys:             map[keyHolder]*quota{},
	}
}

func newKeyQuota(signer *signerQuota, limits Limits) *quota {
	return &quota{
		signerQuota: signer,
		requests:    rateLimit{signer.signerRequests, newLimiter(computeReserve(limits.RequestsPerSecond), 1)},
		operations: rateLimit{
			signer.signerOperations, newLimiter(computeReserve(limits.OperationsPerSecond), chain.MaxBatchOperations),
		},
		connections:        &slotCounter{signerCount: &signer.connectionCount, limit: limits.Connections},
		concurrentRequests: &slotCounter{signerCount: &signer.requestCount, limit: limits.ConcurrentRequests},
		subscriptions:      &slotCounter{signerCount: &signer.subscriptionCount, limit: limits.Subscriptions},
		waitingBatches:     &slotCounter{signerCount: &signer.waitingBatchCount, limit: limits.WaitingBatches},
		keyReadSlot:        semaphore.NewWeighted(1),
	}
}

func newLimiter(perSecond uint32, minBurst int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), max(int(perSecond), minBurst))
}

// rateLimit is a signer's rate, and one key's reserve of it.
type rateLimit struct {
	signer, reserve *rate.Limiter
}

// tryCharge charges both limiters, so that the reserve adds no burst for a signer that uses one key.
func (l rateLimit) tryCharge(count int) bool {
	now := time.Now()
	isWithinReserve := l.reserve.AllowN(now, count)
	return l.signer.AllowN(now, count) || isWithinReserve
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

// slotCounter is one key's counting semaphore, which never blocks.
type slotCounter struct {
	keyCount    atomic.Int64
	signerCount *atomic.Int64
	limit       uint32
}

func (c *slotCounter) tryAcquire() bool {
	isWithinReserve := c.keyCount.Add(1) <= int64(computeReserve(c.limit))
	if c.signerCount.Add(1) > int64(c.limit) && !isWithinReserve {
		c.release()
		return false
	}
	return true
}

func (c *slotCounter) release() {
	c.keyCount.Add(-1)
	c.signerCount.Add(-1)
}
