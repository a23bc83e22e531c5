package api_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestStreamsEndWithTheirDelegatedCertificate(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		certificates, err := credential.IssueDelegation("firm-001",
			credential.ConvertKey(ledgertest.GetPaymentKey("firm-001")), key.Public(), time.Now().Add(15*time.Second))
		require.NoError(t, err)
		config := &tls.Config{
			Certificates: []tls.Certificate{{Certificate: certificates, PrivateKey: key}}, InsecureSkipVerify: true,
		}
		httpClient := apitest.NewHTTPClient(t, &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: config})
		service := apiv1.NewSettlementServiceClient(httpClient, "https://"+network.Validators[0].GetAddress())
		blocks, err := service.StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: 1})
		require.NoError(t, err)
		require.True(t, blocks.Receive())
		ended := make(chan bool, 1)
		go func() {
			for blocks.Receive() {
			}
			ended <- true
		}()
		require.Eventually(t, func() bool { return len(ended) > 0 }, time.Minute, 100*time.Millisecond)
	})
}

func TestStreamSubmitsABatchAgainWhileItWaitsForIt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		stream, err := newService(t, network.Validators[0], "", nil).SubmitStream(t.Context())
		require.NoError(t, err)
		request := &apiv1.SubmitStreamRequest{Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded}
		for sentCount := range 2 {
			require.NoError(t, stream.Send(request))
			apitest.WaitUntil(t, func() bool { return int(network.Validators[0].SubmitCount.Load()) > sentCount })
		}
		network.CommitBlock()
		response, err := stream.Receive()
		require.NoError(t, err)
		require.Len(t, response.GetResults(), 1)
	})
}
