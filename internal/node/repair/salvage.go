package repair

import (
	"context"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// salvageBlocks restores the blocks of damaged whose own bytes are intact in an invalid frame or in an extent with a
// damaged index, and returns their number. It reads whole files, so it tries each range once.
func (s *Service) salvageBlocks(ctx context.Context, blocks *blocklog.Store, damaged blocklog.Gap) (count int) {
	epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
	if err != nil || s.salvagedRanges[damaged] {
		return 0
	}
	s.salvagedRanges[damaged] = true
	for height, block := range blocklog.FindUncheckedCommits(blocks, damaged) {
		if ctx.Err() != nil {
			break
		}
		header, err := block.Verify(s.config.ChainID, findChild(blocks, height), epochs, s.config.Verifier)
		if err != nil || header.Height != height || !s.isDamaged(blocks, height) {
			continue
		}
		if parent, err := blocks.ReadHeader(height - 1); err == nil && parent.ComputeHash() != header.ParentHash {
			continue
		}
		if err := blocks.RestoreBlocks(height, []blocklog.StoredBlock{block}); err != nil {
			s.config.Logger.Error("cannot store a block from a damaged file", "height", height, "error", err)
			break
		}
		count++
	}
	return count
}
