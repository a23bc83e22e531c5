package blocklog

import (
	"container/list"

	"github.com/wickerline/wickerline/chain"
)

// blockCache holds decoded blocks and evicts the least recently used.
type blockCache struct {
	freeBytes int
	byHeight  map[uint64]*list.Element
	useOrder  list.List // Of *chain.CommittedBlock, most recent first.
}

func newBlockCache(capacityBytes int) *blockCache {
	return &blockCache{freeBytes: capacityBytes, byHeight: make(map[uint64]*list.Element)}
}

// estimateMemoryBytes counts the encoding, and per operation its decoded form, digest, result and tree nodes.
func estimateMemoryBytes(block *chain.CommittedBlock) int {
	return estimateBlockBytes(block.Block) + 256*(len(block.Results)+len(block.Batches)) +
		len(block.Certificate.Signatures)*len(chain.Signature{})
}

func (c *blockCache) getBlock(height uint64) *chain.CommittedBlock {
	element := c.byHeight[height]
	if element == nil {
		return nil
	}
	c.useOrder.MoveToFront(element)
	return element.Value.(*chain.CommittedBlock)
}

func (c *blockCache) addBlock(block *chain.CommittedBlock) {
	if c.byHeight[block.Header.Height] != nil {
		return
	}
	c.byHeight[block.Header.Height] = c.useOrder.PushFront(block)
	for c.freeBytes -= estimateMemoryBytes(block); c.freeBytes < 0 && c.useOrder.Len() > 0; {
		evicted := c.useOrder.Remove(c.useOrder.Back()).(*chain.CommittedBlock)
		delete(c.byHeight, evicted.Header.Height)
		c.freeBytes += estimateMemoryBytes(evicted)
	}
}
