// Package report turns the observations of a benchmark run into figures, and
// writes them as JSON, as a table and as a plot.
package report

import (
	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

// Report is the result of one run. docs/benchmark.md defines each field.
// Scripts depend on the JSON names. The long lists come first, so that the
// end of the output holds the summary.
type Report struct {
	LatencySeries     []SeriesPoint   `json:"latency_series"`
	Faults            []Fault         `json:"faults"`
	Controllers       []Controller    `json:"controllers"`
	LatencyMsByFleet  []FleetLatency  `json:"latency_ms_by_fleet"`
	LatencyMsByTenant TenantLatencies `json:"latency_ms_by_tenant"`
	LatencyMsByPeriod []PeriodLatency `json:"latency_ms_by_period,omitempty"`
	// FloorMs is nil if no probe arrived.
	FloorMs *Floor `json:"floor_ms,omitempty"`
	// PhasesMs is nil if the controllers and the fleets recorded no phases.
	PhasesMs *Phases `json:"phases_ms,omitempty"`

	Profile  string `json:"profile"`
	Scenario string `json:"scenario"`
	Baseline string `json:"baseline,omitempty"`
	Seed     uint64 `json:"seed"`
	// ProfileValid says that the run measured at least the load that its profile models.
	ProfileValid bool             `json:"profile_valid"`
	Warnings     []string         `json:"warnings"`
	Coverage     checker.Coverage `json:"coverage"`

	SwitchCount         int     `json:"switch_count"`
	FlowsPerSwitchMean  float64 `json:"flows_per_switch_mean"`
	FanOutMean          float64 `json:"fan_out_mean"`
	FanOutP99           int     `json:"fan_out_p99"`
	DurationMs          float64 `json:"duration_ms"`
	ChangesAcknowledged int     `json:"changes_acknowledged"`
	ChangesPerSecond    float64 `json:"changes_per_second"`
	SwitchWrites        uint64  `json:"switch_writes"`
	RejectedBatches     uint64  `json:"rejected_batches"`
	ClientRetries       uint64  `json:"client_retries"`
	ClientHedges        uint64  `json:"client_hedges"`

	ImportMs           float64 `json:"import_ms"`
	ImportOperations   int     `json:"import_operations"`
	ColdStartMs        float64 `json:"cold_start_ms"`
	ClockUncertaintyMs float64 `json:"clock_uncertainty_ms"`
	DriverStallMs      float64 `json:"driver_stall_ms"`

	FleetRSSBytes          uint64  `json:"fleet_rss_bytes"`
	FleetBytesPerFlow      float64 `json:"fleet_bytes_per_flow"`
	FleetCPUCores          float64 `json:"fleet_cpu_cores"`
	DriverCPUCores         float64 `json:"driver_cpu_cores"`
	ControllerRSSBytesMax  uint64  `json:"controller_rss_bytes_max"`
	ControllerCPUCoresMean float64 `json:"controller_cpu_cores_mean"`
	ControllerCPUCoresMax  float64 `json:"controller_cpu_cores_max"`

	PacketsPerSecond        int            `json:"packets_per_second,omitzero"`
	PacketsPerSecondByCause map[string]int `json:"packets_per_second_by_cause,omitempty"`
	// WireBytesPerSecondByCause counts the same packets. BytesPerSecondByCause sums what the controllers report about themselves.
	WireBytesPerSecondByCause map[string]int `json:"wire_bytes_per_second_by_cause,omitempty"`
	BytesPerSecondByCause     map[string]int `json:"bytes_per_second_by_cause,omitempty"`
	ControllerMbitMean        float64        `json:"controller_mbit_mean,omitzero"`
	ControllerMbitMax         float64        `json:"controller_mbit_max,omitzero"`
	// MoveReasons counts every session that an agent replaced during the load, and FalseFailoverReasons the false failovers.
	MoveReasons          map[string]int `json:"move_reasons"`
	FalseFailoverReasons map[string]int `json:"false_failover_reasons"`

	AgentsMoved     int     `json:"agents_moved"`
	ResyncMsMax     float64 `json:"resync_ms_max"`
	SnapshotEntries uint64  `json:"snapshot_entries"`
	SnapshotBytes   uint64  `json:"snapshot_bytes"`
	// SentSnapshotBytes covers the whole load. WastedSnapshotBytes is the part that was
	// never swept. It is nil if the agents' release does not count that.
	SentSnapshotBytes   uint64  `json:"sent_snapshot_bytes"`
	WastedSnapshotBytes *uint64 `json:"wasted_snapshot_bytes"`
	Elections           int     `json:"elections"`
	FalseElections      int     `json:"false_elections"`
	FalseFailovers      int     `json:"false_failovers"`
	NoMajorityMs        float64 `json:"no_majority_ms"`
	// ConvergenceMs is the highest of the faults'.
	ConvergenceMs float64 `json:"convergence_ms"`
	// LongestCommitGapMs is the longest time during the load in which no change was acknowledged.
	LongestCommitGapMs float64 `json:"longest_commit_gap_ms"`
	// StallMs describes the stalls that the scenario soak or stalls injected.
	StallMs Distribution `json:"stall_ms,omitzero"`

	// SendDelayMs runs from a change's scheduled time to its first attempt, and AcknowledgementMs to its acknowledgement.
	SendDelayMs          Distribution `json:"send_delay_ms"`
	AcknowledgementMs    Distribution `json:"acknowledgement_ms"`
	BulkLatencyMs        Distribution `json:"bulk_latency_ms,omitzero"`
	OpenVSwitchLatencyMs Windows      `json:"open_vswitch_latency_ms,omitzero"`
	UnreachableLatencyMs Windows      `json:"unreachable_latency_ms,omitzero"`
	WideLatencyMs        Windows      `json:"wide_latency_ms"`
	LatencyMs            Windows      `json:"latency_ms"`
	FaultSummary         FaultSummary `json:"fault_summary,omitzero"`

	RedundantWrites uint64               `json:"redundant_writes"`
	ViolationCounts map[checker.Kind]int `json:"violation_counts"`
	Violations      []checker.Violation  `json:"violations"`
}

// Distribution summarizes durations, in milliseconds.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Windows splits the changes by their scheduled time. Each is in exactly one
// of Steady, Fault and Recovery.
type Windows struct {
	Steady   Distribution `json:"steady"`
	Fault    Distribution `json:"fault"`
	Recovery Distribution `json:"recovery"`
	All      Distribution `json:"all"`
}

// SeriesPoint describes the changes scheduled from AtMs until the next point.
type SeriesPoint struct {
	AtMs float64 `json:"at_ms"`
	Distribution
}

// Controller is one controller's resource use.
type Controller struct {
	Name        string  `json:"name"`
	CPUCores    float64 `json:"cpu_cores"`
	RSSBytesMax uint64  `json:"rss_bytes_max"`
	// Mbit is what its machine or network namespace sent per second.
	Mbit float64 `json:"mbit,omitzero"`
}

// Fault describes one fault, or several with one action that began together.
type Fault struct {
	Action fault.Action `json:"action"`
	// Targets names controllers, or counts agents.
	Targets   []string `json:"targets"`
	HitLeader bool     `json:"hit_leader"`
	AtMs      float64  `json:"at_ms"`
	EndMs     float64  `json:"end_ms"`

	LatencyMs Distribution `json:"latency_ms"`
	// SettledLatencyMs covers the fault from its second second to its end.
	SettledLatencyMs  Distribution `json:"settled_latency_ms"`
	RecoveryLatencyMs Distribution `json:"recovery_latency_ms"`
	// WorstChangeMs covers every change that was in flight between the fault and the end of its recovery.
	WorstChangeMs float64 `json:"worst_change_ms"`

	AgentsMoved           int     `json:"agents_moved"`
	ResyncMs              float64 `json:"resync_ms"`
	SnapshotEntries       uint64  `json:"snapshot_entries"`
	SnapshotBytesPerAgent float64 `json:"snapshot_bytes_per_agent"`
	// CatchUpMs runs from a controller's return until it is current, and RebalanceMs until its last agent is back.
	CatchUpMs   float64 `json:"catch_up_ms"`
	RebalanceMs float64 `json:"rebalance_ms"`

	// ConvergenceMs runs from the fault's end until every switch is within 1 s of the intent, and
	// stays there. Unless ConvergedUnderLoad, the load ended first, so it is a lower bound.
	ConvergenceMs      float64 `json:"convergence_ms"`
	ConvergedUnderLoad bool    `json:"converged_under_load"`
	// These two cover that time, and at least 1 s.
	ConvergenceAcknowledgementMs Distribution `json:"convergence_acknowledgement_ms"`
	ConvergenceElections         int          `json:"convergence_elections"`
}

// FaultSummary gives each per-fault figure's median and worst over the faults.
type FaultSummary struct {
	Count                           int    `json:"count"`
	FaultP99Ms                      Spread `json:"fault_p99_ms"`
	SettledP99Ms                    Spread `json:"settled_p99_ms"`
	WorstChangeMs                   Spread `json:"worst_change_ms"`
	RecoveryP99Ms                   Spread `json:"recovery_p99_ms"`
	ResyncMs                        Spread `json:"resync_ms"`
	SnapshotBytesPerAgent           Spread `json:"snapshot_bytes_per_agent"`
	CatchUpMs                       Spread `json:"catch_up_ms"`
	ConvergenceMs                   Spread `json:"convergence_ms"`
	ConvergenceAcknowledgementP99Ms Spread `json:"convergence_acknowledgement_p99_ms"`
}

// Spread is the median and the highest of some values.
type Spread struct {
	Median float64 `json:"median"`
	Worst  float64 `json:"worst"`
}

// AddViolation records a violation that the checker cannot see.
func (r *Report) AddViolation(violation checker.Violation) {
	r.Violations = append(r.Violations, violation)
	r.ViolationCounts[violation.Kind]++
}

// CountViolations returns the number of violations, of which Violations holds only examples.
func (r *Report) CountViolations() (violationCount int) {
	for _, count := range r.ViolationCounts {
		violationCount += count
	}
	return violationCount
}
