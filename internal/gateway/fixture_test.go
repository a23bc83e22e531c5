package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const (
	debitAccount       = "firm-000/account-0"
	creditAccount      = "firm-001/account-0"
	readToken          = "read-token-0123456789abcdef"
	payToken           = "pay-token-0123456789abcdefg"
	testInstantTimeout = time.Minute

	statusSettled = importer.StateSettled
	statusFailed  = importer.StateFailed
	statusHeld    = importer.StateHeld
	statusUnknown = importer.StateUnknown
)

type resultView struct {
	resultFields
	Receipt       json.RawMessage
	AnswerReceipt json.RawMessage `json:"answer_receipt"`
}

type resultList struct{ Results []resultView }

type eventPage struct {
	Events      []report.Event
	Next        string
	Suspensions []report.Suspension
}

func init() {
	openapi3filter.RegisterBodyDecoder(mediaTypeXML, openapi3filter.PlainBodyDecoder)
	openapi3filter.RegisterBodyDecoder("text/csv", openapi3filter.PlainBodyDecoder)
}

// instance is a running gateway. It checks every response, and every accepted request, against openapi.yaml.
type instance struct {
	*Gateway
	t           testing.TB
	url         string
	httpClient  *http.Client
	stopServing func()
	// expectedErr is the error with which the gateway is to end, or nil.
	expectedErr error
}

func startNetwork(t testing.TB) *apitest.Network {
	network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
	network.CommitContinuously(10 * time.Millisecond)
	return network
}

// startInstance returns a gateway with a new index, once it is ready.
func startInstance(t testing.TB, network *apitest.Network, firmIndex int, changes ...func(*Config)) *instance {
	i := launchInstance(t, network, firmIndex, changes...)
	apitest.WaitUntil(t, func() bool { return i.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK })
	return i
}

func launchInstance(t testing.TB, network *apitest.Network, firmIndex int, changes ...func(*Config)) *instance {
	clientConfig := network.GetClientConfig(firmIndex)
	indexPath := filepath.Join(t.TempDir(), "index")
	config := Config{
		Importer: importer.Config{
			Signer: clientConfig.Signer, Client: apitest.NewClient(t, clientConfig), Verifier: clientConfig.Verifier,
			Genesis: network.Genesis,
			OpenIndex: func(ctx context.Context) (*history.Index, error) {
				return history.Open(ctx, indexPath, network.ChainID, clientConfig.Signer, func() {})
			},
		},
		Options:     importer.Options{HoldLifetime: time.Hour},
		FindKeyRole: func(context.Context, chain.Member) (chain.KeyRole, error) { return chain.KeyRole{}, nil },
		Logger:      slog.New(slog.DiscardHandler),
	}
	config.Options.InstantTimeout = testInstantTimeout
	config.LowBalances = map[string]float64{clientConfig.Signer + "/account-0": 2.5}
	var err error
	config.Tokens, err = parseTokens("read " + readToken + "\npay " + payToken)
	require.NoError(t, err)
	config.Options.Agents, err = paymentfile.ReadAgentMap(strings.NewReader(
		"agent,currency,account\nPAYRDEFF,EUR," + debitAccount + "\nPAYEFRPP,EUR," + creditAccount + "\n"))
	require.NoError(t, err)
	for _, applyChange := range changes {
		applyChange(&config)
	}
	listener := apitest.Listen(t)
	i := &instance{
		Gateway: New(config), t: t, url: "http://" + listener.Addr().String(),
		httpClient: apitest.NewHTTPClient(t, &http.Transport{DisableKeepAlives: true}),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { err = i.Serve(ctx, listener) })
	i.stopServing = func() {
		cancel()
		server.Wait()
		assert.ErrorIs(t, err, i.expectedErr)
	}
	t.Cleanup(i.stopServing)
	return i
}

func loadDescription() (*openapi3.T, error) {
	return openapi3.NewLoader().LoadFromData(openAPIDescription)
}

// getRouter finds the operation of openapi.yaml that describes a request.
var getRouter = sync.OnceValues(func() (routers.Router, error) {
	description, err := loadDescription()
	if err != nil {
		return nil, err
	}
	return legacy.NewRouter(description)
})

type testRequest struct {
	// line is the method and the path.
	line, body, accept string
	expectedStatusCode int
}

func selectToken(method, path string) string {
	if method == "GET" || path == "/v1/status-requests" {
		return readToken
	}
	return payToken
}

type response struct {
	statusCode int
	body       []byte
}

// sendRequest takes further headers as names and values. The Content-Type follows from body.
func (i *instance) sendRequest(method, path, token, body string, headers ...string) response {
	request, err := http.NewRequestWithContext(i.t.Context(), method, i.url+path, strings.NewReader(body))
	require.NoError(i.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", mediaTypeJSON)
	if isXML([]byte(body)) {
		request.Header.Set("Content-Type", mediaTypeXML)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	received, err := i.httpClient.Do(request)
	require.NoError(i.t, err)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	require.NoError(i.t, err)

	router, err := getRouter()
	require.NoError(i.t, err)
	request = request.Clone(i.t.Context())
	request.Body = io.NopCloser(strings.NewReader(body))
	if body == "" {
		request.Header.Del("Content-Type")
	}
	input := &openapi3filter.RequestValidationInput{
		Request: request, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	input.Route, input.PathParams, err = router.FindRoute(request)
	require.NoError(i.t, err)
	if received.StatusCode < http.StatusBadRequest {
		require.NoError(i.t, openapi3filter.ValidateRequest(i.t.Context(), input))
	}
	require.NoError(i.t, openapi3filter.ValidateResponse(i.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: received.StatusCode, Header: received.Header,
		Body: io.NopCloser(bytes.NewReader(data)),
	}))
	return response{received.StatusCode, data}
}

func decodeResponse[T any](t testing.TB, received response, expectedStatusCode int) (value T) {
	t.Helper()
	require.Equal(t, expectedStatusCode, received.statusCode, "%.2000s", received.body)
	require.NoError(t, json.Unmarshal(received.body, &value))
	return value
}

func formatJSON(t testing.TB, value any) string {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return string(data)
}

func buildInput(id, amount string) paymentInput {
	return paymentInput{
		ID: id, CreatedAt: time.Now().Add(-time.Second).Format(time.RFC3339), Debit: debitAccount,
		Credit: creditAccount,
		Amount: amount, Currency: "EUR", Memo: "invoice",
	}
}

// sendPayment waits for a minute, unless query has its own wait.
func (i *instance) sendPayment(input paymentInput, query string) response {
	if !strings.Contains(query, "wait=") {
		query += "&wait=60s"
	}
	return i.sendRequest("PUT", "/v1/payments/"+input.ID+"?"+query, payToken, formatJSON(i.t, input))
}

func (i *instance) sendPayments(query string, inputs ...paymentInput) response {
	body := formatJSON(i.t, map[string]any{"payments": inputs})
	return i.sendRequest("POST", "/v1/payments?wait=60s&"+query, payToken, body)
}

func (i *instance) requireCredited(expectedMinorUnits int) {
	i.t.Helper()
	account, _, err := i.client.GetAccount(i.t.Context(), creditAccount)
	require.NoError(i.t, err)
	require.EqualValues(i.t, expectedMinorUnits, account.Balance-ledgertest.OpeningBalance)
}

func (i *instance) verifyReceipt(document json.RawMessage) *chain.Receipt {
	i.t.Helper()
	receipt, err := i.config.Importer.Verifier.ImportReceipt(document)
	require.NoError(i.t, err)
	return receipt
}
