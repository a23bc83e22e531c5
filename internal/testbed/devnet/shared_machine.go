package devnet

import (
	"runtime"
	"time"

	"github.com/wickerline/wickerline/internal/node/home"
)

// A validator's defaults spend CPU on latency, which suits a machine of its own. Where validators share cores, the same
// work queues instead, so the launcher asks for fewer blocks, bundles, paths and batches.
// journal/decisions/testing/launcher-settings.md has the measurements.
const (
	minSharedValidatorsPerCore = 2

	sharedBlockPace      = 170 * time.Millisecond
	sharedBundleInterval = 20 * time.Millisecond
	sharedVotePaths      = 2
	sharedBatchPaths     = 1
	sharedBatchGap       = 110 * time.Millisecond
	// sharedTimerSlack lengthens the sleeps of the Go runtime's monitor thread, which otherwise wakes every 70 µs.
	sharedTimerSlack = 400 * time.Microsecond
	// sharedCreditTargetBytes is about what the machine commits in a second. More only lengthens every queue.
	sharedCreditTargetBytes = 3 << 20
)

// sharesCores reports whether the validators run on this machine, and outnumber its cores enough for those settings.
func (o Options) sharesCores() bool {
	return len(o.Hosts) == 0 &&
		o.ValidatorCount >= max(minSharedValidatorsPerCore*runtime.NumCPU(), minPinnedValidators)
}

// selectConsensusConfig returns the settings to which ConfigOverrides are applied.
func (o Options) selectConsensusConfig() (config home.ConsensusConfig) {
	if o.sharesCores() {
		config.BlockPace.Duration = sharedBlockPace
		config.BundleInterval.Duration = sharedBundleInterval
		config.BatchGap.Duration = sharedBatchGap
		config.BatchPaths = sharedBatchPaths
		config.VotePaths = sharedVotePaths
		if o.Parameters.MinBlockIntervalMs == 0 { // A fixed cadence needs several whole blocks pending.
			config.MaxCreditTargetBytes = sharedCreditTargetBytes
		}
	}
	return config
}

// selectTimerSlack returns the timer slack of a validator's process. Zero is the kernel's default.
func (n *Network) selectTimerSlack() time.Duration {
	if n.shouldPin() {
		return sharedTimerSlack
	}
	return 0
}
