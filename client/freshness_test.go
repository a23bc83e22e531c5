package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestNoReadOfANewClientComesFromACutOffValidatorThatClaimsToBeReady(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, transfer := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 6)
		network.Validators[0].IsCutOff.Store(true)
		height := network.CommitBlock(network.SignBatch(0, transfer)).Header.Height
		newClient := func() *client.Client { return apitest.NewClient(t, network.GetClientConfig(0)) }

		requireDebited(t, newClient(), 6)
		accounts, _, err := newClient().ListAccounts(t.Context(), "firm-000/", "", 0)
		require.NoError(t, err)
		require.Equal(
			t,
			[]client.Account{{Name: debitAccount, Currency: "EUR", Balance: ledgertest.OpeningBalance - 6}},
			accounts,
		)
		commit, err := newClient().GetCommit(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, height, commit.Header.Height)
		_, err = newClient().GetOperationStatus(t.Context(), client.LookupKey{Signer: "firm-000", ID: transfer.ID})
		require.NoError(t, err)
		errFinished := errors.New("finished")
		require.Equal(t, errFinished, newClient().StreamCommits(t.Context(), 0, func(first client.Commit) error {
			require.Equal(t, height, first.Header.Height)
			return errFinished
		}))
		complete, err := newClient().WaitForBlockTime(t.Context(), time.UnixMilli(commit.Header.TimeMs))
		require.NoError(t, err)
		require.Equal(t, height, complete.Header.Height)
	})
}

func TestStalledChainGivesReceiptsAndStatusButNoBalance(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		checkReadsInAStall(t, chain.ProtocolV4)
		checkReadsInAStall(t, chain.ProtocolV5)
	})
}

func checkReadsInAStall(t *testing.T, protocolVersion uint32) {
	network := apitest.Start(t, apitest.Options{Age: time.Minute, ProtocolVersion: protocolVersion})
	transfer := apitest.NewTransfer(0, 6)
	client.SetCreationTime(&transfer, time.Now().Add(-time.Minute))
	network.CommitBlock(network.SignBatch(0, transfer))
	network.HasNoQuorum.Store(true)
	config := network.GetClientConfig(0)
	ctx, cancel := context.WithCancel(t.Context())
	config.MaxBlockAge, config.OnRetry = 0, func(error) { cancel() }
	c := apitest.NewClient(t, config)
	_, _, err := c.GetAccount(ctx, debitAccount)
	require.ErrorIs(t, err, client.ErrStale)
	_, err = c.GetOperationStatus(t.Context(), client.LookupKey{Signer: "firm-000", ID: transfer.ID})
	require.NoError(t, err)
	status, err := c.GetNodeStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.GetReady())
}

func TestTransferSettlesWhileTheBlockTimeIsAhead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.ClockOffsetMs.Store(time.Hour.Milliseconds())
		network.CommitBlock()
		network.CommitContinuously(20 * time.Millisecond)
		receipt, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
	})
}

func TestChosenIDSettlesWhileTheBlockTimeIsAhead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.ClockOffsetMs.Store(time.Hour.Milliseconds())
		network.CommitBlock()
		network.CommitContinuously(20 * time.Millisecond)
		config := network.GetClientConfig(0)
		config.MaxBlockAge = 0
		config.AcceptsIncompleteHistory = false
		transfer := apitest.NewTransfer(0, 1)
		transfer.ID = "invoice-1"
		requireSettled(t, startSubmission(t, apitest.NewClient(t, config), transfer))
	})
}

// Expected: the transfer settles, as it does after a smaller lead. Its creation time is that of the local clock, which
// the ledger's horizon has passed.
func TestKnownIssueBlockTimeAheadByMoreThanTheIDRetentionRefusesNewTransfers(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.ClockOffsetMs.Store(2 * network.Genesis.Parameters.IDRetentionMs)
		network.CommitBlock()
		network.CommitContinuously(20 * time.Millisecond)
		transfer := client.NewTransfer(debitAccount, "firm-001/account-1", 1, "EUR")
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), transfer)
		require.ErrorContains(t, err, "created_too_long_ago")
	})
}

func TestAccountPagesAreFullInSpiteOfClosedAccounts(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		var operations []client.Operation
		for _, name := range []string{"firm-000/b", "firm-000/c", "firm-000/d", "firm-000/e", "firm-000/f"} {
			opening, closing := client.NewOperation(client.KindOpenAccount), client.NewOperation(client.KindCloseAccount)
			opening.Credit, opening.Currency, closing.Debit = name, "EUR", name
			if operations = append(operations, opening); name < "firm-000/d" {
				operations = append(operations, closing)
			}
		}
		network.CommitBlock(network.SignBatch(0, operations...))
		c := apitest.NewClient(t, network.GetClientConfig(0))
		accounts, _, err := c.ListAccounts(t.Context(), "firm-000/", debitAccount, 2)
		require.NoError(t, err)
		require.Equal(
			t,
			[]client.Account{{Name: "firm-000/d", Currency: "EUR"}, {Name: "firm-000/e", Currency: "EUR"}},
			accounts,
		)
		_, _, err = c.GetAccount(t.Context(), "firm-000/b")
		require.ErrorIs(t, err, client.ErrAccountNotFound)
	})
}

// damagedServer has a block log that it cannot read.
type damagedServer struct {
	apiv1.UnimplementedSettlementServiceHandler
}

func (damagedServer) StreamBlocks(
	context.Context, *apiv1.StreamBlocksRequest, *connect.ServerStream[apiv1.StreamBlocksResponse],
) error {
	return connect.NewError(connect.CodeInternal, errors.New("validator could not read the block log"))
}

func TestReadBlocksFailsOverAndEndsAtItsTimeoutIfNoValidatorCanReadABlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		for range 5 {
			network.CommitBlock()
		}
		config := getConfigWithEndpoints(network, startMockService(t, damagedServer{}))
		config.Timeout = 300 * time.Millisecond
		err := apitest.NewClient(t, config).ReadBlocks(t.Context(), 1, 5, func(*client.CommittedBlock) error { return nil })
		require.ErrorContains(t, err, "no validator has supplied block 1 within 300ms")

		var heights []uint64
		c := newClientOfFaultyValidator(t, network, damagedServer{})
		require.NoError(t, c.ReadBlocks(t.Context(), 2, 4, func(block *client.CommittedBlock) error {
			heights = append(heights, block.Header.Height)
			return nil
		}))
		require.Equal(t, []uint64{2, 3, 4}, heights)
	})
}

func TestStreamWithoutAnyValidatorReportsTheCause(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		for _, validator := range network.Validators {
			validator.Stop()
		}
		ctx, cancel := context.WithCancelCause(t.Context())
		config := network.GetClientConfig(0)
		config.OnRetry = cancel
		require.Error(t, apitest.NewClient(t, config).StreamCommits(ctx, 1, func(client.Commit) error { return nil }))
		require.ErrorContains(t, context.Cause(ctx), "connection refused")
	})
}

func TestSequenceOfBoundedReadsChecksTheLatestBlockOnlyWhenItsOwnIsTooOld(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const maxStaleness = 10 * time.Second
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(100 * time.Millisecond)
		c, blockReadCount := newReadCountingClient(t, network, 0)
		ctx := client.WithMaxStaleness(t.Context(), maxStaleness)
		readState := func() int32 {
			before := blockReadCount.Load()
			_, err := c.ListMembers(ctx)
			require.NoError(t, err)
			return blockReadCount.Load() - before
		}
		require.Positive(t, readState())
		require.Zero(t, readState())
		time.Sleep(maxStaleness + time.Second)
		require.Positive(t, readState())
	})
}
