package bench

import "github.com/prometheus/procfs"

// usageMeter accumulates the CPU time and peak RSS of a process and its successors. Without a proc
// file system it measures nothing.
type usageMeter struct {
	processID         int
	processCPUSeconds float64
	sampleOffsetMs    int64
	hasSample         bool

	cpuSeconds   float64
	spanMs       int64
	peakRSSBytes uint64
}

// addSample reads the process. The time since the previous sample counts only if isCounted.
func (m *usageMeter) addSample(processID int, offsetMs int64, isCounted bool) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	if statErr != nil || statusErr != nil {
		return
	}
	if processID != m.processID {
		m.processID, m.processCPUSeconds = processID, 0
	}
	if isCounted && m.hasSample {
		m.cpuSeconds += stat.CPUTime() - m.processCPUSeconds
		m.spanMs += offsetMs - m.sampleOffsetMs
	}
	m.processCPUSeconds, m.sampleOffsetMs, m.hasSample = stat.CPUTime(), offsetMs, true
	m.peakRSSBytes = max(m.peakRSSBytes, status.VmHWM)
}

func (m *usageMeter) getCores() float64 { return divide(1000*m.cpuSeconds, float64(m.spanMs)) }
