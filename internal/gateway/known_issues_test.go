package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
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

// It needs real time, since goroutines wait for the mutex under which the SDK signs. Expected: 202 after the wait.
func TestKnownIssuePaymentOutlastsItsWaitWhileTheTokenHangs(t *testing.T) {
	t.Parallel()
	d, responses := startWithDependencies(t), make(chan response, 2)
	require.Equal(t, http.StatusOK, d.sendPayment(buildInput("a", "1"), "").statusCode)
	d.token.isHung.Store(true)
	go func() { responses <- d.sendPayment(buildInput("b", "1"), "") }()
	apitest.WaitUntil(t, d.token.hasHungBatch.Load)
	go func() { responses <- d.sendPayment(buildInput("c", "1"), "wait=500ms") }()
	time.AfterFunc(2*time.Second, func() { d.token.isHung.Store(false) })
	first := <-responses
	hasOutlastedWait := !d.token.isHung.Load()
	<-responses
	// On a busy machine, the wait can end before the payment reaches the SDK.
	require.True(t, hasOutlastedWait || !strings.Contains(string(first.body), importer.OutcomePending), "%s", first.body)
}
