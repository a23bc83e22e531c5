package client_test

import (
	"cmp"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// paymentVector is a transfer in chain/testdata/same_payment.json. Its amount and creation time default to 1.
type paymentVector struct {
	Amount      int64            `json:"amount"`
	CreatedAtMs int64            `json:"created_at_ms"`
	Keys        []string         `json:"keys"`
	Memo        string           `json:"memo"`
	Elements    []client.Element `json:"elements"`
	IsPublic    bool             `json:"is_public"`
}

func TestRetryIsTheSamePaymentAsInTheTypeScriptClient(t *testing.T) {
	text, err := os.ReadFile("../chain/testdata/same_payment.json")
	require.NoError(t, err)
	var vectors []struct {
		Name     string        `json:"name"`
		Original paymentVector `json:"original"`
		Retry    paymentVector `json:"retry"`
		IsSame   bool          `json:"is_same"`
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors)
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		payer := apitest.NewClient(t, network.GetClientConfig(0))
		buildTransfer := func(vector paymentVector) client.Operation {
			transfer := apitest.NewTransfer(0, 1)
			transfer.ID, transfer.Memo = "invoice-1", vector.Memo
			transfer.Amount, transfer.CreatedAtMs = cmp.Or(vector.Amount, 1), cmp.Or(vector.CreatedAtMs, 1)
			copy(transfer.Keys[:], vector.Keys)
			if vector.IsPublic {
				return transfer
			} else if vector.Elements != nil {
				transfer.Details = &client.Details{Elements: vector.Elements}
			}
			transfer, err := payer.EncryptDetails(t.Context(), transfer)
			require.NoError(t, err)
			return transfer
		}
		for _, vector := range vectors {
			isSame, err := payer.IsSameOperation(payerFirm, buildTransfer(vector.Original), buildTransfer(vector.Retry))
			require.NoError(t, err)
			require.Equal(t, vector.IsSame, isSame, vector.Name)
		}
	})
}
