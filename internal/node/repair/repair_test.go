package repair

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	blockCount       = 300
	firstSegmentPath = blocklog.Directory + "/00000000000000000001.log"
)

// fixture is a chain of one validator and one Service under test.
type fixture struct {
	t       *testing.T
	genesis *chain.Genesis
	// getTimeMs returns the time of the block at a height.
	getTimeMs func(height uint64) int64
	chain     []*chain.CommittedBlock
	source    *blocklog.Store
	// peers holds the function by which each peer alters the honest response. It returns false to send none.
	peers        map[string]func(*response) bool
	requestCount atomic.Int64
	// mountains covers chain, unless a test clears it. The log under test gets its nodes from complete.
	mountains chain.MountainRange
	complete  *blocklog.Store

	fs      *disk.Memory
	blocks  *blocklog.Store
	service *Service
}

func answerHonestly(*response) bool { return true }

func (f *fixture) buildBlock(height uint64, parentHash chain.Hash, id string) *chain.CommittedBlock {
	epoch, err := f.genesis.BuildEpoch()
	require.NoError(f.t, err)
	chainID, firm := f.genesis.ComputeChainID(), ledgertest.GetFirmName(0)
	operations := []chain.Operation{{Kind: chain.KindCancel, ID: id, CreatedAtMs: 1}}
	batch, err := chain.SignBatch(chainID, firm, ledgertest.GetPaymentKey(firm), 1, operations)
	require.NoError(f.t, err)
	block := &chain.CommittedBlock{
		Block: &chain.Block{
			Manifest: &chain.Manifest{BatchIDs: []chain.Hash{batch.ID}},
			Batches:  []*chain.Batch{batch},
		},
		Results: []chain.Result{{Outcome: chain.OutcomeCancelled}},
	}
	block.Header = &chain.Header{
		ChainID: chainID, Height: height, TimeMs: f.getTimeMs(height), ParentHash: parentHash, EpochHash: epoch.GetHash(),
		DataHash: chain.ComputeDataHash(block.BatchIDs, nil), OperationCount: 1, ResultsRoot: block.GetTree().GetRoot(),
	}
	ballot := chain.Ballot{Step: chain.StepPrecommit, Height: height, BlockHash: block.Header.ComputeHash()}
	signature := ledgertest.GetConsensusKey(firm).Sign(ballot.BuildMessage(chainID))
	block.Certificate = &chain.Certificate{
		Ballot:     ballot,
		Signers:    chain.Bitmap{1},
		Signatures: []chain.Signature{signature},
	}
	return block
}

func (f *fixture) openStore(fs disk.FS, firstHeight uint64, onReadError func(uint64, error)) *blocklog.Store {
	blocks, err := blocklog.Open(
		fs,
		f.genesis.ComputeChainID(),
		blocklog.Options{SegmentBytes: 4096, CacheBytes: 1, OnReadError: onReadError},
	)
	require.NoError(f.t, err)
	if firstHeight > 1 {
		require.NoError(f.t, blocks.SkipTo(blocklog.Skip{Height: firstHeight - 1}))
	}
	for _, block := range f.chain[firstHeight-1:] {
		blocks.AppendCommit(block, nil)
		_, err = blocks.Sync()
		require.NoError(f.t, err)
	}
	return blocks
}

// runWithFixture runs test on a simulated clock. The log under test starts at firstHeight, and the block at height h has
// the time h.
func runWithFixture(t *testing.T, firstHeight uint64, oldestTimeMs int64, test func(f *fixture)) {
	runWithBlockTimes(t, firstHeight, oldestTimeMs, func(height uint64) int64 { return int64(height) }, test)
}

func runWithBlockTimes(
	t *testing.T, firstHeight uint64, oldestTimeMs int64, getTimeMs func(height uint64) int64, test func(f *fixture),
) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, genesis: ledgertest.NewGenesis(1, 0), getTimeMs: getTimeMs, fs: disk.NewMemory()}
		for parentHash := f.genesis.ComputeChainID(); len(f.chain) < blockCount; {
			f.chain = append(f.chain, f.buildBlock(uint64(len(f.chain)+1), parentHash, "original"))
			parentHash = f.chain[len(f.chain)-1].Header.ComputeHash()
			f.mountains = f.mountains.AppendBlock(uint64(len(f.chain)), parentHash)
		}
		f.service = New(Config{
			ChainID:  f.genesis.ComputeChainID(),
			Genesis:  f.genesis,
			Verifier: new(chain.Ed25519Verifier),
			Logger: slog.New(
				slog.DiscardHandler,
			),
			Send:                 f.answerRequest,
			GetOldestTimeMs:      func() int64 { return oldestTimeMs },
			GetPeersOldestTimeMs: func() int64 { return oldestTimeMs },
			ExtendRetention:      func(timeMs int64) (int64, bool) { return timeMs, true },
			ListPeers:            func() []string { return slices.Collect(maps.Keys(f.peers)) },
			IsNearby:             func(peer string) bool { return peer != "honest" },
			GetMountainRange:     f.backfillMountainRange,
		})
		f.source, f.blocks = f.openStore(
			disk.NewMemory(),
			1,
			nil,
		), f.openStore(
			f.fs,
			firstHeight,
			f.service.ReportReadError,
		)
		f.complete = f.source
		test(f)
	})
}

