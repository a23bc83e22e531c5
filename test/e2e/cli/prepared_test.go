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
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// shortRetention is an ID retention whose end a test can wait for. An operation is refused unless it reaches a block
// within that time of its creation, so a shorter one can fail a test on a slow machine.
const shortRetention = 10 * time.Second

// startMemberPair starts two members on protocolVersion, with the ID retention of idRetention unless that is 0.
func startMemberPair(t *testing.T, protocolVersion uint32, idRetention time.Duration) *devnet.Network {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = protocolVersion
	if idRetention != 0 {
		parameters.IDRetentionMs = idRetention.Milliseconds()
	}
	return devnettest.Start(t, devnet.Options{ValidatorCount: 2, Parameters: parameters})
}

// addPaymentKeys gives member one further key for each role, and returns their files.
func addPaymentKeys(t *testing.T, member *devnet.Member, roles ...string) (paths []string) {
	keys := []string{member.PaymentKey.GetPublicKey().String()}
	var actions []string
	for _, role := range roles {
		path, key := generateKeyFile(t)
		paths = append(paths, path)
		keys = append(keys, key)
		actions = append(actions, "set_key_role", member.Name, key, role)
	}
	changeOwnKeys(t, member, paths,
		append([]string{"set_payment_keys", member.Name, strings.Join(keys, ",")}, actions...)...)
	return paths
}

// prepareExchange returns the file of a group that the first member submits, and which the second has approved.
func prepareExchange(t *testing.T, network *devnet.Network, groupID string) (path string) {
	seller, buyer := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	path = filepath.Join(t.TempDir(), "trade")
	requireCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "250000", "EUR", "--prepare", path+"-eur",
		"--profile", seller)
	requireCommand(t, "transfer", "firm-001/USD", "firm-000/USD", "275000", "USD", "--prepare", path+"-usd",
		"--profile", buyer)
	requireCommand(t, "group", path+"-eur", path+"-usd", "--id", groupID, "--prepare", path, "--profile", seller)
	requireCommand(t, "prepared", "approve", path, "--profile", buyer)
	return path
}

func TestOnlyItsPayerPreparesALegWithDetails(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	path := filepath.Join(t.TempDir(), "leg.json")
	arguments := []string{"transfer", "firm-001/USD", "firm-000/USD", "110", "USD", "--memo", "x", "--prepare", path}
	requireCommandError(t, "let firm-001 prepare it", network.Members[0].GetProfilePath(), arguments...)
	require.NoFileExists(t, path)
	requireCommand(t, append(arguments, "--profile", network.Members[1].GetProfilePath())...)
	require.FileExists(t, path)
}

func TestLegFileNeverSettlesOutsideItsGroup(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	seller, buyer := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	clerkPath := addPaymentKeys(t, network.Members[0], "EUR:max=1000000")[0]
	path := prepareExchange(t, network, "trade")
	for _, keyPath := range []string{clerkPath, network.Members[0].GetPaymentKeyPath()} {
		requireCommandError(t, "may be a leg", seller, "prepared", "submit", path+"-eur", "--key", keyPath)
	}
	leg, _ := runClientCommand(t, buyer, "prepared", "show", path+"-eur")
	require.Empty(t, leg["approvals"], "no other tool can take a signature from the file")
	requireCommandError(t, "approve the group's file", buyer, "prepared", "approve", path+"-eur")
	requireBalance(t, "1000000.00", seller, "firm-000/EUR")

	requireCommand(t, "prepared", "approve", path+"-eur", "--profile", seller)
	requireCommandError(t, "approved as a payment of its own", seller, "group", path+"-eur", path+"-usd")
	requireOutcome(t, "settled", 0, seller, "prepared", "submit", path)
}

func TestGroupOfSettledLegsIsNoFailure(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile, directory := network.Members[0].GetProfilePath(), t.TempDir()
	prepareLeg := func(id string) string {
		path := filepath.Join(directory, id)
		requireCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--id", id, "--prepare", path,
			"--profile", profile)
		return path
	}
	first, second, cancelled, unused := prepareLeg("first"), prepareLeg("second"), prepareLeg("cancelled"), prepareLeg("unused")
	requireOutcome(t, "settled", 0, profile, "group", first, second)
	repeat := requireOutcome(t, "possible_duplicate", exit.Pending, profile, "group", first, second)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "status", repeat["id"].(string))
	requireOutcome(t, "cancelled", 0, profile, "cancel", "cancelled")
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, "group", cancelled, second)
	requireRejection(t, "leg_id_used", profile, "group", cancelled, unused)
	requireBalance(t, "999998.00", profile, "firm-000/EUR")
}

