package client

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// minOperationsPerWorker take about a millisecond to verify or deliver.
	minOperationsPerWorker = 256
	maxWorkers             = 8
)

// runJobs calls job for each index below jobCount, in parallel if the jobs have enough operations. One block can answer
// ten thousand operations of a busy firm, the last of which would otherwise wait for all others.
func runJobs(jobCount, operationCount int, job func(index int)) {
	var takenCount atomic.Int64
	runWorker := func() {
		for index := int(takenCount.Add(1)) - 1; index < jobCount; index = int(takenCount.Add(1)) - 1 {
			job(index)
		}
	}
	var workers sync.WaitGroup
	for range min(operationCount/minOperationsPerWorker, jobCount, runtime.GOMAXPROCS(0), maxWorkers) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}
