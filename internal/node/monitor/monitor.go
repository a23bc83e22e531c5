// Package monitor serves a validator's admin listener: health checks, Prometheus metrics, profiles,
// the status report with its diagnosis, and the status page. It changes nothing in the validator.
package monitor

import (
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	// livenessTimeout is how long GetStatus may take before the process counts as hung.
	livenessTimeout  = 10 * time.Second
	recentBlockCount = 150

	livenessPath   = "/healthz"
	readinessPath  = "/readyz"
	metricsPath    = "/metrics"
	reportPath     = "/status.json"
	governancePath = "/governance"
	// storedGovernancePath serves governancePath also while the node is not ready.
	storedGovernancePath = "/governance/stored"
)

//go:embed page
var pageFiles embed.FS

// Sources are the parts of a validator that a Monitor reads, from any goroutine.
type Sources struct {
	ChainID              chain.Hash
	DataDirectory        string
	GetTime              func() time.Time
	GetStatus            func() replica.Status
	GetTransportCounters func() transport.Counters
	GetPeerVersion       func(name string) transport.Version
	ListQuotaStatuses    func() []quota.Status
	GetResourceState     func() ResourceState
	// HasOutdatedPeer, if not nil, is transport.Mesh.HasOutdatedPeer.
	HasOutdatedPeer func() bool
	// HasIncarnationMismatch, if not nil, is transport.Mesh.HasIncarnationMismatch.
	HasIncarnationMismatch func() bool
	// ListConsensusKeys, if not nil, is transport.ListConsensusKeys.
	ListConsensusKeys func(name string) []chain.PublicKey
	// GetBlockLogBytes must not block.
	GetBlockLogBytes func() int64
	// GetGovernance returns the committed state and its height.
	GetGovernance func() (*governance.State, uint64)
	// HasAccounts reports whether member has a committed account, open or closed.
	HasAccounts func(member string) bool
	// ListAccounts returns up to limit committed accounts whose names start with prefix and sort after after.
	ListAccounts func(prefix, after string, limit int) ([]ledger.Account, uint64)
	// ReserveStop is replica.Replica.ReserveStop.
	ReserveStop func(isActive bool)
	// RehearseStop is rehearsal.Rehearsal.Start.
	RehearseStop func()
	// ExportSnapshot writes a snapshot file of the committed state. If it is nil, no path shows balances.
	ExportSnapshot func(io.Writer) error
}

// Monitor is the admin listener's http.Handler.
type Monitor struct {
	sources       Sources
	mux           *http.ServeMux
	histograms    blockHistograms
	isExporting   atomic.Bool
	remoteScrapes *rate.Limiter
	stopOwners    stopOwners

	mutex        sync.Mutex
	recentBlocks []BlockReport // Oldest first.
	startedAt    time.Time
	lastCommitAt time.Time // startedAt until the first commit.
	// hasCommitted means that a block that was proposed after startedAt has committed. An older one shows no progress.
	hasCommitted bool
	growth       growthMeter
}