func TestEitherFirmWithdrawsFromAGroup(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	seller, buyer := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	withdraw := func(profile, path string) int {
		_, exitCode := runClientCommand(t, profile, "prepared", "withdraw", path)
		return exitCode
	}
	path := prepareExchange(t, network, "buyer-withdraws")
	require.Zero(t, withdraw(buyer, path))
	requireOutcome(t, "rejected", exit.NotSettled, seller, "prepared", "submit", path)

	path = prepareExchange(t, network, "seller-withdraws")
	require.Zero(t, withdraw(seller, path))
	requireOutcome(t, "rejected", exit.NotSettled, seller, "prepared", "submit", path)
	requireBalance(t, "1000000.00", seller, "firm-000/EUR")

	path = prepareExchange(t, network, "too-late")
	requireOutcome(t, "settled", 0, seller, "prepared", "submit", path)
	require.Equal(t, exit.NotSettled, withdraw(buyer, path))
	require.Equal(t, exit.NotSettled, withdraw(seller, path))
}

func TestKeysAreCheckedBeforeAnIDIsConsumed(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	keyPaths := addPaymentKeys(t, network.Members[0], "EUR:approval=100", "read-only", "screening-only", "USD")
	clerk, auditor, screener, dollarClerk := keyPaths[0], keyPaths[1], keyPaths[2], keyPaths[3]
	hold := []string{"hold", "firm-000/EUR", "firm-001/EUR", "50", "EUR"}
	path := filepath.Join(t.TempDir(), "hold.json")
	requireCommand(t, append(hold, "--prepare", path, "--key", auditor, "--profile", profile)...)
	for keyPath, cause := range map[string]string{auditor: "is read-only", screener: "is screening-only"} {
		requireCommandError(t, cause, profile, "prepared", "approve", path, "--key", keyPath)
		requireCommandError(t, "exit status 1", profile, append(hold, "--key", keyPath)...)
	}
	requireCommand(t, "prepared", "approve", path, "--key", dollarClerk, "--profile", profile)
	requireCommandError(t, "would reject it with approval_required", profile,
		"prepared", "submit", path, "--key", clerk)
	requireCommand(t, "prepared", "approve", path, "--profile", profile)
	requireOutcome(t, "hold_opened", 0, profile, "prepared", "submit", path, "--key", clerk)
	require.Equal(t, true,
		requireOutcome(t, "hold_opened", 0, profile, "prepared", "submit", path, "--key", clerk)["repeat"])
}

func TestDailyLimitAndScreeningRoleFromTheCommandLine(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	clerk := addPaymentKeys(t, network.Members[0], "EUR:max=1000:daily=1500")[0]
	screener := addPaymentKeys(t, network.Members[1], "screening-only")[0]
	require.Contains(t, requireCommand(t, "keys", "list", "--profile", payer), "EUR up to 10.00, 15.00 a day")
	require.Contains(t, requireCommand(t, "keys", "list", "--profile", payee), "screening-only")
	hold := []string{"hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--key", clerk}
	first := requireOutcome(t, "hold_opened", 0, payer, hold...)
	_, err := devnettest.RunCommand(t, append(hold, "--id", "second", "--profile", payer)...)
	if strings.HasPrefix(first["block_time"].(string), time.Now().UTC().Format(time.DateOnly)) {
		require.ErrorContains(t, err, "daily_limit_exceeded")
		require.ErrorContains(t, err, "on a later UTC day or with another key")
		requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id",
			"second")
	}
	requireOutcome(t, "settled", 0, payee, "accept", "firm-000", first["id"].(string), "--key", screener)
	profile, err := client.ReadProfile(payee)
	require.NoError(t, err)
	profile.KeyFile = screener
	config, err := profile.BuildConfig()
	require.NoError(t, err)
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Submit(t.Context(), client.NewTransfer("firm-001/EUR", "firm-000/EUR", 1, "EUR"))
	require.ErrorContains(t, err, "is screening-only", "the API refuses the batch")
	requireCommandError(t, "is screening-only", payee, "return", "firm-000", first["id"].(string), "--key", screener)
}

