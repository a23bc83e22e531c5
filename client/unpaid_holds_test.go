package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func TestAnswerToAnUnopenedHoldNeedsNoRead(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(20 * time.Millisecond)
	// An answer is sent concurrently with its height check, so the proxy fixes their order.
	heightConfirmed := make(chan struct{})
	c, readCount := newStateReadCountingClient(t, network, 1, func(method string) {
		if method == "SubmitStream" {
			<-heightConfirmed
		}
	})
	accept, err := client.NewAccept(client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 1, "EUR", time.Hour))
	require.NoError(t, err)
	results := startSubmission(t, c, accept)
	client.WaitForStartHeights(c)
	close(heightConfirmed)
	result := <-results
	require.NoError(t, result.err)
	require.Equal(t, client.ReasonHoldNotOpen, result.receipt.Result.Reason)
	require.Zero(t, readCount.Load())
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
