package display

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Expected: an output replaces only a file that an earlier output has written.
func TestKnownIssueOutputReplacesAPINFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pin")
	require.NoError(t, os.WriteFile(path, []byte("123456\n"), 0o600))
	require.NoError(t, checkReplaceable(path))
}
