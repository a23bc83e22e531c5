package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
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

func TestStopIsNotSafeWhileAnEpochIsAboutToStart(t *testing.T) {
	f := newFixture(t)
	f.status.UpcomingEpochs = []*chain.Epoch{{Number: 1, StartHeight: 103, Parameters: f.status.Epoch.Parameters}}
	verdict := f.buildReport(f.status).EvaluateStop(0)
	require.False(t, verdict.Safe)
	require.False(t, verdict.isFinal)
	require.Contains(t, verdict.Reason, "starts at height 103")
}

func TestStopVerdictCountsNoValidatorThatExitsAtAScheduledActivation(t *testing.T) {
	for name, testCase := range map[string]struct {
		oldIndexes     []int
		isSafeExpected bool
	}{
		"all have upgraded":          {nil, true},
		"a quorum remains":           {[]int{1}, true},
		"the quorum needs self":      {[]int{1, 2}, false},
		"self stops for its upgrade": {[]int{0, 1}, true},
		"no quorum has upgraded":     {[]int{1, 2, 3}, true},
	} {
		f := newFixture(t)
		report := f.buildReport(f.status)
		for _, index := range testCase.oldIndexes {
			report.Validators[index].SupportedProtocol--
		}
		require.True(t, report.EvaluateStop(0).Safe, name)
		report.PendingProtocol = governance.Activation{Version: chain.LatestProtocolVersion, Height: 500}
		require.Equal(t, testCase.isSafeExpected, report.EvaluateStop(0).Safe, name)
	}
}

func TestStopVerdictRefusesARemovedValidatorWhetherOrNotItKnowsOfAReadmission(t *testing.T) {
	f := newFixture(t)
	readmission := f.status.Epoch
	f.status.Epoch = newSizedFixture(t, 8).status.Epoch
	f.status.Name = "firm-8"
	f.status.Peers = f.status.Peers[:8]
	f.status.IsRemoved = true
	f.status.UpcomingEpochs = []*chain.Epoch{f.status.Epoch}
	verdict := f.buildReport(f.status).EvaluateStop(0)
	require.False(t, verdict.Safe)
	require.Contains(t, verdict.Reason, "governance show")
	f.status.UpcomingEpochs = append(f.status.UpcomingEpochs, readmission)
	require.False(t, f.buildReport(f.status).IsRemoved)
	require.False(t, f.buildReport(f.status).EvaluateStop(0).Safe)
}

func TestMayStopNeedsAQuorumWhoseMembersReachEachOther(t *testing.T) {
	// Validator 0 of 9 stops, and a quorum is 7.
	for name, testCase := range map[string]struct {
		unreachableIndexes map[int][]int
		isSafe             bool
	}{
		"one failed link":                 {map[int][]int{1: {2}, 2: {1}}, true},
		"two disjoint failed links":       {map[int][]int{1: {2}, 3: {4}}, false},
		"one peer reaches no other":       {map[int][]int{8: {1, 2, 3, 4, 5, 6, 7}}, true},
		"several report the same peer":    {map[int][]int{1: {8}, 2: {8}, 3: {8}}, true},
		"two peers form a partition":      {map[int][]int{7: {1, 2, 3, 4, 5, 6}, 8: {1, 2, 3, 4, 5, 6}}, false},
		"link to the validator that asks": {map[int][]int{1: {0}, 3: {4}}, true},
		"index beyond the epoch":          {map[int][]int{1: {100}, 2: {101}}, true},
	} {
		f := newFixture(t)
		for index, peerIndexes := range testCase.unreachableIndexes {
			for _, peerIndex := range peerIndexes {
				f.status.Peers[index].UnreachablePeers.Set(peerIndex)
			}
		}
		require.Equal(t, testCase.isSafe, f.buildReport(f.status).Validators[0].MayStop, name)
	}
}

func TestStopCountsNoValidatorThatLacksUptime(t *testing.T) {
	f := newFixture(t)
	f.status.Peers[1].LacksUptime = true
	require.True(t, f.buildReport(f.status).EvaluateStop(0).Safe)
	verdict := f.buildReport(f.status).EvaluateStop(1)
	require.False(t, verdict.Safe || verdict.IsFinal())
	require.Contains(t, verdict.Reason, "too recently: firm-1")
}
