package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

// addHistory gives the service a history of the blocks below belowHeight.
func (f *fixture) addHistory(belowHeight uint64, options firmhistory.Options) *firmhistory.History {
	options.Firm = ledgertest.GetFirmName(0)
	f.service.config.History = firmhistory.Open(disk.NewMemory(), options)
	f.service.config.History.SaveBlocks(f.t.Context(), f.source, belowHeight)
	return f.service.config.History
}

func TestHistoryIsFilledFromPeersBelowTheRetentionAndTheRestIsReported(t *testing.T) {
	runWithFixture(t, 250, 251, func(f *fixture) {
		history := f.addHistory(20, firmhistory.Options{})
		f.backfillMountainRange()
		require.NoError(t, f.source.Prune(60))
		peerBase, _ := f.source.GetRange()
		f.peers = map[string]func(*response) bool{
			"honest": answerHonestly,
			"silent": func(*response) bool { return false },
			"forger": func(answer *response) bool {
				if len(answer.blocks) > 0 {
					forged := f.buildBlock(answer.height, f.chain[answer.height-1].Header.ParentHash, "forged")
					answer.blocks[0] = blocklog.EncodeBlock(forged.Block, forged.Certificate, forged.Results)
				}
				return true
			},
		}
		f.runFor(10 * time.Minute)
		require.Equal(t, []blocklog.Gap{{First: 20, Last: peerBase - 1}}, history.GetStatus(f.blocks).Gaps)
		f.requireCompleteFrom(250)
		segment, err := history.ReadSegment(ledgertest.GetFirmName(0), peerBase)
		require.NoError(t, err)
		require.EqualValues(t, 249, segment.GetLastHeight(), "consecutive responses share a segment")
		require.Len(t, segment.Excerpts, int(250-peerBase))
		for _, excerpt := range segment.Excerpts {
			require.Equal(t, "original", excerpt.BuildReceipts()[0].Operation.ID)
		}

		delete(f.peers, "silent")
		f.requestCount.Store(0)
		f.runFor(time.Hour)
		require.LessOrEqual(t, f.requestCount.Load(), int64(2*61), "one request per peer and minute")
	})
}

func TestFullHistoryRarelyDownloadsBlocks(t *testing.T) {
	runWithFixture(t, 250, 251, func(f *fixture) {
		history := f.addHistory(1, firmhistory.Options{BudgetBytes: 1})
		f.peers = map[string]func(*response) bool{"honest": answerHonestly}
		f.runFor(historyFailureDelay - time.Minute)
		require.Contains(t, history.GetStatus(f.blocks).Failure, "storage.history_bytes")
		require.Less(t, f.requestCount.Load(), int64(10))
	})
}

// addOrphanedDirectory gives the service a renamed directory whose blocks above commonHeight are of an orphaned branch.
func (f *fixture) addOrphanedDirectory(commonHeight uint64) (openCount *int) {
	fs, canonical := disk.NewMemory(), f.chain
	f.chain = canonical[:commonHeight:commonHeight]
	for height := commonHeight + 1; height <= commonHeight+5; height++ {
		f.chain = append(f.chain, f.buildBlock(height, f.chain[height-2].Header.ComputeHash(), "orphaned"))
	}
	require.NoError(f.t, f.openStore(fs, 1, nil).Close())
	f.chain = canonical
	record := &chain.RestartRecord{Previous: f.genesis.ComputeChainID(), CommonHeight: commonHeight}
	for _, block := range canonical[commonHeight:] {
		kept := chain.KeptBlock{Height: block.Header.Height, Hash: block.Certificate.BlockHash}
		record.KeptBlocks = append(record.KeptBlocks, kept)
	}
	config, restarted := f.service.config, *f.genesis
	restarted.Restarts = []*chain.RestartRecord{record}
	openCount = new(int)
	config.Genesis, config.HasDiskRoom = &restarted, func(int64) bool { return true }
	config.RenamedDirectories = map[string]OpenDirectoryFunc{"/data.orphaned": func() (disk.FS, func() error, error) {
		*openCount++
		return fs, func() error { *openCount--; return nil }, nil
	}}
	f.service = New(config)
	return openCount
}

func TestOrphanedDirectorySuppliesTheCommonBlocksThatNoPeerHas(t *testing.T) {
	for _, isArchive := range []bool{false, true} {
		runWithFixture(t, 250, 251, func(f *fixture) {
			f.service.config.IsArchive = isArchive
			openCount := f.addOrphanedDirectory(200)
			history := f.addHistory(1, firmhistory.Options{})
			status := f.runFor(10 * time.Minute)
			expected := []blocklog.Gap{{First: 201, Last: 249}}
			require.Equal(t, expected, history.GetStatus(f.blocks).Gaps)
			if isArchive {
				require.Equal(t, expected, status.ArchiveGaps)
			}
			require.Zero(t, *openCount)
		})
	}
}

func TestRenamedDirectoryReplacesASegmentThatIsFoundDamagedLater(t *testing.T) {
	runWithFixture(t, 250, 251, func(f *fixture) {
		renamedFS, options := disk.NewMemory(), firmhistory.Options{Firm: ledgertest.GetFirmName(0)}
		firmhistory.Open(renamedFS, options).SaveBlocks(t.Context(), f.source, 250)
		restoredFS := renamedFS.Clone()
		paths, err := firmhistory.ListSegmentPaths(restoredFS, 250)
		require.NoError(t, err)
		require.NoError(t, disk.ReplaceFile(restoredFS, paths[0], nil))
		history := firmhistory.Open(restoredFS, options)
		f.service.config.History = history
		f.service.fetcher.renamed = map[string]*renamedDirectory{"data.old": {
			name: "data.old", config: &f.service.config,
			open: func() (disk.FS, func() error, error) { return renamedFS, func() error { return nil }, nil },
		}}
		f.peers = nil
		f.runFor(time.Minute)
		require.Error(t, history.CheckFiles(t.Context(), f.blocks, func(int64, int64) {}))
		require.NotEmpty(t, history.GetStatus(f.blocks).Gaps)
		f.runFor(10 * time.Minute)
		require.Empty(t, history.GetStatus(f.blocks).Gaps)
	})
}

func TestArchiveReportsThatItLacksTheFirstBlocks(t *testing.T) {
	runWithFixture(t, 250, 251, func(f *fixture) {
		f.service.config.IsArchive = true
		require.Equal(t, []blocklog.Gap{{First: 1, Last: 249}}, f.runFor(time.Minute).ArchiveGaps)
	})
}
