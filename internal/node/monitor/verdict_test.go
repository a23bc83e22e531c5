package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestTheVerdictStatesTheChainAndItsMargin(t *testing.T) {
	restart := func(f *fixture, uptime time.Duration) {
		f.hasCommitted = false
		f.startedAt = time.Now().Add(-uptime)
		f.lastCommitAt = f.startedAt
		f.status.BlockTimeMs = time.Now().Add(-time.Hour).UnixMilli()
	}
	for name, testCase := range map[string]struct {
		change                      func(f *fixture)
		expectedState, expectedText string
	}{
		"healthy": {func(*fixture) {}, StateHealthy,
			"9 of 9 validators vote. Any 2 of them may stop without halting it. " +
				"The loss of one of these sites would halt it: east, west, south."},
		"one failed link": {func(f *fixture) { f.status.Peers[1].UnreachablePeers.Set(2) }, StateHealthy,
			"Any 1 of them may stop without halting it."},
		"failed link and a stopped validator": {func(f *fixture) {
			f.disconnect(8)
			f.status.Peers[1].UnreachablePeers.Set(2)
		}, StateDegraded, "Any other one may. These lack a working connection to another validator that votes: firm-1 in"},
		"failed link to a stopped validator": {func(f *fixture) {
			f.disconnect(8)
			f.status.Peers[1].UnreachablePeers.Set(8)
		}, StateDegraded, "Any 1 of them may stop without halting it."},
		"no margin": {func(f *fixture) { f.disconnect(1, 2) }, StateDegraded,
			"7 of 9 validators vote. No further validator may stop."},
		"one large stake": {func(f *fixture) { f.status.Epoch = buildEpochWithStake(t, f, 4, 6) }, StateHealthy,
			"These must not stop: firm-4 in west. Any other one may."},
		"killed": {func(f *fixture) {
			f.disconnect(1, 2, 3)
			f.stall()
		}, StateStalled, "Only 6 of 9 validators answer, and a quorum needs stake 1 more."},
		"paused": {func(f *fixture) {
			f.status.Peers[1].IsSilent, f.status.Peers[2].IsSilent, f.status.Peers[3].IsSilent = true, true, true
			f.stall()
		}, StateStalled, "Only 6 of 9 validators answer"},
		"cut off": {func(f *fixture) {
			f.disconnect(1, 2, 3, 4, 5, 6, 7)
			f.stall()
		}, StateIsolated, "reaches 1 of its 8 peers"},
		"observer": {func(f *fixture) {
			f.disconnect(3, 4, 5, 6, 7, 8)
			f.status.IsObserver, f.status.Signing = true, false
		}, StateHealthy, "This observer is current"},
		"stale observer": {func(f *fixture) {
			f.status.IsObserver, f.status.Ready, f.status.Staleness = true, false, "it is catching up"
		}, StateStale, "not current at height"},
		"just resumed": {func(f *fixture) {
			f.stall()
			f.status.HasJustResumed = true
		}, StateCatchingUp, "was paused"},
		"behind": {func(f *fixture) { f.status.NetworkHeight = 900 }, StateCatchingUp, "the network is at 900"},
		"just restarted": {func(f *fixture) {
			restart(f, -time.Hour) // A slow test run must not end the start period.
			f.disconnect(1, 2, 3, 4, 5, 6, 7, 8)
		}, StateStarting, "has just started"},
		"restarted in a stall": {func(f *fixture) { restart(f, time.Minute) }, StateStalled, "no block for 1h0m"},
		"restarted in a stall, and has downloaded the last block": {func(f *fixture) {
			restart(f, time.Minute)
			f.commitBlockAt(100, 0, f.status.BlockTimeMs)
		}, StateStalled, "no block for 1h0m"},
		"restarted, and is downloading old blocks": {func(f *fixture) {
			restart(f, time.Minute)
			f.status.NetworkHeight = 900
		}, StateCatchingUp, "the network is at 900"},
		"restarted with a clock that is ahead": {func(f *fixture) {
			restart(f, time.Minute)
			f.lastCommitAt = time.Now().Add(time.Hour)
			for index := range f.status.Peers {
				f.status.Peers[index].ClockOffset = -2 * time.Hour // The margin covers a slow test run.
			}
		}, StateDegraded, "The chain is committing"},
		"own validator does not vote": {func(f *fixture) { f.status.Signing = false }, StateDegraded,
			"This validator does not vote. The chain is committing, with problems: 8 of 9"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			testCase.change(f)
			report := f.buildReport(f.status)
			require.Equal(t, testCase.expectedState, report.Verdict.State)
			require.Contains(t, report.Verdict.Text+" "+report.Verdict.Margin, testCase.expectedText)
			if testCase.expectedState == StateStarting {
				require.Len(t, report.Findings, 1)
			}
		})
	}
}

