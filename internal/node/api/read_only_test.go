package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestAReadOnlyKeyConnectsAndCannotPay(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const firm = "firm-001"
		network, key := startTLSNetwork(t, api.Limits{}), chain.GeneratePrivateKey()
		keys := []chain.PublicKey{ledgertest.GetPaymentKey(firm).GetPublicKey(), key.GetPublicKey()}
		change, err := ledgertest.BuildGovernance(
			network.ChainID,
			"add",
			time.Now().UnixMilli(),
			4,
			[]*chain.PrivateKey{key},
			governance.Action{Kind: governance.SetPaymentKeys, Name: firm, PaymentKeys: keys},
			governance.Action{
				Kind: governance.SetKeyRole,
				Name: firm,
				Key:  keys[1],
				Role: &chain.KeyRole{IsReadOnly: true},
			},
		)
		require.NoError(t, err)
		network.CommitBlock(network.SignBatch(0, change))

		service := newService(t, network.Validators[0], firm, key)
		_, err = service.ListEntries(t.Context(), &apiv1.ListEntriesRequest{Firm: firm})
		require.NoError(t, err)
		deadlineMs := time.Now().Add(time.Minute).UnixMilli()
		batch, err := chain.SignBatch(network.ChainID, firm, key, deadlineMs,
			[]chain.Operation{apitest.NewTransfer(1, 1)})
		require.NoError(t, err)
		_, err = service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED, false)
		require.ErrorContains(t, err, "is read-only")
	})
}
