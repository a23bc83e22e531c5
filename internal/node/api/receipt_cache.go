package api

import (
	"context"
	"fmt"
	"sort"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// maxReceiptCacheBytes holds about 30 full blocks. Only lookups fill it.
	maxReceiptCacheBytes = 64 << 20
	// receiptSourceBytesPerResult covers a decoded result and its two nodes of the tree.
	receiptSourceBytesPerResult = 128
	receiptSourceBaseBytes      = 16 << 10
)

// receiptSource is a block without its decoded operations, which take most of its memory. A receipt costs the decoding
// of one batch.
type receiptSource struct {
	commit  chain.Commit
	tree    *chain.MerkleTree
	results []chain.Result
	batches [][]byte
	// endIndexes holds, for each batch, the index after its last operation.
	endIndexes []int
	byteCount  int
}

func newReceiptSource(block *chain.CommittedBlock) *receiptSource {
	source := &receiptSource{
		commit: block.GetCommit(), tree: block.GetTree(), results: block.Results,
		byteCount: receiptSourceBaseBytes + receiptSourceBytesPerResult*(len(block.Results)+len(block.Batches)),
	}
	endIndex := 0
	for _, batch := range block.Batches {
		endIndex += len(batch.Operations)
		source.batches, source.endIndexes = append(source.batches, batch.Encoded), append(source.endIndexes, endIndex)
		source.byteCount += len(batch.Encoded)
	}
	return source
}

func (s *receiptSource) buildReceipt(index int) (*chain.Receipt, error) {
	batchIndex := sort.SearchInts(s.endIndexes, index+1)
	if index < 0 || batchIndex == len(s.batches) {
		return nil, fmt.Errorf("block %d has no index %d", s.commit.Header.Height, index)
	}
	batch, err := codec.Decode(s.batches[batchIndex], chain.ReadBatch)
	if err != nil {
		return nil, err
	}
	operation := &batch.Operations[index-s.endIndexes[batchIndex]+len(batch.Operations)]
	return &chain.Receipt{
		Signer: batch.Signer, Operation: operation.GetContent(), Result: s.results[index],
		Index: index, Path: s.tree.BuildPath(index), Commit: s.commit,
	}, nil
}

// receiptCache saves a lookup the decoding and hashing of a whole block. It evicts at random, since lookups that cycle
// through more blocks than it holds would always miss the least recently used. See journal/decisions/clients/status-lookups.md.
type receiptCache struct {
	mutex     sync.Mutex
	byHeight  map[uint64]*receiptSource
	byteCount int
}

func (c *receiptCache) getSource(height uint64) *receiptSource {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byHeight[height]
}

func (c *receiptCache) addSource(added *receiptSource) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byHeight == nil {
		c.byHeight = map[uint64]*receiptSource{}
	} else if c.byHeight[added.commit.Header.Height] != nil {
		return
	}
	for height, evicted := range c.byHeight {
		if c.byteCount+added.byteCount <= maxReceiptCacheBytes {
			break
		}
		c.byteCount -= evicted.byteCount
		delete(c.byHeight, height)
	}
	c.byHeight[added.commit.Header.Height] = added
	c.byteCount += added.byteCount
}

// readReceipt returns the receipt of the operation at position, as a costly read of the caller.
func readReceipt(ctx context.Context, s *Server, position chain.Position) (*chain.Receipt, *apiv1.Refusal) {
	base, _ := s.backend.Store.GetRange()
	source := s.receipts.getSource(position.Height)
	if source == nil || position.Height < base || s.backend.checkBranchConfirmed(position.Height) != nil {
		block, refusal := s.readBlock(ctx, position.Height)
		if refusal != nil {
			return nil, refusal
		}
		isRecent := s.feed.getRecentBlock(position.Height) != nil
		if receipt := block.BuildReceipt(position.Index); receipt != nil && (isRecent || block.Certificate.Ancestry != nil) {
			return receipt, nil // The block needs no decoding, or not every caller accepts its certificate.
		}
		source = newReceiptSource(block)
		s.receipts.addSource(source)
	}
	receipt, err := source.buildReceipt(position.Index)
	if err != nil {
		return nil, s.reportInternalError("find the operation", err)
	}
	return receipt, nil
}
