package client_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestReceiptOfAReleasedHoldDoesNotSaySettled(t *testing.T) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
	rejected := p.openHold("rejected", time.Hour)
	accepted := p.openHold("accepted", time.Hour)
	expired := p.openHold("expired", time.Minute)
	open := p.openHold("open", time.Hour)
	p.answer(client.NewReject(rejected))
	p.answer(client.NewAccept(accepted))
	p.passTime(2 * time.Minute)
	for hold, expected := range map[client.Operation]client.Outcome{
		rejected: client.OutcomeReleased, expired: client.OutcomeReleased,
		accepted: client.OutcomeSettled, open: client.OutcomeSettled,
	} {
		retry, err := p.payer.Submit(t.Context(), hold)
		require.NoError(t, err)
		lookup, err := p.payer.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: hold.ID})
		require.NoError(t, err)
		cancel, err := p.payer.Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
		require.NoError(t, err)
		verifier, err := client.NewVerifier(p.network.Genesis)
		require.NoError(t, err)
		for _, receipt := range []*client.Receipt{retry, lookup, cancel} {
			require.Equal(t, expected, receipt.Result.Outcome, "%s %s", receipt.Operation.Kind, hold.ID)
			file, err := verifier.ExportReceipt(receipt)
			require.NoError(t, err)
			imported, err := verifier.ImportReceipt(file)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeSettled, imported.Result.Outcome)
		}
		require.Len(t, client.DecryptEntries(retry, payerFirm, nil), 1)
	}
}

func TestRetryOfAHoldWhoseEndIsNotRecordedHasAnUnknownOutcome(t *testing.T) {
	p := startHoldParties(t, chain.ProtocolV2)
	hold := p.openHold("expired", time.Minute)
	p.passTime(2 * time.Minute)
	_, err := p.payer.Submit(t.Context(), hold)
	var unknown *client.HoldStateError
	require.ErrorAs(t, err, &unknown)
	require.Equal(t, hold.ID, unknown.Receipt.Operation.ID)
}

func TestQuickRetryOfARejectedHoldByANewClientDoesNotSaySettled(t *testing.T) {
	t.Parallel()
	// The block time is ahead in the second case, so that the opening seems to follow the retry.
	for _, clockOffset := range []time.Duration{0, 4 * time.Second} {
		network := apitest.Start(t, apitest.Options{})
		network.ClockOffsetMs.Store(clockOffset.Milliseconds())
		hold := commitRejectedHold(t, network)
		receipt, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), hold)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeReleased, receipt.Result.Outcome, clockOffset)
	}
}

// commitRejectedHold returns a hold that has opened and was rejected, and then keeps network committing.
func commitRejectedHold(t *testing.T, network *apitest.Network) client.Operation {
	hold := client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 10, "EUR", time.Hour)
	reject, err := client.NewReject(hold)
	require.NoError(t, err)
	require.True(t, network.CommitBlock(network.SignBatch(0, hold)).Results[0].IsApplied())
	require.True(t, network.CommitBlock(network.SignBatch(1, reject)).Results[0].IsApplied())
	network.CommitContinuously(2 * time.Millisecond)
	return hold
}

func TestNewHoldAboveTheConfirmedHeightNeedsNoStateRead(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(20 * time.Millisecond)
	c, readCount := newStateReadCountingClient(t, network, 0, func(method string) {
		if method == "GetFreshnessProof" {
			time.Sleep(500 * time.Millisecond) // The height check takes longer than a commit.
		}
	})
	var results []<-chan submissionResult
	for range 20 {
		hold := client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour)
		results = append(results, startSubmission(t, c, hold))
	}
	for _, result := range results {
		requireSettled(t, result)
	}
	require.Zero(t, readCount.Load())
}

func TestHoldThatWaitsForItsStartHeightDelaysNoTransferAndEndsAtClose(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(20 * time.Millisecond)
	c, _ := newStateReadCountingClient(t, network, 0, func(method string) {
		if method == "GetFreshnessProof" {
			<-t.Context().Done()
		}
	})
	debit, credit := payerFirm+"/account-0", payeeFirm+"/account-0"
	holdResult := startSubmission(t, c, client.NewHold(debit, credit, 1, "EUR", time.Hour))
	requireSettled(t, startSubmission(t, c, client.NewTransfer(debit, credit, 1, "EUR")))
	require.Empty(t, holdResult)
	c.Close()
	require.ErrorAs(t, (<-holdResult).err, new(*client.PendingError))
}

// newStateReadCountingClient returns a client of the member at memberIndex, and its number of GetPaymentState calls.
// onRequest runs before each request is forwarded.
func newStateReadCountingClient(
	t *testing.T, network *apitest.Network, memberIndex int, onRequest func(method string),
) (*client.Client, *atomic.Int32) {
	var readCount atomic.Int32
	config := network.GetClientConfig(memberIndex)
	config.DialContext = nil
	config.Timeout = 4 * time.Minute
	config.Endpoints = []string{startProxy(t, network.Validators[0], func(method string) http.Handler {
		if method == "GetPaymentState" {
			readCount.Add(1)
		}
		onRequest(method)
		return nil
	})}
	return apitest.NewClient(t, config), &readCount
}

