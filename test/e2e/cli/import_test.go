package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const testUETR = "<UETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</UETR>"

func writeImportFile(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "payments")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// buildImportArguments returns the command that imports a payment of 100 EUR to firm-001.
func buildImportArguments(t *testing.T, reference, identifiers string, flags ...string) []string {
	const message = `<FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">100</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf></FIToFICstmrCdtTrf>`
	agents := writeImportFile(t, "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n")
	path := writeImportFile(t, fmt.Sprintf(message, time.Now().Format(time.RFC3339), reference, identifiers))
	return append([]string{"import", path, "--agents", agents}, flags...)
}

func requireOutcomeCounts(
	t *testing.T, expected map[string]any, expectedCode int, profile string, arguments ...string,
) {
	t.Helper()
	output, exitCode := runClientCommand(t, profile, arguments...)
	require.Equal(t, expected, output["outcomes"], output)
	require.Equal(t, expectedCode, exitCode)
}

func TestPossibleDuplicateIsNotFinal(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcomeCounts(t, map[string]any{"held": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "a", "<TxId>1</TxId>"+testUETR, "--hold")...)
	requireOutcomeCounts(t, map[string]any{"conflict": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "a", "<TxId>1</TxId>"+strings.Replace(testUETR, "0b", "1b", 1))...)
}

func TestWithdrawalBindsThePaymentsOtherIdentifiers(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "group.json")
	runClientCommand(t, profile,
		buildImportArguments(t, "a", "<TxId>1</TxId>"+testUETR, "--atomic", "--prepare", path)...)
	requireOutcomeCounts(t, map[string]any{"cancelled": 2.0}, 0, profile, "prepared", "withdraw", path)
	requireOutcomeCounts(t, map[string]any{"cancelled": 1.0}, exit.NotSettled, profile,
		buildImportArguments(t, "a", "<TxId>1</TxId>")...)
}

func TestWithdrawalFindsAPaidForm(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	paidPath := filepath.Join(t.TempDir(), "paid.json")
	unpaidPath := filepath.Join(t.TempDir(), "unpaid.json")
	runClientCommand(t, profile, buildImportArguments(t, "a", "<TxId>1</TxId>"+testUETR, "--prepare", paidPath)...)
	runClientCommand(t, profile, buildImportArguments(t, "b", "<TxId>2</TxId>", "--prepare", unpaidPath)...)
	requireOutcomeCounts(t, map[string]any{"settled": 1.0}, 0, profile,
		buildImportArguments(t, "a", "<TxId>1</TxId>")...)
	cancelled := map[string]any{"cancelled": 1.0}
	requireOutcomeCounts(t, map[string]any{"pending": 1.0}, exit.Pending, profile, "prepared", "withdraw", paidPath)
	requireOutcomeCounts(t, cancelled, 0, profile, "prepared", "withdraw", unpaidPath)
}

func TestPreparedFileWaitsForTheRowsThatFundIt(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, profile, "account", "open", "firm-000/payout", "EUR")
	now := time.Now().Format(time.RFC3339)
	rows := writeImportFile(t, "id,created_at,debit_account,credit_account,amount,currency\n"+
		"funding,"+now+",firm-000/EUR,firm-000/payout,5,EUR\nfunded,"+now+",firm-000/payout,firm-001/EUR,5,EUR\n")
	runClientCommand(t, profile, "import", rows, "--hold", "--prepare", rows+".json")
	requireOutcomeCounts(t, map[string]any{"hold_open": 1.0, "pending": 1.0}, exit.Pending, profile,
		"prepared", "submit", rows+".json")
	requireOutcome(t, "settled", 0, profile, "accept", "firm-000", "funding")
	requireOutcomeCounts(t, map[string]any{"hold_accepted": 1.0, "hold_open": 1.0}, 0, profile,
		"prepared", "submit", rows+".json")
}

func TestDeclarationLetsAFileOfPossibleDuplicatesSettle(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	settled := map[string]any{"settled": 1.0}
	requireOutcomeCounts(t, settled, 0, profile, buildImportArguments(t, "december", "<TxId>1</TxId>"+testUETR)...)
	january := buildImportArguments(t, "january", "<TxId>1</TxId>"+strings.Replace(testUETR, "0b", "1b", 1), "--atomic")
	requireOutcomeCounts(t, map[string]any{"conflict": 1.0}, exit.Pending, profile, january...)
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "may-repeat")
	path := filepath.Join(t.TempDir(), "group.json")
	runClientCommand(t, profile, append(january, "--prepare", path)...)
	requireOutcome(t, "settled", 0, profile, "prepared", "submit", path)
	requireOutcomeCounts(t, settled, 0, profile, january...)
}

func TestImportNeedsProtocolV5(t *testing.T) {
	profile := startMemberPair(t, chain.ProtocolV4, 0).Members[0].GetProfilePath()
	requireCommandError(t, "payment files need protocol 5", profile, buildImportArguments(t, "a", testUETR)...)
}

func TestPreparedHoldThatHasExpiredConsumesNoID(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "hold.json")
	runClientCommand(t, profile,
		buildImportArguments(t, "a", testUETR, "--hold", "--hold-for", "1s", "--prepare", path)...)
	time.Sleep(time.Second) // The expiry follows the clock.
	requireCommandError(t, "the hold expired", profile, "prepared", "submit", path)
	requireOutcomeCounts(t, map[string]any{"held": 1.0}, exit.Pending, profile,
		buildImportArguments(t, "a", testUETR, "--hold")...)
}

func TestImportThatAnotherOvertakesIsMarkedAsARepeat(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	arguments := buildImportArguments(t, "a", testUETR)
	outputs := make(chan string, 1)
	proxy := startMethodProxy(t, network, "SubmitStream", sync.OnceValue(func() bool {
		output, err := devnettest.RunCommand(t, append(slices.Clone(arguments), "--profile", profile, "--json")...)
		outputs <- output
		return err == nil
	}))
	overtaken, exitCode := runClientCommand(t, profile, append(slices.Clone(arguments), "--endpoint", proxy)...)
	require.Zero(t, exitCode)
	require.Regexp(t, `"settled_earlier": ?0`, <-outputs)
	require.InDelta(t, 1, overtaken["settled_earlier"], 0)
}
