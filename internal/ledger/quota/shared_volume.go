package quota

import (
	"math"
	"slices"
)

// SharedVolumePerSecond bounds the sum of the Volume refills of the signers for which Rules.SharesVolume is true. It is a
// rule of protocol 4, and lasts after the activation of protocol 5 until a vote declares a disk budget.
const SharedVolumePerSecond = 7 << 20

// computeVolumeShare returns the most that one sharing signer's Volume gains within elapsedMs after u, times scale. The
// division is max-min fair: what one signer does not need goes to the others in equal parts.
func (u Usage) computeVolumeShare(rules Rules, elapsedMs int64) int64 {
	if hasDiskBudget(rules) {
		return math.MaxInt64
	} else if elapsedMs <= 0 {
		return 0
	}
	var demands []int64
	for usage := range u.iterateSigners() {
		if usage.used[Volume] > 0 && rules.SharesVolume(usage.signer) {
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
