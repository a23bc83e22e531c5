package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// denyingServer calls itself name, and gives every ID the state.
type denyingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	name  string
	state apiv1.State
}

func (s denyingServer) GetNodeStatus(context.Context, *apiv1.GetNodeStatusRequest) (*client.NodeStatus, error) {
	return &client.NodeStatus{Name: s.name}, nil
}

func (s denyingServer) GetOperationStatus(
	_ context.Context, request *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	return &apiv1.GetOperationStatusResponse{State: s.state, Tip: &apiv1.Tip{Height: request.GetMinHeight()}}, nil
}

func (s denyingServer) GetPaymentState(
	ctx context.Context, request *apiv1.GetPaymentStateRequest,
) (*apiv1.GetPaymentStateResponse, error) {
	status, err := s.GetOperationStatus(ctx, &apiv1.GetOperationStatusRequest{MinHeight: request.GetMinHeight()})
	return &apiv1.GetPaymentStateResponse{OperationStatus: status}, err
}

func TestReadTakesItsHeightFromTwoDistinctValidators(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		stale, current := network.Validators[0], network.Validators[1]
		network.CommitBlock()
		stale.IsCutOff.Store(true)
		network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 6)))
		startSlowProxy := func(delay time.Duration) string {
			return startProxy(t, current, func(method string) http.Handler {
				if method == "GetBlock" {
					time.Sleep(delay)
				}
				return nil
			})
		}
		startNamedProxy := func(name string) string {
			return startProxy(t, stale, overrideMethods(denyingServer{name: name}, "GetNodeStatus"))
		}
		for name, endpoints := range map[string][]string{
			"slow second validator": {stale.GetAddress(), startSlowProxy(1500 * time.Millisecond)},
			"two observers":         {startNamedProxy("observer-1"), startNamedProxy("observer-2"), current.GetAddress()},
			"two addresses":         {stale.GetAddress(), startNamedProxy(stale.Name), current.GetAddress()},
			"claimed name":          {startNamedProxy(current.Name), startSlowProxy(100 * time.Millisecond)},
		} {
			t.Log(name)
			requireDebited(t, newClientOf(t, network, endpoints...), 6)
		}
	})
}

func TestOneValidatorCannotDenyACommittedOperation(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 6)
		network.CommitBlock(network.SignBatch(0, transfer))
		startDenier := func(index int, state apiv1.State) string {
			return startProxy(t, network.Validators[index],
				overrideMethods(denyingServer{state: state}, "GetOperationStatus", "GetPaymentState"))
		}
		denier, key := startDenier(0, apiv1.State_STATE_PENDING), client.LookupKey{Signer: payerFirm, ID: transfer.ID}
		for second, expected := range map[string]error{
			network.Validators[1].GetAddress(): nil, startDenier(1, apiv1.State_STATE_PRUNED): client.ErrPruned,
		} {
			_, err := newClientOf(t, network, denier, second).GetOperationStatus(t.Context(), key)
			require.ErrorIs(t, err, expected)
			_, err = newClientOf(t, network, denier, second).GetPaymentState(t.Context(), key)
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestEndpointThatTakesNoSubmissionIsStillAskedFirstForReads(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		network.Validators[0].IsNotReady.Store(true)
		var readCount atomic.Int64
		observer := startProxy(t, network.Validators[0], func(method string) http.Handler {
			if method == "GetOperationStatus" {
				readCount.Add(1)
			}
			return nil
		})
		c := newClientOf(t, network, observer, network.Validators[1].GetAddress())
		receipt := requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
		apitest.WaitUntil(t, func() bool {
			_, err := c.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: receipt.Operation.ID})
			return err == nil && readCount.Load() > 0
		})
	})
}

// pacedServer streams the blocks of upstream with a delay before each, and counts them.
type pacedServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	upstream   apiv1.SettlementServiceClient
	blockCount atomic.Int64
}

