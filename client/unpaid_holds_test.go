package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestAnswerToAnUnopenedHoldNeedsNoRead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(20 * time.Millisecond)
		c, readCount := newReadCountingClient(t, network, 1)
		accept, err := client.NewAccept(client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour))
		require.NoError(t, err)
		result := <-startSubmission(t, c, accept)
		require.NoError(t, result.err)
		require.Equal(t, client.ReasonHoldNotOpen, result.receipt.Result.Reason)
		require.Zero(t, readCount.Load())
	})
}

func TestRetryOfAnEarlyAnswerIsNotFinalOnceItsHoldHasPaid(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		checkRetryOfEarlyAnswer(t, 0)
	})
}

func TestRetryOfAnEarlyAnswerWithASlowClockIsNotFinalOnceItsHoldHasPaid(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		checkRetryOfEarlyAnswer(t, 4*time.Second)
	})
}

func checkRetryOfEarlyAnswer(t *testing.T, clockLag time.Duration) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
	p.network.ClockOffsetMs.Store(clockLag.Milliseconds())
	hold := p.openHold("opened", time.Hour)
	hold.ID = "opened-later"
	early, err := client.NewAccept(hold)
	require.NoError(t, err)
	receipt, err := p.payee.Submit(t.Context(), early)
	require.NoError(t, err)
	require.Equal(t, client.ReasonHoldNotOpen, receipt.Result.Reason)

	_, err = p.payee.Submit(t.Context(), early)
	require.ErrorAs(t, err, new(*client.HoldEndedError), "only the validators' word shows that it has not opened since")

	p.settle(p.payer, hold)
	p.answer(client.NewAccept(hold))
	_, err = p.payee.Submit(t.Context(), early)
	require.ErrorAs(t, err, new(*client.HoldEndedError))
}

func TestAnswerToAHoldWhoseAcceptIsForgottenIsNotFinal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		hold := p.openHold("accepted", time.Hour)
		p.answer(client.NewAccept(hold))
		p.passTime(time.Duration(chain.GetDefaultParameters().IDRetentionMs)*time.Millisecond + time.Hour)
		accept, err := client.NewAccept(hold)
		require.NoError(t, err)
		client.SetCreationTime(&accept, p.network.GetTime())
		_, err = p.payee.Submit(t.Context(), accept)
		require.ErrorAs(t, err, new(*client.HoldEndedError))
	})
}
