package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestIdentifierOfAnotherPaidOperationIsNotFinal(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	c := devnettest.NewClient(t, network, 0)
	for _, keys := range []chain.IdempotencyKeys{{"order-17"}, {"order-17", "bound"}} {
		transfer := client.NewTransfer("firm-000/EUR", "firm-001/EUR", 1000, "EUR")
		transfer.Keys = keys
		_, err := c.Submit(t.Context(), transfer)
		require.NoError(t, err)
	}
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildPaymentArguments("transfer", "order-17")...)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "cancel", "order-17")
	requireOutcome(t, "settled", 0, profile, "status", "order-17")
	requireOutcome(t, "duplicate", exit.Pending, profile, "status", "bound")
	requireBalance(t, "999990.00", profile, "firm-000/EUR")

	positions, err := c.FindConsumedIDs(t.Context(), "firm-000", []string{"order-17", "bound"})
	require.NoError(t, err)
	require.Less(t, positions[0].Height, positions[1].Height)
}

func TestUnsentBatchStatesHowFarItsIDWasChecked(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	arguments := append(buildPaymentArguments("transfer", "invoice-17"), "--sign-only", "--profile", profile)
	var request struct{ Batch []byte }
	require.NoError(t, json.Unmarshal([]byte(requireCommand(t, arguments...)), &request))
	batch, err := chain.DecodeBatch(request.Batch)
	require.NoError(t, err)
	require.True(t, batch.IsVersion2)
	require.Equal(t, network.Genesis.Time.UnixMilli(), batch.Operations[0].CheckedThroughMs, "no index was searched")
}
