package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// FaultPeriodReport describes the rows that are scheduled during a scenario's fault or overload.
type FaultPeriodReport struct {
	StartMs          int64   `json:"start_ms"`
	EndMs            int64   `json:"end_ms"`
	OfferedPerSecond float64 `json:"offered_per_second"`
	// CommittedPerSecond counts the receipts that arrive in the period, whenever their rows were scheduled.
	CommittedPerSecond float64            `json:"committed_per_second"`
	Latency            Latency            `json:"latency_ms"`
	LatencyBySite      map[string]Latency `json:"latency_by_site_ms"`
	// WithinEqualShare covers the firms that offered at most CommittedPerSecond divided by the number of firms.
	WithinEqualShare *FirmGroupReport `json:"within_equal_share"`
}

// FirmGroupReport is the latency of the listed firms.
type FirmGroupReport struct {
	Firms        []string     `json:"firms"`
	Latency      Latency      `json:"latency_ms"`
	WorstFirm    string       `json:"worst_firm"`
	WorstFirmP99 Milliseconds `json:"worst_firm_p99_ms"`
}

// BacklogReport describes the timeline's intervals in which the load exceeded what the network committed: at their end,
// fewer rows had a receipt than had been scheduled at their start.
type BacklogReport struct {
	DurationMs             int64   `json:"duration_ms"`
	EndMs                  int64   `json:"end_ms"`
	MeanCommittedPerSecond float64 `json:"mean_committed_per_second"`
	MinCommittedPerSecond  float64 `json:"min_committed_per_second"`
}

// faultPeriodRows collects the rows and the receipts of a period.
type faultPeriodRows struct {
	workload.Period
	latencyByFirm map[string][]uint32
	receiptCount  int
}

func (p *faultPeriodRows) addRow(transfer *workload.Transfer, receiptTick, latencyTicks uint32) {
	if firm := transfer.GetFirm(); p.Contains(transfer.OffsetMs) {
		p.latencyByFirm[firm] = append(p.latencyByFirm[firm], latencyTicks)
	}
	if receiptTick != 0 && p.Contains(int64(receiptTick)/ticksPerMs) {
		p.receiptCount++
	}
}

// buildReport returns nil if no row is scheduled in the period.
func (p *faultPeriodRows) buildReport(firms []ValidatorReport) *FaultPeriodReport {
	var all []uint32
	var smallFirms []string
	latencyBySite := make(map[string][]uint32)
	for _, firm := range firms {
		latencies := p.latencyByFirm[firm.Name]
		all = append(all, latencies...)
		latencyBySite[firm.Site] = append(latencyBySite[firm.Site], latencies...)
		if len(latencies) > 0 && len(latencies)*len(firms) <= p.receiptCount {
			smallFirms = append(smallFirms, firm.Name)
		}
	}
	if len(all) == 0 {
		return nil
	}
	seconds := float64(p.EndMs-p.StartMs) / 1000
	report := &FaultPeriodReport{
		StartMs: p.StartMs, EndMs: p.EndMs, OfferedPerSecond: float64(len(all)) / seconds,
		CommittedPerSecond: float64(p.receiptCount) / seconds, Latency: computeLatency(all),
		LatencyBySite: make(map[string]Latency), WithinEqualShare: summarizeFirms(smallFirms, p.latencyByFirm),
	}
	for site, latencies := range latencyBySite {
		report.LatencyBySite[site] = computeLatency(latencies)
	}
	return report
}

// summarizeFirms returns nil if firms is empty.
func summarizeFirms(firms []string, latencyByFirm map[string][]uint32) *FirmGroupReport {
	if len(firms) == 0 {
		return nil
	}
	report := &FirmGroupReport{Firms: firms}
	var all []uint32
	for _, firm := range firms {
		all = append(all, latencyByFirm[firm]...)
		if p99 := computeLatency(latencyByFirm[firm]).P99; p99 > report.WorstFirmP99 || report.WorstFirm == "" {
			report.WorstFirm = firm
			report.WorstFirmP99 = p99
		}
	}
	report.Latency = computeLatency(all)
	return report
}

// summarizeBacklog returns nil if no complete interval of timeline has a backlog. The last interval is incomplete.
func summarizeBacklog(timeline []TimelinePoint, intervalMs int64) *BacklogReport {
	var report BacklogReport
	var rates []float64
	var scheduledSum, committedSum float64
	for _, point := range timeline[:len(timeline)-1] {
		committedSum += point.CommittedPerSecond
		if committedSum < scheduledSum {
			rates = append(rates, point.CommittedPerSecond)
			report.EndMs = point.OffsetMs + intervalMs
		}
		scheduledSum += point.OfferedPerSecond
	}
	if len(rates) == 0 {
		return nil
	}
	report.DurationMs = int64(len(rates)) * intervalMs
	report.MeanCommittedPerSecond = computeSpread(rates).Mean
	report.MinCommittedPerSecond = slices.Min(rates)
	return &report
}

// listStressRows returns the summary's lines about overload and the fault period.
func (r *Report) listStressRows() (rows []summaryRow) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, summaryRow{label, fmt.Sprintf(format, arguments...)})
	}
	if period := r.FaultPeriod; period != nil {
		slowestSite := slices.MaxFunc(slices.Sorted(maps.Keys(period.LatencyBySite)), func(a, b string) int {
			return cmp.Compare(period.LatencyBySite[a].P99, period.LatencyBySite[b].P99)
		})
		addRow("fault period", "%d to %d s: %.0f offered/s, %.0f committed/s, p50 %s ms, p99 %s ms; site %s has p99 %s ms",
			period.StartMs/1000, period.EndMs/1000, period.OfferedPerSecond, period.CommittedPerSecond,
			period.Latency.P50, period.Latency.P99, slowestSite, period.LatencyBySite[slowestSite].P99)
		if group := period.WithinEqualShare; group != nil {
			addRow("equal share", "%d firms within it in that period: p99 %s ms; worst firm %s with p99 %s ms",
				len(group.Firms), group.Latency.P99, group.WorstFirm, group.WorstFirmP99)
		}
	}
	if backlog := r.Backlog; backlog != nil {
		addRow("backlog", "for %d s, until %d s: a mean of %.0f committed/s, and at least %.0f", backlog.DurationMs/1000,
			backlog.EndMs/1000, backlog.MeanCommittedPerSecond, backlog.MinCommittedPerSecond)
	}
	if r.Plan.CallerTimeout > 0 {
		addRow("timeouts", "%d calls timed out after %s and were submitted again", r.CallerRetries, r.Plan.CallerTimeout)
	}
	return rows
}
