package api

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxResponseBlocks bounds the blocks that one response reads for the originals of retried operations.
const maxResponseBlocks = 32

// resultBuilder builds the results of one response, with each commit once.
type resultBuilder struct {
	server  *Server
	quota   *quota
	blocks  map[uint64]*responseBlock
	commits [][]byte
}

type responseBlock struct {
	*chain.CommittedBlock
	commitIndex int   // -1 until a range uses the block.
	batchEnds   []int // The index after each batch's last operation; built on first use.
}

func (s *Server) newResultBuilder(q *quota) *resultBuilder {
	return &resultBuilder{server: s, quota: q, blocks: map[uint64]*responseBlock{}}
}

func (b *resultBuilder) getBlock(height uint64) (*responseBlock, *apiv1.Refusal) {
	if b.blocks[height] == nil {
		block, refusal := b.server.readBlock(height)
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
	if event.isResubmission && b.blocks[height] == nil && b.server.feed.getRecentBlock(height) == nil {
		endRead, err := b.server.reads.beginCostlyRead(ctx)
		if err != nil {
			return nil
		}
		defer endRead()
	}
	block, _ := b.getBlock(height)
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
		return nil, newUnknownOutcome("its deadline has passed")
	}
	block := b.findEventBlock(ctx, event)
	if block == nil {
		return nil, newUnknownOutcome(fmt.Sprintf("block %d, which holds it, is not available", event.location.height))
	}
	batch := block.Batches[event.location.batchIndex]
	if batch.ID != event.batchID {
		return nil, newUnknownOutcome("its ID shares its first 8 bytes with a committed batch")
	}
	result := &apiv1.BatchResult{BatchId: event.batchID[:]}
	rangeBlock, rangeStart, rangeCount := block, 0, 0
	for offset := range batch.Operations {
		source, index := b.findOriginal(block, int(event.location.firstIndex)+offset, batch.OperationDigests[offset])
		if source != rangeBlock || index != rangeStart+rangeCount {
			b.appendRange(result, rangeBlock, rangeStart, rangeCount)
			rangeBlock, rangeStart, rangeCount = source, index, 0
		}
		rangeCount++
		if summaries != nil {
			setSummaryResult(
				summaries[offset],
				source.Results[index],
				chain.Position{Height: source.Header.Height, Index: index},
			)
		}
	}
	b.appendRange(result, rangeBlock, rangeStart, rangeCount)
	return result, nil
}

// findOriginal returns the location of the original if the result at index repeats an equal operation
// whose block is readable within the limits. Otherwise it returns its arguments: a repeat proves the
// original's outcome and position by itself.
func (b *resultBuilder) findOriginal(block *responseBlock, index int, digest chain.Hash) (*responseBlock, int) {
	result := block.Results[index]
	if !result.IsRepeat() || result.Outcome == chain.OutcomeConflict {
		return block, index
	}
	if b.blocks[result.Original.Height] == nil {
		if len(b.blocks) >= maxResponseBlocks || b.quota.originalTime.isExhausted() {
			return block, index
		}
		defer b.quota.originalTime.chargeSince(time.Now())
	}
	original, refusal := b.getBlock(result.Original.Height)
	if refusal != nil || original.getDigest(result.Original.Index) != digest {
		return block, index
	}
	return original, result.Original.Index
}

func (b *responseBlock) getDigest(index int) chain.Hash {
	if b.batchEnds == nil {
		end := 0
		for _, batch := range b.Batches {
			end += len(batch.Operations)
			b.batchEnds = append(b.batchEnds, end)
		}
	}
	batchIndex := sort.SearchInts(b.batchEnds, index+1)
	digests := b.Batches[batchIndex].OperationDigests
	return digests[len(digests)-(b.batchEnds[batchIndex]-index)]
}

func (b *resultBuilder) appendRange(result *apiv1.BatchResult, block *responseBlock, firstIndex, count int) {
	if count == 0 {
		return
	}
	if block.commitIndex < 0 {
		block.commitIndex, b.commits = len(b.commits), append(b.commits, encodeCommit(block.CommittedBlock))
	}
	resultRange := proof.BuildRange(block.CommittedBlock, firstIndex, count)
	resultRange.CommitIndex = uint32(block.commitIndex)
	result.Ranges = append(result.Ranges, resultRange)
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
	summary.Outcome, summary.Reason = result.Outcome.String(), result.Reason.String()
	summary.Height, summary.Index = position.Height, uint32(position.Index)
}
