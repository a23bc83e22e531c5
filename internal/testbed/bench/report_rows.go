package bench

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	outcomePending    = "pending"
	maxTimelinePoints = 600
)

var resultColumns = []string{"row", "outcome", "reason", "height", "index", "latency_ms"}

// rowTable holds the results of all rows, joined with the workload's schedule.
type rowTable struct {
	records         []audit.Record
	outcomes        map[string]int
	latencyByFirm   map[string][]uint32
	lastReceiptTick uint32

	coverage           *workload.Coverage
	covered, uncovered rowGroup
	faultPeriod        faultPeriodRows

	intervalMs         int64
	latencyByInterval  map[int64][]uint32
	coveredByInterval  map[int64][]uint32
	receiptsByInterval map[int64]int
}

// rowGroup collects a subset of the rows.
type rowGroup struct {
	latencyTicks []uint32
	report       RowGroupReport
}

func (g *rowGroup) addRow(transfer *workload.Transfer, latencyTicks uint32) {
	g.latencyTicks = append(g.latencyTicks, latencyTicks)
	if latencyTicks == pendingTicks {
		g.report.PendingCount++
	}
	if latency := convertTicks(latencyTicks); latency > g.report.SlowestRow.Latency {
		g.report.SlowestRow = RowReport{transfer.Row, transfer.GetFirm(), transfer.OffsetMs, latency}
	}
}

// buildReport returns nil for an empty group.
func (g *rowGroup) buildReport() *RowGroupReport {
	if len(g.latencyTicks) == 0 {
		return nil
	}
	report := g.report
	report.RowCount, report.Latency = len(g.latencyTicks), computeLatency(g.latencyTicks)
	return &report
}

// writeResults writes results.csv and returns its rows. A firm that rowsByFirm lacks has only pending rows.
func writeResults(
	path string, w *workload.Workload, rowsByFirm map[string]rowResults, coverage *workload.Coverage,
) (*rowTable, error) {
	t := &rowTable{
		coverage: coverage, coveredByInterval: make(map[int64][]uint32),
		records: make([]audit.Record, 0, w.RowCount), outcomes: make(map[string]int),
		latencyByFirm: make(map[string][]uint32),
		intervalMs:    1000 * (1 + w.DurationMs/1000/maxTimelinePoints), latencyByInterval: make(map[int64][]uint32),
		receiptsByInterval: make(map[int64]int),
		faultPeriod:        faultPeriodRows{Period: w.FaultPeriod, latencyByFirm: make(map[string][]uint32)},
	}
	return t, workload.WriteTable(path, resultColumns, func(table *csv.Writer) error {
		return w.VisitTransfers(func(transfer *workload.Transfer) error {
			var result rowResult
			firm := transfer.GetFirm()
			if rows, index := rowsByFirm[firm], len(t.latencyByFirm[firm]); index < len(rows) {
				result = rows[index]
			}
			return table.Write(t.addRow(transfer, result))
		})
	})
}

// addRow returns the fields of the row in results.csv.
func (t *rowTable) addRow(transfer *workload.Transfer, result rowResult) []string {
	fields, latency := []string{strconv.Itoa(transfer.Row), outcomePending, "", "", "", ""}, uint32(pendingTicks)
	if result.ReceiptTick != 0 {
		latency = result.ReceiptTick - uint32(transfer.OffsetMs*ticksPerMs)
		t.lastReceiptTick = max(t.lastReceiptTick, result.ReceiptTick)
		t.receiptsByInterval[int64(result.ReceiptTick)/ticksPerMs/t.intervalMs]++
		fields[1], fields[2], fields[5] = result.Outcome.String(), result.Reason.String(),
			convertTicks(latency).String()
		fields[3], fields[4] = strconv.FormatUint(uint64(result.Height), 10),
			strconv.FormatUint(uint64(result.Index), 10)
	}
	firm, interval := transfer.GetFirm(), transfer.OffsetMs/t.intervalMs
	t.records = append(t.records, result.Record)
	t.outcomes[fields[1]]++
	t.faultPeriod.addRow(transfer, result.ReceiptTick, latency)
	t.latencyByFirm[firm] = append(t.latencyByFirm[firm], latency)
	t.latencyByInterval[interval] = append(t.latencyByInterval[interval], latency)
	if t.coverage.IsCovered(firm, transfer.OffsetMs) {
		t.covered.addRow(transfer, latency)
		t.coveredByInterval[interval] = append(t.coveredByInterval[interval], latency)
	} else {
		t.uncovered.addRow(transfer, latency)
	}
	return fields
}

