package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const reportVersion = 1

// Report is the content of report.json. docs/internals/benchmark.md defines the main fields.
type Report struct {
	Version    int               `json:"version"`
	Violations []audit.Violation `json:"violations"`
	Warnings   []string          `json:"warnings"`

	Latency            Latency        `json:"latency_ms"`
	CommittedPerSecond float64        `json:"committed_per_second"`
	OfferedPerSecond   float64        `json:"offered_per_second"`
	MaxCommitGapMs     int64          `json:"max_commit_gap_ms"`
	StartUnixMs        int64          `json:"start_unix_ms"`
	DurationMs         int64          `json:"duration_ms"`
	RowCount           int            `json:"rows"`
	Outcomes           map[string]int `json:"outcomes"`
	WorstFirm          string         `json:"worst_firm"`
	WorstFirmP99       Milliseconds   `json:"worst_firm_p99_ms"`
	// Covered holds the rows that the latency targets cover (workload.Coverage), and Uncovered the others.
	Covered   *RowGroupReport `json:"covered"`
	Uncovered *RowGroupReport `json:"uncovered"`
	// OtherSites covers the firms outside the sites whose links were all degraded, if there are any.
	OtherSites    *GroupReport       `json:"other_sites,omitempty"`
	LatencyBySite map[string]Latency `json:"latency_by_site_ms"`
	// DegradedSites covers the firms that OtherSites leaves out.
	DegradedSites *FirmGroupReport   `json:"degraded_sites,omitempty"`
	FaultPeriod   *FaultPeriodReport `json:"fault_period,omitempty"`
	Backlog       *BacklogReport     `json:"backlog,omitempty"`
	CallerRetries int64              `json:"caller_retries"`

	Heights             int     `json:"heights"`
	OperationsPerHeight float64 `json:"operations_per_height"`
	BatchBytesPerHeight float64 `json:"batch_bytes_per_height"`
	RoundsPerHeight     float64 `json:"rounds_per_height"`
	MultiRoundHeights   int     `json:"multi_round_heights"`
	SplitRounds         uint64  `json:"split_rounds"`
	NilPrevotes         uint64  `json:"nil_prevotes"`
	VotesAudited        int     `json:"votes_audited"`

	MessagesPerHeight     float64            `json:"validator_messages_per_height"`
	VoteMessagesPerHeight float64            `json:"vote_and_proposal_messages_per_height"`
	CopiesPerSite         float64            `json:"transfer_copies_per_site"`
	CrossSiteBytes        uint64             `json:"cross_site_bytes"`
	Links                 []wan.LinkCounters `json:"links,omitempty"`
	Emulator              *wan.Accuracy      `json:"emulator,omitempty"`
	PeerTraffic           *PeerTrafficReport `json:"peer_traffic"`

	CPUCores           Spread `json:"validator_cpu_cores"`
	PeakRSSBytes       Spread `json:"validator_peak_rss_bytes"`
	SentBytesPerSecond Spread `json:"validator_sent_bytes_per_second"`

	Recoveries []Recovery        `json:"recoveries"`
	Generators []GeneratorReport `json:"load_generators"`
	Gateways   []GatewayReport   `json:"gateways,omitempty"`
	Plan       *Plan             `json:"plan"`
	Settings   map[string]string `json:"settings"`
	Faults     []workload.Fault  `json:"faults"`
	Validators []ValidatorReport `json:"validators"`
	Timeline   []TimelinePoint   `json:"timeline"`
}

// GroupReport is the latency of a subset of the firms.
type GroupReport struct {
	ExcludedSites []string     `json:"excluded_sites"`
	Latency       Latency      `json:"latency_ms"`
	WorstFirm     string       `json:"worst_firm"`
	WorstFirmP99  Milliseconds `json:"worst_firm_p99_ms"`
}

// RowGroupReport is the latency of a subset of the rows.
type RowGroupReport struct {
	RowCount     int       `json:"rows"`
	PendingCount int       `json:"pending"`
	Latency      Latency   `json:"latency_ms"`
	SlowestRow   RowReport `json:"slowest_row"`
}

// RowReport identifies one row of transfers.csv.
type RowReport struct {
	Row      int          `json:"row"`
	Firm     string       `json:"firm"`
	OffsetMs int64        `json:"offset_ms"`
	Latency  Milliseconds `json:"latency_ms"`
}

func (g *RowGroupReport) String() string {
	return fmt.Sprintf("%d rows, %d pending: p50 %s ms, p99 %s ms, max %s ms (row %d of %s at %.1f s)",
		g.RowCount, g.PendingCount, g.Latency.P50, g.Latency.P99, g.Latency.Max,
		g.SlowestRow.Row, g.SlowestRow.Firm, float64(g.SlowestRow.OffsetMs)/1000)
}

