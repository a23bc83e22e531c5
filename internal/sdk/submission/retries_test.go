package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

var retriedOperation = chain.Operation{Kind: chain.KindCloseAccount, ID: "retried", CreatedAtMs: 1, Debit: "a/b"}

// newTimedOutNetwork returns a stalled network in which the call of retriedOperation has timed out.
func newTimedOutNetwork(t *testing.T) *fakeNetwork {
	n := newFakeNetwork(t, 3, 3, withShortTimeout)
	n.isStalled = true
	n.enqueueCall(retriedOperation, 0)
	n.runUntil(func() bool { return len(n.failures) > 0 })
	n.failures = nil
	return n
}

func TestRetrySharesTheOutstandingBatchAcrossTimeoutsAndFailovers(t *testing.T) {
	n := newTimedOutNetwork(t)
	for range 5 {
		n.enqueueCall(retriedOperation, 0)
		calledAt := n.now
		n.runUntil(func() bool { return len(n.failures) > 0 })
		require.Equal(t, n.machine.config.Timeout, n.now.Sub(calledAt))
		n.failures = nil
	}
	require.Positive(t, countBatches(n.validators[1:]...), "expected a failover")
	n.enqueueCall(retriedOperation, 0)
	n.isStalled = false
	n.finishLoad()
	require.Len(t, n.committedAt, 1)
	require.Empty(t, n.machine.retries.byID)
}

func TestRetryTakesALateReceiptOnce(t *testing.T) {
	n := newTimedOutNetwork(t)
	n.isStalled = false
	n.runUntil(func() bool { return n.machine.flow.outstandingBatches == 0 })
	n.enqueueCall(retriedOperation, 0)
	require.Zero(t, n.finishLoad())
	n.enqueueCall(retriedOperation, 0)
	n.finishLoad()
	require.Len(t, n.committedAt, 2)
}

func TestLateReceiptsAreBoundedInTimeAndNumber(t *testing.T) {
	const maxPending = 10
	n := newFakeNetwork(t, 1, 1, withShortTimeout, func(config *Config) { config.MaxPending = maxPending })
	n.isStalled = true
	for range 2 {
		n.submitOperations(maxPending)
		n.runUntil(func() bool { return n.machine.countPending() == 0 })
	}
	n.isStalled = false
	n.runUntil(func() bool { return len(n.machine.queue.byBatchID) == 0 })
	require.Len(t, n.machine.retries.byID, maxPending)
	n.runFor(n.machine.config.BatchLifetime)
	require.Empty(t, n.machine.retries.byID)
}

func TestOtherContentWithTheSameIDIsNoRetry(t *testing.T) {
	n := newTimedOutNetwork(t)
	other := retriedOperation
	other.Debit = "a/c"
	n.enqueueCall(other, 0)
	n.isStalled = false
	n.finishLoad()
	require.Len(t, n.committedAt, 2)
}

func TestRepeatWhileTheFirstCallWaitsIsSentAgain(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	for range 2 {
		n.enqueueCall(retriedOperation, time.Second)
		n.runFor(blockInterval)
	}
	n.finishLoad()
	require.Len(t, n.committedAt, 2)
}

func TestRetryAfterAContextDeadlineSharesAnUnsentOperation(t *testing.T) {
	const callCount = 5
	n := newFakeNetwork(t, 1, 1)
	n.validators[0].isStopped = true
	for range callCount {
		n.enqueueCall(retriedOperation, time.Second)
		n.runFor(time.Second)
	}
	require.Equal(t, 1, n.machine.queue.pendingCount)
	n.validators[0].isStopped = false
	n.runUntil(func() bool { return len(n.latencies) == callCount })
	require.Len(t, n.committedAt, 1)
}

func TestRetryOfARefusedOrExpiredCopyIsSignedAgain(t *testing.T) {
	for _, reason := range []chain.Reason{chain.ReasonCreatedInFuture, chain.ReasonBatchExpired} {
		n := newTimedOutNetwork(t)
		n.enqueueCall(retriedOperation, 0)
		session := n.sessions[0]
		refused := chain.Receipt{Result: chain.Result{Outcome: chain.OutcomeRefused, Reason: reason}}
		results := []BatchResult{{session.waiting[0].ID, []chain.Receipt{refused}}}
		session.waiting = nil
		n.writeResponse(session, Response{Results: results})
		n.isStalled = false
		require.Greater(t, n.finishLoad(), commitDelay)
		require.Len(t, n.committedAt, 2)
	}
}

func TestCloseAnswersRetries(t *testing.T) {
	n := newTimedOutNetwork(t)
	n.enqueueCall(retriedOperation, 0)
	n.machine.Close(n.now)
	n.advanceMachine()
	require.Len(t, n.failures, 1)
	require.ErrorIs(t, n.failures[0].Cause, ErrClosed)
}

func TestStatedLatencyPreventsAFailoverUnlessAStandbyStatesLess(t *testing.T) {
	for statingCount, isFailoverExpected := range map[int]bool{1: true, 3: false} {
		n := newFakeNetwork(t, 3, 3)
		for _, v := range n.validators[:statingCount] {
			v.window.ExpectedLatency = 4 * time.Second
		}
		n.runLoad(3 * time.Second)
		n.isStalled = true
		n.runLoad(5 * time.Second)
		require.Equal(t, isFailoverExpected, countBatches(n.validators[1:]...) > 0)
	}
}

func TestStandbysOfferFromBeforeASlowdownCausesNoFailover(t *testing.T) {
	for offset := time.Duration(0); offset < pingInterval; offset += blockInterval {
		n := newFakeNetwork(t, 3, 3)
		n.runLoad(3*time.Second + offset)
		n.isStalled = true
		n.runLoad(700 * time.Millisecond)
		for _, v := range n.validators {
			v.window.ExpectedLatency = 4 * time.Second
		}
		n.runLoad(4 * time.Second)
		require.Zero(t, countBatches(n.validators[1:]...))
	}
}

func TestBriefSilenceInACongestedNetworkCausesNoFailover(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	for _, v := range n.validators {
		v.window.ExpectedLatency = 4 * time.Second
	}
	n.runLoad(3 * time.Second)
	n.validators[0].isFrozen = true
	n.runLoad(time.Second)
	require.Zero(t, countBatches(n.validators[1:]...))
	n.runLoad(time.Second)
	require.Positive(t, countBatches(n.validators[1:]...))
}

func TestReadsAreHedgedLaterWhileEveryValidatorExpectsSecondsOfLatency(t *testing.T) {
	const latency = 2500 * time.Millisecond
	n := newFakeNetwork(t, 3, 3)
	for _, v := range n.validators {
		v.window.ExpectedLatency = latency
	}
	n.runLoad(2 * time.Second)
	require.Equal(t, latency, n.machine.GetHedgeDelay())
	n.validators[1].window.ExpectedLatency = time.Second
	n.runLoad(2 * time.Second)
	require.Equal(t, MinHedgeDelay, n.machine.GetHedgeDelay())
}
