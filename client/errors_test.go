package client_test

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestAnEndpointWithoutHTTP2IsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		plaintext := apitest.NewUnstartedServer(t, http.NotFoundHandler())
		plaintext.Start()
		encrypted := apitest.NewUnstartedServer(t, http.NotFoundHandler())
		encrypted.TLS = &tls.Config{NextProtos: []string{"http/1.1"}}
		encrypted.StartTLS()
		for _, url := range []string{plaintext.URL, encrypted.URL} {
			config := getConfigWithEndpoints(network, url)
			config.Timeout = time.Second
			_, err := apitest.NewClient(t, config).Submit(t.Context(), apitest.NewTransfer(0, 1))
			require.ErrorAs(t, err, new(*client.PendingError))
			require.ErrorContains(t, err, "proxy")
		}
	})
}

func TestAdviceForAnOperationBeyondTheRetentionPeriodIsNotToRepeatIt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1)
		network.CommitContinuously(blockInterval)
		client.SetCreationTime(&transfer, time.UnixMilli(1000))
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), transfer)
		require.ErrorContains(t, err, "check in a statement")
		require.NotContains(t, err.Error(), "submit it again")
	})
}