func TestFileOfManyOperationsShowsTotalsAndGetsASecondSignature(t *testing.T) {
	const operationCount = 500
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	keyPaths := addPaymentKeys(t, network.Members[0], "EUR:approval=1", "EUR:approval=1")
	c := devnettest.NewClient(t, network, 0)
	var content []byte
	for index := range operationCount {
		operation := client.NewTransfer("firm-000/EUR", "firm-001/EUR", 250, "EUR")
		if index%5 == 0 {
			operation = client.NewHold("firm-000/EUR", "firm-001/EUR", 100, "EUR", time.Hour)
		}
		document, err := c.ExportPrepared(client.PreparedOperation{Submitter: "firm-000", Operation: operation})
		require.NoError(t, err)
		content = append(content, document...)
	}
	path := filepath.Join(t.TempDir(), "payments.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	shown := requireCommand(t, "prepared", "show", path, "--profile", profile)
	require.Less(t, strings.Count(shown, "\n"), 10)
	require.Contains(t, shown, "1000.00 EUR from firm-000 to firm-001; kind transfer, count 400")
	require.Contains(t, shown, "100.00 EUR from firm-000 to firm-001; kind hold, count 100")
	require.Equal(t, operationCount,
		strings.Count(requireCommand(t, "prepared", "show", path, "--all", "--profile", profile), "created at"))

	requireCommand(t, "prepared", "approve", path, "--key", keyPaths[0], "--profile", profile)
	requireCommandError(t, "approval_required", profile, "prepared", "submit", path, "--key", keyPaths[0])
	for range 2 {
		output, exitCode := runClientCommand(t, profile, "prepared", "submit", path, "--key", keyPaths[1])
		require.Zero(t, exitCode)
		require.Equal(t, map[string]any{"settled": 400.0, "hold_open": 100.0}, output["outcomes"])
	}
	requireBalance(t, "999000.00", profile, "firm-000/EUR")
}

func TestPreparedFileOfHoldsIsCountedByTheirStates(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	c := devnettest.NewClient(t, network, 0)
	writePreparedFile := func(submitter string, operations ...client.Operation) (path string) {
		var content []byte
		for _, operation := range operations {
			document, err := c.ExportPrepared(client.PreparedOperation{Submitter: submitter, Operation: operation})
			require.NoError(t, err)
			content = append(content, document...)
		}
		path = filepath.Join(t.TempDir(), "payments.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	requireCounts := func(expected map[string]any, expectedExitCode int, profile, action, path string) {
		output, exitCode := runClientCommand(t, profile, "prepared", action, path)
		require.Equal(t, expected, output["outcomes"])
		require.Equal(t, expectedExitCode, exitCode)
		if exitCode == exit.NotSettled {
			require.NotEmpty(t, output["unexpected"])
			for _, element := range output["unexpected"].([]any) {
				view := element.(map[string]any)
				require.Equal(t, view["hold_state"] == "hold_rejected", view["outcome"] == "released", view)
			}
		}
	}
	var holds, rejects []client.Operation
	for range 4 {
		holds = append(holds, client.NewHold("firm-000/EUR", "firm-001/EUR", 100, "EUR", time.Hour))
	}
	path := writePreparedFile("firm-000", holds...)
	requireCounts(map[string]any{"hold_open": 4.0}, 0, payer, "submit", path)
	requireOutcome(t, "settled", 0, payee, "accept", "firm-000", holds[0].ID)
	requireCounts(map[string]any{"hold_open": 3.0, "hold_accepted": 1.0}, 0, payer, "submit", path)

	for _, hold := range holds[1:3] {
		reject, err := client.NewReject(hold)
		require.NoError(t, err)
		rejects = append(rejects, reject)
	}
	requireCounts(map[string]any{"hold_rejected": 2.0}, 0, payee, "submit", writePreparedFile("firm-001", rejects...))
	expected := map[string]any{"hold_open": 1.0, "hold_accepted": 1.0, "hold_rejected": 2.0}
	requireCounts(expected, exit.NotSettled, payer, "submit", path)
	requireCounts(expected, exit.NotSettled, payer, "withdraw", path)

	repeat := requireOutcome(t, "released", exit.NotSettled, payer, "prepared", "submit",
		writePreparedFile("firm-000", holds[1]))
	require.Equal(t, "hold_rejected", repeat["hold_state"])
	height := fmt.Sprint(repeat["position"].(map[string]any)["height"])
	require.Regexp(t, "hold .* hold_opened .reserved, not paid", requireCommand(t, "block", height, "--profile", payer))
}
