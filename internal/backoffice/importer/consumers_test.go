package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestRepeatReadsEachBlockAtMostTwice(t *testing.T) {
	const blockCount = 2 * maxCachedBlocks
	f := startFixture(t)
	for range blockCount {
		f.CommitBlock()
	}
	reader := newConsumerReader(f.options.Client, &f.options)
	downloads := make(map[*client.CommittedBlock]bool)
	for row := range uint64(10 * blockCount) {
		block := reader.loadBlock(t.Context(), 1+row%blockCount)
		require.NotNil(t, block)
		downloads[block] = true
	}
	require.LessOrEqual(t, len(downloads), 2*blockCount)
}
