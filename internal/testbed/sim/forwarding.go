package sim

import (
	"bytes"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// handleForwardedResults checks what an honest process shows to its clients, and answers their sessions.
func handleForwardedResults(p *process, message *wire.ForwardResults) {
	c, height := p.cluster, message.Commit.Header.Height
	c.coverage["forwarded results"] += len(message.Results)
	if height > c.history.getHeight() {
		return // A faulty peer can hold a certificate before any honest validator has applied its block.
	}
	block := c.history.blocks[height-1]
	for _, result := range message.Results {
		if p.isHonest() && !isResultOfBlock(block, message.Commit, result) {
			c.reportViolation(promiseAgreement, "%s shows a result of batch %s that block %d lacks", p, result.BatchID, height)
		}
	}
	p.forwardedHeight = max(p.forwardedHeight, height)
	for _, s := range p.apiSessions {
		s.answerBatches(func(batchID chain.Hash) bool {
			return slices.ContainsFunc(message.Results, func(r wire.BatchResult) bool { return r.BatchID == batchID })
		})
	}
}

func isResultOfBlock(block *chain.CommittedBlock, commit chain.Commit, result wire.BatchResult) bool {
	index := slices.Index(block.BatchIDs, result.BatchID)
	first := int(result.FirstIndex)
	if index < 0 || commit.Header.ComputeHash() != block.Header.ComputeHash() {
		return false
	}
	last := first + len(block.Batches[index].Operations)
	return last <= len(block.Results) && bytes.Equal(result.Results, resultrange.EncodeResults(block.Results[first:last]))
}

// buildForwardResults returns a valid answer for the first batch of block, if it has one.
func buildForwardResults(block *chain.CommittedBlock) *wire.ForwardResults {
	message := &wire.ForwardResults{Commit: block.GetCommit()}
	for _, batch := range block.Batches[:min(1, len(block.Batches))] {
		message.Results = []wire.BatchResult{{BatchID: batch.ID, Range: resultrange.Build(block, 0, len(batch.Operations))}}
	}
	return message
}

// reportFailedLinks claims that the links between the member's site and that of the victim have failed.
func reportFailedLinks(c *coalition, p *process) {
	epoch, victimSite := c.history.getEpoch(c.history.getHeight()), c.machines[c.firmsByName[c.victim]].site
	hint := new(wire.Suspicion)
	for site, name := range epoch.Sites {
		if p.site == victimSite || name == getSiteName(victimSite) {
			hint.Sites.Set(site)
		}
	}
	c.injectToHonestFirms(p, hint, new(wire.Forward))
}

func forwardKeptBatches(c *coalition, p *process) {
	if kept, isKept := c.keptMessages[p.firm].(*wire.Batches); isKept {
		c.injectToHonestFirms(p, &wire.Forward{Batches: wire.Batches{Encoded: kept.Encoded[:min(1, len(kept.Encoded))]}})
	}
}

// alterForwardedResults sends nothing, other results, or the results under a header that no quorum has signed.
func alterForwardedResults(c *coalition, p *process, to *machine, own *wire.ForwardResults) {
	switch c.random.IntN(3) {
	case 0:
		return
	case 1:
		own.Results[0].Results = c.changeOneByte(own.Results[0].Results)
	default:
		own.Commit.Header.StateHash[0]++
		own.Commit.Certificate.BlockHash = own.Commit.Header.ComputeHash()
	}
	c.injectAfter(0, p, to, own)
}
