package voter

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
)

// A remote signer keeps no blocks, so a failover can leave the only reachable copy of one on the replaced machine. A
// process that gets no further without such a block asks the signer to pass the session on, and exits if it does.
const (
	failoverTimeout = 15 * time.Second
	// failoverTimeoutWithSource leaves time for a slow download. It is finite because a peer's claim may be false.
	failoverTimeoutWithSource = 3 * failoverTimeout
)

// BlockAvailability is what the voter does not know itself about the blocks that the validator lacks.
type BlockAvailability struct {
	LacksLockedBlock bool
	// HasSource means that a peer claims a higher block or offers a snapshot.
	HasSource bool
	// SnapshotBytes counts the stored bytes of a snapshot download.
	SnapshotBytes int64
}

// failoverTimer measures how long the validator has lacked a block without progress.
type failoverTimer struct {
	startedAt     time.Duration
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
	if !lacksBlock || view.Height != timer.height || blocks.SnapshotBytes != timer.snapshotBytes {
		*timer = failoverTimer{startedAt: view.Now, height: view.Height, snapshotBytes: blocks.SnapshotBytes}
	}
	timeout := failoverTimeout
	if blocks.HasSource {
		timeout = failoverTimeoutWithSource
	}
	timer.isExpired = view.Now-timer.startedAt >= timeout
}
