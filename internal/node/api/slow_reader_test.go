package api_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// throttledTransport waits for readInterval before each read of a response, which returns at most 4 KiB.
type throttledTransport struct {
	http.RoundTripper
	readInterval time.Duration
}

func (t throttledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = throttledBody{response.Body, t.readInterval}
	}
	return response, err
}

type throttledBody struct {
	io.ReadCloser
	readInterval time.Duration
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	time.Sleep(b.readInterval)
	return b.ReadCloser.Read(buffer[:min(len(buffer), 4096)])
}

func TestBlockOutlastsTheWriteTimeoutOnlyWhileItIsRead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		large := apitest.NewTransfer(0, 1)
		large.Memo = strings.Repeat("m", chain.MaxMemoBytes)
		height := network.CommitBlock(network.SignBatch(0,
			slices.Repeat([]chain.Operation{large}, 400)...)).Header.Height
		response, err := newFirmService(t, network, 0).GetBlock(t.Context(), &apiv1.GetBlockRequest{Height: height})
		require.NoError(t, err)
		expected := response.GetBlock().GetBlock()
		request := &apiv1.StreamBlocksRequest{FromHeight: height}
		stalled, err := newSmallWindowService(t, network.Validators[0], "firm-001").StreamBlocks(t.Context(), request)
		require.NoError(t, err)

		const transferDuration = 45 * time.Second
		httpClient := newSmallWindowClient(t, "firm-000")
		readInterval := transferDuration / time.Duration(len(expected)/4096)
		httpClient.Transport = throttledTransport{httpClient.Transport, readInterval}
		service := apiv1.NewSettlementServiceClient(httpClient, "https://"+network.Validators[0].GetAddress())
		slow, err := service.StreamBlocks(t.Context(), request)
		require.NoError(t, err)
		require.True(t, slow.Receive(), slow.Err())
		require.Equal(t, expected, slow.Msg().GetBlock().GetBlock())
		require.False(t, stalled.Receive())
	})
}
