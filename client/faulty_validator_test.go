package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
	"github.com/wickerline/wickerline/test/e2e/faultyvalidator"
)

// scriptedServer answers each batch with the output of buildResponse, and each probe at once.
type scriptedServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	// heightSource gives the height in probe replies. After a result timeout a client waits for that to rise.
	heightSource  *apitest.Validator
	buildResponse func(*chain.Batch) *apiv1.SubmitStreamResponse
}

func (s *scriptedServer) SubmitStream(
	_ context.Context,
	stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse],
) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		_, height := s.heightSource.Store.GetRange()
		response := &apiv1.SubmitStreamResponse{IsProbeReply: true, Height: height}
		if batch, err := chain.DecodeBatch(request.GetBatch()); err == nil {
			response = s.buildResponse(batch)
		}
		_ = stream.Send(response)
	}
}

// newClientOfFaultyValidator returns a client whose endpoints are server and then an honest validator.
func newClientOfFaultyValidator(
	t *testing.T,
	network *apitest.Network,
	server apiv1.SettlementServiceHandler,
) *client.Client {
	return newClientOf(t, network, startMockService(t, server), network.Validators[0].GetAddress())
}

func TestRepeatedRefusalsOfOneValidatorDoNotEndASubmission(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		network.Validators[0].IsNotReady.Store(true)
		var refusalCount atomic.Int64
		server := &scriptedServer{heightSource: network.Validators[0]}
		server.buildResponse = func(batch *chain.Batch) *apiv1.SubmitStreamResponse {
			if refusalCount.Add(1) == 4 {
				network.Validators[0].IsNotReady.Store(false)
			}
			refusal := &apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE, Message: "invalid signature"}
			return &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{{BatchId: batch.ID[:], Refusal: refusal}}}
		}
		c := newClientOfFaultyValidator(t, network, server)
		requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
	})
}

func runCase(ctx context.Context, t *testing.T, c *client.Client, faulty *faultyvalidator.Case) error {
	_, err := c.GetOperationStatus(t.Context(), client.LookupKey{Signer: faulty.Signer, ID: faultyvalidator.SettledID})
	require.NoError(t, err)
	switch faulty.Call {
	case faultyvalidator.CallSubmit:
		receipt, err := c.Submit(ctx, faulty.GetOperation())
		if err == nil {
			require.Equal(t, faulty.GetOperation(), receipt.Operation)
			require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
		}
		return err
	case faultyvalidator.CallLookup:
		receipt, err := c.GetOperationStatus(ctx, client.LookupKey{Signer: faulty.Signer, ID: faulty.Operation.ID})
		if err == nil {
			require.Equal(t, faulty.GetOperation(), receipt.Operation)
			require.Equal(t, chain.Result{Outcome: client.OutcomeSettled}, receipt.Result)
		}
		return err
	case faultyvalidator.CallAccount:
		account, _, err := c.GetAccount(ctx, faulty.Account)
		require.NotErrorIs(t, err, client.ErrAccountNotFound)
		if err == nil {
			require.Equal(
				t,
				client.Account{Name: faulty.Account, Currency: "EUR", Balance: faulty.ExpectedBalance},
				account,
			)
		}
		return err
	}
	currencies, err := c.ListCurrencies(ctx)
	if err == nil {
		require.Contains(t, currencies, client.Currency{Code: "CHF", Decimals: 2})
	}
	return err
}

func TestNewClientRefusesTheAnswerOfAnEndedEpochToANewOperation(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		faulty := faultyvalidator.Start(t, "ended epoch rewrites its last block with a recent time")
		c := apitest.NewClient(t, faulty.GetClientConfig(faulty.FaultyEndpoint, faulty.HonestEndpoint))
		// The forged time is below that of every block that this client will have verified.
		_, err := c.GetCommit(t.Context(), 0)
		require.NoError(t, err)
		requireSettled(t, startSubmission(t, c, faulty.GetOperation()))
	})
}

func TestSharedFaultyValidatorCases(t *testing.T) {
	t.Parallel()
	for _, name := range faultyvalidator.ListNames() {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			faulty := faultyvalidator.Start(t, name)
			// The deadline only ends a wait that must not succeed.
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			require.Error(
				t,
				runCase(ctx, t, apitest.NewClient(t, faulty.GetClientConfig(faulty.FaultyEndpoint)), faulty),
			)
			// The first client still resends its batch, which changes the state of its faulty validator.
			faulty = faultyvalidator.Start(t, name)
			withHonest := faulty.GetClientConfig(faulty.FaultyEndpoint, faulty.HonestEndpoint)
			require.NoError(t, runCase(t.Context(), t, apitest.NewClient(t, withHonest), faulty))
		})
	}
}
