package signinglog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func createWatermark(t *testing.T) disk.File {
	t.Helper()
	file, err := disk.NewMemory().Create("watermark")
	require.NoError(t, err)
	return file
}

// signInDirectory opens the log under root, signs at height unless the log is lost, and returns the loss reason.
func signInDirectory(t *testing.T, root string, height uint64) string {
	t.Helper()
	directory, err := disk.OpenDirectory(root)
	require.NoError(t, err)
	s, err := Open(directory, testChainID, Options{CompactionBytes: 1})
	require.NoError(t, err)
	for round := int32(0); round < 3 && !s.IsLost(); round++ {
		require.NoError(t, signAndSync(s, buildPrevote(height, round, 1)))
	}
	require.NoError(t, s.Close())
	require.NoError(t, directory.Close())
	return s.GetLossReason()
}

func TestOnlyACopyOfAUsedLogIsLost(t *testing.T) {
	root := t.TempDir()
	generated, installed, renamed, copied := filepath.Join(
		root,
		"a",
	), filepath.Join(
		root,
		"b",
	), filepath.Join(
		root,
		"c",
	), filepath.Join(
		root,
		"d",
	)
	directory, err := disk.OpenDirectory(generated)
	require.NoError(t, err)
	require.NoError(t, Create(directory))
	unused, err := Open(directory, testChainID, Options{})
	require.NoError(t, err)
	require.NoError(t, unused.Close())
	require.NoError(t, directory.Close())

	require.NoError(t, os.CopyFS(installed, os.DirFS(generated)))
	require.Empty(t, signInDirectory(t, installed, 1))
	require.Empty(t, signInDirectory(t, installed, 2))
	require.NoError(t, os.Rename(installed, renamed))
	require.Empty(t, signInDirectory(t, renamed, 3))
	require.NoError(t, os.CopyFS(copied, os.DirFS(renamed)))
	for range 2 {
		require.Contains(t, signInDirectory(t, copied, 4), "is a copy")
	}
}

func TestIdentityComparesBirthTimesOnlyIfBothAreKnown(t *testing.T) {
	original := disk.Identity{Inode: 7, BirthTimeNs: 100}
	require.True(t, original.Matches(disk.Identity{Inode: 7}))
	require.True(t, disk.Identity{Inode: 7}.Matches(original))
	require.False(t, original.Matches(disk.Identity{Inode: 7, BirthTimeNs: 101}))
	require.False(t, original.Matches(disk.Identity{Inode: 8, BirthTimeNs: 100}))
}

func TestWatermarkDetectsARollbackThatKeepsTheFileIdentity(t *testing.T) {
	memory, _ := createSigner(t)
	watermark := createWatermark(t)
	open := func(memory *disk.Memory) *Signer {
		s, err := Open(memory, testChainID, Options{CompactionBytes: 500, Watermark: watermark})
		require.NoError(t, err)
		return s
	}
	s := open(memory)
	for height := uint64(1); height <= 20; height++ {
		snapshot := memory.Clone()
		s.Prune(height - 1)
		require.NoError(t, signAndSync(s, buildPrevote(height, 0, 1)))
		require.Contains(t, open(snapshot).GetLossReason(), "rolled back")
		require.False(t, open(memory.Clone()).IsLost())
	}

	wiped := disk.NewMemory()
	s = open(wiped)
	s.SetFence(25)
	s.Prune(25)
	require.NoError(t, s.Close())
	require.False(t, open(wiped).IsLost(), "the new log continues the watermark's count")

	_, err := watermark.WriteAt([]byte{0xff}, 1+int64(len(chain.Hash{})))
	require.NoError(t, err)
	require.False(t, open(memory).IsLost(), "a torn watermark proves nothing")
}

func TestRestoredLogSignsNoFirstRoundUpToItsFenceAndALostOneNoRound(t *testing.T) {
	memory, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(5, 0, 1)))
	copied := memory.CopyFiles()
	require.NoError(t, openSigner(t, copied).Close())
	s = openSigner(t, copied)
	require.True(t, s.IsLost() && s.IsRestored())
	s.SetFence(8)
	require.ErrorIs(t, signAndSync(s, buildPrevote(6, 0, 1)), ErrFenced)
	require.NoError(t, signAndSync(s, buildPrevote(6, 2, 1)))
	require.NoError(t, signAndSync(s, buildPrevote(9, 0, 1)))

	s.MarkLost("the block log is damaged")
	s.MarkRestored("a peer holds a later vote")
	require.False(t, s.IsRestored())
	require.ErrorIs(t, signAndSync(s, buildPrevote(6, 3, 1)), ErrFenced)
}

func TestAcceptedCopyStillRefusesToContradictItsVotes(t *testing.T) {
	memory, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(5, 0, 1)))
	copied := memory.CopyFiles()
	s = openSigner(t, copied)
	s.SetFence(9)
	s.AcceptLoss(4)
	require.NoError(t, s.Close())
	s = openSigner(t, copied)
	require.ErrorIs(t, signAndSync(s, buildPrevote(5, 0, 2)), ErrConflict)
	require.NoError(t, signAndSync(s, buildPrevote(5, 1, 2)))
}

func TestUnreadableWatermarkProvesNothing(t *testing.T) {
	memory, _ := createSigner(t)
	watermarkDisk := disk.NewMemory()
	watermark, err := watermarkDisk.Create("watermark")
	require.NoError(t, err)
	require.NoError(t, watermarkDisk.MarkUnreadable("watermark", 0))
	s, err := Open(memory, testChainID, Options{Watermark: watermark})
	require.NoError(t, err)
	require.False(t, s.IsLost())
	require.NoError(t, signAndSync(s, buildPrevote(1, 0, 1)))
}
