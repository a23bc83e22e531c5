package api

import (
	"context"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof"
)

// findPrunedHold returns the receipt of the hold of payer at position, whose block is pruned, or nil. A hold can stay
// open for longer than its block is kept, and an answer must embed it. It reads the history of the caller, of payer and
// of the validator's firm, where the validator keeps those.
func findPrunedHold(ctx context.Context, s *Server, payer string, position chain.Position) *chain.Receipt {
	c := getCaller(ctx)
	if !c.acceptsAncestry {
		return nil
	}
	members := []string{c.signer, payer, s.backend.GetStatus().Name}
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		segment, err := s.backend.History.ReadSegment(member, position.Height)
		if err != nil { // The history reports a damaged file.
			continue
		}
		index := slices.IndexFunc(segment.Excerpts, func(excerpt *proof.Excerpt) bool {
			return excerpt.Commit.Header.Height == position.Height
		})
		if index < 0 {
			continue
		}
		receipt := segment.Excerpts[index].FindReceipt(position.Index)
		if receipt == nil {
			continue
		}
		if receipt.Operation.Kind != chain.KindHold || !receipt.Result.IsApplied() ||
			s.backend.certifyExcerpt(segment.Excerpts[index]) != nil {
			return nil
		}
		receipt.Operation, receipt.Commit = receipt.Operation.GetContent(), segment.Excerpts[index].Commit
		return receipt
	}
	return nil
}
