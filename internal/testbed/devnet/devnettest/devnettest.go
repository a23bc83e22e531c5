// Package devnettest starts networks of real validator processes for end-to-end tests.
package devnettest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

const (
	commandPackage = "github.com/wickerline/wickerline/cmd/wickerline"
	// Timeout is generous, because it only bounds the time that a failing test takes.
	Timeout = 90 * time.Second
)

// buildOnce leaves the program in Go's build cache, so that all test packages share one link and no
// temporary file needs removal. "go tool -n" prints the cached executable of a tool named in go.mod.
var buildOnce = sync.OnceValues(func() (string, error) {
	command := exec.Command("go", "tool", "-n", commandPackage)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("build %s: %w", commandPackage, err)
	}
	return strings.TrimSpace(string(output)), nil
})

// BuildBinary returns the path of the wickerline program, built from the current source. It skips the
// test in the quick tier, and so does every helper here that starts a process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	testtier.SkipIfQuick(t, "the test runs real processes")
	if isRaceEnabled() {
		return buildWithRaceDetector(t)
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// FindReleaseBinary returns the path of the program that "scripts/build-previous-release --all" builds for release,
// such as "0.3.0". Without it the test fails, unless $WICKERLINE_RELEASES_DIRECTORY is "none", which skips the test.
func FindReleaseBinary(t testing.TB, release string) string {
	t.Helper()
	testtier.SkipIfQuick(t, "the test runs an earlier release")
	directory := os.Getenv("WICKERLINE_RELEASES_DIRECTORY")
	if directory == "none" {
		t.Skipf("the test runs release %s, and $WICKERLINE_RELEASES_DIRECTORY is none", release)
	}
	require.NotEmpty(t, directory, `the test runs release %s: set $WICKERLINE_RELEASES_DIRECTORY to the output of `+
		`"scripts/build-previous-release --all", or to "none" to skip it`, release)
	path := filepath.Join(directory, "wickerline-"+release)
	require.FileExists(t, path)
	return path
}

// BuildTypeScriptClient returns the directory of the compiled client, or "" if its packages are not installed.
func BuildTypeScriptClient(t testing.TB) string {
	t.Helper()
	root, err := RunProgram(t, "go", "list", "-m", "-f", "{{.Dir}}")
	require.NoError(t, err)
	source := filepath.Join(strings.TrimSpace(root), "clients/typescript")
	packages := filepath.Join(source, "node_modules")
	if _, err := os.Stat(packages); err != nil {
		t.Log("omitting the TypeScript client, which needs npm ci:", err)
		return ""
	}
	directory := t.TempDir()
	require.NoError(t, os.Symlink(packages, filepath.Join(directory, "node_modules")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type": "module"}`), 0o600))
	output, err := RunProgram(t, filepath.Join(packages, ".bin/tsc"), "--project", source, "--outDir", directory)
	require.NoError(t, err, output)
	return directory
}

// Create generates a network, by default of four validators, without starting it. It skips the test if
// a topology needs privileges that the process lacks. When the test ends, the network is closed, and
// any validator that exited by itself fails the test; see devnet.Network.TakeCrashes.
func Create(t testing.TB, options devnet.Options) *devnet.Network {
	t.Helper()
	if options.ValidatorCount == 0 {
		options.ValidatorCount = 4
	}
	network, err := devnet.Create(filepath.Join(t.TempDir(), "network"), BuildBinary(t), options)
	if errors.Is(err, wan.ErrNoPrivileges) {
		t.Skip(err)
	}
	require.NoError(t, err)
	return closeOnCleanup(t, network)
}

// Open is Create for a network that exists in directory, and whose validators run binaryPath.
func Open(t testing.TB, directory, binaryPath string) *devnet.Network {
	t.Helper()
	network, err := devnet.Open(directory, binaryPath)
	require.NoError(t, err)
	return closeOnCleanup(t, network)
}

func closeOnCleanup(t testing.TB, network *devnet.Network) *devnet.Network {
	t.Cleanup(func() {
		if t.Failed() {
			for _, validator := range network.Validators[:min(len(network.Validators), 4)] {
				t.Logf("log of %s ends with:\n%s", validator.Name, validator.ReadLogTail())
			}
		}
		err := network.Close()
		if isRaceEnabled() {
			reportDataRaces(t, network)
		}
		require.NoError(t, errors.Join(err, errors.Join(network.TakeCrashes()...)))
	})
	return network
}

// Start is Create, followed by a wait until every validator is ready and past the fence of its start, below
// which it votes only while a quorum is running.
func Start(t testing.TB, options devnet.Options) *devnet.Network {
	t.Helper()
	network := Create(t, options)
	require.NoError(t, network.StartAll(NewContext(t)))
	for _, validator := range network.Validators[:len(network.Genesis.Firms)] {
		require.Eventually(t, func() bool {
			report, err := monitor.FetchReport(t.Context(), validator.AdminAddress)
			return err == nil && report.Signing
		}, Timeout, 20*time.Millisecond, "%s signs", validator.Name)
	}
	return network
}

// NewClient returns the SDK client of the firm with the given index. It is closed when the test ends.
func NewClient(t testing.TB, network *devnet.Network, index int) *client.Client {
	t.Helper()
	firmClient, err := client.New(network.GetClientConfig(index))
	require.NoError(t, err)
	t.Cleanup(firmClient.Close)
	return firmClient
}

// RunCommand runs the wickerline program and returns its standard output. If the program fails, the
// error includes its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	return RunProgram(t, BuildBinary(t), arguments...)
}

// RunProgram is RunCommand for the program at path.
func RunProgram(t testing.TB, path string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(NewContext(t), path, arguments...).Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, failure.Stderr)
	}
	return string(output), err
}

// NewContext returns a context that ends with the test or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}
