package sim

import (
	"bytes"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// handleForwardedResults checks what an honest process shows to its clients, and answers their sessions.
func handleForwardedResults(p *process, commit chain.Commit, results []wire.BatchResult) {
	c, height := p.cluster, commit.Header.Height
	c.coverage["forwarded results"] += len(results)
	if height > c.history.getHeight() {
		return // A faulty peer can hold a certificate before any honest validator has applied its block.
	}
	block := c.history.blocks[height-1]
	if _, err := commit.ResolveAncestry(); err != nil && p.isHonest() {
		c.reportViolation(promiseAgreement, "%s shows an invalid commit: %v", p, err)
	}
	for _, result := range results {
		if p.isHonest() && !isResultOfBlock(block, commit, result) {
			c.reportViolation(promiseAgreement, "%s shows a result of batch %s that block %d lacks", p, result.BatchID, height)
		}
	}
	p.forwardedHeight = max(p.forwardedHeight, height)
	for _, s := range p.apiSessions {
		s.answerBatches(func(batchID chain.Hash) bool {
			return slices.ContainsFunc(results, func(r wire.BatchResult) bool { return r.BatchID == batchID })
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
	message := &wire.ForwardResults{Height: block.Header.Height}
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

// forwardKeptBatches also asks for a recent or a future commit, which a neighbor takes as a claim to have asked for it.
func forwardKeptBatches(c *coalition, p *process) {
	c.injectToHonestFirms(p, &wire.CommitRequest{Height: c.history.getHeight() + 2 - uint64(c.random.IntN(3))})
	if kept, isKept := c.keptMessages[p.firm].(*wire.Batches); isKept {
		c.injectToHonestFirms(p, &wire.Forward{Batches: wire.Batches{Encoded: kept.Encoded[:min(1, len(kept.Encoded))]}})
	}
}

// alterForwardedAnswer sends nothing, other results, results for another height, or a header that no quorum has signed.
func alterForwardedAnswer(c *coalition, p *process, to *machine, own wire.Message) {
	choice := c.random.IntN(3)
	if choice == 0 {
		return
	}
	switch own := own.(type) {
	case *wire.ForwardResults:
		if choice == 1 {
			own.Results[0].Results = c.changeOneByte(own.Results[0].Results)
		} else {
			own.Height += 1 << c.random.IntN(20)
		}
	case *wire.CommitResponse:
		own.Header.StateHash[0]++
		own.Certificate.BlockHash = own.Header.ComputeHash()
	}
	c.injectAfter(0, p, to, own)
}

// pacedTypes are the messages that strategy.changePaced replaces.
var pacedTypes = []wire.Type{
	wire.TypeForward, wire.TypeCommitResponse, wire.TypeTiming, wire.TypeFragment, wire.TypeAncestors,
}

// alterPacedMessage drops requests and commits, claims extreme delays, and changes fragments and ancestors.
func alterPacedMessage(c *coalition, own wire.Message) wire.Message {
	switch own := own.(type) {
	case *wire.Timing:
		own.SentMs = c.random.Uint32()
		own.QueueDelayMs = drawElement[uint16](c.random, 0, math.MaxUint16)
		return own
	case *wire.Fragment:
		own.Data = c.changeOneByte(own.Data)
		return own
	case *wire.Ancestors:
		drawElement(c.random, own.Headers...).ResultsRoot[0]++
		return own
	}
	return nil
}

// sendFalsePacing asks its neighbors for more batches, starts a message of the largest size, and forges the latest parent.
func sendFalsePacing(c *coalition, p *process) {
	messages := []wire.Message{
		new(wire.ForwardAcknowledgement), &wire.Fragment{TotalBytes: wire.MaxFragmentedBytes, Data: []byte{1}},
	}
	if height := c.history.getHeight(); height > 1 {
		forged := *c.history.blocks[height-2].Header
		forged.ResultsRoot[0]++
		messages = append(messages, &wire.Ancestors{Headers: []*chain.Header{&forged}})
	}
	c.injectToHonestFirms(p, messages...)
}
