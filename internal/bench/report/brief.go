package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// WriteBrief writes the key figures in about 2,000 characters, the most important ones last. docs/benchmark.md explains the lines.
func (r *Report) WriteBrief(output io.Writer) error {
	var text strings.Builder
	printLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	for _, warning := range r.Warnings[:min(len(r.Warnings), 2)] {
		printLine("warning: %.120s", warning)
	}
	if r.PhasesMs != nil {
		r.PhasesMs.Steady.writeBrief(printLine, "steady")
		r.PhasesMs.Fault.writeBrief(printLine, "fault")
		for _, takeover := range r.PhasesMs.Takeovers[:min(len(r.PhasesMs.Takeovers), 1)] {
			var parts []string
			for _, milestone := range takeover.Milestones {
				parts = append(parts, milestone.Name+" "+formatFigures(milestone.P50, milestone.P90, milestone.Max))
			}
			printLine("takeover p50/p90/max: %s", strings.Join(parts, " "))
		}
	}
	printLine("%s %s: %.0f changes/s; cores %.2f per controller, %.1f fleets, %.2f driver, %.2f stolen; %dk packets/s",
		r.Profile, r.Scenario, r.ChangesPerSecond, r.ControllerCPUCoresMean, r.FleetCPUCores, r.DriverCPUCores, r.getMaxStealCores(), r.PacketsPerSecond/1000)
	if r.StallMs.Count > 0 {
		printLine("stalls %d", r.StallMs.Count)
	}
	printLine("moved %d, false failovers %d, elections %d (%d false), last sweep %s; violations %d, redundant writes %d",
		r.AgentsMoved, r.FalseFailovers, r.Elections, r.FalseElections, formatFigures(r.ResyncMsMax), r.CountViolations(), r.RedundantWrites)
	var parts []string
	for _, row := range r.listBriefLatencies() {
		if row.Count > 0 {
			parts = append(parts, row.name+" "+formatFigures(row.P50, row.P99))
		}
	}
	printLine("p50/p99: %s; max %s", strings.Join(parts, "; "), formatFigures(r.LatencyMs.All.Max))
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) listBriefLatencies() []latencyRow {
	return append([]latencyRow{
		{"steady", r.LatencyMs.Steady}, {"fault", r.LatencyMs.Fault}, {"recovery", r.LatencyMs.Recovery}, {"wide", r.WideLatencyMs.All},
		{"ack", r.AcknowledgementMs}, {"bulk", r.BulkLatencyMs}, {"unreachable", r.UnreachableLatencyMs.All},
	}, r.listBreakdown()...)
}

func (t *PhaseTable) writeBrief(printLine func(string, ...any), window string) {
	if t.Total.Count == 0 {
		return
	}
	var parts []string
	for _, row := range append(slices.Clip(t.Phases), t.Total) {
		parts = append(parts, row.Name+" "+formatFigures(row.P50, row.P99, row.SlowMean))
	}
	printLine("%s p50/p99/slowest 1%%: %s", window, strings.Join(parts, " "))
	printLine(" %s", t.Slowest.formatCauses())
	if t.Wide.All.Count > 0 {
		printLine(" wide p50 at 50/90/100%%: %s", formatFigures(t.Wide.Half.P50, t.Wide.Most.P50, t.Wide.All.P50))
	}
}

// formatCauses names the most frequent phases, controller and fleet.
func (s SlowestChanges) formatCauses() string {
	var parts []string
	addMostFrequent := func(counts map[string]int, limit int) {
		names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
		for _, name := range names[:min(len(names), limit)] {
			parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
		}
	}
	addMostFrequent(s.Phases, 3)
	addMostFrequent(s.Controllers, 1)
	addMostFrequent(s.Fleets, 1)
	return fmt.Sprintf("of the slowest %d: %s, wide %d, controller GC %d, fleet GC %d",
		s.Count, strings.Join(parts, ", "), s.WideCount, s.ControllerCollectionCount, s.FleetCollectionCount)
}

// formatFigures joins milliseconds with slashes, each with at most three significant digits.
func formatFigures(values ...float64) string {
	parts := make([]string, len(values))
	for index, value := range values {
		switch {
		case value < 0.005:
			parts[index] = "0"
		case value < 0.995:
			parts[index] = strconv.FormatFloat(value, 'f', 2, 64)[1:]
		case value < 99.95:
			parts[index] = strconv.FormatFloat(value, 'f', 1, 64)
		default:
			parts[index] = strconv.FormatFloat(value, 'f', 0, 64)
		}
	}
	return strings.Join(parts, "/")
}
