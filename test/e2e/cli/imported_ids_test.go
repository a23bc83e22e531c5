package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const testUETRText = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"

var oneSettledPayment = map[string]any{"settled": 1.0}

func requireReferenceIsRefused(t *testing.T, profile, id string) {
	t.Helper()
	for _, arguments := range [][]string{
		buildInvoicePayment(id),
		appendPresentTime("hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id),
		appendPresentTime("cancel", id),
	} {
		requireOutcome(t, "possible_duplicate", exit.Pending, profile, arguments...)
	}
	const refusal = `is a reference of operation "` + testUETRText
	requireCommandError(t, refusal, profile, buildInvoicePayment(id, "--sign-only")...)
	leg := filepath.Join(t.TempDir(), "leg.json")
	requireCommandSuccess(t, profile, buildInvoicePayment(id, "--prepare", leg)...)
	requireCommandError(t, refusal, profile, "group", leg)
}

func TestChosenIDThatAnImportUsedAsAReferenceIsRefused(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	// This TxId has only a link key.
	requireOutcomeCounts(t, map[string]any{"conflict": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "b", "<TxId>T2</TxId>"+testUETR)...)
	for _, id := range []string{"T1", strings.ToUpper(testUETRText)} {
		requireReferenceIsRefused(t, profile, id)
		requireOutcome(t, "possible_duplicate", exit.Pending, profile, "status", id)
	}
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildInvoicePayment("T2")...)
	requireBalance(t, "999900.00", profile, "firm-000/EUR")
}

func TestReferenceThatTheLedgerHasForgottenIsRefusedWithANewIndex(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, shortRetention)
	profile := network.Members[0].GetProfilePath()
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	waitUntilForgotten(t, network, testUETRText)
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(profile), "firm-000"+firmindex.Extension)))
	requireReferenceIsRefused(t, profile, "T1")
	requireReferenceIsRefused(t, profile, strings.ToUpper(testUETRText))
	requireBalance(t, "999900.00", profile, "firm-000/EUR")
}

func TestTransferIsRepeatedAfterAnImportHasBoundItsID(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	transfer := buildInvoicePayment("T1")
	requireOutcome(t, "settled", 0, profile, transfer...)
	requireOutcomeCounts(t, map[string]any{"conflict": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	requireOutcome(t, "settled", 0, profile, transfer...)
	requireOutcome(t, "settled", exit.NotSettled, profile, "cancel", "T1")
}

func TestTransactionIDThatMayRepeatIsFreeAsAChosenID(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "may-repeat")
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	requireOutcome(t, "settled", 0, profile, buildInvoicePayment("T1")...)

	// The payment has no key for its TxId, so only the index finds it.
	secondUETR := strings.Replace(testUETR, "0b", "1b", 1)
	requireOutcomeCounts(t, oneSettledPayment, 0, profile,
		buildImportArguments(t, "b", "<TxId>T2</TxId>"+secondUETR)...)
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "unique")
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildInvoicePayment("T2")...)
}

// submitPreparedFile submits the operation in path without any search, like a sender whose check has passed earlier.
func submitPreparedFile(t *testing.T, network *devnet.Network, path string) client.Outcome {
	t.Helper()
	payer := devnettest.NewClient(t, network, 0)
	line, err := os.ReadFile(path)
	require.NoError(t, err)
	prepared, err := payer.ImportPrepared(line)
	require.NoError(t, err)
	prepared.Operation.CheckedThroughMs = time.Now().UnixMilli()
	receipt, err := payer.Submit(t.Context(), prepared.Operation)
	require.NoError(t, err)
	return receipt.Result.Outcome
}

func TestChosenIDStopsAnImportedPaymentThatHasPassedItsCheck(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "prepared.json")
	runClientCommand(t, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR, "--prepare", path)...)
	requireOutcome(t, "settled", 0, profile, buildInvoicePayment("T1")...)
	require.Equal(t, client.OutcomeDuplicate, submitPreparedFile(t, network, path))
	requireBalance(t, "999990.00", profile, "firm-000/EUR")
}

func TestImportStopsAGroupWhoseLegWasPreparedWithItsTransactionID(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	legPath := filepath.Join(t.TempDir(), "leg.json")
	groupPath := filepath.Join(t.TempDir(), "group.json")
	requireCommandSuccess(t, profile, buildInvoicePayment("T1", "--prepare", legPath)...)
	requireCommandSuccess(t, profile, "group", legPath, "--prepare", groupPath)
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	require.Equal(t, client.OutcomeRejected, submitPreparedFile(t, network, groupPath))
	requireBalance(t, "999900.00", profile, "firm-000/EUR")
}

func TestTransferThatRepeatsAnImportedRowGetsItsResult(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	createdAt := time.Now().Add(-time.Minute).Truncate(time.Second)
	for id, memo := range map[string]string{"row-1": "", "row-2": "rent", testUETRText: "rent"} {
		path := writeImportFile(t, fmt.Sprintf("id,created_at,debit_account,credit_account,amount,currency,memo\n"+
			"%s,%s,firm-000/EUR,firm-001/EUR,1.00,EUR,%s\n", id, createdAt.Format(time.RFC3339), memo))
		requireOutcomeCounts(t, oneSettledPayment, 0, profile, "import", path)
		buildTransfer := func(amount string, createdAt time.Time) []string {
			return []string{
				"transfer", "firm-000/EUR", "firm-001/EUR", amount, "EUR", "--id", id, "--memo", memo,
				"--created-at", createdAt.Format(time.RFC3339),
			}
		}
		requireOutcome(t, "settled", 0, profile, buildTransfer("1", createdAt)...)
		requireOutcome(t, "possible_duplicate", exit.Pending, profile,
			buildTransfer("1", createdAt.Add(time.Second))...)
		requireOutcome(t, "conflict", exit.NotSettled, profile, buildTransfer("2", createdAt)...)
	}
	requireBalance(t, "999997.00", profile, "firm-000/EUR")
}

