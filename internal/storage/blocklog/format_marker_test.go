package blocklog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestFormatVersionRisesOnlyOnceAnEarlierReleaseWouldMisreadTheLog(t *testing.T) {
	for _, test := range []struct {
		protocolVersion uint32
		addsGap         bool
		markerCount     int
	}{
		{chain.ProtocolV3, false, 0},
		{chain.ProtocolV3, true, 1},
		{chain.ProtocolV4, true, 0},
		{chain.ProtocolV5, false, 1},
		{chain.ProtocolV6, false, 2},
	} {
		fs := disk.NewMemory()
		s, err := Open(fs, chain.Hash{1}, Options{})
		require.NoError(t, err)
		epoch := &chain.Epoch{Parameters: chain.Parameters{ProtocolVersion: test.protocolVersion}}
		require.NoError(t, RaiseFormatVersion(s, epoch, test.addsGap))
		require.NoError(t, s.Close())
		fs.Crash(rand.New(rand.NewPCG(1, 0)))
		names, err := fs.ListDirectory(Directory)
		require.NoError(t, err)
		for index, name := range formatMarkerNames {
			require.Equal(t, index < test.markerCount, slices.Contains(names, name), "%+v", test)
		}

		require.NoError(t, findMissingFiles(fs))
		s, err = Open(fs, chain.Hash{1}, Options{})
		require.NoError(t, err)
		require.Equal(t, test.markerCount, s.formatMarkerCount)
		require.NoError(t, s.Close())
	}
}
