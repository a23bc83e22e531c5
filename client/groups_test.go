package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// newForeignGroup returns a group for payerFirm to submit, in which payeeFirm pays.
func newForeignGroup(t *testing.T) client.Operation {
	leg := client.NewTransfer(ledgertest.GetAccountName(1, 4), ledgertest.GetAccountName(0, 4), 1, "EUR")
	group, err := client.NewGroup(time.Hour, leg)
	require.NoError(t, err)
	return group
}

func TestGroupOfAnotherFirmIsNotTheStatusOfAnOwnOperation(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{chain.ProtocolV3, chain.ProtocolV4, chain.ProtocolV5} {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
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
		})
	}
}

func TestCancelInConflictWithAGroupHasCancelledTheOwnID(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.ProtocolV4)
		group := newForeignGroup(t)
		group.ID = "trade-17"
		group, err := p.payee.Approve(payerFirm, group)
		require.NoError(t, err)
		p.settle(p.payer, group)
		cancel := client.Operation{Kind: client.KindCancel, ID: group.ID, CreatedAtMs: group.CreatedAtMs - 1}
		receipt := p.network.CommitBlock(p.network.SignBatch(1, cancel)).BuildReceipt(0)
		require.Equal(t, client.OutcomeConflict, receipt.Result.Outcome)
		state, err := p.payee.GetPaymentState(t.Context(), client.LookupKey{Signer: payeeFirm, ID: group.ID})
		require.NoError(t, err)
		require.Equal(t, client.PaymentCancelled, state.Status)
		require.Equal(t, client.Position{Height: receipt.Commit.Header.Height}, state.Receipt.GetPosition())
	})
}

// scheduleGroup returns a group for payerFirm to submit after lead, in which payeeFirm pays or only receives.
func (p holdParties) scheduleGroup(lead time.Duration, isPayer bool) client.Operation {
	group, err := client.NewGroup(time.Hour,
		client.NewTransfer(ledgertest.GetAccountName(0, 4), ledgertest.GetAccountName(1, 4), 1, "EUR"))
	require.NoError(p.t, err)
	if isPayer {
		group = newForeignGroup(p.t)
	}
	client.SetCreationTime(&group, time.Now().Add(lead))
	if isPayer {
		group, err = p.payee.Approve(payerFirm, group)
		require.NoError(p.t, err)
	}
	return group
}

func TestWithdrawStopsAGroupThatIsDatedAhead(t *testing.T) {
	t.Parallel()
	for _, isPayer := range []bool{false, true} {
		apitest.RunSubtest(t, fmt.Sprint("isPayer ", isPayer), func(t *testing.T) {
			const lead = 6 * dayDuration
			p := startHoldParties(t, chain.ProtocolV5)
			group := p.scheduleGroup(lead, isPayer)
			receipt, err := p.payee.Withdraw(t.Context(), payerFirm, group)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
			p.passTime(lead + time.Minute)
			batch, err := ledgertest.SignLatestBatch(p.network.ChainID, payerFirm, ledgertest.GetPaymentKey(payerFirm), group.ExpiresAtMs,
				[]chain.Operation{group})
			require.NoError(t, err)
			result := p.network.CommitBlock(batch).Results[0]
			require.Equal(t, client.ReasonWithdrawn, result.Reason)
		})
	}
}

func TestCancelAndWithdrawEachReportTheirOwnTarget(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.ProtocolV5)
		own := client.NewHold(payeeFirm+"/account-0", payerFirm+"/account-0", 10, "EUR", time.Hour)
		own.ID = "trade-17"
		p.settle(p.payee, own)
		var groups [2]client.Operation
		for index := range groups {
			group := newForeignGroup(t)
			group.ID = own.ID
			var err error
			groups[index], err = p.payee.Approve(payerFirm, group)
			require.NoError(t, err)
		}
		p.settle(p.payer, groups[0])

		cancel, err := p.payee.Cancel(t.Context(), own.ID, groups[0].CreatedAtMs)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeHoldOpened, cancel.Result.Outcome)
		paid, err := p.payee.Withdraw(t.Context(), payerFirm, groups[0])
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, paid.Result.Outcome)
		original, err := p.payee.FetchOriginal(t.Context(), paid)
		require.NoError(t, err)
		require.Equal(t, groups[0].GetContent(), original.Operation.GetContent())
		unpaid, err := p.payee.Withdraw(t.Context(), payerFirm, groups[1])
		require.NoError(t, err)
		require.Equal(t, client.OutcomeCancelled, unpaid.Result.Outcome)
	})
}
