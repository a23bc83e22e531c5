package monitor

import "slices"

const (
	maxClockOffsetMs = 500
	// maxVotingClockOffsetMs is half of the largest tolerance for a proposal's time. Beyond it a validator prevotes nil
	// in the first five rounds of each height, and beyond twice that in all.
	maxVotingClockOffsetMs = 32_000
	// maxBlockLeadMs exceeds what a faulty proposer can add to the block time in the first rounds.
	maxBlockLeadMs = 10_000
)

func (v ValidatorReport) getClockDistanceMs(offsetMs int64) int64 {
	return max(v.ClockOffsetMs-offsetMs, offsetMs-v.ClockOffsetMs)
}

// getMedianClockOffsetMs returns the median clock of the reachable validators minus the local clock.
func (r *Report) getMedianClockOffsetMs() int64 {
	var offsets []int64
	for _, validator := range r.Validators {
		if validator.isReachable() {
			offsets = append(offsets, validator.ClockOffsetMs)
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// checkClocks compares each clock with the median, so that a wrong local clock names only itself. It names nobody
// unless a majority agrees with the median.
func (r *Report) checkClocks(findings *findingList) {
	median := r.getMedianClockOffsetMs()
	if leadMs := r.BlockLeadMs - median; r.BlockLeadMs > 0 && leadMs > maxBlockLeadMs {
		findings.add(SeverityWarning, "block_time_ahead",
			"The block time is %s ahead of the validators' clocks, and never moves back. Until they reach it, new holds "+
				"and groups must expire after it.", formatMs(leadMs))
	}
	isOutlier := func(v ValidatorReport) bool {
		return v.isReachable() && v.getClockDistanceMs(median) > maxClockOffsetMs
	}
	reachableCount, _ := r.countValidators(ValidatorReport.isReachable)
	if outlierCount, _ := r.countValidators(isOutlier); outlierCount > 0 && 2*outlierCount >= reachableCount {
		findings.add(SeverityWarning, "clock_offset",
			"The validators' clocks differ, and no majority shows which are right. Check this machine's first.")
		return
	}
	for _, validator := range r.Validators {
		offset, direction := validator.ClockOffsetMs-median, "ahead of"
		if offset < 0 {
			offset, direction = -offset, "behind"
		}
		if isOutlier(validator) {
			findings.add(SeverityWarning, "clock_offset", "The clock of %s is %s %s the median of the validators.",
				validator.Name, formatMs(offset), direction)
		}
	}
}
