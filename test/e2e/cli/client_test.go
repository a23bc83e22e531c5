package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// runClientCommand runs the program with profile and --json, and returns its output and exit code.
func runClientCommand(t *testing.T, profile string, arguments ...string) (output map[string]any, exitCode int) {
	t.Helper()
	text, err := devnettest.RunCommand(t, append(arguments, "--profile", profile, "--json")...)
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		exitCode = failure.ExitCode()
	}
	require.NoError(t, json.Unmarshal([]byte(text), &output), "%v: %v", arguments, err)
	return output, exitCode
}

func requireOutcome(
	t *testing.T, expectedOutcome string, expectedCode int, profile string, arguments ...string,
) map[string]any {
	t.Helper()
	output, exitCode := runClientCommand(t, profile, arguments...)
	require.Equal(t, expectedOutcome, output["outcome"], "%v: %v", arguments, output)
	require.Equal(t, expectedCode, exitCode, arguments)
	return output
}

func requireBalance(t *testing.T, expected, profile, account string) {
	t.Helper()
	output, _ := runClientCommand(t, profile, "account", "show", account)
	require.Equal(t, expected, output["balance"])
}

func TestClientCommandsOnARunningNetwork(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	profile, issuerProfile := network.Members[0].GetProfilePath(), network.GetIssuerProfilePath()
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")

	transfer := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "33.95", "EUR", "--id", "invoice-1"}
	original := requireOutcome(t, "settled", 0, profile, append(transfer, "--receipt", receiptPath)...)
	require.Equal(t, "3395", original["minor_units"])
	repeat := requireOutcome(t, "settled", 0, profile, transfer...)
	require.Equal(t, true, repeat["repeat"])
	delete(repeat, "repeat")
	require.Equal(t, original, repeat, "the same command returns the original receipt")
	require.Equal(t, original, requireOutcome(t, "settled", 0, network.Members[1].GetProfilePath(), "status",
		"invoice-1", "--of", "firm-000", "--min-height", fmt.Sprint(original["proof_height"])))
	requireOutcome(t, "conflict", exit.NotSettled, profile, append(transfer, "--memo", "changed")...)
	requireOutcome(t, "rejected", exit.NotSettled, profile, "transfer", "firm-001/EUR", "firm-000/EUR", "1", "EUR")
	requireOutcome(t, "pending", exit.Pending, profile, "status", "invoice-2")
	requireOutcome(t, "cancelled", 0, profile, "cancel", "invoice-2")
	requireOutcome(t, "settled", exit.NotSettled, profile, "cancel", "invoice-1")
	requireBalance(t, "999966.05", profile, "firm-000/EUR")
	block, _ := runClientCommand(t, profile, "block", fmt.Sprint(original["proof_height"]))
	require.Subset(t, block["operations"].([]any)[0], map[string]any{"id": "invoice-1", "amount": "33.95"})

	issuerAccount := network.Genesis.Issuers[0].Name + "/reserve"
	requireOutcome(t, "settled", 0, issuerProfile, "account", "open", issuerAccount, "JPY")
	requireOutcome(t, "settled", 0, issuerProfile, "account", "issue", issuerAccount, "500", "JPY")
	requireBalance(t, "500", issuerProfile, issuerAccount)
	requireOutcome(t, "settled", 0, issuerProfile, "account", "redeem", issuerAccount, "500", "JPY")
	requireOutcome(t, "settled", 0, issuerProfile, "account", "close", issuerAccount)

	for expected, arguments := range map[string][]string{
		"never rounded":      {"transfer", "firm-000/EUR", "firm-001/EUR", "1.005", "EUR"},
		"is unknown":         {"transfer", "firm-000/EUR", "firm-001/EUR", "1", "XTS"},
		"must have 1 to 36":  {"transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--id", "é"},
		"does not exist yet": {"block", "99999999"},
		"does not exist":     {"account", "show", "firm-000/absent"},
	} {
		_, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
		require.ErrorContains(t, err, expected)
	}
	for expected, arguments := range map[string][]string{
		"999966.05": {"account", "list", "firm-000/"}, "no evidence": {"evidence"}, "ready": {"status"},
	} {
		output, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
		require.NoError(t, err)
		require.Contains(t, output, expected)
	}

	require.NoError(t, errors.Join(network.Validators[2].Kill(), network.Validators[3].Kill()))
	pending := requireOutcome(t, "pending", exit.Pending, profile, "transfer", "firm-000/USD", "firm-001/USD", "0.29",
		"USD", "--timeout", "1s")
	require.NoError(t, errors.Join(network.Validators[2].Start(), network.Validators[3].Start()))
	requireOutcome(t, "settled", 0, profile, "transfer", "firm-000/USD", "firm-001/USD", "0.29", "USD", "--id",
		pending["id"].(string), "--created-at", pending["created_at"].(string))
	requireBalance(t, "999999.71", profile, "firm-000/USD")

	require.NoError(t, network.StopAll())
	require.Equal(t, original, requireOutcome(t, "settled", 0, profile, "receipt", "verify", receiptPath))
	_, err := devnettest.RunCommand(t, "receipt", "verify", receiptPath, "--profile",
		devnettest.Create(t, devnet.Options{}).Members[0].GetProfilePath())
	require.ErrorContains(t, err, "NOT valid")
	_, err = devnettest.RunCommand(t, append(transfer, "--profile", profile)...)
	require.ErrorContains(t, err, "nothing was sent")
}

