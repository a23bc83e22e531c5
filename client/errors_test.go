package client_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestAnEndpointWithoutHTTP2IsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	plaintext, encrypted := httptest.NewServer(
		http.NotFoundHandler(),
	), httptest.NewUnstartedServer(
		http.NotFoundHandler(),
	)
	encrypted.TLS = &tls.Config{NextProtos: []string{"http/1.1"}}
	encrypted.StartTLS()
	t.Cleanup(plaintext.Close)
	t.Cleanup(encrypted.Close)
	for _, url := range []string{plaintext.URL, encrypted.URL} {
		config := network.GetClientConfig(0)
		config.Endpoints, config.DialContext, config.Timeout = []string{url}, nil, time.Second
		_, err := apitest.NewClient(t, config).Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.ErrorAs(t, err, new(*client.PendingError))
		require.ErrorContains(t, err, "proxy")
	}
}

func TestAdviceForAnOperationBeyondTheRetentionPeriodIsNotToRepeatIt(t *testing.T) {
	t.Parallel()
	network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1)
	network.CommitContinuously(blockInterval)
	client.SetCreationTime(&transfer, time.UnixMilli(1000))
	_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), transfer)
	require.ErrorContains(t, err, "check in a statement")
	require.NotContains(t, err.Error(), "submit it again")
}