// addRows sets the fields that derive from the rows. Validators already lists every firm.
func (r *Report) addRows(t *rowTable) {
	r.RowCount, r.Outcomes = len(t.records), t.outcomes
	r.Covered, r.Uncovered = t.covered.buildReport(), t.uncovered.buildReport()
	if pendingCount := t.outcomes[outcomePending]; pendingCount > 0 {
		r.Warnings = append(
			r.Warnings, fmt.Sprintf("%d of %d rows ended pending, without a receipt; they count as infinitely slow",
				pendingCount, r.RowCount),
		)
	}
	elapsedMs := max(1, r.DurationMs, int64(t.lastReceiptTick)/ticksPerMs)
	r.CommittedPerSecond = float64(r.RowCount-t.outcomes[outcomePending]) * 1000 / float64(elapsedMs)
	r.OfferedPerSecond = float64(r.RowCount) * 1000 / float64(max(1, r.DurationMs))
	r.FaultPeriod = t.faultPeriod.buildReport(r.listMembers())

	sites := make(map[string]bool)
	for index := range r.Validators {
		firm := &r.Validators[index]
		firm.RowCount, firm.Latency = len(t.latencyByFirm[firm.Name]), computeLatency(t.latencyByFirm[firm.Name])
		sites[firm.Site] = true
	}
	all := r.summarizeSites(t, func(string) bool { return true })
	r.Latency, r.WorstFirm, r.WorstFirmP99 = all.Latency, all.WorstFirm, all.WorstFirmP99
	r.LatencyBySite = make(map[string]Latency)
	for site := range sites {
		r.LatencyBySite[site] = r.summarizeSites(t, func(other string) bool { return other == site }).Latency
	}
	degradedSites := make(map[string]bool)
	for _, fault := range r.Faults {
		if fault.Action.IsLinkAction() && sites[fault.Target] {
			degradedSites[fault.Target] = true
		}
	}
	if len(degradedSites) > 0 && len(degradedSites) < len(sites) {
		r.DegradedSites = r.summarizeSites(t, func(site string) bool { return degradedSites[site] })
		others := r.summarizeSites(t, func(site string) bool { return !degradedSites[site] })
		r.OtherSites = &GroupReport{
			ExcludedSites: slices.Sorted(maps.Keys(degradedSites)), Latency: others.Latency,
			WorstFirm: others.WorstFirm, WorstFirmP99: others.WorstFirmP99,
		}
	}

	perSecond := 1000 / float64(t.intervalMs)
	for interval := range elapsedMs/t.intervalMs + 1 {
		latencies := t.latencyByInterval[interval]
		r.Timeline = append(r.Timeline, TimelinePoint{
			OffsetMs: interval * t.intervalMs, OfferedPerSecond: float64(len(latencies)) * perSecond,
			CommittedPerSecond: float64(t.receiptsByInterval[interval]) * perSecond, Latency: computeLatency(latencies),
			CoveredLatency: computeLatency(t.coveredByInterval[interval]),
		})
	}
	r.Backlog = summarizeBacklog(r.Timeline, t.intervalMs)
}

// listMembers returns Validators, followed by the name and the site of each participant.
func (r *Report) listMembers() []ValidatorReport {
	members := slices.Clone(r.Validators)
	for offset, name := range r.Plan.listParticipants() {
		members = append(members, ValidatorReport{Name: name, Site: r.Validators[offset%len(r.Validators)].Site})
	}
	return members
}

func (r *Report) summarizeSites(t *rowTable, includesSite func(string) bool) *FirmGroupReport {
	var firms []string
	for _, firm := range r.listMembers() {
		if includesSite(firm.Site) {
			firms = append(firms, firm.Name)
		}
	}
	return summarizeFirms(firms, t.latencyByFirm)
}
