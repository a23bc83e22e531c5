package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestHistoryThatReturnsNoTimeInMillisecondsStopsThePayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, _ := startAliasNetwork(t)
		c := newClientWithHistory(t, network, func(client.LookupKey) (int64, error) { return time.Now().UnixMicro(), nil })
		_, err := c.Submit(t.Context(), buildChosenTransfer("invoice-17"))
		require.ErrorContains(t, err, "expected 0 or a time in milliseconds")
	})
}

func TestLegWithAChosenIDIsNotApprovedIfALaterUseCouldExpireBeforeIt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, _ := startAliasNetwork(t)
		c := newClientWithHistory(t, network, func(client.LookupKey) (int64, error) { return 0, nil })
		approveLeg := func(isChosen bool, lead, lifetime time.Duration) error {
			leg := apitest.NewTransfer(0, 1)
			leg.CreatedAtMs += lead.Milliseconds()
			if leg.ID = client.GenerateID(leg.CreatedAtMs); isChosen {
				leg.ID = "invoice-17"
			}
			group, err := client.NewGroup(lifetime, leg)
			require.NoError(t, err)
			_, err = c.Approve(payeeFirm, group)
			return err
		}
		require.ErrorContains(t, approveLeg(true, 8*dayDuration, time.Hour), "dated ahead")
		require.ErrorContains(t, approveLeg(true, dayDuration, 7*dayDuration), "dated ahead")
		require.NoError(t, approveLeg(true, dayDuration, dayDuration))
		require.NoError(t, approveLeg(true, 0, 20*dayDuration))
		require.NoError(t, approveLeg(false, 8*dayDuration, time.Hour))
	})
}

func TestWithdrawFindsOrStopsTheGroupUnderOtherEncryptionKeys(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, c := startAliasNetwork(t)
		legs := []client.Operation{apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 2)}
		createdAtMs := legs[1].CreatedAtMs
		ids := []string{client.GenerateID(createdAtMs), client.GenerateID(createdAtMs)}
		encryptGroup := func(encrypter *client.Client, index int) client.Operation {
			leg := legs[index]
			leg.Memo = "private"
			leg, err := encrypter.EncryptDetails(t.Context(), leg)
			require.NoError(t, err)
			group, err := chain.BuildGroup(ids[index], createdAtMs, createdAtMs+time.Hour.Milliseconds(),
				[]client.Operation{leg})
			require.NoError(t, err)
			return group
		}
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, encryptGroup(c, 0)).Outcome)
		delayed := encryptGroup(c, 1)

		key := chain.NewPrivateKey(chain.Hash{9})
		change, err := ledgertest.BuildGovernance(network.ChainID, client.GenerateID(createdAtMs), createdAtMs, 4,
			[]*chain.PrivateKey{key}, governance.Action{
				Kind: governance.SetEncryptionKey, Name: payeeFirm, Key: key.GetPublicKey(),
			})
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, change).Outcome)
		restarted := apitest.NewClient(t, network.GetClientConfig(0))
		require.NotEqual(t, delayed, encryptGroup(restarted, 1))
		for index, expected := range []client.Outcome{client.OutcomeSettled, client.OutcomeCancelled} {
			receipt, err := restarted.Withdraw(t.Context(), payerFirm, encryptGroup(restarted, index))
			require.NoError(t, err)
			require.Equal(t, expected, receipt.Result.Outcome)
		}
		require.Equal(t, client.OutcomeCancelled, submitForResult(t, c, delayed).Outcome)
	})
}
