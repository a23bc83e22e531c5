package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/sdk/submission"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func appendPresentTime(arguments ...string) []string {
	return append(arguments, "--created-at", display.FormatTimeMs(time.Now().UnixMilli()))
}

func buildInvoicePayment(id string, flags ...string) []string {
	return appendPresentTime(append([]string{"transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id},
		flags...)...)
}

func requireCommandSuccess(t *testing.T, profile string, arguments ...string) {
	t.Helper()
	_, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
	require.NoError(t, err)
}

func TestEveryPathRefusesAForgottenID(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, shortRetention)
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	issuer := network.GetIssuerProfilePath()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }

	// Each file is prepared before its ID has been used, and dated more than 5 s after that use.
	const digestID = "d81289d466d877f8f90b43ebe47d8241" // It parses as a UUID of version 7.
	laterTime := display.FormatTimeMs(time.Now().Add(time.Hour).UnixMilli())
	for _, name := range []string{"single.json", "leg.json"} {
		requireCommandSuccess(t, payer, "transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", digestID,
			"--created-at", laterTime, "--prepare", getPath(name))
	}
	requireCommandSuccess(t, payer, "prepared", "approve", getPath("single.json"))
	requireCommandSuccess(t, payee, "group", getPath("leg.json"), "--created-at", laterTime,
		"--prepare", getPath("foreign-group.json"))

	requireCommandSuccess(t, payer, buildInvoicePayment("leg-17", "--prepare", getPath("settled-leg.json"))...)
	requireCommandSuccess(t, payer, appendPresentTime("group", getPath("settled-leg.json"), "--id", "group-17")...)
	hold := requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR")
	accept := []string{"accept", "firm-000", hold["id"].(string), "--id", "accept-17"}
	requireCommandSuccess(t, payee, appendPresentTime(accept...)...)
	issue := []string{"account", "issue", "firm-001/EUR", "10", "EUR", "--id", "issue-17"}
	requireCommandSuccess(t, issuer, appendPresentTime(issue...)...)
	requireOutcome(t, "settled", 0, payer, buildInvoicePayment(digestID)...)

	// The ledger still remembers the ID, but may forget it before the batch's deadline.
	const refusal = `id "` + digestID + `" belongs to the transfer`
	requireCommandError(t, "may be the one that was submitted", payer, "prepared", "submit", getPath("single.json"))
	requireCommandError(t, refusal, payer, "group", getPath("leg.json"), "--created-at", laterTime)
	requireCommandError(t, refusal, payer, "prepared", "approve", getPath("foreign-group.json"))

	waitUntilForgotten(t, network, digestID)
	requireCommandError(t, refusal, payer, buildInvoicePayment(digestID)...)
	requireCommandError(t, refusal, payer, buildInvoicePayment(digestID, "--sign-only")...)
	requireCommandError(t, "belongs to the group", payer, appendPresentTime("cancel", "group-17")...)
	requireCommandError(t, "belongs to the accept", payee, appendPresentTime("cancel", "accept-17")...)
	requireCommandError(t, "belongs to the issue", issuer, appendPresentTime("cancel", "issue-17")...)
	requireCommandError(t, "belongs to the issue", issuer, appendPresentTime(issue...)...)
	requireBalance(t, "999970.00", payer, "firm-000/EUR")
}

func TestIDIsCheckedAgainAfterAWaitForTheIndex(t *testing.T) {
	const timeout, margin = 20 * time.Second, 10 * time.Second
	network := startMemberPair(t, chain.LatestProtocolVersion,
		timeout+submission.GetDefaultConfig().BatchLifetime+margin)
	payer := network.Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, payer, buildInvoicePayment("invoice-17")...)
	paidAt := time.Now()
	lock, err := btree.LockFile(t.Context(), filepath.Join(filepath.Dir(payer), "firm-000"+firmindex.Extension),
		func() {})
	require.NoError(t, err)
	c := devnettest.NewClient(t, network, 0)
	waitForAge := func(age time.Duration) {
		require.Eventually(t, func() bool {
			commit, err := c.GetCommit(t.Context(), 0)
			return err == nil && commit.Header.TimeMs > paidAt.Add(age).UnixMilli()
		}, time.Minute, 100*time.Millisecond)
	}

	// The command now needs the index, and the ledger remembers the ID beyond the command's deadline.
	waitForAge(margin)
	commandErr := make(chan error, 1)
	go func() {
		_, err := devnettest.RunCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id",
			"invoice-17",
			"--created-at", display.FormatTimeMs(paidAt.Add(time.Hour).UnixMilli()), "--timeout", timeout.String(),
			"--profile", payer)
		commandErr <- err
	}()
	waitForAge(margin + chain.MaxCreationLeadMs*time.Millisecond + 2*time.Second)
	require.NoError(t, lock.Close())
	require.ErrorContains(t, <-commandErr, `id "invoice-17" belongs to the transfer`)
}
