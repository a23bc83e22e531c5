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

// The plot area of a chart, in SVG units.
const chartWidth, chartHeight = 900.0, 220.0

type chart struct {
	Title          string
	Series         []chartSeries
	XTicks, YTicks []chartMark
	Faults         []chartMark
}

type chartSeries struct {
	Name, Class, Points string
}

type chartMark struct {
	Position     float64
	Label, Class string
}

// timelineSeries extracts one line of a chart. A NaN value leaves the point out.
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
	return page.Execute(output, map[string]any{"Report": r, "Summary": r.listSummaryRows(), "Charts": []chart{
		r.buildChart("Latency by scheduled time (ms); pending rows reach the top edge",
			timelineSeries{"p50", "first", func(p TimelinePoint) float64 { return getLatency(p, p.Latency.P50) }},
			timelineSeries{"p99", "second", func(p TimelinePoint) float64 { return getLatency(p, p.Latency.P99) }}),
		r.buildChart("Transfers per second",
			timelineSeries{"offered", "second", func(p TimelinePoint) float64 { return p.OfferedPerSecond }},
			timelineSeries{"committed", "first", func(p TimelinePoint) float64 { return p.CommittedPerSecond }}),
	}})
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
	c.XTicks, maxSeconds = buildAxis(max(1, float64(endMs)/1000), 10, chartWidth)
	c.YTicks, maxValue = buildAxis(highest*1.05, 5, -chartHeight)
	getX := func(offsetMs int64) float64 { return math.Round(float64(offsetMs) / 1000 / maxSeconds * chartWidth) }
	for _, line := range series {
		var points strings.Builder
		for _, point := range r.Timeline {
			if value := line.getValue(point); !math.IsNaN(value) {
				fmt.Fprintf(&points, "%.0f,%.1f ", getX(point.OffsetMs), -min(1, value/maxValue)*chartHeight)
			}
		}
		c.Series = append(c.Series, chartSeries{line.name, line.class, points.String()})
	}
	for _, fault := range r.Faults {
		mark := chartMark{getX(fault.OffsetMs), fmt.Sprintf("%d ms: %s", fault.OffsetMs, fault), "fault"}
		if fault.Action == workload.ActionStart || fault.Action == workload.ActionResume || fault.Action == workload.ActionHeal {
			mark.Class = "repair"
		}
		c.Faults = append(c.Faults, mark)
	}
	return c
}

// buildAxis returns at most maxSteps+1 round tick values from 0 that cover highest, and the last of them.
func buildAxis(highest, maxSteps, length float64) (ticks []chartMark, axisMaximum float64) {
	step := max(1, math.Pow(10, math.Floor(math.Log10(highest/maxSteps))))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor*maxSteps >= highest {
			step *= factor
			break
		}
	}
	axisMaximum = step * math.Ceil(highest/step)
	for value := 0.0; value <= axisMaximum; value += step {
		ticks = append(ticks, chartMark{Position: math.Round(value / axisMaximum * length), Label: fmt.Sprintf("%.0f", value)})
	}
	return ticks, axisMaximum
}
