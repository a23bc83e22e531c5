package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return apitest.NewHTTPClient(t, transport)
}

func openGRPCStream(
	t *testing.T, v *apitest.Validator,
) *connect.BidiStreamForClientSimple[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse] {
	service := apiv1.NewSettlementServiceClient(newHTTP2Client(t), "http://"+v.GetAddress(), connect.WithGRPC())
	stream, err := service.SubmitStream(t.Context())
	require.NoError(t, err)
	return stream
}

func TestHalfClosedStreamAnswersEveryBatchAndThenEnds(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		stream := openGRPCStream(t, network.Validators[0])
		accepted, forged := network.SignBatch(0, apitest.NewTransfer(0, 1)), network.SignBatch(0,
			apitest.NewTransfer(0, 2))
		forged.Encoded[len(forged.Encoded)-40] ^= 1
		require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{Batch: accepted.Encoded}))
		require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{Batch: forged.Encoded}))
		require.NoError(t, stream.CloseRequest())
		response, err := stream.Receive()
		require.NoError(t, err)
		require.Len(t, response.GetRefusals(), 1)
		network.CommitBlock()
		response, err = stream.Receive()
		require.NoError(t, err)
		require.Equal(t, accepted.ID[:], response.GetResults()[0].GetBatchId())
		_, err = stream.Receive()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestStreamSendsHeartbeatsWithItsReadinessWhileItOwesAResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		validator := network.Validators[0]
		stream := openGRPCStream(t, validator)
		require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{HeartbeatIntervalMs: 1, CommitFromHeight: 1}))
		reply, err := stream.Receive()
		require.NoError(t, err)
		require.True(t, reply.GetIsProbeReply())
		require.Len(t, reply.GetCommits(), 1)

		require.NoError(
			t,
			stream.Send(&apiv1.SubmitStreamRequest{Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded}),
		)
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 1 })
		heartbeat, err := stream.Receive()
		require.NoError(t, err)
		require.Equal(t, apiv1.Readiness_READINESS_READY, heartbeat.GetReadiness())
		require.Equal(t, uint64(1), heartbeat.GetHeight())
		validator.IsNotReady.Store(true)
		for heartbeat.GetReadiness() != apiv1.Readiness_READINESS_NOT_READY {
			heartbeat, err = stream.Receive()
			require.NoError(t, err)
		}
	})
}

func TestHealthServiceFollowsReadiness(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		validator, httpClient := apitest.Start(t, apitest.Options{}).Validators[0], newHTTP2Client(t)
		checkHealth := func() string {
			url := "http://" + validator.GetAddress() + "/grpc.health.v1.Health/Check"
			response, err := httpClient.Post(url, "application/json", strings.NewReader("{}"))
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return string(body)
		}
		require.Regexp(t, `"(SERVING_STATUS_)?SERVING"`, checkHealth())
		validator.IsNotReady.Store(true)
		require.Contains(t, checkHealth(), "NOT_SERVING")
	})
}

func TestReflectionDescribesEveryListedService(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		validator := apitest.Start(t, apitest.Options{}).Validators[0]
		stream := grpcreflect.NewClient(newHTTP2Client(t), "http://"+validator.GetAddress(), connect.WithGRPC()).
			NewStream(t.Context())
		defer stream.Close()
		names, err := stream.ListServices()
		require.NoError(t, err)
		require.Contains(t, names, protoreflect.FullName(apiv1.SettlementServiceName))
		for _, name := range names {
			files, err := stream.FileContainingSymbol(name)
			require.NoError(t, err)
			require.NotEmpty(t, files)
		}
	})
}

func TestCutOffValidatorServesItsHistoryButNotTheCurrentState(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, transfer, ctx := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1), t.Context()
		validator, height := network.Validators[0], network.CommitBlock(network.SignBatch(0, transfer)).Header.Height
		validator.IsNotReady.Store(true)
		validator.ReportsCutOff.Store(true)
		service := apiv1.NewSettlementServiceClient(newHTTP2Client(t), "http://"+validator.GetAddress())

		status, err := service.GetOperationStatus(
			ctx,
			&apiv1.GetOperationStatusRequest{Signer: "firm-000", Id: transfer.ID},
		)
		require.NoError(t, err)
		require.NotEmpty(t, status.GetReceipt())
		_, err = service.GetBlock(ctx, &apiv1.GetBlockRequest{Height: height})
		require.NoError(t, err)
		stream, err := service.StreamBlocks(ctx, &apiv1.StreamBlocksRequest{FromHeight: height})
		require.NoError(t, err)
		require.True(t, stream.Receive())
		require.False(t, stream.Receive())

		_, statusErr := service.GetOperationStatus(ctx,
			&apiv1.GetOperationStatusRequest{Signer: "firm-000", Id: "other"})
		_, blockErr := service.GetBlock(ctx, &apiv1.GetBlockRequest{})
		_, accountErr := service.GetAccount(ctx, &apiv1.GetAccountRequest{Name: transfer.Debit})
		for _, err := range []error{stream.Err(), statusErr, blockErr, accountErr} {
			require.ErrorContains(t, err, "cut off")
		}

		for _, request := range []*apiv1.GetAccountRequest{{MinHeight: height}, {MaxStalenessMs: 60_000}} {
			request.Name = transfer.Debit
			_, err = service.GetAccount(ctx, request)
			require.NoError(t, err)
			_, err = service.GetBlock(ctx,
				&apiv1.GetBlockRequest{MinHeight: request.GetMinHeight(), MaxStalenessMs: request.GetMaxStalenessMs()})
			require.NoError(t, err)
			request.MinHeight = height + 1
			_, err = service.GetAccount(ctx, request)
			require.ErrorContains(t, err, "cut off")
		}
	})
}
