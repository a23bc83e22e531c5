package prepared_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

func TestPreparationChangesNoValue(t *testing.T) {
	batch := &chain.Batch{Signer: "firm", Encoded: make([]byte, 500), Operations: []chain.Operation{
		{Kind: chain.KindTransfer, ID: "first", CreatedAtMs: 20},
		{Kind: chain.KindCancel, ID: "second", CreatedAtMs: 10},
	}}
	expectedCost, expectedCount := quota.ComputeCost(batch)
	for range 2 {
		keys := make([]idindex.Key, 3)
		prepared.CopyKeys(keys, batch)
		require.Equal(t, []idindex.Key{idindex.ComputeKey("firm", "first"), idindex.ComputeKey("firm", "second"), {}},
			keys)
		cost, operationCount := prepared.GetCost(batch)
		require.Equal(t, expectedCost, cost)
		require.Equal(t, expectedCount, operationCount)
		require.EqualValues(t, 20, prepared.GetLatestCreationMs(batch))
		require.EqualValues(t, 10, prepared.GetEarliestCreationMs(batch))
		prepared.PrepareBatch(batch)
	}
}
