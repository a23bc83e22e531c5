package pipeline

import (
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
)

// buildEligibility describes a block at timeMs that extends ancestors.
func buildEligibility(timeMs int64, ancestors []*candidate) batches.Eligibility {
	block := batches.Eligibility{TimeMs: timeMs, Ancestors: make([]*batches.Assembly, len(ancestors))}
	for index, c := range ancestors {
		block.Ancestors[index] = c.Assembly
	}
	return block
}

// hasWork reports whether a child of parent with timeMs would release expired holds that parent could not, or take an
// eligible batch. A batch that waits for its quota makes no block due, since that block would be empty.
func (a assembler) hasWork(parent commitlog.BlockReference, timeMs int64, child batches.Eligibility) bool {
	if parent.Execution != nil && parent.Execution.HasUnreleasedHolds {
		return true
	}
	return a.pool.HasEligible(child, a.log.Ledger.BuildQuotaTest(parent.Execution, timeMs))
}
