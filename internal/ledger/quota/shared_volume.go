package quota

import (
	"math"
	"slices"
)

// SharedVolumePerSecond bounds the sum of the Volume refills of the signers for which Rules.SharesVolume is true. Each
// keeps its own bucket, so what they add together is at most their bursts and this rate. It covers the design load at
// the largest transfer that the busiest firm's own rate sustains, plus the whole rate of one faulty member. See
// journal/members-fill-disks.md.
const SharedVolumePerSecond = 7 << 20

// computeVolumeShare returns the most that one sharing signer's Volume gains within elapsedMs after u, times scale. The
// division is max-min fair: what one signer does not need goes to the others in equal parts.
func (u Usage) computeVolumeShare(rules Rules, elapsedMs int64) int64 {
	if elapsedMs <= 0 {
		return 0
	}
	var demands []int64
	for index := range u.signers {
		if usage := &u.signers[index]; usage.used[Volume] > 0 && rules.SharesVolume(usage.signer) {
			demands = append(demands, usage.used[Volume])
		}
	}
	slices.Sort(demands)
	remaining := min(elapsedMs, math.MaxInt64/SharedVolumePerSecond) * SharedVolumePerSecond
	for index, demand := range demands {
		if share := remaining / int64(len(demands)-index); demand > share {
			return share
		}
		remaining -= demand
	}
	return math.MaxInt64
}
