package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// OpenDirectoryFunc opens a data directory for reading, and returns the function that closes it.
type OpenDirectoryFunc func() (fs disk.FS, closeDirectory func() error, err error)

// renamedDirectory is an earlier data directory of this validator, which a restore, a divergence or a fork has set
// aside. It may have the only copy of blocks and history segments, so it is asked before the peers, and trusted no
// more than they are. Only restoreUntilDone uses it.
type renamedDirectory struct {
	name   string
	config *Config
	open   OpenDirectoryFunc
	// ranges are those of its blocks on the canonical branch, in increasing order, once hasRanges is set.
	ranges    []blocklog.Gap
	hasRanges bool
	// blocks and closeDirectory are nil while the directory is closed.
	blocks         *blocklog.Store
	closeDirectory func() error
	// Until isImported, the import that follows importCount others is due at importAt.
	isImported  bool
	importCount int
	importAt    time.Time
	// discardedCount is the history's when the last import started.
	discardedCount uint64
}

// openBlockLog reports whether blocks is open. A directory without a usable block log gets no ranges.
func (d *renamedDirectory) openBlockLog() bool {
	if d.blocks != nil {
		return true
	}
	fs, closeDirectory, err := d.open()
	if err == nil {
		d.closeDirectory = closeDirectory
		d.blocks, err = blocklog.Open(disk.NewOverlay(fs), d.config.ChainID, blocklog.Options{})
	}
	if err == nil && !d.hasRanges {
		d.ranges, err = d.listCanonicalRanges()
	}
	if d.hasRanges = true; err != nil {
		d.config.Logger.Warn("cannot read the blocks of a renamed data directory", "directory", d.name, "error", err)
		d.ranges = nil
		d.closeBlockLog()
	}
	return err == nil
}

func (d *renamedDirectory) closeBlockLog() {
	var err error
	if d.blocks != nil {
		err = d.blocks.Close()
	}
	if d.closeDirectory != nil {
		err = errors.Join(err, d.closeDirectory())
	}
	if d.blocks, d.closeDirectory = nil, nil; err != nil {
		d.config.Logger.Warn("cannot close a renamed data directory", "directory", d.name, "error", err)
	}
}

// listCanonicalRanges ends the stored ranges at a restart record's common height, if the block above it is orphaned.
func (d *renamedDirectory) listCanonicalRanges() (ranges []blocklog.Gap, err error) {
	epochs, err := d.blocks.BuildEpochHistory(d.config.Genesis)
	if err != nil {
		return nil, err
	}
	_, lastHeight := d.blocks.GetRange()
	isOrphaned := func(record *chain.RestartRecord) bool {
		block, err := d.blocks.ReadStored(lastHeight)
		if err == nil {
			_, err = block.Verify(d.config.ChainID, nil, epochs, d.config.Verifier)
		}
		return err != nil && record.CommonHeight < lastHeight
	}
	for _, record := range slices.Backward(d.config.Genesis.Restarts) {
		if isOrphaned(record) {
			lastHeight = record.CommonHeight
		}
	}
	for _, stored := range blocklog.ListRanges(d.blocks) {
		if stored.First <= lastHeight {
			ranges = append(ranges, blocklog.Gap{First: stored.First, Last: min(stored.Last, lastHeight)})
		}
	}
	return ranges, nil
}

// answerRequest answers as a peer does. It supplies no block while the disk lacks room for a second copy.
func (d *renamedDirectory) answerRequest(q request) response {
	if !d.hasRanges {
		d.openBlockLog()
	}
	if q.count == 0 {
		ranges := slices.DeleteFunc(slices.Clone(d.ranges), func(stored blocklog.Gap) bool { return stored.First > q.height })
		slices.Reverse(ranges)
		return response{height: q.height, ranges: ranges}
	}
	hasBlock := slices.ContainsFunc(d.ranges, func(stored blocklog.Gap) bool { return stored.Contains(q.height) })
	if !hasBlock || d.config.IsArchive && !d.config.HasDiskRoom(maxExtentBytes) || !d.openBlockLog() {
		return response{height: q.height}
	}
	return readBlocks(d.blocks, q)
}

// importSegments copies the history segments that the validator lacks, until none is left, and again after the history
// has discarded one.
func (d *renamedDirectory) importSegments(ctx context.Context, blocks *blocklog.Store) {
	if d.config.History == nil || time.Now().Before(d.importAt) {
		return
	}
	discardedCount := d.config.History.CountDiscardedFiles()
	if d.isImported && d.discardedCount == discardedCount {
		return
	}
	d.discardedCount = discardedCount
	d.importAt = time.Now().Add(backoff.ComputeDelay(minRetryDelay, maxRetryDelay, d.importCount))
	d.importCount++
	fs, closeDirectory, err := d.open()
	if d.isImported = err != nil; err == nil {
		d.isImported = d.config.History.ImportSegments(ctx, blocks, fs)
		err = closeDirectory()
	}
	if err != nil {
		d.config.Logger.Warn("cannot read the history of a renamed data directory", "directory", d.name, "error", err)
	}
}
