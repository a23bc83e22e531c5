package batches

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// countingVerifier counts the checks that it is given.
type countingVerifier struct {
	chain.Verifier
	checkCount int
}

func (v *countingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	v.checkCount += len(checks)
	return v.Verifier.VerifyEach(checks)
}

func TestRelayedForgeriesAreCheckedOnlyWithinTheSendersBudget(t *testing.T) {
	f := newFixture(t)
	verifier := &countingVerifier{Verifier: f.Env.Verifier}
	f.Env.Verifier = verifier
	for range 3 {
		f.relayBatches(wire.NewBatches(f.buildCancelBatches(t, 2000)))
	}
	require.Equal(t, verifyGroupSize, verifier.checkCount)
}

// The signature is checked before the quota, so only the sender's budget of wasted work bounds these checks.
func TestRelayedBatchesBeyondTheirQuotaAreCheckedOnlyWithinTheSendersBudget(t *testing.T) {
	const duration, step = 4 * time.Second, 100 * time.Millisecond
	f := newFixture(t)
	for _, batch := range f.buildCancelBatches(t, 2*countPayableCancels()) {
		if f.pool.isWithinQuota(batch) {
			require.NotNil(t, f.pool.addBatch(f.View, batch, true, false))
		}
	}
	pooledCount := f.countPooled()
	batches := make([]*chain.Batch, 2*maxPeerWork/batchWork)
	for index := range batches {
		batches[index] = f.signCancel(t, fmt.Sprint(index))
	}
	verifier := &countingVerifier{Verifier: acceptingVerifier{}}
	f.Env.Verifier = verifier
	for range duration / step {
		f.View.Now += step
		for range 10 {
			require.Empty(t, f.relayBatches(wire.NewBatches(batches)))
		}
	}
	require.Equal(t, pooledCount, f.countPooled())
	checkTime := time.Duration(verifier.checkCount) * estimateWork(batches[0].Encoded)
	require.Greater(t, checkTime, duration/8)
	require.Less(t, checkTime, (duration+wasteBurst+step)/4)
}

func TestForgerCannotHideAnotherPeersCopyOfABatch(t *testing.T) {
	f := newFixture(t)
	valid := f.SignBatch(1, "valid")
	forged := wire.NewBatches(append(f.buildCancelBatches(t, verifyGroupSize), valid))
	f.receiver.HandleBatches(f.View, f.pool.peers.ListPeers()[0], forged, nil)
	f.receiveBatches(valid.Encoded)
	require.NotNil(t, f.pool.mempool.Get(valid.ID))
}

// countDecodes makes the fixture count the batches that it decodes.
func (f *fixture) countDecodes() *int {
	decodeCount := new(int)
	f.Env.DecodeBatch = func(encoded []byte) (*chain.Batch, error) {
		*decodeCount++
		return chain.DecodeBatchCopy(encoded)
	}
	return decodeCount
}

func TestThreadDecodesNoMoreThanASmallBundleEvenIfABlockWaits(t *testing.T) {
	f := newFixture(t)
	decodeCount := f.countDecodes()
	var batches []*chain.Batch
	for index := range 100 {
		batches = append(batches, f.SignBatch(1, fmt.Sprint(index)))
	}
	assembly := f.pool.OpenAssembly()
	assembly.SetManifest(&chain.Manifest{BatchIDs: chain.ListBatchIDs(batches)})
	f.receiver.HandleBatches(f.View, f.sender, wire.NewBatches(batches[:4]), new(wire.Relayed))
	require.Len(t, f.receiver.Advance(f.View).Requests, 1)
	f.receiver.HandleBatches(f.View, f.sender, wire.NewBatches(batches), new(wire.Relayed))
	require.Empty(t, f.receiver.Advance(f.View))
	require.Equal(t, 4, *decodeCount)

	f.RunJobs()
	received := f.receiver.Advance(f.View)
	require.True(t, received.IsAwaited)
	require.Equal(t, chain.ListBatchIDs(batches), chain.ListBatchIDs(received.Requests[0].Batches))
	require.Equal(t, len(batches), *decodeCount)
	require.NotNil(t, assembly.BuildBlock())
}

// buildUselessMessage returns batchCount copies of a batch that has a valid signature and has expired.
func (f *fixture) buildUselessMessage(batchCount int) *wire.Batches {
	expired := f.SignBatch(1, "expired")
	f.View.TimeMs = expired.DeadlineMs + 1
	return wire.NewBatches(slices.Repeat([]*chain.Batch{expired}, batchCount))
}

