package devnet

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"
)

const (
	minPinnedValidators = 16
	pinningInterval     = time.Second
)

// anyCore is the slot of a process that is not pinned.
const anyCore = -1

// pinWhileReady keeps each validator on one core where many share the cores, and gives different cores to
// a site's validators, which are busy at the same moments. While it is not ready, a validator may use
// any idle core to start or catch up. journal/shared-machine.md has the measurements.
func (v *Validator) pinWhileReady(started *process) {
	validators := v.network.Validators
	if v.network.HasHosts || len(validators) < max(runtime.NumCPU(), minPinnedValidators) ||
		!slices.Contains(validators, v) {
		return
	}
	bySite := slices.SortedStableFunc(slices.Values(validators), func(a, b *Validator) int { return cmp.Compare(a.Site, b.Site) })
	for currentSlot := anyCore; ; {
		select {
		case <-started.exited:
			return
		case <-time.After(pinningInterval):
		}
		slot := anyCore
		if v.CheckReady(context.Background()) == nil {
			slot = slices.Index(bySite, v)
		}
		if slot != currentSlot && started.isRunning() && pinProcess(started.command.Process.Pid, slot) == nil {
			currentSlot = slot
		}
	}
}
