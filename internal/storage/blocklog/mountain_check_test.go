package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func neverCancel() bool { return false }

func TestCheckFindsEveryDamagedHashOfAPrunedBlock(t *testing.T) {
	fs := disk.NewMemory()
	c := openLeafChain(t, fs)
	require.NoError(t, c.MountainRange.Sync(c.appendBlocks(3000, 0), nil))
	require.NoError(t, c.Prune(2500))
	mountains := c.appendBlocks(3300, 0) // The file lacks these, as after a crash.
	skipped, err := CheckMountainRange(c.Store, mountains, neverCancel)
	require.NoError(t, err)
	require.Empty(t, skipped)

	for _, node := range []chain.Subtree{{Index: 0}, {Index: 1500}, {Level: 4, Index: 9}, {Level: leafTileLevel}} {
		bitIndex := 8 * getNodePosition(node) * int64(hashBytes)
		require.NoError(t, fs.FlipBit(mountainRangePath, bitIndex))
		_, err = CheckMountainRange(c.Store, mountains, neverCancel)
		require.ErrorIs(t, err, ErrDamaged, "%+v", node)
		require.NoError(t, fs.FlipBit(mountainRangePath, bitIndex))
	}
	require.NoError(t, fs.Remove(mountainRangePath))
	_, err = CheckMountainRange(c.Store, mountains, neverCancel)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestHashesThatASnapshotHasSkippedAreNoDamage(t *testing.T) {
	source, c := openLeafChain(t, disk.NewMemory()), openLeafChain(t, disk.NewMemory())
	mountains := source.appendBlocks(3000, 0)
	certificate, err := source.ReadCertificate(3000)
	require.NoError(t, err)
	require.NoError(t, c.SkipTo(Skip{Height: 3000, Certificate: certificate}))
	require.NoError(t, c.MountainRange.Sync(mountains, nil))
	skipped, err := CheckMountainRange(c.Store, mountains, neverCancel)
	require.NoError(t, err)
	require.Equal(t, []Gap{{First: firstLeafHeight, Last: 3000}}, skipped)

	c.repairAll(mountains, source)
	skipped, err = CheckMountainRange(c.Store, mountains, neverCancel)
	require.NoError(t, err)
	require.Empty(t, skipped)
}
