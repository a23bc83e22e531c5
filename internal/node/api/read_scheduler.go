package api

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// readScheduler shares the cores and the response memory among the signers' costly reads.
type readScheduler struct {
	// slots keeps those reads to half of the cores, whatever the number of signers.
	slots  *semaphore.Weighted
	memory *responseMemory
}

// processorCount is read at the start, since a validator lowers GOMAXPROCS while it has little work.
var processorCount = runtime.GOMAXPROCS(0)

func newReadScheduler() *readScheduler {
	slotCount := max(processorCount/2, 1)
	return &readScheduler{slots: semaphore.NewWeighted(int64(slotCount)), memory: newResponseMemory()}
}

// beginCostlyRead waits for the caller's turn, and returns the function that ends the read. A signer
// runs one costly read at a time, so signers share s.slots in turns.
func (s *readScheduler) beginCostlyRead(ctx context.Context) (endRead func(), err error) {
	return s.beginRead(ctx, false)
}

// beginLargeRead is beginCostlyRead for one of bulkProcedures, with a reservation in s.memory.
// The reservation ends with the read, unless the caller has passed its response to recordResponse.
func (s *readScheduler) beginLargeRead(ctx context.Context) (endRead func(), err error) {
	return s.beginRead(ctx, true)
}

// beginRead reserves memory while it holds the signer's slot, so that each signer has one waiter, and
// before it takes a shared slot, so that the wait delays no other signer's queries.
func (s *readScheduler) beginRead(ctx context.Context, reservesMemory bool) (endRead func(), err error) {
	c := getCaller(ctx)
	q := c.quota
	if err := q.keyReadSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	err = q.readSlot.Acquire(ctx, 1)
	q.keyReadSlot.Release(1)
	if err != nil {
		return nil, err
	}
	if err = q.readTime.limiter.Wait(ctx); err == nil && reservesMemory {
		err = s.memory.reserve(ctx, c)
	}
	if err == nil {
		err = s.slots.Acquire(ctx, 1)
	}
	if err != nil {
		s.memory.releaseUnused(c)
		q.readSlot.Release(1)
		return nil, newRefusalError(codeOverloaded, "the read time of %s is exhausted", q.name)
	}
	start := time.Now()
	return func() {
		q.readTime.chargeSince(start)
		s.memory.releaseUnused(c)
		s.slots.Release(1)
		q.readSlot.Release(1)
	}, nil
}