func TestReadsOfHoldStatesShareAHeightCheck(t *testing.T) {
	t.Parallel()
	const holdCount = 480
	network := apitest.Start(t, apitest.Options{})
	var holds []client.Operation
	for range holdCount {
		holds = append(holds, client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour))
	}
	for batch := range slices.Chunk(holds, 20) {
		network.CommitBlock(network.SignBatch(0, batch...))
	}
	network.CommitContinuously(200 * time.Millisecond)
	var checkCount atomic.Int32
	c := newClientOf(t, network, startProxy(t, network.Validators[0], func(method string) http.Handler {
		if method == "GetFreshnessProof" {
			checkCount.Add(1)
			time.Sleep(time.Second) // The round trip to a distant witness.
		}
		return nil
	}))
	requireAllSettled(t, c, holds) // Each retry needs a read.
	require.Less(t, int(checkCount.Load()), holdCount/20)
}

func TestRetryOfARejectedHoldWithASlowClockAndAnOutageDoesNotSaySettled(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.ClockOffsetMs.Store(13_000)
	hold := commitRejectedHold(t, network)
	// After the outage the opening is no longer in the client's future. Its receipt precedes every later header.
	outageEnd := time.Now().Add(9 * time.Second)
	c := newClientOf(t, network, startProxy(t, network.Validators[0], func(method string) http.Handler {
		time.Sleep(time.Until(outageEnd))
		if method != "SubmitStream" {
			time.Sleep(time.Until(outageEnd.Add(2 * time.Second)))
		}
		return nil
	}))
	receipt, err := c.Submit(t.Context(), hold)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeReleased, receipt.Result.Outcome)
}

func TestCancelOfAPrunedHoldHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{Store: store.Options{SegmentBytes: 1}})
	hold := commitRejectedHold(t, network)
	var height uint64
	for range 5 { // A validator keeps its last four blocks in memory.
		height = network.CommitBlock().Header.Height
	}
	for _, validator := range network.Validators {
		require.NoError(t, validator.Store.Prune(height))
	}
	_, err := apitest.NewClient(t, network.GetClientConfig(0)).Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
	var unknown *client.HoldStateError
	require.ErrorAs(t, err, &unknown)
	require.ErrorIs(t, err, client.ErrPruned)
	require.Equal(t, client.KindCancel, unknown.Receipt.Operation.Kind)
}

func TestCancelFindsAReleasedHoldThatLookupsDeny(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	hold := commitRejectedHold(t, network)
	denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
	c := newClientOf(t, network, startProxy(t, network.Validators[0], denyLookups))
	receipt, err := c.Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeReleased, receipt.Result.Outcome)
}

func TestCancelFindsItsOriginalAfterAPrunedLookupWhileAValidatorDoesNotAnswer(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	cancels := commitTransfersAndBuildCancels(network, 1)
	denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
	config := network.GetClientConfig(0)
	config.DialContext = nil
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
}

// commitTransfersAndBuildCancels returns the cancels of count settled transfers, and then keeps network committing.
func commitTransfersAndBuildCancels(network *apitest.Network, count int) (cancels []client.Operation) {
	for range count {
		transfer := client.NewTransfer(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR")
		network.CommitBlock(network.SignBatch(0, transfer))
		cancel := client.Operation{Kind: client.KindCancel, ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs}
		cancels = append(cancels, cancel)
	}
	network.CommitContinuously(20 * time.Millisecond)
	return cancels
}

func TestCancelsLookUpTheirOriginalsInOneRoundTrip(t *testing.T) {
	t.Parallel()
	const cancelCount = 128
	network := apitest.Start(t, apitest.Options{})
	cancels := commitTransfersAndBuildCancels(network, cancelCount)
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
}

func TestCancelsBoundTheirConcurrentBlockReads(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	cancels := commitTransfersAndBuildCancels(network, 64)
	denyLookups := overrideMethods(denyingServer{state: apiv1.State_STATE_PRUNED}, "GetOperationStatus")
	var readCount atomic.Int32
	var isLimitExceeded atomic.Bool
	config := network.GetClientConfig(0)
	config.DialContext = nil
	config.DisableFallback = true // A hedged read would release its slot while the proxy still counts it.
	config.Endpoints = []string{startProxy(t, network.Validators[0], func(method string) http.Handler {
		if method == "GetFreshnessProof" {
			if readCount.Add(1) > 20 { // 16 blocks, and the headers that height checks read.
				isLimitExceeded.Store(true)
			}
			time.Sleep(300 * time.Millisecond) // The round trip to a distant validator.
			readCount.Add(-1)
		}
		return denyLookups(method)
	})}
	requireAllSettled(t, apitest.NewClient(t, config), cancels)
	require.False(t, isLimitExceeded.Load())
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
