package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const paymentHeader = "id,created_at,debit_account,credit_account,amount,currency,memo\n"

// writePaymentFile writes rowCount payments of 0.01 EUR from firm-000. One in a hundred goes to
// firm-002, and the others to firm-001.
func writePaymentFile(t testing.TB, path string, rowCount int) {
	file, err := os.Create(path)
	require.NoError(t, err)
	writer, createdAt := bufio.NewWriter(file), time.Now().Add(-time.Hour)
	fmt.Fprint(writer, paymentHeader)
	for row := range rowCount {
		payee := 1
		if row%100 == 0 {
			payee = 2
		}
		fmt.Fprintf(writer, "%s,%s,firm-000/EUR,%s/EUR,0.01,EUR,Invoice %d for goods and services of January\n",
			uuid.NewString(), display.FormatTimeMs(createdAt.UnixMilli()+int64(row)), devnet.GetFirmName(payee), row)
	}
	require.NoError(t, errors.Join(writer.Flush(), file.Close()))
}

// getPaidCents returns how much has left firm-000/EUR.
func getPaidCents(t testing.TB, reader *client.Client) int {
	account, _, err := reader.GetAccount(t.Context(), "firm-000/EUR")
	require.NoError(t, err)
	return int(100_000_000 - account.Balance)
}

// killImportMidway kills an import of path once paidCents in all have been paid.
func killImportMidway(t testing.TB, network *devnet.Network, path string, paidCents int) {
	command, _ := startProgram(t, "import", path, "--profile", network.Members[0].GetProfilePath())
	reader := devnettest.NewClient(t, network, 0)
	require.Eventually(t, func() bool { return getPaidCents(t, reader) >= paidCents }, devnettest.Timeout,
		5*time.Millisecond)
	require.NoError(t, command.Process.Kill())
}

func TestKilledImportPaysEachRowOnceAndReconciles(t *testing.T) {
	t.Parallel()
	const rowCount = 50_000
	network, directory := devnettest.Start(t, devnet.Options{}), t.TempDir()
	payer, payee := network.Members[0].GetProfilePath(), network.Members[2].GetProfilePath()
	path, resultsPath := filepath.Join(directory, "payments.csv"), filepath.Join(directory, "results.csv")
	writePaymentFile(t, path, rowCount)
	require.Contains(t, requireCommand(t, "import", path, "--dry-run", "--profile", payer),
		"total EUR  500.00 (count 50000)")
	_, notifications := startProgram(t, "watch", "--after", "0", "--profile", payee)

	killImportMidway(t, network, path, 1)
	summary, exitCode := runClientCommand(t, payer, "import", path, "--results", resultsPath)
	require.Zero(t, exitCode)
	require.NotZero(t, summary["settled_earlier"])
	require.Equal(t, rowCount, getPaidCents(t, devnettest.NewClient(t, network, 0)))
	results, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	require.Equal(t, rowCount, strings.Count(string(results), ",settled,"))

	requireOutcome(t, "settled", 0, payee, "transfer", "firm-002/EUR", "firm-000/EUR", "1.50", "EUR", "--memo",
		"=refund")
	require.Equal(t, rowCount/100, strings.Count(readUntil(t, notifications, "=refund"), `"type":"credit"`))
	statement := requireCommand(t, "statement", "firm-002/EUR", "--profile", payee)
	require.Equal(t, rowCount/100, strings.Count(statement, "\ncredit,"))
	require.Regexp(t, `,'=refund,.*\nclosing,.*,1000003.50,`, statement)
	require.Contains(t, requireCommand(t, "positions", "--profile", payee), "\nfirm-000,EUR,500,5.00,1,1.50,3.50\n")
	page, _ := runClientCommand(t, payee, "history", "firm-002/EUR", "--limit", "500")
	page, _ = runClientCommand(t, payee, "history", "firm-002/EUR", "--before", page["next_before"].(string))
	require.Len(t, page["entries"], 1)
	require.NotContains(t, page, "next_before")
}

func TestImportExitStatusAndOfflineDryRun(t *testing.T) {
	t.Parallel()
	network, path := devnettest.Create(t, devnet.Options{ValidatorCount: 1, CandidateCount: 1}),
		filepath.Join(t.TempDir(), "payments.csv")
	profile := network.Members[0].GetProfilePath()
	writeRow := func(amount string) {
		row := fmt.Sprintf("a,%s,firm-000/EUR,firm-000/savings,%s,EUR,\n", time.Now().UTC().Format(time.DateOnly),
			amount)
		require.NoError(t, os.WriteFile(path, []byte(paymentHeader+row), 0o600))
	}
	writeRow("1.005")
	_, err := devnettest.RunCommand(t, "import", path, "--dry-run", "--skip-network-checks", "--profile", profile)
	require.ErrorContains(t, err, `line 2: amount "1.005" is ambiguous`)

	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	requireOutcome(t, "settled", 0, profile, "account", "open", "firm-000/savings", "EUR")
	writeRow("2000000")
	_, err = devnettest.RunCommand(t, "import", path, "--results", path, "--profile", profile)
	require.ErrorContains(t, err, "would replace the input file")
	_, err = devnettest.RunCommand(t, "import", path, "--results", path+".xml", "--profile", profile)
	require.ErrorContains(t, err, `line 2: id "a": rejected (insufficient_funds)`)
	failure, _ := errors.AsType[*exec.ExitError](err)
	require.Equal(t, exit.NotSettled, failure.ExitCode())
	status, err := os.ReadFile(path + ".xml")
	require.NoError(t, err)
	require.Contains(t, string(status), "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AM04</Cd>")
}

func TestImportThatCannotReportItsResultsExitsAsPending(t *testing.T) {
	t.Parallel()
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer fullDevice.Close()
	network, path := devnettest.Start(t, devnet.Options{}), filepath.Join(t.TempDir(), "payments.csv")
	writePaymentFile(t, path, 2)
	runImport := func(arguments ...string) (exitCode int) {
		command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t),
			append(arguments, "--profile", network.Members[0].GetProfilePath())...)
		command.Stdout = fullDevice
		require.Error(t, command.Run())
		return command.ProcessState.ExitCode()
	}
	require.Equal(t, 1, runImport("import", path, "--results", filepath.Join(path, "results.csv")))
	require.Zero(t, getPaidCents(t, devnettest.NewClient(t, network, 0)))
	require.Equal(t, exit.Pending, runImport("import", path), "status 1 would mean that nothing executed")
}
