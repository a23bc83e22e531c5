package signinglog

import (
	"cmp"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

var (
	testChainID = chain.Hash{1}
	testKey     = chain.NewPrivateKey([32]byte{1})
)

func buildPrevote(height uint64, round int32, block byte) chain.Ballot {
	return chain.Ballot{Step: chain.StepPrevote, Height: height, Round: round, BlockHash: chain.Hash{block}}
}

func buildQuorum(height uint64, round int32) *chain.Certificate {
	return &chain.Certificate{
		Ballot:     buildPrevote(height, round, 1),
		Signers:    chain.Bitmap{1},
		Signatures: []chain.Signature{{7}},
	}
}

func openSigner(t *testing.T, memory *disk.Memory) *Signer {
	t.Helper()
	s, err := Open(memory, testChainID, Options{CompactionBytes: 1000})
	require.NoError(t, err)
	return s
}

func createSigner(t *testing.T) (*disk.Memory, *Signer) {
	t.Helper()
	memory := disk.NewMemory()
	require.NoError(t, Create(memory))
	return memory, openSigner(t, memory)
}

func signAndSync(s *Signer, ballot chain.Ballot) error {
	_, _, err := s.Sign(testKey, 0, ballot)
	if err == nil {
		_, err = s.Sync()
	}
	return err
}

func TestSignRefusesConflictsAndRepeatsLoggedBallots(t *testing.T) {
	memory, s := createSigner(t)
	require.ErrorIs(t, Create(memory), fs.ErrExist)
	s.RecordLock(buildQuorum(5, 2), nil)
	s.RecordLock(buildQuorum(5, 1), nil)
	vote, sequence, err := s.Sign(testKey, 3, buildPrevote(5, 2, 1))
	require.NoError(t, err)
	require.True(
		t,
		chain.VerifyAll(new(chain.Ed25519Verifier), vote.GetSignatureCheck(testChainID, testKey.GetPublicKey())),
	)
	synced, err := s.Sync()
	require.NoError(t, err)
	require.Equal(t, sequence, synced)
	require.NoError(t, signAndSync(s, buildPrevote(5, 3, 0)))
	require.NoError(t, signAndSync(s, buildPrevote(4, 0, 1)))

	memory.Crash(nil)
	s = openSigner(t, memory)
	repeated, sequence, err := s.Sign(testKey, 3, vote.Ballot)
	require.NoError(t, err)
	require.Equal(t, vote, repeated)
	require.Zero(t, sequence)
	require.ErrorIs(t, signAndSync(s, buildPrevote(5, 2, 2)), ErrConflict)
	require.ErrorIs(t, signAndSync(s, buildPrevote(5, 1, 1)), ErrConflict)
	require.False(t, s.HasSigned(buildPrevote(5, 2, 2)))
	require.Equal(t, buildQuorum(5, 2), s.GetLock(5))
	require.Len(t, s.ListVotes(5), 2)
	require.EqualValues(t, 5, s.GetHighestHeight())
	require.NoError(t, s.Close())
	_, err = Open(memory, chain.Hash{2}, Options{})
	require.ErrorContains(t, err, "belongs to chain")
}

func TestPruningBoundsTheFileAndFencesTheFloor(t *testing.T) {
	memory, s := createSigner(t)
	for height := uint64(1); height <= 500; height++ {
		s.Prune(height - 1)
		require.NoError(t, signAndSync(s, buildPrevote(height, 0, 1)))
		require.Less(t, memory.GetUsedBytes(), int64(2000))
	}
	s = openSigner(t, memory)
	s.Prune(3)
	require.EqualValues(t, 499, s.GetFloor())
	require.ErrorIs(t, signAndSync(s, buildPrevote(499, 1, 1)), ErrFenced)
}

func TestLostLogSignsOnlyAboveACurrentFence(t *testing.T) {
	memory := disk.NewMemory()
	openSigner(t, memory)
	memory.Crash(nil)
	s := openSigner(t, memory)
	require.Contains(t, s.GetLossReason(), "missing")
	require.ErrorIs(t, signAndSync(s, buildPrevote(100, 0, 1)), ErrFenced)
	s.SetFence(10)
	s.SetFence(8)
	require.ErrorIs(t, signAndSync(s, buildPrevote(10, 0, 1)), ErrFenced)
	require.NoError(t, signAndSync(s, buildPrevote(11, 0, 1)))

	s = openSigner(t, memory)
	require.EqualValues(t, 10, s.GetFence())
	s.Prune(10)
	require.True(t, s.IsLost(), "a stored fence may come from a backup")
	require.ErrorIs(t, signAndSync(s, buildPrevote(12, 0, 1)), ErrFenced)
	s.SetFence(12)
	s.MarkLost("a peer holds an unlogged vote")
	s.Prune(12)
	require.True(t, s.IsLost())
	s.SetFence(14)
	s.Prune(13)
	require.True(t, s.IsLost())
	s.Prune(14)
	require.NoError(t, s.Close())
	require.False(t, openSigner(t, memory).IsLost())
}

func TestTornTailAtEveryOffsetKeepsCompleteRecords(t *testing.T) {
	memory, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(1, 0, 1)))
	start := s.log.GetSize()
	require.NoError(t, signAndSync(s, buildPrevote(1, 1, 1)))
	for size := start; size < s.log.GetSize(); size++ {
		clone := memory.Clone()
		file, err := clone.Open(LogPath)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(size))
		require.NoError(t, signAndSync(openSigner(t, clone), buildPrevote(1, 1, 2)))
		clone.Crash(rand.New(rand.NewPCG(uint64(size), 0)))
		restarted := openSigner(t, clone)
		require.False(t, restarted.IsLost())
		require.True(t, restarted.HasSigned(buildPrevote(1, 0, 1)) && restarted.HasSigned(buildPrevote(1, 1, 2)))
	}
}

