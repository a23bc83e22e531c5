package api_test

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func signRepeated(network *apitest.Network, firmIndex int, operation chain.Operation, count int) *chain.Batch {
	return network.SignBatch(firmIndex, slices.Repeat([]chain.Operation{operation}, count)...)
}

func openReflectionStream(t *testing.T, httpClient *http.Client, validator *apitest.Validator) error {
	_, err := grpcreflect.NewClient(httpClient, "https://"+validator.GetAddress()).NewStream(t.Context()).ListServices()
	return err
}

// startUnreadCalls makes count calls on a new connection, which takes one byte of each response. It returns the bodies.
func startUnreadCalls(t *testing.T, network *apitest.Network, count int) (bodies []io.Reader) {
	connection, err := (&http.Transport{
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
		TLSClientConfig: buildClientTLSConfig(t, "firm-001"), DialContext: apitest.DialContext,
	}).NewClientConn(t.Context(), "https", network.Validators[0].GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	httpClient := &http.Client{Transport: connection}
	url := "https://" + network.Validators[0].GetAddress() + apiv1.SettlementServiceListCurrenciesProcedure
	for range count {
		response, err := httpClient.Post(url, "application/json", strings.NewReader("{}"))
		if err != nil { // The validator has closed the connection.
			break
		}
		t.Cleanup(func() { response.Body.Close() })
		bodies = append(bodies, response.Body)
	}
	return bodies
}

func TestUnreadSmallResponsesAndRefusalsCountTowardTheMemoryLimit(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const connectionCount, callCount, maxHeldCount = 20, 250, (128 << 20) / (32 << 10)
		for name, limits := range map[string]api.Limits{"responses": {}, "refusals": {RequestsPerSecond: 1}} {
			network := startTLSNetwork(t, limits)
			var bodies []io.Reader
			for range connectionCount {
				bodies = append(bodies, startUnreadCalls(t, network, callCount)...)
			}
			require.NoError(t, readStatus(t, newFirmService(t, network, 0)), name)
			heldCount := 0
			for _, body := range bodies {
				if _, err := io.ReadFull(body, make([]byte, 2)); err == nil {
					heldCount++
				}
			}
			require.Positive(t, heldCount, name)
			require.LessOrEqual(t, heldCount, maxHeldCount, name)
		}
	})
}

func TestUnreadSmallResponseEndsItsConnectionAfterTheTimeout(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{Connections: 1})
		require.Len(t, startUnreadCalls(t, network, 1), 1)
		service := newFirmService(t, network, 1)
		require.Eventually(t, func() bool { return readStatus(t, service) == nil }, 2*time.Minute, 500*time.Millisecond)
	})
}

// This test measures the process's heap, so it does not run in parallel.
func TestWaitingSubmitsOfSmallOperationsHoldBoundedMemory(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const firmCount, callCount, maxAddedBytes = 2, 250, 128 << 20
		network := startTLSNetwork(t, api.Limits{OperationsPerSecond: 1 << 30})
		cancel := chain.Operation{Kind: chain.KindCancel, ID: "x", CreatedAtMs: time.Now().UnixMilli()}
		baseBytes := measureHeapBytes()
		for firmIndex := range firmCount {
			service := newFirmService(t, network, firmIndex)
			for range callCount {
				cancel.CreatedAtMs--
				batch := signRepeated(network, firmIndex, cancel, chain.MaxBatchOperations)
				request := &apiv1.SubmitRequest{Batch: slices.Clone(batch.Encoded), WaitMs: 60_000}
				pendingCount, ended := network.GetPendingCount(), make(chan error, 1)
				go func() {
					_, err := service.Submit(t.Context(), request)
					ended <- err
				}()
				apitest.WaitUntil(t, func() bool { return len(ended) > 0 || network.GetPendingCount() > pendingCount })
				if len(ended) > 0 {
					break
				}
			}
		}
		require.Less(t, measureHeapBytes()-baseBytes, int64(maxAddedBytes))
	})
}

func TestOversizedStreamMessageIsRefusedBeforeItsEnd(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		const messageBytes, maxReadBytes = 1 << 30, 8 << 20
		content := &io.LimitedReader{R: rand.Reader, N: maxReadBytes}
		envelope := strings.NewReader(string(binary.BigEndian.AppendUint32([]byte{0}, messageBytes)))
		url := "https://" + network.Validators[0].GetAddress() + apiv1.SettlementServiceSubmitStreamProcedure
		// The request never ends, so only a validator that stops reading can answer.
		endless, writer := io.Pipe()
		defer writer.Close()
		httpClient := newSmallWindowClient(t, "firm-001")
		httpClient.Timeout = apitest.Timeout
		response, err := httpClient.Post(url, "application/connect+proto", io.MultiReader(envelope, content, endless))
		require.NoError(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(answer), "exceeds the limit")
	})
}
