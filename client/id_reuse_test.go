package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const dayDuration = 24 * time.Hour

func commitActions(t *testing.T, network *apitest.Network, actions ...governance.Action) *chain.CommittedBlock {
	timeMs := time.Now().UnixMilli() + network.ClockOffsetMs.Load()
	change, err := ledgertest.BuildGovernance(network.ChainID, client.GenerateID(timeMs), timeMs, 4, nil, actions...)
	require.NoError(t, err)
	block := network.CommitBlock(network.SignBatch(0, change))
	require.Equal(t, client.OutcomeSettled, block.Results[0].Outcome)
	return block
}

func commitRetention(t *testing.T, network *apitest.Network, retention time.Duration) *chain.CommittedBlock {
	return commitActions(t, network, governance.Action{
		Kind: governance.SetParameter, Name: governance.ParameterIDRetentionMs, Value: uint64(retention.Milliseconds()),
	})
}

// commitPastTransfer commits a transfer with id at the network's present block time.
func commitPastTransfer(network *apitest.Network, id string, amount int64) client.Operation {
	transfer := apitest.NewTransfer(0, amount)
	transfer.CreatedAtMs += network.ClockOffsetMs.Load()
	transfer.ID = id
	network.CommitBlock(network.SignBatch(0, transfer))
	return transfer
}

func advanceToPresent(network *apitest.Network) {
	network.ClockOffsetMs.Store(0)
	network.CommitBlock()
	network.CommitBlock()
}

func newClientWithHistory(t *testing.T, network *apitest.Network, history client.IDHistory) *client.Client {
	config := network.GetClientConfig(0)
	config.AcceptsIncompleteHistory = false
	config.IDHistory = history
	return apitest.NewClient(t, config)
}

func TestGeneratedIDIsBoundToItsCreationTime(t *testing.T) {
	t.Parallel()
	countChosen := func(id string, createdAtMs int64) int {
		operation := client.Operation{Kind: client.KindTransfer, ID: id, CreatedAtMs: createdAtMs}
		return len(client.ListChosenIDs("firm-000", "firm-000", &operation))
	}
	const createdAtMs = 1_800_000_000_000
	for _, id := range []string{client.GenerateID(createdAtMs), "0b7e5c1a-93d4-4f26-8a51-6c2efa84fca4"} {
		require.Equal(t, 0, countChosen(id, createdAtMs))
		require.True(t, client.IsGeneratedID(id, createdAtMs))
		require.False(t, client.IsGeneratedID(id, createdAtMs+1))
	}
	require.Equal(t, 1, countChosen("0b7e5c1a-93d4-4f26-8a51-6c2efa84fca4", createdAtMs+1))
	require.Equal(t, 1, countChosen("d81289d466d877f8f90b43ebe47d8241", createdAtMs), "a digest that looks like a UUID")
}

func TestForgottenIDIsNeitherPaidAgainNorCancelled(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		original := commitPastTransfer(network, "invoice-17", 5)
		advanceToPresent(network)
		network.CommitContinuously(10 * time.Millisecond)
		withoutHistory := newClientWithHistory(t, network, nil)
		withHistory := newClientWithHistory(t, network, func(key client.LookupKey) (int64, error) {
			return map[string]int64{original.ID: original.CreatedAtMs}[key.ID], nil
		})

		repeat := original
		repeat.CreatedAtMs = time.Now().UnixMilli()
		group, err := client.NewGroup(time.Hour, repeat)
		require.NoError(t, err)
		cancel := client.Operation{Kind: client.KindCancel, ID: repeat.ID, CreatedAtMs: repeat.CreatedAtMs}
		for _, operation := range []client.Operation{repeat, group, cancel} {
			_, err := withHistory.Submit(t.Context(), operation)
			require.ErrorIs(t, err, client.ErrForgottenID, operation.Kind)
			_, err = withoutHistory.Submit(t.Context(), operation)
			require.ErrorIs(t, err, client.ErrNoIDHistory, operation.Kind)
		}
		_, err = withHistory.Approve("firm-001", group)
		require.ErrorIs(t, err, client.ErrForgottenID)

		repeat.ID = "invoice-18"
		requireSettled(t, startSubmission(t, withHistory, repeat))
		requireSettled(t, startSubmission(t, withoutHistory, apitest.NewTransfer(0, 1)))
	})
}

func TestNewClientLearnsAShortenedRetentionBeforeItSendsAChosenID(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: dayDuration})
		repeat := commitPastTransfer(network, "invoice-17", 5)
		advanceToPresent(network)
		network.CommitContinuously(10 * time.Millisecond)
		repeat.CreatedAtMs = time.Now().UnixMilli()
		receipt, err := newClientWithHistory(t, network, nil).Submit(t.Context(), repeat)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeConflict, receipt.Result.Outcome)

		commitRetention(t, network, time.Hour)
		_, err = newClientWithHistory(t, network, nil).Submit(t.Context(), repeat)
		require.ErrorIs(t, err, client.ErrNoIDHistory)
		group, err := client.NewGroup(time.Hour, repeat)
		require.NoError(t, err)
		_, err = newClientWithHistory(t, network, nil).Approve(payeeFirm, group)
		require.ErrorIs(t, err, client.ErrNoIDHistory)
	})
}

