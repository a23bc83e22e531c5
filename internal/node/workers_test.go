package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestJobsNeverWaitForEachOtherAndFewWorkersRemain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 3 * maxIdleWorkers
		stopped := make(chan struct{})
		pool := newWorkerPool(stopped)
		for range 2 {
			var startedCount atomic.Int32
			released := make(chan struct{})
			for range jobCount {
				pool.startJob(func() {
					startedCount.Add(1)
					<-released
				})
			}
			synctest.Wait()
			require.EqualValues(t, jobCount, startedCount.Load())
			require.Zero(t, pool.idleCount.Load())
			close(released)
			synctest.Wait()
			require.EqualValues(t, maxIdleWorkers, pool.idleCount.Load())
		}
		close(stopped)
		hasRun := false
		pool.startJob(func() { hasRun = true })
		pool.goroutines.Wait()
		require.True(t, hasRun)
	})
}
