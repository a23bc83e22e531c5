package stockclient

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const bunPath = "node_modules/.bin/bun"

type answer struct {
	BoringSSLVersion string `json:"boringssl"`
	Error            string `json:"error"`
	Outcome          string `json:"outcome"`
}

func TestGRPCClientOnBoringSSLSubmitsATransferOnlyWithItsCertificate(t *testing.T) {
	if _, err := os.Stat(bunPath); err != nil {
		t.Skip("run `npm ci` in test/e2e/stockclient first")
	}
	network := devnettest.Start(t, devnet.Options{ConfigOverrides: []string{"api.require_tls = true"}})
	devnettest.StartLoad(t, network, 1).WaitForTransfers(100)
	validator, tlsDirectory := network.Validators[0], filepath.Join(t.TempDir(), "tls")
	runCommand := func(arguments ...string) string {
		output, err := devnettest.RunCommand(t,
			append(arguments, "--profile", validator.GetProfilePath(), "--endpoint", "https://"+validator.APIAddress)...)
		require.NoError(t, err)
		return output
	}
	runCommand("keys", "tls", tlsDirectory)
	request := runCommand("transfer", "firm-000/EUR", "firm-001/EUR", "12.50", "EUR", "--sign-only")
	submitBatch := func(mode string) (result answer) {
		address := strings.Replace(validator.APIAddress, "127.0.0.1", "localhost", 1) // The library needs a server name.
		command := exec.CommandContext(devnettest.NewContext(t), bunPath,
			"submit_batch.js", address, tlsDirectory, request, mode)
		command.Stderr = os.Stderr
		output, err := command.Output()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(output, &result))
		require.NotEmpty(t, result.BoringSSLVersion)
		return result
	}
	require.NotEmpty(t, submitBatch("anonymous").Error)
	result := submitBatch("authenticated")
	require.Empty(t, result.Error)
	require.Equal(t, "settled", result.Outcome)
}