func TestCancelStopsAnImportedPaymentThatHasPassedItsCheck(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "prepared.json")
	runClientCommand(t, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR, "--prepare", path)...)
	requireOutcome(t, "cancelled", 0, profile, "cancel", "T1")
	requireOutcome(t, "cancelled", 0, profile, "cancel", "T1")
	require.Equal(t, client.OutcomeDuplicate, submitPreparedFile(t, network, path))
	requireBalance(t, "1000000.00", profile, "firm-000/EUR")
}

func TestTransferWithAReferenceKeyAndAnImportExcludeEachOther(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	payer := devnettest.NewClient(t, network, 0)
	submitTransfer := func(reference string) client.Outcome {
		transfer := client.NewTransfer("firm-000/EUR", "firm-001/EUR", 100, "EUR")
		key, err := payer.DeriveReferenceKey(t.Context(), reference)
		require.NoError(t, err)
		transfer.Keys[0] = key
		receipt, err := payer.Submit(t.Context(), transfer)
		require.NoError(t, err)
		return receipt.Result.Outcome
	}
	require.Equal(t, client.OutcomeSettled, submitTransfer("T1"))
	requireOutcomeCounts(t, map[string]any{"conflict": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "a", "<TxId>T1</TxId>")...)
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "b", "<TxId>T2</TxId>"+testUETR)...)
	require.Equal(t, client.OutcomeDuplicate, submitTransfer("T2"))
	requireBalance(t, "999899.00", profile, "firm-000/EUR")
}

func TestMachineWithoutTheEncryptionKeyCannotPayAChosenIDOnceTheFirmImports(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	keyPath := addPaymentKeys(t, network.Members[0], "EUR:max=100000")[0]
	clerkProfile := writeProfileWithOnlyKey(t, network, keyPath)
	requireOutcome(t, "settled", 0, clerkProfile, buildInvoicePayment("T0")...)
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	requireCommandError(t, "a chosen ID needs the firm's encryption key", clerkProfile, buildInvoicePayment("T1")...)
	requireBalance(t, "999890.00", profile, "firm-000/EUR")
}

func writeProfileWithOnlyKey(t *testing.T, network *devnet.Network, keyPath string) string {
	return writeImportFile(t, fmt.Sprintf(
		"version = 1\ngenesis_file = %q\nendpoints = [%q]\nsigner = 'firm-000'\nkey_file = %q\n",
		network.GetGenesisPath(), network.GetClientConfig(0).Endpoints[0], keyPath))
}

func TestDatedOrGeneratedTransactionIDIsNeitherPaidAgainNorCancelled(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	generatedID := client.GenerateID(time.Now().UnixMilli())
	requireOutcomeCounts(t, oneSettledPayment, 0, profile,
		buildImportArguments(t, "a", "<TxId>"+generatedID+"</TxId>"+testUETR)...)
	requireOutcome(t, "settled", exit.NotSettled, profile, "cancel", generatedID)

	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "unique-per-date")
	arguments := buildImportArguments(t, "b", "<TxId>T1</TxId>")
	text, err := os.ReadFile(arguments[1])
	require.NoError(t, err)
	date := "<IntrBkSttlmDt>" + time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly) + "</IntrBkSttlmDt>"
	arguments[1] = writeImportFile(t, strings.Replace(string(text), "</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>"+date, 1))
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, arguments...)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildInvoicePayment("T1")...)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, appendPresentTime("cancel", "T1")...)
	requireBalance(t, "999800.00", profile, "firm-000/EUR")
}

func TestCommandRefusesAnIDThatALostEncryptionKeyMayHide(t *testing.T) {
	member := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0]
	profile := member.GetProfilePath()
	declareNewKey := func() (keyFlags []string) {
		path, key := generateKeyFile(t)
		changeOwnKeys(t, member, []string{path}, "set_encryption_key", member.Name, key)
		requireOutcome(t, "settled", 0, profile, "identifiers", "declare")
		return []string{"--encryption-key", path}
	}
	requireOutcomeCounts(t, oneSettledPayment, 0, profile,
		buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR, declareNewKey()...)...)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(profile), "firm-000"+firmindex.Extension)))
	keyFlags := declareNewKey()
	for _, arguments := range [][]string{
		{"transfer", "firm-000/EUR", "firm-001/EUR", "100", "EUR", "--id", "T1"}, {"cancel", "T1"},
	} {
		requireCommandError(t, "no configured key decrypts", profile, appendPresentTime(append(arguments, keyFlags...)...)...)
	}
	requireOutcome(t, "settled", 0, profile, buildInvoicePayment("T2", keyFlags...)...)
	requireBalance(t, "999890.00", profile, "firm-000/EUR")
}
