package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	blockInterval = 5 * time.Millisecond
	debitAccount  = "firm-000/account-0"
)

type submissionResult struct {
	receipt *client.Receipt
	err     error
}

func startSubmission(t *testing.T, c *client.Client, operation client.Operation) <-chan submissionResult {
	results := make(chan submissionResult, 1)
	require.NoError(
		t,
		c.SubmitAsync(
			operation,
			func(receipt *client.Receipt, err error) { results <- submissionResult{receipt, err} },
		),
	)
	return results
}

func requireSettled(t *testing.T, results <-chan submissionResult) *client.Receipt {
	t.Helper()
	result := <-results
	require.NoError(t, result.err)
	require.Equal(t, client.OutcomeSettled, result.receipt.Result.Outcome)
	return result.receipt
}

func requireDebited(t *testing.T, c *client.Client, expected int64) {
	t.Helper()
	account, _, err := c.GetAccount(t.Context(), debitAccount)
	require.NoError(t, err)
	require.Equal(t, expected, ledgertest.OpeningBalance-account.Balance)
}

func waitForPendingBatches(t *testing.T, network *apitest.Network, count int) {
	t.Helper()
	apitest.WaitUntil(t, func() bool { return network.GetPendingCount() >= count })
}

func TestOperationsAreBatchedAndEachGetsItsOwnReceipt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.MinBatchGap = 200 * time.Millisecond
		c := apitest.NewClient(t, config)
		operations, results := make([]client.Operation, 3000), make([]<-chan submissionResult, 3000)
		for index := range operations {
			operations[index] = apitest.NewTransfer(0, 1)
			operations[index].Memo = strings.Repeat("m", index%chain.MaxMemoBytes) // Several batches reach the byte limit.
			results[index] = startSubmission(t, c, operations[index])
		}
		for index := range operations {
			receipt := requireSettled(t, results[index])
			expected, err := c.EncryptDetails(t.Context(), operations[index])
			require.NoError(t, err)
			require.Equal(t, expected, receipt.Operation)
			decrypted := receipt.Operation
			details, err := c.GetKeyring().Decrypt(receipt.Signer, &decrypted)
			require.NoError(t, err)
			if details != nil {
				decrypted.Memo, decrypted.EncryptedDetails = details.Memo, ""
			}
			require.Equal(t, operations[index], decrypted)
			require.NoError(t, config.Verifier.VerifyReceipt(receipt))
		}
		require.Less(t, network.Validators[0].SubmitCount.Load(), int64(len(operations)/10))
		requireDebited(t, c, 3000)
	})
}

func TestAnIdleClientSendsWithoutWaitingForTheBatchGap(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.MinBatchGap = time.Hour
		requireSettled(t, startSubmission(t, apitest.NewClient(t, config), apitest.NewTransfer(0, 1)))
	})
}

// describeRepeat returns the result with outcome that names the settled transfer at original.
func describeRepeat(outcome client.Outcome, original client.Position) client.Result {
	return client.Result{
		Outcome: outcome, Original: original, OriginalOutcome: client.OutcomeSettled, OriginalKind: client.KindTransfer,
	}
}

func TestTimeoutIsPendingAndRetriesNameTheOriginal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.Timeout = 50 * time.Millisecond
		transfer := apitest.NewTransfer(0, 70)
		_, err := apitest.NewClient(t, config).Submit(t.Context(), transfer)
		var pending *client.PendingError
		require.ErrorAs(t, err, &pending)
		require.ErrorContains(t, err, "outcome unknown")
		require.Equal(
			t,
			client.LookupKey{Signer: "firm-000", ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs},
			pending.Key,
		)

		c := apitest.NewClient(t, network.GetClientConfig(0))
		_, err = c.GetOperationStatus(t.Context(), pending.Key)
		require.ErrorAs(t, err, new(*client.PendingError))
		waitForPendingBatches(t, network, 1)
		for range 10 { // The block leaves the servers' memory.
			network.CommitBlock()
		}
		network.CommitContinuously(blockInterval)
		original, err := c.GetOperationStatus(t.Context(), pending.Key)
		require.NoError(t, err)
		for index := range network.Validators {
			config := network.GetClientConfig(0)
			config.Endpoints = config.Endpoints[index : index+1]
			retried := requireSettled(t, startSubmission(t, apitest.NewClient(t, config), transfer))
			require.Equal(t, describeRepeat(client.OutcomeSettled, original.GetPosition()), retried.Result)
			fetched, err := c.FetchOriginal(t.Context(), retried)
			require.NoError(t, err)
			require.Equal(t, original.Commit.Certificate.BlockHash, fetched.Commit.Certificate.BlockHash)
		}

		transfer.Amount++
		conflict, err := c.Submit(t.Context(), transfer)
		require.NoError(t, err)
		require.Equal(t, describeRepeat(client.OutcomeConflict, original.GetPosition()), conflict.Result)
		require.Equal(t, transfer, conflict.Operation)
		requireDebited(t, c, 70)
	})
}

