package cli

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func newProcess(t *testing.T, profile string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(
		devnettest.NewContext(t),
		devnettest.BuildBinary(t),
		append(arguments, "--profile", profile)...)
}

func TestSignalsDuringAPendingTransferAreNotFinalOutcomes(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	profile := network.Members[0].GetProfilePath()
	transfer := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR"}
	requireOutcome(t, "settled", 0, profile, transfer...)
	require.NoError(t, errors.Join(network.Validators[2].Kill(), network.Validators[3].Kill()))

	const runtimeCrashCode, killedCode = 2, -1
	expectedCodes := map[syscall.Signal]int{
		syscall.SIGABRT: exit.Pending, syscall.SIGQUIT: exit.Pending, syscall.SIGTERM: exit.Pending,
		syscall.SIGSEGV: runtimeCrashCode, syscall.SIGKILL: killedCode,
	}
	var repeats [][]string
	for signal, expectedCode := range expectedCodes {
		process := newProcess(t, profile, transfer...)
		errorOutput, err := process.StderrPipe()
		require.NoError(t, errors.Join(err, process.Start()))
		line, _ := bufio.NewReader(errorOutput).ReadString('\n')
		lookupFlags, isSending := strings.CutPrefix(line, "sending with ")
		require.True(t, isSending, line)
		require.NoError(t, process.Process.Signal(signal))
		_, err = io.Copy(io.Discard, errorOutput)
		require.NoError(t, err)
		require.Error(t, process.Wait())
		require.Equal(t, expectedCode, process.ProcessState.ExitCode(), signal)
		require.NotContains(t, []int{0, exit.Error, exit.NotSettled}, expectedCode)
		repeats = append(repeats, strings.Fields(strings.ReplaceAll(lookupFlags, "'", "")))
	}

	require.NoError(t, errors.Join(network.Validators[2].Start(), network.Validators[3].Start()))
	for _, lookupFlags := range repeats {
		requireOutcome(t, "settled", 0, profile, append(transfer, lookupFlags...)...)
	}
	requireBalance(t, "999994.00", profile, "firm-000/EUR")
}

func TestAClosedOutputLosesNoReceipt(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{ValidatorCount: 1}).Members[0].GetProfilePath()
	reader, closedOutput, err := os.Pipe()
	require.NoError(t, errors.Join(err, reader.Close()))
	defer closedOutput.Close()
	runWithClosedOutput := func(arguments ...string) (exitCode int) {
		process := newProcess(t, profile, arguments...)
		process.Stdout, process.Stderr = closedOutput, closedOutput
		require.Error(t, process.Run())
		return process.ProcessState.ExitCode()
	}
	submitPath, statusPath := filepath.Join(t.TempDir(), "submit.json"), filepath.Join(t.TempDir(), "status.json")
	require.Equal(
		t,
		exit.Pending,
		runWithClosedOutput("account", "open", "firm-000/new", "EUR", "--id", "first", "--receipt", submitPath),
	)
	require.Equal(t, exit.ClosedOutput, runWithClosedOutput("status", "first", "--receipt", statusPath))
	require.Equal(t, exit.ClosedOutput, runWithClosedOutput("evidence"))
	requireOutcome(t, "settled", 0, profile, "receipt", "verify", submitPath)
	requireOutcome(t, "settled", 0, profile, "receipt", "verify", statusPath)
}

func TestARepeatIsMarked(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	member, changePath := network.Members[0], filepath.Join(t.TempDir(), "change.json")
	profile, homeDirectory := member.GetProfilePath(), filepath.Dir(member.GetProfilePath())
	for _, arguments := range [][]string{
		{
			"propose", "--genesis", homeDirectory + "/../genesis.json", "--output", changePath, "--author", member.Name,
			"set_address", member.Name, member.PeerAddress,
		},
		{"sign", changePath, "--key", member.GetPaymentKeyPath(), "--key", homeDirectory + "/keys/consensus.key"},
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	createdAt := time.Now().UTC().Format(time.RFC3339)
	for _, row := range []struct {
		commandLine, outcome string
		exitCode             int
	}{
		{"transfer firm-000/EUR firm-001/EUR 1 EUR --id rent", "settled", 0},
		{"transfer firm-000/EUR firm-001/EUR 1 EUR --id wages --created-at " + createdAt, "settled", 0},
		{"transfer firm-000/EUR firm-001/EUR 9999999 EUR --id large", "rejected", exit.NotSettled},
		{"governance submit " + changePath, "settled", 0},
		{"cancel unused --created-at " + createdAt, "cancelled", 0},
		{"cancel future --created-at " + time.Now().AddDate(0, 0, 1).Format(time.RFC3339), "cancelled", 0},
	} {
		arguments := strings.Fields(row.commandLine)
		require.NotContains(t, requireOutcome(t, row.outcome, row.exitCode, profile, arguments...), "repeat")
		require.Equal(
			t,
			true,
			requireOutcome(t, row.outcome, row.exitCode, profile, arguments...)["repeat"],
			row.commandLine,
		)
		output, _ := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
		require.Contains(t, output, "this repeat of the ID moved nothing")
	}
	requireBalance(t, "999998.00", profile, "firm-000/EUR")
}

func TestErrorsGiveAStepThatCanSucceed(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{GenesisTime: time.Now().AddDate(0, 0, -30)})
	profile, changePath := network.Members[0].GetProfilePath(), filepath.Join(t.TempDir(), "change.json")
	longAgo := time.Now().AddDate(0, 0, -20).UTC().Format(time.RFC3339)
	_, err := devnettest.RunCommand(
		t,
		"transfer",
		"firm-000/EUR",
		"firm-001/EUR",
		"1",
		"EUR",
		"--id",
		"old",
		"--created-at",
		longAgo,
		"--profile",
		profile,
	)
	require.ErrorContains(t, err, "pay with a new ID and time")
	require.NotContains(t, err.Error(), "submit it again")

	genesisPath := filepath.Join(filepath.Dir(profile), "..", "genesis.json")
	output, err := devnettest.RunCommand(
		t,
		"governance",
		"propose",
		"--genesis",
		genesisPath,
		"--output",
		changePath,
		"remove_firm",
		"firm-003",
	)
	require.NoError(t, err)
	require.Contains(t, output, "accounts of firm-003 is frozen")
	_, err = devnettest.RunCommand(t, "governance", "submit", changePath, "--profile", profile)
	require.ErrorContains(t, err, "firm-003/EUR holds 1000000.00 EUR")

	directory := t.TempDir()
	descriptorPath, admissionPath := filepath.Join(directory, "descriptor.json"), filepath.Join(directory, "admit.json")
	_, err = devnettest.RunCommand(t, "init", "firm", "large", "--home", directory, "--site", "local", "--stake", "2",
		"--peer-address", "127.0.0.1:1", "--payment-key", filepath.Join(directory, "payment.key"))
	require.NoError(t, err)
	_, err = devnettest.RunCommand(
		t,
		"governance",
		"propose",
		"--genesis",
		genesisPath,
		"--output",
		admissionPath,
		"admit_firm",
		descriptorPath,
	)
	require.NoError(t, err)
	_, err = devnettest.RunCommand(t, "governance", "check", admissionPath, "--admin", network.Members[0].AdminAddress)
	require.ErrorContains(t, err, "of 6 stake, so the chain halts unless")
}
