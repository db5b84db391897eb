package report

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
)

// The plot area, in pixels.
const (
	plotLeft, plotRight = 70, 930
	plotTop, plotBottom = 60, 340
)

// WritePlot writes an SVG image of latency over time, on a logarithmic axis, with the faults shaded.
func (r *Report) WritePlot(output io.Writer) error {
	svg := bufio.NewWriter(output)
	printLine := func(format string, arguments ...any) { fmt.Fprintf(svg, format+"\n", arguments...) }
	decadeCount := math.Ceil(math.Log10(max(100, r.LatencyMs.All.Max)))
	durationMs := max(r.DurationMs, 1)
	toX := func(atMs float64) float64 { return plotLeft + (plotRight-plotLeft)*min(atMs/durationMs, 1) }
	toY := func(latencyMs float64) float64 {
		return plotBottom - (plotBottom-plotTop)*math.Log10(max(latencyMs, 1))/decadeCount
	}

	printLine(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 390" font-family="sans-serif" font-size="13">`)
	printLine(`<rect width="960" height="390" fill="white"/>`)
	printLine(`<text x="%d" y="24" font-size="16">Latency to the last switch: %s, %s, %.0f changes/s</text>`,
		plotLeft, html.EscapeString(r.Profile), html.EscapeString(r.Scenario), r.ChangesPerSecond)
	for _, f := range r.Faults {
		label := html.EscapeString(f.formatLabel())
		printLine(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#d62728" opacity="0.1"><title>%s</title></rect>`,
			toX(f.AtMs), plotTop, max(1, toX(f.EndMs)-toX(f.AtMs)), plotBottom-plotTop, label)
		if len(r.Faults) <= 3 {
			printLine(`<text x="%.1f" y="%d" fill="#d62728">%s</text>`, toX(f.AtMs), plotTop-6, label)
		}
	}
	for decade := range int(decadeCount) + 1 {
		latencyMs := math.Pow10(decade)
		printLine(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.0f ms</text>`,
			plotLeft, toY(latencyMs), plotRight, plotLeft-6, toY(latencyMs)+4, latencyMs)
	}
	tickMs := math.Pow(10, math.Floor(math.Log10(max(durationMs, 2000)/2)))
	for atMs := 0.0; atMs <= durationMs; atMs += tickMs {
		printLine(`<path d="M%.1f %dv5" stroke="#888"/><text x="%.1f" y="%d" text-anchor="middle">%.0f s</text>`,
			toX(atMs), plotBottom, toX(atMs), plotBottom+20, atMs/1000)
	}
	for index, line := range []struct {
		name, color string
		getValue    func(SeriesPoint) float64
	}{
		{"max", "#bbbbbb", func(point SeriesPoint) float64 { return point.Max }},
		{"p99", "#1f77b4", func(point SeriesPoint) float64 { return point.P99 }},
		{"p50", "#2ca02c", func(point SeriesPoint) float64 { return point.P50 }},
	} {
		fmt.Fprintf(svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, line.color)
		for _, point := range r.LatencySeries {
			fmt.Fprintf(svg, "%.1f,%.1f ", toX(point.AtMs), toY(line.getValue(point)))
		}
		printLine(`"/><text x="%d" y="24" fill="%s">%s</text>`, plotRight-120+45*index, line.color, line.name)
	}
	printLine(`<text x="%d" y="382" text-anchor="middle">scheduled send time</text></svg>`, (plotLeft+plotRight)/2)
	return svg.Flush()
}
