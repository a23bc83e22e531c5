package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const testCreditBytes = 1 << 20

// lateFixture is a validator whose only client sends a batch in each interval.
type lateFixture struct {
	signers *lateSigners
	now     time.Duration
	// age is that of the client's operations.
	age, queueingDelay time.Duration
	isShortOfCPU       bool
}

// runFor returns the signer's limit after duration.
func (f *lateFixture) runFor(duration time.Duration) int {
	f.signers.isShortOfCPU = f.isShortOfCPU
	batch := &chain.Batch{Signer: "firm", Operations: []chain.Operation{{CreatedAtMs: 100_000 - f.age.Milliseconds()}}}
	for end := f.now + duration; f.now < end; f.now += testNetwork.FeedbackDelay {
		f.signers.recordBatch(f.now, batch, 0, 100_000)
		f.signers.updateLimits(f.now, f.queueingDelay, &Credits{initialBytes: testCreditBytes})
	}
	return f.signers.limitCredit("firm", testCreditBytes)
}

func TestOnlyOldOperationsOnABusyValidatorAreLimited(t *testing.T) {
	current := lateFixture{signers: newLateSigners(), age: time.Second, isShortOfCPU: true}
	require.Equal(t, testCreditBytes, current.runFor(time.Millisecond))
	idle := lateFixture{signers: newLateSigners(), age: time.Minute}
	require.Equal(t, testCreditBytes, idle.runFor(time.Millisecond))

	late := lateFixture{signers: newLateSigners(), age: time.Minute, isShortOfCPU: true}
	require.Less(t, late.runFor(time.Millisecond), 2*minLateBytes)
	late.age = time.Second
	require.Equal(t, testCreditBytes, late.runFor(time.Millisecond), "the backlog has drained")
}

func TestLateSignersLimitFollowsTheDelayOfHeightsAboveAGrowingFloor(t *testing.T) {
	f := lateFixture{signers: newLateSigners(), age: time.Minute, isShortOfCPU: true}
	require.Equal(t, testCreditBytes, f.runFor(5*time.Second), "heights are not delayed")
	f.queueingDelay = time.Second
	require.InDelta(t, minLateBytes+8*lateBytesPerSecond, f.runFor(3*time.Second), lateBytesPerSecond)
	require.Equal(t, testCreditBytes, f.runFor(time.Minute))
}
