package quota

import "math"

// burstSeconds of refill are the default burst of Volume under a disk budget, so a member can send a day's volume at any
// time of the day.
const burstSeconds = 24 * 3600

func hasDiskBudget(rules Rules) bool { return rules.GetQuotas("")[DiskBudget] > 0 }

// ComputeDefaultBurst returns the burst of Volume that goes with volumeRate under a disk budget.
func ComputeDefaultBurst(volumeRate int64) int64 {
	return min(volumeRate, MaxValue/burstSeconds) * burstSeconds
}

// ComputeMaxUse returns the most that bucket pays for within retentionMs. It saturates above every disk budget, low
// enough for the sum over all members.
func (l *Limits) ComputeMaxUse(bucket Bucket, retentionMs int64) int64 {
	const maxUse = math.MaxInt64 >> 13
	seconds := (retentionMs + 999) / 1000
	return min(l.GetBurst(bucket)+min(l.GetRate(bucket), maxUse/seconds+1)*seconds, maxUse)
}

// ComputeVolumeRate returns the highest rate whose use within retentionMs, with its default burst, fits byteCount.
func ComputeVolumeRate(byteCount, retentionMs int64) int64 {
	return byteCount / ((retentionMs+999)/1000 + burstSeconds)
}
