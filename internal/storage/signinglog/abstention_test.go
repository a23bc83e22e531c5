package signinglog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestSyncedAbstentionSurvivesRestartsAndClosesItsRounds(t *testing.T) {
	memory, s := createSigner(t)
	s.Abstain(5, 2)
	sequence := s.Abstain(5, 1)
	synced, err := s.Sync()
	require.NoError(t, err)
	require.Equal(t, sequence, synced)
	for range 2 { // The second start reads the file that the first one rewrote.
		memory.Crash(nil)
		s = openSigner(t, memory)
		require.EqualValues(t, 3, s.CountAbstainedRounds(5))
	}
	require.ErrorIs(t, signAndSync(s, buildPrevote(5, 2, 1)), ErrConflict)
	require.NoError(t, signAndSync(s, buildPrevote(5, 3, 1)))
}

func TestRoundIsPassedByAPrecommitAnAbstentionOrALaterVote(t *testing.T) {
	_, s := createSigner(t)
	require.NoError(t, signAndSync(s, buildPrevote(5, 0, 1)))
	require.EqualValues(t, 0, s.CountPassedRounds(5))
	require.NoError(t, signAndSync(s, chain.Ballot{Step: chain.StepPrecommit, Height: 5}))
	require.EqualValues(t, 1, s.CountPassedRounds(5))
	require.NoError(t, signAndSync(s, buildPrevote(5, 3, 1)))
	require.EqualValues(t, 3, s.CountPassedRounds(5))
	s.Abstain(5, 3)
	require.EqualValues(t, 4, s.CountPassedRounds(5))
	require.EqualValues(t, 0, s.CountPassedRounds(6))
}
