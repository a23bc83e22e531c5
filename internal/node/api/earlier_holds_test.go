package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestCancelOfAReleasedHoldOfProtocolV4IsNotSummarizedAsSettled(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t,
			apitest.Options{ProtocolVersion: chain.ProtocolV4, Store: blocklog.Options{SegmentBytes: 1}})
		transfer := apitest.NewTransfer(0, 1)
		hold := client.NewHold(transfer.Debit, transfer.Credit, 1, transfer.Currency, time.Hour)
		network.CommitBlock(network.SignBatch(0, hold, transfer))
		reject, err := client.NewReject(hold)
		require.NoError(t, err)
		require.True(t, network.CommitBlock(network.SignBatch(1, reject)).Results[0].IsApplied())
		const activationHeight = 30
		actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: activationHeight}}
		for index := range network.Validators {
			actions = append(actions, governance.Action{
				Kind: governance.DeclareProtocol, Name: ledgertest.GetFirmName(index), Value: chain.ProtocolV5,
			})
		}
		network.CommitVote(t, nil, actions...)
		for network.CommitBlock().Header.Height <= activationHeight {
			continue
		}
		network.CommitContinuously(10 * time.Millisecond)
		service := apiv1.NewSettlementServiceClient(newHTTP2Client(t), "http://"+network.Validators[0].GetAddress())
		requireOutcomes := func(original client.Operation, expected ...string) {
			cancel := client.Operation{Kind: chain.KindCancel, ID: original.ID, CreatedAtMs: original.CreatedAtMs}
			response, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: codec.Encode(network.SignBatch(0, cancel))})
			require.NoError(t, err)
			summary := response.GetOperations()[0]
			require.Equal(t, expected, []string{summary.GetOutcome(), summary.GetOriginalOutcome()})
		}
		requireOutcomes(hold, "hold_opened", "hold_opened")
		requireOutcomes(transfer, "settled", "settled")
		for range 200 { // The feed keeps recent blocks.
			network.CommitBlock()
		}
		network.PruneWithHistory(activationHeight)
		requireOutcomes(hold, "duplicate", "")
	})
}
