package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// setUpFirm runs the set-up commands for a chain of one firm, and returns a function that expands "@" in a
// command line to their directory.
func setUpFirm(t *testing.T) (expand func(commandLine string) []string) {
	directory := t.TempDir()
	expand = func(commandLine string) []string {
		return strings.Split(strings.ReplaceAll(commandLine, "@", directory+"/"), " ")
	}
	for _, commandLine := range []string{
		"init firm acme --home @ --site london --peer-address 127.0.0.1:7400 --payment-key @payment.key",
		"genesis create --name test --currency EUR:2 --output @genesis.json @descriptor.json",
		"profile create @client.toml --genesis @genesis.json --signer acme --key @payment.key --endpoint " +
			"127.0.0.1:7401",
		"governance propose --genesis @genesis.json --output @change.json add_currency CHF 2",
	} {
		_, err := devnettest.RunCommand(t, expand(commandLine)...)
		require.NoError(t, err)
	}
	return expand
}

// editFile replaces oldText in the file at path until the test ends, and returns the line of newText's end.
func editFile(t *testing.T, path, oldText, newText string) (line int) {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	before, after, found := strings.Cut(string(original), oldText)
	require.True(t, found, "%s lacks %q", path, oldText)
	require.NoError(t, os.WriteFile(path, []byte(before+newText+after), 0o600))
	t.Cleanup(func() { require.NoError(t, os.WriteFile(path, original, 0o600)) })
	return 1 + strings.Count(before+newText, "\n")
}

func TestMistakenFlagsAreErrors(t *testing.T) {
	t.Parallel()
	expand := setUpFirm(t)
	const (
		initFirm = "init firm other --home @other --site london --payment-key @other.key --peer-address "
		create   = "genesis create --name test --output @other.json @descriptor.json --currency "
		propose  = "governance propose --genesis @genesis.json --output @other.json "
		transfer = "transfer acme/a acme/b 1 EUR --sign-only --profile @client.toml "
	)
	for commandLine, expected := range map[string]string{
		initFirm + "a:1 --stake 010":                          "without a leading zero",
		initFirm + "a:1 --stake 0x10":                         "decimal digits",
		initFirm + "a:1 --stake 1 --stake 2":                  "--stake: it is repeated",
		initFirm + "a:79030":                                  "port from 1 to 65535",
		initFirm + "a:1 --api-listen :79030":                  "port from 1 to 65535",
		create + "JPY:2":                                      "0 decimals in ISO 4217",
		create + "EUR:02":                                     "CODE:DECIMALS",
		create + "EUR:2,":                                     "a value is empty",
		create + "EUR:2 --min-block-interval 500us":           "whole milliseconds",
		propose + "add_currency JPY 2":                        "0 decimals in ISO 4217",
		propose + "set_stake acme 010":                        "without a leading zero",
		propose + "set_address acme a:79030":                  "port from 1 to 65535",
		transfer + "--id --json":                              "--id: its value is missing before --json",
		transfer + "--key=":                                   "--key: a value is empty",
		transfer + "--endpoint 127.0.0.1:79030":               "port from 1 to 65535",
		"status --receipt @other.json --profile @client.toml": "need the ID",
		"safe-to-stop --wait -1m":                             "is negative",
	} {
		_, err := devnettest.RunCommand(t, expand(commandLine)...)
		require.ErrorContains(t, err, expected, commandLine)
		require.NoFileExists(t, expand("@other.json")[0])
		require.NoFileExists(t, expand("@other.key")[0])
	}
	for _, commandLine := range []string{transfer + "--memo=", create + "JPY:0,XAU:4,PTS:3"} {
		_, err := devnettest.RunCommand(t, expand(commandLine)...)
		require.NoError(t, err)
	}
}

