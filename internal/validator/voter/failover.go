package voter

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

// A remote signer keeps no blocks, so a failover can leave the only reachable copy of one on the replaced machine. A
// process that gets no further without such a block asks the signer to pass the session on, and exits if it does.
const (
	failoverTimeout = 10 * time.Second
	// failoverTimeoutWithSource leaves time for a slow download. A peer's claim may be false, so the failover must still
	// complete within the 30 s after which blocks must commit.
	failoverTimeoutWithSource = component.MaxFailoverDelay
	// minFetchTime is left for a block in flight, even if the download of the blocks below it has used up the timeout.
	minFetchTime = time.Second
)

// BlockAvailability is what the voter does not know itself about the blocks that the validator lacks.
type BlockAvailability struct {
	LacksLockedBlock bool
	// HasSource means that a peer claims a higher block or offers a snapshot.
	HasSource bool
	// HasHonestSource reports whether connected peers with more than one third of stake claim the block at height.
	HasHonestSource func(height uint64) bool
	// NetworkHeight is the highest height that an honest validator is known to have.
	NetworkHeight uint64
	// SnapshotBytes counts the stored bytes of a snapshot download.
	SnapshotBytes int64
	// IsListingParts means that a snapshot download verifies the parts on the local disk. That time does not count: two
	// machines that both need a large snapshot pass the signer back and forth, and each process must add to those parts.
	IsListingParts bool
}

// failoverTimer measures the time in a session since both the validator and the chain made progress. While the chain
// stalls it may need this firm, so one timeout covers the download and the wait for a locked block.
type failoverTimer struct {
	startedAt time.Duration
	updatedAt time.Duration
	// fetchStartedAt is when the validator, with every applied block, began to lack one in flight.
	fetchStartedAt monotonic.Optional
	// chainProgressAt is when networkHeight last rose above the heights that these keys had applied.
	chainProgressAt time.Duration
	networkHeight   uint64
	height          uint64
	snapshotBytes   int64
	isExpired       bool
	// downloadedAt is when a download with an honest source last made progress.
	downloadedAt monotonic.Optional
	// minStandbyHeight keeps such a download from a standby that would have more to download. It is 0 without one.
	minStandbyHeight uint64
}

// UpdateFailoverTimer decides whether the next request to the remote signer asks for a failover.
func (v *Voter) UpdateFailoverTimer(view component.View, blocks BlockAvailability) {
	timer := &v.remote.failoverTimer
	if !v.remote.isOpen {
		*timer = failoverTimer{startedAt: view.Now, updatedAt: view.Now, height: view.Height}
		return
	}
	// A restart after a fork resets the signer's applied height, and the other machine may have the only kept blocks.
	requiredHeight := max(v.remote.appliedHeight, v.env.GetIncarnation().GetKeptHeight())
	if blocks.NetworkHeight > max(timer.networkHeight, requiredHeight) {
		timer.networkHeight = blocks.NetworkHeight
		timer.chainProgressAt = view.Now
	}
	if blocks.IsListingParts {
		timer.startedAt += view.Now - timer.updatedAt
	}
	timer.updatedAt = view.Now
	// In each case another process with these keys had, or may have, a block that this one lacks.
	isBehind := view.Height < requiredHeight
	lacksBlock := isBehind || blocks.LacksLockedBlock || !v.Rejoin.canReportPassedRounds(view)
	hasProgress := view.Height != timer.height || blocks.SnapshotBytes != timer.snapshotBytes
	// Progress needs an honest source, since a faulty peer could send a block or a part just before each timeout.
	hasProgress = hasProgress && blocks.HasHonestSource(max(view.Height, requiredHeight))
	if hasProgress || blocks.IsListingParts {
		timer.downloadedAt.Set(view.Now)
	}
	timer.minStandbyHeight = 0
	if downloadedAt, isSet := timer.downloadedAt.Get(); isBehind && isSet && view.Now < downloadedAt+failoverTimeout {
		timer.minStandbyHeight = view.Height + 1
	}
	if !lacksBlock || hasProgress {
		timer.startedAt = max(timer.startedAt, timer.chainProgressAt)
		timer.height = view.Height
		timer.snapshotBytes = blocks.SnapshotBytes
	}
	timeout := failoverTimeout
	// A validator that is not behind passes rounds while it waits, whose growing timeouts would delay its successor.
	if blocks.HasSource && (isBehind || lacksBlock && blocks.HasHonestSource(view.Height+1)) {
		timeout = failoverTimeoutWithSource
	}
	timer.isExpired = lacksBlock && view.Now-timer.startedAt >= timeout
	if isBehind || !lacksBlock {
		timer.fetchStartedAt.Clear()
	} else if view.Now < timer.fetchStartedAt.SetIfAbsent(view.Now)+minFetchTime {
		timer.isExpired = false
	}
}
