package commitlog

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// The estimate is the median of executionSampleCount blocks, so that one pause or one costly block does not count.
	executionSampleCount = 3
	// The limit follows the fastest of limitSampleCount blocks, so that a faulty proposer's run of costly ones sets none.
	limitSampleCount = 6
	// Below minSampleBytes the fixed costs of a block dominate its time.
	minSampleBytes       = 16 << 10
	maxExecutionEstimate = 2 * time.Second
	// slowSecondsPerByte is about 15 times the usual cost. It also sets the limit before the first sample.
	slowSecondsPerByte = 150e-9
)

// ExecutionTimes estimates how long this validator takes to execute a block, with the wait for a processor.
type ExecutionTimes struct {
	secondsPerByte []float64
	latestDuration time.Duration
}

// recordExecution reports whether batches are a sample, and every recent sample exceeds slowSecondsPerByte.
func (e *ExecutionTimes) recordExecution(batches []*chain.Batch, duration time.Duration) (isSlow bool) {
	e.latestDuration = duration
	byteCount := 0
	for _, batch := range batches {
		byteCount += len(batch.Encoded)
	}
	if byteCount < minSampleBytes {
		return false
	}
	e.secondsPerByte = recent.Append(e.secondsPerByte, duration.Seconds()/float64(byteCount), limitSampleCount)
	return slices.Min(e.secondsPerByte) > slowSecondsPerByte
}

// EstimateDuration returns the time for a block with byteCount bytes of batches, or 0 without a sample.
func (e *ExecutionTimes) EstimateDuration(byteCount int) time.Duration {
	if len(e.secondsPerByte) == 0 {
		return 0
	}
	latest := e.secondsPerByte[max(0, len(e.secondsPerByte)-executionSampleCount):]
	median := slices.Sorted(slices.Values(latest))[(len(latest)-1)/2]
	return min(time.Duration(median*float64(byteCount)*float64(time.Second)), maxExecutionEstimate)
}

// LimitBytes lowers maxBytes to the size of a block that executes within duration, but keeps space for any one batch.
func (e *ExecutionTimes) LimitBytes(maxBytes int, duration time.Duration) int {
	fastest := slowSecondsPerByte
	if len(e.secondsPerByte) > 0 {
		fastest = slices.Min(e.secondsPerByte)
	}
	if fastest*float64(maxBytes) > duration.Seconds() {
		return min(maxBytes, max(chain.MaxBatchBytes, int(duration.Seconds()/fastest)))
	}
	return maxBytes
}

// GetLatestDuration returns the time that the latest execution has taken.
func (e *ExecutionTimes) GetLatestDuration() time.Duration { return e.latestDuration }
