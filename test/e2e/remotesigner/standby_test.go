package remotesigner

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// startNetworkWithStandby returns a network whose first validator has a running standby.
func startNetworkWithStandby(t *testing.T) (network *devnet.Network, standby *devnet.Validator) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs Linux")
	}
	network = devnettest.Start(t, devnet.Options{
		HasRemoteSigners: true, CandidateCount: 1, ConfigOverrides: []string{"log.votes = true"},
	})
	waitUntilSigning(t, network.Validators[:4]...)
	standby = copyToStandby(t, network, network.Validators[0], network.Validators[4])
	require.NoError(t, standby.Start())
	waitForLogLine(t, standby, "standing by")
	return network, standby
}

func TestStandbyIsSafeToStopOnlyWhileAnotherProcessHoldsTheSigner(t *testing.T) {
	t.Parallel()
	network, standby := startNetworkWithStandby(t)
	require.NoError(t, network.Validators[3].Kill())
	output, err := devnettest.RunCommand(t, "safe-to-stop", "--admin", standby.AdminAddress)
	require.NoError(t, err)
	require.Contains(t, output, "is a standby")

	require.NoError(t, network.Validators[0].Kill())
	_, err = devnettest.RunCommand(t, "safe-to-stop", "--admin", standby.AdminAddress)
	require.Error(t, err)
	_, err = devnettest.RunCommand(t, "safe-to-stop", "--admin", network.Validators[0].AdminAddress)
	require.ErrorContains(t, err, "no validator answers")
}

func TestValidatorWithAHungDiskPassesTheSignerToItsStandby(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs strace and root")
	}
	network, standby := startNetworkWithStandby(t)
	original, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	require.NoError(t, network.Validators[3].Kill()) // Every quorum now needs the first firm.
	load.WaitForTransfers(20)
	tracePath := filepath.Join(t.TempDir(), "trace")
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-qq", "-o", tracePath, "-e", "trace=fsync,fdatasync",
		"-e", "inject=fsync,fdatasync:delay_enter=1000000000", "-p", strconv.Itoa(original.GetPID()))
	require.NoError(t, tracer.Start())
	t.Cleanup(func() { _ = tracer.Wait() })
	devnettest.WaitUntil(t, "a sync hangs", func() bool {
		trace, _ := os.ReadFile(tracePath)
		return bytes.Contains(trace, []byte("sync("))
	})
	_, err := devnettest.RunCommand(t, "safe-to-stop", "--admin", standby.AdminAddress)
	require.Error(t, err, "the chain needs the standby")
	waitUntilSigning(t, standby)
	load.WaitForTransfers(100)

	require.NoError(t, tracer.Process.Kill())
	devnettest.WaitUntil(t, "the original ends", func() bool { return original.GetPID() == 0 })
	crashes := network.TakeCrashes()
	require.Len(t, crashes, 1)
	require.ErrorContains(t, crashes[0], "the disk has hung")
	requireConsistentVotes(t, network, original, standby)
}
