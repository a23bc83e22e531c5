package bench

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

//go:embed report.html.tmpl
var reportTemplateText string

// chartSize is the width and the height of a plot in SVG units, so that a position is also a CSS percentage.
const chartSize = 100.0

type chart struct {
	Title          string
	Series         []chartSeries
	XTicks, YTicks []chartMark
	Faults         []chartMark
	// Pending holds the intervals in which a series has no value, because rows got no receipt.
	Pending []chartBand
}

type chartSeries struct {
	Name, Class, Path string
}

type chartBand struct{ Start, Width float64 }

type chartMark struct {
	Position     float64
	Label, Class string
}

// timelineSeries extracts one line of a chart. A NaN value leaves the point out, and infinity marks it as pending.
type timelineSeries struct {
	name, class string
	getValue    func(TimelinePoint) float64
}

func (r *Report) writeHTML(output io.Writer) error {
	page, err := template.New("report").Funcs(template.FuncMap{
		"formatMegabytes": func(bytes any) string {
			value, isFloat := bytes.(float64)
			if count, _ := bytes.(uint64); !isFloat {
				value = float64(count)
			}
			return fmt.Sprintf("%.2f", value/1e6)
		},
		"formatSeconds": func(offsetMs int64) string { return fmt.Sprintf("%.1f", float64(offsetMs)/1000) },
	}).Parse(reportTemplateText)
	if err != nil {
		return err
	}
	getLatency := func(point TimelinePoint, value Milliseconds) float64 {
		if point.OfferedPerSecond == 0 {
			return math.NaN()
		}
		return float64(value)
	}
	getRate := func(point TimelinePoint, value float64) float64 {
		if point.OffsetMs+r.getIntervalMs() > r.DurationMs {
			return math.NaN() // The load covers only a part of this interval.
		}
		return value
	}
	getOffered := func(point TimelinePoint) float64 { return getRate(point, point.OfferedPerSecond) }
	getCommitted := func(point TimelinePoint) float64 { return getRate(point, point.CommittedPerSecond) }
	charts := []chart{
		r.buildChart("Latency by scheduled time (ms)",
			timelineSeries{"p50", "first", func(p TimelinePoint) float64 { return getLatency(p, p.Latency.P50) }},
			timelineSeries{"p99", "second", func(p TimelinePoint) float64 { return getLatency(p, p.Latency.P99) }}),
		r.buildChart("Transfers per second",
			timelineSeries{"offered", "second", getOffered},
			timelineSeries{"committed", "first", getCommitted}),
	}
	return page.Execute(output, map[string]any{
		"Report": r, "Verdict": r.buildVerdict(), "Summary": r.listSummaryRows(), "Charts": charts,
		"Schedulings": r.countSchedulings(),
	})
}

// buildVerdict returns the first line of the page.
func (r *Report) buildVerdict() chartMark {
	switch pendingCount := r.Outcomes[outcomePending]; {
	case len(r.Violations) > 0:
		return chartMark{Label: fmt.Sprintf("Failed. Violations: %d", len(r.Violations)), Class: "violation"}
	case r.Covered != nil && r.Covered.PendingCount > 0:
		label := fmt.Sprintf("Failed. Covered rows pending: %d", r.Covered.PendingCount)
		return chartMark{Label: label, Class: "violation"}
	case pendingCount > 0:
		return chartMark{Label: fmt.Sprintf("Passed. Uncovered rows pending: %d", pendingCount), Class: "warning"}
	}
	return chartMark{Label: "Passed. No violation and no pending row", Class: "repair"}
}

func (r *Report) getIntervalMs() int64 {
	if len(r.Timeline) < 2 {
		return r.DurationMs
	}
	return r.Timeline[1].OffsetMs
}

func (r *Report) buildChart(title string, series ...timelineSeries) chart {
	endMs, highest := r.Timeline[len(r.Timeline)-1].OffsetMs, 1.0
	for _, fault := range r.Faults {
		endMs = max(endMs, fault.OffsetMs)
	}
	for _, line := range series {
		for _, point := range r.Timeline {
			if value := line.getValue(point); value > highest && !math.IsInf(value, 1) {
				highest = value
			}
		}
	}
	c := chart{Title: title}
	var maxSeconds, maxValue float64
	c.XTicks, maxSeconds = buildAxis(max(1, float64(endMs)/1000), 6)
	c.YTicks, maxValue = buildAxis(highest*1.05, 5)
	getX := func(offsetMs int64) float64 { return math.Round(float64(offsetMs)/maxSeconds*chartSize) / 1000 }
	for _, line := range series {
		var path strings.Builder
		command := "M"
		for _, point := range r.Timeline {
			switch value, x := line.getValue(point), getX(point.OffsetMs); {
			case math.IsInf(value, 1):
				c.Pending, command = append(c.Pending, chartBand{x, min(getX(r.getIntervalMs()), chartSize-x)}), "M"
			case !math.IsNaN(value):
				// The empty segment makes an isolated point visible.
				fmt.Fprintf(&path, "%s%.2f,%.2fh0", command, x, -value/maxValue*chartSize)
				command = "L"
			}
		}
		c.Series = append(c.Series, chartSeries{line.name, line.class, path.String()})
	}
	for _, fault := range r.Faults {
		mark := chartMark{getX(fault.OffsetMs), fmt.Sprintf("%d ms: %s", fault.OffsetMs, fault), "fault"}
		if fault.Action == workload.ActionStart || fault.Action == workload.ActionResume ||
			fault.Action == workload.ActionHeal ||
			fault.Action == workload.ActionSlow && fault.Value == workload.FullSpeedPercent {
			mark.Class = "repair"
		}
		c.Faults = append(c.Faults, mark)
	}
	return c
}

// buildAxis returns at most maxSteps+1 round tick values from 0 that cover highest, and the last of them.
func buildAxis(highest, maxSteps float64) (ticks []chartMark, axisMaximum float64) {
	step := max(1, math.Pow(10, math.Floor(math.Log10(highest/maxSteps))))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor*maxSteps >= highest {
			step *= factor
			break
		}
	}
	axisMaximum = step * math.Ceil(highest/step)
	for value := 0.0; value <= axisMaximum; value += step {
		position := math.Round(value/axisMaximum*chartSize*100) / 100
		ticks = append(ticks, chartMark{Position: position, Label: fmt.Sprintf("%.0f", value)})
	}
	return ticks, axisMaximum
}
