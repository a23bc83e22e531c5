package statesync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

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
	kept, abandoned := newBusyChain(t), newBusyChain(t)
	kept.commitTransfers(1, 1)
	abandoned.commitTransfers(1, 2)
	keptFile := kept.exportFile()
	kept.commitTransfers(3, 1)
	n := kept.openLaggingNode()
	require.ErrorContains(t, kept.importFile(n, abandoned.exportFile()), "the chain has forked")
	require.Zero(t, n.ledger.GetHeight())
	require.NoError(t, kept.importFile(n, keptFile))
}

func TestImportRefusesASnapshotThatMayBeOfAnAbandonedBranch(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV4
	c := newTestChain(t, genesis, 10)
	c.commitTransfers(5, 1)
	importThrough := func(throughHeight uint64) error {
		file, err := OpenFile(bytes.NewReader(c.exportFile()), c.genesis, c.chainID, c.verifier)
		require.NoError(t, err)
		return file.ImportDirectory(t.TempDir(), wire.Resolution{Height: 2, ThroughHeight: throughHeight})
	}
	require.ErrorContains(t, importThrough(5), "orphaned at height 2")
	require.NoError(t, importThrough(4))
}
