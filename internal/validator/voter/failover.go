package voter

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
)

// A remote signer keeps no blocks, so a failover can leave the only reachable copy of one on the replaced machine. A
// process that gets no further without such a block asks the signer to pass the session on, and exits if it does.
const (
	failoverTimeout = 10 * time.Second
	// failoverTimeoutWithSource leaves time for a slow download. A peer's claim may be false, so the failover must still
	// complete within the 30 s after which blocks must commit.
	failoverTimeoutWithSource = component.MaxFailoverDelay
)

// BlockAvailability is what the voter does not know itself about the blocks that the validator lacks.
type BlockAvailability struct {
	LacksLockedBlock bool
	// HasSource means that a peer claims a higher block or offers a snapshot.
	HasSource bool
	// HasHonestSource reports whether connected peers with more than one third of stake claim the block at height.
	HasHonestSource func(height uint64) bool
	// SnapshotBytes counts the stored bytes of a snapshot download.
	SnapshotBytes int64
	// IsListingParts means that a snapshot download verifies the parts on the local disk. That time does not count: two
	// machines that both need a large snapshot pass the signer back and forth, and each process must add to those parts.
	IsListingParts bool
}

// failoverTimer measures how long the validator has lacked a block without progress.
type failoverTimer struct {
	startedAt     time.Duration
	updatedAt     time.Duration
	height        uint64
	snapshotBytes int64
	isExpired     bool
}

// UpdateFailoverTimer decides whether the next request to the remote signer asks for a failover.
func (v *Voter) UpdateFailoverTimer(view component.View, blocks BlockAvailability) {
	timer := &v.remote.failoverTimer
	// In each case another process with these keys had a block that this one lacks.
	lacksBlock := v.remote.isOpen &&
		(view.Height < v.remote.appliedHeight || blocks.LacksLockedBlock || !v.Rejoin.canReportPassedRounds(view))
	hasProgress := view.Height != timer.height || blocks.SnapshotBytes != timer.snapshotBytes
	// Progress needs an honest source, since a faulty peer could send a block or a part just before each timeout.
	if !lacksBlock || hasProgress && blocks.HasHonestSource(max(view.Height, v.remote.appliedHeight)) {
		*timer = failoverTimer{startedAt: view.Now, height: view.Height, snapshotBytes: blocks.SnapshotBytes}
	} else if blocks.IsListingParts {
		timer.startedAt += view.Now - timer.updatedAt
	}
	timer.updatedAt = view.Now
	timeout := failoverTimeout
	if blocks.HasSource {
		timeout = failoverTimeoutWithSource
	}
	timer.isExpired = view.Now-timer.startedAt >= timeout
}