// backfillMountainRange does what the replica does beside the service.
func (f *fixture) backfillMountainRange() chain.MountainRange {
	for index := range f.mountains.Peaks {
		peak := f.mountains.GetPeakSubtree(index)
		tile, err := f.complete.MountainRange.ReadTile(f.mountains, peak)
		require.NoError(f.t, err)
		start, _ := peak.GetLeafBounds()
		_, err = f.blocks.MountainRange.RepairTile(f.mountains, start+1, tile)
		require.NoError(f.t, err)
	}
	return f.mountains
}

func (f *fixture) answerRequest(peer string, frame []byte) {
	f.requestCount.Add(1)
	decoded, err := codec.Decode(frame, readRequest)
	require.NoError(f.t, err)
	if answer := New(Config{}).buildResponse(f.source, decoded); f.peers[peer](&answer) {
		f.service.HandleFrame(peer, codec.Encode(answer))
	}
}

func (f *fixture) runFor(duration time.Duration) Status {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	f.service.Run(ctx, f.blocks)
	return f.service.GetStatus()
}

func (f *fixture) requireCompleteFrom(expectedBase uint64) {
	base, _ := f.blocks.GetRange()
	require.Equal(f.t, expectedBase, base)
	for height := base; height <= blockCount; height++ {
		expected, _ := f.source.ReadStored(height)
		actual, err := f.blocks.ReadStored(height)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, actual)
	}
}

func TestTheScanFindsDamageAndNoForgeryRepairsIt(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		alterFirst := func(alter func(*blocklog.StoredBlock, uint64)) func(*response) bool {
			return func(answer *response) bool {
				if len(answer.blocks) > 0 {
					alter(&answer.blocks[0], answer.height)
				}
				return true
			}
		}
		f.peers = map[string]func(*response) bool{
			"silent": func(*response) bool { return false },
			"wrong-result": alterFirst(func(block *blocklog.StoredBlock, _ uint64) {
				var w codec.Writer
				codec.PutList(&w, []chain.Result{{Outcome: chain.OutcomeSettled}})
				block.Results = w.Buffer
			}),
			"no-results": alterFirst(func(block *blocklog.StoredBlock, _ uint64) { block.Results = make([]byte, 4) }),
			"wrong-signature": alterFirst(
				func(block *blocklog.StoredBlock, _ uint64) { block.Certificate[len(block.Certificate)-40]++ },
			),
			"truncated": alterFirst(func(block *blocklog.StoredBlock, _ uint64) { block.Block = block.Block[:100] }),
			"certified-by-old-keys": alterFirst(func(block *blocklog.StoredBlock, height uint64) {
				forged := f.buildBlock(height, f.chain[height-1].Header.ParentHash, "forged")
				block.Block, block.Certificate = codec.Encode(forged.Block), codec.Encode(forged.Certificate)
			}),
		}
		require.NoError(t, f.fs.FlipBit(firstSegmentPath, 8*300))
		status := f.runFor(time.Minute)
		require.Equal(t, Status{DamagedBlocks: 1, FirstDamagedHeight: 1, ScannedBlocks: status.ScannedBlocks}, status)
		_, err := f.blocks.ReadBlock(1)
		require.ErrorIs(t, err, blocklog.ErrDamaged)

		f.peers["honest"] = answerHonestly
		status = f.runFor(time.Second)
		require.Zero(t, status.DamagedBlocks)
		require.EqualValues(t, 1, status.RepairedBlocks)
		f.requireCompleteFrom(1)
	})
}

