package api_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const blockInterval = 5 * time.Millisecond

// newService returns an HTTP/2 client with its own connection: plaintext if key is nil.
func newService(
	t *testing.T,
	validator *apitest.Validator,
	signer string,
	key *chain.PrivateKey,
	options ...connect.ClientOption,
) apiv1.SettlementServiceClient {
	transport, scheme := &http.Transport{Protocols: new(http.Protocols)}, "http://"
	transport.Protocols.SetUnencryptedHTTP2(key == nil)
	if key != nil {
		certificate, err := credential.BuildCertificate(signer, key)
		require.NoError(t, err)
		transport.Protocols.SetHTTP2(true)
		transport.TLSClientConfig, scheme = &tls.Config{
			Certificates:       []tls.Certificate{certificate},
			InsecureSkipVerify: true,
		}, "https://"
	}
	return apiv1.NewSettlementServiceClient(apitest.NewHTTPClient(t, transport), scheme+validator.GetAddress(),
		options...)
}

func newHTTP1Client(t *testing.T) *http.Client { return apitest.NewHTTPClient(t, new(http.Transport)) }

func requireRefusal(t *testing.T, err error, code apiv1.RefusalCode, isRetryable bool) {
	t.Helper()
	connectError, isConnect := errors.AsType[*connect.Error](err)
	require.True(t, isConnect, "error: %v", err)
	require.Len(t, connectError.Details(), 1, "error: %v", err)
	detail, err := connectError.Details()[0].Value()
	require.NoError(t, err)
	refusal := detail.(*apiv1.Refusal)
	require.Equal(t, code, refusal.GetCode(), refusal.GetMessage())
	require.Equal(t, isRetryable, refusal.GetRetryable())
	require.Contains(t, connectError.Message(), "retry")
}

// postJSON makes the HTTP/1.1 request that curl would.
func postJSON(
	t *testing.T,
	validator *apitest.Validator,
	method, body string,
) (statusCode int, response map[string]any) {
	t.Helper()
	answer, err := newHTTP1Client(t).Post(
		"http://"+validator.GetAddress()+"/wickerline.v1.SettlementService/"+method,
		"application/json",
		strings.NewReader(body),
	)
	require.NoError(t, err)
	defer answer.Body.Close()
	require.NoError(t, json.NewDecoder(answer.Body).Decode(&response))
	return answer.StatusCode, response
}

func TestPlainJSONSubmitsAndReads(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		validator, transfer := network.Validators[0], apitest.NewTransfer(0, ledgertest.OpeningBalance)
		batch := network.SignBatch(0, transfer, apitest.NewTransfer(0, 1))
		_, response := postJSON(
			t,
			validator,
			"Submit",
			fmt.Sprintf(`{"batch": %q}`, base64.StdEncoding.EncodeToString(batch.Encoded)),
		)
		require.Equal(t, "STATE_COMMITTED", response["state"])
		operations := response["operations"].([]any)
		require.Subset(t, operations[0], map[string]any{"id": transfer.ID, "outcome": "settled", "index": 0.0})
		require.Subset(t, operations[1], map[string]any{"outcome": "rejected", "reason": "insufficient_funds"})

		_, response = postJSON(
			t,
			validator,
			"GetOperationStatus",
			fmt.Sprintf(`{"signer": "firm-000", "id": %q}`, transfer.ID),
		)
		require.Equal(t, operations[0], response["operation"])
		_, response = postJSON(t, validator, "GetAccount", `{"name": "firm-000/account-0"}`)
		require.Subset(t, response["account"], map[string]any{"balance": "0", "currency": "EUR"})
		_, response = postJSON(t, validator, "ListAccounts", `{"after": "firm-000/account-0", "limit": 2}`)
		require.Len(t, response["accounts"], 2)
		_, response = postJSON(t, validator, "GetNodeStatus", `{}`)
		require.Contains(t, response["counters"], "heights_decided")

		statusCode, response := postJSON(t, validator, "GetAccount",
			`{"name": "firm-000/account-0", "minimum_height": 9}`)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, response["message"], "minimum_height")
		statusCode, response = postJSON(t, validator, "Submit",
			fmt.Sprintf(`{"batch": %q}`, strings.Repeat("A", 400_000)))
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, response["message"], "the limit is")
		chunked, err := newHTTP1Client(t).Post(
			"http://"+validator.GetAddress()+apiv1.SettlementServiceSubmitProcedure,
			"application/json",
			rand.Reader,
		)
		if err == nil { // Otherwise the server closed the connection first; either way the endless body ends.
			defer chunked.Body.Close()
			require.Equal(t, http.StatusTooManyRequests, chunked.StatusCode)
		}
	})
}

func TestInvalidBatchesAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		service := newService(t, network.Validators[0], "", nil, connect.WithGRPC())
		operations, deadlineMs := []chain.Operation{apitest.NewTransfer(0, 1)}, time.Now().Add(time.Minute).UnixMilli()
		signBatch := func(chainID chain.Hash, keyOwner string, deadlineMs int64) []byte {
			batch, err := chain.SignBatch(chainID, "firm-000", ledgertest.GetPaymentKey(keyOwner), deadlineMs,
				operations)
			require.NoError(t, err)
			return batch.Encoded
		}
		valid := signBatch(network.ChainID, "firm-000", deadlineMs)
		badSignature := bytes.Clone(valid)
		badSignature[len(valid)-40] ^= 1
		for code, encoded := range map[apiv1.RefusalCode][]byte{
			apiv1.RefusalCode_REFUSAL_CODE_MALFORMED:      valid[:len(valid)-1],
			apiv1.RefusalCode_REFUSAL_CODE_TOO_LARGE:      make([]byte, chain.MaxBatchBytes+1),
			apiv1.RefusalCode_REFUSAL_CODE_WRONG_CHAIN:    signBatch(chain.Hash{1}, "firm-000", deadlineMs),
			apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE:  badSignature,
			apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED: signBatch(network.ChainID, "firm-001", deadlineMs),
			apiv1.RefusalCode_REFUSAL_CODE_EXPIRED:        signBatch(network.ChainID, "firm-000", 1000),
		} {
			_, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: encoded})
			requireRefusal(t, err, code, false)
		}
		_, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: valid, MinHeight: 1000})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_BEHIND, true)
		network.Validators[0].IsFull.Store(true)
		_, err = service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: valid})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, true)
		require.Zero(t, network.GetPendingCount())
	})
}