// ValidatorReport describes one firm: its validator and its client.
type ValidatorReport struct {
	Name               string            `json:"name"`
	Site               string            `json:"site"`
	RowCount           int               `json:"rows"`
	Latency            Latency           `json:"latency_ms"`
	Height             uint64            `json:"height"`
	CPUCores           float64           `json:"cpu_cores"`
	PeakRSSBytes       uint64            `json:"peak_rss_bytes"`
	PeakMempoolBytes   uint64            `json:"peak_mempool_bytes"`
	SentBytesPerSecond float64           `json:"sent_bytes_per_second"`
	Schedulings        []Scheduling      `json:"scheduling"`
	Counters           map[string]uint64 `json:"counters"`
}

// GeneratorReport describes one load generator process.
type GeneratorReport struct {
	Name         string       `json:"name"`
	CPUCores     float64      `json:"cpu_cores"`
	PeakRSSBytes uint64       `json:"peak_rss_bytes"`
	Schedulings  []Scheduling `json:"scheduling"`
	// MachineCores has the machine's cores in each state of /proc/stat during the load; steal is what its hypervisor withheld.
	MachineCores MachineCores `json:"machine_cores"`
	// MaxScheduleLagMs is the longest delay between a row's scheduled time and its submission.
	MaxScheduleLagMs  int64 `json:"max_schedule_lag_ms"`
	StatusQueries     int64 `json:"status_queries"`
	UnansweredQueries int64 `json:"unanswered_status_queries"`
	// CallerRetries counts the calls that reached Plan.CallerTimeout.
	CallerRetries int64 `json:"caller_retries"`
}

// Recovery holds the times from a start, resume or heal action until the network had recovered.
type Recovery struct {
	OffsetMs   int64           `json:"offset_ms"`
	Action     workload.Action `json:"action"`
	Target     string          `json:"target"`
	FirstVote  *Milliseconds   `json:"first_vote_ms,omitempty"`
	NextCommit Milliseconds    `json:"next_commit_ms"`
	Level      Milliseconds    `json:"level_ms"`
}

