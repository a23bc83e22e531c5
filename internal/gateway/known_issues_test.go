package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// Expected: the cursor of an expiry is valid after a fork that keeps its block, as that of an entry is.
func TestKnownIssueCursorOfAnExpiryIsRefusedAfterAFork(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		earlier := apitest.Start(t, apitest.Options{})
		earlier.CommitBlock()
		secondHash, genesis := earlier.CommitBlock().Header.ParentHash, *earlier.Genesis
		genesis.Restarts = []*chain.RestartRecord{{
			Previous: earlier.ChainID, CommonHeight: 1, KeptBlocks: []chain.KeptBlock{{Height: 2, Hash: secondHash}},
		}}
		network := apitest.Start(t, apitest.Options{Genesis: &genesis})
		network.CommitBlock()
		first, err := network.Validators[0].Store.ReadBlock(1)
		require.NoError(t, err)
		network.CommitContinuously(10 * time.Millisecond)
		i, cursor := startInstance(t, network, 0), fmt.Sprint(first.Header.TimeMs, "-1-0-debit")
		decodeResponse[eventPage](t, i.requestEvents(cursor, "wait=0s"), http.StatusOK)
		require.Equal(t, http.StatusConflict, i.requestEvents(cursor+"-expiry", "wait=0s").statusCode)
	})
}
