package commitlog

import (
	"slices"
	"time"
)

// syncSampleCount is small, since each sample of a slow disk takes seconds.
const syncSampleCount = 3

// maxApplyDelay is the time from a block's proposal after which the disk is too slow if the block is not applied.
const maxApplyDelay = 2 * time.Second

// IsApplyOverdue reports whether a decided block has waited too long for the disk.
func (l *Log) IsApplyOverdue(now time.Duration) bool {
	return len(l.unapplied) > 0 && now > l.unapplied[0].reference.ProposedAt+maxApplyDelay
}

// IsDiskOverdue is IsApplyOverdue without the time that consensus took for the block.
func (l *Log) IsDiskOverdue(now time.Duration) bool {
	return len(l.unapplied) > 0 && now > l.unapplied[0].decidedAt+maxApplyDelay
}

// GetSyncDelay returns the shortest of the latest syncs of the block log, so a brief pause does not raise it. It is 0
// with fewer than syncSampleCount samples.
func (s *Storage) GetSyncDelay() time.Duration {
	if len(s.syncDurations) < syncSampleCount {
		return 0
	}
	return slices.Min(s.syncDurations)
}
