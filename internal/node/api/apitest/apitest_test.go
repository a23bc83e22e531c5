package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A client resends its batch during a slow commit. A second inclusion would turn its first submission into a repeat.
func TestResentBatchIsIncludedOnce(t *testing.T) {
	network := Start(t, Options{})
	batch := network.SignBatch(0, NewTransfer(0, 1))
	for index, expectedCount := range []int{1, 0} {
		require.NoError(t, network.Validators[index].submitBatch(batch))
		require.Len(t, network.CommitBlock().Batches, expectedCount)
	}
}
