package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestEntriesArePagedWithoutGapsAndProvenByReceipts(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		group, err := client.NewGroup(time.Minute, apitest.NewTransfer(0, 2), apitest.NewTransfer(0, 3),
			apitest.NewTransfer(0, 4))
		require.NoError(t, err)
		network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1), group),
			network.SignBatch(1, apitest.NewTransfer(1, 9)))
		network.CommitBlock()
		network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 5)))
		service := newService(t, network.Validators[0], "", nil)
		for isIncomingOnly, expected := range map[bool][]int64{true: {1, 2, 3, 4, 5}, false: {1, 2, 3, 4, -9, 5}} {
			var amounts []int64
			request := &apiv1.ListEntriesRequest{Firm: "firm-001", Limit: 2, IncomingOnly: isIncomingOnly}
			for hasMore := true; hasMore; {
				page, err := service.ListEntries(t.Context(), request)
				require.NoError(t, err)
				for _, entry := range page.GetEntries() {
					receipt, err := codec.Decode(page.GetReceipts()[entry.GetReceiptIndex()], chain.ReadReceipt)
					require.NoError(t, err)
					require.NoError(t, network.GetClientConfig(1).Verifier.VerifyReceipt(receipt))
					operation, _ := receipt.FindOperation(entry.GetSigner(), entry.GetId())
					require.Equal(t, codec.Encode(&operation), entry.GetOperation())
					amounts = append(amounts, entry.GetAmount())
				}
				request.After, hasMore = page.GetNext(), page.GetHasMore()
			}
			require.Equal(t, expected, amounts)
			require.Equal(t, "4", request.After)
		}
		_, err = service.ListEntries(t.Context(), &apiv1.ListEntriesRequest{Firm: "firm-001", After: "4-x"})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED, false)
	})
}

func TestAPayeeWaitsForEntriesWithPlainJSON(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		hold := client.NewHold("firm-000/account-0", "firm-001/account-0", 7, "EUR", time.Minute)
		go func() {
			network.CommitBlock()
			network.CommitBlock(network.SignBatch(0, hold))
		}()
		status, response := postJSON(t, network.Validators[0], "ListEntries",
			`{"firm": "firm-001", "after": "1", "wait_ms": 15000}`)
		require.Equal(t, http.StatusOK, status)
		require.Subset(t, response["entries"].([]any)[0], map[string]any{
			"kind": "hold", "id": hold.ID, "held_amount": "7", "expires_at_ms": fmt.Sprint(hold.ExpiresAtMs),
		})
	})
}
