package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// Pending is the latency of a transfer without a receipt.
const Pending = time.Duration(math.MaxInt64)

type latencyRow struct {
	firm            int
	offset, latency time.Duration
	isCovered       bool
}

// Latency holds the nearest-rank percentiles of a group of transfers.
type Latency struct {
	P50, P99, Max          time.Duration
	RowCount, PendingCount int
	// SlowestFirm submitted the slowest transfer, at SlowestOffset.
	SlowestFirm   string
	SlowestOffset time.Duration
}

// FormatLatency returns whole milliseconds, or "inf".
func FormatLatency(latency time.Duration) string {
	if latency == Pending {
		return "inf"
	}
	return fmt.Sprint(latency.Milliseconds())
}

func (l Latency) String() string {
	p50, p99, worst := FormatLatency(l.P50), FormatLatency(l.P99), FormatLatency(l.Max)
	return fmt.Sprintf("p50 %s, p99 %s, max %s ms (%s at %.1f s); %d rows, %d pending",
		p50, p99, worst, l.SlowestFirm, l.SlowestOffset.Seconds(), l.RowCount, l.PendingCount)
}

func computeLatency(rows []latencyRow, isIncluded func(latencyRow) bool) (l Latency) {
	var latencies []time.Duration
	for _, row := range rows {
		if !isIncluded(row) {
			continue
		}
		if latencies = append(latencies, row.latency); row.latency == Pending {
			l.PendingCount++
		}
		if row.latency > l.Max {
			l.Max, l.SlowestFirm, l.SlowestOffset = row.latency, getFirmName(row.firm), row.offset
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		l.P50, l.P99 = workload.GetPercentile(latencies, 500), workload.GetPercentile(latencies, 990)
	}
	l.RowCount = len(latencies)
	return l
}

// TimelineSecond describes one second of a run. Latency is that of the covered transfers submitted in it, and
// Uncovered that of the others.
type TimelineSecond struct {
	Latency, Uncovered            Latency
	HeightCount, FailedRoundCount int
	// OperationCount is the sum over the blocks that commit in the second.
	OperationCount int
	// Faults summarizes the actions of the second, such as "pause x24".
	Faults string
}

// LatencyResult is the outcome of a latency run.
type LatencyResult struct {
	Violation error
	// Covered and Uncovered hold the transfers of honest firms, divided as by workload.Coverage.
	Covered, Uncovered Latency
	// ByFirm holds all transfers of each firm.
	ByFirm []Latency
	// MaxCommitGap is the longest time during the load, from MaxCommitGapOffset, without a new height.
	MaxCommitGap, MaxCommitGapOffset                 time.Duration
	HeightCount, HonestHeightCount, FailedRoundCount int
	// MaxRecovery is the longest time from a start, a resume or a heal until a validator votes at the chain's height.
	MaxRecovery time.Duration
	// The costs cover the whole run, with its start. MaxCores is the processor use of the busiest process.
	FramesPerHeight, CrossSiteBytesPerSecond, MaxCores float64
	// VoteFramesPerHeight is the part of FramesPerHeight with votes or proposals, of the processes that run at the end.
	VoteFramesPerHeight float64
	// EventCounts counts the events of the honest validators during the workload, by type.
	EventCounts map[string]int
	Timeline    []TimelineSecond
}

// GetHonestPercent returns the share of the blocks that honest validators have proposed.
func (r *LatencyResult) GetHonestPercent() float64 {
	return 100 * float64(r.HonestHeightCount) / float64(max(1, r.HeightCount))
}

func (r *latencyRun) buildResult() *LatencyResult {
	duration := time.Duration(r.workload.DurationMs) * time.Millisecond
	result := &LatencyResult{
		Violation: r.violation, EventCounts: r.cluster.coverage, MaxRecovery: r.recovery.longest,
		Timeline:                make([]TimelineSecond, (duration+time.Second-1)/time.Second),
		FramesPerHeight:         float64(r.frameCount) / float64(max(1, r.history.getHeight())),
		CrossSiteBytesPerSecond: float64(r.mesh.crossSiteBytes) / r.now.Seconds(),
	}
	isFaulty := func(row latencyRow) bool { return !r.machines[row.firm].isHonest() }
	rows := slices.DeleteFunc(slices.Clone(r.rows), isFaulty)
	result.Covered = computeLatency(rows, func(row latencyRow) bool { return row.isCovered })
	result.Uncovered = computeLatency(rows, func(row latencyRow) bool { return !row.isCovered })
	for firm := range r.machines {
		result.ByFirm = append(result.ByFirm, computeLatency(rows, func(row latencyRow) bool { return row.firm == firm }))
	}
	for second := range result.Timeline {
		result.Timeline[second].Latency = computeLatency(rows, func(row latencyRow) bool {
			return row.isCovered && int(row.offset/time.Second) == second
		})
		result.Timeline[second].Uncovered = computeLatency(rows, func(row latencyRow) bool {
			return !row.isCovered && int(row.offset/time.Second) == second
		})
		result.Timeline[second].Faults = summarizeFaults(r.workload.Faults, int64(second))
	}
	for _, m := range r.selectMachines(func(m *machine) bool { return m.process != nil && m.isHonest() }) {
		voteFrameCount := m.process.replica.GetStatus().Counters.ConsensusFrames
		result.VoteFramesPerHeight += float64(voteFrameCount) / float64(max(1, r.history.getHeight()))
		uptime := r.now - m.process.startedAt + time.Second
		result.MaxCores = max(result.MaxCores, m.process.processor.usedTime.Seconds()/uptime.Seconds())
	}
	r.addHeights(result, duration)
	return result
}

func (r *latencyRun) addHeights(result *LatencyResult, duration time.Duration) {
	var previous time.Duration
	recordGap := func(offset time.Duration) {
		if offset-previous > result.MaxCommitGap {
			result.MaxCommitGap, result.MaxCommitGapOffset = offset-previous, previous
		}
		previous = offset
	}
	for index, committedAt := range r.commitTimes {
		offset, block := committedAt-r.startedAt, r.history.blocks[index]
		if offset < 0 || offset >= duration {
			continue
		}
		recordGap(offset)
		second, roundCount := &result.Timeline[offset/time.Second], int(block.Certificate.Round)
		second.HeightCount, second.FailedRoundCount = second.HeightCount+1, second.FailedRoundCount+roundCount
		second.OperationCount += block.Header.OperationCount
		result.HeightCount, result.FailedRoundCount = result.HeightCount+1, result.FailedRoundCount+roundCount
		proposer := r.history.getEpoch(block.Header.Height).Validators[block.Header.Proposer]
		if r.machines[r.firmsByName[proposer.Name]].isHonest() {
			result.HonestHeightCount++
		}
	}
	recordGap(duration)
}

func summarizeFaults(faults []workload.Fault, second int64) string {
	var descriptions []string
	countByAction := map[workload.Action]int{}
	isInOtherSecond := func(fault workload.Fault) bool { return fault.OffsetMs/1000 != second }
	faults = slices.DeleteFunc(slices.Clone(faults), isInOtherSecond)
	for _, fault := range faults {
		countByAction[fault.Action]++
	}
	for _, fault := range faults {
		switch count := countByAction[fault.Action]; {
		case count > 2:
			descriptions = append(descriptions, fmt.Sprintf("%s x%d", fault.Action, count))
			countByAction[fault.Action] = 0
		case count > 0:
			descriptions = append(descriptions, fault.String())
		}
	}
	return strings.Join(descriptions, ", ")
}

// CountEvents returns the element of EventCounts for the type of sample.
func (r *LatencyResult) CountEvents(sample event.Event) int {
	return r.EventCounts[getCoverageName(sample)]
}
