package batches

import (
	"math"
	"time"

	"github.com/wickerline/wickerline/internal/validator/relay"
)

// windowHalfLife is how soon the links are assumed to lose the window that a signer no longer uses.
const windowHalfLife = 2 * time.Second

// slowStart estimates when one signer's bulk batches have crossed the longest link. A sudden backlog
// needs several round trips there, as TCP doubles its window, and a block that named it earlier would make
// every other firm wait too. See journal/quotas.md.
type slowStart struct {
	windowBytes          float64
	updatedAt, arrivedAt time.Duration
}

// addBatch returns the time at which a batch that is sent now has arrived.
func (s *slowStart) addBatch(now, roundTrip time.Duration, byteCount int) time.Duration {
	decay := math.Exp2(-float64(now-s.updatedAt) / float64(windowHalfLife))
	s.windowBytes, s.updatedAt = max(relay.BulkBytes, s.windowBytes*decay), now
	roundTrips := math.Log2(1 + float64(byteCount)/s.windowBytes)
	if s.arrivedAt > now || roundTrips > 1 {
		s.windowBytes += float64(byteCount)
	}
	s.arrivedAt = max(s.arrivedAt, now) + time.Duration(roundTrips*float64(roundTrip))
	return s.arrivedAt
}
