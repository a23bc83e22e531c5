package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// machineLoadInterval is long enough that a start or a checkpoint does not make a machine busy.
const machineLoadInterval = 2 * time.Second

// machineLoad measures the share of all cores that the machine's processes use. It stays 0 without /proc/stat.
type machineLoad struct{ busyPercent atomic.Int32 }

func (m *machineLoad) getBusyPercent() int { return int(m.busyPercent.Load()) }

// run samples until ctx ends.
func (m *machineLoad) run(ctx context.Context) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	ticker := time.NewTicker(machineLoadInterval)
	defer ticker.Stop()
	for previous := (procfs.CPUStat{}); ; {
		stat, err := fileSystem.Stat()
		if err != nil {
			return
		}
		m.busyPercent.Store(int32(computeBusyPercent(previous, stat.CPUTotal)))
		previous = stat.CPUTotal
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// computeBusyPercent leaves out the time of processes with a raised nice value, which yield to a validator.
func computeBusyPercent(from, to procfs.CPUStat) int {
	busy := to.User + to.System + to.IRQ + to.SoftIRQ - from.User - from.System - from.IRQ - from.SoftIRQ
	spare := to.Nice + to.Idle + to.Iowait - from.Nice - from.Idle - from.Iowait
	if busy <= 0 {
		return 0
	}
	return int(100 * busy / (busy + max(spare, 0)))
}