func TestEveryFlippedBitMarksTheLogLost(t *testing.T) {
	memory, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(1, 0, 1)))
	require.NoError(t, signAndSync(s, buildPrevote(1, 1, 1)))
	for bitIndex := range 8 * s.log.GetSize() {
		clone := memory.Clone()
		require.NoError(t, clone.FlipBit(LogPath, bitIndex))
		openSigner(t, clone)
		clone.Crash(nil)
		restarted := openSigner(t, clone)
		require.Contains(t, restarted.GetLossReason(), "damaged", "bit %d", bitIndex)
		require.ErrorIs(t, signAndSync(restarted, buildPrevote(1, 2, 1)), ErrFenced)
	}
}

func TestUnreadableLogIsLost(t *testing.T) {
	memory, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(1, 0, 1)))
	require.NoError(t, memory.MarkUnreadable(LogPath, s.log.GetSize()-1))
	require.ErrorIs(t, signAndSync(openSigner(t, memory), buildPrevote(1, 0, 2)), ErrFenced)
}

func TestPowerLossAtEveryWriteNeverPermitsAConflict(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory, _ := createSigner(t)
		watermark := createWatermark(t)
		released := map[int32]chain.Ballot{}
		for range 5 {
			memory.FailAfter(random.IntN(50))
			s, err := Open(memory, testChainID, Options{CompactionBytes: 400, Watermark: watermark})
			require.True(t, err != nil || !s.IsLost(), "seed %d", seed)
			for round := int32(0); err == nil; round++ {
				ballot := buildPrevote(1, round, byte(random.IntN(2)))
				if random.IntN(20) == 0 {
					memory.FailNextSync()
				}
				if err = signAndSync(s, ballot); err == nil {
					previous, found := released[round]
					require.True(t, !found || previous == ballot, "seed %d, round %d", seed, round)
					released[round] = ballot
				} else if s.err == nil {
					require.ErrorIs(t, err, ErrConflict)
					err = nil
				}
			}
			if random.IntN(3) > 0 { // Otherwise only the process was killed.
				memory.Crash(random)
			}
		}
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	memory, s := createSigner(t)
	memory.FailNextSync()
	require.ErrorIs(t, signAndSync(s, buildPrevote(1, 0, 1)), syscall.EIO)
	sequence, err := s.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	require.Zero(t, sequence)
	_, _, err = s.Sign(testKey, 0, buildPrevote(1, 0, 1))
	require.ErrorContains(t, err, LogPath)
}

func FuzzRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(appendRecord(nil, recordStatus, status{floor: 1}), recordLock, buildQuorum(2, 0)),
		recordVote, chain.Vote{Ballot: buildPrevote(2, 0, 1)}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, second := contents{heights: map[uint64]heightRecords{}}, contents{heights: map[uint64]heightRecords{}}
		_ = first.applyRecords(payload)
		first.origin = cmp.Or(first.origin, new(disk.Identity))
		frame := appendRecord(
			first.appendAllRecords(recordlog.NewFrame(0)),
			recordOrigin,
			origin{*first.origin, first.voteCount},
		)
		require.NoError(t, second.applyRecords(frame[recordlog.FrameHeaderBytes:]))
		require.Equal(t, first, second)
	})
}
