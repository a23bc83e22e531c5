package client

import (
	"fmt"
	"sync"
	"time"
)

// Protocols 1 to 4 have no read barrier, so a block counts as current if it is recent.

// futureTips holds the tip of each endpoint that has shown a block with a time in the future.
type futureTips struct {
	mutex      sync.Mutex
	byEndpoint map[*endpoint]futureTip
}

// futureTip is a latest block whose time says nothing about its age.
type futureTip struct {
	height uint64
	// seenAt is when it was last asked for, and createdAfter when a lower one was.
	seenAt, createdAfter time.Time
}

// checkProgress takes the tip of e, as asked for at askedAt, and fails unless e has shown a lower one within maxAge.
func (f *futureTips) checkProgress(e *endpoint, height uint64, askedAt time.Time, maxAge time.Duration) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tip := f.byEndpoint[e]
	if height > tip.height {
		tip = futureTip{height: height, createdAfter: tip.seenAt}
	}
	if height == tip.height {
		tip.seenAt = askedAt
	}
	if f.byEndpoint == nil {
		f.byEndpoint = map[*endpoint]futureTip{}
	}
	f.byEndpoint[e] = tip
	if height < tip.height || tip.createdAfter.IsZero() || time.Since(tip.createdAfter) > maxAge {
		return fmt.Errorf("%w: its latest block, %d, has a time in the future, and no new block has followed; "+
			"it is cut off or the chain is stalled, and the chain's time is ahead or this clock is behind", ErrStale, height)
	}
	return nil
}

// checkRecency takes the latest header of e, as asked for at askedAt. One whose time is in the future is recent only if
// it is seen to arrive.
func (f *futureTips) checkRecency(c *Client, e *endpoint, header *Header, askedAt time.Time) error {
	if time.Until(time.UnixMilli(header.TimeMs)) > c.config.MaxBlockAge/2 {
		return f.checkProgress(e, header.Height, askedAt, c.config.MaxBlockAge)
	}
	return c.checkBlockAge(header.Height, header.TimeMs)
}
