package batches

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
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
	f.receiver.SelectRelayable(f.View, f.sender, wire.NewBatches(f.buildCancelBatches(t, 2000)))
	require.Equal(t, verifyBatchCount, verifier.checkCount)
}

func TestRelayedBatchesAreCheckedOnlyWhileThePoolWouldTakeThem(t *testing.T) {
	f := newFixture(t)
	verifier := &countingVerifier{Verifier: f.Env.Verifier}
	f.Env.Verifier = verifier
	for _, batch := range f.buildCancelBatches(t, countPayableCancels()*3/2-10) {
		require.NoError(t, f.pool.addBatch(f.View, batch, true, false))
	}
	var batches []*chain.Batch
	for index := range 4 * verifyBatchCount {
		batches = append(batches, f.signCancel(t, fmt.Sprint(index)))
	}
	relayable, _ := f.receiver.SelectRelayable(f.View, f.sender, wire.NewBatches(batches))
	require.NotEmpty(t, relayable)
	require.Equal(t, verifyBatchCount, verifier.checkCount)
}

func TestOneFrameCausesBoundedDecodingOfBatches(t *testing.T) {
	f := newFixture(t)
	decodeCount := 0
	f.Env.DecodeBatch = func(encoded []byte) (*chain.Batch, error) {
		decodeCount++
		return chain.DecodeBatchCopy(encoded)
	}
	message := wire.NewBatches(f.buildCancelBatches(t, 1000))
	for range 10 {
		f.receiver.SelectRelayable(f.View, f.sender, message)
		f.receiver.HandleBatches(f.View, f.sender, message)
	}
	f.receiver.Advance(f.View)
	f.RunJobs()
	require.Equal(t, maxFrameBatches, decodeCount)
}

func TestPeerThatWastesDecodingPaysForItOnTheThread(t *testing.T) {
	f := newFixture(t)
	message := wire.NewBatches(slices.Repeat([]*chain.Batch{f.SignBatch(1, "expired")}, maxFrameBatches))
	f.View.TimeMs = 1 << 60
	for sentBytes := 0; sentBytes <= wastedBytesPerSecond; sentBytes += message.CountBytes() {
		f.View.Now++
		f.receiver.HandleBatches(f.View, f.sender, message)
		require.NotEmpty(t, f.receiver.undecoded)
		f.receiver.Advance(f.View)
		f.RunJobs()
	}
	f.View.Now++
	f.receiver.HandleBatches(f.View, f.sender, message)
	require.Empty(t, f.receiver.undecoded)
}