func TestReceiptFileIsCheckedBeforeAnythingIsSent(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{}).Members[0].GetProfilePath()
	directory := t.TempDir()
	receiptPath, otherPath := filepath.Join(directory, "receipt.json"), filepath.Join(directory, "payment.key")
	require.NoError(t, os.WriteFile(otherPath, []byte("key"), 0o600))
	buildTransfer := func(id, path string) []string {
		return []string{"transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--id", id, "--receipt", path}
	}
	original := requireOutcome(t, "settled", 0, profile, buildTransfer("first", receiptPath)...)
	for expected, path := range map[string]string{
		"no such file": filepath.Join(directory, "absent", "receipt.json"), `operation "first"`: receiptPath,
		"not a receipt": otherPath,
	} {
		_, err := devnettest.RunCommand(t, append(buildTransfer("second", path), "--profile", profile)...)
		require.ErrorContains(t, err, "nothing was sent")
		require.ErrorContains(t, err, expected)
	}
	_, err := devnettest.RunCommand(t, "status", "first", "--receipt", otherPath, "--profile", profile)
	require.ErrorContains(t, err, "not a receipt")
	requireOutcome(t, "pending", exit.Pending, profile, "status", "second", "--receipt",
		filepath.Join(directory, "unused.json"))
	require.NoFileExists(t, filepath.Join(directory, "unused.json"))

	requireOutcome(t, "settled", 0, profile, buildTransfer("first", receiptPath)...)
	requireOutcome(t, "conflict", exit.NotSettled, profile,
		append(buildTransfer("first", receiptPath), "--memo", "changed")...)
	output, _ := devnettest.RunCommand(t, "cancel", "first", "--receipt", receiptPath, "--profile", profile)
	require.Equal(t, original, requireOutcome(t, "settled", 0, profile, "receipt", "verify", receiptPath),
		"a cancel's receipt names no amount or payee")
	require.Contains(t, output, "the cancel had no effect")

	conflictPath := filepath.Join(directory, "conflict.json")
	requireOutcome(t, "conflict", exit.NotSettled, profile,
		append(buildTransfer("first", conflictPath), "--memo", "changed")...)
	requireOutcome(t, "settled", 0, profile, buildTransfer("first", conflictPath)...)
	require.Equal(t, original, requireOutcome(t, "settled", 0, profile, "receipt", "verify", conflictPath))
	requireBalance(t, "999999.00", profile, "firm-000/EUR")
	if _, err := os.Stat("/dev/full"); err == nil {
		requireOutcome(t, "settled", exit.Pending, profile, buildTransfer("third", "/dev/full")...)
	}
}

