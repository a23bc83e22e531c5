package submission

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

// quotaClass selects the ledger's quota that a batch costs. A class that waits for its quota must not stop the others.
type quotaClass uint8

const (
	classPayments quotaClass = iota
	classCancels
	// classWithdraws also holds cancels with approvals. At a quota they may wait while plain cancels pass.
	classWithdraws
	// classAnswers holds the accepts and rejects that arrive while payments wait for the volume.
	classAnswers
	classChanges
	// classIsolated holds the operations of a batch that was refused as malformed, each in a batch of its own.
	classIsolated
	classCount
)

func getQuotaClass(operation *chain.Operation) quotaClass {
	switch kind := operation.Kind; {
	case kind == chain.KindCancel && operation.Approvals == "":
		return classCancels
	case kind == chain.KindCancel || kind == chain.KindWithdraw:
		return classWithdraws
	case kind == chain.KindGovern:
		return classChanges
	default:
		return classPayments
	}
}

// usesVolume reports whether the class always waits for the member's volume.
func (c quotaClass) usesVolume() bool { return c == classPayments || c == classAnswers }

// lastRank is that of the classes that are sent in order of arrival.
const lastRank = 3

// getRank returns the position of the class in the sending order.
func (c quotaClass) getRank() int {
	switch c {
	case classCancels:
		return 0
	case classWithdraws:
		return 1
	case classAnswers:
		return 2
	default:
		return lastRank
	}
}

// sendPause is the backoff after refusals.
type sendPause struct {
	endsAt time.Time
	// count counts the pauses since the last result.
	count int
}

// startNext starts a longer pause than the last, unless that one still lasts.
func (p *sendPause) startNext(now time.Time, backoff *Backoff) (isStarted bool) {
	if now.Before(p.endsAt) {
		return false
	}
	p.count++
	p.endsAt = now.Add(backoff.ComputeDelay(p.count, MaxRetryDelay))
	return true
}
