package waiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

func TestDamagedWaiverWaivesNoHeight(t *testing.T) {
	const stallHeight, pipelineDepth = 100, 4
	memory := disk.NewMemory()
	require.NoError(t, memory.MakeDirectory(signinglog.Directory))
	requireWaivedHeight := func(directory disk.FS, expected uint64) {
		t.Helper()
		height, err := ReadWaivedHeight(directory, pipelineDepth)
		require.NoError(t, err)
		require.Equal(t, expected, height)
	}
	requireWaivedHeight(memory, 0)
	require.NoError(t, WriteStallHeight(memory, stallHeight))
	requireWaivedHeight(memory, stallHeight+pipelineDepth+1)

	data, err := disk.ReadFile(memory, waiverPath)
	require.NoError(t, err)
	for bitIndex := 8*int64(len(data)) - 1; bitIndex >= 0; bitIndex-- {
		damaged := memory.Clone()
		require.NoError(t, damaged.FlipBit(waiverPath, bitIndex))
		requireWaivedHeight(damaged, 0)
	}
	for length := range data {
		require.NoError(t, disk.ReplaceFile(memory, waiverPath, data[:length]))
		requireWaivedHeight(memory, 0)
	}
}
