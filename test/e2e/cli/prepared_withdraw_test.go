package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestPayeesWithdrawalReportsExactlyItsGroup(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payee := network.Members[1].GetProfilePath()
	payerClient := devnettest.NewClient(t, network, 0)
	buildGroup := func() client.Operation {
		group, err := client.NewGroup(time.Hour, client.NewTransfer("firm-000/EUR", "firm-001/EUR", 100, "EUR"),
			client.NewTransfer("firm-000/USD", "firm-001/USD", 100, "USD"))
		require.NoError(t, err)
		return group
	}
	submitGroup := func(group client.Operation) chain.Result {
		receipt, err := payerClient.Submit(t.Context(), group)
		require.NoError(t, err)
		return receipt.Result
	}
	writeGroups := func(groups ...client.Operation) (path string) {
		var content []byte
		for _, group := range groups {
			prepared := client.PreparedOperation{Submitter: "firm-000", Operation: group}
			document, err := payerClient.ExportPrepared(prepared)
			require.NoError(t, err)
			content = append(content, document...)
		}
		path = filepath.Join(t.TempDir(), "groups.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	requireWithdrawal := func(t *testing.T, expected map[string]any, expectedExitCode int, path string) {
		output, exitCode := runClientCommand(t, payee, "prepared", "withdraw", path)
		require.Equal(t, expected, output["outcomes"])
		require.Equal(t, expectedExitCode, exitCode)
	}
	settled := buildGroup()
	require.Equal(t, client.OutcomeSettled, submitGroup(settled).Outcome)
	settledPath := writeGroups(settled)

	t.Run("another group with the ID has settled", func(t *testing.T) {
		paid, unpaid := buildGroup(), buildGroup()
		paid.ID = "trade-17"
		unpaid.ID = paid.ID
		require.Equal(t, client.OutcomeSettled, submitGroup(paid).Outcome)
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, writeGroups(unpaid))
		requireWithdrawal(t, map[string]any{"settled": 1.0}, exit.NotSettled, writeGroups(paid))
	})
	t.Run("an unsettled group is cancelled", func(t *testing.T) {
		group := buildGroup()
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, writeGroups(group))
		require.Equal(t, client.ReasonWithdrawn, submitGroup(group).Reason)
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, writeGroups(group))
	})
	t.Run("each group of a file is counted", func(t *testing.T) {
		second := buildGroup()
		require.Equal(t, client.OutcomeSettled, submitGroup(second).Outcome)
		requireWithdrawal(t, map[string]any{"settled": 2.0, "cancelled": 1.0}, exit.NotSettled,
			writeGroups(settled, buildGroup(), second))
	})
	t.Run("a withdrawal leaves the payee's own ID unused", func(t *testing.T) {
		group := buildGroup()
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, writeGroups(group))
		transfer := client.NewTransfer("firm-001/EUR", "firm-000/EUR", 1, "EUR")
		transfer.ID = group.ID
		transfer.CreatedAtMs = group.CreatedAtMs
		receipt, err := devnettest.NewClient(t, network, 1).Submit(t.Context(), transfer)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
	})
	t.Run("another firm's group does not hide the cancel of an own ID", func(t *testing.T) {
		group := buildGroup()
		require.Equal(t, client.OutcomeSettled, submitGroup(group).Outcome)
		path := filepath.Join(t.TempDir(), "transfer.json")
		_, exitCode := runClientCommand(t, payee, "transfer", "firm-001/EUR", "firm-000/EUR", "1", "EUR",
			"--id", group.ID, "--prepare", path)
		require.Zero(t, exitCode)
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, path)
		status, _ := runClientCommand(t, payee, "status", group.ID)
		require.Equal(t, "cancelled", status["outcome"])
		require.Empty(t, status["settled_group"])
	})
	t.Run("show gives the payee no ID to cancel", func(t *testing.T) {
		shown, _ := runClientCommand(t, payee, "prepared", "show", settledPath)
		require.Empty(t, shown["id"])
		shown, _ = runClientCommand(t, network.Members[0].GetProfilePath(), "prepared", "show", settledPath)
		require.Equal(t, settled.ID, shown["id"])
	})
}

func TestGroupRefusesALifetimeBeyondTheIDRetention(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	leg := filepath.Join(t.TempDir(), "leg.json")
	_, err := devnettest.RunCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--prepare", leg, "--profile", profile)
	require.NoError(t, err)
	requireCommandError(t, "exceeds the ID retention", profile, "group", leg, "--expires-in", "169h")
	requireOutcome(t, "settled", 0, profile, "group", leg, "--expires-in", "168h")
}
