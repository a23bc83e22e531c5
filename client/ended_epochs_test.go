package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
	"github.com/wickerline/wickerline/test/faultyvalidator"
)

// Expected: an offline verifier that has seen the epoch end refuses the forged receipt.
func TestKnownIssueEndedEpochMisstatesAnOlderOperationOffline(t *testing.T) {
	t.Parallel()
	faulty := faultyvalidator.Start(t, "ended epoch misstates an older operation in a lookup")
	config := faulty.GetClientConfig(faulty.HonestEndpoint)
	_, err := apitest.NewClient(t, config).GetCommit(t.Context(), 0)
	require.NoError(t, err)
	response, err := apiv1.NewSettlementServiceClient(http.DefaultClient, "http://"+faulty.FaultyEndpoint).
		GetOperationStatus(t.Context(), new(apiv1.GetOperationStatusRequest))
	require.NoError(t, err)
	forged, err := codec.Decode(response.GetReceipt(), chain.ReadReceipt)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeRejected, forged.Result.Outcome)
	require.NoError(t, config.Verifier.VerifyReceipt(forged))
}

// gapServer serves commits by requested height, where 0 is the latest, and refuses every other height as pruned.
type gapServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	commits      map[uint64]chain.Commit
	refusalCount atomic.Int64

	genuineHeight, forgedHeight uint64
}

func (s *gapServer) GetBlock(_ context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	if commit, exists := s.commits[request.GetHeight()]; exists {
		return &apiv1.GetBlockResponse{Block: &apiv1.Block{Height: commit.Header.Height, Commit: codec.Encode(commit)}}, nil
	}
	s.refusalCount.Add(1)
	detail, err := connect.NewErrorDetail(&apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_PRUNED})
	if err != nil {
		return nil, err
	}
	refusal := connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	refusal.AddDetail(detail)
	return nil, refusal
}

func (*gapServer) ListEpochChanges(
	context.Context, *apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	return new(apiv1.ListEpochChangesResponse), nil
}

// startGapServer returns a server that lacks the first block of the current epoch, and its client. The keys of the
// ended epoch have dated the block at forgedHeight forgedOffsetMs after the start of the ID retention.
func startGapServer(t *testing.T, forgedOffsetMs int64) (*gapServer, *client.Client) {
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	endedEpoch := config.Verifier.GetLatestEpoch()
	genuine := network.CommitBlock().GetCommit()
	forged := *network.CommitBlock().Header
	rotateConsensusKey(t, network, 0)
	network.CommitBlock()
	// The verifier's only block of the new epoch is an hour after its start.
	network.ClockOffsetMs.Add(time.Hour.Milliseconds())
	earlier := apitest.NewClient(t, config)
	_, err := earlier.GetCommit(t.Context(), network.CommitBlock().Header.Height)
	require.NoError(t, err)
	earlier.Close()
	network.ClockOffsetMs.Add(endedEpoch.Parameters.IDRetentionMs + 60_000)
	latest := network.CommitBlock().GetCommit()
	forged.TimeMs = latest.Header.TimeMs - endedEpoch.Parameters.IDRetentionMs + forgedOffsetMs
	server := &gapServer{genuineHeight: genuine.Header.Height, forgedHeight: forged.Height}
	server.commits = map[uint64]chain.Commit{
		0:                     latest,
		genuine.Header.Height: genuine,
		forged.Height:         {Header: &forged, Certificate: network.CertifyHeader(&forged, endedEpoch)},
	}
	_, handler := apiv1.NewSettlementServiceHandler(server)
	config.Endpoints = []string{startMockServer(t, handler)}
	config.DialContext = nil
	config.DisableFallback = true
	return server, apitest.NewClient(t, config)
}

func TestPrunedEpochStartAllowsOnlyBlocksOlderThanTheIDRetention(t *testing.T) {
	t.Parallel()
	server, c := startGapServer(t, 1)
	for range 2 {
		commit, err := c.GetCommit(t.Context(), server.genuineHeight)
		require.NoError(t, err)
		require.Equal(t, server.genuineHeight, commit.Header.Height)
	}
	require.EqualValues(t, 1, server.refusalCount.Load())
	_, err := c.GetCommit(t.Context(), server.forgedHeight)
	require.ErrorContains(t, err, "within the ID retention")
	require.NotErrorIs(t, err, client.ErrPruned)
}

// Expected: the client refuses a block that is dated after the end of its epoch.
func TestKnownIssuePrunedEpochStartAllowsForgeryOlderThanTheIDRetention(t *testing.T) {
	t.Parallel()
	server, c := startGapServer(t, -30*time.Minute.Milliseconds())
	_, err := c.GetCommit(t.Context(), server.forgedHeight)
	require.NoError(t, err)
}
