package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const firstUETR, secondUETR = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b", "1b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"

// importTransaction imports a pacs.008 with one payment of 10 EUR and the memo "Fee", and returns its outcomes.
func importTransaction(t *testing.T, profile, createdAt, references string, flags ...string) any {
	directory := t.TempDir()
	path, agentsPath := filepath.Join(directory, "payment.xml"), filepath.Join(directory, "agents.csv")
	require.NoError(t, os.WriteFile(agentsPath,
		[]byte("agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n"), 0o600))
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `<FIToFICstmrCdtTrf>
<GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>rent</EndToEndId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">10</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<RmtInf><Ustrd>Fee</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf>`, createdAt, references), 0o600))
	output, _ := runClientCommand(t, profile, append([]string{"import", path, "--agents", agentsPath}, flags...)...)
	require.Zero(t, output["problem_count"], output)
	return output["outcomes"]
}

func formatPresentTime() string { return display.FormatTimeMs(time.Now().UnixMilli()) }

func TestCommandsReportNoFailureOrOtherOperationForAnImportedPayment(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	createdAt := formatPresentTime()
	buildTransfer := func(id, amount string, flags ...string) []string {
		return append([]string{
			"transfer", "firm-000/EUR", "firm-001/EUR", amount, "EUR", "--id", id, "--created-at", createdAt,
		}, flags...)
	}
	require.Contains(t, importTransaction(t, profile, createdAt, "<TxId>paid</TxId>"), "settled")
	require.Equal(t, true,
		requireOutcome(t, "settled", 0, profile, buildTransfer("paid", "10", "--memo", "Fee")...)["repeat"])
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildTransfer("paid", "10")...)
	requireOutcome(t, "conflict", exit.NotSettled, profile, buildTransfer("paid", "11", "--memo", "Fee")...)
	require.Contains(t, importTransaction(t, profile, createdAt, "<TxId>held</TxId>", "--hold"), "held")
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildTransfer("held", "10", "--memo", "Fee")...)

	// The ledger cannot match the ID of such an operation with a blinded key.
	require.Contains(t,
		importTransaction(t, profile, createdAt, "<TxId>hidden</TxId><UETR>"+firstUETR+"</UETR>", "--hold"), "held")
	requireOutcome(t, "settled", 0, profile, "account", "open", "firm-000/other", "EUR", "--id", "hidden")
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "status", "hidden")
}

func TestNoIdentifierOfAForgottenPaymentIsReportedAsCancelled(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, shortRetention)
	profile := network.Members[0].GetProfilePath()
	createdAt, preparedPath := formatPresentTime(), filepath.Join(t.TempDir(), "prepared.json")
	importTransaction(t, profile, createdAt, "<UETR>"+firstUETR+"</UETR>", "--prepare", preparedPath)
	requireOutcome(t, "settled", 0, profile, "prepared", "submit", preparedPath)
	require.Contains(t, importTransaction(t, profile, createdAt, "<TxId>paid</TxId>"), "settled")
	waitUntilForgotten(t, network, "paid")

	output, exitCode := runClientCommand(t, profile, "prepared", "withdraw", preparedPath)
	require.Equal(t, map[string]any{"settled": 1.0}, output["outcomes"])
	require.Equal(t, exit.NotSettled, exitCode)
	requireOutcome(t, "pruned", exit.Pending, profile, "status", firstUETR)

	require.Contains(t,
		importTransaction(t, profile, createdAt, "<TxId>paid</TxId><UETR>"+secondUETR+"</UETR>"), "settled")
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "status", secondUETR)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "cancel", secondUETR,
		"--created-at", formatPresentTime())
	requireOutcome(t, "possible_duplicate", exit.Pending, profile,
		"transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", secondUETR, "--created-at", formatPresentTime())

	requireOutcome(t, "cancelled", 0, profile, "cancel", "unsent", "--created-at", formatPresentTime())
	requireOutcome(t, "cancelled", exit.NotSettled, profile, "status", "unsent")
}

func TestStatusFollowsALinkedUETRToItsPayment(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, shortRetention)
	profile, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	require.Contains(t,
		importTransaction(t, profile, formatPresentTime(), "<TxId>paid</TxId><UETR>"+firstUETR+"</UETR>"), "settled")
	waitUntilForgotten(t, network, firstUETR)
	references := "<TxId>paid</TxId><UETR>" + secondUETR + "</UETR>"
	require.NotContains(t, importTransaction(t, profile, formatPresentTime(), references), "settled")
	requireOutcome(t, "possible_duplicate", exit.Pending, payee, "status", secondUETR, "--of", "firm-000")

	_, exitCode := runClientCommand(t, profile, "identifiers", "declare", "--txid", "may-repeat")
	require.Zero(t, exitCode)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "status", secondUETR)
	require.Contains(t, importTransaction(t, profile, formatPresentTime(), references), "settled")
	requireOutcome(t, "settled", 0, profile, "status", secondUETR)
}

func TestStatusOfACancelledIDDoesNotWaitForItsTimeoutInAStall(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, time.Minute)
	profile := network.Members[0].GetProfilePath()
	requireOutcome(t, "cancelled", 0, profile, "cancel", "unsent", "--created-at", formatPresentTime())
	require.NoError(t, network.Validators[1].Kill())
	devnettest.WaitUntil(t, "the validator serves no current block", func() bool {
		_, err := devnettest.RunCommand(t, "block", "--timeout", "1s", "--profile", profile)
		return err != nil
	})
	requireOutcome(t, "cancelled", exit.NotSettled, profile, "status", "unsent", "--timeout", "24h")
}

func TestStatusShowsAHoldThatHasOutlivedItsBlock(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = shortRetention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 2, Parameters: parameters,
		ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 20"},
	})
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	opened := requireOutcome(t, "hold_opened", 0, payer, buildPaymentArguments("hold", "long")...)
	waitUntilPruned(t, network, uint64(opened["proof_height"].(float64)))
	requireOutcome(t, "hold_open", exit.Pending, payer, "status", "long")
	requireOutcome(t, "hold_open", exit.Pending, payee, "status", "long", "--of", "firm-000")
}
