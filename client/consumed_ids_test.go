package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func TestFindConsumedIDsSkipsAStaleValidator(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	network.Validators[0].IsCutOff.Store(true)
	first, second := apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 1<<40)
	height := network.CommitBlock(network.SignBatch(0, first, second)).Header.Height
	reader := apitest.NewClient(t, network.GetClientConfig(0))
	positions, err := reader.FindConsumedIDs(t.Context(), "firm-000", []string{second.ID, "unused", first.ID})
	require.NoError(t, err)
	require.Equal(t, []client.Position{{Height: height, Index: 1}, {}, {Height: height}}, positions)

	_, err = reader.FindConsumedIDs(t.Context(), "firm-000", []string{""})
	require.ErrorContains(t, err, "printable ASCII")
	_, err = reader.FindConsumedIDs(t.Context(), "firm-000", make([]string, 1001))
	require.ErrorContains(t, err, "the limit is 1000")
}
