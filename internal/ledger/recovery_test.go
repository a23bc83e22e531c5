package ledger

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

var smallOptions = Options{SegmentRecords: 10, CheckpointOperations: 25}

// commitTransfers commits blockCount blocks of five transfers of 1 from accountA.
func (h *harness) commitTransfers(blockCount int) {
	for range blockCount {
		operations := make([]chain.Operation, 5)
		for index := range operations {
			operations[index] = h.buildTransfer(fmt.Sprint(h.GetHeight()+1, "-", index), 1)
		}
		batch := buildBatch(firmA, operations...)
		batch.DeadlineMs = h.timeMs + 300_000
		h.commitInput(Input{Batches: []*chain.Batch{batch}})
	}
}

// executeRetries runs every committed batch again, without committing, and requires the original results.
func (h *harness) executeRetries() error {
	input := Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs}
	var expected []chain.Result
	for _, block := range h.blocks {
		input.Batches = append(input.Batches, block.input.Batches...)
		var operations []chain.Operation
		for _, batch := range block.input.Batches {
			operations = append(operations, batch.Operations...)
		}
		for index, result := range block.results {
			result.Original = chain.Position{Height: block.input.Height, Index: index}
			if block.input.Batches[0].IsVersion2 {
				result.OriginalOutcome, result.OriginalKind = result.Outcome, operations[index].Kind
			}
			expected = append(expected, result)
		}
	}
	execution, err := h.Execute(nil, input)
	if err == nil {
		require.Equal(h.t, expected, execution.Results)
	}
	return err
}

func listFiles(t require.TestingT, fs disk.FS, directory string) []string {
	names, err := fs.ListDirectory(directory)
	require.NoError(t, err)
	for index := range names {
		names[index] = directory + "/" + names[index]
	}
	return names
}

func TestPowerLossAtEveryWriteAppliesEachBlockOnce(t *testing.T) {
	for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
		memory := disk.NewMemory()
		h := newHarness(t, memory, ledgertest.NewGenesis(testFirmCount, 8), smallOptions)
		h.commitTransfers(5)
		h.runJobs()
		h.commitTransfers(5)
		memory.FailAfter(operationCount)
		h.runJobs()
		isInterrupted = h.failure.Load() != nil
		reportedHeight := h.GetCheckpointHeight()
		memory.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))

		require.GreaterOrEqual(t, h.restart(), max(5, reportedHeight))
		require.EqualValues(t, ledgertest.OpeningBalance-50, h.getBalance(accountA))
		h.commitTransfers(1)
		h.writeCheckpoint()
		require.NoError(t, h.executeRetries())
		require.Len(t, listFiles(t, memory, partDirectory), len(h.TakeSnapshot().Manifest.ListParts()), "no file leaks")
	}
}

func TestFailedCheckpointStopsCommits(t *testing.T) {
	memory := disk.NewMemory()
	h := newHarness(t, memory, ledgertest.NewGenesis(testFirmCount, 8), smallOptions)
	h.commitTransfers(5)
	memory.FailNextSync()
	h.runJobs()
	require.Zero(t, h.GetCheckpointHeight())
	input := Input{Height: 6, TimeMs: h.timeMs}
	execution, err := h.Execute(nil, input)
	require.NoError(t, err)
	require.ErrorContains(t, h.Commit(execution, h.buildHeader(input, execution)), "write the ledger checkpoint")
}

func TestDamagedFileNeverGivesAWrongAnswer(t *testing.T) {
	original := disk.NewMemory()
	h := newHarness(t, original, ledgertest.NewGenesis(testFirmCount, 8), Options{SegmentRecords: 10})
	h.commitTransfers(11)
	h.writeCheckpoint()
	paths := append(append(listFiles(t, original, partDirectory), listFiles(t, original, runDirectory)...),
		checkpointPath)
	for _, path := range paths {
		data, err := disk.ReadFile(original, path)
		require.NoError(t, err)
		damages := []func(*disk.Memory) error{
			func(fs *disk.Memory) error { return fs.Remove(path) },
			func(fs *disk.Memory) error { return disk.ReplaceFile(fs, path, data[:len(data)/2]) },
			func(fs *disk.Memory) error { return fs.MarkUnreadable(path, 0) },
		}
		firstBitFlipIndex := len(damages)
		for bit := 0; bit < 8*len(data); bit += len(data)/4*2 + 1 {
			damages = append(damages, func(fs *disk.Memory) error { return fs.FlipBit(path, int64(bit)) })
		}
		for damageIndex, damage := range damages {
			isCorrected := false
			memory := original.Clone()
			require.NoError(t, damage(memory))
			h.fs = memory
			checkpointHeight := h.restart()
			if err := h.executeRetries(); err != nil {
				require.ErrorIs(t, err, idindex.ErrDamaged)
				isCorrected = damageIndex >= firstBitFlipIndex // A lookup has found one flipped bit in a sealed ID segment.
				checkpointHeight = h.restart()
				require.NoError(t, h.executeRetries(), "a restart repairs %s", path)
			}
			require.EqualValues(t, ledgertest.OpeningBalance-55, h.getBalance(accountA))
			require.Equal(t, strings.HasPrefix(path, runDirectory) || isCorrected, checkpointHeight > 0,
				"only a run or a corrected ID segment is restored without replay: %s", path)
		}
	}
}

