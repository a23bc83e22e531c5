package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func TestAnswerToAnUnopenedHoldNeedsNoRead(t *testing.T) {
	t.Parallel()
	requireCallWithoutStateRead(t, 1, func(c *client.Client) {
		accept, err := client.NewAccept(client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour))
		require.NoError(t, err)
		receipt, err := c.Submit(t.Context(), accept)
		require.NoError(t, err)
		require.Equal(t, client.ReasonHoldNotOpen, receipt.Result.Reason)
	})
}

func TestRetryOfAnEarlyAnswerIsNotFinalOnceItsHoldHasPaid(t *testing.T) {
	checkRetryOfEarlyAnswer(t, 0)
}

func TestRetryOfAnEarlyAnswerWithASlowClockIsNotFinalOnceItsHoldHasPaid(t *testing.T) {
	checkRetryOfEarlyAnswer(t, 4*time.Second)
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

	p.settle(p.payer, hold)
	p.answer(client.NewAccept(hold))
	_, err = p.payee.Submit(t.Context(), early)
	require.ErrorAs(t, err, new(*client.HoldEndedError))
}

func TestAnswerToAHoldWhoseAcceptIsForgottenIsNotFinal(t *testing.T) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
	hold := p.openHold("accepted", time.Hour)
	p.answer(client.NewAccept(hold))
	p.passTime(time.Duration(chain.GetDefaultParameters().IDRetentionMs)*time.Millisecond + time.Hour)
	accept, err := client.NewAccept(hold)
	require.NoError(t, err)
	accept.CreatedAtMs += p.network.ClockOffsetMs.Load()
	_, err = p.payee.Submit(t.Context(), accept)
	require.ErrorAs(t, err, new(*client.HoldEndedError))
}
