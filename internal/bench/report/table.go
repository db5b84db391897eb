package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const mebibyte = 1 << 20

type latencyRow struct {
	name string
	Distribution
}

// WriteTable writes the report for people.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }

	title := fmt.Sprintf("%s, %s, seed %d", r.Profile, r.Scenario, r.Seed)
	if r.Baseline != "" {
		title += ", baseline " + r.Baseline
	}
	printLine("%s\n", title)
	printLine("Switches\t%d, with %.0f flows each", r.SwitchCount, r.FlowsPerSwitchMean)
	printLine("Changes\t%d in %.1f s (%.0f/s); fan-out mean %.1f, p99 %d", r.ChangesAcknowledged, r.DurationMs/1000, r.ChangesPerSecond, r.FanOutMean, r.FanOutP99)
	printLine("Setup\timport of %d operations %.2f s; cold start %.2f s", r.ImportOperations, r.ImportMs/1000, r.ColdStartMs/1000)
	printLine("Controllers\t%.2f cores on average, %.2f at most; %d MiB at most", r.ControllerCPUCoresMean, r.ControllerCPUCoresMax, r.ControllerRSSBytesMax/mebibyte)
	printLine("Fleet\t%.2f cores; %d MiB (%.0f B per flow)", r.FleetCPUCores, r.FleetRSSBytes/mebibyte, r.FleetBytesPerFlow)
	printLine("Steal time\t%.2f cores, on the fleet machine that lost most", r.getMaxStealCores())
	printLine("Failovers\t%d agents moved, %d falsely; %d elections, %d false", r.AgentsMoved, r.FalseFailovers, r.Elections, r.FalseElections)
	printCounts := func(title string, counts map[string]int) {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			if counts[name] > 0 {
				parts = append(parts, fmt.Sprintf("%s %d", strings.ReplaceAll(name, "_", " "), counts[name]))
			}
		}
		if len(parts) > 0 {
			printLine("%s\t%s", title, strings.Join(parts, ", "))
		}
	}
	printCounts("  reasons", r.MoveReasons)
	printCounts("  of the false ones", r.FalseFailoverReasons)
	if r.PacketsPerSecond > 0 {
		printLine("Packets\t%d/s", r.PacketsPerSecond)
		printCounts("  causes", r.PacketsPerSecondByCause)
	}
	if r.ControllerMbitMean > 0 {
		printLine("Sent per controller\t%.1f Mbit/s on average, %.1f at most", r.ControllerMbitMean, r.ControllerMbitMax)
	}
	printCounts("Bytes/s on the wire", r.WireBytesPerSecondByCause)
	printCounts("Bytes/s to agents", r.BytesPerSecondByCause)
	printLine("Snapshots\t%d entries, %d bytes", r.SnapshotEntries, r.SnapshotBytes)
	if r.WastedSnapshotBytes != nil {
		printLine("  never swept\t%d of the %d bytes that were sent", *r.WastedSnapshotBytes, r.SentSnapshotBytes)
	}
	for _, f := range r.Faults {
		if f.ConvergenceMs > 0 {
			printLine("Convergence\t%s", f.formatConvergence())
		}
	}
	if r.LongestCommitGapMs > 0 {
		printLine("Without a commit\t%.0f ms at most", r.LongestCommitGapMs)
	}
	if r.StallMs.Count > 0 {
		printLine("Stalls\t%d, the longest %.0f ms", r.StallMs.Count, r.StallMs.Max)
	}
	if r.ClockUncertaintyMs > 0 {
		printLine("Clocks\twithin %.2f ms", r.ClockUncertaintyMs)
	}

	if r.PhasesMs != nil {
		r.PhasesMs.writeTable(printLine)
	}
	if r.LatencyMs.All.Count > 0 {
		printLine("\nLatency to the last switch (ms)\tchanges\tp50\tp99\tmax")
	}
	for _, row := range append([]latencyRow{
		{"steady", r.LatencyMs.Steady}, {"fault", r.LatencyMs.Fault}, {"recovery", r.LatencyMs.Recovery},
		{"steady, fan-out > 1,000", r.WideLatencyMs.Steady}, {"fault, fan-out > 1,000", r.WideLatencyMs.Fault},
		{"recovery, fan-out > 1,000", r.WideLatencyMs.Recovery}, {"bulk changes", r.BulkLatencyMs},
		{"steady, on Open vSwitch", r.OpenVSwitchLatencyMs.Steady}, {"fault, on Open vSwitch", r.OpenVSwitchLatencyMs.Fault},
		{"recovery, on Open vSwitch", r.OpenVSwitchLatencyMs.Recovery},
		{"all, to switches that were unreachable", r.UnreachableLatencyMs.All},
		{"all, to the acknowledgement only", r.AcknowledgementMs},
	}, r.listBreakdown()...) {
		if row.Count > 0 {
			printLine("  %s\t%d\t%.1f\t%.1f\t%.1f", row.name, row.Count, row.P50, row.P99, row.Max)
		}
	}

	if len(r.Faults) > 0 {
		printLine("\nFault (times in ms)\tat\tp99\tafter 1 s\tworst\trecovery p99\tmoved\tresync\tB/agent\tcatch-up")
	}
	for _, f := range r.Faults {
		printLine("  %s\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%.0f\t%.0f\t%.0f", f.formatLabel(), f.AtMs,
			f.LatencyMs.P99, f.SettledLatencyMs.P99, f.WorstChangeMs, f.RecoveryLatencyMs.P99, f.AgentsMoved, f.ResyncMs, f.SnapshotBytesPerAgent, f.CatchUpMs)
	}
	if s := r.FaultSummary; s.Count > 1 {
		const format = "  %s\t\t%.1f\t%.1f\t%.1f\t%.1f\t\t%.0f\t%.0f\t%.0f"
		printLine(format, "median", s.FaultP99Ms.Median, s.SettledP99Ms.Median, s.WorstChangeMs.Median, s.RecoveryP99Ms.Median, s.ResyncMs.Median, s.SnapshotBytesPerAgent.Median, s.CatchUpMs.Median)
		printLine(format, "worst", s.FaultP99Ms.Worst, s.SettledP99Ms.Worst, s.WorstChangeMs.Worst, s.RecoveryP99Ms.Worst, s.ResyncMs.Worst, s.SnapshotBytesPerAgent.Worst, s.CatchUpMs.Worst)
	}

	printLine("\nChecked\t%d batches, %d traced packets", r.Coverage.Batches, r.Coverage.TracedPackets)
	printLine("Redundant writes\t%d of %d", r.RedundantWrites, r.SwitchWrites)
	printLine("Violations\t%d", r.CountViolations())
	for _, violation := range r.Violations {
		printLine("  %s", violation)
	}
	for _, warning := range r.Warnings {
		printLine("Warning: %s", warning)
	}
	return table.Flush()
}

