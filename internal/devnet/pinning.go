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
	pinningInterval     = 250 * time.Millisecond
)

// pinWhenReady keeps each validator on one core where many share the cores, and gives different cores to
// a site's validators, which are busy at the same moments. Until it is ready, a validator may use any
// idle core to start and catch up. journal/shared-machine.md has the measurements.
func (v *Validator) pinWhenReady(started *process) {
	validators := v.network.Validators
	if v.network.HasHosts || len(validators) < max(runtime.NumCPU(), minPinnedValidators) {
		return
	}
	for v.CheckReady(context.Background()) != nil {
		select {
		case <-started.exited:
			return
		case <-time.After(pinningInterval):
		}
	}
	bySite := slices.SortedStableFunc(slices.Values(validators), func(a, b *Validator) int { return cmp.Compare(a.Site, b.Site) })
	if started.isRunning() {
		_ = pinProcess(started.command.Process.Pid, slices.Index(bySite, v)) // Unpinned, it is only slower.
	}
}
