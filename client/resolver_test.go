package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestAnswerToAHoldThatIsNotOpenIsFinalOnlyIfItNeverPaid(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.ProtocolV2)
		accepted := p.openHold("accepted", time.Hour)
		p.answer(client.NewAccept(accepted))
		accept, err := client.NewAccept(accepted)
		require.NoError(t, err)
		_, err = p.payee.Submit(t.Context(), accept)
		ended, hasEnded := errors.AsType[*client.HoldEndedError](err)
		require.True(t, hasEnded, err)
		require.Equal(t, client.HoldAccepted, ended.State.Status)
	})
}

func TestHoldIsRememberedFromItsEnd(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		retention := time.Duration(chain.GetDefaultParameters().IDRetentionMs) * time.Millisecond
		p := startHoldParties(t, chain.LatestProtocolVersion)
		p.openHold("expired", 2*time.Hour)
		p.passTime(2 * time.Hour)
		p.requireStatus(client.HoldExpired, "expired")
		p.passTime(retention - time.Hour)
		state, err := p.payer.GetPaymentState(t.Context(),
			client.LookupKey{Signer: payerFirm, ID: "expired", CreatedAtMs: time.Now().Add(retention).UnixMilli()})
		require.NoError(t, err)
		require.Equal(t, client.HoldExpired, state.Status)
	})
}

func TestRetryOfASettledGroupNeedsNoCurrentApproval(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		var groups [2]client.Operation
		for index := range groups {
			var err error
			groups[index], err = p.payee.Approve(payerFirm, newForeignGroup(t))
			require.NoError(t, err)
		}
		p.settle(p.payer, groups[0])
		key := chain.GeneratePrivateKey()
		change, err := ledgertest.BuildGovernance(p.network.ChainID, "replace-key", time.Now().UnixMilli(), 4,
			[]*chain.PrivateKey{key}, governance.Action{
				Kind: governance.SetPaymentKeys, Name: payeeFirm, PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			})
		require.NoError(t, err)
		require.True(t, p.network.CommitBlock(p.network.SignBatch(0, change)).Results[0].IsApplied())
		for range p.network.Genesis.PipelineDepth {
			p.network.CommitBlock()
		}
		c := apitest.NewClient(t, p.network.GetClientConfig(0))
		requireSettled(t, startSubmission(t, c, groups[0]))
		_, err = c.Submit(t.Context(), groups[1])
		require.ErrorIs(t, err, client.ErrKeyCannotSign)
	})
}

func TestLookupAfterAConflictEndsAtTheTimeoutOfItsSubmission(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const timeout, submissionDelay = 6 * time.Second, time.Second
		network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1)
		network.CommitBlock(network.SignBatch(0, transfer))
		transfer.Memo = "other content"
		remainingTimes := make(chan string, 1)
		config := network.GetClientConfig(0)
		config.Timeout = timeout
		config.PublicMemos = true
		config.DialContext = apitest.DialContext
		config.Endpoints = []string{startProxy(t, network.Validators[0], func(method string) http.Handler {
			if method != "GetOperationStatus" {
				return nil
			}
			return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				select {
				case remainingTimes <- request.Header.Get("Connect-Timeout-Ms"):
				default:
				}
				<-request.Context().Done()
			})
		})}
		results := startSubmission(t, apitest.NewClient(t, config), transfer)
		time.Sleep(submissionDelay)
		network.CommitContinuously(blockInterval)
		select {
		case text := <-remainingTimes:
			remaining, err := time.ParseDuration(text + "ms")
			require.NoError(t, err)
			require.LessOrEqual(t, remaining, timeout-submissionDelay)
		case result := <-results:
			require.FailNow(t, "the submission has ended without a lookup", result.err)
		}
	})
}
