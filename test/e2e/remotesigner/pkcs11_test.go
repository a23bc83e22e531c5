package remotesigner

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const softHSMModule, tokenPIN = "/usr/lib/softhsm/libsofthsm2.so", "123456"

type softToken struct {
	t       *testing.T
	pinPath string
}

func runTool(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// createToken builds the helper, and initializes a SoftHSM token that only this test's processes see.
func createToken(t *testing.T) *softToken {
	devnettest.BuildBinary(t)
	_, moduleErr := os.Stat(softHSMModule)
	if _, err := exec.LookPath("pkcs11-tool"); err != nil || moduleErr != nil {
		t.Skip("the test needs Debian's softhsm2 and opensc")
	}
	directory := t.TempDir()
	runTool(t, "go", "build", "-o", directory, "github.com/wickerline/wickerline/cmd/"+pkcs11.HelperName)
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	configPath, token := filepath.Join(directory, "softhsm2.conf"), &softToken{t, filepath.Join(directory, "pin")}
	require.NoError(t, os.WriteFile(configPath, []byte("directories.tokendir = "+t.TempDir()+"\n"), 0o600))
	require.NoError(t, os.WriteFile(token.pinPath, []byte(tokenPIN+"\r\n"), 0o600))
	t.Setenv("SOFTHSM2_CONF", configPath)
	runTool(
		t,
		"softhsm2-util",
		"--init-token",
		"--free",
		"--label",
		"firm token",
		"--pin",
		tokenPIN,
		"--so-pin",
		"654321",
	)
	return token
}

// generateKey returns the URI of a new key that cannot leave the token.
func (s *softToken) generateKey(label string) string {
	runTool(s.t, "pkcs11-tool", "--module", softHSMModule, "--token-label", "firm token", "--login", "--pin", tokenPIN,
		"--keypairgen", "--key-type", "EC:edwards25519", "--label", label)
	return fmt.Sprintf(
		"pkcs11:token=firm%%20token;object=%s?module-path=%s&pin-source=%s",
		label,
		softHSMModule,
		s.pinPath,
	)
}

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := devnettest.RunCommand(t, arguments...)
	require.NoError(t, err, output)
	return strings.TrimSpace(output)
}

// applyOwnChange settles a change that member makes without a vote.
func applyOwnChange(t *testing.T, network *devnet.Network, member *devnet.Member, keys []string, action ...string) {
	path := filepath.Join(t.TempDir(), "change.json")
	runCommand(t, append([]string{
		"governance", "propose", "--genesis", network.GetGenesisPath(), "--author", member.Name, "--output", path,
	}, action...)...)
	for _, key := range append(keys, member.GetPaymentKeyPath()) {
		runCommand(t, "governance", "sign", path, "--key", key)
	}
	runCommand(t, "governance", "submit", path, "--profile", member.GetProfilePath())
}

func TestConsensusKeyMovesToASignerAndRotatesIntoAnHSM(t *testing.T) {
	uri := createToken(t).generateKey("consensus-2")
	network := devnettest.Start(t, devnet.Options{CandidateCount: 1, ConfigOverrides: []string{"log.votes = true"}})
	validator, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	load.WaitForTransfers(50)

	directory := validator.GetSignerDirectory()
	initArguments := []string{
		"signer", "init", "--home", directory, "--validator-home", validator.Directory,
		"--address", network.Members[4].PeerAddress,
	}
	_, err := devnettest.RunCommand(t, initArguments...)
	require.Error(t, err, "the validator is running")
	require.NoError(t, validator.Stop())
	runCommand(t, initArguments...)
	require.NoFileExists(t, filepath.Join(validator.Directory, home.ConsensusKeyPath))

	addSignerKey(t, directory, uri)
	signer := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "signer", "run", "--home", directory)
	require.NoError(t, signer.Start())
	t.Cleanup(func() { _ = signer.Wait() })
	require.NoError(t, validator.Start())
	waitUntilSigning(t, validator)

	require.NoError(t, network.Validators[3].Kill())
	applyOwnChange(t, network, validator.Member, []string{filepath.Join(directory, home.ConsensusKeyPath), uri},
		"set_consensus_key", validator.Name, runCommand(t, "keys", "show", uri))
	devnettest.WaitForReport(t, validator, "it signs in epoch 1", func(r *monitor.Report) bool {
		return r.Epoch == 1 && r.Signing
	})
	load.WaitForTransfers(100)
	requireConsistentVotes(t, network, validator)
}