func TestBlocksThatASnapshotSkippedAreFetched(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		const firstSkipped, lastSkipped = 20, 23
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		var err error
		f.blocks, err = blocklog.Open(disk.NewMemory(), f.genesis.ComputeChainID(),
			blocklog.Options{OnReadError: f.service.ReportReadError})
		require.NoError(t, err)
		for _, block := range f.chain[:firstSkipped-1] {
			f.blocks.AppendCommit(block, nil)
		}
		require.NoError(t, f.blocks.SkipTo(blocklog.Skip{Height: lastSkipped}))
		for _, block := range f.chain[lastSkipped:] {
			f.blocks.AppendCommit(block, nil)
		}
		_, err = f.blocks.Sync()
		require.NoError(t, err)
		status := f.runFor(time.Minute)
		require.Equal(t, Status{BackfilledBlocks: lastSkipped - firstSkipped + 1, ScannedBlocks: status.ScannedBlocks},
			status)
		f.requireCompleteFrom(1)
	})
}

const firstSkippedHeight, lastSourceHeight, lastSkippedHeight = 20, 150, 200

// openArchiveWithGap gives the service a gap, of which its peers have only the blocks through lastSourceHeight.
func (f *fixture) openArchiveWithGap(changes ...chain.EpochChange) {
	f.service.config.IsArchive = true
	f.peers = map[string]func(*response) bool{"honest": answerHonestly}
	whole := f.chain
	f.chain = whole[:lastSourceHeight]
	f.source = f.openStore(disk.NewMemory(), 1, nil)
	f.chain = whole[:firstSkippedHeight-1]
	f.blocks = f.openStore(disk.NewMemory(), 1, nil)
	f.chain = whole
	require.NoError(f.t, f.blocks.SkipTo(blocklog.Skip{
		Height: lastSkippedHeight, Certificate: whole[lastSkippedHeight-1].Certificate, Changes: changes,
	}))
	f.appendBlockAboveGap(f.blocks)
	require.NoError(f.t, f.source.SkipTo(blocklog.Skip{Height: lastSkippedHeight}))
	f.appendBlockAboveGap(f.source)
}

func (f *fixture) appendBlockAboveGap(blocks *blocklog.Store) {
	_, tipHeight := blocks.GetRange()
	blocks.AppendCommit(f.chain[tipHeight], nil)
	_, err := blocks.Sync()
	require.NoError(f.t, err)
}

func TestArchiveFillsItsGapFromBelowAndNoForgeryEntersIt(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		replaceBlocks := func(buildBlock func(height uint64) *chain.CommittedBlock) func(*response) bool {
			return func(answer *response) bool {
				if len(answer.blocks) > 0 && answer.height <= lastSkippedHeight {
					block := buildBlock(answer.height)
					answer.blocks[0].Block, answer.blocks[0].Certificate = codec.Encode(block.Block), codec.Encode(block.Certificate)
				}
				return true
			}
		}
		f.peers = map[string]func(*response) bool{
			"wrong-height": replaceBlocks(func(height uint64) *chain.CommittedBlock { return f.chain[height] }),
			"wrong-parent": replaceBlocks(func(height uint64) *chain.CommittedBlock {
				return f.buildBlock(height, chain.Hash{1}, "forged")
			}),
			"wrong-signature": replaceBlocks(func(height uint64) *chain.CommittedBlock {
				block := f.buildBlock(height, f.chain[height-1].Header.ParentHash, "forged")
				block.Certificate.Signatures[0][0]++
				return block
			}),
		}
		require.Zero(t, f.runFor(time.Minute).BackfilledBlocks)

		f.peers["honest"] = func(answer *response) bool {
			answer.blocks = answer.blocks[:min(len(answer.blocks), 5)] // As large blocks would.
			return true
		}
		require.Equal(t, []blocklog.Gap{{First: lastSourceHeight + 1, Last: lastSkippedHeight}},
			f.runFor(time.Minute).ArchiveGaps)
		for height := uint64(1); height <= lastSourceHeight; height++ {
			header, err := f.blocks.ReadHeader(height)
			require.NoError(t, err)
			require.Equal(t, f.chain[height-1].Header.ComputeHash(), header.ComputeHash())
		}
	})
}

func TestBackfillStartsFromTheCertificateOfASnapshotThatNoBlockFollows(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		var err error
		f.blocks, err = blocklog.Open(disk.NewMemory(), f.genesis.ComputeChainID(), blocklog.Options{})
		require.NoError(t, err)
		require.NoError(t, f.blocks.SkipTo(blocklog.Skip{Height: blockCount, Certificate: f.chain[blockCount-1].Certificate}))
		require.Zero(t, f.runFor(time.Second).BackfillBelow)
		f.requireCompleteFrom(1)
	})
}

