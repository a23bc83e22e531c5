package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// startNetworkWithoutVolume returns a network that refuses the batches of member for the next duration.
func startNetworkWithoutVolume(t *testing.T, member string, duration time.Duration) *apitest.Network {
	refillAt := time.Now().Add(duration)
	network := apitest.Start(t, apitest.Options{
		InterceptBatch: func(_ *apitest.Validator, batch *chain.Batch) (bool, error) {
			return batch.Signer == member && time.Now().Before(refillAt), &quota.ExceededError{Member: member, Quota: "volume"}
		},
	})
	network.CommitContinuously(100 * time.Millisecond)
	return network
}

// Expected: reason_text names the quota.
func TestKnownIssueGatewayHidesAnExhaustedVolume(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetworkWithoutVolume(t, "firm-000", time.Hour), 0)
		received := i.sendPayment(buildInput("a", "1"), "wait=2s")
		require.Equal(t, statusUnknown, decodeResponse[resultView](t, received, http.StatusAccepted).Status)
		require.NotContains(t, string(received.body), "quota")
	})
}

// Expected: the gateway drops the accept when its hold expires, so that the volume remains for later holds.
func TestKnownIssuePayeeSpendsItsVolumeOnTheAcceptOfAnExpiredHold(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetworkWithoutVolume(t, "firm-001", 10*time.Second)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		input := buildInput("a", "1")
		input.ExpiresAt = time.Now().Add(3 * time.Second).Format(time.RFC3339Nano)
		reference, responses := sendHold(payer, payee, input)
		store := network.Validators[0].Store
		height := network.CommitBlock().Header.Height
		payee.answerHold(reference, "accept", "")
		require.Equal(t, statusFailed, decodeResponse[resultView](t, <-responses, http.StatusOK).Status)
		var results []chain.Result
		for lastHeight := network.CommitBlock().Header.Height; height <= lastHeight; height++ {
			block, err := store.ReadBlock(height)
			require.NoError(t, err)
			results = slices.Concat(results, block.Results)
		}
		require.Len(t, results, 1)
		require.Equal(t, chain.ReasonExpired, results[0].Reason)
	})
}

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
