package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/monitor"
	peertransport "github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

func newMonitor(p *process) *monitor.Monitor {
	return monitor.New(monitor.Sources{
		GetTime: p.GetWallTime,
		GetStatus: func() replica.Status {
			status := p.replica.GetStatus()
			status.ApplyExpiry(p.GetMonotonic())
			return status
		},
		GetGovernance:        p.replica.GetLedger().GetGovernance,
		ListQuotaStatuses:    p.replica.GetLedger().ListQuotaStatuses,
		GetBlockLogBytes:     func() int64 { return 0 },
		GetResourceState:     func() monitor.ResourceState { return monitor.ResourceState{} },
		GetTransportCounters: func() peertransport.Counters { return peertransport.Counters{} },
		GetPeerVersion:       func(string) peertransport.Version { return peertransport.GetLocalVersion() },
	})
}

// statusPoller reads the report of each process, as its status page does.
type statusPoller struct {
	scenario
	monitors map[*process]*monitor.Monitor
}

func startStatusPoller(t *testing.T, config config) statusPoller {
	s := statusPoller{newScenario(t, config), map[*process]*monitor.Monitor{}}
	s.onCommit = func(p *process, block *chain.CommittedBlock) {
		if p.replica != nil { // A replay at the start precedes the monitor.
			s.getMonitor(p).ObserveCommit(block, new(p.replica.GetStatus()))
		}
	}
	s.startAll()
	s.clients.startLoad(100 * time.Millisecond)
	s.runFor(10 * time.Second)
	return s
}

func (s statusPoller) getMonitor(p *process) *monitor.Monitor {
	if s.monitors[p] == nil {
		s.monitors[p] = newMonitor(p)
	}
	return s.monitors[p]
}

func (s statusPoller) fetchReport(p *process) (report monitor.Report) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/status.json", nil)
	request.RemoteAddr = "127.0.0.1:1"
	s.getMonitor(p).ServeHTTP(recorder, request)
	require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &report))
	return report
}

// checkReports fails if a report names a machine outside failed, or shows a stall or seconds of latency while blocks
// commit.
func (s statusPoller) checkReports(failed []*machine, isChainRunning bool) {
	for _, m := range s.machines {
		if m.process == nil || m.process.isPaused {
			continue
		}
		report := s.fetchReport(m.process)
		text := fmt.Sprint(report.Verdict.Text, report.Findings)
		if len(failed) < len(s.machines)/3 { // Otherwise the margin names the validators that must not stop.
			text += report.Verdict.Margin
		}
		require.NotContains(s.t, report.Verdict.Margin, "lack a working connection", "%s at %v", m.name, s.now)
		for _, other := range s.machines {
			if !slices.Contains(failed, other) {
				require.NotContains(s.t, text, other.name, "%s at %v", m.name, s.now)
			}
		}
		if isChainRunning {
			for _, block := range report.RecentBlocks {
				require.Less(s.t, block.LatencyMs, int64(3000), "%s at %v, height %d", m.name, s.now, block.Height)
			}
			require.NotContains(s.t, []string{monitor.StateStalled, monitor.StateIsolated}, report.Verdict.State,
				"%s at %v: %s", m.name, s.now, text)
		}
	}
}

func TestNoReportBlamesARunningValidatorInARecovery(t *testing.T) {
	for name, fail := range map[string]func(*machine) (recover func()){
		"paused": pauseProcess,
		"killed": func(m *machine) func() {
			m.kill()
			return m.start
		},
	} {
		for _, failedCount := range []int{1, 3} {
			for seed := range uint64(4) {
				t.Run(fmt.Sprintf("%d %s, seed %d", failedCount, name, seed), func(t *testing.T) {
					t.Parallel()
					s := startStatusPoller(t, newConfig(seed+1, 7, 3+int(seed)))
					failed, isChainRunning := s.machines[len(s.machines)-failedCount:], failedCount == 1
					pollReports := func(duration time.Duration) {
						for end := s.now + duration; s.now < end; s.runFor(100 * time.Millisecond) {
							s.checkReports(failed, isChainRunning)
						}
					}
					var recoveries []func()
					for _, m := range failed {
						recoveries = append(recoveries, fail(m))
					}
					pollReports(9 * time.Second)
					for index, recoverMachine := range recoveries {
						if p := failed[index].process; p != nil { // A request of the pause is served before the first turn.
							require.Equal(t, monitor.StateCatchingUp, s.fetchReport(p).Verdict.State)
						}
						recoverMachine()
					}
					pollReports(15 * time.Second)
					for _, m := range s.machines {
						require.Contains(t, s.fetchReport(m.process).Verdict.Text, "7 of 7 validators vote")
					}
				})
			}
		}
	}
}
