package faultyvalidator

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// batchAnswer is a result with its commits, or a refusal. With neither, the batch is never answered.
type batchAnswer struct {
	commits [][]byte
	result  *apiv1.BatchResult
	refusal *apiv1.Refusal
}

// faultyServer answers through its function fields, which are the honest validator's until a fault replaces one.
type faultyServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	honest           apiv1.SettlementServiceClient
	answerBatch      func(*chain.Batch) batchAnswer
	getStatus        func(context.Context, *apiv1.GetOperationStatusRequest) (*apiv1.GetOperationStatusResponse, error)
	getAccount       func(context.Context, *apiv1.GetAccountRequest) (*apiv1.GetAccountResponse, error)
	getBlock         func(context.Context, *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error)
	getAncestryProof func(context.Context, *apiv1.GetAncestryProofRequest) (*apiv1.GetAncestryProofResponse, error)
	listEpochChanges func(context.Context, *apiv1.ListEpochChangesRequest) (*apiv1.ListEpochChangesResponse, error)
}

func newFaultyServer(honest apiv1.SettlementServiceClient) *faultyServer {
	return &faultyServer{
		honest: honest, answerBatch: func(*chain.Batch) batchAnswer { return batchAnswer{} },
		getStatus: honest.GetOperationStatus, getAccount: honest.GetAccount,
		getBlock: honest.GetBlock, listEpochChanges: honest.ListEpochChanges, getAncestryProof: honest.GetAncestryProof,
	}
}

func (s *faultyServer) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	batch, err := chain.DecodeBatch(request.GetBatch())
	if err != nil {
		return nil, err
	}
	answer := s.answerBatch(batch)
	switch {
	case answer.result != nil:
		return &apiv1.SubmitResponse{
			State:   apiv1.State_STATE_COMMITTED,
			Commits: answer.commits,
			Result:  answer.result,
		}, nil
	case answer.refusal == nil:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	refusalError := connect.NewError(connect.CodeInvalidArgument, errors.New(answer.refusal.GetMessage()))
	if answer.refusal.GetRetryable() {
		refusalError = connect.NewError(connect.CodeResourceExhausted, errors.New(answer.refusal.GetMessage()))
	}
	detail, err := connect.NewErrorDetail(answer.refusal)
	if err != nil {
		return nil, err
	}
	refusalError.AddDetail(detail)
	return nil, refusalError
}

// SubmitStream answers each probe at once, as ready and current.
func (s *faultyServer) SubmitStream(
	_ context.Context, stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse],
) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &apiv1.SubmitStreamResponse{
			Height: request.GetMinHeight(), Readiness: apiv1.Readiness_READINESS_READY,
			IsProbeReply: len(request.GetBatch()) == 0,
		}
		if batch, err := chain.DecodeBatch(request.GetBatch()); err == nil {
			answer := s.answerBatch(batch)
			if response.Commits = answer.commits; answer.result != nil {
				response.Results = []*apiv1.BatchResult{answer.result}
			} else if answer.refusal != nil {
				response.Refusals = []*apiv1.BatchRefusal{{BatchId: batch.ID[:], Refusal: answer.refusal}}
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *faultyServer) GetOperationStatus(
	ctx context.Context, request *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	if request.GetId() == SettledID {
		return s.honest.GetOperationStatus(ctx, request)
	}
	return s.getStatus(ctx, request)
}

func (s *faultyServer) GetAccount(
	ctx context.Context,
	request *apiv1.GetAccountRequest,
) (*apiv1.GetAccountResponse, error) {
	return s.getAccount(ctx, request)
}

func (s *faultyServer) GetBlock(ctx context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	return s.getBlock(ctx, request)
}

func (s *faultyServer) GetFreshnessProof(
	ctx context.Context, request *apiv1.GetFreshnessProofRequest,
) (*apiv1.GetFreshnessProofResponse, error) {
	return s.honest.GetFreshnessProof(ctx, request)
}

func (s *faultyServer) GetAncestryProof(
	ctx context.Context, request *apiv1.GetAncestryProofRequest,
) (*apiv1.GetAncestryProofResponse, error) {
	return s.getAncestryProof(ctx, request)
}

func (s *faultyServer) ListMembers(
	ctx context.Context, request *apiv1.ListMembersRequest,
) (*apiv1.ListMembersResponse, error) {
	return s.honest.ListMembers(ctx, request)
}

func (s *faultyServer) GetDeclaration(
	ctx context.Context, request *apiv1.GetDeclarationRequest,
) (*apiv1.GetDeclarationResponse, error) {
	return s.honest.GetDeclaration(ctx, request)
}

func (s *faultyServer) ListSchemeRecords(
	ctx context.Context, request *apiv1.ListSchemeRecordsRequest,
) (*apiv1.ListSchemeRecordsResponse, error) {
	return s.honest.ListSchemeRecords(ctx, request)
}

func (s *faultyServer) ListEpochChanges(
	ctx context.Context, request *apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	return s.listEpochChanges(ctx, request)
}
