package watch

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestOnlyAppliedOperationsOfProtocol5HaveLines(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		nowMs := network.CommitBlock().Header.TimeMs
		addKey := func(operation client.Operation, key string) client.Operation {
			operation.Keys[0] = key
			operation.CheckedThroughMs = nowMs
			return operation
		}
		group, err := client.NewGroup(time.Hour, client.NewTransfer(mainAccount, otherAccount, 3, "EUR"))
		require.NoError(t, err)
		withdraw, err := chain.BuildWithdraw(nowMs, "firm-000", group)
		require.NoError(t, err)
		declaration, err := chain.BuildDeclaration("declaration", nowMs, 0)
		require.NoError(t, err)
		batch, err := chain.SignBatchV2(network.ChainID, "firm-000", ledgertest.GetPaymentKey("firm-000"),
			time.Now().Add(time.Minute).UnixMilli(), chain.BatchNonce{1}, []client.Operation{
				addKey(client.NewTransfer(mainAccount, otherAccount, 1, "EUR"), "paid"),
				addKey(client.NewTransfer(mainAccount, otherAccount, 1, "EUR"), "paid"),
				addKey(client.NewOperation(chain.KindCancel), "paid"), group, withdraw, declaration,
				addKey(client.NewHold(mainAccount, otherAccount, 2, "EUR", time.Hour), "held"),
			})
		require.NoError(t, err)
		var outcomes []string
		for _, result := range network.CommitBlock(batch).Results {
			outcomes = append(outcomes, result.Outcome.String())
		}
		require.Equal(t, []string{"settled", "duplicate", "duplicate", "settled", "settled", "settled", "hold_opened"},
			outcomes)
		network.ClockOffsetMs.Store(2 * time.Hour.Milliseconds())
		network.CommitBlock()

		path := filepath.Join(t.TempDir(), "entries.jsonl")
		defer startWatching(t, newWatcher(t, network), path)()
		waitForEntries(t, path, 4)
		var types []string
		for _, line := range readEntryLines(t, path) {
			types = append(types, line.Type)
		}
		require.Equal(t, []string{"debit", "debit", "hold", "expiry"}, types)
	})
}
