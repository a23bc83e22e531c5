package api_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const overloaded = apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED

func startTLSNetwork(t *testing.T, limits api.Limits) *apitest.Network {
	return apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true, Limits: limits}})
}

func newFirmService(t *testing.T, network *apitest.Network, firmIndex int) apiv1.SettlementServiceClient {
	signer := ledgertest.GetFirmName(firmIndex)
	return newService(t, network.Validators[0], signer, ledgertest.GetPaymentKey(signer))
}

func readStatus(t *testing.T, service apiv1.SettlementServiceClient) error {
	_, err := service.GetNodeStatus(t.Context(), &apiv1.GetNodeStatusRequest{})
	return err
}

// wildcardListener is a loopback listener that reports the address of one on every interface.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6unspecified, Port: 7401} }

func TestAListenerOffLoopbackNeverServesPlaintext(t *testing.T) {
	t.Parallel()
	listener := apitest.Listen(t)
	require.ErrorContains(
		t,
		api.NewServer(api.Config{}, api.Backend{}).Serve(wildcardListener{listener}),
		"requires TLS",
	)
}

func TestOnlyAMembersPaymentKeyPassesTheHandshake(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		validator := network.Validators[0]
		require.NoError(t, readStatus(t, newFirmService(t, network, 3)))
		require.NoError(
			t,
			readStatus(t, newService(t, validator, ledgertest.Issuer, ledgertest.GetPaymentKey(ledgertest.Issuer))),
		)

		require.Error(t, readStatus(t, newService(t, validator, "", nil)), "plaintext")
		require.Error(t, readStatus(t, newService(t, validator, "firm-000", chain.GeneratePrivateKey())), "unknown key")
		require.Error(
			t,
			readStatus(t, newService(t, validator, "firm-000", ledgertest.GetPaymentKey("firm-001"))),
			"another firm's key",
		)
		anonymous := apitest.NewHTTPClient(t, &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}})
		require.Error(
			t,
			readStatus(t, apiv1.NewSettlementServiceClient(anonymous, "https://"+validator.GetAddress())),
			"no certificate",
		)

		_, err := newFirmService(
			t,
			network,
			1,
		).Submit(t.Context(), &apiv1.SubmitRequest{Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED, false)
	})
}

func TestTheClientRefusesAServerWithoutAConsensusKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		config, genesis := network.GetClientConfig(0), ledgertest.NewGenesis(4, 0)
		for index := range genesis.Firms {
			genesis.Firms[index].ConsensusKey = chain.GeneratePrivateKey().GetPublicKey()
		}
		var err error
		config.Verifier, err = client.NewVerifier(genesis)
		require.NoError(t, err)
		_, err = apitest.NewClient(t, config).ListCurrencies(t.Context())
		require.ErrorContains(t, err, "is not a consensus key")
	})
}

func replacePaymentKey(t *testing.T, network *apitest.Network, signer string) *chain.PrivateKey {
	newKey := chain.GeneratePrivateKey()
	action := governance.Action{
		Kind:        governance.SetPaymentKeys,
		Name:        signer,
		PaymentKeys: []chain.PublicKey{newKey.GetPublicKey()},
	}
	operation, err := ledgertest.BuildGovernance(
		network.ChainID,
		"replace",
		time.Now().UnixMilli(),
		4,
		[]*chain.PrivateKey{newKey},
		action,
	)
	require.NoError(t, err)
	network.CommitBlock(network.SignBatch(0, operation))
	return newKey
}

func TestAnIdleStreamOfARevokedKeyReleasesItsSignersSlots(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{Connections: 1, ConcurrentRequests: 1})
		stream, err := newFirmService(t, network, 1).SubmitStream(t.Context())
		require.NoError(t, err)
		require.NoError(
			t,
			stream.Send(&apiv1.SubmitStreamRequest{Batch: network.SignBatch(1, apitest.NewTransfer(1, 1)).Encoded}),
		)
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 1 })

		service := newService(t, network.Validators[0], "firm-001", replacePaymentKey(t, network, "firm-001"))
		require.Eventually(t, func() bool { return readStatus(t, service) == nil }, apitest.Timeout,
			100*time.Millisecond)
	})
}

