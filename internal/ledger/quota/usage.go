package quota

import (
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/codec"
)

// scale is the number of units of a used amount per unit of a limit. A millisecond refills a whole number of them.
const scale = 1000

// signerUsage is what a signer has taken from each bucket and has not yet been refilled, times scale.
type signerUsage struct {
	signer string
	used   [BucketCount]int64
}

func (s signerUsage) EncodeTo(w *codec.Writer) {
	w.PutString8(s.signer)
	for _, used := range s.used {
		w.PutInt64(used)
	}
}

func readSignerUsage(r *codec.Reader) signerUsage {
	s := signerUsage{signer: r.ReadString8()}
	for bucket := range s.used {
		s.used[bucket] = r.ReadInt64()
	}
	return s
}

// Usage is the immutable state of all buckets after one block. In the zero value every bucket is full.
type Usage struct {
	timeMs  int64
	signers []signerUsage // Ascending by name, without those whose buckets are all full.
}

// EncodeTo appends the usage.
func (u Usage) EncodeTo(w *codec.Writer) {
	w.PutInt64(u.timeMs)
	codec.PutList(w, u.signers)
}

// ReadUsage decodes a Usage.
func ReadUsage(r *codec.Reader) Usage {
	return Usage{r.ReadInt64(), codec.ReadList(r, 8*int(BucketCount), readSignerUsage)}
}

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
	b := signerBuckets{signerUsage{signer: signer}, rules.GetQuotas(signer), int64(rules.CountValidators())}
	index, found := slices.BinarySearchFunc(u.signers, signer, func(s signerUsage, signer string) int {
		return strings.Compare(s.signer, signer)
	})
	if !found {
		return b
	}
	elapsedMs := max(0, timeMs-u.timeMs)
	for bucket, used := range u.signers[index].used {
		if rate := b.getRate(Bucket(bucket)); used > 0 && elapsedMs <= used/rate {
			b.used[bucket] = used - elapsedMs*rate
		}
	}
	if used := u.signers[index].used[Volume]; used > volumeShare && rules.SharesVolume(signer) {
		b.used[Volume] = max(b.used[Volume], used-volumeShare)
	}
	return b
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

// ClampToLimits returns the usage after a change of the rules from previous to next. A bucket whose rate or burst has
// fallen is at worst empty, since its use was permitted when it occurred.
func (u Usage) ClampToLimits(previous, next Rules) Usage {
	clamped := Usage{u.timeMs, slices.Clone(u.signers)}
	for index := range clamped.signers {
		usage := &clamped.signers[index]
		before := u.getBuckets(previous, usage.signer, u.timeMs)
		after := u.getBuckets(next, usage.signer, u.timeMs)
		for bucket := range BucketCount {
			if after.getRate(bucket) < before.getRate(bucket) || after.getBurst(bucket) < before.getBurst(bucket) {
				usage.used[bucket] = min(usage.used[bucket], after.getBurst(bucket)*scale)
			}
		}
	}
	return clamped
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
		refill := min(b.getRate(bucket), maxValue*scale/periodMs) * periodMs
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

// Status is the use of one bucket or limit.
type Status struct {
	Member, Quota string
	// UsedFraction is 0 for a full bucket, and 1 or more for an empty one.
	UsedFraction float64
}

// ListStatuses returns every bucket that is not full, in order of signer.
func (u Usage) ListStatuses(rules Rules) (statuses []Status) {
	for _, usage := range u.signers {
		b := u.getBuckets(rules, usage.signer, u.timeMs)
		for bucket := range BucketCount {
			if b.used[bucket] > 0 {
				fraction := float64(b.used[bucket]) / float64(b.getBurst(bucket)*scale)
				statuses = append(statuses, Status{usage.signer, bucket.String(), fraction})
			}
		}
	}
	return statuses
}
