package payments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

func TestIndexThatMayLackAnEarlierCancelStopsAPaymentButNoCancel(t *testing.T) {
	state := history.State{StartsAtGenesis: true}
	transfer := &client.Operation{Kind: client.KindTransfer, ID: "scheduled"}
	require.NoError(t, checkIndexHasNoGap(state, true, transfer))
	state.UnrestoredUntilMs = 1
	require.ErrorContains(t, checkIndexHasNoGap(state, true, transfer), "was rejected or cancelled before")
	require.NoError(t, checkIndexHasNoGap(state, true, &client.Operation{Kind: client.KindCancel, ID: transfer.ID}))
}

func TestIndexWithUnlinkedPaymentsExcludesOnlyAUETR(t *testing.T) {
	state := history.State{StartsAtGenesis: true, UnlinkedUntilMs: 1}
	for _, kind := range []client.Kind{client.KindTransfer, client.KindCancel} {
		require.ErrorContains(t, checkIndexHasNoGap(state, true, &client.Operation{Kind: kind, ID: "TX-1"}),
			"was paid under a UETR")
		const uetr = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
		require.NoError(t, checkIndexHasNoGap(state, true, &client.Operation{Kind: kind, ID: uetr}))
	}
}
