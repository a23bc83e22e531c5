package node

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// addSamples gives s the samples of duration at a use of cores, each of which is taken delay late.
func addSamples(s *threadScaler, duration time.Duration, cores float64, delay time.Duration) {
	elapsed := threadSampleInterval + delay
	for ; duration > 0; duration -= elapsed {
		s.addSample(threadSample{elapsed: elapsed, cpuTime: time.Duration(cores * float64(elapsed)), delay: delay})
	}
}

func newSingleThreadScaler(t *testing.T) *threadScaler {
	s := newThreadScaler()
	require.False(t, s.isSingle)
	addSamples(s, 5*time.Second, 0.3, 0)
	require.True(t, s.isSingle)
	return s
}

func TestOneSaturatedSampleSelectsAllThreadsForTheHoldTime(t *testing.T) {
	s := newSingleThreadScaler(t)
	addSamples(s, threadSampleInterval, 1, 0)
	require.False(t, s.isSingle)
	addSamples(s, busyHoldTime-threadSampleInterval, 0.3, 0)
	require.False(t, s.isSingle)
	addSamples(s, threadSampleInterval, 0.3, 0)
	require.True(t, s.isSingle)
}

func TestThreadCountIsStableBetweenTheThresholds(t *testing.T) {
	const betweenCores = (lowCores + maxMeanCores) / 2
	s := newSingleThreadScaler(t)
	addSamples(s, time.Minute, betweenCores, 0)
	require.True(t, s.isSingle)
	addSamples(s, time.Second, 0.7, 0)
	require.False(t, s.isSingle)
	addSamples(s, time.Minute, betweenCores, 0)
	require.False(t, s.isSingle)
}

func TestRepeatedDelaysSelectAllThreadsAtALowCPUUse(t *testing.T) {
	s := newSingleThreadScaler(t)
	for range 100 {
		addSamples(s, threadSampleInterval, 0.3, 300*time.Millisecond)
		addSamples(s, 3*threadSampleInterval, 0.3, 0)
		require.True(t, s.isSingle, "an occasional pause is no saturation")
	}
	addSamples(s, 400*time.Millisecond, 0.3, 2*maxSampleDelay)
	require.False(t, s.isSingle)
	addSamples(s, lateHoldTime-time.Second, 0.3, 0)
	require.False(t, s.isSingle)
	addSamples(s, 2*time.Second, 0.3, 0)
	require.True(t, s.isSingle)
}

// The bubble's clock advances without CPU time, so the process appears idle.
func TestIdleProcessRunsOnOneThreadUntilItsContextEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		go scaleThreads(ctx)
		for sampleCount := 0; runtime.GOMAXPROCS(0) != 1; sampleCount++ {
			require.Less(t, sampleCount, 100_000)
			time.Sleep(threadSampleInterval)
		}
		cancel()
		time.Sleep(2 * threadSampleInterval)
		synctest.Wait()
		require.Equal(t, processorCount, runtime.GOMAXPROCS(0))
	})
}
