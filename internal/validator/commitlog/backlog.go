package commitlog

import "time"

// maxApplyDelay is the time from a block's proposal after which the disk is too slow if the block is not applied.
const maxApplyDelay = 2 * time.Second

// IsApplyOverdue reports whether a decided block has waited too long for the disk.
func (l *Log) IsApplyOverdue(now time.Duration) bool {
	return len(l.unapplied) > 0 && now > l.unapplied[0].reference.ProposedAt+maxApplyDelay
}
