package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrphaningKeepsTheHistoryThroughTheCommonHeight(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	buildPath := func(first, last int) string {
		return fmt.Sprintf("history/2027-01-0%d/%020d-%020d-1.segment", 1+first/10, first, last)
	}
	commonPaths := []string{buildPath(1, 9), buildPath(10, 12), "signing/signing.log"}
	otherPaths := []string{buildPath(13, 15), "blocks/1.log"}
	for _, path := range append(otherPaths, commonPaths...) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(data, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(data, path), []byte{1}, 0o600))
	}
	orphaned, err := orphanDirectory(data, 14)
	require.NoError(t, err)

	require.NoError(t, os.Rename(data, data+successorSuffix)) // As after an interruption between the two renames.
	require.NoError(t, completeOrphaning(data))
	for _, path := range commonPaths {
		require.FileExists(t, filepath.Join(data, path))
		require.FileExists(t, filepath.Join(orphaned, path))
	}
	for _, path := range otherPaths {
		require.NoFileExists(t, filepath.Join(data, path))
		require.FileExists(t, filepath.Join(orphaned, path))
	}
}
