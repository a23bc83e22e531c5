package monitor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/replica"
)

func TestRemovedValidatorBlamesNeitherTheChainNorItsMembers(t *testing.T) {
	for _, isCutOff := range []bool{false, true} { // It is false after a restart.
		f := newFixture(t)
		f.stall()
		f.status.Name = "removed-firm"
		f.status.IsRemoved = true
		f.status.IsCutOff = isCutOff
		f.status.Ready = false
		f.status.Signing = false
		f.status.Peers = make([]replica.PeerStatus, len(f.status.Peers))
		report := f.buildReport(f.status)
		require.Equal(t, StateIsolated, report.Verdict.State)
		require.Contains(t, report.Verdict.Text, "not in the validator set")
		require.Equal(t, "not_signing", report.Findings[0].Code)
		require.NotRegexp(t, `firm-\d|validators in|quorum needs|No block`, fmt.Sprint(report.Verdict, report.Findings))
	}
}
