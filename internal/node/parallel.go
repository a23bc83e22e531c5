package node

import (
	"sync"
	"sync/atomic"
)

// maxParallelWorkers is where the serial part of a block's execution dominates.
const maxParallelWorkers = 4

// runInParallel is a chain.ParallelRunner. The caller takes jobs too, so it never waits for a worker
// that has not been scheduled. On one thread the workers still overlap their reads of the disk.
func runInParallel(jobCount int, job func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(jobCount)
	takeJobs := func() {
		for index := int(startedCount.Add(1)) - 1; index < jobCount; index = int(startedCount.Add(1)) - 1 {
			job(index)
			unfinished.Done()
		}
	}
	for range min(jobCount, processorCount, maxParallelWorkers) - 1 {
		go takeJobs()
	}
	takeJobs()
	unfinished.Wait()
}