// TimelinePoint describes one interval of the run. Latency covers the rows scheduled in it.
type TimelinePoint struct {
	OffsetMs           int64   `json:"offset_ms"`
	OfferedPerSecond   float64 `json:"offered_per_second"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	Latency            Latency `json:"latency_ms"`
	CoveredLatency     Latency `json:"covered_latency_ms"`
}

// Spread summarizes one value over the validators.
type Spread struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func computeSpread(values []float64) (spread Spread) {
	for _, value := range values {
		spread.Mean, spread.Max = spread.Mean+value/float64(len(values)), max(spread.Max, value)
	}
	return spread
}

// Milliseconds is a duration that may be infinite, which JSON shows as null.
type Milliseconds float64

var infiniteMilliseconds = Milliseconds(math.Inf(1))

func (m Milliseconds) String() string {
	if m == infiniteMilliseconds {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m == infiniteMilliseconds {
		return []byte("null"), nil
	}
	return []byte(m.String()), nil
}

// Latency holds nearest-rank percentiles.
type Latency struct {
	P50  Milliseconds `json:"p50"`
	P99  Milliseconds `json:"p99"`
	P999 Milliseconds `json:"p999"`
	Max  Milliseconds `json:"max"`
}

// pendingTicks is the latency of a row without a receipt.
const pendingTicks = math.MaxUint32

func convertTicks(ticks uint32) Milliseconds {
	if ticks == pendingTicks {
		return infiniteMilliseconds
	}
	return Milliseconds(ticks) / Milliseconds(ticksPerMs)
}

// computeLatency sorts latencyTicks and returns its percentiles.
func computeLatency(latencyTicks []uint32) Latency {
	if len(latencyTicks) == 0 {
		return Latency{}
	}
	slices.Sort(latencyTicks)
	getPercentile := func(perMille int) Milliseconds {
		return convertTicks(workload.GetPercentile(latencyTicks, perMille))
	}
	return Latency{getPercentile(500), getPercentile(990), getPercentile(999), getPercentile(1000)}
}

// CountPendingRows returns the number of rows that ended without a receipt.
func (r *Report) CountPendingRows() int { return r.Outcomes[outcomePending] }

// summaryRow is one line of the summary that standard output and report.html share.
type summaryRow struct{ Label, Value string }

func (r *Report) listSummaryRows() (rows []summaryRow) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, summaryRow{label, fmt.Sprintf(format, arguments...)})
	}
	addRow("rows", "%d in %.0f s: %d settled, %d rejected, %d cancelled, %d conflict, %d pending",
		r.RowCount, float64(r.DurationMs)/1000,
		r.Outcomes["settled"], r.Outcomes["rejected"], r.Outcomes["cancelled"], r.Outcomes["conflict"],
		r.Outcomes[outcomePending])
	addRow("latency", "p99.9 %s ms, max %s ms; worst firm %s with p99 %s ms",
		r.Latency.P999, r.Latency.Max, r.WorstFirm, r.WorstFirmP99)
	if r.Covered != nil && len(r.Faults) > 0 {
		addRow("covered", "%s", r.Covered)
	}
	if r.Uncovered != nil {
		addRow("uncovered", "%s", r.Uncovered)
	}
	if group := r.OtherSites; group != nil {
		addRow("other sites", "without %v: p50 %s ms, p99 %s ms; worst firm's p99 %s ms",
			group.ExcludedSites, group.Latency.P50, group.Latency.P99, group.WorstFirmP99)
	}
	if group := r.DegradedSites; group != nil {
		addRow("those sites", "p50 %s ms, p99 %s ms", group.Latency.P50, group.Latency.P99)
	}
	rows = append(rows, r.listStressRows()...)
	addRow("heights", "%d, with a mean of %.0f operations and %.0f KB; longest commit gap %d ms",
		r.Heights, r.OperationsPerHeight, r.BatchBytesPerHeight/1e3, r.MaxCommitGapMs)
	addRow("rounds", "%.3f per height; %d heights took several; %d rounds split; %d nil prevotes",
		r.RoundsPerHeight, r.MultiRoundHeights, r.SplitRounds, r.NilPrevotes)
	addRow("messages", "%.0f per height, %.0f with votes or proposals", r.MessagesPerHeight, r.VoteMessagesPerHeight)
	addRow("traffic",
		"%.2f MB/s per validator (max %.2f); %.1f MB across site links; %.2f copies of transfers per site",
		r.SentBytesPerSecond.Mean/1e6, r.SentBytesPerSecond.Max/1e6, float64(r.CrossSiteBytes)/1e6, r.CopiesPerSite)
	rows = append(rows, r.listPeerTrafficRows()...)
	if r.PeakRSSBytes.Max > 0 {
		addRow("validators", "%.2f cores each (max %.2f); peak RSS %.0f MB (max %.0f)",
			r.CPUCores.Mean, r.CPUCores.Max, r.PeakRSSBytes.Mean/1e6, r.PeakRSSBytes.Max/1e6)
	}
	var busiest GeneratorReport
	for _, generator := range r.Generators {
		busiest.CPUCores, busiest.PeakRSSBytes = max(busiest.CPUCores, generator.CPUCores),
			max(busiest.PeakRSSBytes, generator.PeakRSSBytes)
		busiest.MaxScheduleLagMs = max(busiest.MaxScheduleLagMs, generator.MaxScheduleLagMs)
	}
	rows = append(rows, r.listGatewayRows()...)
	addRow("generator", "%.2f cores, peak RSS %.0f MB, at most %d ms behind schedule",
		busiest.CPUCores, float64(busiest.PeakRSSBytes)/1e6, busiest.MaxScheduleLagMs)
	rows = append(rows, r.describeSteal())
	if len(r.Recoveries) > 0 {
		var firstVote, nextCommit, level Milliseconds
		for _, recovery := range r.Recoveries {
			if nextCommit, level = max(nextCommit, recovery.NextCommit),
				max(level, recovery.Level); recovery.FirstVote != nil {
				firstVote = max(firstVote, *recovery.FirstVote)
			}
		}
		addRow("recovery", "slowest of %d: next commit %s ms, level %s ms", len(r.Recoveries), nextCommit, level)
		if firstVote > 0 {
			rows[len(rows)-1].Value += fmt.Sprintf(", first vote %s ms", firstVote)
		}
	}
	addRow("audit", "%d violations; %d sent votes checked", len(r.Violations), r.VotesAudited)
	return rows
}

// WriteSummary prints the main figures. The last line holds p50 and p99.
func (r *Report) WriteSummary(output io.Writer) {
	for _, row := range r.listSummaryRows() {
		fmt.Fprintf(output, "%-12s %s\n", row.Label, row.Value)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(output, "%-12s %s\n", "warning", warning)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "%-12s %s: %s\n", "VIOLATION", violation.Kind, violation.Detail)
	}
	fmt.Fprintf(output, "%.0f committed/s, p50 %s ms, p99 %s ms\n", r.CommittedPerSecond, r.Latency.P50, r.Latency.P99)
}
