package blocklog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

var (
	testChainID = chain.Hash{1}
	testKey     = chain.NewPrivateKey([32]byte{1})
	// smallOptions give segments of about three blocks, and no cache.
	smallOptions = Options{SegmentBytes: 2400, CacheBytes: 1, Salt: 0x0123456789abcdef}
)

func buildBlockWithBatches(height uint64, round int32, batches []*chain.Batch) *chain.CommittedBlock {
	manifest := &chain.Manifest{BatchIDs: chain.ListBatchIDs(batches)}
	manifest.Header = &chain.Header{
		ChainID: testChainID, Height: height, Round: round, DataHash: chain.ComputeDataHash(manifest.BatchIDs, nil),
	}
	ballot := chain.Ballot{Step: chain.StepPrecommit, Height: height, BlockHash: manifest.Header.ComputeHash()}
	return &chain.CommittedBlock{
		Block:       &chain.Block{Manifest: manifest, Batches: batches},
		Certificate: &chain.Certificate{Ballot: ballot, Signers: chain.Bitmap{1}, Signatures: []chain.Signature{{7}}},
		Results:     []chain.Result{{Outcome: chain.OutcomeCancelled}},
	}
}

func buildBatch(operations ...chain.Operation) *chain.Batch {
	batch, err := chain.SignBatch(testChainID, "firm-000", testKey, 1, operations)
	if err != nil {
		panic(err)
	}
	return batch
}

var testBatch = buildBatch(chain.Operation{Kind: chain.KindCancel, ID: "unique-id", CreatedAtMs: 1})

func buildBlock(height uint64) *chain.CommittedBlock {
	return buildBlockWithBatches(height, 0, []*chain.Batch{testBatch})
}

// buildEpochAt returns the epoch that the block at height starts: one at every fifth height.
func buildEpochAt(height uint64) *chain.Epoch {
	if height%5 != 0 {
		return nil
	}
	epoch, err := chain.NewEpoch(height/5, height+3, chain.GetDefaultParameters(), nil, []chain.Validator{
		{Name: "firm-000", Site: "a", Stake: 1, PeerAddress: "h:1", ConsensusKey: testKey.GetPublicKey()},
	})
	if err != nil {
		panic(err)
	}
	return epoch
}

func openStore(t testing.TB, fs disk.FS, options Options) *Store {
	t.Helper()
	s, err := Open(fs, testChainID, options)
	require.NoError(t, err)
	return s
}

// commitNext commits one height and stores the next two as tentative, as a pipelining validator does.
func commitNext(s *Store) error {
	_, height := s.GetRange()
	s.AppendCommit(buildBlock(height+1), buildEpochAt(height+1))
	s.AppendBlock(buildBlock(height + 2).Block)
	s.AppendBlock(buildBlock(height + 3).Block)
	_, err := s.Sync()
	return err
}

func commitBlocks(t testing.TB, s *Store, count int) {
	t.Helper()
	for range count {
		require.NoError(t, commitNext(s))
	}
}

// verifyContents reads every block of the log's range, and returns the range. Only skippedHeights may be a gap.
func verifyContents(t *testing.T, s *Store, skippedHeights ...uint64) (base, height uint64) {
	t.Helper()
	base, height = s.GetRange()
	require.LessOrEqual(t, base, height+1)
	for index := base; index <= height; index++ {
		block, err := s.ReadBlock(index)
		if errors.Is(err, ErrSkipped) && slices.Contains(skippedHeights, index) {
			continue
		}
		require.NoError(t, err)
		expected := buildBlock(index)
		require.Equal(t, codec.Encode(expected.GetCommit()), codec.Encode(block.GetCommit()))
		require.Equal(t, expected.Results, block.Results)
	}
	require.Len(t, s.ListEpochChanges(0), int(height/5))
	return base, height
}

func requireHeight(t *testing.T, s *Store, expected uint64) {
	t.Helper()
	_, height := verifyContents(t, s)
	require.Equal(t, expected, height)
}

func readFile(t testing.TB, fs disk.FS, name string) []byte {
	t.Helper()
	data, err := disk.ReadFile(fs, name)
	require.NoError(t, err)
	return data
}

func TestReadsShowSyncedCommitsOnly(t *testing.T) {
	s := openStore(t, disk.NewMemory(), Options{})
	block := buildBlock(1)
	blockSequence := s.AppendBlock(block.Block)
	commitSequence := s.AppendCommit(block, nil)
	require.Less(t, blockSequence, commitSequence)
	_, err := s.ReadBlock(1)
	require.ErrorIs(t, err, ErrNotCommitted)
	sequence, err := s.Sync()
	require.NoError(t, err)
	require.Equal(t, commitSequence, sequence)
	encoded, certificate, err := s.ReadEncoded(1)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(block.Block), encoded)
	require.Equal(t, codec.Encode(block.Certificate), certificate)

	s.AppendCommit(buildBlock(3), nil)
	_, err = s.Sync()
	require.ErrorContains(t, err, "commit 3 was appended to a block log at height 1")
}