func TestOneBatchMixesNewRetriedAndConflictingOperations(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		first, second, fresh := apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 2), apitest.NewTransfer(0, 4)
		height := network.CommitBlock(network.SignBatch(0, first, second)).Header.Height
		changed := first
		changed.Memo = "changed"
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.MinBatchGap, config.MaxBatchOperations = time.Hour, 5
		c := apitest.NewClient(t, config)
		requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 8))) // Starts the gap.
		var results []<-chan submissionResult
		for _, operation := range []client.Operation{first, second, fresh, fresh, changed} {
			results = append(results, startSubmission(t, c, operation))
		}
		require.Equal(t, client.Position{Height: height, Index: 0}, requireSettled(t, results[0]).GetPosition())
		require.Equal(t, client.Position{Height: height, Index: 1}, requireSettled(t, results[1]).GetPosition())
		require.Equal(t, requireSettled(t, results[2]).GetPosition(), requireSettled(t, results[3]).GetPosition())
		require.Equal(t, client.OutcomeConflict, (<-results[4]).receipt.Result.Outcome)
		requireDebited(t, c, 15)
	})
}

func TestEqualOperationsInFlightAreEachAnswered(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.MaxBatchOperations = 1
		c, transfer := apitest.NewClient(t, config), apitest.NewTransfer(0, 5)
		var results []<-chan submissionResult
		for range 20 {
			results = append(results, startSubmission(t, c, transfer))
		}
		network.CommitContinuously(blockInterval)
		expected := requireSettled(t, results[0]).GetPosition()
		for _, result := range results[1:] {
			require.Equal(t, expected, requireSettled(t, result).GetPosition())
		}
		requireDebited(t, c, 5)
	})
}

func TestCancelGivesTheDefiniteAnswer(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		c := apitest.NewClient(t, network.GetClientConfig(0))
		settled, unsent := apitest.NewTransfer(0, 3), apitest.NewTransfer(0, 5)
		position := requireSettled(t, startSubmission(t, c, settled)).GetPosition()
		receipt, err := c.Cancel(t.Context(), settled.ID, settled.CreatedAtMs)
		require.NoError(t, err)
		require.Equal(t, describeRepeat(client.OutcomeSettled, position), receipt.Result)
		receipt, err = c.Cancel(t.Context(), unsent.ID, unsent.CreatedAtMs)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
		receipt, err = c.Submit(t.Context(), unsent)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
		requireDebited(t, c, 3)
	})
}

