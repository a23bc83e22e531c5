package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// Expected: a firm's first index has a payment that it received before the validators pruned its block.
func TestKnownIssueHistoryIsLostWithoutAnIndex(t *testing.T) {
	f := startFixtureWith(t, apitest.Options{Store: store.Options{SegmentBytes: 1}})
	f.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
	var lastHeight uint64
	for range 20 {
		lastHeight = f.CommitBlock().Header.Height
	}
	for _, validator := range f.Validators {
		require.NoError(t, validator.Store.Prune(10))
	}
	source := Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}
	require.ErrorIs(t, f.openIndex().CatchUp(t.Context(), source, lastHeight), client.ErrPruned)
}
