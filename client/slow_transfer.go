package client

import "time"

const (
	// minProgressBytes must arrive within each block timeout for a transfer to continue.
	minProgressBytes = 4096
	// maxTransferLevel allows 384 s for a block, which is 44 kbit/s for 2 MB.
	maxTransferLevel = 4
)

// transferLimit extends the timeout of a block while its bytes arrive. The first attempt gets no extension, so that one
// slow validator does not hold a stream. Each attempt that ends in the middle of a block gives the next, at
// another endpoint, four times as long.
type transferLimit struct {
	level     int
	startedAt time.Time
	// byteCount counts the bytes since startedAt.
	byteCount int
}

func (l *transferLimit) startBlock() { l.startedAt, l.byteCount = time.Now(), 0 }

// addBytes reports whether the block's timeout starts again.
func (l *transferLimit) addBytes(byteCount int) bool {
	isProgress := (l.byteCount+byteCount)/minProgressBytes > l.byteCount/minProgressBytes
	l.byteCount += byteCount
	return isProgress && time.Since(l.startedAt)+minBlockTimeout < minBlockTimeout<<(2*min(l.level, maxTransferLevel))
}

// isExhausted reports whether an attempt has failed at the highest level. Bytes then no longer delay ErrBlockTimeout.
func (l *transferLimit) isExhausted() bool { return l.level > maxTransferLevel }

// endBlock keeps the level only while blocks need it.
func (l *transferLimit) endBlock() {
	if l.level = min(l.level, maxTransferLevel); time.Since(l.startedAt) < minBlockTimeout {
		l.level = 0
	}
	l.byteCount = 0
}

// endAttempt reports whether the attempt ended in the middle of a block, and then raises the level.
func (l *transferLimit) endAttempt() (isPartial bool) {
	isPartial = l.byteCount >= minProgressBytes
	if isPartial {
		l.level++
	}
	return isPartial
}