func TestPrunedOperationsAreReportedAsPrunedAndRetriesStillProveThem(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		transfer := apitest.NewTransfer(0, 9)
		height := network.CommitBlock(network.SignBatch(0, transfer)).Header.Height
		for range 10 {
			network.CommitBlock()
		}
		for _, validator := range network.Validators {
			require.NoError(t, validator.Store.Prune(height+5))
		}
		network.CommitContinuously(blockInterval)
		c := apitest.NewClient(t, network.GetClientConfig(0))
		_, err := c.GetOperationStatus(t.Context(), client.LookupKey{Signer: "firm-000", ID: transfer.ID})
		require.ErrorIs(t, err, client.ErrPruned)
		_, err = c.GetOperationStatus(t.Context(), client.LookupKey{Signer: "firm-000", ID: "forgotten", CreatedAtMs: 1000})
		require.ErrorIs(t, err, client.ErrPruned)
		_, err = c.GetBlock(t.Context(), height)
		require.ErrorIs(t, err, client.ErrPruned)
		require.ErrorIs(
			t,
			c.StreamCommits(t.Context(), height, func(client.Commit) error { return errors.New("unexpected block") }),
			client.ErrPruned,
		)

		repeat := requireSettled(t, startSubmission(t, c, transfer))
		require.True(t, repeat.Result.IsRepeat())
		require.Equal(t, client.Position{Height: height}, repeat.GetPosition())
		requireDebited(t, c, 9)
	})
}

func TestAnOperationBeyondTheRetentionPeriodIsRefusedAndStaysPending(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		transfer := apitest.NewTransfer(0, 1)
		client.SetCreationTime(&transfer, time.UnixMilli(1000))
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), transfer)
		var refusedCopy *client.RefusedCopyError
		require.ErrorAs(t, err, &refusedCopy)
		require.Equal(t, chain.ReasonCreatedTooLongAgo, refusedCopy.Receipt.Result.Reason)
		require.ErrorAs(t, err, new(*client.PendingError))
	})
}

func TestRefusedAndSettledOperationsOfOneBlockGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.MaxBatchOperations, config.MinBatchGap = 2, time.Hour // After the first batch, only full ones leave.
		c, tooOld := apitest.NewClient(t, config), apitest.NewTransfer(0, 1)
		client.SetCreationTime(&tooOld, time.UnixMilli(1000))
		first, second := startSubmission(t, c, apitest.NewTransfer(0, 1)), startSubmission(t, c, apitest.NewTransfer(0, 1))
		refused := startSubmission(t, c, tooOld)
		waitForPendingBatches(t, network, 2)
		network.CommitBlock()
		requireSettled(t, first)
		requireSettled(t, second)
		require.ErrorAs(t, (<-refused).err, new(*client.RefusedCopyError))
	})
}

func TestAnUnknownKeyEndsInARefusal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.Key = chain.GeneratePrivateKey()
		_, err := apitest.NewClient(t, config).Submit(t.Context(), apitest.NewTransfer(0, 1))
		var refusal *client.RefusalError
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED, refusal.Code)
		require.False(t, refusal.Retryable)
	})
}

func TestThePendingQueueIsBoundedAndCloseReportsPending(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.MaxPending = 1
		c := apitest.NewClient(t, config)
		first := startSubmission(t, c, apitest.NewTransfer(0, 1))
		require.ErrorIs(t, c.SubmitAsync(apitest.NewTransfer(0, 1), nil), client.ErrQueueFull)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := c.Submit(cancelled, apitest.NewTransfer(0, 1))
		require.ErrorIs(t, err, client.ErrQueueFull)

		waitForPendingBatches(t, network, 1)
		network.CommitBlock()
		require.NoError(t, c.WaitForCapacity(t.Context()))
		requireSettled(t, first)
		second := startSubmission(t, c, apitest.NewTransfer(0, 1))
		c.Close()
		require.ErrorAs(t, (<-second).err, new(*client.PendingError))
		require.ErrorIs(t, c.SubmitAsync(apitest.NewTransfer(0, 1), nil), client.ErrClosed)
	})
}

func TestInvalidConfigurationsNameTheCause(t *testing.T) {
	t.Parallel()
	verifier, err := client.NewVerifier(ledgertest.NewGenesis(4, 0))
	require.NoError(t, err)
	for endpoint, expected := range map[string]string{
		"http://validator.invalid:7401": "requires https://",
		"validator.invalid:7401":        "requires TLS",
		"localhost":                     "must be HOST:PORT",
		"ftp://localhost:7401":          "must be HOST:PORT",
	} {
		_, err := client.New(client.Config{Verifier: verifier, Endpoints: []string{endpoint}})
		require.ErrorContains(t, err, expected)
	}
}
