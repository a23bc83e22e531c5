package cli

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func requireRejection(t *testing.T, expectedReason, profile string, arguments ...string) {
	t.Helper()
	require.Equal(t, expectedReason, requireOutcome(t, "rejected", exit.NotSettled, profile, arguments...)["reason"])
}

func requireCommandError(t *testing.T, expected, profile string, arguments ...string) {
	t.Helper()
	_, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
	require.ErrorContains(t, err, expected, arguments)
}

func generateKeyFile(t *testing.T) (path, publicKey string) {
	path = filepath.Join(t.TempDir(), "new.key")
	return path, strings.TrimSpace(requireCommand(t, "keys", "generate", path))
}

// changeOwnKeys applies actions as the member's own change, signed also by the keys at newKeyPaths.
func changeOwnKeys(t *testing.T, member *devnet.Member, newKeyPaths []string, actions ...string) {
	t.Helper()
	profile, err := client.ReadProfile(member.GetProfilePath())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "change.json")
	propose := []string{
		"governance",
		"propose",
		"--genesis",
		profile.GenesisFile,
		"--author",
		member.Name,
		"--output",
		path,
	}
	requireCommand(t, append(propose, actions...)...)
	consensusKeyPath := filepath.Join(member.Directory, home.ConsensusKeyPath)
	for _, keyPath := range append(newKeyPaths, member.GetPaymentKeyPath(), consensusKeyPath) {
		requireCommand(t, "governance", "sign", path, "--key", keyPath)
	}
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "governance", "submit", path)
}

// searchDirectory returns the contents of every file below directory, and the private keys among them.
func searchDirectory(t *testing.T, directory string) (contents string, keyFlags []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if _, err := client.ReadKey(path); err == nil {
			keyFlags = append(keyFlags, "--encryption-key", path)
		}
		data, err := os.ReadFile(path)
		contents += string(data)
		return err
	}))
	return contents, keyFlags
}

func TestOnlyPayerAndPayeeReadDetailsAcrossKeyRotations(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	payer, payee, third := network.Members[0], network.Members[1], network.Members[2]
	const memo, name = "salary for January", "Ada Lovelace"
	buildTransfer := func(id string) []string {
		return []string{
			"transfer",
			"firm-000/EUR",
			"firm-001/EUR",
			"5",
			"EUR",
			"--id",
			id,
			"--memo",
			memo,
			"--detail",
			"Cdtr/Nm=" + name,
		}
	}
	first := requireOutcome(t, "settled", 0, payer.GetProfilePath(), buildTransfer("before-rotation")...)

	// The payer replaces its payment key, and the payee publishes a separate encryption key.
	payerKeyPath, payerKey := generateKeyFile(t)
	payeeKeyPath, payeeKey := generateKeyFile(t)
	changeOwnKeys(t, payer, []string{payerKeyPath}, "set_payment_keys", payer.Name, payerKey)
	changeOwnKeys(t, payee, []string{payeeKeyPath}, "set_encryption_key", payee.Name, payeeKey)
	payerFlags := []string{"--key", payerKeyPath, "--encryption-key", payer.GetPaymentKeyPath()}
	payeeFlags := []string{"--encryption-key", payeeKeyPath}
	runAsPayer := func(expectedOutcome string, expectedCode int, arguments ...[]string) map[string]any {
		return requireOutcome(t, expectedOutcome, expectedCode, payer.GetProfilePath(), slices.Concat(arguments...)...)
	}
	second := runAsPayer("settled", 0, buildTransfer("after-rotation"), payerFlags)

	retry := append(buildTransfer("before-rotation"), "--created-at", first["created_at"].(string))
	require.Subset(t, runAsPayer("settled", 0, retry, payerFlags),
		map[string]any{"repeat": true, "position": first["position"]})
	// Without the original's key, neither the same details nor others of equal length have a known outcome.
	otherRetry := slices.Clone(retry)
	otherRetry[slices.Index(otherRetry, memo)] = strings.Repeat("x", len(memo))
	for _, arguments := range [][]string{retry, otherRetry, buildTransfer("before-rotation")} {
		runAsPayer("pending", exit.Pending, arguments, payerFlags[:2])
	}
	runAsPayer("settled", 0, buildTransfer("before-rotation"), payerFlags)
	runAsPayer("conflict", exit.NotSettled, otherRetry, payerFlags)
	runAsPayer("conflict", exit.NotSettled, retry, payerFlags, []string{"--detail", "Dbtr/Nm=Other"})
	requireBalance(t, "1000010.00", payee.GetProfilePath(), "firm-001/EUR")

	lookUp := func(reader *devnet.Member, id string, flags []string) string {
		arguments := []string{"status", id, "--of", payer.Name, "--min-height", fmt.Sprint(second["proof_height"])}
		output, err := json.Marshal(
			requireOutcome(t, "settled", 0, reader.GetProfilePath(), append(arguments, flags...)...),
		)
		require.NoError(t, err)
		return string(output)
	}
	require.NotContains(t, lookUp(payee, "after-rotation", nil), memo, "the replaced key reads no new details")
	lookUp(third, "after-rotation", nil) // Its validator now holds both payments.
	require.NoError(t, network.Validators[third.Index].Stop())
	disk, thirdFlags := searchDirectory(t, third.Directory)
	require.Len(t, thirdFlags, 4, "its payment key and its consensus key")
	for _, id := range []string{"before-rotation", "after-rotation"} {
		require.True(t, strings.Contains(disk, id), "the disk holds operation %s", id)
		for _, secret := range []string{memo, name} {
			require.Contains(t, lookUp(payer, id, payerFlags), secret)
			require.Contains(t, lookUp(payee, id, payeeFlags), secret)
			require.NotContains(t, lookUp(third, id, thirdFlags), secret)
			require.False(t, strings.Contains(disk, secret), "the disk holds %q", secret)
		}
	}
}

