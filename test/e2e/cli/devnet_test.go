package cli

import (
	"bufio"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// startProgram runs the program in the background, until the test ends at the latest.
func startProgram(t testing.TB, arguments ...string) (*exec.Cmd, *bufio.Scanner) {
	command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command, bufio.NewScanner(output)
}

func readUntil(t testing.TB, lines *bufio.Scanner, marker string) (text string) {
	for !strings.Contains(text, marker) {
		require.True(t, lines.Scan(), "output ended before %q:\n%s", marker, text)
		text += lines.Text() + "\n"
	}
	return text
}

func requireCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := devnettest.RunCommand(t, arguments...)
	require.NoError(t, err)
	return output
}

func TestDevnetDemoSettlesATransfer(t *testing.T) {
	t.Parallel()
	require.Contains(t, requireCommand(t, "devnet", "--demo", "--first-port", "0"), "outcome   settled")
	_, err := devnettest.RunCommand(t, "devnet", "--demo", "--first-port", "0", "--validators", "1")
	require.ErrorContains(t, err, "at least 2 validators")
}

func TestBenchPassesItsFirstPortToTheNetwork(t *testing.T) {
	_, err := devnettest.RunCommand(t, "bench", "--first-port", "65535", "--duration", "1s", "--output", t.TempDir())
	require.ErrorContains(t, err, "first port 65535 must be from 1 to")
}

func TestDevnetStopsOnInterruptAndResumes(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "n")
	profile := filepath.Join(directory, "firm-000", "client.toml")
	for run, expectedBalance := range []string{"1000012.50", "1000025.00"} {
		arguments := []string{"devnet", "--directory", directory}
		if run == 0 {
			arguments = append(arguments, "--first-port", "0")
		}
		command, lines := startProgram(t, arguments...)
		_, printed, _ := strings.Cut(readUntil(t, lines, "Ctrl-C"), "wickerline transfer ")
		requireCommand(t, "devnet", "apply", "kill", "firm-002", "--directory", directory)
		requireOutcome(t, "settled", 0, profile, append([]string{"transfer"}, strings.Fields(printed)[:4]...)...)
		requireBalance(t, expectedBalance, profile, "firm-003/EUR")
		_, err := devnettest.RunCommand(t, "devnet", "--directory", directory)
		require.ErrorContains(t, err, "belongs to a running network")

		require.NoError(t, command.Process.Signal(os.Interrupt))
		readUntil(t, lines, "Stopping")
		require.NoError(t, command.Wait())
	}
	_, err := devnettest.RunCommand(t, "devnet", "--directory", directory, "--validators", "7")
	require.ErrorContains(t, err, "resume it without --validators")
}

func TestCopyOfAStoppedDevnetResumes(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), "transfer", "firm-000/EUR", "firm-001/EUR",
		"1", "EUR")
	original, copied := filepath.Dir(network.Validators[0].Directory), filepath.Join(t.TempDir(), "copied")
	require.NoError(t, errors.Join(network.StopAll(), network.Close()))
	require.NoError(t, exec.Command("cp", "-pR", original, copied).Run())
	for _, isFirstRun := range []bool{true, false} {
		output, err := devnettest.RunCommand(t, "devnet", "--demo", "--directory", copied)
		require.NoError(t, err)
		require.Equal(t, isFirstRun, strings.Contains(output, "is a copy"))
	}
}

func TestSnapshotExportRequiresAccessToTheDataDirectory(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	member := network.Members[0]
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR")
	for _, authorization := range []string{"", "Bearer ", "Bearer guessed"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"http://"+member.AdminAddress+"/snapshot", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
	require.Contains(t, requireCommand(t, "snapshot", "export", "--home", member.Directory,
		filepath.Join(t.TempDir(), "snapshot")), "Exported")
}
