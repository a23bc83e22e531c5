package sim

import (
	"math/rand/v2"
	"time"
)

type task struct {
	at       time.Duration
	sequence uint64 // Orders tasks with equal times.
	run      func()
}

func (t *task) precedes(other *task) bool {
	return t.at < other.at || t.at == other.at && t.sequence < other.sequence
}

// taskHeap is a binary heap. It holds values, unlike container/heap, whose pointers cost a cache miss per comparison.
type taskHeap []task

func (h *taskHeap) pushTask(added task) {
	*h = append(*h, added)
	tasks, index := *h, len(*h)-1
	for ; index > 0 && added.precedes(&tasks[(index-1)/2]); index = (index - 1) / 2 {
		tasks[index] = tasks[(index-1)/2]
	}
	tasks[index] = added
}

func (h *taskHeap) popTask() task {
	tasks, count := *h, len(*h)-1
	first, last := tasks[0], tasks[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && tasks[child+1].precedes(&tasks[child]) {
			child++
		}
		if last.precedes(&tasks[child]) {
			break
		}
		tasks[index] = tasks[child]
		index = child
	}
	tasks[index] = last
	tasks[count] = task{}
	*h = tasks[:count]
	return first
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
	s.tasks.pushTask(task{s.now + max(delay, 0), s.taskCount, run})
}

// runNextTask runs one task. If none is due by deadline, it moves the time there and returns false.
func (s *scheduler) runNextTask(deadline time.Duration) bool {
	if len(s.tasks) == 0 || s.tasks[0].at > deadline {
		s.now = deadline
		return false
	}
	next := s.tasks.popTask()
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
