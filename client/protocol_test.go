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

// activateProtocolV5 returns after the first block of protocol 5.
// scheduleProtocolV5 returns the height of the activation, and the hash of the present epoch.
func scheduleProtocolV5(t *testing.T, network *apitest.Network) (height uint64, epochHash chain.Hash) {
	height = network.CommitBlock().Header.Height + 20
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: height}}
	for index := range 4 {
		actions = append(actions, governance.Action{
			Kind: governance.DeclareProtocol, Name: ledgertest.GetFirmName(index), Value: chain.ProtocolV5,
		})
	}
	return height, commitActions(t, network, actions...).Header.EpochHash
}

func activateProtocolV5(t *testing.T, network *apitest.Network) {
	for height, firstEpochHash := scheduleProtocolV5(t, network); ; {
		if header := network.CommitBlock().Header; header.Height > height && header.EpochHash != firstEpochHash &&
			header.EpochHash == header.NextEpochHash {
			return
		}
	}
}

func TestPaymentWaitsForAProtocolThatGovernanceAlreadyShows(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		_, epochHash := scheduleProtocolV5(t, network)
		for network.CommitBlock().Header.NextEpochHash == epochHash {
			continue
		}
		submission := startSubmission(t, apitest.NewClient(t, network.GetClientConfig(0)), apitest.NewTransfer(0, 1))
		network.CommitContinuously(2 * time.Second)
		requireSettled(t, submission)
	})
}

func TestClientSendsNoPaymentBeforeProtocolV5(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for version := uint32(chain.ProtocolV1); version < chain.ProtocolV5; version++ {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: version})
			c := apitest.NewClient(t, network.GetClientConfig(0))
			transfer := apitest.NewTransfer(0, 1)
			for _, operation := range []client.Operation{transfer, c.BuildCancel(transfer)} {
				_, err := c.Submit(t.Context(), operation)
				require.ErrorIs(t, err, client.ErrProtocolTooOld)
			}
			require.Zero(t, countSubmissions(network))
		}
	})
}

func TestRunningClientFollowsTheActivationOfProtocolV5(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		_, err := c.Withdraw(t.Context(), payerFirm, newForeignGroup(t))
		require.ErrorIs(t, err, client.ErrProtocolTooOld)

		activateProtocolV5(t, network)
		network.CommitContinuously(blockInterval)
		receipt := requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
		block, err := c.GetBlock(t.Context(), receipt.Commit.Header.Height)
		require.NoError(t, err)
		require.True(t, block.Batches[0].IsVersion2)
		receipt, err = apitest.NewClient(t, network.GetClientConfig(0)).Withdraw(t.Context(), payerFirm, newForeignGroup(t))
		require.NoError(t, err, "a new client knows only the genesis file")
		require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
	})
}
