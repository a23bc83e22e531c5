package cli

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestEveryCommandGivesAHoldsState(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	openHold := func(id, lifetime string) map[string]any {
		return requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR",
			"--id", id, "--expires-in", lifetime)
	}
	openHold("open", "1h")
	openHold("rejected", "1h")
	requireOutcome(t, "settled", 0, payee, "reject", "firm-000", "rejected", "--reason", "AC04")
	openHold("expired", "8s")
	expiresAt, err := time.Parse(time.RFC3339, openHold("accepted", "8s")["expires_at"].(string))
	require.NoError(t, err)
	accept := requireOutcome(t, "settled", 0, payee, "accept", "firm-000", "accepted")
	requireOutcome(t, "settled", 0, payee, "return", "firm-000", "accepted", "2.50")
	_, err = devnettest.NewClient(t, network, 0).WaitForBlockTime(t.Context(), expiresAt)
	require.NoError(t, err)

	require.Subset(t, requireOutcome(t, "settled", 0, payee, "accept", "firm-000", "accepted"),
		map[string]any{"repeat": true, "id": accept["id"]})
	receiptPath := filepath.Join(t.TempDir(), "hold.json")
	requireOutcome(t, "hold_open", exit.Pending, payer, "status", "open", "--receipt", receiptPath)
	requireOutcome(t, "hold_opened", 0, payer, "receipt", "verify", receiptPath)
	require.Equal(t, "2.50", requireOutcome(t, "hold_accepted", 0, payer, "status", "accepted")["returned"])
	require.Equal(t, "hold_accepted",
		requireOutcome(t, "hold_opened", exit.NotSettled, payer, "cancel", "accepted")["hold_state"])
	output, err := devnettest.RunCommand(t, "status", "rejected", "--profile", payer)
	require.ErrorContains(t, err, "nothing was paid")
	require.Regexp(t, `outcome +hold_rejected\n(?s:.*)answer detail +StsRsnInf/Rsn/Cd="AC04"`, output)
	requireOutcome(t, "hold_expired", exit.NotSettled, payer, "status", "expired")
	requireRejection(t, "expired", payee, "accept", "firm-000", "expired")
	requireRejection(t, "hold_accepted", payee, "reject", "firm-000", "accepted")
}

// waitUntilForgotten keeps the chain's ID segments turning over until the ledger has forgotten the first member's id.
func waitUntilForgotten(t *testing.T, network *devnet.Network, id string) {
	c := devnettest.NewClient(t, network, 0)
	require.Eventually(t, func() bool {
		_, err := c.Submit(t.Context(), client.NewTransfer("firm-000/JPY", "firm-001/JPY", 1, "JPY"))
		positions, findErr := c.FindConsumedIDs(t.Context(), "firm-000", []string{id})
		return errors.Join(err, findErr) == nil && positions[0] == client.Position{}
	}, 3*time.Minute, 100*time.Millisecond)
}

func TestForgottenIDIsNeitherPaidAgainNorCancelled(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, shortRetention)
	profile := network.Members[0].GetProfilePath()
	addPresentTime := func(arguments ...string) []string {
		return append(arguments, "--created-at", display.FormatTimeMs(time.Now().UnixMilli()))
	}
	buildPayment := func(kind, id string) []string {
		return addPresentTime(kind, "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id)
	}
	requireOutcome(t, "hold_opened", 0, profile, buildPayment("hold", "long")...)
	requireOutcome(t, "settled", 0, profile, buildPayment("transfer", "invoice-1")...)
	waitUntilForgotten(t, network, "invoice-1")

	const refusal = `id "invoice-1" belongs to the transfer`
	requireCommandError(t, refusal, profile, buildPayment("transfer", "invoice-1")...)
	requireCommandError(t, refusal, profile, append(buildPayment("hold", "invoice-1"), "--expires-in", "3s")...)
	requireCommandError(t, refusal, profile, addPresentTime("cancel", "invoice-1")...)
	requireCommandError(t, refusal, profile,
		append(buildPayment("transfer", "invoice-1"), "--prepare", filepath.Join(t.TempDir(), "leg.json"))...)
	lateCancel := requireOutcome(t, "hold_opened", exit.NotSettled, profile, addPresentTime("cancel", "long")...)
	require.Equal(t, "hold_open", lateCancel["hold_state"])
	requireOutcome(t, "settled", 0, profile, buildPayment("transfer", "invoice-2")...)
	requireOutcome(t, "cancelled", 0, profile, addPresentTime("cancel", "invoice-3")...)
	requireBalance(t, "999980.00", profile, "firm-000/EUR")
}

func TestChosenIDIsRefusedWhereNoIndexCoversTheForgottenBlocks(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = shortRetention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 2, Parameters: parameters,
		// Without space for history segments, no source remains from which to build an index.
		ConfigOverrides: []string{
			"storage.segment_bytes = 4096", "storage.history_bytes = 1",
			"storage.checkpoint_blocks = 20", // No block is pruned before a checkpoint.
		},
	})
	profile := network.Members[0].GetProfilePath()
	waitUntilPruned(t, network, 1)

	transfer := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR"}
	addKey := func(id string, arguments ...string) []string {
		return append(arguments, "--id", id, "--created-at", display.FormatTimeMs(time.Now().UnixMilli()))
	}
	const refusal = "no index covers that time"
	requireCommandError(t, refusal, profile, addKey("invoice-1", transfer...)...)
	requireCommandError(t, refusal, network.GetIssuerProfilePath(),
		addKey("issue-1", "account", "issue", "firm-000/EUR", "10", "EUR")...)
	requireOutcome(t, "settled", 0, profile, append(addKey("invoice-1", transfer...), "--accept-incomplete-history")...)
	// The retry of a generated ID that never arrived.
	createdAtMs := time.Now().UnixMilli()
	generated := append(transfer, "--id", client.GenerateID(createdAtMs))
	requireCommandError(t, "omit --created-at", profile,
		append(generated, "--created-at", display.FormatTimeMs(createdAtMs+1))...)
	requireOutcome(t, "settled", 0, profile, generated...)
}
