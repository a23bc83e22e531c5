package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/repair"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/testbed/browsertest"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

// fixture is a Monitor of firm-0 in a healthy network of nine validators; firm i is in site i mod 3.
type fixture struct {
	*Monitor
	status    replica.Status
	counters  transport.Counters
	resources ResourceState
}

func newFixture(t testing.TB) *fixture { return newSizedFixture(t, 9) }

func newSizedFixture(t testing.TB, validatorCount int) *fixture {
	genesis := &chain.Genesis{PipelineDepth: 3, Parameters: chain.GetDefaultParameters()}
	f := &fixture{
		status: replica.Status{
			Name: "firm-0", Ready: true, Signing: true, Height: 100, NetworkHeight: 100, Step: chain.StepPrevote,
		},
	}
	for index := range validatorCount {
		key := chain.GeneratePrivateKey().GetPublicKey()
		genesis.Firms = append(genesis.Firms,
			chain.Firm{PaymentKeys: []chain.PublicKey{key}, Validator: chain.Validator{
				Name: fmt.Sprintf("firm-%d", index), Site: []string{"east", "west", "south"}[index%3], Stake: 1,
				ConsensusKey: key, PeerAddress: "host:1",
			}})
		f.status.Peers = append(f.status.Peers, replica.PeerStatus{
			Connected: index > 0, Signing: index > 0, Height: 100,
		})
	}
	var err error
	f.status.Epoch, err = genesis.BuildEpoch()
	require.NoError(t, err)
	const roundTrip = 80 * time.Millisecond
	f.status.SiteRoundTrips = [][]time.Duration{
		{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0},
	}
	f.Monitor = New(Sources{
		GetTime:              time.Now,
		GetStatus:            func() replica.Status { return f.status },
		GetResourceState:     func() ResourceState { return f.resources },
		GetBlockLogBytes:     func() int64 { return 0 },
		GetTransportCounters: func() transport.Counters { return f.counters },
		GetPeerVersion:       func(string) transport.Version { return transport.GetLocalVersion() },
		ListQuotaStatuses: func() []quota.Status {
			return []quota.Status{{Member: "firm-001", Quota: "volume", UsedFraction: 0.5}}
		},
		GetGovernance: func() (*governance.State, uint64) { return governance.NewState(genesis), 100 },
	})
	f.hasCommitted, f.startedAt = true, f.startedAt.Add(-time.Second)
	f.lastCommitAt = time.Now().Add(time.Hour) // A slow test run must not look like a stall.
	return f
}

func (f *fixture) disconnect(indexes ...int) {
	for _, index := range indexes {
		f.status.Peers[index] = replica.PeerStatus{}
	}
}

func (f *fixture) stall() { f.lastCommitAt = time.Now().Add(-time.Minute) }

func (f *fixture) commitBlock(height uint64, round int32) {
	f.commitBlockAt(height, round, time.Now().UnixMilli()-300)
}

func (f *fixture) commitBlockAt(height uint64, round int32, timeMs int64) {
	header := &chain.Header{Height: height, TimeMs: timeMs, OperationCount: 400}
	f.ObserveCommit(&chain.CommittedBlock{
		Block:       &chain.Block{Manifest: &chain.Manifest{Header: header}},
		Certificate: &chain.Certificate{Ballot: chain.Ballot{Round: round}},
	}, &f.status)
}

func (f *fixture) serveRequest(url string) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, url, nil)
	request.RemoteAddr = "127.0.0.1:1"
	f.ServeHTTP(recorder, request)
	return recorder
}

