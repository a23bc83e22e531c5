package cli

import (
	"bufio"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/backoffice"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestFollowLeavesTheIndexToOfflineQueriesDuringAStall(t *testing.T) {
	t.Parallel()
	binary, network := devnettest.BuildBinary(t), apitest.Start(t, apitest.Options{})
	network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1250)))
	network.CommitContinuously(20 * time.Millisecond)
	flags := buildReaderFlags(t, network, 1)
	requireCommand(t, append([]string{"index"}, flags...)...)
	network.Validators[0].IsNotReady.Store(true)
	follow := exec.CommandContext(t.Context(), binary,
		append([]string{"index", "--follow", "--timeout", "5m"}, flags...)...)
	notices, err := follow.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, follow.Start())
	t.Cleanup(func() { _ = follow.Wait() })
	readUntil(t, bufio.NewScanner(notices), "still trying")
	require.Contains(t,
		requireCommand(t, append([]string{"history", payeeAccount, "--offline", "--timeout", "1s"}, flags...)...),
		"12.50")
}

func TestPageOfLargeReceiptsEndsEarly(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{})
	legs := make([]client.Operation, 300)
	for index := range legs {
		legs[index] = client.NewTransfer("firm-000/account-0", payeeAccount, 1, "EUR")
		legs[index].Memo = strings.Repeat("m", chain.MaxMemoBytes)
	}
	group, err := client.NewGroup(time.Hour, legs...)
	require.NoError(t, err)
	network.CommitBlock(network.SignBatch(0, group))
	network.CommitContinuously(20 * time.Millisecond)
	arguments := []string{"history", payeeAccount, "--receipts", "--limit", "1000"}
	var page backoffice.HistoryPage
	output := requireCommand(t, append(arguments, buildReaderFlags(t, network, 1)...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &page))
	require.Less(t, len(page.Entries), len(legs))
	require.Equal(t, page.Entries[len(page.Entries)-1].Cursor, page.NextBefore)
}
