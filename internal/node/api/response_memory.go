package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
)

const (
	// maxResponseMemoryBytes bounds the large responses of all signers that are being built or written.
	maxResponseMemoryBytes = 128 << 20
	// responseReservationBytes stands for a response whose size is not known yet. It covers the largest.
	responseReservationBytes = 3 * chain.MaxBlockBytesLimit
	// evictionAge is how long a client may take to read a response while another waits for memory.
	evictionAge = time.Second
)

// responseMemory bounds the memory that slow readers hold. Signers obtain it in order of arrival, and a
// signer that waits evicts slow readers, so that no group of signers can exclude the others.
type responseMemory struct {
	// queue admits one waiter at a time to reserve.
	queue    *semaphore.Weighted
	released chan struct{}

	mutex     sync.Mutex
	usedBytes int
	responses map[*caller]*heldResponse
}

type heldResponse struct {
	byteCount int
	builtAt   time.Time // Zero while the response is being built.
	isEvicted bool
}

func newResponseMemory() *responseMemory {
	return &responseMemory{
		queue:     semaphore.NewWeighted(1),
		released:  make(chan struct{}, 1),
		responses: map[*caller]*heldResponse{},
	}
}

// reserve waits until the next response of c fits. c must hold no other.
func (m *responseMemory) reserve(ctx context.Context, c *caller) error {
	if err := m.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.queue.Release(1)
	for !m.tryReserve(c) {
		if victim := m.selectVictim(); victim != nil {
			// A write deadline would not end a write on an HTTP/2 connection whose socket is full.
			victim.closeConnection()
			continue
		}
		select {
		case <-m.released:
		case <-time.After(evictionAge / 10):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (m *responseMemory) tryReserve(c *caller) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.usedBytes+responseReservationBytes > maxResponseMemoryBytes {
		return false
	}
	m.usedBytes += responseReservationBytes
	m.responses[c] = &heldResponse{byteCount: responseReservationBytes}
	return true
}

// selectVictim returns the oldest response beyond evictionAge of the signer that holds the most, and
// marks every response on its connection evicted. It returns nil if earlier evictions will free enough.
func (m *responseMemory) selectVictim() *caller {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var candidates []*caller
	retainedBytes, signerBytes := 0, map[*signerQuota]int{}
	for c, response := range m.responses {
		if response.isEvicted || response.builtAt.IsZero() {
			continue
		}
		retainedBytes += response.byteCount
		if signerBytes[c.quota.signerQuota] += response.byteCount; time.Since(response.builtAt) >= evictionAge {
			candidates = append(candidates, c)
		}
	}
	if len(candidates) == 0 || retainedBytes+responseReservationBytes <= maxResponseMemoryBytes {
		return nil
	}
	victim := slices.MinFunc(candidates, func(a, b *caller) int {
		return cmp.Or(
			cmp.Compare(signerBytes[b.quota.signerQuota], signerBytes[a.quota.signerQuota]),
			m.responses[a].builtAt.Compare(m.responses[b].builtAt),
		)
	})
	for c, response := range m.responses {
		response.isEvicted = response.isEvicted || c.connection == victim.connection
	}
	return victim
}

// recordResponse reduces the reservation of c to the size of message and of its copy in JSON, which is
// the larger encoding. The write of message must follow without a further wait.
func (m *responseMemory) recordResponse(c *caller, message proto.Message) {
	byteCount := min(proto.Size(message)*7/3, responseReservationBytes)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response := m.responses[c]; response != nil {
		m.freeBytes(response.byteCount - byteCount)
		response.byteCount, response.builtAt = byteCount, time.Now()
	}
}

// release ends the reservation of c, if it has one.
func (m *responseMemory) release(c *caller) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response := m.responses[c]; response != nil {
		m.freeBytes(response.byteCount)
		delete(m.responses, c)
	}
}

// releaseUnused ends a reservation for which no response was built. Such a reservation is never
// evicted, so it must not last while an error is written.
func (m *responseMemory) releaseUnused(c *caller) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response := m.responses[c]; response != nil && response.builtAt.IsZero() {
		m.freeBytes(response.byteCount)
		delete(m.responses, c)
	}
}

func (m *responseMemory) freeBytes(byteCount int) {
	m.usedBytes -= byteCount
	select {
	case m.released <- struct{}{}:
	default:
	}
}
