package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// startMockServer serves handler over plaintext HTTP/2 on loopback, and returns its URL.
func startMockServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestARedirectIsAnErrorAndIsNotFollowed(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	targetURL := startMockServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	verifier, err := client.NewVerifier(ledgertest.NewGenesis(4, 0))
	require.NoError(t, err)
	for _, status := range []int{
		http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther,
		http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
	} {
		url := startMockServer(t, http.RedirectHandler(targetURL, status))
		_, err := apitest.NewClient(t, client.Config{Verifier: verifier, Endpoints: []string{url}}).
			GetCommit(t.Context(), 0)
		require.Error(t, err)
		require.Zero(t, requestCount.Load(), "status %d", status)
	}
}

func TestAnUnknownPaymentKeyIsNamedAndEndsAStream(t *testing.T) {
	t.Parallel()
	config := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}}).GetClientConfig(0)
	config.Key = chain.GeneratePrivateKey()
	c := apitest.NewClient(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
	defer cancel()
	_, err := c.GetCommit(ctx, 0)
	require.ErrorContains(t, err, "payment key")
	require.ErrorContains(t, c.StreamCommits(ctx, 0, func(client.Commit) error { return nil }), "payment key")
}

func TestReadsOfAClosedClientReturnErrClosed(t *testing.T) {
	t.Parallel()
	c := apitest.NewClient(t, apitest.Start(t, apitest.Options{}).GetClientConfig(0))
	c.Close()
	_, err := c.GetCommit(t.Context(), 0)
	require.ErrorIs(t, err, client.ErrClosed)
}
