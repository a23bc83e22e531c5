package devnet

import (
	"syscall"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	// runSlice is the time for which a slowed process runs between two stops. It is far below a round trip between
	// sites, so the process acts like a slow one, and not like one that stalls.
	runSlice = 2 * time.Millisecond
	// maxStopCorrection bounds what later stops make up for a late timer of this process.
	maxStopCorrection = 20 * time.Millisecond
)

// SetSpeed lets the validator's processes, later ones included, run for only percent of the time. It alternates
// SIGSTOP and SIGCONT, which needs no privileges and slows a process with idle cores too, unlike a CPU quota.
func (v *Validator) SetSpeed(percent float64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.stopRatio = workload.FullSpeedPercent/percent - 1
	if !v.isThrottling {
		v.isThrottling = true
		go v.runDutyCycle()
	}
}

// runDutyCycle returns at full speed, or once the network is closed. It measures both phases, since timers fire late.
func (v *Validator) runDutyCycle() {
	var stopDuration time.Duration
	for {
		runStart := time.Now()
		time.Sleep(runSlice)
		stopRatio := v.beginStopPhase()
		if stopRatio == 0 {
			return
		}
		stopStart := time.Now()
		stopDuration += time.Duration(stopRatio * float64(min(stopStart.Sub(runStart), maxStopCorrection)))
		time.Sleep(stopDuration)
		v.endStopPhase()
		stopDuration = max(stopDuration-time.Since(stopStart), -maxStopCorrection)
	}
}

// beginStopPhase stops the process and returns stopRatio, or returns 0 if the duty cycle must end.
func (v *Validator) beginStopPhase() float64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.stopRatio == 0 || v.network.isClosed.Load() {
		v.isThrottling = false
		return 0
	}
	v.signalUnlessPaused(syscall.SIGSTOP)
	return v.stopRatio
}

func (v *Validator) endStopPhase() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.signalUnlessPaused(syscall.SIGCONT)
}

// signalUnlessPaused requires v.mutex.
func (v *Validator) signalUnlessPaused(signal syscall.Signal) {
	if v.process.isRunning() && !v.isPaused {
		_ = v.process.sendSignal(signal) // A signal to an own child fails only after its exit.
	}
}
