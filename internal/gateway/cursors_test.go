package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestCursorIsRefusedIfEventsAfterItMayBeMissing(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 4)
	genesis.Restarts = []*chain.RestartRecord{{
		Previous: genesis.ComputeChainID(), CommonHeight: 10, KeptBlocks: []chain.KeptBlock{{Height: 12, Hash: chain.Hash{1}}},
	}}
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	g := New(Config{Importer: importer.Config{Verifier: verifier}})
	parseStatusCode := func(text string, state history.State) int {
		_, err := g.parseAfter(text, state)
		if refusal, isRefused := errors.AsType[*requestError](err); isRefused {
			return refusal.statusCode
		}
		return http.StatusOK
	}
	for text, expected := range map[string]int{
		"1800000000000-10-0-debit": http.StatusOK, "1800000000000-11-0-debit": http.StatusConflict,
		"1800000000000-10-0-debit-expiry": http.StatusConflict, "1800000000000": http.StatusConflict,
	} {
		require.Equal(t, expected, parseStatusCode(text, history.State{StartsAtGenesis: true}), text)
		cursor, err := history.ParseEventCursor(text)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, parseStatusCode(g.formatCursor(cursor), history.State{StartsAtGenesis: true}))
	}
	const startMs = 1_800_000_000_001
	for text, expected := range map[string]int{
		"": http.StatusGone, "1799999999999-9-0-debit": http.StatusGone, "now": http.StatusOK,
		"1800000000000-9-0-debit": http.StatusGone, time.UnixMilli(startMs).Format(time.RFC3339Nano): http.StatusOK,
	} {
		require.Equal(t, expected, parseStatusCode(text, history.State{StartMs: startMs, TimeMs: startMs}), text)
	}
}

func TestCursorOfAnExpiryBeforeAForkStaysValid(t *testing.T) {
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
		for text, expected := range map[string]int{
			cursor + "-expiry": http.StatusOK, fmt.Sprint(first.Header.TimeMs+1, "-1-0-debit-expiry"): http.StatusConflict,
			fmt.Sprint(first.Header.TimeMs - 1): http.StatusOK, fmt.Sprint(first.Header.TimeMs): http.StatusConflict,
		} {
			require.Equal(t, expected, i.requestEvents(text, "wait=0s").statusCode, text)
		}
	})
}
