package api

import (
	"context"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// resultBuilder builds the results of one response, with each commit once.
type resultBuilder struct {
	server  *Server
	blocks  map[uint64]*responseBlock
	commits [][]byte
	// forwardedCommit is that of the last forwarded result, at forwardedIndex of commits.
	forwardedCommit *[]byte
	forwardedIndex  int
}

type responseBlock struct {
	*chain.CommittedBlock
	commitIndex int // -1 until a range uses the block.
}

func (s *Server) newResultBuilder() *resultBuilder {
	return &resultBuilder{server: s, blocks: map[uint64]*responseBlock{}}
}

func (b *resultBuilder) getBlock(ctx context.Context, height uint64) (*responseBlock, *apiv1.Refusal) {
	if b.blocks[height] == nil {
		block, refusal := b.server.readBlock(ctx, height)
		if refusal != nil {
			return nil, refusal
		}
		b.blocks[height] = &responseBlock{CommittedBlock: block, commitIndex: -1}
	}
	return b.blocks[height], nil
}

// findEventBlock returns nil if the block cannot be read. The block of a resubmitted batch is a costly
// read, since a client can request it at any rate.
func (b *resultBuilder) findEventBlock(ctx context.Context, event batchEvent) *responseBlock {
	height := event.location.height
	if event.isBlockMissing {
		return nil
	}
	if event.isResubmission && b.blocks[height] == nil && b.server.feed.getRecentBlock(height) == nil {
		endRead, err := b.server.reads.beginCostlyRead(ctx)
		if err != nil {
			return nil
		}
		defer endRead()
	}
	block, _ := b.getBlock(ctx, height)
	return block
}

// newUnknownOutcome ends the wait for an admitted batch that has no provable result. The batch may have
// executed in a block that is pruned, unreadable, or skipped by a snapshot.
func newUnknownOutcome(cause string) *apiv1.Refusal {
	return newRefusal(codeExpired, "outcome unknown: the batch was accepted and may have executed, but %s", cause)
}

// buildBatchResult proves the results of the event's batch. If summaries is not nil, it holds one
// element per operation, and receives the results.
func (b *resultBuilder) buildBatchResult(
	ctx context.Context,
	event batchEvent,
	summaries []*apiv1.OperationSummary,
) (*apiv1.BatchResult, *apiv1.Refusal) {
	if event.location.height == 0 {
		return nil, newUnknownOutcome("its deadline has passed, or no validator has answered its forwarding")
	}
	if event.forwarded != nil {
		return b.buildForwardedResult(event, summaries), nil
	}
	block := b.findEventBlock(ctx, event)
	if block == nil {
		return nil, newUnknownOutcome(fmt.Sprintf("block %d, which holds it, is not available", event.location.height))
	}
	batch := block.Batches[event.location.batchIndex]
	if batch.ID != event.batchID {
		return nil, newUnknownOutcome("its ID shares its first 8 bytes with a committed batch")
	}
	firstIndex := int(event.location.firstIndex)
	for offset, summary := range summaries {
		index := firstIndex + offset
		setSummaryResult(summary, block.Results[index], chain.Position{Height: block.Header.Height, Index: index})
	}
	if block.commitIndex < 0 {
		block.commitIndex = len(b.commits)
		b.commits = append(b.commits, encodeCommit(block.CommittedBlock))
	}
	resultRange := proof.BuildRange(block.CommittedBlock, firstIndex, len(batch.Operations))
	resultRange.CommitIndex = uint32(block.commitIndex)
	return &apiv1.BatchResult{BatchId: event.batchID[:], Ranges: []*apiv1.ResultRange{resultRange}}, nil
}

func encodeCommit(block *chain.CommittedBlock) []byte {
	const headerBytes = 512
	w := codec.Writer{Buffer: make([]byte, 0, headerBytes+len(block.Certificate.Signatures)*len(chain.Signature{}))}
	block.GetCommit().EncodeTo(&w)
	return w.Buffer
}

// summarizeOperation returns the readable form of a pending operation.
func summarizeOperation(signer string, operation *chain.Operation) *apiv1.OperationSummary {
	return &apiv1.OperationSummary{
		Signer: signer, Id: operation.ID, CreatedAtMs: operation.CreatedAtMs,
		Kind: operation.Kind.String(), Outcome: "pending",
	}
}

func setSummaryResult(summary *apiv1.OperationSummary, result chain.Result, position chain.Position) {
	if result.IsRepeat() {
		position = result.Original
	}
	if summary.GetKind() == chain.KindHold.String() && result.Outcome == chain.OutcomeSettled { // In version 1.
		result.Outcome = chain.OutcomeHoldOpened
	}
	summary.Outcome, summary.Reason = result.Outcome.String(), result.Reason.String()
	summary.IsRepeat = result.IsRepeat()
	if result.OriginalOutcome != 0 {
		summary.OriginalOutcome = result.OriginalOutcome.String()
	}
	summary.Height, summary.Index = position.Height, uint32(position.Index)
}
