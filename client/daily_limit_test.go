package client_test

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// setOwnRole has the first firm restrict its own payment key.
func setOwnRole(t *testing.T, network *devnet.Network, c *client.Client, role chain.KeyRole) {
	member := network.Members[0]
	change, err := governance.NewChange(network.ChainID, member.Name, time.Now().Add(time.Hour), governance.Action{
		Kind: governance.SetKeyRole, Name: member.Name, Key: member.PaymentKey.GetPublicKey(), Role: &role,
	})
	require.NoError(t, err)
	consensusKey, err := client.ReadKey(filepath.Join(member.Directory, home.ConsensusKeyPath))
	require.NoError(t, err)
	change.Sign(member.PaymentKey)
	change.Sign(consensusKey)
	operation := client.NewOperation(client.KindGovern)
	operation.Payload = change.EncodePayload()
	receipt, err := c.Submit(t.Context(), operation)
	require.NoError(t, err)
	require.True(t, receipt.Result.IsApplied(), receipt.Result.Reason)
}

func TestClientsAtSeveralValidatorsShareOneDailyLimit(t *testing.T) {
	t.Parallel()
	const amount, dailyAmount, dayMs = 10, 250, 24 * 3600 * 1000
	network := devnettest.Start(t, devnet.Options{})
	setOwnRole(t, network, devnettest.NewClient(t, network, 0),
		chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: dailyAmount}}})
	incoming, err := devnettest.NewClient(t, network, 1).Submit(t.Context(),
		client.NewTransfer("firm-001/EUR", "firm-000/EUR", 1000, "EUR"))
	require.NoError(t, err)
	buildOperations := func() []client.Operation {
		buildTransfer := func() client.Operation {
			return client.NewTransfer("firm-000/EUR", "firm-001/EUR", amount, "EUR")
		}
		group, err := client.NewGroup(time.Hour, buildTransfer())
		require.NoError(t, err)
		return []client.Operation{
			buildTransfer(), group, client.NewHold("firm-000/EUR", "firm-001/EUR", amount, "EUR", time.Hour),
		}
	}
	var mutex sync.Mutex
	var submissions sync.WaitGroup
	attemptedByDay, paidByDay := map[int64]int{}, map[int64]int{}
	for _, validator := range network.Validators {
		config := network.GetClientConfig(0)
		config.Endpoints = []string{validator.APIAddress}
		c := apitest.NewClient(t, config)
		refund, err := client.NewReturn(incoming.Operation, amount)
		require.NoError(t, err)
		for _, operation := range slices.Concat(buildOperations(), buildOperations(), buildOperations(),
			[]client.Operation{refund}) {
			submissions.Go(func() {
				receipt, err := c.Submit(t.Context(), operation)
				if refused, isRefused := errors.AsType[*client.RefusedCopyError](err); isRefused {
					receipt = refused.Receipt
				} else if !assert.NoError(t, err) {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				day := receipt.Commit.Header.TimeMs / dayMs
				attemptedByDay[day] += amount
				if receipt.Result.Outcome.IsSuccess() {
					paidByDay[day] += amount
				} else {
					assert.Equal(t, client.OutcomeRefused, receipt.Result.Outcome)
					assert.Equal(t, client.ReasonDailyLimitExceeded, receipt.Result.Reason)
				}
			})
		}
	}
	submissions.Wait()
	for day, attempted := range attemptedByDay {
		require.Equal(t, min(attempted, dailyAmount), paidByDay[day])
	}
}
