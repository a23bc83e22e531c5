package mempool

import (
	"maps"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// A signer is late while its batches end with an operation older than lateAge, and for lateMemory after its last.
	lateAge, lateMemory = 3 * time.Second, 3 * time.Second
	// A late signer's limit is at least minLateBytes, plus lateBytesPerSecond for each second that it has been late. So
	// every backlog drains, also if consensus stays slow for another reason.
	minLateBytes, lateBytesPerSecond = 12 << 10, 16 << 10
	// maxLateQueueingDelay is how much longer than its base delay a height may take before the limits shrink.
	maxLateQueueingDelay = 150 * time.Millisecond
)

// lateSigners lets the backlog of a client that was cut off enter only as fast as the CPU allows. Its transfers have
// missed their usual latency already, and would otherwise make every other firm's miss it too. With spare CPU there is no
// limit but the credit. See journal/late-signers.md.
type lateSigners struct {
	bySigner     map[string]*lateSigner
	isShortOfCPU bool
}

type lateSigner struct {
	since, lastBatchAt time.Duration
	limitBytes         int
}

func newLateSigners() *lateSigners { return &lateSigners{bySigner: map[string]*lateSigner{}} }

// recordBatch takes a client's batch, the recent peak of its signer's pending bytes, and the last block's time.
func (s *lateSigners) recordBatch(now time.Duration, batch *chain.Batch, pendingBytes int, timeMs int64) {
	count := len(batch.Operations)
	if count == 0 || batch.Operations[count-1].CreatedAtMs >= timeMs-lateAge.Milliseconds() {
		delete(s.bySigner, batch.Signer)
		return
	}
	if s.bySigner[batch.Signer] == nil {
		s.bySigner[batch.Signer] = &lateSigner{since: now, limitBytes: max(pendingBytes, minLateBytes)}
	}
	s.bySigner[batch.Signer].lastBatchAt = now
}

// limitCredit returns how much of creditBytes signer may have pending.
func (s *lateSigners) limitCredit(signer string, creditBytes int) int {
	if late := s.bySigner[signer]; late != nil && s.isShortOfCPU {
		return min(creditBytes, late.limitBytes)
	}
	return creditBytes
}

// updateLimits starts the interval of credits, and returns the limits that are to be advertised with them.
func (s *lateSigners) updateLimits(now, queueingDelay time.Duration, credits *Credits) map[string]int {
	maps.DeleteFunc(s.bySigner, func(_ string, late *lateSigner) bool { return now >= late.lastBatchAt+lateMemory })
	limits := make(map[string]int, len(s.bySigner))
	for signer, late := range s.bySigner {
		if queueingDelay < maxLateQueueingDelay {
			late.limitBytes += late.limitBytes / 8
		} else {
			late.limitBytes -= late.limitBytes / 6
		}
		late.limitBytes = max(late.limitBytes, minLateBytes+int((now-late.since).Seconds()*lateBytesPerSecond))
		late.limitBytes = s.limitCredit(signer, credits.getPendingLimit(signer))
		limits[signer] = late.limitBytes
	}
	return limits
}