func (p *Phases) writeTable(printLine func(string, ...any)) {
	p.Steady.writeTable(printLine, "steady")
	p.Fault.writeTable(printLine, "fault")
	// The JSON report has the later ones.
	for _, takeover := range p.Takeovers[:min(len(p.Takeovers), 1)] {
		printLine("\nTakeover at %.0f (ms after the fault)\tcount\tp50\tp90\tlast", takeover.AtMs)
		for _, milestone := range takeover.Milestones {
			printLine("  %s\t%d\t%.1f\t%.1f\t%.1f", milestone.Name, milestone.Count, milestone.P50, milestone.P90, milestone.Max)
		}
	}
}

func (t *PhaseTable) writeTable(printLine func(string, ...any), window string) {
	if t.Total.Count == 0 {
		return
	}
	printLine("\nPhases of %d changes, %s (ms)\tp50\tp90\tp99\tmax\tmean of the slowest 1%%", t.Total.Count, window)
	for _, row := range append(slices.Clip(t.Phases), t.Total) {
		printLine("  %s\t%.2f\t%.2f\t%.2f\t%.1f\t%.2f", row.Name, row.P50, row.P90, row.P99, row.Max, row.SlowMean)
	}
	printLine("  %s", t.Slowest.formatCauses())
	if t.Wide.All.Count > 0 {
		printLine("  the median change with a fan-out > 1,000 reached half of its switches after %.1f, 90%% after %.1f and all after %.1f", t.Wide.Half.P50, t.Wide.Most.P50, t.Wide.All.P50)
	}
}

func (f Fault) formatLabel() string {
	label := fmt.Sprintf("%s %s", f.Action, strings.Join(f.Targets, ", "))
	if len(f.Targets) > 2 {
		label = fmt.Sprintf("%s %d controllers", f.Action, len(f.Targets))
	}
	if f.HitLeader {
		label += " (leader)"
	}
	return label
}

func (f Fault) formatConvergence() string {
	text := fmt.Sprintf("%.0f ms after %s; meanwhile %d elections, acknowledgement p99 %.0f ms",
		f.ConvergenceMs, f.formatLabel(), f.ConvergenceElections, f.ConvergenceAcknowledgementMs.P99)
	if !f.ConvergedUnderLoad {
		return "NOT UNDER LOAD: " + text
	}
	return text
}
