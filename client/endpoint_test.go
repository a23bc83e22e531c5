package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestARedirectIsAnErrorAndIsNotFollowed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var requestCount atomic.Int64
		targetURL := startMockServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
		verifier, err := client.NewVerifier(ledgertest.NewGenesis(4, 0))
		require.NoError(t, err)
		for _, status := range []int{
			http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther,
			http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
		} {
			url := startMockServer(t, http.RedirectHandler(targetURL, status))
			config := client.Config{Verifier: verifier, Endpoints: []string{url}, DialContext: apitest.DialContext}
			config.DisableFallback = true
			_, err := apitest.NewClient(t, config).GetCommit(t.Context(), 0)
			require.Error(t, err)
			require.Zero(t, requestCount.Load(), "status %d", status)
		}
	})
}

func TestAnUnknownPaymentKeyIsNamedAndEndsAStream(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		config := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}}).GetClientConfig(0)
		config.Key = chain.GeneratePrivateKey()
		c := apitest.NewClient(t, config)
		ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
		defer cancel()
		_, err := c.GetCommit(ctx, 0)
		require.ErrorContains(t, err, "payment key")
		require.ErrorContains(t, c.StreamCommits(ctx, 0, func(client.Commit) error { return nil }), "payment key")
	})
}

func TestReadsOfAClosedClientReturnErrClosed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		c := apitest.NewClient(t, apitest.Start(t, apitest.Options{}).GetClientConfig(0))
		c.Close()
		_, err := c.GetCommit(t.Context(), 0)
		require.ErrorIs(t, err, client.ErrClosed)
	})
}
