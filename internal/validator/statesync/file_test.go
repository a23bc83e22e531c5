package statesync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func (c *testChain) exportFile() []byte {
	var file bytes.Buffer
	require.NoError(c.t, Export(c.nodes[0].ledger, c.nodes[0].blockLog, &file))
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
