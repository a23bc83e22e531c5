package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestTimeoutCountsFromTheReceiptOfAnOperation(t *testing.T) {
	n := newFakeNetwork(t, 2, 2)
	n.isStalled = true
	n.submitOperations(2)
	delayed := chain.Operation{Kind: chain.KindCloseAccount, ID: "delayed", CreatedAtMs: 1, Debit: "a/b"}
	receivedAt := n.now.Add(3*time.Second - n.machine.config.Timeout)
	require.NoError(t, n.machine.EnqueueCall(n.now, &Call[time.Time]{Operation: delayed, ReceivedAt: receivedAt}))
	n.submitOperations(1)
	n.runFor(3*time.Second - tick)
	require.Empty(t, n.failures)
	n.runFor(2 * tick)
	require.Len(t, n.failures, 1)
	require.Equal(t, []chain.Operation{delayed}, n.failures[0].Operations)
}