func TestTemporaryReadErrorCostsNoLedgerFile(t *testing.T) {
	original := disk.NewMemory()
	h := newHarness(t, original, ledgertest.NewGenesis(testFirmCount, 8), Options{SegmentRecords: 10})
	h.commitTransfers(11)
	h.writeCheckpoint()
	for _, path := range append(listFiles(t, original, partDirectory), checkpointPath) {
		memory := original.Clone()
		require.NoError(t, memory.MarkUnreadable(path, 0))
		for range 2 {
			opened, err := Open(memory, h.genesis, h.chainID, Options{SegmentRecords: 10})
			require.NoError(t, err)
			if h.Ledger = opened; opened.GetHeight() > 0 { // Only a lookup reads a sealed ID segment.
				require.ErrorIs(t, h.executeRetries(), idindex.ErrDamaged)
			}
			require.False(t, IsReopenUseful(opened), path)
		}
		memory.ClearReadErrors()
		h.fs = memory
		require.Equal(t, h.GetHeight() == 0, IsReopenUseful(h.Ledger), path)
		require.EqualValues(t, 11, h.restart(), path)
		require.False(t, IsReopenUseful(h.Ledger))
		require.NoError(t, h.executeRetries())
	}
}

func TestCheckpointOfAnotherChainIsRefused(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.commitTransfers(1)
	h.writeCheckpoint()
	_, err := Open(h.fs, h.genesis, chain.Hash{1}, Options{})
	require.ErrorContains(t, err, "belongs to chain "+h.chainID.String())
}

func TestAlteredBalanceStopsTheLedgerAndNamesTheHeight(t *testing.T) {
	h, altered := newSmallHarness(t, Options{}), newSmallHarness(t, Options{})
	h.commitTransfers(2)
	require.NoError(t, altered.replayBlock(h.blocks[0]))
	altered.workspace.balances.setBalance(7, 1)
	require.ErrorContains(t, altered.replayBlock(h.blocks[1]), "diverged at height 2")
}

func TestRetryKeepsItsOutcomeAfterFlushAndRestart(t *testing.T) {
	h := newSmallHarness(t, smallOptions)
	transfer := h.buildTransfer("payment", 500)
	h.submit(firmA, transfer)
	h.commitTransfers(40)
	h.writeCheckpoint()
	require.EqualValues(t, 41, h.restart())
	expected := buildRepeat(chain.KindTransfer, chain.OutcomeSettled, chain.Position{Height: 1})
	require.Equal(t, expected, h.submit(firmA, transfer))
	transfer.Amount++
	expected.Outcome = chain.OutcomeConflict
	require.Equal(t, expected, h.submit(firmA, transfer))
	require.EqualValues(t, ledgertest.OpeningBalance-700, h.getBalance(accountA))
}

func TestDiskUseIsBoundedByTheRetention(t *testing.T) {
	genesis, memory := ledgertest.NewGenesis(testFirmCount, 8), disk.NewMemory()
	genesis.Parameters.IDRetentionMs = 5000
	h := newHarness(t, memory, genesis, smallOptions)
	var peakBytes [2]int64
	for round := range 400 {
		h.commitTransfers(5)
		h.runJobs()
		peakBytes[min(1, round/100)] = max(peakBytes[min(1, round/100)], memory.GetUsedBytes())
	}
	require.LessOrEqual(t, peakBytes[1], peakBytes[0]*11/10)
	require.Less(t, h.GetStatistics().IDs.RecordCount, uint64(550))
}

func TestConcurrentReadersSeeCommittedStateDuringCheckpoints(t *testing.T) {
	testtier.SkipIfQuick(t, "the test keeps every core busy for seconds")
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	var jobs, readers sync.WaitGroup
	options := smallOptions
	options.Executor = jobs.Go
	h := newHarness(t, directory, ledgertest.NewGenesis(testFirmCount, 8), options)
	h.commitTransfers(1)
	var isDone atomic.Bool
	for range 2 {
		readers.Go(func() {
			for round := uint64(0); !isDone.Load(); round++ {
				accounts, height := h.ListAccounts(accountA, "", 1)
				position, found, err := h.LookUpID(firmA, fmt.Sprint(1+round%height, "-3"))
				if !assert.NoError(t, err) || !assert.True(t, found) ||
					!assert.Equal(t, chain.Position{Height: 1 + round%height, Index: 3}, position) ||
					!assert.EqualValues(t, ledgertest.OpeningBalance-5*height, accounts[0].Balance) {
					return
				}
			}
		})
	}
	for range 20 {
		h.commitTransfers(20)
		jobs.Wait()
	}
	isDone.Store(true)
	readers.Wait()
	require.NoError(t, h.Close())
	require.NotZero(t, h.restart())
	require.NoError(t, h.executeRetries())
	require.NoError(t, h.Close())
}

func FuzzReadStateManifest(f *testing.F) {
	h := newSmallHarness(f, smallOptions)
	h.commitTransfers(3)
	h.commitInput(Input{Evidence: []chain.Evidence{buildEvidence(h.genesis.Firms[0].ConsensusKey, 1)}})
	expected := h.TakeSnapshot().Manifest
	f.Add(codec.Encode(expected))
	f.Fuzz(func(t *testing.T, data []byte) {
		manifest, err := codec.Decode(data, ReadStateManifest)
		if err == nil && manifest.GetHeader().ComputeHash() == expected.GetHeader().ComputeHash() {
			require.Equal(t, codec.Encode(expected), codec.Encode(manifest), "one header authenticates one manifest")
		}
		for _, kind := range []partKind{partSegment, partNames, partBalances} {
			require.Error(t, Part{Digest: chain.Hash{1}, Size: len(data), kind: kind}.Verify(data))
		}
	})
}
