package client

import (
	"context"
	"sync"
	"sync/atomic"
)

// startHeightReader confirms the chain's height in the background, concurrently with submissions. It runs one check at
// a time, which all requests from before its start share.
type startHeightReader struct {
	mutex     sync.Mutex
	isRunning bool
	// next receives the result of the check that has not started yet. It is nil without a request.
	next *atomic.Uint64
}

// requestHeight returns a value that becomes an upper bound of the chain's present height. It is 0 until then, and
// stays 0 if the check fails.
func (r *startHeightReader) requestHeight(c *Client) *atomic.Uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = new(atomic.Uint64)
	}
	if !r.isRunning {
		r.isRunning = true
		go r.runChecks(c)
	}
	return r.next
}

func (r *startHeightReader) runChecks(c *Client) {
	for height := r.takeRequest(); height != nil; height = r.takeRequest() {
		ctx, cancel := context.WithTimeout(c.ctx, c.config.Timeout)
		if c.confirmHeight(ctx) == nil {
			height.Store(c.GetVerifiedHeight())
		}
		cancel()
	}
}

func (r *startHeightReader) takeRequest() *atomic.Uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	height := r.next
	r.next = nil
	r.isRunning = height != nil
	return height
}
