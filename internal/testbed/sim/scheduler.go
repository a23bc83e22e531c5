package sim

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

type task struct {
	at       time.Duration
	sequence uint64 // Orders tasks with equal times.
	run      func()
}

type taskHeap []*task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *taskHeap) Push(e any)   { *h = append(*h, e.(*task)) }

func (h taskHeap) Less(a, b int) bool {
	return h[a].at < h[b].at || h[a].at == h[b].at && h[a].sequence < h[b].sequence
}

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}

// scheduler is the simulated time and the only source of randomness of a run.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	tasks     taskHeap
	taskCount uint64
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) {
	s.taskCount++
	heap.Push(&s.tasks, &task{s.now + max(delay, 0), s.taskCount, run})
}

// runNextTask runs one task. If none is due by deadline, it moves the time there and returns false.
func (s *scheduler) runNextTask(deadline time.Duration) bool {
	if len(s.tasks) == 0 || s.tasks[0].at > deadline {
		s.now = deadline
		return false
	}
	next := heap.Pop(&s.tasks).(*task)
	s.now = next.at
	next.run()
	return true
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawDuration is uniform from low to high.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration is mostly short, and at most high.
func (s *scheduler) drawSkewedDuration(high time.Duration) time.Duration {
	return s.drawDuration(0, high>>s.random.IntN(6))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newRandom(seed, stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }
