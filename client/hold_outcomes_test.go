package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestNoReceiptOfAHoldSaysSettled(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{chain.ProtocolV4, chain.ProtocolV5} {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
			p := startHoldParties(t, version)
			hold := p.openHold("rejected", time.Hour)
			p.answer(client.NewReject(hold))
			if version == chain.ProtocolV4 {
				activateProtocolV5(t, p.network)
			}
			retry, err := p.payer.Submit(t.Context(), hold)
			require.NoError(t, err)
			lookup, err := p.payer.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: hold.ID})
			require.NoError(t, err)
			cancel, err := p.payer.Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
			require.NoError(t, err)
			config := p.network.GetClientConfig(0)
			_, err = apitest.NewClient(t, config).FetchLatestEpoch(t.Context())
			require.NoError(t, err)
			verifier, err := client.NewVerifier(p.network.Genesis)
			require.NoError(t, err)
			for _, receipt := range []*client.Receipt{retry, lookup, cancel} {
				require.Equal(t, client.OutcomeHoldOpened, receipt.Result.Outcome, receipt.Operation.Kind)
				file, err := config.Verifier.ExportReceipt(receipt)
				require.NoError(t, err)
				imported, err := verifier.ImportReceipt(file)
				require.NoError(t, err)
				if receipt != cancel || version == chain.ProtocolV5 {
					require.Equal(t, receipt.Result, imported.Result)
				}
			}
			require.Len(t, client.DecryptEntries(lookup, payerFirm, nil), 1)
		})
	}
}

func TestHoldItsRepeatAndItsCancelNeedNoRead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		c, readCount := newReadCountingClient(t, network, 0)
		hold := client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour)
		for _, operation := range []client.Operation{hold, hold, c.BuildCancel(hold)} {
			receipt, err := c.Submit(t.Context(), operation)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeHoldOpened, receipt.Result.Outcome)
		}
		require.Zero(t, readCount.Load())
	})
}

// commitRejectedHold returns a hold that has opened and was rejected. It then activates protocol 5, and keeps
// network committing.
func commitRejectedHold(t *testing.T, network *apitest.Network) client.Operation {
	hold := client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 10, "EUR", time.Hour)
	reject, err := client.NewReject(hold)
	require.NoError(t, err)
	require.True(t, network.CommitBlock(network.SignBatch(0, hold)).Results[0].IsApplied())
	require.True(t, network.CommitBlock(network.SignBatch(1, reject)).Results[0].IsApplied())
	activateProtocolV5(t, network)
	network.CommitContinuously(2 * time.Millisecond)
	return hold
}

// newReadCountingClient returns a client of the member at memberIndex, and its number of reads of operations and
// blocks.
func newReadCountingClient(t *testing.T, network *apitest.Network, memberIndex int) (*client.Client, *atomic.Int32) {
	var readCount atomic.Int32
	config := network.GetClientConfig(memberIndex)
	config.DialContext = apitest.DialContext
	config.Endpoints = []string{startProxy(t, network.Validators[0], func(method string) http.Handler {
		if method == "GetPaymentState" || method == "GetOperationStatus" || method == "GetBlock" {
			readCount.Add(1)
		}
		return nil
	})}
	return apitest.NewClient(t, config), &readCount
}

// The remaining tests cancel operations of protocol 4, whose kind the ledger has not recorded.

func TestCancelOfAPrunedHoldHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{
			ProtocolVersion: chain.ProtocolV4, Store: blocklog.Options{SegmentBytes: 1},
		})
		hold := commitRejectedHold(t, network)
		var height uint64
		for range 5 { // A validator keeps its last four blocks in memory.
			height = network.CommitBlock().Header.Height
		}
		for _, validator := range network.Validators {
			require.NoError(t, validator.Store.Prune(height))
		}
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
		require.ErrorAs(t, err, new(*client.PendingError))
		require.ErrorIs(t, err, client.ErrPruned)
	})
}

func TestCancelFindsAHoldThatLookupsDeny(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		hold := commitRejectedHold(t, network)
		denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
		c := newClientOf(t, network, startProxy(t, network.Validators[0], denyLookups))
		receipt, err := c.Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeHoldOpened, receipt.Result.Outcome)
	})
}

func TestCancelFindsItsOriginalAfterAPrunedLookupWhileAValidatorDoesNotAnswer(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		cancels := commitTransfersAndBuildCancels(t, network, 1)
		denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
		config := network.GetClientConfig(0)
		config.DialContext = apitest.DialContext
		config.DisableFallback = true
		config.Endpoints = []string{
			startProxy(t, network.Validators[0], denyLookups),
			startProxy(t, network.Validators[1], func(method string) http.Handler {
				if method != "GetOperationStatus" {
					return nil
				}
				return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
			}),
		}
		requireAllSettled(t, apitest.NewClient(t, config), cancels)
	})
}

// commitTransfersAndBuildCancels returns the cancels of count settled transfers. It then activates protocol 5, and
// keeps network committing.
func commitTransfersAndBuildCancels(t *testing.T, network *apitest.Network, count int) (cancels []client.Operation) {
	for range count {
		transfer := client.NewTransfer(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR")
		network.CommitBlock(network.SignBatch(0, transfer))
		cancel := client.Operation{Kind: client.KindCancel, ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs}
		cancels = append(cancels, cancel)
	}
	activateProtocolV5(t, network)
	network.CommitContinuously(20 * time.Millisecond)
	return cancels
}

func TestCancelsLookUpTheirOriginalsInOneRoundTrip(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const cancelCount = 128
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		cancels := commitTransfersAndBuildCancels(t, network, cancelCount)
		var lookupCount atomic.Int32
		barrier, releaseBarrier := context.WithCancel(t.Context())
		defer releaseBarrier()
		c := newClientOf(t, network, startProxy(t, network.Validators[0], func(method string) http.Handler {
			if method == "GetOperationStatus" {
				if lookupCount.Add(1) == cancelCount {
					releaseBarrier()
				}
				<-barrier.Done()
			}
			return nil
		}))
		requireAllSettled(t, c, cancels)
	})
}

func TestCancelsBoundTheirConcurrentBlockReads(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]struct {
		roundTrip                            time.Duration
		maxRunningCount, maxRequestsPerBlock int
	}{
		"near validator": {100 * time.Millisecond, 16, 1},
		// A read that has received nothing for 200 ms may be repeated on the spare connection.
		"distant validator": {300 * time.Millisecond, 32, 2},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
			cancels := commitTransfersAndBuildCancels(t, network, 64)
			denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
			var mutex sync.Mutex
			requestCounts := map[uint64]int{} // By height.
			var runningCount, maxRunningCount int
			proxy := newValidatorProxy(t, network.Validators[0])
			countRequest := func(height uint64, runningChange int) {
				mutex.Lock()
				defer mutex.Unlock()
				requestCounts[height] += max(runningChange, 0)
				runningCount += runningChange
				maxRunningCount = max(maxRunningCount, runningCount)
			}
			countBlockReads := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				var query apiv1.GetBlockRequest
				body, err := io.ReadAll(request.Body)
				if err != nil || !assert.NoError(t, proto.Unmarshal(body, &query)) {
					return
				}
				if !query.GetHeaderOnly() { // Height checks read headers.
					countRequest(query.GetHeight(), 1)
					select {
					case <-time.After(limits.roundTrip):
					case <-request.Context().Done():
					}
					countRequest(query.GetHeight(), -1)
				}
				request.Body = io.NopCloser(bytes.NewReader(body))
				proxy.ServeHTTP(w, request)
			})
			requireAllSettled(t, newClientOf(t, network, startProxy(t, network.Validators[0], func(method string) http.Handler {
				if method == "GetBlock" {
					return countBlockReads
				}
				return denyLookups(method)
			})), cancels)
			mutex.Lock()
			defer mutex.Unlock()
			require.Len(t, requestCounts, len(cancels))
			require.GreaterOrEqual(t, maxRunningCount, 16)
			require.LessOrEqual(t, maxRunningCount, limits.maxRunningCount)
			require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(requestCounts))), limits.maxRequestsPerBlock)
		})
	}
}

// requireAllSettled submits operations concurrently.
func requireAllSettled(t *testing.T, c *client.Client, operations []client.Operation) {
	var results []<-chan submissionResult
	for _, operation := range operations {
		results = append(results, startSubmission(t, c, operation))
	}
	for _, result := range results {
		requireSettled(t, result)
	}
}