func TestDiagnosisNamesTheCause(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(f *fixture)
		expected map[string]string // A part of the text, by code.
	}{
		"healthy": {func(*fixture) {}, nil},
		"site outage": {func(f *fixture) {
			f.stall()
			f.disconnect(1, 4, 7)
			f.status.Round, f.status.Proposer = 2, 4
			for _, index := range []int{0, 2, 3, 5, 6} {
				f.status.Prevoters.Set(index)
			}
			f.status.Absent.Set(8)
			f.status.SiteRoundTrips[0][1] = time.Minute
		}, map[string]string{
			"stalled":          "Height 101 is in round 2, at the prevote step",
			"proposal_missing": "of firm-4",
			"votes_missing":    "Prevotes of stake 5 have arrived and 7 is required. Missing: all 3 validators in west.",
			"no_quorum":        "stake 1 more", "disconnected": "all 3 validators in west",
		}},
		"stall with a reachable quorum": {func(f *fixture) {
			f.stall()
			f.disconnect(1, 4)
			f.status.Prevoters.Set(0)
			f.status.Absent.Set(8)
		}, map[string]string{
			"stalled": "Height 101", "votes_missing": "Missing: firm-1, firm-4 in west; firm-8 in south.",
			"no_quorum": "only 6 of 9 votes", "disconnected": "firm-1, firm-4", "not_voting": "firm-8 in south",
		}},
		"thin quorum": {
			func(f *fixture) { f.disconnect(1, 2) },
			map[string]string{"disconnected": "firm-1 in west; firm-2 in south", "quorum_thin": "spare stake 0"},
		},
		"slow link": {
			func(f *fixture) { f.status.SiteRoundTrips[2][1] = 1200 * time.Millisecond },
			map[string]string{"slow_link": "between west and south is slow or cut: its round trip is 1.2s"},
		},
		"slow site": {
			func(f *fixture) { f.status.SiteRoundTrips[1] = []time.Duration{time.Second, 0, time.Second} },
			map[string]string{"slow_site": "Every link of west"},
		},
		"peer clock": {
			func(f *fixture) { f.status.Peers[3].ClockOffset = -2 * time.Second },
			map[string]string{"clock_offset": "firm-3 is 2s behind"},
		},
		"block time": {
			func(f *fixture) { f.status.BlockTimeMs = time.Now().Add(time.Hour).UnixMilli() },
			map[string]string{"block_time_ahead": "ahead of the validators' clocks"},
		},
		"local clock": {func(f *fixture) {
			for index := range f.status.Peers {
				f.status.Peers[index].ClockOffset = -3 * time.Second
			}
		}, map[string]string{"clock_offset": "firm-0 is 3s ahead of"}},
		"catching up": {func(f *fixture) {
			f.status.NetworkHeight, f.status.Ready, f.status.Signing, f.status.SigningDetail = 900, false, false,
				"rejoining"
		}, map[string]string{"behind": "the network is at 900", "not_signing": "rejoining"}},
		"fork": {
			func(f *fixture) { f.status.Signing, f.status.Fork = false, &fork.Summary{Height: 7} },
			map[string]string{"fork": "both certified at height 7"},
		},
		"damage": {func(f *fixture) { f.resources.Repair = repair.Status{DamagedBlocks: 2, FirstDamagedHeight: 7} },
			map[string]string{"blocks_damaged": "2, the first at height 7"}},
		"damaged file": {func(f *fixture) { f.resources.Repair.DamagedFiles = 1 },
			map[string]string{"blocks_repaired": "Damaged files"}},
		"participant's history gap": {func(f *fixture) {
			f.resources.History.ParticipantGaps = map[string][]blocklog.Gap{"corner": {{First: 1, Last: 9}}}
		}, map[string]string{"history_gap": "participant corner lacks blocks 1 to 9"}},
		"directory of a participant's history": {func(f *fixture) {
			f.resources.History.ParticipantGaps = map[string][]blocklog.Gap{"corner": {{First: 1, Last: 9}}}
		}, map[string]string{"history_gap": "into data/history/participants/corner/ from"}},
		"damaged history": {func(f *fixture) { f.resources.History.DamagedSegments = 2 },
			map[string]string{"history_damaged": "damaged: 2"}},
		"history without a budget": {func(f *fixture) { f.resources.History.Bytes = 1 << 40 }, map[string]string{}},
		"archive gap": {func(f *fixture) { f.resources.Repair.ArchiveGaps = []blocklog.Gap{{First: 7, Last: 9}} },
			map[string]string{"archive_gap": "blocks 7 to 9"}},
		"flood": {
			func(f *fixture) { f.resources.RateLimitedPeers = []string{"firm-3"} },
			map[string]string{"peer_rate_limited": "firm-3"},
		},
		"no BBR": {
			func(f *fixture) { f.resources.CongestionControl.Bulk = "cubic" },
			map[string]string{"bbr_unavailable": "uses cubic"},
		},
		"duplicate peer": {
			func(f *fixture) { f.resources.Duplicates.Peers = []string{"firm-3"} },
			map[string]string{"duplicate_peer": "firm-3"},
		},
		"duplicates that have ended": {
			func(f *fixture) { f.counters = transport.Counters{RefusedAsDuplicate: 1, DuplicateInstances: 1} }, nil,
		},
		"vote of a duplicate that has ended": {
			func(f *fixture) { f.status.HasFoundDuplicate = true },
			map[string]string{"duplicate_self": "has voted as firm-0"},
		},
		"hung block log": {
			func(f *fixture) {
				f.status.IsDiskBehind = true
				f.status.NetworkHeight = 200
			},
			map[string]string{"disk_behind": "Check the data directory's disk"},
		},
		"slow block log that the quorum waits for": {
			func(f *fixture) { f.status.BlockSyncDelay = 4 * time.Second },
			map[string]string{"disk_slow": "takes at least 4s"},
		},
		"duplicate": {
			func(f *fixture) { f.resources.Duplicates.IsRefused = true },
			map[string]string{"duplicate_self": "another one runs as firm-0"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			testCase.change(f)
			findings := f.buildReport(f.status).Findings
			require.Len(t, findings, len(testCase.expected), findings)
			for _, finding := range findings {
				require.Contains(t, testCase.expected, finding.Code)
				require.Contains(t, finding.Text, testCase.expected[finding.Code])
			}
		})
	}
}

