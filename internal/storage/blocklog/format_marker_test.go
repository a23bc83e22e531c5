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
		protocolVersion   uint32
		addsGap, isMarked bool
	}{
		{chain.ProtocolV3, false, false},
		{chain.ProtocolV3, true, true},
		{chain.ProtocolV4, true, false},
		{chain.ProtocolV5, false, true},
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
		require.Equal(t, test.isMarked, slices.Contains(names, formatMarkerName), "%+v", test)

		require.NoError(t, findMissingFiles(fs))
		s, err = Open(fs, chain.Hash{1}, Options{})
		require.NoError(t, err)
		require.Equal(t, test.isMarked, s.hasFormatMarker)
		require.NoError(t, s.Close())
	}
}
