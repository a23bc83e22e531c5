package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func TestAnswerToAnUnopenedHoldNeedsNoRead(t *testing.T) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
	var readCount atomic.Int32
	config := p.network.GetClientConfig(1)
	config.DialContext = nil
	config.Endpoints = []string{startProxy(t, p.network.Validators[0], func(method string) http.Handler {
		if method == "GetPaymentState" {
			readCount.Add(1)
		}
		return nil
	})}
	hold := p.openHold("opened", time.Hour)
	hold.ID = "never-opened"
	accept, err := client.NewAccept(hold)
	require.NoError(t, err)
	receipt, err := apitest.NewClient(t, config).Submit(t.Context(), accept)
	require.NoError(t, err)
	require.Equal(t, client.ReasonHoldNotOpen, receipt.Result.Reason)
	require.Zero(t, readCount.Load())
}

func TestRetryOfAnEarlyAnswerIsNotFinalOnceItsHoldHasPaid(t *testing.T) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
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
