// Package examples holds the runnable examples of docs/firms/integration.md and docs/firms/gateway.md.
package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestExamplesRunAsDocumented(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{})
	runExample := func(t *testing.T, program string, arguments ...string) string {
		command := exec.CommandContext(devnettest.NewContext(t), program, arguments...)
		command.Env = append(os.Environ(), "PATH="+filepath.Dir(devnettest.BuildBinary(t))+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	payer, payee := network.Members[0], network.Members[1]
	require.Contains(t, runExample(t, "go", "run", "./transfer", payer.GetProfilePath()), "settled at height")
	require.Contains(t, runExample(t, "go", "run", "./watch", payee.GetProfilePath(), "0"),
		`1250 minor units of EUR from firm-000/EUR, memo "invoice 17"`)
	t.Run("curl", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip("curl is not installed")
		}
		output := runExample(t, "curl/transfer.sh", payer.GetProfilePath(), payer.APIAddress)
		require.Contains(t, output, `"settled"`)
		require.Contains(t, output, `"100002500"`)
	})
}