func TestOneFailedReadRepairsEverySegmentThatIsMissingAroundIt(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		names, err := f.fs.ListDirectory(blocklog.Directory)
		require.NoError(t, err)
		for _, name := range names[:len(names)-4] {
			require.NoError(t, f.fs.Remove(blocklog.Directory+"/"+name))
		}
		_, err = f.blocks.ReadBlock(100)
		require.ErrorIs(t, err, blocklog.ErrDamaged)
		require.Zero(t, f.runFor(firstScanDelay/2).DamagedBlocks)
		f.requireCompleteFrom(1)
	})
}

func TestBackfillCoversTheRetentionPeriodAndThenStops(t *testing.T) {
	for _, testCase := range []struct {
		oldestTimeMs int64
		expectedBase uint64
	}{{math.MinInt64, 1}, {100, 290 - maxResponseBlocks}, {291, 290}} {
		runWithFixture(t, 290, testCase.oldestTimeMs, func(f *fixture) {
			if status := f.runFor(time.Second); testCase.expectedBase < 290 {
				require.EqualValues(t, 290, status.BackfillBelow)
			}
			f.peers = map[string]func(*response) bool{"honest": answerHonestly}
			require.Zero(t, f.runFor(time.Second).BackfillBelow)
			f.requireCompleteFrom(testCase.expectedBase)
			requestCount := f.requestCount.Load()
			f.runFor(2 * time.Minute)
			require.Equal(t, requestCount, f.requestCount.Load())
		})
	}
}

func TestBackfillCoversWhatAPauseAddsToTheRetentionPeriod(t *testing.T) {
	runWithFixture(t, 290, 295, func(f *fixture) {
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		f.service.config.ExtendRetention = func(int64) (int64, bool) { return math.MinInt64, false }
		require.Zero(t, f.runFor(time.Minute).BackfilledBlocks)
		searchCount := 0
		f.service.config.ExtendRetention = func(timeMs int64) (int64, bool) {
			searchCount++
			return timeMs - 195, true
		}
		f.runFor(time.Minute)
		f.requireCompleteFrom(290 - maxResponseBlocks)
		require.Equal(t, 2, searchCount)
	})
}

func TestRequestsOfAllPeersShareOneByteRate(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		responseCounts := map[string]int{}
		s := newServer(func(peer string, _ []byte) { responseCounts[peer]++ })
		ctx, cancel := context.WithTimeout(f.t.Context(), 9500*time.Millisecond)
		defer cancel()
		for peer, interval := range map[string]time.Duration{"faulty": time.Millisecond, "honest": time.Second} {
			go func() {
				for timer.Sleep(ctx, interval) {
					s.queueRequest(peer, request{blockCount, math.MaxUint16})
				}
			}()
		}
		s.answerUntilDone(ctx, func(q request) response { return f.service.buildResponse(f.blocks, q) })
		require.Equal(t, 9, responseCounts["honest"])
		require.LessOrEqual(t, responseCounts["faulty"], 10*minServedBytesPerSecond/(maxResponseBlocks*minScannedBytes))
	})
}

func TestOnlyAnAuthenticatedPeerIsAnswered(t *testing.T) {
	service := New(Config{IsAuthenticated: func(peer string) bool { return peer == "validator" }})
	for _, peer := range []string{"validator", "unknown-key"} {
		_, isQueued := service.HandleFrame(peer, codec.Encode(request{1, 1}))
		require.Equal(t, peer == "validator", isQueued)
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(codec.Encode(request{7, 3}))
	f.Add(codec.Encode(response{height: 7, blocks: []blocklog.StoredBlock{{Block: []byte{1}}}}))
	f.Add(codec.Encode(response{height: 7, ranges: []blocklog.Gap{{First: 1, Last: 9}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		isHandled, isUseful := New(Config{IsAuthenticated: func(string) bool { return true }}).HandleFrame("peer", frame)
		require.True(t, !isUseful || isHandled && frame[0] == kindRequest)
	})
}

func TestBackfillDoesNotJoinTwoBranches(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		whole, lastStored := f.chain, f.chain[firstSkippedHeight-2].Header
		f.chain = append(slices.Clone(whole[:firstSkippedHeight-2]),
			f.buildBlock(lastStored.Height, lastStored.ParentHash, "other-branch"))
		f.blocks = f.openStore(disk.NewMemory(), 1, nil)
		skip := blocklog.Skip{Height: lastSkippedHeight, Certificate: whole[lastSkippedHeight-1].Certificate}
		require.NoError(t, f.blocks.SkipTo(skip))
		f.runFor(time.Minute)
		_, err := f.blocks.ReadHeader(firstSkippedHeight)
		require.ErrorIs(t, err, blocklog.ErrSkipped)
	})
}
