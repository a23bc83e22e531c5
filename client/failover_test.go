package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestFailoverAndReturnToThePreferredValidator(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*apitest.Validator) }{
		"stopped": {(*apitest.Validator).Stop, (*apitest.Validator).Start},
		"not ready": {
			func(v *apitest.Validator) { v.IsNotReady.Store(true) },
			func(v *apitest.Validator) { v.IsNotReady.Store(false) },
		},
		"cut off": {
			func(v *apitest.Validator) { v.IsCutOff.Store(true) },
			func(v *apitest.Validator) { v.IsCutOff.Store(false) },
		},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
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
			// The batch goes to the standby that answers first.
			require.Positive(t, network.Validators[1].SubmitCount.Load()+network.Validators[2].SubmitCount.Load())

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

func TestClientSubmitsThroughANeighbourWhileItsValidatorIsSlow(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		c, own := apitest.NewClient(t, network.GetClientConfig(0)), network.Validators[0]
		for _, isSlow := range []bool{false, true, false} {
			own.IsSlow.Store(isSlow)
			apitest.WaitUntil(t, func() bool {
				submitCount := own.SubmitCount.Load()
				requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
				return (own.SubmitCount.Load() == submitCount) == isSlow
			})
		}
	})
}

func TestABatchThatCommittedBeforeFailoverIsAnsweredWithoutANewBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		result := startSubmission(t, apitest.NewClient(t, network.GetClientConfig(0)), apitest.NewTransfer(0, 1))
		waitForPendingBatches(t, network, 1)
		network.Validators[0].IsCutOff.Store(true)
		block := network.CommitBlock()
		network.Validators[0].Stop()
		require.Equal(t, client.Position{Height: block.Header.Height}, requireSettled(t, result).GetPosition())
	})
}

func TestSubmissionsSurviveTheRestartOfEveryValidator(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestAFullMempoolIsRetried(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.Endpoints = config.Endpoints[:1]
		c, validator := apitest.NewClient(t, config), network.Validators[0]
		validator.IsFull.Store(true)
		result := startSubmission(t, c, apitest.NewTransfer(0, 1))
		apitest.WaitUntil(t, func() bool { return validator.SubmitCount.Load() > 1 })
		validator.IsFull.Store(false)
		requireSettled(t, result)
		requireDebited(t, c, 1)
	})
}

func TestAnExpiredBatchIsSignedAgainWithTheSameOperation(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestReadsNeverComeFromALowerHeight(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestTheBlockStreamHasNoGapsAcrossFailover(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 1<<40)))
		network.CommitContinuously(blockInterval)
		errFinished, expectedHeight := errors.New("finished"), uint64(1)
		err := apitest.NewClient(t, network.GetClientConfig(0)).
			StreamBlocks(t.Context(), 1, func(block *client.CommittedBlock) error {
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
	})
}

func TestWaitUntilReadySkipsValidatorsThatAreDown(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		network.Validators[0].Stop()
		network.Validators[1].IsNotReady.Store(true)
		c := apitest.NewClient(t, network.GetClientConfig(0))
		ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
		defer cancel()
		require.NoError(t, c.WaitUntilReady(ctx))
	})
}