func TestBlockIsWrittenOnceAndSyncedOnce(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 20)
	copyCount := 0
	for _, segment := range s.segments {
		copyCount += strings.Count(string(readFile(t, memory, getSegmentPath(segment))), "unique-id")
	}
	require.Equal(t, 22, copyCount)

	s = openStore(t, memory, Options{})
	syncCount := 0
	memory.SetFaultInjector(func(operation disk.Operation, _ string) error {
		if operation == disk.OperationSync || operation == disk.OperationSyncDirectory {
			syncCount++
		}
		return nil
	})
	commitBlocks(t, s, 4)
	require.Equal(t, 4, syncCount)
}

func TestTentativeBlockSurvivesRotationAndPruning(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 12)
	s.AppendBlock(buildBlock(40).Block)
	commitBlocks(t, s, 18)
	require.NoError(t, s.Prune(30))
	memory.Crash(nil)
	s = openStore(t, memory, smallOptions)
	require.Len(t, s.ListUncommitted(), 3)
	require.Equal(t, Sequence(0), s.AppendBlock(buildBlock(40).Block))
	commitBlocks(t, s, 20)
	requireHeight(t, s, 50)

	sizeBefore := s.GetSize()
	require.NoError(t, s.Prune(1000))
	require.Less(t, s.GetSize(), sizeBefore/3)
	base, _ := verifyContents(t, s)
	require.True(t, base > 40 && base <= 50, "base is %d", base)
	_, err := s.ReadBlock(base - 1)
	require.ErrorIs(t, err, ErrPruned)
	reopenedBase, _ := verifyContents(t, openStore(t, memory, smallOptions))
	require.Equal(t, base, reopenedBase)
}

func TestTornTailAtEveryOffsetKeepsCompleteRecords(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, Options{})
	commitBlocks(t, s, 2)
	start := s.GetSize()
	commitBlocks(t, s, 1)
	for size := start; size < s.GetSize(); size++ {
		clone := memory.Clone()
		require.NoError(t, disk.ReplaceFile(clone, getSegmentPath(1), readFile(t, memory, getSegmentPath(1))[:size]))
		restarted := openStore(t, clone, Options{})
		requireHeight(t, restarted, 2)
		commitBlocks(t, restarted, 1)
		clone.Crash(rand.New(rand.NewPCG(uint64(size), 0)))
		restarted = openStore(t, clone, Options{})
		requireHeight(t, restarted, 3)
		require.False(t, restarted.WasDamaged())
	}
}

func TestPowerLossAtEveryWriteKeepsSyncedCommits(t *testing.T) {
	for seed := range uint64(1500) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory()
		options := smallOptions
		var syncedHeight, maxBase uint64 = 0, 1
		var skippedHeights []uint64
		for range 4 {
			memory.FailAfter(random.IntN(90))
			s, err := Open(memory, testChainID, options)
			if err == nil {
				base, height := verifyContents(t, s, skippedHeights...)
				require.False(t, s.WasDamaged(), "seed %d", seed)
				require.True(t, height >= syncedHeight && base <= maxBase, "seed %d: range is %d to %d",
					seed, base, height)
				// A height whose SkipTo was lost is committed next, and must then be readable.
				skippedHeights = slices.DeleteFunc(skippedHeights, func(skipped uint64) bool {
					return skipped > height
				})
			}
			for err == nil {
				_, syncedHeight = s.GetRange()
				switch action := random.IntN(12); {
				case action == 0:
					maxBase = max(maxBase, random.Uint64N(syncedHeight+1))
					belowHeight := maxBase
					for slices.Contains(skippedHeights, maxBase) {
						maxBase++
					}
					err = s.Prune(belowHeight)
				case action == 1 && syncedHeight%5 < 3:
					skippedCount := max(1, random.Uint64N(3))
					if base, _ := s.GetRange(); base > syncedHeight { // An empty log starts again.
						maxBase = max(maxBase, syncedHeight+skippedCount+1)
					}
					for offset := range skippedCount {
						skippedHeights = append(skippedHeights, syncedHeight+1+offset)
					}
					err = s.SkipTo(Skip{Height: syncedHeight + skippedCount})
				case action == 2:
					memory.FailNextSync()
				default:
					err = commitNext(s)
				}
			}
			require.ErrorIs(t, err, syscall.EIO)
			if random.IntN(3) > 0 { // Otherwise only the process was killed.
				memory.Crash(random)
			}
		}
	}
}