func TestProposeFindsTheGenesisFileThroughTheProfile(t *testing.T) {
	directory := t.TempDir()
	requireCommand(t, "devnet", "generate", "--directory", directory)
	t.Setenv(connection.ProfileVariable, filepath.Join(directory, "firm-000", "client.toml"))
	_, publicKey := generateKeyFile(t)
	requireCommand(t, "governance", "propose", "--author", "firm-000", "--output",
		filepath.Join(directory, "change.json"),
		"set_encryption_key", "firm-000", publicKey)
}

func TestHoldsAndReturnsFromTheCommandLine(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	buildHold := func(id string) []string {
		return []string{"hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id}
	}
	requireOutcome(t, "settled", 0, payee, "account", "require-holds", "firm-001/EUR")
	requireRejection(t, "hold_required", payer, "transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR")

	receiptPath := filepath.Join(t.TempDir(), "hold.json")
	requireOutcome(t, "hold_opened", 0, payer,
		append(buildHold("accepted"), "--memo", "invoice 17", "--receipt", receiptPath)...)
	require.Equal(t, true,
		requireOutcome(t, "hold_opened", 0, payer, append(buildHold("accepted"), "--memo", "invoice 17")...)["repeat"])
	requireOutcome(t, "hold_opened", 0, payer, buildHold("rejected")...)
	account, _ := runClientCommand(t, payer, "account", "show", "firm-000/EUR")
	require.Subset(t, account, map[string]any{"balance": "1000000.00", "held": "20.00", "available": "999980.00"})

	requireRejection(t, "unknown_original", payee, "return", "firm-000", "accepted")
	requireOutcome(t, "settled", 0, payee, "accept", "firm-000", "accepted", "--original", receiptPath)
	requireRejection(t, "hold_accepted", payee, "reject", "firm-000", "accepted")
	requireOutcome(t, "settled", 0, payee, "reject", "firm-000", "rejected", "--memo", "account closed")
	requireOutcome(t, "settled", 0, payee, "return", "firm-000", "accepted", "2.50")
	requireRejection(t, "return_exceeds_original", payee, "return", "firm-000", "accepted")
	account, _ = runClientCommand(t, payer, "account", "show", "firm-000/EUR")
	require.Equal(t, "999992.50", account["balance"])
	require.NotContains(t, account, "held")

	requireOutcome(t, "hold_rejected", exit.NotSettled, payer, "status", "rejected")
	requireCommandError(t, "rejected: nothing was paid", payer, "status", "rejected")

	requireCommandError(t, "only that account's owner can accept", payer, "accept", "firm-000", "accepted")
	requireCommandError(t, "nothing was sent: cannot find payment", payee, "accept", "firm-000", "absent")
	requireCommandError(t, "must be from 1ms to 720h", payer, append(buildHold("long"), "--expires-in", "721h")...)
	requireCommandError(t, "must be PATH=TEXT", payer, append(buildHold("bad"), "--detail", "Dbtr/Nm")...)
}

func TestPaymentVersusPaymentFromTheCommandLine(t *testing.T) {
	t.Parallel()
	network, directory := devnettest.Start(t, devnet.Options{}), t.TempDir()
	seller, buyer := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	prepareTrade := func(id, dollars string) (path string) {
		path = filepath.Join(directory, id)
		requireCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "100", "EUR", "--memo", "deal 7", "--prepare",
			path+"-eur", "--profile", seller)
		requireCommand(t, "transfer", "firm-001/USD", "firm-000/USD", dollars, "USD", "--id", id, "--prepare",
			path+"-usd", "--profile", buyer)
		requireCommand(t, "group", path+"-eur", path+"-usd", "--prepare", path, "--profile", seller)
		requireCommandError(t, "needs the approval of firm-001", seller, "prepared", "submit", path)
		require.Contains(t, requireCommand(t, "prepared", "show", path, "--profile", buyer), "deal 7")
		requireCommand(t, "prepared", "approve", path, "--profile", buyer)
		return path
	}
	requireRejection(t, "insufficient_funds", seller, "prepared", "submit", prepareTrade("unfunded", "2000000"))
	requireBalance(t, "1000000.00", seller, "firm-000/EUR")

	path := prepareTrade("funded", "110")
	requireCommandError(t, "only that firm can submit it", buyer, "prepared", "submit", path)
	requireOutcome(t, "settled", 0, seller, "prepared", "submit", path)
	require.Equal(t, true, requireOutcome(t, "settled", 0, seller, "prepared", "submit", path)["repeat"])
	require.Equal(t, "group", requireOutcome(t, "settled", 0, buyer, "status", "funded")["kind"])
	requireCommand(t, "prepared", "approve", path+"-usd", "--profile", buyer)
	require.Equal(t, true, requireOutcome(t, "settled", 0, buyer, "prepared", "submit", path+"-usd")["repeat"])
	requireBalance(t, "999900.00", seller, "firm-000/EUR")
	requireBalance(t, "1000110.00", seller, "firm-000/USD")
}