func TestPaymentKeyInAnHSMServesProfilesAndCommands(t *testing.T) {
	uri := createToken(t).generateKey("payment")
	network := devnettest.Start(t, devnet.Options{})
	member, directory := network.Members[0], t.TempDir()
	publicKey, fileKey := runCommand(t, "keys", "show", uri), member.PaymentKey.GetPublicKey().String()
	applyOwnChange(t, network, member, []string{filepath.Join(member.Directory, home.ConsensusKeyPath), uri},
		"set_encryption_key", member.Name, fileKey, "set_payment_keys", member.Name, publicKey)

	validator := network.Validators[0]
	require.NoError(t, validator.Stop())
	config, err := home.ReadConfig(validator.Directory)
	require.NoError(t, err)
	config.API.RequireTLS = true
	require.NoError(t, home.WriteConfig(validator.Directory, config))
	require.NoError(t, validator.Start())
	require.NoError(t, network.WaitUntilReady(devnettest.NewContext(t)))

	profilePath, endpoint := filepath.Join(directory, "client.toml"), "https://"+member.APIAddress
	runCommand(t, "profile", "create", profilePath, "--genesis", network.GetGenesisPath(), "--signer", member.Name,
		"--key", uri, "--endpoint", endpoint)
	t.Setenv("WICKERLINE_PROFILE", profilePath)
	t.Setenv("XDG_CACHE_HOME", directory)
	transfer := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "1.00", "EUR", "--endpoint", endpoint}
	require.Contains(t, runCommand(t, transfer...), "settled")
	require.Contains(t, runCommand(t, append(transfer, "--sign-only")...), "batch")
	withMemo := append(transfer, "--memo", "invoice 7", "--encryption-key", member.GetPaymentKeyPath())
	require.Contains(t, runCommand(t, withMemo...), "invoice 7")
	runCommand(t, "keys", "tls", filepath.Join(directory, "tls"))
	require.Contains(t, runCommand(t, "init", "issuer", "bank", "--currency", "EUR", "--payment-key", uri,
		"--output", filepath.Join(directory, "issuer.json")), publicKey)
	descriptor, err := operator.ReadDescriptor(filepath.Join(directory, "issuer.json"))
	require.NoError(t, err)
	encryptionKey, err := home.ReadKey(filepath.Join(directory, "bank-encryption.key"))
	require.NoError(t, err)
	require.Equal(t, encryptionKey.GetPublicKey(), descriptor.EncryptionKey, "a key in a token cannot decrypt")
}

func TestPKCS11FailuresNameTheirCause(t *testing.T) {
	token := createToken(t)
	uri := token.generateKey("payment")
	wrongPINPath := token.pinPath + "-wrong"
	require.NoError(t, os.WriteFile(wrongPINPath, []byte("000000"), 0o600))
	for _, test := range []struct{ old, replacement, expected string }{
		{"object=payment", "object=other", "0 Ed25519 private keys match"},
		{"firm%20token", "other", `expected 1 of ["firm token"]`},
		{softHSMModule, token.pinPath, "cannot be loaded"},
		{token.pinPath, wrongPINPath, "CKR_PIN_INCORRECT"},
		{token.pinPath, token.pinPath + "-absent", "read PIN file"},
		{"pin-source=" + token.pinPath, "pin-value=" + tokenPIN, "put it in the file"},
		{token.pinPath, "pin", "absolute"},
		{"object=", "label=", `"label" is unknown`},
	} {
		_, err := client.OpenPKCS11Key(strings.Replace(uri, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "="+tokenPIN)
	}
	key, err := client.OpenPKCS11Key(uri)
	require.NoError(t, err)
	_, err = externalkey.SignMessage(key, []byte("message"))
	require.NoError(t, err)
	require.NoError(t, key.Close())
	_, err = externalkey.SignMessage(key, []byte("message"))
	require.ErrorIs(t, err, os.ErrClosed)
}
