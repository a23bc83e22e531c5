package batches

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

// Admission checks a batch against its signer's quota, but the batches in other validators' pools may use that up
// first, and a deadline may be years away. So the pool reviews what it holds. A review follows a commit, so that
// nothing ages in a stall.
const (
	reviewInterval = time.Second
	// paymentPeriod is how soon a signer's quota must be able to pay for a batch.
	paymentPeriod = 30 * time.Second
	// Every batch stays for minReviewCount reviews, and none for more than maxReviewCount.
	minReviewCount, maxReviewCount = 2, 600
	// Each signer may keep a few unpayable batches, and always one. Those include the ones for which a proposer pays.
	maxUnpayableBatches = 64
	maxUnpayableBytes   = 64 << 10
)

// evictUnpayable removes the batches that no block will take soon. Their clients can submit them again.
func (p *Pool) evictUnpayable(now time.Duration) {
	if now < p.nextReviewAt {
		return
	}
	p.nextReviewAt = now + reviewInterval
	isPayable := p.registry.BuildPayabilityTest(paymentPeriod.Milliseconds())
	unpayableCounts := map[string]int{}
	unpayableBytes := map[string]int{}
	p.mempool.DeleteFunc(func(batch *chain.Batch) bool {
		e := p.entries[batch.GetShortID()]
		e.reviewCount++
		if isPayable(batch) {
			return e.reviewCount > maxReviewCount
		}
		isExcess := unpayableCounts[batch.Signer] >= maxUnpayableBatches ||
			unpayableBytes[batch.Signer] >= maxUnpayableBytes
		unpayableCounts[batch.Signer]++
		unpayableBytes[batch.Signer] += len(batch.Encoded)
		return isExcess && e.reviewCount > minReviewCount || e.reviewCount > maxReviewCount
	})
}
