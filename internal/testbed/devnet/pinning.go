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
	// A validator's readiness is checked every readyInterval while it is pinned, and else every notReadyInterval.
	readyInterval, notReadyInterval = time.Second, 100 * time.Millisecond
	// minReadyCount checks in a row must succeed, since a process that has just resumed has not read its peers'
	// heights.
	minReadyCount = 2
)

// spareCores is the slot of a process that runs on any core, with a lower priority than the pinned processes.
const spareCores = -1

// shouldPin reports whether many validators share this machine's cores.
func (n *Network) shouldPin() bool {
	return !n.HasHosts && len(n.Validators) >= max(runtime.NumCPU(), minPinnedValidators)
}

// pinWhileReady keeps each validator on one core where many share the cores, and gives different cores to
// a site's validators, which are busy at the same moments. While it is not ready, a validator starts or catches up
// on the spare time of all cores: on a machine of its own it would not take the others' CPU either.
// journal/shared-machine.md has the measurements.
func (v *Validator) pinWhileReady(started *process) {
	validators := v.network.Validators
	if !v.network.shouldPin() || !slices.Contains(validators, v) {
		return
	}
	bySite := slices.SortedStableFunc(slices.Values(validators), func(a, b *Validator) int {
		return cmp.Compare(a.Site, b.Site)
	})
	currentSlot, readyCount := len(validators), 0
	for {
		slot, interval := spareCores, notReadyInterval
		if readyCount >= minReadyCount {
			slot, interval = slices.Index(bySite, v), readyInterval
		}
		if slot != currentSlot && started.isRunning() && pinProcess(started.command.Process.Pid, slot) == nil {
			currentSlot = slot
		}
		select {
		case <-started.exited:
			return
		case <-time.After(interval):
		}
		if readyCount++; v.CheckReady(context.Background()) != nil {
			readyCount = 0
		}
	}
}
