package quota

// signerBuckets is a signer's usage at one time, with its limits.
type signerBuckets struct {
	signerUsage
	limits         *Limits
	validatorCount int64
}

// getBuckets returns the buckets of signer at timeMs.
func (u Usage) getBuckets(rules Rules, signer string, timeMs int64) signerBuckets {
	return u.refillBuckets(rules, signer, timeMs, u.computeVolumeShare(rules, timeMs-u.timeMs))
}

// refillBuckets is getBuckets with the result of computeVolumeShare for timeMs.
func (u Usage) refillBuckets(rules Rules, signer string, timeMs, volumeShare int64) signerBuckets {
	if stored, found := usageSchema.Find(u.signers, signer); found {
		return u.refillStored(rules, stored, timeMs, volumeShare)
	}
	return u.refillStored(rules, &signerUsage{signer: signer, usageClock: u.usageClock}, timeMs, volumeShare)
}

func (u Usage) refillStored(rules Rules, stored *signerUsage, timeMs, volumeShare int64) signerBuckets {
	signer := stored.signer
	b := signerBuckets{
		signerUsage{signer: signer, usageClock: usageClock{timeMs, u.networkLoad}},
		rules.GetQuotas(signer), int64(rules.CountValidators()),
	}
	elapsedMs := max(0, timeMs-stored.timeMs)
	for bucket, used := range stored.used {
		if rate := b.getRate(Bucket(bucket)); used > 0 && elapsedMs <= used/rate {
			b.used[bucket] = used - elapsedMs*rate
		}
	}
	b.creditLoad(u.networkLoad - stored.networkLoad)
	if used := stored.used[Volume]; used > volumeShare && rules.SharesVolume(signer) {
		b.used[Volume] = max(b.used[Volume], used-volumeShare)
	}
	return b
}

// creditLoad refills Load by half of othersLoad, so the limit of a busy member rises with the network's traffic.
func (b *signerBuckets) creditLoad(othersLoad int64) {
	b.used[Load] = max(0, b.used[Load]-min(othersLoad, MaxValue)*scale/2)
}

func (b *signerBuckets) getShare(bucket Bucket, limit int64) int64 {
	if bucket == Replay {
		return limit / b.validatorCount
	}
	return limit
}

func (b *signerBuckets) getRate(bucket Bucket) int64 {
	return b.getShare(bucket, b.limits.GetRate(bucket))
}

func (b *signerBuckets) getBurst(bucket Bucket) int64 {
	return b.getShare(bucket, b.limits.GetBurst(bucket))
}

// getLevel returns what remains in bucket, times scale. It is negative after an overdraft.
func (b *signerBuckets) getLevel(bucket Bucket) int64 {
	return b.getBurst(bucket)*scale - b.used[bucket]
}

// CanPay reports whether every bucket of signer from which cost takes has a positive level at timeMs.
func (u Usage) CanPay(rules Rules, signer string, cost Cost, timeMs int64) bool {
	b := u.refillBuckets(rules, signer, timeMs, 0)
	bucket, found := b.findEmptyBucket(cost)
	if found && bucket == Volume { // Only then is the share worth computing.
		b = u.getBuckets(rules, signer, timeMs)
		_, found = b.findEmptyBucket(cost)
	}
	return !found
}

// findEmptyBucket returns the first empty bucket from which cost takes.
func (b *signerBuckets) findEmptyBucket(cost Cost) (bucket Bucket, found bool) {
	for bucket := range BucketCount {
		if cost[bucket] > 0 && b.getLevel(bucket) <= 0 {
			return bucket, true
		}
	}
	return 0, false
}

// pendingMs is about the time from the broadcast of a batch to its commit.
const pendingMs = 500

// CheckPending reports why signer cannot add a batch with cost to pending batches that cost pending: a
// bucket will be empty before the batch could commit. It decides nothing in consensus.
func (u Usage) CheckPending(rules Rules, signer string, cost, pending Cost) error {
	return u.CheckPayable(rules, signer, cost, pending, pendingMs)
}

// CheckPayable is CheckPending for a batch that may wait for periodMs.
func (u Usage) CheckPayable(rules Rules, signer string, cost, pending Cost, periodMs int64) error {
	b := u.getBuckets(rules, signer, u.timeMs)
	for bucket := range BucketCount {
		refill := min(b.getRate(bucket), MaxValue*scale/periodMs) * periodMs
		deficit := pending[bucket]*scale - b.getLevel(bucket)
		if bucket == Volume && deficit >= 0 && rules.SharesVolume(signer) {
			refill = min(refill, u.computeVolumeShare(rules, periodMs))
		}
		if cost[bucket] > 0 && deficit >= refill {
			return &ExceededError{signer, bucket.String()}
		}
	}
	return nil
}
