package signinglog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// createLockedLog returns a disk whose log has a lock and a prevote at height 5.
func createLockedLog(t *testing.T) *disk.Memory {
	t.Helper()
	memory, s := createSigner(t)
	s.Prune(4)
	s.RecordLock(buildQuorum(5, 0), nil)
	require.NoError(t, signAndSync(s, buildPrevote(5, 1, 1)))
	return memory
}

func openUnreadableLog(t *testing.T, memory *disk.Memory) *Signer {
	t.Helper()
	require.NoError(t, memory.MarkUnreadable(LogPath, 0))
	s := openSigner(t, memory)
	require.True(t, s.IsLost())
	return s
}

func requireLockedLog(t *testing.T, memory *disk.Memory) {
	t.Helper()
	s := openSigner(t, memory)
	require.False(t, s.IsLost(), s.GetLossReason())
	require.Equal(t, buildQuorum(5, 0), s.GetLock(5))
	require.ErrorIs(t, signAndSync(s, buildPrevote(5, 1, 2)), ErrConflict)
	require.NoError(t, signAndSync(s, buildPrevote(5, 2, 1)))
	names, err := memory.ListDirectory(Directory)
	require.NoError(t, err)
	require.Equal(t, []string{"signing.log"}, names)
}

func TestTemporaryReadErrorCostsNoVoteAndNoLock(t *testing.T) {
	memory := createLockedLog(t)
	openUnreadableLog(t, memory)
	openUnreadableLog(t, memory)
	s := openSigner(t, memory)
	s.SetFence(12)
	_, err := s.Sync()
	require.NoError(t, err)
	require.False(t, s.Recovery.IsRestartUseful())
	memory.ClearReadErrors()
	require.True(t, s.Recovery.IsRestartUseful())
	requireLockedLog(t, memory)
}

func TestPowerLossAtEveryWriteOfARetentionOrItsEndCostsNoVote(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
			memory := createLockedLog(t)
			if isRetained {
				openUnreadableLog(t, memory)
				openUnreadableLog(t, memory)
				memory.ClearReadErrors()
			} else {
				require.NoError(t, memory.MarkUnreadable(LogPath, 0))
			}
			memory.FailAfter(writeCount)
			_, err := Open(memory, testChainID, Options{})
			isInterrupted = err != nil
			memory.Crash(nil)
			memory.ClearReadErrors()
			requireLockedLog(t, memory)
		}
	}
}

func TestRetainedLogEndsNoOtherLoss(t *testing.T) {
	for name, addLoss := range map[string]func(*disk.Memory, *Signer) *disk.Memory{
		"vote above a fence": func(memory *disk.Memory, s *Signer) *disk.Memory {
			s.SetFence(12)
			require.NoError(t, signAndSync(s, buildPrevote(13, 0, 1)))
			return memory
		},
		"damaged block log": func(memory *disk.Memory, s *Signer) *disk.Memory {
			s.MarkLost("the block log is damaged")
			require.NoError(t, s.Close())
			return memory
		},
		"unreadable block log": func(memory *disk.Memory, s *Signer) *disk.Memory {
			s.Recovery.MarkBlocksUnreadable("the block log is damaged")
			require.NoError(t, s.Close())
			return memory
		},
		"damaged retained log": func(memory *disk.Memory, _ *Signer) *disk.Memory {
			require.NoError(t, memory.FlipBit(Directory+"/0000000000"+retainedSuffix, 8*50))
			return memory
		},
		"copy": func(memory *disk.Memory, _ *Signer) *disk.Memory { return memory.CopyFiles() },
	} {
		memory := createLockedLog(t)
		s := openUnreadableLog(t, memory)
		memory.ClearReadErrors()
		require.True(t, openSigner(t, addLoss(memory, s)).IsLost(), name)
	}
}

func TestRecoveredBlocksEndOnlyTheLossThatTheyCaused(t *testing.T) {
	const reason = "the block log is damaged"
	memory := createLockedLog(t)
	s := openSigner(t, memory)
	s.Recovery.MarkBlocksUnreadable(reason)
	require.NoError(t, s.Close())

	copied := openSigner(t, memory.CopyFiles())
	copied.Recovery.MarkBlocksRecovered()
	require.True(t, copied.IsLost())
	require.False(t, copied.IsRestored())

	s = openUnreadableLog(t, memory)
	s.Recovery.MarkBlocksUnreadable(reason)
	s.Recovery.MarkBlocksRecovered()
	require.True(t, s.IsLost())
	require.NoError(t, s.Close())

	memory.ClearReadErrors()
	s = openSigner(t, memory)
	require.True(t, s.IsLost())
	s.Recovery.MarkBlocksRecovered()
	require.NoError(t, s.Close())
	requireLockedLog(t, memory)

	s = openSigner(t, memory)
	s.MarkRestored("the log is a copy")
	s.Recovery.MarkBlocksUnreadable(reason)
	s.Recovery.MarkBlocksRecovered()
	require.True(t, s.IsLost())
}

func TestProvisionalLossDoesNotOverwriteAnUnreadableWatermark(t *testing.T) {
	watermarkDisk := disk.NewMemory()
	watermark, err := watermarkDisk.Create("watermark")
	require.NoError(t, err)
	options := Options{Watermark: watermark}
	memory := createLockedLog(t)
	rolledBack := memory.Clone()
	s, err := Open(memory, testChainID, options)
	require.NoError(t, err)
	require.NoError(t, signAndSync(s, buildPrevote(5, 2, 1)))

	require.NoError(t, watermarkDisk.MarkUnreadable("watermark", 0))
	require.NoError(t, rolledBack.MarkUnreadable(LogPath, 0))
	s, err = Open(rolledBack, testChainID, options)
	require.NoError(t, err)
	s.SetFence(12)
	require.NoError(t, s.Close())

	watermarkDisk.ClearReadErrors()
	rolledBack.ClearReadErrors()
	s, err = Open(rolledBack, testChainID, options)
	require.NoError(t, err)
	require.Contains(t, s.GetLossReason(), "was rolled back")
}
