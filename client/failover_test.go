package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func TestFailoverAndReturnToThePreferredValidator(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*apitest.Validator) }{
		"stopped":   {(*apitest.Validator).Stop, (*apitest.Validator).Start},
		"not ready": {func(v *apitest.Validator) { v.IsNotReady.Store(true) }, func(v *apitest.Validator) { v.IsNotReady.Store(false) }},
		"cut off":   {func(v *apitest.Validator) { v.IsCutOff.Store(true) }, func(v *apitest.Validator) { v.IsCutOff.Store(false) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := apitest.Start(t, apitest.Options{})
			network.CommitContinuously(blockInterval)
			c, preferred := apitest.NewClient(t, network.GetClientConfig(0)), network.Validators[0]
			transferCount := int64(0)
			settleTransfer := func() {
				transferCount++
				requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
			}
			settleTransfer()
			fault.begin(preferred)
			settleTransfer()
			require.Positive(t, network.Validators[1].SubmitCount.Load())

			submitCount := preferred.SubmitCount.Load()
			for range 20 {
				settleTransfer()
			}
			require.Equal(t, submitCount, preferred.SubmitCount.Load(), "no transfer serves as a probe")
			fault.end(preferred)
			for deadline := time.Now().Add(apitest.Timeout); preferred.SubmitCount.Load() == submitCount; {
				require.True(t, time.Now().Before(deadline), "the client did not return")
				settleTransfer()
			}
			requireDebited(t, c, transferCount)
		})
	}
}

func TestABatchThatCommittedBeforeFailoverIsAnsweredWithoutANewBlock(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	result := startSubmission(t, apitest.NewClient(t, network.GetClientConfig(0)), apitest.NewTransfer(0, 1))
	waitForPendingBatches(t, network, 1)
	network.Validators[0].IsCutOff.Store(true)
	block := network.CommitBlock()
	network.Validators[0].Stop()
	require.Equal(t, client.Position{Height: block.Header.Height}, requireSettled(t, result).GetPosition())
}

func TestSubmissionsSurviveTheRestartOfEveryValidator(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	c := apitest.NewClient(t, network.GetClientConfig(0))
	results := []<-chan submissionResult{startSubmission(t, c, apitest.NewTransfer(0, 1))}
	waitForPendingBatches(t, network, 1)
	for _, validator := range network.Validators {
		validator.Stop()
	}
	results = append(results, startSubmission(t, c, apitest.NewTransfer(0, 2)))
	network.CommitContinuously(blockInterval)
	network.Validators[2].Start()
	for _, result := range results {
		requireSettled(t, result)
	}
	requireDebited(t, c, 3)
}

func TestAFullMempoolIsRetriedWithOneBatchAtATime(t *testing.T) {
	t.Parallel()
	const batchCount = 100
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(blockInterval)
	config := network.GetClientConfig(0)
	config.MaxBatchOperations, config.Endpoints = 1, config.Endpoints[:1]
	c, validator := apitest.NewClient(t, config), network.Validators[0]
	validator.IsFull.Store(true)
	var results []<-chan submissionResult
	for range batchCount {
		results = append(results, startSubmission(t, c, apitest.NewTransfer(0, 1)))
	}
	require.Never(t, func() bool { return validator.SubmitCount.Load() > 2*batchCount }, 500*time.Millisecond, 10*time.Millisecond)
	validator.IsFull.Store(false)
	for _, result := range results {
		requireSettled(t, result)
	}
	requireDebited(t, c, batchCount)
}

func TestAStalledNetworkReceivesEachBatchAtMostTwice(t *testing.T) {
	t.Parallel()
	const batchCount = 100
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	config.MaxBatchOperations = 1
	c := apitest.NewClient(t, config)
	results := []<-chan submissionResult{startSubmission(t, c, apitest.NewTransfer(0, 1))}
	waitForPendingBatches(t, network, 1)
	network.CommitBlock()
	requireSettled(t, results[0]) // Sets the latency estimate.
	for range batchCount {
		results = append(results, startSubmission(t, c, apitest.NewTransfer(0, 1)))
	}
	third := network.Validators[2]
	apitest.WaitUntil(t, func() bool { return third.SubmitCount.Load() > 0 })
	require.Never(t, func() bool { return third.SubmitCount.Load() > 1 }, 200*time.Millisecond, 10*time.Millisecond)
	network.CommitContinuously(blockInterval)
	for _, result := range results[1:] {
		requireSettled(t, result)
	}
	requireDebited(t, c, batchCount+1)
}

