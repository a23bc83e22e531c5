package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	name := filepath.Join(t.TempDir(), "results.csv")
	// No process ID is this large, and process 1 always runs.
	abandoned, locked := name+".2000000000.tmp", name+".2000000001.tmp"
	kept := []string{locked, name + ".1.tmp", name + ".old.tmp", name + "x.2000000000.tmp"}
	for _, path := range append(kept, abandoned) {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	writer, err := os.Open(locked)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, syscall.Flock(int(writer.Fd()), syscall.LOCK_EX))

	require.NoError(t, ReplaceSystemFile(name, nil, 0o600))
	require.NoFileExists(t, abandoned)
	for _, path := range kept {
		require.FileExists(t, path)
	}
}
