package sim

import (
	"time"

	"golang.org/x/sys/unix"
)

// readThreadTime returns the processor time of the calling thread, to which the goroutine must be locked.
func readThreadTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic(err) // The clock exists on every supported system.
	}
	return time.Duration(now.Nano())
}

// threadMeter charges a process the processor time that the steps of its replica's thread really take, if
// config.measuresCPU is set. That includes the work without a modelled cost, such as a scan of the mempool.
type threadMeter struct {
	// While isMeasuring, the thread's time up to measuredUntil has been charged.
	isMeasuring   bool
	measuredUntil time.Duration
	totalTime     time.Duration
}

func (m *threadMeter) runStep(p *process, step func()) {
	if !p.cluster.config.measuresCPU || m.isMeasuring {
		step()
		return
	}
	m.startMeasuring()
	step()
	m.chargeElapsedTime(p)
	m.isMeasuring = false
}

func (m *threadMeter) startMeasuring() {
	m.isMeasuring = true
	m.measuredUntil = readThreadTime()
}

// chargeElapsedTime charges the running step's time so far, so that a frame leaves after the work that precedes it.
func (m *threadMeter) chargeElapsedTime(p *process) {
	if !m.isMeasuring {
		return
	}
	now := readThreadTime()
	m.totalTime += now - m.measuredUntil
	p.chargeCore(&p.processor.busyUntil, now-m.measuredUntil)
	m.measuredUntil = now
}

// runUnmeasured runs the simulator's own work inside a step.
func (m *threadMeter) runUnmeasured(p *process, work func()) {
	if m.isMeasuring {
		m.chargeElapsedTime(p)
		m.isMeasuring = false
		defer m.startMeasuring()
	}
	work()
}
