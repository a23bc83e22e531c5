package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestDamagedExtentIndexCostsNoIntactBlockWithoutAnyPeer(t *testing.T) {
	const (
		lastHeight = 200
		extentPath = blocklog.Directory + "/restored/00000000000000000001-00000000000000000200"
		indexBytes = 1 + 24*lastHeight
	)
	for name, testCase := range map[string]struct {
		damageExtent func(f *fixture, data []byte)
		isUnreadable bool // Reads of the first sector fail.
		lostHeight   uint64
	}{
		"flipped checksum":  {damageExtent: func(_ *fixture, data []byte) { data[indexBytes-1] ^= 1 }},
		"zeroed page":       {damageExtent: func(_ *fixture, data []byte) { clear(data[:4096]) }},
		"unreadable sector": {damageExtent: func(*fixture, []byte) {}, isUnreadable: true},
		"zeroed index and first length": {
			damageExtent: func(_ *fixture, data []byte) { clear(data[:indexBytes+20]) },
			lostHeight:   1,
		},
		"zeroed index and flipped signature": {
			damageExtent: func(f *fixture, data []byte) {
				clear(data[:indexBytes])
				data[bytes.Index(data, f.chain[6].Certificate.Signatures[0][:])] ^= 1
			},
			lostHeight: 7,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, lastHeight+1, 0, func(f *fixture) {
				var expectedBlocks []blocklog.StoredBlock
				for height := uint64(1); height <= lastHeight; height++ {
					block, err := f.source.ReadStored(height)
					require.NoError(f.t, err)
					expectedBlocks = append(expectedBlocks, block)
				}
				require.NoError(f.t, f.blocks.RestoreBlocks(1, expectedBlocks))
				data, err := disk.ReadFile(f.fs, extentPath)
				require.NoError(f.t, err)
				testCase.damageExtent(f, data)
				require.NoError(f.t, disk.ReplaceFile(f.fs, extentPath, data))
				if testCase.isUnreadable {
					require.NoError(f.t, f.fs.MarkUnreadable(extentPath, 0))
				}

				require.Equal(f.t, testCase.lostHeight, f.runFor(time.Minute).FirstDamagedHeight)
				for index, expected := range expectedBlocks {
					height := uint64(index + 1)
					actual, err := f.blocks.ReadStored(height)
					if height == testCase.lostHeight {
						require.ErrorIs(f.t, err, blocklog.ErrDamaged)
						continue
					}
					require.NoError(f.t, err)
					require.Equal(f.t, expected, actual)
				}
			})
		})
	}
}
