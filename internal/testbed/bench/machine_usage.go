package bench

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
)

// MachineCores holds the mean number of a machine's cores in each state of /proc/stat.
type MachineCores struct {
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"` // System calls and interrupts.
	// Steal is the time in which the hypervisor did not run a core that had work.
	Steal  float64 `json:"steal"`
	IOWait float64 `json:"io_wait"`
	Idle   float64 `json:"idle"`
}

// machineMeter accumulates the CPU time of the whole machine. Without a proc file system it measures nothing.
type machineMeter struct {
	first, last                 procfs.CPUStat
	firstOffsetMs, lastOffsetMs int64
	hasInterval                 bool
}

// addSample reads the machine's totals. The samples for which isCounted is true must be consecutive.
func (m *machineMeter) addSample(offsetMs int64, isCounted bool) {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			m.recordTotals(stat.CPUTotal, offsetMs, isCounted)
		}
	}
}

func (m *machineMeter) recordTotals(totals procfs.CPUStat, offsetMs int64, isCounted bool) {
	if isCounted {
		m.last, m.lastOffsetMs, m.hasInterval = totals, offsetMs, true
	} else if !m.hasInterval {
		*m = machineMeter{first: totals, last: totals, firstOffsetMs: offsetMs, lastOffsetMs: offsetMs}
	}
}

func (m *machineMeter) getCores() MachineCores {
	computeCores := func(getSeconds func(procfs.CPUStat) float64) float64 {
		return divide(1000*(getSeconds(m.last)-getSeconds(m.first)), float64(m.lastOffsetMs-m.firstOffsetMs))
	}
	return MachineCores{
		User:   computeCores(func(s procfs.CPUStat) float64 { return s.User + s.Nice }),
		Kernel: computeCores(func(s procfs.CPUStat) float64 { return s.System + s.IRQ + s.SoftIRQ }),
		Steal:  computeCores(func(s procfs.CPUStat) float64 { return s.Steal }),
		IOWait: computeCores(func(s procfs.CPUStat) float64 { return s.Iowait }),
		Idle:   computeCores(func(s procfs.CPUStat) float64 { return s.Idle }),
	}
}

// describeSteal summarizes the share of each machine's CPU time that its hypervisor withheld.
func (r *Report) describeSteal() summaryRow {
	percentages := make([]float64, max(1, len(r.Generators)))
	for index, generator := range r.Generators {
		cores := generator.MachineCores
		percentages[index] = divide(100*cores.Steal, cores.User+cores.Kernel+cores.Steal+cores.IOWait+cores.Idle)
	}
	slices.Sort(percentages)
	return summaryRow{"steal", fmt.Sprintf("%.1f%% of the median machine's CPU time (max %.1f%%)",
		percentages[len(percentages)/2], slices.Max(percentages))}
}
