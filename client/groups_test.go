package client_test

import (
	"bytes"
	"crypto"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// newForeignGroup returns a group for payerFirm to submit, in which payeeFirm pays.
func newForeignGroup(t *testing.T) client.Operation {
	leg := client.NewTransfer(ledgertest.GetAccountName(1, 4), ledgertest.GetAccountName(0, 4), 1, "EUR")
	group, err := client.NewGroup(time.Hour, leg)
	require.NoError(t, err)
	return group
}

func TestGroupOfAnotherFirmIsNotTheStatusOfAnOwnOperation(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV3, chain.ProtocolV4} {
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) {
			p := startHoldParties(t, version)
			group, err := p.payee.Approve(payerFirm, newForeignGroup(t))
			require.NoError(t, err)
			p.settle(p.payer, group)
			config := p.network.GetClientConfig(1)
			config.Timeout = 300 * time.Millisecond
			party := apitest.NewClient(t, config)
			key := client.LookupKey{Signer: payeeFirm, ID: group.ID, CreatedAtMs: group.CreatedAtMs - 1}
			_, err = party.GetOperationStatus(t.Context(), key)
			require.Error(t, err)
			_, err = party.GetPaymentState(t.Context(), key)
			require.Error(t, err)

			receipt, err := p.payee.Cancel(t.Context(), group.ID, group.CreatedAtMs)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
		})
	}
}

func TestCancelInConflictWithAGroupHasCancelledTheOwnID(t *testing.T) {
	p := startHoldParties(t, chain.ProtocolV4)
	group, err := p.payee.Approve(payerFirm, newForeignGroup(t))
	require.NoError(t, err)
	p.settle(p.payer, group)
	receipt, err := p.payee.Cancel(t.Context(), group.ID, group.CreatedAtMs-1)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeConflict, receipt.Result.Outcome)
	state, err := p.payee.GetPaymentState(t.Context(), client.LookupKey{Signer: payeeFirm, ID: group.ID})
	require.NoError(t, err)
	require.Equal(t, client.PaymentCancelled, state.Status)
}

// scheduleGroup returns a group for payerFirm to submit after lead, in which payeeFirm pays or only receives.
func (p holdParties) scheduleGroup(lead time.Duration, isPayer bool) client.Operation {
	group, err := client.NewGroup(time.Hour,
		client.NewTransfer(ledgertest.GetAccountName(0, 4), ledgertest.GetAccountName(1, 4), 1, "EUR"))
	require.NoError(p.t, err)
	if isPayer {
		group = newForeignGroup(p.t)
	}
	group.CreatedAtMs += lead.Milliseconds()
	group.ExpiresAtMs += lead.Milliseconds()
	if isPayer {
		group, err = p.payee.Approve(payerFirm, group)
		require.NoError(p.t, err)
	}
	return group
}

func TestPayeesCancelStopsAGroupThatIsDatedAhead(t *testing.T) {
	p := startHoldParties(t, chain.ProtocolV4)
	group := p.scheduleGroup(time.Hour, false)
	receipt, err := p.payee.Cancel(t.Context(), group.ID, group.CreatedAtMs)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
	p.passTime(time.Hour)
	batch, err := chain.SignBatch(p.network.ChainID, payerFirm, ledgertest.GetPaymentKey(payerFirm), group.ExpiresAtMs,
		[]chain.Operation{group})
	require.NoError(t, err)
	require.Equal(t, client.ReasonWithdrawn, p.network.CommitBlock(batch).Results[0].Reason)
}

// delayingSigner calls beforeSigning before it signs a batch.
type delayingSigner struct {
	crypto.Signer
	beforeSigning func()
}

func (s delayingSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if bytes.HasPrefix(message, []byte("wickerline/")) {
		s.beforeSigning()
	}
	return s.Signer.Sign(random, message, options)
}

func TestDelayedCancelReportsAGroupThatWasDatedAhead(t *testing.T) {
	const lead = 10 * time.Second
	p := startHoldParties(t, chain.ProtocolV4)
	group := p.scheduleGroup(lead, true)
	config := p.network.GetClientConfig(1)
	config.KeySigner = delayingSigner{credential.ConvertKey(config.Key), sync.OnceFunc(func() {
		p.passTime(lead)
		p.network.CommitBlock(p.network.SignBatch(0, group))
	})}
	config.Key = nil
	party := apitest.NewClient(t, config)
	receipt, err := party.Cancel(t.Context(), group.ID, group.CreatedAtMs)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
}

func TestApproveRefusesAGroupThatACancelWouldNotCover(t *testing.T) {
	p := startHoldParties(t, chain.ProtocolV4)
	group := newForeignGroup(t)
	leadMs := chain.GetDefaultParameters().IDRetentionMs + time.Hour.Milliseconds()
	group.CreatedAtMs += leadMs
	group.ExpiresAtMs += leadMs
	_, err := p.payee.Approve(payerFirm, group)
	require.ErrorContains(t, err, "approve it later")
}
