package fork

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// maxDamagedBlocksBelowGap bounds the search for a readable block below a gap.
const maxDamagedBlocksBelowGap = 1024

// checkGapAncestry compares the block below gap with the ancestor of the committed state at its height. That confirms the
// gap or proves a fork, whatever the peers have pruned. It is repeated until the backfill has supplied the proof.
func (d *Detector) checkGapAncestry(view component.View, gap blocklog.Gap) {
	if d.isCheckingAncestry || view.Now < d.nextAncestryCheck {
		return
	}
	d.isCheckingAncestry = true
	d.env.RunAsync(func() func(component.View) {
		local, isReadable := d.readLastCommit(gap.First - 1)
		var ancestor *chain.Certificate
		if isReadable {
			ancestor, _ = d.CertifyAncestor(local.Header.Height)
		}
		return func(view component.View) {
			d.isCheckingAncestry = false
			switch {
			case ancestor == nil:
				d.missingProofCount++
				d.nextAncestryCheck = view.Now + hashRequestInterval
			case ancestor.BlockHash == local.Certificate.BlockHash:
				d.recordConfirmedGap(gap)
			default:
				d.nextAncestryCheck = view.Now + broadcastInterval
				d.recordFork(view, &wire.Fork{First: local, Second: ancestor.Ancestry.Descendant, Ancestor: ancestor})
			}
		}
	})
}

// mayConfirmWithoutProof reports whether the peers' answers may confirm a gap, because its hashes seem to be lost
// everywhere. The blocks below it may be the only copy. Only a restart leaves an abandoned branch that they could be of.
func (d *Detector) mayConfirmWithoutProof() bool {
	return d.missingProofCount > maxHashRetries && len(d.env.GetIncarnation().Restarts) == 0
}

// readLastCommit returns the highest readable commit at or below height.
func (d *Detector) readLastCommit(height uint64) (commit chain.Commit, isReadable bool) {
	for offset := range min(height, maxDamagedBlocksBelowGap) {
		if block, err := d.blockLog.ReadBlock(height - offset); err == nil {
			return block.GetCommit(), true
		}
	}
	return chain.Commit{}, false
}
