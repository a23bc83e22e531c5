package operator_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// findFreeAddress returns a port on a random loopback host, which no other test or connection uses.
func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254)))
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// TestDeploymentGuide follows docs/operators/deployment.md, with one directory in place of each machine.
func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	run := func(format string, arguments ...any) string {
		t.Helper()
		return runCommand(t, joinPaths(root, fmt.Sprintf(format, arguments...))...)
	}
	names, endpoint := []string{"acme", "bravo", "cobalt", "delta"}, findFreeAddress(t)
	descriptors := []string{"./bank.json"}
	run("init issuer bank --currency EUR --payment-key ./bank.key --output ./bank.json")
	for index, name := range names {
		peerAddress, apiAddress := findFreeAddress(t), endpoint
		if index > 0 {
			apiAddress = findFreeAddress(t)
		}
		run("init firm %s --home ./%[1]s --site site-%d --peer-address %s --peer-listen %[3]s --payment-key "+
			"./%[1]s.key --api-listen %[4]s --admin-listen %s",
			name, index%2, peerAddress, apiAddress, findFreeAddress(t))
		descriptors = append(descriptors, "./"+name+"/descriptor.json")
		for _, path := range []string{name + ".key", filepath.Join(name, home.ConsensusKeyPath)} {
			info, err := os.Stat(filepath.Join(root, path))
			require.NoError(t, err)
			require.EqualValues(t, 0o600, info.Mode().Perm())
		}
	}

	var summaries []string
	for _, name := range names {
		rand.Shuffle(len(descriptors), func(a, b int) {
			descriptors[a], descriptors[b] = descriptors[b], descriptors[a]
		})
		summaries = append(
			summaries, run(
				"genesis create --name settlement --date 2025-01-01 --currency EUR:2 --output ./%s/genesis.json %s",
				name, strings.Join(descriptors, " "),
			),
		)
		require.Contains(t, summaries[len(summaries)-1], "payments a second that a member's volume allows")
		require.Contains(t, run("genesis check ./%s/genesis.json ./%[1]s/descriptor.json ./bank.json", name),
			name+" matches")
		node := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "node", "--home", filepath.Join(root, name))
		require.NoError(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() })
	}
	require.Len(t, slices.Compact(summaries), 1, "every firm assembles the same chain ID")

	for _, name := range []string{"acme", "bravo", "bank"} {
		run("profile create ./%s.toml --genesis ./acme/genesis.json --signer %[1]s --key ./%[1]s.key --endpoint "+
			"https://%s", name, endpoint)
	}
	devnettest.WaitUntil(t, "the first validator listens", func() bool {
		connection, err := net.Dial("tcp", endpoint)
		return err == nil && connection.Close() == nil
	})
	run("account open --profile ./acme.toml acme/main EUR")
	_, plaintextErr := devnettest.RunCommand(t, "account", "show", "acme/main", "--genesis",
		filepath.Join(root, "acme", "genesis.json"), "--endpoint", endpoint, "--timeout", "1s")
	require.Error(t, plaintextErr, "a local user without a key reads nothing")
	run("account open --profile ./bravo.toml bravo/main EUR")
	run("account issue --profile ./bank.toml acme/main 1000.00 EUR")
	run("transfer --profile ./acme.toml acme/main bravo/main 12.50 EUR")
	require.Contains(t, run("account show --profile ./bravo.toml bravo/main"), "12.50 EUR")
	var private struct{ ID string }
	transferOutput := run("transfer --profile ./acme.toml acme/main bravo/main 1.00 EUR --memo secret --json")
	require.NoError(t, json.Unmarshal([]byte(transferOutput), &private))
	lookUp := "status " + private.ID + " --of acme --profile ./bravo.toml"
	require.Contains(t, run("%s", lookUp), "secret")
	checkIndexOfDeploymentGuide(t, root, endpoint)
	// A payment key in a token decrypts nothing, so the encryption key alone must, and the payment key must not.
	require.NoError(t, os.Rename(filepath.Join(root, "bravo-encryption.key"), filepath.Join(root, "moved.key")))
	require.NotContains(t, run("%s", lookUp), "secret")
	require.Contains(t, run("%s --encryption-key ./moved.key", lookUp), "secret")
	output, err := devnettest.RunCommand(t,
		joinPaths(root, "transfer --profile ./bravo.toml acme/main bravo/main 1.00 EUR")...)
	require.Error(t, err)
	require.Contains(t, output, "not_authorized")
}

