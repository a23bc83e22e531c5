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
	// A validator's readiness is checked every pinnedInterval while it is pinned, and else every spareInterval.
	pinnedInterval, spareInterval = time.Second, 200 * time.Millisecond
	// minReadyCount checks in a row must succeed, since a process that has just resumed has not read its peers'
	// heights. minNotReadyCount must fail, since an overload also makes a validator fall behind for a moment.
	minReadyCount, minNotReadyCount = 2, 3
	// A saturated machine has no spare time, so a validator gets the usual priority after maxSpareDuration.
	maxSpareDuration = 10 * time.Second
)

// The slots of a process that runs on any core: with a lower priority than the pinned processes, or with the same.
const spareCores, allCores = -1, -2

// shouldPin reports whether many validators share this machine's cores.
func (n *Network) shouldPin() bool {
	return !n.HasHosts && len(n.Validators) >= max(runtime.NumCPU(), minPinnedValidators)
}

// placement decides from a validator's readiness whether it runs on spareCores. The zero value suits a new process.
type placement struct {
	hasBeenReady, isPinned    bool
	readyCount, notReadyCount int
	// spareDuration is the time for which the process has run unpinned since it last started, resumed or was pinned.
	spareDuration time.Duration
}

// selectSlot returns pinnedSlot or the slot of an unpinned process. elapsed has passed since the previous call.
func (p *placement) selectSlot(pinnedSlot int, elapsed time.Duration, isPaused bool) int {
	if p.spareDuration += elapsed; p.isPinned || isPaused {
		p.spareDuration = 0
	}
	switch {
	case p.isPinned:
		return pinnedSlot
	case p.spareDuration < maxSpareDuration:
		return spareCores
	}
	return allCores
}

// recordCheck takes one readiness check. isNeeded means that the ready validators are too few for a quorum: a lower
// priority for the others would then prolong the stall or the overload that made them fail the check.
func (p *placement) recordCheck(isReady, isNeeded bool) {
	if isReady {
		p.readyCount++
		p.notReadyCount = 0
	} else {
		p.readyCount = 0
		p.notReadyCount++
	}
	switch {
	case p.readyCount >= minReadyCount:
		p.hasBeenReady = true
		p.isPinned = true
	case p.hasBeenReady && isNeeded:
		p.isPinned = true
	case p.notReadyCount >= minNotReadyCount:
		p.isPinned = false
	}
}

// hasReadyQuorum reports whether more than two thirds of the validators passed their last readiness check.
func (n *Network) hasReadyQuorum() bool {
	var readyCount int
	for _, validator := range n.Validators {
		if validator.wasReady.Load() {
			readyCount++
		}
	}
	return 3*readyCount > 2*len(n.Genesis.Firms)
}

// pinWhileReady keeps each validator on one core where many share the cores, and gives different cores to
// a site's validators, which are busy at the same moments. A validator that starts or catches up does so
// on the spare time of all cores: on a machine of its own it would not take the others' CPU either.
// journal/decisions/testing/shared-machine.md has the measurements.
func (v *Validator) pinWhileReady(started *process) {
	validators := v.network.Validators
	if !v.network.shouldPin() || !slices.Contains(validators, v) {
		return
	}
	bySite := slices.SortedStableFunc(slices.Values(validators), func(a, b *Validator) int {
		return cmp.Compare(a.Site, b.Site)
	})
	defer v.wasReady.Store(false)
	var state placement
	for currentSlot, selectedAt := len(validators), time.Now(); ; {
		slot, interval := state.selectSlot(slices.Index(bySite, v), time.Since(selectedAt), v.IsPaused()), spareInterval
		if selectedAt = time.Now(); state.isPinned {
			interval = pinnedInterval
		}
		if slot != currentSlot && started.isRunning() && pinProcess(started.command.Process.Pid, slot) == nil {
			currentSlot = slot
		}
		select {
		case <-started.exited:
			return
		case <-time.After(interval):
		}
		isReady := !v.IsPaused() && v.CheckReady(context.Background()) == nil
		v.wasReady.Store(isReady)
		state.recordCheck(isReady, !v.network.hasReadyQuorum())
	}
}
