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
