package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// staleServer serves the state of a cut-off validator with an earlier proof, or like an earlier release with none.
type staleServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	cutOff apiv1.SettlementServiceClient
	proof  *apiv1.GetFreshnessProofResponse
}

func (s staleServer) GetFreshnessProof(
	context.Context, *apiv1.GetFreshnessProofRequest,
) (*apiv1.GetFreshnessProofResponse, error) {
	if s.proof == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, nil)
	}
	return s.proof, nil
}

func (s staleServer) GetBlock(ctx context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	return s.cutOff.GetBlock(ctx, request)
}

func TestOnlyReachableValidatorCannotHideABlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		cutOff := newServiceClient(t, network.Validators[0].GetAddress())
		earlierProof, err := cutOff.GetFreshnessProof(t.Context(), &apiv1.GetFreshnessProofRequest{Nonce: make([]byte, 32)})
		require.NoError(t, err)
		network.Validators[0].IsCutOff.Store(true)
		network.CommitBlock()
		for expectedError, proof := range map[string]*apiv1.GetFreshnessProofResponse{
			"answers another nonce": earlierProof, "unimplemented": nil,
		} {
			ctx, cancel := context.WithCancel(t.Context())
			config := getConfigWithEndpoints(network, startMockService(t, staleServer{cutOff: cutOff, proof: proof}))
			config.OnRetry = func(error) { cancel() }
			_, err := apitest.NewClient(t, config).GetCommit(ctx, 0)
			require.ErrorContains(t, err, expectedError)
			cancel()
		}
	})
}

func TestOnlyAReadWithABoundIsServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: time.Minute})
		network.HasNoQuorum.Store(true)
		readAccount := func(ctx context.Context) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			config := network.GetClientConfig(0)
			config.OnRetry = func(error) { cancel() }
			_, _, err := apitest.NewClient(t, config).GetAccount(ctx, debitAccount)
			return err
		}
		require.NoError(t, readAccount(client.WithMinHeight(t.Context(), 1)))
		require.NoError(t, readAccount(client.WithMaxStaleness(t.Context(), time.Hour)))
		require.Zero(t, network.BarrierCount.Load())
		require.ErrorIs(t, readAccount(client.WithMaxStaleness(t.Context(), time.Second)), client.ErrStale)
		require.ErrorIs(t, readAccount(t.Context()), client.ErrStale)
	})
}

// silentServer answers no request for a freshness proof, like a validator that waits for a quorum.
type silentServer struct {
	apiv1.UnimplementedSettlementServiceHandler
}

func (silentServer) GetFreshnessProof(
	ctx context.Context, _ *apiv1.GetFreshnessProofRequest,
) (*apiv1.GetFreshnessProofResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestTimeoutOfAReadBarrierIsStale(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		config := apitest.Start(t, apitest.Options{}).GetClientConfig(0)
		config.Endpoints = []string{startMockService(t, silentServer{})}
		config.DialContext = apitest.DialContext
		config.Timeout = 100 * time.Millisecond
		_, err := apitest.NewClient(t, config).GetCommit(t.Context(), 0)
		require.ErrorIs(t, err, client.ErrStale)
	})
}

func TestFreshnessProofDoesNotDependOnClocks(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: time.Hour, MaxBlockAge: time.Second})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		requireDebited(t, c, 0)
		network.ClockOffsetMs.Store(time.Hour.Milliseconds())
		network.CommitBlock()
		requireDebited(t, c, 0)
	})
}

func TestReadOmitsNoConfirmedBlockUnderAnyProtocol(t *testing.T) {
	t.Parallel()
	for version := uint32(chain.ProtocolV1); version <= chain.LatestProtocolVersion; version++ {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: version})
			network.CommitBlock()
			network.Validators[0].IsCutOff.Store(true)
			confirmed := network.CommitBlock()
			config := network.GetClientConfig(0)
			latest, err := apitest.NewClient(t, config).GetCommit(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, confirmed.Header.Height, latest.Header.Height)
			config = network.GetClientConfig(0)
			config.Endpoints, config.DisableFallback = config.Endpoints[:1], true
			_, err = apitest.NewClient(t, config).GetCommit(t.Context(), 0)
			require.ErrorIs(t, err, client.ErrStale)
		})
	}
}

func TestReadDuringAHeightCheckStartsAnother(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		var holdsNext atomic.Bool
		isHeld := make(chan struct{})
		// A held request keeps the connection active, so that the client does not ask on a spare one.
		holdRequest := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			close(isHeld)
			for request.Context().Err() == nil {
				_, _ = w.Write([]byte{0})
				_ = http.NewResponseController(w).Flush()
				time.Sleep(time.Millisecond)
			}
		})
		config := network.GetClientConfig(0)
		config.Endpoints = []string{startProxy(t, network.Validators[0], func(method string) http.Handler {
			if method == "GetFreshnessProof" && holdsNext.Swap(false) {
				return holdRequest
			}
			return nil
		})}
		config.DialContext = apitest.DialContext
		c := apitest.NewClient(t, config)
		_, _, err := c.GetAccount(t.Context(), debitAccount)
		require.NoError(t, err)
		holdsNext.Store(true)
		go func() { _, _, _ = c.GetAccount(t.Context(), debitAccount) }()
		<-isHeld
		barrierCount := network.BarrierCount.Load()
		_, _, err = c.GetAccount(t.Context(), debitAccount)
		require.NoError(t, err)
		require.Greater(t, network.BarrierCount.Load(), barrierCount)
	})
}
