package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// blockTimeMargin covers the difference between the clocks of two proposers.
const blockTimeMargin = chain.MaxCreationLeadMs * time.Millisecond

// startHeight is the result of one check of a startHeightReader.
type startHeight struct {
	// value is an upper bound of the chain's height at the request. It is 0 until the check succeeds.
	value atomic.Uint64
	// done is closed when the check has succeeded or failed.
	done chan struct{}
}

// waitForCheck returns when the check or ctx has ended, and at the latest at deadline.
func (h *startHeight) waitForCheck(ctx context.Context, deadline time.Time) {
	select {
	case <-h.done:
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
}

// submissionStart tells whether a receipt's block was committed after its submission began. A validator answers a retry
// with the original's receipt, so only the block's position shows that. The local wall clock may be wrong, and is not
// compared with block times.
type submissionStart struct {
	receivedAt time.Time
	height     *startHeight
}

// precedesByHeight reports whether the operation of receipt was executed above the start height.
func (s submissionStart) precedesByHeight(receipt *Receipt) bool {
	height := s.height.value.Load()
	return !receipt.Result.IsRepeat() && height != 0 && receipt.Commit.Header.Height > height
}

// precedesByAge serves a submission that began in a stall, when no height is confirmed. confirmedHeight bounds the
// chain's height at checkedAt, so a block beyond the heights then in flight was proposed after checkedAt. If latest is
// such a block, its time bounds the age that the block of receipt had at checkedAt.
func (s submissionStart) precedesByAge(
	receipt *Receipt, checkedAt time.Time, confirmedHeight uint64, latest *chain.Header,
) bool {
	maxAge := time.UnixMilli(latest.TimeMs).Sub(time.UnixMilli(receipt.Commit.Header.TimeMs))
	return !receipt.Result.IsRepeat() && latest.Height > confirmedHeight+chain.MaxPipelineDepth &&
		maxAge < checkedAt.Sub(s.receivedAt)-blockTimeMargin
}

// startHeightReader confirms the chain's height in the background, concurrently with submissions. It runs one check at
// a time, which all requests from before its start share.
type startHeightReader struct {
	mutex     sync.Mutex
	isRunning bool
	// next receives the result of the check that has not started yet. It is nil without a request.
	next *startHeight
}

// requestHeight returns the result of a check that starts after the call.
func (r *startHeightReader) requestHeight(c *Client) *startHeight {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = &startHeight{done: make(chan struct{})}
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
			height.value.Store(c.GetVerifiedHeight())
		}
		close(height.done)
		cancel()
	}
}

func (r *startHeightReader) takeRequest() *startHeight {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	height := r.next
	r.next = nil
	r.isRunning = height != nil
	return height
}