func TestValidatorThatHasJustReturnedIsRejoiningAndNotBlamed(t *testing.T) {
	f := newFixture(t)
	for hasJustReturned, expectedCodes := range map[bool][]string{
		true: {"rejoining"}, false: {"not_voting", "quorum_thin"},
	} {
		for index := 1; index <= 3; index++ {
			f.status.Peers[index].Signing, f.status.Peers[index].HasJustReturned = false, hasJustReturned
		}
		report := f.buildReport(f.status)
		var codes []string
		for _, finding := range report.Findings {
			codes = append(codes, finding.Code)
		}
		require.Equal(t, expectedCodes, codes)
		require.Equal(t, !hasJustReturned, strings.Contains(report.Verdict.Text, "losing its quorum"))
	}
}

func buildEpochWithStake(t *testing.T, f *fixture, index int, stake uint64) *chain.Epoch {
	validators := slices.Clone(f.status.Epoch.Validators)
	validators[index].Stake = stake
	epoch, err := chain.NewEpoch(0, 1, f.status.Epoch.Parameters, f.status.Epoch.Sites, validators)
	require.NoError(t, err)
	return epoch
}

func TestASiteWithoutValidatorsHasNoRoundTrips(t *testing.T) {
	f := newFixture(t)
	f.disconnect(1, 4, 7)
	f.status.SiteRoundTrips[0][1] = 4800 * time.Millisecond
	require.Equal(t, [][]float64{{0, 0, 80}, {0, 0, 0}, {80, 0, 0}}, f.buildReport(f.status).RoundTripsMs)
}

func TestLowMemoryIsReported(t *testing.T) {
	for availableBytes, expectedCount := range map[uint64]int{3 << 30: 1, 4 << 30: 0} {
		report, findings := &Report{MemoryAvailableBytes: availableBytes, MemoryTotalBytes: 32 << 30}, findingList{}
		report.checkResources(&findings)
		require.Len(t, findings, expectedCount)
		for _, finding := range findings {
			require.Contains(t, finding.Text, "3072 of 32768 MiB")
		}
	}
}

func TestAFillingDiskIsReportedLongBeforeItIsLow(t *testing.T) {
	var meter growthMeter
	for start, second := time.Now(), int64(0); second <= 3600; second++ {
		meter.addSample(
			start.Add(time.Duration(second)*time.Second),
			func() int64 { return max(second-1800, 0) * (30 << 20) },
		)
	}
	report, findings := &Report{DiskFreeBytes: 900 << 30, DiskTotalBytes: 1000 << 30}, findingList{}
	report.checkResources(&findings)
	require.Empty(t, findings)
	report.DiskGrowthBytesPerSecond = meter.getBytesPerSecond()
	report.checkResources(&findings)
	require.Len(t, findings, 1)
	require.Contains(t, findings[0].Text, "30720 KiB/s, which fills the disk's 921600 MiB in about 8h32m")
}

func TestOtherHostsGetOnlyHealthChecksAndMetrics(t *testing.T) {
	f := newFixture(t)
	for path, expectedStatus := range map[string]int{
		"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/metrics": http.StatusOK,
		"/": http.StatusForbidden, "/status.json": http.StatusForbidden, "/governance": http.StatusForbidden,
		"/snapshot": http.StatusForbidden, "/debug/pprof/heap": http.StatusForbidden,
		"/metrics/../status.json": http.StatusForbidden,
	} {
		for _, host := range []string{"validator.example", "localhost"} {
			recorder := httptest.NewRecorder() // httptest.NewRequest gives a source that is not loopback.
			f.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://"+host+path, nil))
			require.Equal(t, expectedStatus, recorder.Code, host+path)
		}
	}
}

func TestDiagnosisNamesKeptBlocksThatNoValidatorHas(t *testing.T) {
	f := newFixture(t)
	f.stall()
	f.status.KeptHeight = f.status.Height + 40
	report := f.buildReport(f.status)
	require.Equal(t, StateCatchingUp, report.Verdict.State)
	require.Equal(t, "kept_blocks_missing", report.Findings[0].Code)
	require.Contains(t, fmt.Sprint(report.Findings[0]), "an observer and it runs, import its snapshot")
	require.NotContains(t, fmt.Sprint(report.Findings), "votes_missing")
	f.status.Peers[1].Height = f.status.KeptHeight
	require.NotContains(t, fmt.Sprint(f.buildReport(f.status).Findings), "kept_blocks_missing")
}
