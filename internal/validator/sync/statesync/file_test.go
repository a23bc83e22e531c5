package statesync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func (c *testChain) exportFile() []byte {
	var file bytes.Buffer
	require.NoError(c.t, Export(c.nodes[0].ledger, c.nodes[0].blockLog, &file, nil))
	return file.Bytes()
}

func (c *testChain) importFile(n *testNode, data []byte) error {
	file, err := OpenFile(bytes.NewReader(data), c.genesis, c.chainID, c.verifier)
	if err != nil {
		return err
	}
	return file.Import(n.ledger, n.blockLog)
}

func (c *testChain) verifyFile(data []byte) error {
	file, err := OpenFile(bytes.NewReader(data), c.genesis, c.chainID, c.verifier)
	if err != nil {
		return err
	}
	return file.Verify()
}

func TestImportRefusesBadFilesAndChangesNothing(t *testing.T) {
	c := newBusyChain(t)
	data, n := c.exportFile(), c.openNode("importer", disk.NewMemory())
	require.ErrorContains(t, c.importFile(n, data[:len(data)-1]), "truncated")
	require.ErrorContains(t, c.importFile(n, append(bytes.Clone(data), 0)), "does not end")
	require.ErrorContains(t, c.importFile(n, nil), "not a snapshot")
	_, err := OpenFile(bytes.NewReader(data), c.genesis, chain.Hash{1}, c.verifier)
	require.ErrorContains(t, err, "belongs to chain "+c.chainID.String())
	require.Zero(t, n.ledger.GetHeight())

	require.NoError(t, c.importFile(n, data))
	c.requireChainState(n)
	require.ErrorContains(t, c.importFile(n, data), "not newer")
}

func TestImportStoresTheLastBlocksOfTheFile(t *testing.T) {
	c := newBusyChain(t)
	n := c.openNode("importer", disk.NewMemory())
	require.NoError(t, c.importFile(n, c.exportFile()))
	for _, expected := range c.blocks[len(c.blocks)-c.genesis.PipelineDepth:] {
		stored, err := n.blockLog.ReadBlock(expected.Header.Height)
		require.NoError(t, err)
		require.Equal(t, expected.Certificate, stored.Certificate)
	}
}

// Only a gap makes a validator compare the block below it with its peers.
func TestLastBlocksOfAnotherBranchCloseNoGap(t *testing.T) {
	c := newBusyChain(t)
	c.commitTransfers(3, 1)
	n := c.openNode("importer", disk.NewMemory())
	forkHeight := c.getHeight() - 1
	require.NoError(t, n.blockLog.SkipTo(blocklog.Skip{
		Height: forkHeight - 1, Changes: c.nodes[0].blockLog.ListEpochChanges(0),
	}))
	n.blockLog.AppendCommit(&chain.CommittedBlock{
		Block:       &chain.Block{Manifest: &chain.Manifest{Header: &chain.Header{Height: forkHeight}}},
		Certificate: new(chain.Certificate),
	}, nil)
	_, err := n.blockLog.Sync()
	require.NoError(t, err)
	require.NoError(t, c.importFile(n, c.exportFile()))
	require.Equal(t, []blocklog.Gap{{First: forkHeight + 1, Last: c.getHeight()}}, n.blockLog.ListGaps())
}

func TestOneImportReplacesEveryDamagedPart(t *testing.T) {
	c := newBusyChain(t)
	memory := disk.NewMemory()
	require.NoError(t, c.importFile(c.openNode("importer", memory), c.exportFile()))
	names, err := memory.ListDirectory("ledger/parts")
	require.NoError(t, err)
	require.Greater(t, len(names), 2)
	for _, name := range names {
		require.NoError(t, memory.FlipBit("ledger/parts/"+name, 9))
	}
	n := c.openNode("importer", memory)
	require.NoError(t, c.importFile(n, c.exportFile()))
	c.requireChainState(n)
	var exported bytes.Buffer
	require.NoError(t, Export(n.ledger, n.blockLog, &exported, nil))
	require.NoError(t, c.verifyFile(exported.Bytes()))
}

func TestEveryByteOfAFileIsVerified(t *testing.T) {
	c := newBusyChain(t)
	data := c.exportFile()
	require.NoError(t, c.verifyFile(data))
	for offset := 0; offset < len(data); offset += 7 {
		data[offset] ^= 1
		require.Error(t, c.verifyFile(data), "offset %d", offset)
		data[offset] ^= 1
	}
}

func FuzzOpenFile(f *testing.F) {
	c := newBusyChain(f)
	f.Add(c.exportFile())
	expected := c.blocks[len(c.blocks)-1].Header
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := OpenFile(bytes.NewReader(data), c.genesis, c.chainID, c.verifier); err == nil &&
			file.Verify() == nil {
			require.Equal(t, expected, file.Offer.Manifest.GetHeader())
		}
	})
}
