package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// Under protocol 5, a withdraw whose ID is that of an open hold from an earlier protocol has two valid results with one
// state. Its conflict names the hold's kind if release 0.4.0 had committed the hold and consulted the open holds, and
// otherwise no kind. See journal/bugs/consensus/withdraw-diverges-validators.md.

// ambiguousWithdraw is the index of such a result in its block, and the height at which the hold opened.
type ambiguousWithdraw struct {
	resultIndex int
	holdHeight  uint64
}

// findAmbiguousHold returns the open hold that gives signer's withdraw with id two results.
func findAmbiguousHold(
	protocol *chain.Protocol, records *recordWriter, signer, id string,
) (hold chain.Hold, isAmbiguous bool) {
	if protocol.HasOneWithdrawResult {
		return chain.Hold{}, false
	}
	hold, found := records.findOpenHold(signer, id)
	return hold, found && hold.Position.Height < uint64(records.getInteger(chain.IdentityActivationHeightKey))
}

// SelectResults returns the execution of block that has its header's results root: e, or a copy with the other
// result of some ambiguous withdraws. It returns e if none has that root.
func (e *Execution) SelectResults(block *chain.Block) *Execution {
	if len(e.ambiguousWithdraws) == 0 || e.Tree.GetRoot() == block.Header.ResultsRoot {
		return e
	}
	// The proposer had committed all but the last uncommittedCount ancestors, and orders run one block further ahead.
	for uncommittedCount := range min(e.state.height, chain.MaxPipelineDepth+2) {
		variant := *e
		variant.Results = slices.Clone(e.Results)
		for _, withdraw := range e.ambiguousWithdraws {
			if result := &variant.Results[withdraw.resultIndex]; withdraw.holdHeight+uncommittedCount < e.state.height {
				result.OriginalKind, result.OriginalOutcome = chain.KindHold, chain.OutcomeHoldOpened
			}
		}
		variant.Tree = chain.BuildResultsTree(block.Batches, variant.Results)
		if variant.Tree.GetRoot() == block.Header.ResultsRoot {
			return &variant
		}
	}
	return e
}