func TestAWaitThatEndsFirstIsPendingWithTheLookupKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		service, transfer := newService(t, network.Validators[0], "", nil), apitest.NewTransfer(0, 1)
		encoded := network.SignBatch(0, transfer).Encoded
		for _, request := range []*apiv1.SubmitRequest{{Batch: encoded, NoWait: true}, {Batch: encoded, WaitMs: 1}} {
			response, err := service.Submit(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, apiv1.State_STATE_PENDING, response.GetState())
			require.Contains(t, response.GetMessage(), "outcome unknown")
			require.Equal(t, transfer.ID, response.GetOperations()[0].GetId())
		}
		require.Len(t, network.CommitBlock().Batches, 1)
		response, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: encoded, NoWait: true})
		require.NoError(t, err)
		require.Equal(t, "settled", response.GetOperations()[0].GetOutcome())
	})
}

func TestAValidatorThatIsNotReadyAnswersNoReads(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.Validators[0].IsNotReady.Store(true)
		service, ctx := newService(t, network.Validators[0], "", nil), t.Context()
		getError := func(_ any, err error) error { return err }
		for _, err := range []error{
			getError(service.Submit(ctx, &apiv1.SubmitRequest{
				Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded,
			})),
			getError(service.GetOperationStatus(ctx, &apiv1.GetOperationStatusRequest{Signer: "firm-000", Id: "a"})),
			getError(service.GetAccount(ctx, &apiv1.GetAccountRequest{Name: "firm-000/account-0"})),
			getError(service.ListAccounts(ctx, &apiv1.ListAccountsRequest{})),
			getError(service.ListCurrencies(ctx, &apiv1.ListCurrenciesRequest{})),
			getError(service.ListEvidence(ctx, &apiv1.ListEvidenceRequest{})),
			getError(service.GetBlock(ctx, &apiv1.GetBlockRequest{})),
		} {
			requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
		}
		status, err := service.GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.False(t, status.GetReady())
	})
}

func TestAReadWaitsForItsMinimumHeight(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		service := newService(t, network.Validators[0], "", nil)
		request := &apiv1.GetAccountRequest{Name: "firm-000/account-0", MinHeight: 5}
		_, err := service.GetAccount(t.Context(), request)
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_BEHIND, true)
		network.CommitContinuously(blockInterval)
		response, err := service.GetAccount(t.Context(), request)
		require.NoError(t, err)
		require.GreaterOrEqual(t, response.GetTip().GetHeight(), request.GetMinHeight())
	})
}

func TestShutdownReleasesEveryWaiter(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
		defer cancel()
		service := newService(t, network.Validators[0], "", nil)
		blocks, err := service.StreamBlocks(ctx, &apiv1.StreamBlocksRequest{FromHeight: 1})
		require.NoError(t, err)
		require.True(t, blocks.Receive())
		submissions, err := service.SubmitStream(ctx)
		require.NoError(t, err)
		require.NoError(
			t,
			submissions.Send(&apiv1.SubmitStreamRequest{Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded}),
		)
		states, encoded := make(chan apiv1.State, 1), network.SignBatch(0, apitest.NewTransfer(0, 2)).Encoded
		go func() {
			response, _ := service.Submit(ctx, &apiv1.SubmitRequest{Batch: encoded, WaitMs: 60_000})
			states <- response.GetState()
		}()
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 2 })

		network.Validators[0].Stop()
		require.Equal(t, apiv1.State_STATE_PENDING, <-states)
		require.False(t, blocks.Receive())
		requireRefusal(t, blocks.Err(), apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
		_, err = submissions.Receive()
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}

func TestOneResponseCarriesOneCommitForAllBatchesOfABlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		stream, err := newService(t, network.Validators[0], "", nil, connect.WithGRPC()).SubmitStream(t.Context())
		require.NoError(t, err)
		for index := range 6 {
			encoded := network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded
			if index == 3 { // An invalid signature must not affect its group.
				encoded[len(encoded)-40] ^= 1
			}
			require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{Batch: encoded}))
		}
		response, err := stream.Receive()
		require.NoError(t, err)
		require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE, response.GetRefusals()[0].GetRefusal().GetCode())
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 5 })
		network.CommitBlock()
		response, err = stream.Receive()
		require.NoError(t, err)
		require.Len(t, response.GetResults(), 5)
		require.Len(t, response.GetCommits(), 1)
		require.NoError(t, stream.CloseRequest())
	})
}

func TestAnExecutedBatchWhoseBlockIsPrunedIsPendingAndNotRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		batch := network.SignBatch(0, apitest.NewTransfer(0, 9))
		height := network.CommitBlock(batch).Header.Height
		for range 10 {
			network.CommitBlock()
		}
		require.NoError(t, network.Validators[0].Store.Prune(height+5))
		response, err := newService(
			t,
			network.Validators[0],
			"",
			nil,
		).Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PENDING, response.GetState())
		require.Contains(t, response.GetMessage(), "outcome unknown")
	})
}
