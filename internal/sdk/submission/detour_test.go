package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countFurtherBatches returns the batches that each validator gets in duration.
func (n *fakeNetwork) countFurtherBatches(duration time.Duration) (counts []int) {
	for _, v := range n.validators {
		v.batchCount = 0
	}
	n.runLoad(duration)
	for _, v := range n.validators {
		counts = append(counts, v.batchCount)
	}
	return counts
}

func TestClientAvoidsASlowValidatorUntilItRecovers(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.runLoad(time.Second)
	n.validators[0].isSlow, n.validators[1].isSlow = true, true
	n.runLoad(2 * pingInterval)
	require.Equal(t, []int{0, 0, 50}, n.countFurtherBatches(time.Second))
	require.Equal(t, n.operationCount, len(n.mempool)+len(n.committedAt), "expected each operation in one batch")

	n.validators[0].isSlow = false
	n.runLoad(2 * pingInterval)
	require.Equal(t, []int{50, 0, 0}, n.countFurtherBatches(time.Second))
	require.Less(t, n.finishLoad(), healthyLatency)
}

func TestClientKeepsASlowValidatorIfTheOthersAreSlowOrFarther(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.validators[0].isSlow, n.validators[1].isSlow = true, true
	n.validators[2].roundTrip = 20 * time.Millisecond
	n.publishEndpoints()
	require.Equal(t, []int{250, 0, 0}, n.countFurtherBatches(5*time.Second))
}

func TestDetourThatDropsBatchesCostsOneTimeout(t *testing.T) {
	n := newFakeNetwork(t, 4, 4)
	n.runLoad(time.Second)
	n.validators[0].isSlow = true
	for _, v := range n.validators[1:] {
		v.dropsBatches = true
	}
	n.runLoad(3 * time.Second)
	require.Positive(t, n.validators[1].batchCount)
	require.Less(t, n.finishLoad(), 3*healthyLatency)
	require.Equal(t, []int{3000, 0, 0, 0}, n.countFurtherBatches(time.Minute))
}

func TestDetourEndsIfItsValidatorFreezes(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.validators[0].isSlow = true
	n.runLoad(time.Second)
	n.validators[1].isFrozen = true
	n.runLoad(time.Second)
	n.validators[1].isFrozen = false
	n.finishLoad()
	require.Equal(t, []int{3000, 0, 0}, n.countFurtherBatches(time.Minute))
}

func TestDetourEndsIfItsResultsAreLaterThanTheSlowValidatorExpects(t *testing.T) {
	n := newFakeNetwork(t, 2, 2)
	n.validators[0].isSlow = true
	n.validators[0].window.ExpectedLatency = healthyLatency
	n.runLoad(2 * time.Second)
	require.Equal(t, []int{0, 50}, n.countFurtherBatches(time.Second))

	n.validators[0].window.ExpectedLatency = commitDelay / 2
	n.runLoad(2 * pingInterval)
	n.validators[0].window.ExpectedLatency = healthyLatency
	require.Equal(t, []int{3000, 0}, n.countFurtherBatches(time.Minute))
}