func TestMistakesInFilesAreErrorsWithTheirLine(t *testing.T) {
	t.Parallel()
	expand := setUpFirm(t)
	readers := map[string]string{
		"config.toml": "init firm acme --home @ --site london --peer-address 127.0.0.1:7400 --payment-key " +
			"@payment.key",
		"genesis.json":    "genesis check @genesis.json",
		"descriptor.json": "genesis check @genesis.json @descriptor.json",
		"client.toml":     "transfer acme/a acme/b 1 EUR --sign-only --profile @client.toml",
		"change.json":     "governance sign @change.json --key @payment.key",
	}
	for _, row := range []struct {
		file, oldText, newText, expected string
		lineOffset                       int
	}{
		{
			"config.toml", "require_tls = true", "require_tls = true\nREQUIRE_TLS = false",
			`unknown key "api.REQUIRE_TLS"`, 0,
		},
		{"config.toml", "127.0.0.1:7401", "127.0.0.1:79030", "api.listen_address", 0},
		{"config.toml", "require_tls = true", "limits.connections = 0", "api.limits.connections must not be zero", 0},
		{"genesis.json", `"stake": 1`, `"stake": 1, "STAKE": 5`, `unknown key "STAKE"`, 0},
		{"genesis.json", `"stake": 1`, `"stake": 0`, "firm acme has stake 0", 0},
		{"genesis.json", `:7400`, `:79030`, "peer_address", 0},
		{"genesis.json", `"decimals": 2`, `"decimals": 0`, "currency EUR has 2 decimals in ISO 4217", 0},
		{"genesis.json", `"site": "london"`, `"site": "lodnon"`, "site lodnon of firm acme is not in sites", 0},
		{"descriptor.json", `"stake": 1`, `"stake": 7, "stake": 1`, `key "stake" is repeated`, 0},
		{"client.toml", "signer = 'acme'", "signer = 'acme'\nSigner = 'other'", `unknown key "Signer"`, 0},
		{"client.toml", ":7401", ":79030", "endpoint", 0},
		{
			"change.json", `"CHF",` + "\n" + `      "value": 2`, `"CHF"`,
			"action add_currency requires the field value", -2,
		},
		{"change.json", `"value": 2`, `"value": 3`, "currency CHF has 2 decimals in ISO 4217", 0},
	} {
		t.Run(row.file, func(t *testing.T) {
			line := editFile(t, expand("@" + row.file)[0], row.oldText, row.newText)
			_, err := devnettest.RunCommand(t, expand(readers[row.file])...)
			require.ErrorContains(t, err, fmt.Sprintf("line %d: %s", line+row.lineOffset, row.expected))
		})
	}
}

func TestFilesOfTheFirstReleaseStillOpen(t *testing.T) {
	t.Parallel()
	expand := setUpFirm(t)
	editFile(t, expand("@change.json")[0], `"CHF",`+"\n"+`      "value": 2`, `"JPY"`)
	output, err := devnettest.RunCommand(t, expand("governance sign @change.json --key @payment.key")...)
	require.NoError(t, err)
	require.Contains(t, output, `"value":0`)

	genesisPath := expand("@genesis.json")[0]
	genesis, err := os.ReadFile(genesisPath)
	require.NoError(t, err)
	editFile(t, genesisPath, regexp.MustCompile(`(?s),\s*"quotas": \[.*?\]`).FindString(string(genesis)), "")
	editFile(t, genesisPath, `"protocol_version": 6`, `"protocol_version": 1`)
	editFile(t, genesisPath, ":7400", ":79030")
	editFile(t, genesisPath, `"EUR"`, `"JPY"`)
	output, err = devnettest.RunCommand(t, "genesis", "check", genesisPath)
	require.NoError(t, err)
	require.Contains(t, output, "JPY with 2 decimals")
}

func TestKeyFileModesAndContents(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "payment.key")
	publicKey, err := devnettest.RunCommand(t, "keys", "generate", path)
	require.NoError(t, err)
	for mode, isAccepted := range map[os.FileMode]bool{
		0o400: true, 0o440: true, 0o640: true, 0o660: false, 0o444: false,
	} {
		require.NoError(t, os.Chmod(path, mode))
		output, err := devnettest.RunCommand(t, "keys", "show", path)
		require.Equal(t, isAccepted, err == nil && output == publicKey, "mode %o: %v", mode, err)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, append(content, content...), 0o600))
	_, err = devnettest.RunCommand(t, "keys", "show", path)
	require.ErrorContains(t, err, "more than one private key")
}
