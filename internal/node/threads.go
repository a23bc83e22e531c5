package node

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

// While the Go runtime has an idle processor, it wakes a thread for each goroutine that becomes runnable. A validator
// with little work therefore runs with GOMAXPROCS at 1. journal/decisions/consensus/thread-wake-ups.md has the
// measurements.
const (
	threadSampleInterval = 50 * time.Millisecond
	// meanSampleCount and lateSampleCount are the time constants of threadScaler's averages, in samples.
	meanSampleCount, lateSampleCount = 20, 8
	// All processors are used once one sample exceeds maxSampleCores, or the mean exceeds maxMeanCores.
	maxSampleCores, maxMeanCores = 0.9, 0.6
	// One processor suffices below lowCores. The same work takes about a sixth less CPU time on one.
	lowCores = 0.55
	// A process that the host deprives of CPU time can saturate a thread at any measured use. Most samples are then
	// taken more than maxSampleDelay late.
	maxSampleDelay, maxLateShare = 3 * time.Millisecond, 0.5
	// All processors stay in use for busyHoldTime after a high use, and for lateHoldTime after late samples, since
	// several threads show no such delay.
	busyHoldTime, lateHoldTime = 500 * time.Millisecond, 10 * time.Second
)

// processorCount is GOMAXPROCS at the start of the process.
var processorCount = runtime.GOMAXPROCS(0)

// threadSample describes the time since the previous one.
type threadSample struct {
	elapsed, cpuTime time.Duration
	// delay is how long the sampling goroutine waited for a processor.
	delay time.Duration
}

// threadScaler decides whether the process runs its goroutines on one thread.
type threadScaler struct {
	isSingle             bool
	meanCores, lateShare float64
	remainingHoldTime    time.Duration
}

func newThreadScaler() *threadScaler { return &threadScaler{meanCores: 1} }

func (s *threadScaler) addSample(sample threadSample) {
	cores := sample.cpuTime.Seconds() / max(sample.elapsed, threadSampleInterval).Seconds()
	s.meanCores += (min(cores, 1) - s.meanCores) / meanSampleCount
	s.lateShare -= s.lateShare / lateSampleCount
	if s.isSingle && sample.delay > maxSampleDelay {
		s.lateShare += 1.0 / lateSampleCount
	}
	s.remainingHoldTime = max(s.remainingHoldTime-sample.elapsed, 0)
	switch {
	case s.lateShare > maxLateShare:
		s.isSingle = false
		s.remainingHoldTime = lateHoldTime
	case cores > maxSampleCores || s.meanCores > maxMeanCores:
		s.isSingle = false
		s.remainingHoldTime = max(s.remainingHoldTime, busyHoldTime)
	case s.remainingHoldTime == 0 && max(cores, s.meanCores) < lowCores:
		s.isSingle = true
	}
}

// scaleThreads switches GOMAXPROCS between 1 and processorCount, until ctx ends.
func scaleThreads(ctx context.Context) {
	if processorCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(processorCount)
	scaler := newThreadScaler()
	sampledAt, cpuTime := time.Now(), readProcessCPUTime()
	for ctx.Err() == nil {
		time.Sleep(threadSampleInterval)
		runtime.Gosched() // A goroutine whose timer has expired runs ahead of the queued ones.
		now, currentCPUTime := time.Now(), readProcessCPUTime()
		elapsed, wasSingle := now.Sub(sampledAt), scaler.isSingle
		scaler.addSample(threadSample{elapsed, currentCPUTime - cpuTime, elapsed - threadSampleInterval})
		sampledAt = now
		cpuTime = currentCPUTime
		if scaler.isSingle && !wasSingle {
			runtime.GOMAXPROCS(1)
		} else if wasSingle && !scaler.isSingle {
			runtime.GOMAXPROCS(processorCount)
		}
	}
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