func TestStopIsSafeOnlyWhileAQuorumRemains(t *testing.T) {
	f := newFixture(t)
	evaluateStop := func(margin int64) StopVerdict { return f.buildReport(f.status).EvaluateStop(margin) }
	require.Equal(t, Quorum{TotalStake: 9, RequiredStake: 7, VotingStake: 9, SpareStake: 2}, evaluateStop(0).Quorum)
	require.True(t, evaluateStop(1).Safe)
	require.False(t, evaluateStop(2).Safe)
	f.disconnect(1)
	require.True(t, evaluateStop(0).Safe)
	f.status.Absent.Set(2)
	require.False(t, evaluateStop(0).Safe)
	require.EqualValues(t, -1, evaluateStop(0).SpareStakeAfterStop)

	f = newFixture(t)
	f.status.Peers[1].Signing, f.status.Peers[2].Signing = false, false
	require.False(t, evaluateStop(0).Safe)
	f = newFixture(t)
	f.status.Ready = false
	require.False(t, evaluateStop(0).Safe)
	f = newFixture(t)
	f.stall()
	require.False(t, evaluateStop(0).Safe)
}

func TestVerdictIsFinalIfTheMarginIsUnreachable(t *testing.T) {
	f := newFixture(t)
	verdict := f.buildReport(f.status).EvaluateStop(2)
	require.True(t, verdict.IsFinal())
	require.Contains(t, verdict.Reason, "at most 1")
}

// The exit status of diagnose follows the first finding.
func TestForkPrecedesTheWarningOfAnotherIncarnation(t *testing.T) {
	findings := (&Report{HasIncarnationMismatch: true, Fork: &fork.Summary{Height: 7}}).diagnose()
	require.Len(t, findings, 2)
	require.Equal(t, SeverityCritical, findings[0].Severity)
}

func TestHealthEndpointsAndHostCheck(t *testing.T) {
	f := newFixture(t)
	for _, url := range []string{
		"http://127.0.0.1:7402/readyz", "http://localhost/healthz", "http://[::1]:7402/status.json",
	} {
		require.Equal(t, http.StatusOK, f.serveRequest(url).Code, url)
	}
	require.Equal(t, http.StatusForbidden, f.serveRequest("http://rebound.example/status.json").Code)
	f.status = replica.Status{SigningDetail: "rejoining"}
	require.Equal(t, http.StatusServiceUnavailable, f.serveRequest("http://localhost/readyz").Code)
	for _, path := range []string{"healthz", "metrics", "status.json"} {
		require.Equal(t, http.StatusOK, f.serveRequest("http://localhost/"+path).Code, path)
	}
}

func TestMissedBlocksHaveNoLatency(t *testing.T) {
	f := newFixture(t)
	f.commitBlockAt(101, 0, f.startedAt.Add(-time.Hour).UnixMilli())
	f.status.Ready = false
	f.commitBlock(102, 0)
	f.status.Ready = true
	f.commitBlock(103, 0)
	require.Zero(t, f.recentBlocks[0].LatencyMs)
	require.Zero(t, f.recentBlocks[1].LatencyMs)
	require.Positive(t, f.recentBlocks[2].LatencyMs)
	require.Contains(t, f.serveRequest("http://localhost/metrics").Body.String(), "latency_seconds_count 1\n")
}

