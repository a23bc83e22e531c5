package history

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteProtectedIndexOfTheFirstReleaseOpensInAPrivateCopy(t *testing.T) {
	data, chainID := readReleasedIndex(t)
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	require.NoError(t, os.Chmod(directory, 0o777))
	t.Setenv("TMPDIR", directory)
	path := filepath.Join(directory, "index")
	require.NoError(t, os.WriteFile(path, data, 0o444))
	if os.Geteuid() == 0 { // File modes do not bind root. The change applies to this thread alone.
		const unprivilegedUserID = 65534
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.Setfsuid(unprivilegedUserID))
		defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	}
	index, err := Open(t.Context(), path, chainID, ownFirm, func() {})
	require.NoError(t, err)
	defer index.Close()
	require.NotZero(t, index.GetState().MigratedHeight)
	info, err := index.file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, data, stored)
}