func TestKeyRolesFromTheCommandLine(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	member, profile := network.Members[0], network.Members[0].GetProfilePath()
	clerkPath, clerk := generateKeyFile(t)
	checkerPath, checker := generateKeyFile(t)
	auditorPath, auditor := generateKeyFile(t)
	changeOwnKeys(t, member, []string{clerkPath, checkerPath, auditorPath}, "set_payment_keys", member.Name,
		strings.Join([]string{member.PaymentKey.GetPublicKey().String(), clerk, checker, auditor}, ","), "set_key_role",
		member.Name, clerk, "EUR:max=100000:approval=1000", "set_key_role", member.Name, checker, "EUR:approval=1",
		"set_key_role", member.Name, auditor, "read-only")
	require.Contains(t, requireCommand(t, "keys", "list", "--profile", profile),
		"EUR up to 1000.00 with a second signature above 10.00")

	buildTransfer := func(keyPath, amount, currency string) []string {
		return []string{"transfer", "firm-000/" + currency, "firm-001/" + currency, amount, currency, "--key", keyPath}
	}
	requireOutcome(t, "settled", 0, profile, buildTransfer(clerkPath, "10", "EUR")...)
	requireRejection(t, "approval_required", profile, buildTransfer(clerkPath, "10.01", "EUR")...)
	requireRejection(t, "key_limit_exceeded", profile, buildTransfer(clerkPath, "1000.01", "EUR")...)
	requireRejection(t, "key_limit_exceeded", profile, buildTransfer(clerkPath, "1", "USD")...)
	path := filepath.Join(t.TempDir(), "large.json")
	prepare := append(buildTransfer(clerkPath, "990", "EUR"), "--memo", "rent", "--prepare", path)
	requireCommandError(t, "lacks the encryption key of firm-000", profile, prepare...)
	firmFlags := []string{"--encryption-key", member.GetPaymentKeyPath(), "--profile", profile}
	requireCommand(t, append(prepare, firmFlags...)...)
	require.Contains(t, requireCommand(t, append([]string{"prepared", "show", path}, firmFlags...)...), "rent")
	csvPath := filepath.Join(t.TempDir(), "payments.csv")
	require.NoError(t, os.WriteFile(csvPath, []byte("id,created_at,debit_account,credit_account,amount,currency,memo\n"+
		"rent-1,"+display.FormatTimeMs(time.Now().UnixMilli())+",firm-000/EUR,firm-001/EUR,1,EUR,rent\n"), 0o600))
	requireCommandError(t, "nothing was submitted", profile, "import", csvPath, "--key", clerkPath)
	settings, err := client.ReadProfile(profile)
	require.NoError(t, err)
	requireCommand(t, "import", csvPath, "--dry-run", "--genesis", settings.GenesisFile, "--signer", member.Name,
		"--endpoint", settings.Endpoints[0], "--index", filepath.Join(t.TempDir(), "firm.index"))
	requireCommand(t, "prepared", "approve", path, "--key", checkerPath, "--profile", profile)
	requireOutcome(t, "settled", 0, profile, "prepared", "submit", path, "--key", clerkPath)

	requireCommandError(t, "is read-only", profile, buildTransfer(auditorPath, "1", "EUR")...)
	requireBalance(t, "999000.00", profile, "firm-000/EUR")
}
