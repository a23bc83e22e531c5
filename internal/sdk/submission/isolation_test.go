package submission

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const affectedPrefix = "affected-"

func hasAffectedOperation(batch *chain.Batch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation chain.Operation) bool {
		return strings.HasPrefix(operation.ID, affectedPrefix)
	})
}

// refuseAffectedBatches makes validators refuse the operations of enqueueAffected, or drop them if refusal is nil.
func refuseAffectedBatches(refusal *RefusalKind, validators ...*fakeValidator) {
	for _, v := range validators {
		v.affectsBatch, v.refusal, v.dropsBatches = hasAffectedOperation, refusal, refusal == nil
	}
}

func (n *fakeNetwork) enqueueAffected(operation chain.Operation, count int) {
	for range count {
		n.operationCount++
		operation.ID, operation.CreatedAtMs = fmt.Sprint(affectedPrefix, n.operationCount), 1
		require.NoError(n.t, n.machine.Enqueue(n.now, operation, n.now))
	}
}

func TestPaymentsPassCancelsAndChangesThatWaitForTheirQuota(t *testing.T) {
	for _, operation := range []chain.Operation{{Kind: chain.KindCancel}, {Kind: chain.KindGovern, Payload: "change"}} {
		for name, refusal := range map[string]*RefusalKind{"refused": new(RefusalOverloaded), "pooled": nil} {
			t.Run(fmt.Sprint(operation.Kind, " ", name), func(t *testing.T) {
				const paymentCount = 3
				n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
				refuseAffectedBatches(refusal, n.validators...)
				n.enqueueAffected(operation, 2)
				n.advanceMachine()
				n.runFor(20 * time.Second)
				n.submitOperations(paymentCount)
				n.runFor(5 * time.Second)
				require.Len(t, n.latencies, paymentCount)

				for _, v := range n.validators {
					v.refusal, v.dropsBatches = nil, false
				}
				n.finishLoad()
			})
		}
	}
}

func TestCancelsPassWithdrawsThatWaitForTheirQuota(t *testing.T) {
	for name, refusal := range map[string]*RefusalKind{"refused": new(RefusalOverloaded), "pooled": nil} {
		t.Run(name, func(t *testing.T) {
			const cancelCount = 3
			n := newFakeNetwork(t, 4, 4)
			refuseAffectedBatches(refusal, n.validators...)
			leg := chain.Operation{
				Kind: chain.KindTransfer, ID: "leg", CreatedAtMs: 1, Debit: "a/b", Credit: "c/d", Currency: "EUR", Amount: 1,
			}
			for _, v := range n.validators {
				v.affectsBatch = func(batch *chain.Batch) bool {
					return slices.ContainsFunc(batch.Operations,
						func(operation chain.Operation) bool { return operation.Kind == chain.KindWithdraw })
				}
			}
			for index := range cancelCount {
				group, err := chain.BuildGroup(fmt.Sprint("group-", index), 1, 2, []chain.Operation{leg})
				require.NoError(t, err)
				withdraw, err := chain.BuildWithdraw(1, "a", group)
				require.NoError(t, err)
				cancel := chain.Operation{Kind: chain.KindCancel, ID: fmt.Sprint("leg-", index), CreatedAtMs: 1}
				for _, operation := range []chain.Operation{withdraw, cancel} {
					require.NoError(t, n.machine.EnqueueCall(n.now, &Call[time.Time]{
						Operation: operation, Token: n.now, ReceivedAt: n.now, IsVersion2: true,
					}))
				}
			}
			n.advanceMachine()
			n.runFor(5 * time.Second)
			require.Len(t, n.latencies, cancelCount)
		})
	}
}

func TestCancelLeavesAValidatorThatRefusesOnlyCancels(t *testing.T) {
	n := newFakeNetwork(t, 4, 4)
	refuseAffectedBatches(new(RefusalOverloaded), n.validators[0])
	n.runLoad(time.Second)
	n.enqueueAffected(chain.Operation{Kind: chain.KindCancel}, 1)
	n.runLoad(10 * time.Second)
	require.Less(t, n.finishLoad(), 3*time.Second)
}