// checkIndexOfDeploymentGuide gives bravo's index only the files that the guide installs.
func checkIndexOfDeploymentGuide(t *testing.T, root, endpoint string) {
	guide, err := os.ReadFile("../../docs/operators/deployment.md")
	require.NoError(t, err)
	installed := regexp.MustCompile(`install -o wickerline-index -m 600 (.*) /var`).FindSubmatch(guide)
	directory := t.TempDir()
	for _, name := range strings.Fields(string(installed[1])) {
		if suffix, isKey := strings.CutPrefix(name, "payment"); isKey {
			require.NoError(t, os.Link(filepath.Join(root, "bravo"+suffix), filepath.Join(directory, name)))
		}
	}
	runCommand(t, joinPaths(directory, "profile create ./client.toml --signer bravo --key ./payment.key --genesis "+
		filepath.Join(root, "acme", "genesis.json")+" --endpoint https://"+endpoint)...)
	runCommand(t, joinPaths(directory, "index --profile ./client.toml")...)
	require.Contains(t, runCommand(t, joinPaths(directory, "history bravo/main --json --profile ./client.toml")...), "secret")
}

// joinPaths splits commandLine into words, and resolves those that start with "./" against root.
func joinPaths(root, commandLine string) []string {
	words := strings.Fields(commandLine)
	for index, word := range words {
		if strings.HasPrefix(word, "./") {
			words[index] = filepath.Join(root, word)
		}
	}
	return words
}

func TestSetUpAndProposalErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	const initFirm = "init firm acme --home ./acme --site east --payment-key ./acme.key --peer-address "
	const createGenesis = "genesis create --name chain --currency EUR:2 --output "
	runCommand(t, joinPaths(root, initFirm+"first.example:7400")...)
	runCommand(t, joinPaths(root, createGenesis+"./genesis.json ./acme/descriptor.json")...)
	first, err := operator.ReadDescriptor(filepath.Join(root, "acme", operator.DescriptorFileName))
	require.NoError(t, err)
	first.Firm.Stake = 100
	require.NoError(t, operator.WriteJSON(filepath.Join(root, "edited.json"), first))
	require.Contains(t, runCommand(t, joinPaths(root, initFirm+"second.example:7400")...),
		first.Firm.ConsensusKey.String(), "a second run keeps the key")

	const propose = "governance propose --genesis ./genesis.json --output ./change.json "
	for commandLine, expected := range map[string]string{
		initFirm + "host": "must be HOST:PORT",
		strings.Replace(initFirm, "firm acme", "firm other", 1) + "host:1":         "is the home of acme",
		createGenesis + "./genesis.json ./acme/descriptor.json":                    "file exists",
		createGenesis + "./new.json ./edited.json":                                 "is invalid",
		createGenesis + "./new.json ./acme/descriptor.json ./acme/descriptor.json": "repeats the name",
		createGenesis + "./new.json ./acme/descriptor.json --currency USD":         "must be CODE:DECIMALS",
		createGenesis + "./new.json ./acme/descriptor.json --site-order eats":      "does not list exactly",
		"genesis check ./genesis.json ./acme/descriptor.json":                      "differs from",
		propose + "set_stake acme":                                                 "expected: set_stake NAME STAKE",
		propose + "set_stake acme 1.5":                                             "not an unsigned",
		propose + "mint acme":                                                      `action "mint" is unknown`,
		propose + "set_issuer ./acme/descriptor.json": "descriptor for the action " +
			"admit_firm",
		propose + "--author acme set_stake acme 2":        "needs a vote",
		"governance sign ./genesis.json --key ./acme.key": "unknown key",
	} {
		_, err := devnettest.RunCommand(t, joinPaths(root, commandLine)...)
		require.ErrorContains(t, err, expected, commandLine)
	}
}

func TestRepeatedInitNeverReplacesAPaymentKeyThatWasMovedAway(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	arguments := joinPaths(root,
		"init firm acme --home ./acme --site east --peer-address acme.example:7400 --payment-key ./payment.key")
	runCommand(t, arguments...)
	require.NoError(t, os.Rename(filepath.Join(root, "payment.key"), filepath.Join(root, "moved.key")))
	_, err := devnettest.RunCommand(t, arguments...)
	require.ErrorContains(t, err, "wickerline keys generate")
	require.NoFileExists(t, filepath.Join(root, "payment.key"))
}

func TestInitAcceptsAPaymentKeyInTheNewHomeAndReportsKeptAddresses(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	const initFirm = "init firm acme --home ./acme --site east --payment-key ./acme/payment.key --peer-address "
	require.NotContains(t, runCommand(t, joinPaths(root, initFirm+"acme.example:7400")...), "config.toml keeps")
	require.Contains(t, runCommand(t, joinPaths(root, initFirm+"acme.example:8400")...),
		`config.toml keeps peer.listen_address ":7400"`)
}
