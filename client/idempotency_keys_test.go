package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func buildKeyedTransfer(key string) client.Operation {
	transfer := client.NewTransfer(debitAccount, apitest.NewTransfer(0, 1).Credit, 1, "EUR")
	transfer.Keys[0] = key
	return transfer
}

func buildKeyedCancel(original client.Operation) client.Operation {
	return client.Operation{
		Kind: client.KindCancel, ID: original.ID, CreatedAtMs: original.CreatedAtMs, Keys: original.Keys,
	}
}

func submitForResult(t *testing.T, c *client.Client, operation client.Operation) client.Result {
	t.Helper()
	receipt, err := c.Submit(t.Context(), operation)
	require.NoError(t, err)
	return receipt.Result
}

func TestIdempotencyKeyPaysOnceUnderAnyID(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		c := apitest.NewClient(t, network.GetClientConfig(0))
		paid := buildKeyedTransfer("order-17")
		paid.Memo = "rent"
		require.Equal(t, client.Result{Outcome: client.OutcomeSettled}, submitForResult(t, c, paid))
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, paid).Outcome)
		duplicate := submitForResult(t, c, buildKeyedTransfer("order-17"))
		require.Equal(t, client.OutcomeDuplicate, duplicate.Outcome)
		require.Equal(t, client.OutcomeSettled, duplicate.OriginalOutcome)
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, buildKeyedCancel(paid)).Outcome)

		cancel := buildKeyedCancel(buildKeyedTransfer("order-18"))
		require.Equal(t, client.OutcomeCancelled, submitForResult(t, c, cancel).Outcome)
		require.Equal(t, client.OutcomeCancelled, submitForResult(t, c, buildKeyedTransfer("order-18")).OriginalOutcome)
	})
}

func TestHoldWithAKeyIsNeverReportedAsSettled(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		payer := apitest.NewClient(t, network.GetClientConfig(0))
		payee := apitest.NewClient(t, network.GetClientConfig(1))
		hold := client.NewHold(debitAccount, apitest.NewTransfer(0, 1).Credit, 1, "EUR", time.Hour)
		hold.Keys[0] = "order-17"
		require.Equal(t, client.OutcomeHoldOpened, submitForResult(t, payer, hold).Outcome)

		opened, err := payee.GetPayment(t.Context(), payerFirm, hold.ID)
		require.NoError(t, err)
		reject, err := client.NewReject(opened)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, submitForResult(t, payee, reject).Outcome)

		require.Equal(t, client.OutcomeHoldOpened, submitForResult(t, payer, hold).Outcome)
		require.Equal(t, client.OutcomeHoldOpened, submitForResult(t, payer, buildKeyedCancel(hold)).Outcome)
		state, err := payer.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: hold.ID})
		require.NoError(t, err)
		require.Equal(t, client.HoldRejected, state.Status)
	})
}

func TestKeyNeedsAHistoryOnceTheChainForgets(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		advanceToPresent(network)
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.AcceptsIncompleteHistory = false
		transfer := buildKeyedTransfer("order-17")
		_, err := apitest.NewClient(t, config).Submit(t.Context(), transfer)
		require.ErrorIs(t, err, client.ErrNoIDHistory)

		genesisTimeMs := network.Genesis.Time.UnixMilli()
		usedAtMs := map[string]int64{"order-16": genesisTimeMs}
		config.IDHistory = func(key client.LookupKey) (int64, error) { return usedAtMs[key.ID], nil }
		c := apitest.NewClient(t, config)
		_, err = c.Submit(t.Context(), buildKeyedTransfer("order-16"))
		require.ErrorIs(t, err, client.ErrForgottenID)

		unchecked := transfer
		unchecked.CheckedThroughMs = genesisTimeMs
		_, err = c.Submit(t.Context(), unchecked)
		var refused *client.RefusedCopyError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, client.ReasonHistoryNotChecked, refused.Receipt.Result.Reason)
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, transfer).Outcome)
	})
}