func TestMalformedOperationsFailNoOtherOperationOfTheirBatch(t *testing.T) {
	for _, affectedCount := range []int{1, 100} {
		const validCount = 20
		n := newFakeNetwork(t, 4, 4)
		refuseAffectedBatches(new(RefusalMalformed), n.validators...)
		operation := chain.Operation{Kind: chain.KindCloseAccount, CreatedAtMs: 1, Debit: "a/b"}
		n.enqueueAffected(operation, affectedCount)
		for index := range validCount {
			operation.ID = fmt.Sprint(index)
			require.NoError(t, n.machine.Enqueue(n.now, operation, n.now))
		}
		n.advanceMachine()
		n.runUntil(func() bool { return n.machine.countPending() == 0 })
		require.Len(t, n.latencies, validCount)
		require.Len(t, n.failures, affectedCount)
		for _, failure := range n.failures {
			require.False(t, failure.IsPending, "%s: %v", failure.Operations[0].ID, failure.Cause)
			require.Contains(t, failure.Operations[0].ID, affectedPrefix)
		}
	}
}

func TestSplitOperationStaysPendingIfACopyOfItsBatchWasNotRefused(t *testing.T) {
	n := newFakeNetwork(t, 4, 4)
	refuseAffectedBatches(nil, n.validators[0])
	refuseAffectedBatches(new(RefusalMalformed), n.validators[1:]...)
	n.enqueueAffected(chain.Operation{Kind: chain.KindCloseAccount, Debit: "a/b"}, 2)
	n.advanceMachine()
	n.runUntil(func() bool { return n.validators[0].batchCount > 0 })
	refuseAffectedBatches(new(RefusalMalformed), n.validators[0])
	n.runUntil(func() bool { return n.machine.countPending() == 0 })
	require.Len(t, n.failures, 2)
	require.True(t, n.failures[0].IsPending && n.failures[1].IsPending)
}

func TestChangePassesPaymentsThatWaitForTheirQuota(t *testing.T) {
	for _, refusal := range []*RefusalKind{new(RefusalOverloaded), nil} {
		n := newFakeNetwork(t, 4, 4, withSingleOperationBatches)
		refuseAffectedBatches(refusal, n.validators...)
		n.enqueueAffected(chain.Operation{Kind: chain.KindCloseAccount, Debit: "a/b"}, 3)
		n.advanceMachine()
		n.runFor(20 * time.Second)
		change := chain.Operation{Kind: chain.KindGovern, ID: "change", CreatedAtMs: 1}
		require.NoError(t, n.machine.Enqueue(n.now, change, n.now))
		n.advanceMachine()
		n.runFor(5 * time.Second)
		require.Len(t, n.latencies, 1)
	}
}

func TestMalformedBatchIsSplitWhileAnEndpointIsDown(t *testing.T) {
	n := newFakeNetwork(t, 2, 2)
	n.validators[1].isStopped = true
	refuseAffectedBatches(new(RefusalMalformed), n.validators...)
	n.enqueueAffected(chain.Operation{Kind: chain.KindCloseAccount, Debit: "a/b"}, 1)
	n.submitOperations(1)
	n.runFor(5 * time.Second)
	require.Len(t, n.latencies, 1)
	require.Empty(t, n.failures, "one endpoint's refusal is not final")
}

func TestManyMalformedOperationsDoNotDelayValidOnes(t *testing.T) {
	const affectedCount = 3000
	n := newFakeNetwork(t, 4, 4)
	for _, v := range n.validators {
		v.window.ByteCount = minWindowBytes
	}
	n.runLoad(time.Second)
	n.finishLoad()
	refuseAffectedBatches(new(RefusalMalformed), n.validators...)
	n.enqueueAffected(chain.Operation{Kind: chain.KindCloseAccount, Debit: "a/b"}, affectedCount)
	n.advanceMachine()
	n.runFor(blockInterval)
	n.runLoad(time.Second)
	n.runUntil(func() bool { return n.machine.countPending() == 0 })
	require.LessOrEqual(t, slices.Max(n.latencies), healthyLatency)
	require.Len(t, n.failures, affectedCount)
	require.False(t, slices.ContainsFunc(n.failures, func(c Completion[time.Time]) bool { return c.IsPending }))
}
