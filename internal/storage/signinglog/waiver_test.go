package signinglog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestWaiverLastsUntilALaterFenceIsApplied(t *testing.T) {
	fs := disk.NewMemory()
	s, err := Open(fs, chain.Hash{1}, Options{})
	require.NoError(t, err)
	s.AcceptLoss(4)
	s.Prune(100)
	s.EndWaiver(0, 100)
	s.EndWaiver(101, 100)
	require.NoError(t, s.Close())

	s, err = Open(fs, chain.Hash{1}, Options{})
	require.NoError(t, err)
	require.True(t, IsWaived(s) && !s.IsLost())
	s.EndWaiver(101, 101)
	require.False(t, IsWaived(s))

	s.AcceptLoss(101)
	s.Recovery.MarkBlocksUnreadable("read error")
	s.Recovery.MarkBlocksRecovered()
	require.True(t, s.IsLost(), "the recovery must not drop the mark")
}
