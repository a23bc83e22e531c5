package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestWatchDoesNotRestartAtThePresentAfterItsFileIsLost(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{ValidatorCount: 2}).Members[0].GetProfilePath()
	directory := t.TempDir()
	path := filepath.Join(directory, "entries.jsonl")
	watchUntil := func(expected string, flags ...string) {
		command, _ := startProgram(t, append([]string{"watch", "--profile", profile, "--output", path}, flags...)...)
		require.Eventually(t, func() bool {
			lines, _ := os.ReadFile(path)
			_, err := os.Stat(filepath.Join(directory, ".entries.jsonl.started"))
			return err == nil && strings.Contains(string(lines), expected)
		}, devnettest.Timeout, 5*time.Millisecond)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait()
	}
	watchUntil("checkpoint")
	require.NoError(t, os.Remove(path))
	requireOutcome(t, "settled", 0, profile, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--id", "missed")
	requireCommandError(t, "was removed or emptied", profile, "watch", "--output", path)
	watchUntil(`"id":"missed"`, "--after", "0")
}