func TestChainThatHasForgottenIDsRequiresTheCreationTime(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{
		GenesisTime: time.Now().AddDate(0, 0, -8),
	}).Members[0].GetProfilePath()
	transfer := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR"}
	requireOutcome(t, "settled", 0, profile, transfer...)
	for _, arguments := range [][]string{
		append(transfer, "--id", "old"), append(transfer, "--id", "old", "--sign-only"), {"cancel", "old"},
	} {
		_, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
		require.ErrorContains(t, err, "old IDs have expired")
	}
	createdAt := time.Now().UTC().Format(time.RFC3339)
	requireOutcome(t, "pruned", exit.Pending, profile, "status", "old")
	requireOutcome(t, "pending", exit.Pending, profile, "status", "old", "--created-at", createdAt)
	requireOutcome(t, "settled", 0, profile, append(transfer, "--id", "old", "--created-at", createdAt)...)
	requireOutcome(t, "settled", 0, profile, "status", "old")
}

func TestCurlSubmitsOverMutualTLS(t *testing.T) {
	t.Parallel()
	if version, err := exec.Command("curl", "--version").Output(); err != nil ||
		!strings.Contains(string(version), "OpenSSL") {
		t.Skip("needs curl built with OpenSSL, which supports Ed25519 client certificates")
	}
	network := devnettest.Start(t, devnet.Options{ConfigOverrides: []string{"api.require_tls = true"}})
	member, directory := network.Members[0], t.TempDir()
	profile, err := client.ReadProfile(member.GetProfilePath())
	require.NoError(t, err)
	runCommand := func(arguments ...string) string {
		output, err := devnettest.RunCommand(t, arguments...)
		require.NoError(t, err)
		return strings.TrimSpace(output)
	}
	body := runCommand("transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--sign-only", "--profile",
		member.GetProfilePath())
	runCurl := func(keyPath string, serverKey chain.PublicKey) (string, error) {
		certificatePath := filepath.Join(directory, "client.crt")
		require.NoError(t,
			os.WriteFile(certificatePath, []byte(runCommand("keys", "certificate", member.Name, keyPath)), 0o600))
		output, err := exec.CommandContext(devnettest.NewContext(t), "curl", "--silent", "--show-error", "--noproxy",
			"*", "--cert", certificatePath, "--key", keyPath,
			"--insecure", "--pinnedpubkey", runCommand("keys", "pin", serverKey.String()), "--header",
			"Content-Type: application/json", "--data", body,
			"https://"+member.APIAddress+apiv1.SettlementServiceSubmitProcedure).CombinedOutput()
		return string(output), err
	}
	serverKey, unknownKeyPath := network.Genesis.Firms[0].ConsensusKey, filepath.Join(directory, "unknown.key")
	require.Equal(t, runCommand("keys", "generate", unknownKeyPath), runCommand("keys", "show", unknownKeyPath))
	_, err = runCurl(unknownKeyPath, serverKey)
	require.Error(t, err, "unknown client key")
	_, err = runCurl(profile.KeyFile, network.Genesis.Firms[1].ConsensusKey)
	require.Error(t, err, "another validator's pin")
	output, err := runCurl(profile.KeyFile, serverKey)
	require.NoError(t, err, output)
	require.Contains(t, output, `"settled"`)

	profilePath := filepath.Join(directory, "client.toml")
	runCommand("profile", "create", profilePath, "--genesis", profile.GenesisFile, "--signer", member.Name, "--key",
		profile.KeyFile, "--endpoint", "https://"+member.APIAddress)
	requireBalance(t, "999999.00", profilePath, "firm-000/EUR")
}