func TestAnExpiredBatchIsSignedAgainWithTheSameOperation(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	config.BatchLifetime = time.Second
	c, transfer := apitest.NewClient(t, config), apitest.NewTransfer(0, 1)
	result := startSubmission(t, c, transfer)
	waitForPendingBatches(t, network, 1)
	network.ClockOffsetMs.Store(1500)
	require.Empty(t, network.CommitBlock().Batches)
	network.ClockOffsetMs.Store(0)
	network.CommitContinuously(blockInterval)
	require.Equal(t, transfer, requireSettled(t, result).Operation)
	requireDebited(t, c, 1)
}

func TestReadsNeverComeFromALowerHeight(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	c := apitest.NewClient(t, network.GetClientConfig(0))
	network.Validators[1].IsCutOff.Store(true)
	block := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 6)))
	requireDebited(t, c, 6)
	require.Equal(t, block.Header.Height, c.GetVerifiedHeight())
	network.Validators[0].Stop()
	requireDebited(t, c, 6)
	latest, err := c.GetCommit(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, block.Header.Height, latest.Header.Height)
}

func TestTheBlockStreamHasNoGapsAcrossFailover(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 1<<40)))
	network.CommitContinuously(blockInterval)
	errFinished, expectedHeight := errors.New("finished"), uint64(1)
	err := apitest.NewClient(t, network.GetClientConfig(0)).StreamBlocks(t.Context(), 1, func(block *client.CommittedBlock) error {
		require.Equal(t, expectedHeight, block.Header.Height)
		switch expectedHeight++; block.Header.Height {
		case 2:
			require.Equal(t, client.OutcomeRejected, block.Results[1].Outcome)
		case 10:
			network.Validators[0].Stop()
		case 300:
			return errFinished
		}
		return nil
	})
	require.ErrorIs(t, err, errFinished)
}

func TestWaitUntilReadySkipsValidatorsThatAreDown(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(blockInterval)
	network.Validators[0].Stop()
	network.Validators[1].IsNotReady.Store(true)
	c := apitest.NewClient(t, network.GetClientConfig(0))
	ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
	defer cancel()
	require.NoError(t, c.WaitUntilReady(ctx))
}

func TestABacklogLeavesGraduallyAfterAStall(t *testing.T) {
	t.Parallel()
	const backlogCount, restartOperations = 3000, 256
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	config.MaxBatchOperations = 1
	c := apitest.NewClient(t, config)
	first := startSubmission(t, c, apitest.NewTransfer(0, 1))
	apitest.WaitUntil(t, func() bool { return network.Validators[2].SubmitCount.Load() > 0 })
	var results []<-chan submissionResult
	for range backlogCount {
		results = append(results, startSubmission(t, c, apitest.NewTransfer(0, 1)))
	}
	network.CommitBlock()
	requireSettled(t, first)
	waitForPendingBatches(t, network, restartOperations)
	require.Never(t, func() bool { return network.GetPendingCount() > 2*restartOperations }, 200*time.Millisecond, 10*time.Millisecond)
	network.CommitContinuously(blockInterval)
	for _, result := range results {
		requireSettled(t, result)
	}
	requireDebited(t, c, backlogCount+1)
}

func TestRetriesAfterATimeoutLeaveGradually(t *testing.T) {
	t.Parallel()
	const retryCount, restartOperations = 3000, 256
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	config.MaxBatchOperations, config.Timeout = 1, time.Second // Below the first silence timeout.
	c := apitest.NewClient(t, config)
	require.ErrorAs(t, (<-startSubmission(t, c, apitest.NewTransfer(0, 1))).err, new(*client.PendingError))
	var last <-chan submissionResult
	for range retryCount {
		last = startSubmission(t, c, apitest.NewTransfer(0, 1))
	}
	waitForPendingBatches(t, network, 2)
	require.Never(t, func() bool { return len(last) == 0 && network.GetPendingCount() > 2*restartOperations }, 200*time.Millisecond, 10*time.Millisecond)
}

// Behind a standing queue every batch leaves just before its timeout, so only late results can open the window.
func TestResultsAfterTheTimeoutEndAStall(t *testing.T) {
	t.Parallel()
	const batchCount = 50
	network := apitest.Start(t, apitest.Options{})
	config := network.GetClientConfig(0)
	config.MaxBatchOperations, config.Timeout = 1, time.Second
	c := apitest.NewClient(t, config)
	// Two silence timeouts leave one batch outstanding at a time, on the third validator.
	third := network.Validators[2]
	for third.SubmitCount.Load() == 0 {
		require.ErrorAs(t, (<-startSubmission(t, c, apitest.NewTransfer(0, 1))).err, new(*client.PendingError))
	}
	height := network.CommitBlock().Header.Height
	apitest.WaitUntil(t, func() bool { return c.GetVerifiedHeight() >= height })
	for range batchCount {
		startSubmission(t, c, apitest.NewTransfer(0, 1))
	}
	waitForPendingBatches(t, network, batchCount)
}
