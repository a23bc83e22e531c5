package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopVerdictCountsNoValidatorWhoseClockRefusesProposals(t *testing.T) {
	for offset, expectedStake := range map[time.Duration]int64{
		10 * time.Second: 9, 2 * time.Minute: 8, -2 * time.Minute: 8,
	} {
		f := newFixture(t)
		f.status.Peers[1].ClockOffset = offset
		verdict := f.buildReport(f.status).EvaluateStop(1)
		require.Equal(t, expectedStake, verdict.Quorum.VotingStake, offset)
		require.Equal(t, expectedStake == 9, verdict.Safe, offset)
	}
}
