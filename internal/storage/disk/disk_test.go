package disk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func readString(t *testing.T, system FS, name string) string {
	t.Helper()
	data, err := ReadFile(system, name)
	require.NoError(t, err)
	return string(data)
}

func writeString(t *testing.T, file File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

func createSyncedFile(t *testing.T, system FS, name, text string) File {
	t.Helper()
	require.NoError(t, ReplaceFile(system, name, []byte(text)))
	file, err := system.Open(name)
	require.NoError(t, err)
	return file
}

func TestImplementationsBehaveAlike(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir() + "/new/data")
	require.NoError(t, err)
	for name, system := range map[string]FS{"directory": directory, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			_, err := system.Create("a/b/file")
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, system.MakeDirectory("a/b"))
			file := createSyncedFile(t, system, "a/file", "abc")
			writeString(t, file, "z", 5)
			require.Equal(t, "abc\x00\x00z", readString(t, system, "a/file"))
			require.NoError(t, file.Truncate(2))
			require.NoError(t, file.Sync())
			names, err := system.ListDirectory("a")
			require.NoError(t, err)
			require.Equal(t, []string{"b", "file"}, names)
			require.NoError(t, system.Remove("a/file"))
			_, err = system.Open("a/file")
			require.ErrorIs(t, err, fs.ErrNotExist)
			count, err := file.ReadAt(make([]byte, 3), 0)
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, 2, count)
			require.NoError(t, file.Close())
			require.Error(t, file.Sync())
		})
	}
	require.NoError(t, directory.Close())
}

func TestDirectoryLockIsExclusive(t *testing.T) {
	root := t.TempDir()
	first, err := OpenDirectory(root)
	require.NoError(t, err)
	_, err = OpenDirectory(root)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, first.Close())
	second, err := OpenDirectory(root)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestCrashDropsTearsAndReordersUnsyncedWrites(t *testing.T) {
	memory := NewMemory()
	file := createSyncedFile(t, memory, "file", "S")
	writeString(t, file, "aa", 1)
	writeString(t, file, "bb", 3)
	images := map[string]bool{}
	for seed := range uint64(500) {
		clone := memory.Clone()
		clone.Crash(rand.New(rand.NewPCG(seed, 0)))
		image := readString(t, clone, "file")
		require.Equal(t, "S", image[:1])
		images[image] = true
	}
	for _, expected := range []string{"S", "Sa", "Saabb", "S\x00\x00bb", "Saa\x00b", "Saab\x00"} {
		require.True(t, images[expected], "no crash gave %q", expected)
	}
	require.Equal(t, "Saabb", readString(t, memory, "file"))
	memory.Crash(nil)
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
}

func TestReplaceFileIsAtomicAtEveryCrashPoint(t *testing.T) {
	images := map[string]bool{}
	for seed := range uint64(300) {
		memory := NewMemory()
		require.NoError(t, ReplaceFile(memory, "file", []byte("old")))
		memory.FailAfter(int(seed % 6))
		err := ReplaceFile(memory, "file", []byte("newer"))
		memory.Crash(rand.New(rand.NewPCG(seed, 0)))
		image := readString(t, memory, "file")
		require.True(t, err != nil || image == "newer")
		images[image] = true
	}
	require.Equal(t, map[string]bool{"old": true, "newer": true}, images)
}

func TestFailedSyncLosesWritesDespiteLaterSuccess(t *testing.T) {
	memory := NewMemory()
	file := createSyncedFile(t, memory, "file", "S")
	writeString(t, file, "a", 1)
	memory.FailNextSync()
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Sync())
	require.Equal(t, "Sa", readString(t, memory, "file"))
	memory.Crash(nil)
	require.Equal(t, "S\x00", readString(t, memory, "file"))
}

func TestFullDiskGivesShortWrite(t *testing.T) {
	memory := NewMemory()
	file := createSyncedFile(t, memory, "file", "S")
	memory.SetCapacity(3)
	count, err := file.WriteAt([]byte("abcd"), 1)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 2, count)
	require.EqualValues(t, 3, memory.GetUsedBytes())
}

func TestRootCannotOpenTheDirectoryOfAnotherUser(t *testing.T) {
	root := t.TempDir()
	directory, err := OpenDirectory(root)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	if os.Chown(filepath.Join(root, lockFileName), os.Geteuid()+1, -1) != nil {
		t.Skip("changing a file's owner needs root")
	}
	_, err = OpenDirectory(root)
	require.ErrorContains(t, err, "sudo -u '#1'")
}

func TestReadOnlyDirectoryExcludesOnlyWriters(t *testing.T) {
	root := t.TempDir()
	writer, err := OpenDirectory(root)
	require.NoError(t, err)
	_, err = OpenDirectoryReadOnly(root)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, writer.Close())
	for range 2 {
		reader, err := OpenDirectoryReadOnly(root)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, reader.Close()) })
	}
	_, err = OpenDirectory(root)
	require.ErrorIs(t, err, ErrLocked)
}

func TestOverlayKeepsEveryKindOfChangeFromTheLowerFile(t *testing.T) {
	for expected, changeFile := range map[string]func(File) error{
		"cached": func(file File) error { _, err := file.WriteAt([]byte("cached"), 0); return err },
		"direct": func(file File) error { _, err := file.WriteDirectAt([]byte("direct"), 0); return err },
		"low":    func(file File) error { return file.Truncate(3) },
	} {
		lower := NewMemory()
		require.NoError(t, ReplaceFile(lower, "file", []byte("lower")))
		overlay := NewOverlay(lower)
		file, err := overlay.Open("file")
		require.NoError(t, err)
		require.NoError(t, changeFile(file))
		require.Equal(t, expected, readString(t, overlay, "file"))
		require.Equal(t, "lower", readString(t, lower, "file"))
	}
}
