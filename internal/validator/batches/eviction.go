package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

// Admission checks a batch against its signer's quota, but the batches in other validators' pools may use that up
// first, and a deadline may be years away. So the pool reviews its old batches. A review follows a commit, so that
// nothing ages in a stall.
const (
	reviewInterval = time.Second
	// testsPerInterval bounds the batches that are tested in reviewInterval. A pass over more takes several commits.
	testsPerInterval = 8192
	// paymentPeriod is how soon a signer's quota must be able to pay for a batch.
	paymentPeriod = 30 * time.Second
	// Every batch stays for minReviewCount reviews, and is evicted by the first pass after maxReviewCount.
	minReviewCount, maxReviewCount = 2, 600
	// Each signer may keep a few unpayable batches, and always one. Those include the ones for which a proposer pays.
	maxUnpayableBatches = 64
	maxUnpayableBytes   = 64 << 10
)

// reviewer is the state of a pass over the pending batches.
type reviewer struct {
	reviewCount              int
	nextReviewAt, lastStepAt time.Duration
	// The pass started at review passReview, and has yet to finish signers.
	passReview int
	signers    []string
	isPayable  func(*chain.Batch) bool
	progress   signerReview // Of signers[0].
}

type signerReview struct {
	testedThrough                  uint64
	unpayableCount, unpayableBytes int
}

// evictUnpayable removes batches that no block will take soon. Their clients can submit them again.
func (r *reviewer) evictUnpayable(now time.Duration, pool *mempool.Pool[entryState], registry Registry) {
	testCount := 1 + int(min(now-r.lastStepAt, reviewInterval)*testsPerInterval/reviewInterval)
	r.lastStepAt = now
	if now >= r.nextReviewAt {
		r.nextReviewAt = now + reviewInterval
		if r.reviewCount++; len(r.signers) == 0 {
			r.passReview = r.reviewCount
			r.signers = slices.Clone(pool.ListSigners())
			r.isPayable = registry.BuildPayabilityTest(paymentPeriod.Milliseconds())
		}
	}
	var evicted []*entry
	for len(r.signers) > 0 {
		for e := range pool.IterateAfter(r.signers[0], r.progress.testedThrough) {
			if testCount == 0 || r.passReview-e.State.firstReview <= minReviewCount {
				break
			}
			if testCount--; r.testEntry(e) {
				evicted = append(evicted, e)
			}
		}
		if testCount == 0 {
			break
		}
		r.signers = r.signers[1:]
		r.progress = signerReview{}
	}
	for _, e := range evicted {
		pool.RemoveEntry(e)
	}
}

// testEntry reports whether to evict e, the next entry of the pass.
func (r *reviewer) testEntry(e *entry) (mustEvict bool) {
	progress := &r.progress
	progress.testedThrough = e.Sequence
	if !r.isPayable(e.Batch) {
		mustEvict = progress.unpayableCount >= maxUnpayableBatches || progress.unpayableBytes >= maxUnpayableBytes
		progress.unpayableCount++
		progress.unpayableBytes += len(e.Batch.Encoded)
	}
	return mustEvict || r.passReview-e.State.firstReview > maxReviewCount
}