// repeatAfterShortening returns the result of a repeat that has passed the check of a client, which does not see a
// vote for a retention of one hour. Both delays count from that vote.
func repeatAfterShortening(t *testing.T, version uint32, creationDelay, executionDelay time.Duration) client.Result {
	network := apitest.Start(t, apitest.Options{Age: dayDuration, ProtocolVersion: version})
	repeat := commitPastTransfer(network, "invoice-17", 5)
	advanceToPresent(network)
	repeat.CreatedAtMs = time.Now().Add(creationDelay).UnixMilli()
	config := network.GetClientConfig(0)
	_, err := apitest.NewClient(t, config).FetchLatestEpoch(t.Context())
	require.NoError(t, err)
	deadline := time.Now().Add(dayDuration)
	keys := client.ListChosenIDs(config.Signer, config.Signer, &repeat)
	require.Len(t, keys, 1)
	require.NoError(t, config.Verifier.CheckIDReuse(keys, deadline, nil))
	batch, err := chain.SignBatch(network.ChainID, config.Signer, config.Key, deadline.UnixMilli(),
		[]client.Operation{repeat})
	require.NoError(t, err)

	commitRetention(t, network, 2*time.Hour)
	commitRetention(t, network, time.Hour)
	network.ClockOffsetMs.Store(executionDelay.Milliseconds())
	network.CommitBlock()
	return network.CommitBlock(batch).Results[0]
}

func TestRetentionThatIsShortenedAfterTheClientsCheckPaysNothingAgain(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, creationDelay := range []time.Duration{0, time.Minute} {
			for executionDelay, expected := range map[time.Duration]client.Outcome{
				time.Minute: client.OutcomeConflict, 50 * time.Minute: client.OutcomeConflict,
				70 * time.Minute: client.OutcomeRefused,
			} {
				require.Equal(t, expected, repeatAfterShortening(t, chain.ProtocolV4, creationDelay, executionDelay).Outcome)
			}
		}
	})
}

func TestHorizonStandsStillAfterTheRetentionIsLengthened(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		advanceToPresent(network)
		voteMs := commitRetention(t, network, 30*dayDuration).Header.TimeMs
		config := network.GetClientConfig(0)
		_, err := apitest.NewClient(t, config).FetchLatestEpoch(t.Context())
		require.NoError(t, err)
		dayMs := dayDuration.Milliseconds()
		require.Equal(t, voteMs-7*dayMs, config.Verifier.ComputeIDHorizonMs(voteMs+10*dayMs))
		require.Equal(t, voteMs-5*dayMs, config.Verifier.ComputeIDHorizonMs(voteMs+25*dayMs))
	})
}

// replayingServer answers every status request with one stored response.
type replayingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	status *apiv1.GetOperationStatusResponse
}

func (s *replayingServer) GetOperationStatus(
	context.Context, *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	return s.status, nil
}

func TestReceiptOfAForgottenUseDoesNotAnswerForALaterOne(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		key := client.LookupKey{Signer: "firm-000", ID: "rent"}
		key.CreatedAtMs = commitPastTransfer(network, "rent", 1<<40).CreatedAtMs
		rejection, err := apitest.NewClient(t, network.GetClientConfig(0)).GetOperationStatus(t.Context(), key)
		require.NoError(t, err)
		advanceToPresent(network)
		key.CreatedAtMs = commitPastTransfer(network, "rent", 5).CreatedAtMs

		server := &replayingServer{status: &apiv1.GetOperationStatusResponse{
			State: apiv1.State_STATE_COMMITTED, Receipt: codec.Encode(rejection),
		}}
		receipt, err := newClientOfFaultyValidator(t, network, server).GetOperationStatus(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)

		key.CreatedAtMs = 0
		receipt, err = newClientOfFaultyValidator(t, network, server).GetOperationStatus(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome, "without a creation time")
	})
}

func TestLedgerRefusesAForgottenIDOfAClientThatHasNotSeenAShortenedRetention(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: dayDuration})
		repeat := commitPastTransfer(network, "invoice-17", 5)
		advanceToPresent(network)
		repeat.CreatedAtMs = time.Now().UnixMilli()
		c := newClientWithHistory(t, network, nil)
		results := startSubmission(t, c, repeat)
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 1 })
		withheld := network.TakePendingBatches()
		commitRetention(t, network, time.Hour)
		network.CommitBlock(withheld...)
		var refused *client.RefusedCopyError
		require.ErrorAs(t, (<-results).err, &refused)
		require.Equal(t, client.ReasonHistoryNotChecked, refused.Receipt.Result.Reason)
	})
}

func TestGeneratedIDWithAnotherCreationTimeIsNotSent(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		transfer := apitest.NewTransfer(0, 1)
		transfer.CreatedAtMs--
		_, err := c.Submit(t.Context(), transfer)
		require.ErrorContains(t, err, "SetCreationTime")
		require.Zero(t, countSubmissions(network))
	})
}