func TestARevokedKeyLosesItsOpenConnection(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		service := newFirmService(t, network, 1)
		blocks, err := service.StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: 1})
		require.NoError(t, err)
		require.True(t, blocks.Receive())
		newKey := replacePaymentKey(t, network, "firm-001")

		require.False(t, blocks.Receive())
		requireRefusal(t, blocks.Err(), apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED, false)
		requireRefusal(t, readStatus(t, service), apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED, false)
		require.NoError(t, readStatus(t, newService(t, network.Validators[0], "firm-001", newKey)))
	})
}

func TestPlaintextRequiresALoopbackHostHeader(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		request, err := http.NewRequest(
			http.MethodPost,
			"http://"+network.Validators[0].GetAddress()+apiv1.SettlementServiceGetNodeStatusProcedure,
			strings.NewReader("{}"),
		)
		require.NoError(t, err)
		request.Host = "page.invalid"
		request.Header.Set("Content-Type", "application/json")
		response, err := newHTTP1Client(t).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	})
}

func TestOneFirmCannotExhaustAnothersLimits(t *testing.T) {
	t.Parallel()
	type attempt func(
		t *testing.T, network *apitest.Network, service apiv1.SettlementServiceClient, firmIndex int,
	) error
	// startWait returns the refusal, or nil once the batch waits for a block.
	startWait := func(
		t *testing.T, network *apitest.Network, service apiv1.SettlementServiceClient, firmIndex int,
	) error {
		pendingCount, ended := network.GetPendingCount(), make(chan error, 1)
		request := &apiv1.SubmitRequest{
			Batch:  network.SignBatch(firmIndex, apitest.NewTransfer(firmIndex, 1)).Encoded,
			WaitMs: 60_000,
		}
		go func() {
			_, err := service.Submit(t.Context(), request)
			ended <- err
		}()
		apitest.WaitUntil(t, func() bool { return len(ended) > 0 || network.GetPendingCount() > pendingCount })
		if len(ended) > 0 {
			return <-ended
		}
		return nil
	}
	for name, limit := range map[string]struct {
		limits  api.Limits
		attempt attempt
	}{
		"waiting batches":     {api.Limits{WaitingBatches: 2}, startWait},
		"concurrent requests": {api.Limits{ConcurrentRequests: 2}, startWait},
		"requests per second": {api.Limits{RequestsPerSecond: 2}, func(
			t *testing.T, _ *apitest.Network, service apiv1.SettlementServiceClient, _ int,
		) error {
			return readStatus(t, service)
		}},
		"operations per second": {api.Limits{OperationsPerSecond: 2}, func(
			t *testing.T, network *apitest.Network, service apiv1.SettlementServiceClient, firmIndex int,
		) error {
			batch := network.SignBatch(firmIndex,
				slices.Repeat([]chain.Operation{apitest.NewTransfer(firmIndex, 1)}, 1000)...)
			_, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded, NoWait: true})
			return err
		}},
		"subscriptions": {api.Limits{Subscriptions: 2}, func(
			t *testing.T, _ *apitest.Network, service apiv1.SettlementServiceClient, _ int,
		) error {
			stream, err := service.StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: 1})
			require.NoError(t, err)
			stream.Receive()
			return stream.Err()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				network := startTLSNetwork(t, limit.limits)
				service := newFirmService(t, network, 0)
				var err error
				for attemptCount := 0; err == nil && attemptCount < 100; attemptCount++ {
					err = limit.attempt(t, network, service, 0)
				}
				requireRefusal(t, err, overloaded, true)
				require.ErrorContains(t, err, name)
				require.NoError(t, limit.attempt(t, network, newFirmService(t, network, 1), 1))
			})
		})
	}
}

func TestProbesCountAsRequests(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{RequestsPerSecond: 2})
		stream, err := newFirmService(t, network, 0).SubmitStream(t.Context())
		require.NoError(t, err)
		for range 100 {
			_ = stream.Send(&apiv1.SubmitStreamRequest{}) // Receive reports why the stream has ended.
		}
		require.NoError(t, stream.CloseRequest())
		_, err = stream.Receive()
		requireRefusal(t, err, overloaded, true)
	})
}

func TestConnectionsAreLimitedPerFirmAndReleased(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{Connections: 1})
		config := network.GetClientConfig(0)
		config.Endpoints = config.Endpoints[:1]
		first := apitest.NewClient(t, config)
		_, err := first.GetNodeStatus(t.Context())
		require.NoError(t, err)
		require.Error(t, readStatus(t, newFirmService(t, network, 0)))
		require.NoError(t, readStatus(t, newFirmService(t, network, 1)))
		first.Close()
		second := newFirmService(t, network, 0)
		apitest.WaitUntil(t, func() bool { return readStatus(t, second) == nil })
	})
}

