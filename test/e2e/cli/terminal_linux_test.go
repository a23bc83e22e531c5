package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// runOnTerminal returns what the program writes to a pseudoterminal as its standard output.
func runOnTerminal(t *testing.T, arguments ...string) string {
	multiplexer, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("the system has no pseudoterminals: %v", err)
	}
	defer multiplexer.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(multiplexer.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(multiplexer.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	device, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)

	command := exec.CommandContext(devnettest.NewContext(t), devnettest.BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = device, t.Output()
	require.NoError(t, command.Start())
	require.NoError(t, device.Close())
	output, _ := io.ReadAll(multiplexer) // The read ends with EIO once the process has exited.
	require.NoError(t, command.Wait())
	return string(output)
}

func TestReportsEscapeMemosOnATerminal(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{})
	payment := client.NewTransfer("firm-000/account-0", payeeAccount, 1, "EUR")
	payment.Memo = "a\x1b[2J\x00\u202eb"
	network.CommitBlock(network.SignBatch(0, payment))
	network.CommitContinuously(20 * time.Millisecond)
	for _, name := range []string{"statement", "history"} {
		output := runOnTerminal(t, append([]string{name, payeeAccount}, buildReaderFlags(t, network, 1)...)...)
		require.Contains(t, output, "[2J", name)
		require.NotRegexp(t, "[\x1b\x00\u202e]", output, name)
	}
}