// New returns a Monitor of sources.
func New(sources Sources) *Monitor {
	m := &Monitor{sources: sources, mux: http.NewServeMux(), histograms: newBlockHistograms()}
	m.startedAt = sources.GetTime()
	m.lastCommitAt = m.startedAt
	m.stopOwners.renewedAt = map[uint64]time.Time{}
	m.remoteScrapes = rate.NewLimiter(remoteScrapesPerSecond, remoteScrapesPerSecond)
	page, _ := fs.Sub(pageFiles, "page")
	m.mux.Handle("GET /", http.FileServerFS(page))
	m.mux.Handle("GET "+livenessPath, http.TimeoutHandler(http.HandlerFunc(m.serveLiveness), livenessTimeout,
		"the consensus thread does not answer\n"))
	m.mux.HandleFunc("GET "+readinessPath, m.serveReadiness)
	m.mux.HandleFunc("GET "+reportPath, m.serveReport)
	m.mux.HandleFunc("GET "+governancePath, m.requireReadiness(m.serveGovernance))
	m.mux.HandleFunc("GET "+storedGovernancePath, m.serveGovernance)
	m.mux.HandleFunc("PUT "+stopReservationPath, requireTrustedCaller(m.serveStopReservation))
	m.mux.HandleFunc("DELETE "+stopReservationPath, requireTrustedCaller(m.serveStopReservation))
	m.mux.HandleFunc("PUT "+stopRehearsalPath,
		requireTrustedCaller(func(http.ResponseWriter, *http.Request) { m.sources.RehearseStop() }))
	if sources.ExportSnapshot != nil {
		token := writeExportToken(sources.DataDirectory)
		m.mux.Handle("GET "+snapshotPath, token.guardHandler(m.serveSnapshot))
		m.mux.Handle("GET "+fundedAccountsPath, token.guardHandler(m.requireReadiness(m.serveFundedAccounts)))
	}
	m.mux.Handle("GET "+metricsPath,
		promhttp.HandlerFor(m.newRegistry(), promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4}))
	m.mux.HandleFunc("GET /debug/pprof/", requireTrustedCaller(pprof.Index))
	m.mux.HandleFunc("GET /debug/pprof/profile", requireTrustedCaller(pprof.Profile))
	m.mux.HandleFunc("GET /debug/pprof/trace", requireTrustedCaller(pprof.Trace))
	return m
}

// ObserveCommit records a committed block, and the status after it. It does not block.
func (m *Monitor) ObserveCommit(block *chain.CommittedBlock, status *replica.Status) {
	now := m.sources.GetTime()
	var latency time.Duration
	// The age of a block that the validator has missed is its own downtime.
	if status.Ready && !status.HasJustResumed && block.Header.TimeMs >= m.startedAt.UnixMilli() {
		latency = now.Sub(time.UnixMilli(block.Header.TimeMs))
		m.histograms.latency.Observe(latency.Seconds())
	}
	m.histograms.operations.Observe(float64(block.Header.OperationCount))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasCommitted {
		m.histograms.interval.Observe(now.Sub(m.lastCommitAt).Seconds())
	}
	m.lastCommitAt = now
	m.hasCommitted = m.hasCommitted || block.Header.TimeMs >= m.startedAt.UnixMilli()
	m.growth.addSample(now, m.sources.GetBlockLogBytes)
	m.recentBlocks = recent.Append(m.recentBlocks, BlockReport{
		Height: block.Header.Height, Round: block.Certificate.Round, TimeMs: block.Header.TimeMs,
		OperationCount: block.Header.OperationCount, LatencyMs: latency.Milliseconds(),
	}, recentBlockCount)
}

func (m *Monitor) serveLiveness(w http.ResponseWriter, _ *http.Request) {
	_, _ = fmt.Fprintf(w, "alive at height %d\n", m.sources.GetStatus().Height)
}

func (m *Monitor) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	status := m.sources.GetStatus()
	if !status.Ready {
		detail := status.SigningDetail
		if status.IsCutOff {
			detail = cutOffText
		}
		text := fmt.Sprintf("not ready at height %d of %d. %s", status.Height, status.NetworkHeight, detail)
		http.Error(w, text, http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintf(w, "ready at height %d\n", status.Height)
}

// requireReadiness guards a handler that presents the ledger as current.
func (m *Monitor) requireReadiness(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if status := m.sources.GetStatus(); !status.Ready {
			http.Error(w, fmt.Sprintf("this node is not ready, so its state of height %d may be outdated; "+
				`see "wickerline diagnose", or ask another firm`, status.Height), http.StatusServiceUnavailable)
			return
		}
		serve(w, request)
	}
}

func (m *Monitor) serveReport(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(m.buildReport(m.sources.GetStatus()))
}

func (m *Monitor) serveGovernance(w http.ResponseWriter, _ *http.Request) {
	state, height := m.sources.GetGovernance()
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(codec.Encode(GovernanceSnapshot{m.sources.ChainID, height, state}))
}