func (s *pacedServer) StreamBlocks(
	ctx context.Context, request *apiv1.StreamBlocksRequest, stream *connect.ServerStream[apiv1.StreamBlocksResponse],
) error {
	for height := request.GetFromHeight(); ; height++ {
		time.Sleep(400 * time.Millisecond)
		response, err := s.upstream.GetBlock(ctx, &apiv1.GetBlockRequest{Height: height})
		if err != nil {
			return err
		}
		s.blockCount.Add(1)
		_ = stream.Send(&apiv1.StreamBlocksResponse{Block: response.GetBlock()})
	}
}

func TestStreamLeavesAnEndpointThatIsSlowerThanTheChain(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const blockCount = 30
		network := apitest.Start(t, apitest.Options{})
		for range blockCount {
			network.CommitBlock()
		}
		server := &pacedServer{
			upstream: newServiceClient(t, network.Validators[0].GetAddress()),
		}
		require.NoError(t, newClientOfFaultyValidator(t, network, server).ReadBlocks(t.Context(), 1, blockCount,
			func(*client.CommittedBlock) error { return nil }))
		require.Less(t, server.blockCount.Load(), int64(blockCount))
	})
}

func TestAccountPageHasOneHeight(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		opening, closing := client.NewOperation(client.KindOpenAccount), client.NewOperation(client.KindCloseAccount)
		opening.Credit, opening.Currency, closing.Debit = "firm-000/b", "EUR", "firm-000/b"
		network.CommitBlock(network.SignBatch(0, opening, closing))
		c := newClientOf(t, network, startProxy(t, network.Validators[0], func(method string) http.Handler {
			if method == "ListAccounts" {
				network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1)))
			}
			return nil
		}))
		accounts, _, err := c.ListAccounts(t.Context(), "", "", 2)
		require.NoError(t, err)
		require.Len(t, accounts, 2)
		require.Equal(t, int64(2*ledgertest.OpeningBalance), accounts[0].Balance+accounts[1].Balance)
	})
}

func TestRetiredKeyIsRefusedOnOpenConnectionsAndByTheNextProcess(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})
		network.CommitBlock()
		config := network.GetClientConfig(0)
		config.CacheFile = filepath.Join(t.TempDir(), "cache.json")
		retiredConfig := config
		retiredConfig.Endpoints = config.Endpoints[1:2]
		connected := apitest.NewClient(t, retiredConfig)
		_, err := connected.GetNodeStatus(t.Context())
		require.NoError(t, err)

		network.Validators[1].IsCutOff.Store(true) // It keeps the old key.
		rotateConsensusKey(t, network, 1)
		current := apitest.NewClient(t, config)
		_, err = current.GetCommit(t.Context(), 0)
		require.NoError(t, err)
		current.Close()
		retiredConfig.Verifier = network.GetClientConfig(0).Verifier
		for _, c := range []*client.Client{connected, apitest.NewClient(t, retiredConfig)} {
			_, err = c.GetNodeStatus(t.Context())
			require.ErrorContains(t, err, "is not a consensus key")
		}
	})
}

func TestListedAddressReplacesACachedOneWithALaterTime(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, cacheFile := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "cache.json")
		network.CommitBlock()
		current := "http://" + network.Validators[1].GetAddress()
		for _, published := range []struct {
			url      string
			issuedAt time.Time
		}{{startMockServer(t, http.NotFoundHandler()), time.Now().Add(time.Hour)}, {current, time.Now()}} {
			record, err := chain.SignAPIAddress(network.ChainID, "firm-001", published.url, published.issuedAt.UnixMilli(),
				ledgertest.GetConsensusKey("firm-001"))
			require.NoError(t, err)
			_, handler := apiv1.NewSettlementServiceHandler(
				&addressServer{addresses: []*apiv1.ApiAddress{{Record: codec.Encode(record)}}})
			config := getFallbackConfig(network, cacheFile)
			config.Endpoints = []string{startMockServer(t, handler)}
			config.DialContext = func(ctx context.Context, networkName, address string) (net.Conn, error) {
				if url := "http://" + address; url != current && url != config.Endpoints[0] {
					return nil, errors.New("connection refused")
				}
				return apitest.DialContext(ctx, networkName, address)
			}
			_, err = apitest.NewClient(t, config).GetCommit(t.Context(), 1)
			require.Equal(t, published.url == current, err == nil, err)
		}
	})
}
