package chain

// ParallelRunner calls job once for each index below jobCount, in any order and possibly concurrently,
// and returns when all calls have. The nil value calls them in order on the caller's thread.
type ParallelRunner func(jobCount int, job func(index int))

const (
	rangeLengthBits = 9
	// rangeLength elements take long enough to hash to outweigh the cost of scheduling on another core. It is a power
	// of 2, so that a range of leaves is a whole subtree.
	rangeLength = 1 << rangeLengthBits
)

// RunJobs runs jobs that together process elementCount elements.
func (run ParallelRunner) RunJobs(elementCount, jobCount int, job func(index int)) {
	if run != nil && elementCount >= 2*rangeLength {
		run(jobCount, job)
		return
	}
	for index := range jobCount {
		job(index)
	}
}

// RunRanges calls job for disjoint ranges that cover the indexes below elementCount.
func (run ParallelRunner) RunRanges(elementCount int, job func(start, end int)) {
	run.RunJobs(elementCount, (elementCount+rangeLength-1)/rangeLength, func(index int) {
		job(index*rangeLength, min((index+1)*rangeLength, elementCount))
	})
}
