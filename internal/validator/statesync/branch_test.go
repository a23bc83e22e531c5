package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// buildBranches returns two chains of one height that first differ there, and the resolution that keeps the first.
func buildBranches(t *testing.T) (kept, abandoned *testChain, resolution wire.Resolution) {
	kept = newBusyChain(t)
	abandoned = newBusyChain(t)
	kept.commitTransfers(1, 1)
	abandoned.commitTransfers(1, 2)
	height := kept.getHeight()
	return kept, abandoned, wire.Resolution{
		Height: height, BlockHash: kept.blocks[height-1].Certificate.BlockHash, ThroughHeight: height + 20,
	}
}

// openLaggingNode returns a node that has stored the blocks of c and applied none, as after the loss of its ledger.
func (c *testChain) openLaggingNode() *testNode {
	n := c.openNode("importer", disk.NewMemory())
	for _, block := range c.blocks {
		next := c.epochs.GetAt(block.Header.Height + uint64(c.genesis.PipelineDepth))
		if next.StartHeight != block.Header.Height+uint64(c.genesis.PipelineDepth) {
			next = nil
		}
		n.blockLog.AppendCommit(block, next)
	}
	_, err := n.blockLog.Sync()
	require.NoError(c.t, err)
	return n
}

func TestImportRefusesASnapshotWhoseBlockDiffersFromTheStoredOne(t *testing.T) {
	kept, abandoned, _ := buildBranches(t)
	keptFile := kept.exportFile()
	kept.commitTransfers(3, 1)
	n := kept.openLaggingNode()
	require.ErrorContains(t, kept.importFile(n, abandoned.exportFile()), "the chain has forked")
	require.Zero(t, n.ledger.GetHeight())
	require.NoError(t, kept.importFile(n, keptFile))
}
