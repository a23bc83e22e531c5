package api_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// This test measures the process's heap, so it does not run in parallel.
func TestUnreadBlocksOfManyFirmsHoldBoundedMemoryAndExcludeNobody(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const slowFirmCount, subscriptionCount, maxAddedBytes = 12, 16, 192 << 20
		network := apitest.Start(t, apitest.Options{FirmCount: slowFirmCount + 1, Config: api.Config{RequireTLS: true}})
		large := apitest.NewTransfer(0, 1)
		large.Memo = strings.Repeat("m", chain.MaxMemoBytes)
		batches := make([]*chain.Batch, 8)
		for index := range batches {
			large.Amount++
			batches[index] = network.SignBatch(0, slices.Repeat([]chain.Operation{large}, 400)...)
		}
		height := network.CommitBlock(batches...).Header.Height

		baseBytes := measureHeapBytes()
		for firmIndex := 1; firmIndex <= slowFirmCount; firmIndex++ {
			service := newSmallWindowService(t, network.Validators[0], ledgertest.GetFirmName(firmIndex))
			for range subscriptionCount {
				// The call fails if the validator closes the connection before it has sent the headers.
				if stream, err := service.StreamBlocks(t.Context(),
					&apiv1.StreamBlocksRequest{FromHeight: height}); err == nil {
					stream.ResponseHeader()
				}
			}
			require.Less(t, measureHeapBytes()-baseBytes, int64(maxAddedBytes))
		}

		stream, err := newFirmService(
			t,
			network,
			0,
		).StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: height})
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		require.Equal(t, height, stream.Msg().GetBlock().GetHeight())
	})
}

// newSmallWindowClient returns a client whose own buffers hold little of an unread response.
func newSmallWindowClient(t *testing.T, signer string) *http.Client {
	transport := &http.Transport{
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10},
		TLSClientConfig: buildClientTLSConfig(t, signer),
	}
	return apitest.NewHTTPClient(t, transport)
}

func buildClientTLSConfig(t *testing.T, signer string) *tls.Config {
	certificate, err := credential.BuildCertificate(signer, ledgertest.GetPaymentKey(signer))
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
}

func newSmallWindowService(t *testing.T, validator *apitest.Validator, signer string) apiv1.SettlementServiceClient {
	return apiv1.NewSettlementServiceClient(newSmallWindowClient(t, signer), "https://"+validator.GetAddress())
}
