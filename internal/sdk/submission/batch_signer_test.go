package submission

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

var errKeyTimeout = errors.New("the key did not answer")

func startWithExternalKey(t *testing.T, validatorCount int) *fakeNetwork {
	n := newFakeNetwork(t, validatorCount, validatorCount)
	n.isKeyExternal = true
	return n
}

// completeSignature waits for the next request, and answers it with its batch or with err.
func (n *fakeNetwork) completeSignature(err error) {
	n.runUntil(func() bool { return n.pendingBatch != nil })
	batch := n.pendingBatch
	n.pendingBatch = nil
	n.machine.HandleSignature(n.now, batch, err)
	n.advanceMachine()
}

func TestBatchesKeepTheirOrderWhileASignatureIsPending(t *testing.T) {
	n := startWithExternalKey(t, 2)
	n.submitOperations(1)
	n.completeSignature(nil)
	n.submitOperations(1)
	n.runUntil(func() bool { return n.pendingBatch != nil })
	n.submitOperations(2)
	n.validators[0].isStopped = true
	n.runUntil(func() bool { return len(n.latencies) == 1 }) // A failover needs no signature.
	n.completeSignature(nil)
	n.completeSignature(nil)
	n.finishLoad()
	require.Equal(t, []string{"1", "1", "2", "3", "4"}, n.sentIDs)
}

func TestFailedSignatureIsPendingOnlyAfterAnEarlierBatch(t *testing.T) {
	for _, isSentBefore := range []bool{false, true} {
		n := startWithExternalKey(t, 1)
		refusal := RefusalExpired // It makes the machine sign again.
		n.validators[0].refusal = &refusal
		n.submitOperations(1)
		if isSentBefore {
			n.completeSignature(nil)
		}
		n.runFor(n.machine.config.Timeout + time.Second)
		require.Empty(t, n.failures)
		n.completeSignature(errKeyTimeout)
		require.Len(t, n.failures, 1)
		require.ErrorIs(t, n.failures[0].Cause, errKeyTimeout)
		require.Equal(t, isSentBefore, n.failures[0].IsPending)
		require.Equal(t, isSentBefore, len(n.sentIDs) > 0)
	}
}

func TestSignatureOfAFinishedSubmissionIsNotSent(t *testing.T) {
	n := startWithExternalKey(t, 1)
	n.submitOperations(1)
	n.runUntil(func() bool { return n.pendingBatch != nil })
	n.machine.Close(n.now)
	n.completeSignature(nil)
	require.Len(t, n.failures, 1)
	require.Empty(t, n.sentIDs)
	require.Empty(t, n.machine.queue.byBatchID)
}

func TestEqualBatchesOfAnExternalKeyGetDistinctIDs(t *testing.T) {
	n := newFakeNetwork(t, 1, 1, withSingleOperationBatches)
	n.isKeyExternal = true
	operation := chain.Operation{Kind: chain.KindCloseAccount, ID: "equal", CreatedAtMs: 1, Debit: "a/b"}
	n.enqueueCall(operation, 0)
	n.enqueueCall(operation, 0)
	for range 3 {
		n.completeSignature(nil)
	}
	n.finishLoad()
	require.Len(t, n.committedAt, 2)
}
