package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// An SDK of release 0.4.0 reads a receipt only with STATE_COMMITTED.
func TestLookupOfALinkedIdentifierHasNoOutcome(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		linkKey, signer := chain.LinkKeyPrefix+strings.Repeat("a", 32), ledgertest.GetFirmName(0)
		link := chain.Operation{Kind: chain.KindCancel, ID: "linked", CreatedAtMs: time.Now().UnixMilli()}
		link.Keys[0] = linkKey
		require.Equal(t, chain.OutcomeCancelled, network.CommitBlock(network.SignBatch(0, link)).Results[0].Outcome)
		network.CommitContinuously(10 * time.Millisecond)
		service := apiv1.NewSettlementServiceClient(newHTTP2Client(t), "http://"+network.Validators[0].GetAddress())

		status, err := service.GetOperationStatus(t.Context(), &apiv1.GetOperationStatusRequest{Signer: signer, Id: link.ID})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PRUNED, status.GetState())
		require.Empty(t, status.GetOperation().GetOutcome())
		state, err := service.GetPaymentState(t.Context(), &apiv1.GetPaymentStateRequest{Signer: signer, Id: link.ID})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PRUNED, state.GetOperationStatus().GetState())
		status, err = service.GetOperationStatus(t.Context(), &apiv1.GetOperationStatusRequest{Signer: signer, Id: linkKey})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_COMMITTED, status.GetState())
	})
}
