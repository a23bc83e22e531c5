package bench

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// policyNames holds Linux's scheduling policies by number.
var policyNames = map[uint]string{0: "normal", 1: "fifo", 2: "round-robin", 3: "batch", 5: "idle"}

var runtimeVariables = []string{"GOMAXPROCS", "GOGC", "GOMEMLIMIT", "GODEBUG"}

// usageMeter accumulates the CPU time and peak RSS of a process and its successors. Without a proc
// file system it measures nothing.
type usageMeter struct {
	processID         int
	processCPUSeconds float64
	sampleOffsetMs    int64
	hasSample         bool
	environment       string
	timerSlackNs      int64

	cpuSeconds   float64
	spanMs       int64
	peakRSSBytes uint64
	// schedulings holds each distinct one that a sample saw.
	schedulings []Scheduling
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
		m.processID = processID
		m.processCPUSeconds = 0
		m.environment = readRuntimeVariables(process)
		m.timerSlackNs = readTimerSlack(processID)
	}
	scheduling := Scheduling{
		Nice: stat.Nice, Policy: cmp.Or(policyNames[stat.Policy], strconv.Itoa(int(stat.Policy))),
		CoreCount: len(status.CpusAllowedList), TimerSlackNs: m.timerSlackNs, Environment: m.environment,
	}
	if !slices.Contains(m.schedulings, scheduling) {
		m.schedulings = append(m.schedulings, scheduling)
	}
	if isCounted && m.hasSample {
		m.cpuSeconds += stat.CPUTime() - m.processCPUSeconds
		m.spanMs += offsetMs - m.sampleOffsetMs
	}
	m.processCPUSeconds = stat.CPUTime()
	m.sampleOffsetMs = offsetMs
	m.hasSample = true
	m.peakRSSBytes = max(m.peakRSSBytes, status.VmHWM)
}

func readRuntimeVariables(process procfs.Proc) string {
	variables, _ := process.Environ() // A process that has ended has none.
	return strings.Join(slices.DeleteFunc(variables, func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return !slices.Contains(runtimeVariables, name)
	}), " ")
}

// readTimerSlack returns nanoseconds, or 0 without CAP_SYS_NICE.
func readTimerSlack(processID int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/timerslack_ns", processID))
	slackNs, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return slackNs
}

func (m *usageMeter) getCores() float64 { return divide(1000*m.cpuSeconds, float64(m.spanMs)) }
