package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestDeclarationIsShownToEveryMemberAndKeepsOmittedScopes(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	profile := network.Members[0].GetProfilePath()
	requireScopes := func(transactionID, endToEndID string) map[string]any {
		t.Helper()
		view, _ := runClientCommand(t, network.Members[1].GetProfilePath(), "identifiers", "show", "--firm", "firm-000")
		require.Subset(t, view, map[string]any{"txid": transactionID, "end_to_end_id": endToEndID})
		return view
	}
	require.NotContains(t, requireScopes("unique", "may-repeat"), "changed_at")
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "unique-per-date")
	require.Contains(t, requireScopes("unique-per-date", "may-repeat"), "changed_at")
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--end-to-end-id", "unique")
	requireScopes("unique-per-date", "unique")
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "may-repeat")
	requireScopes("may-repeat", "unique")

	_, err := devnettest.RunCommand(t, "identifiers", "declare", "--txid", "daily", "--profile", profile)
	require.ErrorContains(t, err, `--txid "daily" must be one of`)
	_, err = devnettest.RunCommand(t, "identifiers", "show", "--firm", "absent", "--profile", profile)
	require.ErrorContains(t, err, "absent")
}