// slowDisk delays each read of its files, and records whether two reads overlapped.
type slowDisk struct {
	disk.FS
	activeReadCount *atomic.Int64
	hasOverlap      *atomic.Bool
}

type slowFile struct {
	disk.File
	disk slowDisk
}

func (d slowDisk) Create(path string) (disk.File, error) {
	file, err := d.FS.Create(path)
	return slowFile{file, d}, err
}

func (d slowDisk) Open(path string) (disk.File, error) {
	file, err := d.FS.Open(path)
	return slowFile{file, d}, err
}

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.activeReadCount.Add(1) > 1 {
		f.disk.hasOverlap.Store(true)
	}
	defer f.disk.activeReadCount.Add(-1)
	time.Sleep(10 * time.Millisecond)
	return f.File.ReadAt(buffer, offset)
}

func TestResubmittedBatchesReadTheirBlocksOneAtATime(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var activeReadCount atomic.Int64
		var hasOverlap atomic.Bool
		network := apitest.Start(
			t,
			apitest.Options{
				Config: api.Config{RequireTLS: true},
				Store:  blocklog.Options{CacheBytes: 1},
				WrapDisk: func(fs disk.FS) disk.FS {
					return slowDisk{fs, &activeReadCount, &hasOverlap}
				},
			},
		)
		batches := make([]*chain.Batch, 16)
		for index := range batches {
			batches[index] = network.SignBatch(0, apitest.NewTransfer(0, 1))
			network.CommitBlock(batches[index])
		}
		service := newFirmService(t, network, 0)
		var group sync.WaitGroup
		for _, batch := range batches {
			group.Go(func() {
				response, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded})
				assert.NoError(t, err)
				assert.Equal(t, apiv1.State_STATE_COMMITTED, response.GetState())
			})
		}
		group.Wait()
		require.False(t, hasOverlap.Load())
	})
}

// measureHeapBytes first lets the servers process all that they have received.
func measureHeapBytes() int64 {
	synctest.Wait()
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// This test measures the process's heap, so it does not run in parallel.
func TestReadersThatNeverReadDelayNobodyAndResumeWithoutGaps(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const readerCount, blockCount, maxReaderBytes = 1000, 60, 256 << 20
		network := startTLSNetwork(t, api.Limits{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		baseBytes, service := measureHeapBytes(), newFirmService(t, network, 1)
		var first *connect.ServerStreamForClient[apiv1.StreamBlocksResponse]
		for index := range readerCount {
			stream, err := service.StreamBlocks(ctx, &apiv1.StreamBlocksRequest{FromHeight: 1})
			require.NoError(t, err)
			if index == 0 {
				first = stream
				require.True(t, first.Receive())
			}
		}
		waits, err := service.SubmitStream(ctx)
		require.NoError(t, err)
		for range readerCount {
			require.NoError(
				t,
				waits.Send(&apiv1.SubmitStreamRequest{Batch: network.SignBatch(1, apitest.NewTransfer(1, 1)).Encoded}),
			)
		}
		// The blocks exceed what HTTP/2 flow control lets the server write to a stream that is not read.
		large := apitest.NewTransfer(2, 1)
		large.Memo = strings.Repeat("m", chain.MaxMemoBytes)
		for range blockCount {
			network.CommitBlock(network.SignBatch(2, slices.Repeat([]chain.Operation{large}, 200)...))
		}
		require.Less(t, measureHeapBytes()-baseBytes, int64(maxReaderBytes))

		network.CommitContinuously(blockInterval)
		receipt, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.NoError(t, err)
		cancel()
		config := network.GetClientConfig(1)
		config.Endpoints = config.Endpoints[:1]
		expectedHeight := first.Msg().GetBlock().GetHeight() + 1
		err = apitest.NewClient(t, config).StreamCommits(t.Context(), expectedHeight, func(commit client.Commit) error {
			require.Equal(t, expectedHeight, commit.Header.Height)
			if expectedHeight++; expectedHeight > receipt.Commit.Header.Height {
				return context.Canceled
			}
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)
	})
}
