package component

import "time"

const (
	// A paused process says nothing about load, so a sample counts only up to these limits.
	maxMeanSample, maxPeakSample = 20 * time.Millisecond, 200 * time.Millisecond
	meanGainDivisor              = 64
	// The peak falls to a third in about peakDecayTime.
	peakDecayTime = 3 * time.Second

	// A machine with spare CPU meets its timers within these delays.
	unloadedMeanDelay, unloadedPeakDelay = 1500 * time.Microsecond, 10 * time.Millisecond
	// These factors relate one validator's waits to the longest delay of a message over several hops.
	meanMarginFactor, peakMarginFactor = 60, 3
	overloadedMargin                   = 200 * time.Millisecond
)

// loadMeter measures how short of CPU the validator is, by how late it meets its own deadlines. No peer's answers
// enter it. journal/cpu.md has the measurements behind the constants.
type loadMeter struct {
	meanDelay, peakDelay, sampledAt time.Duration
}

func (m *loadMeter) addSample(now, lateness time.Duration) {
	m.meanDelay += (min(lateness, maxMeanSample) - m.meanDelay) / meanGainDivisor
	decay := m.peakDelay * min(now-m.sampledAt, peakDecayTime) / peakDecayTime
	m.peakDelay, m.sampledAt = max(m.peakDelay-decay, min(lateness, maxPeakSample)), now
}

// GetSchedulingDelay returns the mean time for which work that is due waits for the validator's thread, whether
// that is busy or the machine is.
func (m *loadMeter) GetSchedulingDelay() time.Duration { return m.meanDelay }

// GetLoadMargin returns the time to add to a timeout that starts a repair; 0 with spare CPU. Validators that share a
// machine or a workload are short of CPU together. Their messages are then late but not lost, and each repair would
// delay them further.
func (m *loadMeter) GetLoadMargin() time.Duration {
	return max(0, meanMarginFactor*(m.meanDelay-unloadedMeanDelay), peakMarginFactor*(m.peakDelay-unloadedPeakDelay))
}

// IsOverloaded reports whether the CPU is so short that optional copies of messages would cost more than they save.
func (m *loadMeter) IsOverloaded() bool { return m.GetLoadMargin() > overloadedMargin }
