package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// tracedCall matches a sync with the path of its file, or a rename with its target.
var tracedCall = regexp.MustCompile(`sync\(\d+<([^>]*)>|rename\w*\([^"]*"[^"]*"[^"]*"([^"]*)"`)

// temporarySuffix matches the end of a temporary file's name, which differs between processes.
var temporarySuffix = regexp.MustCompile(`\.\d+\.tmp`)

// traceFileCalls runs the program in directory, and returns its syncs and renames with relative paths.
func traceFileCalls(t *testing.T, directory string, arguments ...string) string {
	tracePath := filepath.Join(t.TempDir(), "trace")
	traceArguments := []string{"-f", "-y", "-o", tracePath, "-e", "trace=/sync$,/^rename"}
	if exec.Command("strace", append(traceArguments, "true")...).Run() != nil {
		t.Skip("needs strace and the permission to trace a child process")
	}
	command := exec.CommandContext(devnettest.NewContext(t), "strace",
		append(append(traceArguments, devnettest.BuildBinary(t)), arguments...)...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	trace, err := os.ReadFile(tracePath)
	require.NoError(t, err)
	var calls strings.Builder
	for _, match := range tracedCall.FindAllStringSubmatch(strings.ReplaceAll(string(trace), directory, "."), -1) {
		if match[1] != "" {
			calls.WriteString("sync " + filepath.Clean(match[1]) + ";")
		} else if filepath.Base(match[2]) != "client-cache.json" { // The cache can be recomputed, and so is not synced.
			calls.WriteString("rename " + filepath.Clean(match[2]) + ";")
		}
	}
	return temporarySuffix.ReplaceAllString(calls.String(), ".tmp")
}

func TestInitSyncsTheHomeItsParentsAndTheDescriptor(t *testing.T) {
	t.Parallel()
	calls := traceFileCalls(t, t.TempDir(), "init", "firm", "acme", "--home", "parent/home", "--site", "a",
		"--peer-address", "127.0.0.1:7400", "--payment-key", "parent/home/payment.key")
	require.Contains(t, calls, "sync .;sync parent;")
	require.Contains(t, calls,
		"sync parent/home/descriptor.json.tmp;rename parent/home/descriptor.json;sync parent/home;")
}

func TestReceiptsAndReportsAreSyncedWithTheirNames(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{ValidatorCount: 1}).Members[0].GetProfilePath()
	directory := t.TempDir()
	openAccount := func(currency string, flags ...string) []string {
		return append([]string{
			"account", "open", "firm-000/new", currency, "--id", "first", "--profile", profile,
		}, flags...)
	}
	require.Equal(t, "sync new.json;sync .;",
		traceFileCalls(t, directory, openAccount("EUR", "--receipt", "new.json")...))

	_, err := devnettest.RunCommand(t, openAccount("USD", "--receipt", filepath.Join(directory, "old.json"))...)
	require.ErrorContains(t, err, "conflict")
	require.Equal(t, "sync old.json.tmp;rename old.json;sync .;",
		traceFileCalls(t, directory, openAccount("EUR", "--receipt", "old.json")...))

	require.Contains(t, traceFileCalls(t, directory, "statement", "firm-000/EUR", "--output", "statement.csv",
		"--profile", profile), "rename statement.csv;sync .;")
}
