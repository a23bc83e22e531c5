package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// maxSummaryKinds is the number of kinds of message in one line of the summary.
const maxSummaryKinds = 7

var trafficSample = regexp.MustCompile(
	`(?m)^wickerline_peer_message_bytes_total\{(direction="\w+",kind="\w+",site="[^"]+")\} (\S+)$`)

// PeerTrafficReport describes the messages between validators in one period: from the first action that limits a link's
// rate until the next heal, or else the whole load.
type PeerTrafficReport struct {
	StartMs int64         `json:"start_ms"`
	EndMs   int64         `json:"end_ms"`
	Flows   []MessageFlow `json:"flows"`
}

// MessageFlow holds the bytes of one kind of message from the validators of one site to those of another, or the same.
type MessageFlow struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
	Kind        string `json:"kind"`
	// SentBytes include those that a send queue has dropped or still holds.
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

// selectTrafficPeriod returns the period of a PeerTrafficReport.
func selectTrafficPeriod(w *workload.Workload) workload.Period {
	period := workload.Period{EndMs: w.DurationMs}
	isLimited := false
	for _, fault := range w.Faults {
		if fault.Action == workload.ActionRate && !isLimited {
			period.StartMs = fault.OffsetMs
			isLimited = true
		} else if fault.Action == workload.ActionHeal && isLimited {
			period.EndMs = fault.OffsetMs
			break
		}
	}
	return period
}

// measurePeerTraffic reads the local validators' metrics at both ends of the period. A validator that has restarted in
// between counts from that start.
func (s *session) measurePeerTraffic(ctx context.Context, p *part) {
	period := selectTrafficPeriod(s.workload)
	s.sleepUntil(ctx, period.StartMs)
	before := s.readTrafficCounters(ctx)
	s.sleepUntil(ctx, period.EndMs)
	for name, current := range s.readTrafficCounters(ctx) {
		var increase validatorMeasurement
		increase.addCounters(before[name], current)
		for labels, byteCount := range increase.Counters {
			values := strings.Split(labels, `"`)
			direction, kind, peerSite := values[1], values[3], values[5]
			site := s.localValidators[name].Site
			flow := MessageFlow{Source: site, Destination: peerSite, Kind: kind, SentBytes: byteCount}
			if direction == "received" {
				flow = MessageFlow{Source: peerSite, Destination: site, Kind: kind, ReceivedBytes: byteCount}
			}
			p.Flows = append(p.Flows, flow)
		}
	}
}

// readTrafficCounters returns the counters of each local validator that answers, by their labels.
func (s *session) readTrafficCounters(ctx context.Context) map[string]map[string]uint64 {
	counters := make([]map[string]uint64, len(s.validatorIndexes))
	var readers sync.WaitGroup
	for order, index := range s.validatorIndexes {
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, pollTimeout)
			defer cancel()
			text, _ := monitor.FetchMetrics(ctx, s.network.Validators[index].AdminAddress)
			counters[order] = make(map[string]uint64)
			for _, match := range trafficSample.FindAllStringSubmatch(text, -1) {
				value, _ := strconv.ParseFloat(match[2], 64)
				counters[order][match[1]] = uint64(value)
			}
		})
	}
	readers.Wait()
	countersByName := make(map[string]map[string]uint64)
	for order, index := range s.validatorIndexes {
		countersByName[s.network.Validators[index].Name] = counters[order]
	}
	return countersByName
}

// sumPeerTraffic joins the flows of all parts, and sorts them by source, destination and kind.
func sumPeerTraffic(w *workload.Workload, parts []*part) *PeerTrafficReport {
	totals := make(map[[3]string]MessageFlow)
	for _, p := range parts {
		for _, flow := range p.Flows {
			key := [3]string{flow.Source, flow.Destination, flow.Kind}
			flow.SentBytes += totals[key].SentBytes
			flow.ReceivedBytes += totals[key].ReceivedBytes
			totals[key] = flow
		}
	}
	period := selectTrafficPeriod(w)
	report := &PeerTrafficReport{StartMs: period.StartMs, EndMs: period.EndMs, Flows: []MessageFlow{}}
	for _, key := range slices.SortedFunc(maps.Keys(totals), func(a, b [3]string) int { return slices.Compare(a[:], b[:]) }) {
		report.Flows = append(report.Flows, totals[key])
	}
	return report
}

// listPeerTrafficRows returns the summary's lines about the first site or link whose rate is limited.
func (r *Report) listPeerTrafficRows() []summaryRow {
	index := slices.IndexFunc(r.Faults, func(fault workload.Fault) bool { return fault.Action == workload.ActionRate })
	if index < 0 || r.PeerTraffic == nil {
		return nil
	}
	site, otherSite, isPair := strings.Cut(r.Faults[index].Target, ":")
	isLimited := func(local, remote string) bool {
		return local == site && remote != site && (!isPair || remote == otherSite)
	}
	inbound := r.PeerTraffic.describeFlows(func(f MessageFlow) bool { return isLimited(f.Destination, f.Source) })
	outbound := r.PeerTraffic.describeFlows(func(f MessageFlow) bool { return isLimited(f.Source, f.Destination) })
	return []summaryRow{{"slow links", "into " + site + ": " + inbound}, {"slow links", "out of " + site + ": " + outbound}}
}

// describeFlows returns the rates of the selected flows, in all and for the largest kinds.
func (t *PeerTrafficReport) describeFlows(isSelected func(MessageFlow) bool) string {
	const totalKey = "in all"
	sent, received := map[string]float64{totalKey: 0}, make(map[string]float64)
	for _, flow := range t.Flows {
		if !isSelected(flow) {
			continue
		}
		for _, key := range []string{totalKey, flow.Kind} {
			sent[key] += divide(float64(flow.SentBytes), float64(t.EndMs-t.StartMs))
			received[key] += divide(float64(flow.ReceivedBytes), float64(t.EndMs-t.StartMs))
		}
	}
	keys := slices.SortedFunc(maps.Keys(sent), func(a, b string) int {
		return cmp.Or(cmp.Compare(sent[b], sent[a]), strings.Compare(a, b))
	})
	var terms []string
	for _, key := range keys[:min(len(keys), 1+maxSummaryKinds)] {
		terms = append(terms, fmt.Sprintf("%s %.0f of %.0f", key, received[key], sent[key]))
	}
	return "KB/s received of sent: " + strings.Join(terms, ", ")
}
