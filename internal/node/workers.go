package node

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers covers the jobs that run together at any load: two syncs, an execution and two verifications.
const maxIdleWorkers = 5

// workerPool runs each job at once, on a goroutine that has run an earlier one if such is idle. That spares the job the
// growth of a new stack.
type workerPool struct {
	// goroutines ends after stopped is closed and every job has returned.
	goroutines sync.WaitGroup
	stopped    <-chan struct{}
	jobs       chan func()
	idleCount  atomic.Int32
}

func newWorkerPool(stopped <-chan struct{}) *workerPool {
	return &workerPool{stopped: stopped, jobs: make(chan func())}
}

func (p *workerPool) startJob(job func()) {
	select {
	case p.jobs <- job:
	default:
		p.goroutines.Go(func() {
			for ; job != nil; job = p.waitForJob() {
				job()
				job = nil // An idle worker must not retain its job's data.
			}
		})
	}
}

// waitForJob returns nil if the calling worker is to end.
func (p *workerPool) waitForJob() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case job := <-p.jobs:
		return job
	case <-p.stopped:
		return nil
	}
}
