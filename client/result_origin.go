package client

import (
	"context"
	"fmt"

	"github.com/wickerline/wickerline/chain"
)

// resultOriginChecker verifies that a refused result belongs to the submitted batch. A result's proof covers
// the operation but not its batch, and a refusal consumes no ID. So a faulty validator could execute the
// batch and answer with the refusal of another copy. In a batch of version 2 the refusal names its batch;
// in one of version 1, only the whole block tells the two apart.
type resultOriginChecker struct {
	client   *Client
	endpoint *endpoint
	block    *CommittedBlock // The last one fetched.
}

// checkReceipts takes the verified receipts of the batch with batchID, in order. It skips the results of
// an expired batch, which end no submission.
func (c *resultOriginChecker) checkReceipts(ctx context.Context, batchID Hash, receipts []Receipt) error {
	for offset := range receipts {
		receipt := &receipts[offset]
		if receipt.Result.Outcome != chain.OutcomeRefused || receipt.Result.Reason == chain.ReasonBatchExpired {
			continue
		}
		height := receipt.Commit.Header.Height
		isOwn := receipt.Result.RefusedBatch == chain.BatchReference(batchID[:])
		if receipt.Result.RefusedBatch == (chain.BatchReference{}) {
			if err := c.loadBlock(ctx, height); err != nil {
				return fmt.Errorf("read block %d, which refused operation %q: %w", height, receipt.Operation.ID, err)
			}
			isOwn = hasBatchAt(c.block, batchID, receipt.Index-offset)
		}
		if !isOwn {
			return fmt.Errorf(
				"result %d of block %d is the refusal of another copy of operation %q",
				receipt.Index,
				height,
				receipt.Operation.ID,
			)
		}
	}
	return nil
}

func (c *resultOriginChecker) loadBlock(ctx context.Context, height uint64) (err error) {
	if c.block != nil && c.block.Header.Height == height {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.client.config.Timeout)
	defer cancel()
	c.block, err = fetchBlock(ctx, c.endpoint, blockQuery{height: height}, c.client.answers.acceptBlock)
	return err
}

// hasBatchAt reports whether the operations of the batch with batchID start at firstIndex in block.
func hasBatchAt(block *CommittedBlock, batchID Hash, firstIndex int) bool {
	index := 0
	for _, batch := range block.Batches {
		if index == firstIndex && batch.ID == batchID {
			return true
		}
		index += len(batch.Operations)
	}
	return false
}