func TestFetchReturnsTheReportAndTheGovernanceState(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(2 * recentBlockCount) {
		f.commitBlock(height+1, 0)
	}
	server := httptest.NewServer(f)
	address := server.Listener.Addr().String()
	report, err := FetchReport(t.Context(), address)
	require.NoError(t, err)
	require.Len(t, report.RecentBlocks, recentBlockCount)
	require.EqualValues(t, recentBlockCount+1, report.RecentBlocks[0].Height)
	snapshot, err := FetchGovernance(t.Context(), address)
	require.NoError(t, err)
	require.Len(t, snapshot.State.Firms, 9)
	server.Close()
	_, err = FetchReport(t.Context(), address)
	require.ErrorContains(t, err, "no validator answers on the admin address")
}

func TestAlertRulesUseOnlyExportedMetrics(t *testing.T) {
	f := newFixture(t)
	f.resources.RateLimitedPeers, f.status.HasRemoteSigner = []string{"firm-1"}, true
	metrics := f.serveRequest("http://localhost/metrics").Body.String()
	require.Contains(t, metrics, "\nwickerline_spare_stake 2\n")
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(metricPrefix+`\w+`).FindAllString(string(rules), -1) {
		require.Regexp(t, `\n`+name+`[ {]`, metrics)
	}
}

func TestPromtoolAcceptsMetricsAndRules(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip(err)
	}
	for _, arguments := range []string{
		"check metrics", "check config ../../../deploy/prometheus.yml", "test rules testdata/alerts_test.yml",
	} {
		command := exec.CommandContext(t.Context(), promtool, strings.Fields(arguments)...)
		command.Stdin = newFixture(t).serveRequest("http://localhost/metrics").Body
		output, err := command.CombinedOutput()
		require.NoError(t, err, "promtool %s: %s", arguments, output)
	}
}

func TestStatusPageRendersInABrowser(t *testing.T) {
	f := newSizedFixture(t, 120)
	f.disconnect(4)
	f.status.Signing, f.status.SigningDetail = false, "<b>markup</b>"
	f.status.SiteRoundTrips[0][1] = 1234 * time.Millisecond
	f.commitBlock(99, 0)
	f.commitBlock(100, 1)
	output := browsertest.RenderPage(t, f, browsertest.PhoneWidth)
	for _, expected := range []string{
		"<title>firm-0 · Wickerline</title>", ">118 of 120<", `title="firm-4: disconnected`, `<td class="slow">1,234</td>`,
		`<rect class="later-round"`, "does not vote: &lt;b&gt;markup&lt;/b&gt;",
		`class="critical"><strong>This validator does not vote.`, `data-name="firm-0" data-focused="true"`,
		`data-selection="firm-0"`,
	} {
		require.Contains(t, output, expected)
	}
}

func TestAValidatorBelowItsFenceThatHasVotedInAStallCountsAsVoting(t *testing.T) {
	f := newFixture(t)
	f.stall()
	f.status.Peers[1] = replica.PeerStatus{Connected: true, HasFence: true}
	f.status.Peers[2] = f.status.Peers[1]
	f.status.Peers[3].Signing = false // It has lost its signing log since its vote.
	f.status.Prevoters.Set(1)
	f.status.Prevoters.Set(3)
	f.disconnect(4)
	f.status.Prevoters.Set(4)
	for index, expected := range map[int]bool{1: true, 2: false, 3: false, 4: false} {
		require.Equal(t, expected, f.buildReport(f.status).Validators[index].Voting, index)
	}
}

func TestStatusPageShowsNoOldRateInAStallAndTheAgeOfStaleFigures(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(99, 0)
	f.commitBlock(100, 0)
	f.disconnect(1, 2, 3)
	f.stall()
	output := browsertest.RenderPage(t, f, browsertest.DesktopWidth)
	require.Contains(t, output, `class="critical"><strong>The chain is stalled`)
	require.Contains(t, output, `Operations per second</dt><dd class="value">0<`)

	var reportCount atomic.Int64
	output = browsertest.RenderPageWithText(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != reportPath || reportCount.Add(1) == 1 {
			f.ServeHTTP(w, request)
		}
	}), browsertest.DesktopWidth, "The figures below")
	require.Contains(t, output, "the state of the chain is unknown")
	require.Regexp(t, `The figures below are [\d.]+ s old`, output)
}

func BenchmarkRequest(b *testing.B) {
	f := newSizedFixture(b, 120)
	for height := range uint64(recentBlockCount) {
		f.commitBlock(height+1, 0)
	}
	for _, path := range []string{"metrics", "status.json"} {
		b.Run(path, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.Equal(b, http.StatusOK, f.serveRequest("http://localhost/"+path).Code)
			}
		})
	}
}
