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
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/proof"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// scriptedServer answers each batch with the output of buildResponse, each probe at once, each
// block read with block and each account listing with accounts.
type scriptedServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	buildResponse func(*chain.Batch) *apiv1.SubmitStreamResponse
	block         *chain.CommittedBlock
	accounts      []*apiv1.Account
}

func (s *scriptedServer) SubmitStream(_ context.Context, stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &apiv1.SubmitStreamResponse{IsProbeReply: true, Height: request.GetMinHeight()}
		if batch, err := chain.DecodeBatch(request.GetBatch()); err == nil {
			response = s.buildResponse(batch)
		}
		_ = stream.Send(response)
	}
}

func (s *scriptedServer) GetBlock(context.Context, *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	return &apiv1.GetBlockResponse{Block: &apiv1.Block{
		Height: s.block.Header.Height, Commit: codec.Encode(s.block.GetCommit()), Block: codec.Encode(s.block.Block), Results: proof.EncodeResults(s.block.Results),
	}}, nil
}

func (s *scriptedServer) ListAccounts(context.Context, *apiv1.ListAccountsRequest) (*apiv1.ListAccountsResponse, error) {
	return &apiv1.ListAccountsResponse{Accounts: s.accounts}, nil
}

// newClientOfFaultyValidator returns a client whose endpoints are server and then an honest validator.
func newClientOfFaultyValidator(t *testing.T, network *apitest.Network, server apiv1.SettlementServiceHandler) *client.Client {
	_, handler := apiv1.NewSettlementServiceHandler(server)
	config := network.GetClientConfig(0)
	config.Endpoints, config.DialContext = []string{startMockServer(t, handler), network.Validators[0].GetAddress()}, nil
	return apitest.NewClient(t, config)
}

func TestTheRefusalOfAnEarlierCopyDoesNotEndASubmission(t *testing.T) {
	t.Parallel()
	network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1)
	earlierCopy, err := chain.SignBatch(network.ChainID, "firm-000", chain.GeneratePrivateKey(), time.Now().Add(time.Minute).UnixMilli(), []chain.Operation{transfer})
	require.NoError(t, err)
	block := network.CommitBlock(earlierCopy)
	require.Equal(t, chain.ReasonUnknownKey, block.Results[0].Reason)
	network.CommitContinuously(blockInterval)
	c := newClientOfFaultyValidator(t, network, &scriptedServer{block: block, buildResponse: func(batch *chain.Batch) *apiv1.SubmitStreamResponse {
		network.CommitBlock(batch)
		result := &apiv1.BatchResult{BatchId: batch.ID[:], Ranges: []*apiv1.ResultRange{proof.BuildRange(block, 0, 1)}}
		return &apiv1.SubmitStreamResponse{Commits: [][]byte{codec.Encode(block.GetCommit())}, Results: []*apiv1.BatchResult{result}}
	}})
	requireSettled(t, startSubmission(t, c, transfer))
}

func TestRepeatedRefusalsOfOneValidatorDoNotEndASubmission(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(blockInterval)
	network.Validators[0].IsNotReady.Store(true)
	var refusalCount atomic.Int64
	c := newClientOfFaultyValidator(t, network, &scriptedServer{buildResponse: func(batch *chain.Batch) *apiv1.SubmitStreamResponse {
		if refusalCount.Add(1) == 4 {
			network.Validators[0].IsNotReady.Store(false)
		}
		refusal := &apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE, Message: "invalid signature"}
		return &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{{BatchId: batch.ID[:], Refusal: refusal}}}
	}})
	requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
}

func TestAnAccountPageOutsideTheRequestIsRefused(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	for _, names := range [][]string{{"firm-000/a"}, {"firm-001/b"}, {"firm-000/c", "firm-000/b"}} {
		server := new(scriptedServer)
		for _, name := range names {
			server.accounts = append(server.accounts, &apiv1.Account{Name: name})
		}
		accounts, _, err := newClientOfFaultyValidator(t, network, server).ListAccounts(t.Context(), "firm-000/", "firm-000/a", 0)
		require.NoError(t, err)
		require.Len(t, accounts, 1)
		require.Equal(t, debitAccount, accounts[0].Name)
	}
}