func TestEpochChangesSurviveDamageToOneCopy(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, smallOptions), 11)
	for _, name := range epochLogPaths {
		require.NoError(t, memory.FlipBit(name, 800))
		s := openStore(t, memory, smallOptions)
		requireHeight(t, s, 11)
		require.Equal(t, buildEpochAt(10).GetHash(), s.ListEpochChanges(1)[0].Epoch.GetHash())
	}
	for _, name := range epochLogPaths {
		require.NoError(t, memory.FlipBit(name, 800))
	}
	for range 2 { // The loss is durable.
		require.Zero(t, openStore(t, memory, smallOptions).GetEpochHeight())
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, Options{})
	memory.FailNextSync()
	require.ErrorIs(t, commitNext(s), syscall.EIO)
	sequence, err := s.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	require.Zero(t, sequence)
	requireHeight(t, s, 0)

	// The next process reads the commit from the page cache, so it must make it durable.
	requireHeight(t, openStore(t, memory, Options{}), 1)
	memory.Crash(nil)
	requireHeight(t, openStore(t, memory, Options{}), 1)
}

func TestOtherChainIsRefused(t *testing.T) {
	memory := disk.NewMemory()
	openStore(t, memory, Options{})
	_, err := Open(memory, chain.Hash{2}, Options{})
	require.ErrorContains(t, err, "belongs to chain")
}

func TestReadsRunConcurrentlyWithSyncAndPrune(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	s := openStore(t, directory, Options{SegmentBytes: 4000, CacheBytes: 4000})
	commitBlocks(t, s, 1)
	var group sync.WaitGroup
	done := make(chan struct{})
	repeatUntilDone := func(step func(base, height uint64)) {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					step(s.GetRange())
				}
			}
		})
	}
	repeatUntilDone(func(base, height uint64) {
		if _, err := s.ReadBlock(base + rand.Uint64N(height-base+1)); err != nil &&
			!strings.Contains(err.Error(), ErrPruned.Error()) {
			t.Error(err)
		}
	})
	repeatUntilDone(func(_, height uint64) {
		if err := s.Prune(height); err != nil {
			t.Error(err)
		}
	})
	commitBlocks(t, s, 99)
	close(done)
	group.Wait()
	require.NoError(t, s.Close())
	requireHeight(t, openStore(t, directory, Options{}), 100)
}

// FuzzSegmentFrames stores arbitrary payloads under valid checksums.
func FuzzSegmentFrames(f *testing.F) {
	memory := disk.NewMemory()
	s := openStore(f, memory, Options{})
	start := s.GetSize()
	commitBlocks(f, s, 1)
	contents := readFile(f, memory, getSegmentPath(1))
	f.Add(codec.Encode(s.active.start), contents[start+recordlog.FrameHeaderBytes:s.GetSize()])
	f.Fuzz(func(t *testing.T, startPayload, payload []byte) {
		memory := disk.NewMemory()
		require.NoError(t, memory.MakeDirectory(Directory))
		log, err := recordlog.Create(memory, getSegmentPath(1), 1, append(recordlog.NewFrame(0), startPayload...))
		require.NoError(t, err)
		_ = log.Append(append(recordlog.NewFrame(0), payload...))
		_, _ = codec.Decode(payload, readEpochChanges)
		if s, err := Open(memory, testChainID, Options{}); err == nil {
			_, height := s.GetRange()
			_, _ = s.ReadBlock(height)
		}
	})
}

func buildLargeBatches(totalBytes int) (batches []*chain.Batch) {
	operations := make([]chain.Operation, 100)
	for index := range operations {
		operations[index] = chain.Operation{
			Kind: chain.KindTransfer, ID: fmt.Sprint(index), CreatedAtMs: 1, Debit: "firm-000/a", Credit: "firm-000/b",
			Currency: "EUR", Amount: 1, Memo: strings.Repeat("m", 200),
		}
	}
	for batch := buildBatch(operations...); len(batches)*len(batch.Encoded) < totalBytes; {
		batches = append(batches, batch)
	}
	return batches
}

func BenchmarkCommitAndSync(b *testing.B) {
	for _, blockBytes := range []int{100_000, 2_000_000} {
		b.Run(fmt.Sprint(blockBytes), func(b *testing.B) {
			directory, err := disk.OpenDirectory(b.TempDir())
			require.NoError(b, err)
			s, batches := openStore(b, directory, Options{}), buildLargeBatches(blockBytes)
			b.SetBytes(int64(blockBytes))
			for height := uint64(1); b.Loop(); height++ {
				s.AppendCommit(buildBlockWithBatches(height, 0, batches), nil)
				_, err := s.Sync()
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkOpenFullSegment(b *testing.B) {
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	s, batches := openStore(b, directory, Options{SegmentBytes: 2 * defaultSegmentBytes}), buildLargeBatches(100_000)
	for height := uint64(1); s.GetSize() < defaultSegmentBytes; height++ {
		s.AppendCommit(buildBlockWithBatches(height, 0, batches), nil)
		_, err := s.Sync()
		require.NoError(b, err)
	}
	for b.Loop() {
		require.NoError(b, openStore(b, directory, Options{}).Close())
	}
}
