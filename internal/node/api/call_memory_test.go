package api_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func buildRequestHeader(procedure string, contentLength int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
		"Content-Length: %d\r\n\r\n", procedure, contentLength)
}

// This test measures the process's heap, so it does not run in parallel.
func TestUnfinishedRequestsOfManyFirmsHoldBoundedMemoryAndExcludeNobody(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const slowFirmCount, requestCount, bodyBytes, maxAddedBytes = 3, 200, 340_000, 192 << 20
		network := startTLSNetwork(t, api.Limits{})
		unfinished := []byte(buildRequestHeader(apiv1.SettlementServiceSubmitProcedure, bodyBytes+1) +
			strings.Repeat(" ", bodyBytes))
		baseBytes := measureHeapBytes()
		for firmIndex := 1; firmIndex <= slowFirmCount; firmIndex++ {
			config := buildClientTLSConfig(t, ledgertest.GetFirmName(firmIndex))
			for range requestCount {
				plaintext, err := apitest.DialContext(t.Context(), "tcp", network.Validators[0].GetAddress())
				require.NoError(t, err)
				connection := tls.Client(plaintext, config)
				require.NoError(t, connection.Handshake())
				t.Cleanup(func() { connection.Close() })
				_, _ = connection.Write(unfinished) // It fails if the validator closes the connection.
			}
		}
		// net/http closes the connection of a refused request after 500 ms. Until then, the rest of its body is in
		// the connection's buffer, which only in this test is on the heap.
		time.Sleep(time.Second)
		require.Less(t, measureHeapBytes()-baseBytes, int64(maxAddedBytes))

		batch := network.SignBatch(0, slices.Repeat([]chain.Operation{apitest.NewTransfer(0, 1)}, 2000)...)
		request := &apiv1.SubmitRequest{Batch: batch.Encoded, NoWait: true}
		_, err := newFirmService(t, network, 0).Submit(t.Context(), request)
		require.NoError(t, err)
	})
}

// This test measures the process's heap, so it does not run in parallel.
func TestUnreadEntriesOfManyFirmsHoldBoundedMemory(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const slowFirmCount, requestCount, maxAddedBytes = 8, 16, 192 << 20
		network := apitest.Start(t, apitest.Options{FirmCount: slowFirmCount, Config: api.Config{RequireTLS: true}})
		large := apitest.NewTransfer(0, 1)
		large.EncryptedDetails = strings.Repeat("m", chain.MaxEncryptedDetailsBytes)
		for range 6 {
			operations := slices.Repeat([]chain.Operation{large}, 14)
			for index := range operations {
				operations[index].ID = apitest.NewTransfer(0, 1).ID
			}
			network.CommitBlock(network.SignBatch(0, operations...))
		}
		url := "https://" + network.Validators[0].GetAddress() + apiv1.SettlementServiceListEntriesProcedure
		baseBytes := measureHeapBytes()
		for firmIndex := range slowFirmCount {
			httpClient := newSmallWindowClient(t, ledgertest.GetFirmName(firmIndex))
			for range requestCount {
				// The call fails if the validator closes the connection before it has sent the headers.
				response, err := httpClient.Post(url, "application/json", strings.NewReader(`{"firm": "firm-000"}`))
				if err == nil {
					t.Cleanup(func() { response.Body.Close() })
				}
			}
		}
		require.Less(t, measureHeapBytes()-baseBytes, int64(maxAddedBytes))
	})
}

func TestConnectionClosesAfterABodyTimesOut(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		address := apitest.Start(t, apitest.Options{}).Validators[0].GetAddress()
		connection, err := apitest.DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(2*time.Minute)))
		reader := bufio.NewReader(connection)
		sendRequest := func(text string) (isLastResponse bool, err error) {
			_, _ = io.WriteString(connection, text) // The read reports a closed connection.
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return false, err
			}
			return response.Close, response.Body.Close()
		}
		complete := buildRequestHeader(apiv1.SettlementServiceGetNodeStatusProcedure, 2) + "{}"
		isLastResponse, err := sendRequest(complete)
		require.NoError(t, err)
		require.False(t, isLastResponse, "a complete request keeps its connection")
		_, err = sendRequest(buildRequestHeader(apiv1.SettlementServiceSubmitProcedure, 1+len(complete)) + "{")
		require.NoError(t, err)
		_, err = sendRequest(complete)
		require.Error(t, err, "the rest of the body was answered as a request")
	})
}

func TestErrorsOfTheHTTPLayerHaveTheBodyOfARefusal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		address := "http://" + apitest.Start(t, apitest.Options{}).Validators[0].GetAddress()
		submit := apiv1.SettlementServiceSubmitProcedure
		for expectedStatus, call := range map[int]struct{ method, path, contentType, body string }{
			http.StatusNotFound:             {http.MethodPost, submit + "Batch", "application/json", "{}"},
			http.StatusMethodNotAllowed:     {http.MethodGet, submit, "application/json", ""},
			http.StatusUnsupportedMediaType: {http.MethodPost, submit, "text/plain", "{}"},
			http.StatusHTTPVersionNotSupported: {
				http.MethodPost, apiv1.SettlementServiceSubmitStreamProcedure, "application/connect+json", "",
			},
		} {
			request, err := http.NewRequest(call.method, address+call.path, strings.NewReader(call.body))
			require.NoError(t, err)
			request.Header.Set("Content-Type", call.contentType)
			response, err := newHTTP1Client(t).Do(request)
			require.NoError(t, err)
			var body struct {
				Code    string
				Details []struct{ Type string }
			}
			require.NoError(t, json.NewDecoder(response.Body).Decode(&body), expectedStatus)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expectedStatus, response.StatusCode)
			require.Equal(t, "invalid_argument", body.Code)
			require.Equal(t, []struct{ Type string }{{"wickerline.v1.Refusal"}}, body.Details)
		}
	})
}

func TestOneConnectionCarriesAllConcurrentRequestsOfAFirm(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const defaultRequestLimit = 256
		network := startTLSNetwork(t, api.Limits{Connections: 1})
		service := newFirmService(t, network, 0)
		require.NoError(t, readStatus(t, service))
		for index := range defaultRequestLimit {
			stream, err := service.SubmitStream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{HeartbeatIntervalMs: 1000}), index)
			_, err = stream.Receive()
			require.NoError(t, err, index)
		}
		requireRefusal(t, readStatus(t, service), overloaded, true)
	})
}