func TestFloodOfUselessBatchesTakesBoundedTimeAndMemoryAndDelaysNoOtherPeer(t *testing.T) {
	const duration, step = 10 * time.Second, 100 * time.Millisecond
	f := newFixture(t)
	decodeCount := f.countDecodes()
	flooder, message := f.pool.peers.ListPeers()[0], f.buildUselessMessage(20_000)
	for index := range duration / step {
		f.View.Now += step
		f.receiver.HandleBatches(f.View, flooder, message, new(wire.Relayed))
		require.Less(t, f.receiver.heldBytes, maxQueueBytes+message.CountBytes())
		honest := f.SignBatch(2, fmt.Sprint(int(index)))
		require.Len(t, f.relayBatches(wire.NewBatches([]*chain.Batch{honest})), 1)
		for f.receiver.IsDue(f.View.Now) {
			f.receiver.Advance(f.View)
			f.RunJobs()
		}
	}
	wastedWork := time.Duration(*decodeCount) * estimateWork(message.Encoded[0])
	require.Less(t, wastedWork, (duration+wasteBurst+step)/wasteShareDivisor)
}

func TestQueuedBatchCountsWithItsWholeFrame(t *testing.T) {
	const frameBytes = 1 << 20
	f := newFixture(t)
	message := f.buildUselessMessage(1)
	for range 100 {
		f.receiver.BeginFrame(frameBytes)
		f.receiver.HandleBatches(f.View, f.sender, message, nil)
	}
	require.Equal(t, maxQueueBytes/frameBytes, f.receiver.queuedCount)
	f.receiveBatches()
	require.Zero(t, f.receiver.heldBytes)
}

func TestWorkOfABatchCountsItsOperationsInEitherVersion(t *testing.T) {
	template := newFixture(t).SignBatch(1, "transfer")
	key := ledgertest.GetPaymentKey(template.Signer)
	operations := slices.Repeat([]chain.Operation{template.Operations[0].GetContent()}, chain.MaxBatchOperations)
	plain, err := chain.SignBatch(template.ChainID, template.Signer, key, template.DeadlineMs, operations)
	require.NoError(t, err)
	compact, err := chain.SignBatchV2(
		template.ChainID, template.Signer, key, template.DeadlineMs, chain.BatchNonce{}, operations)
	require.NoError(t, err)
	for _, batch := range []*chain.Batch{plain, compact} {
		require.Equal(t, len(operations), chain.PeekOperationCount(batch.Encoded))
		require.Greater(t, estimateWork(batch.Encoded), maxInlineWork)
		require.Zero(t, chain.PeekOperationCount(batch.Encoded[:10]))
	}
}

func TestRequestsOfOnePeerWithOneHeaderAreJoined(t *testing.T) {
	f := newFixture(t)
	for index, path := range []uint8{0, 0, 1} {
		message := wire.NewBatches([]*chain.Batch{f.SignBatch(1, fmt.Sprint(index))})
		f.receiver.HandleBatches(f.View, f.sender, message, &wire.Relayed{Path: path})
	}
	requests := f.receiver.Advance(f.View).Requests
	require.Len(t, requests, 2)
	require.Len(t, requests[0].Batches, 2)
	require.Len(t, requests[1].Batches, 1)
}

func TestSecondJobStartsForOverdueBatchesAndKeepsTheirOrder(t *testing.T) {
	f := newFixture(t)
	var jobs []func() func(component.View)
	f.Env.RunAsync = func(job func() func(component.View)) { jobs = append(jobs, job) }
	var batches []*chain.Batch
	for index, expectedCounts := range [][2]int{{1, 1}, {1, 2}, {2, 2}} {
		for number := range verifyBatchCount {
			batches = append(batches, f.SignBatch(1, fmt.Sprint(index, "-", number)))
		}
		f.receiver.HandleBatches(f.View, f.sender, wire.NewBatches(batches[index*verifyBatchCount:]), new(wire.Relayed))
		for _, expectedCount := range expectedCounts {
			f.receiver.Advance(f.View)
			require.Len(t, jobs, expectedCount)
			f.View.Now += extraJobDelay
		}
	}
	jobs[1]()(f.View)
	require.Zero(t, f.countPooled())
	jobs[0]()(f.View)
	jobs[2]()(f.View)
	require.Equal(t, chain.ListBatchIDs(batches), chain.ListBatchIDs(f.receiver.Advance(f.View).Requests[0].Batches))
}
