package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// inputFileFlags only read their files, or create or update one of the kind that they name.
var inputFileFlags = []string{
	"profile", "genesis", "key", "encryption-key", "payment-key", "index", "journal", "snapshot", "agents", "original",
	"document", "tokens", "tls-cert", "tls-key",
}

// sharedOutputFlags have one implementation for all commands that outputCommands does not list with them.
var sharedOutputFlags = []string{"receipt", "prepare"}

// outputCommands has a valid use of each command that writes to a path of the user's choice, which follows it.
var outputCommands = []string{
	"statement firm-000/EUR --output",
	"holds --output",
	"index --backup",
	"watch --output",
	"import PAYMENTS --results",
	"import PAYMENTS --prepare",
	"transfer firm-000/EUR firm-001/EUR 1 EUR --receipt",
	"transfer firm-000/EUR firm-001/EUR 1 EUR --prepare",
	"status paid --receipt",
	"governance propose --author firm-000 add_currency CHF 2 firm-000 --output",
	"genesis create --name test --currency EUR:2 DESCRIPTOR --output",
	"init issuer bank --currency CHF --payment-key KEY --output",
	"init participant shop --sponsor firm-000 --payment-key KEY --output",
	"fork keep --home HOME --output",
	"keys generate",
	"snapshot export --home HOME",
	"profile create --genesis GENESIS --signer firm-000 --key KEY --endpoint 127.0.0.1:1",
}

func TestEveryFlagThatNamesAFileIsAnInputOrACheckedOutput(t *testing.T) {
	var visitCommand func(*cobra.Command)
	visitCommand = func(command *cobra.Command) {
		name := strings.TrimPrefix(command.CommandPath(), "wickerline ")
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			isChecked := slices.ContainsFunc(outputCommands, func(use string) bool {
				return strings.HasPrefix(use, name+" ") && strings.HasSuffix(use, " --"+flag.Name)
			})
			isKnown := isChecked || slices.Contains(slices.Concat(inputFileFlags, sharedOutputFlags), flag.Name)
			require.True(t, isKnown || !strings.Contains(flag.Usage, "`FILE`"), "%s --%s", name, flag.Name)
		})
		for _, child := range command.Commands() {
			visitCommand(child)
		}
	}
	visitCommand(newRootCommand())
}

func TestNoOutputReplacesAKeyAProfileOrAnIndex(t *testing.T) {
	member := devnettest.Start(t, devnet.Options{ValidatorCount: 2}).Members[0]
	home, directory := filepath.Dir(member.GetProfilePath()), t.TempDir()
	t.Setenv("WICKERLINE_PROFILE", member.GetProfilePath())
	paymentsPath, tokensPath := filepath.Join(directory, "payments.csv"), filepath.Join(directory, "tokens")
	require.NoError(t, os.WriteFile(paymentsPath, []byte("id,created_at,debit_account,credit_account,amount,currency\n"+
		"invoice,"+time.Now().UTC().Format(time.RFC3339)+",firm-000/EUR,firm-001/EUR,1.00,EUR\n"), 0o600))
	require.NoError(t, os.WriteFile(tokensPath, []byte("# ERP\nread,pay "+strings.Repeat("x", 32)+"\n"), 0o600))
	replacer := strings.NewReplacer("PAYMENTS", paymentsPath, "HOME", home, "GENESIS", home+"/../genesis.json",
		"KEY", home+"/keys/payment.key", "DESCRIPTOR", directory+"/firm/descriptor.json")
	runCommand := func(use string, arguments ...string) error {
		_, err := devnettest.RunCommand(t, append(strings.Fields(replacer.Replace(use)), arguments...)...)
		return err
	}
	require.NoError(t, runCommand("transfer firm-000/EUR firm-001/EUR 1 EUR --id paid"))
	require.NoError(t, runCommand("init firm acme --site london --peer-address 127.0.0.1:1 --payment-key KEY --home",
		directory+"/firm"))
	otherIndexPath := filepath.Join(directory, "other.index")
	require.NoError(t, runCommand("index"))
	require.NoError(t, runCommand("index --firm firm-001 --index", otherIndexPath))

	for _, path := range []string{
		home + "/keys/payment.key", home + "/keys/payment-encryption.key", home + "/keys/consensus.key",
		member.GetProfilePath(), home + "/config.toml", filepath.Dir(home) + "/genesis.json", tokensPath, otherIndexPath,
	} {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		linkPath := filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink(path, linkPath))
		for _, use := range outputCommands {
			for _, outputPath := range []string{path, linkPath} {
				err := runCommand(use, outputPath)
				// "fork keep" refuses a running validator first.
				if require.Error(t, err, use); !strings.HasPrefix(use, "fork ") {
					require.ErrorContains(t, err, outputPath, use)
				}
				actual, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "%s %s", use, outputPath)
			}
		}
	}

	// An output replaces an earlier one, and follows a symbolic link.
	for _, use := range []string{"statement firm-000/EUR --output", "index --backup", "import PAYMENTS --results"} {
		for _, name := range []string{"output.csv", "output.xml"} {
			linkPath := filepath.Join(t.TempDir(), name)
			require.NoError(t, os.Symlink("target", linkPath))
			for range 2 {
				require.NoError(t, runCommand(use, linkPath))
				require.FileExists(t, filepath.Join(filepath.Dir(linkPath), "target"))
				_, err := os.Readlink(linkPath)
				require.NoError(t, err, use)
			}
		}
	}
}
