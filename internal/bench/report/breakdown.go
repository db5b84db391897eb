package report

import (
	"slices"

	"github.com/prometheus/procfs"
)

// TenantLatencies splits the changes by the size of their tenant.
type TenantLatencies struct {
	Small Windows `json:"small"`
	// SmallByMedianFleet is ComputeMedianWindows over the fleets.
	SmallByMedianFleet Windows `json:"small_by_median_fleet"`
	// Large is in descending order of PortCount, and includes bulk changes.
	Large []TenantLatency `json:"large,omitempty"`
}

// TenantLatency covers the changes of one tenant.
type TenantLatency struct {
	Tenant    string `json:"tenant"`
	PortCount int    `json:"port_count"`
	Windows
	MedianFleet Windows `json:"median_fleet"`
}

// ComputeMedianWindows returns the lower median of each figure, over those of all that have changes in its window.
func ComputeMedianWindows(all []Windows) Windows {
	computeMedians := func(getWindow func(Windows) Distribution) Distribution {
		var counts []int
		var p50s, p99s, maxima []float64
		for _, windows := range all {
			if window := getWindow(windows); window.Count > 0 {
				counts, p50s, p99s, maxima = append(counts, window.Count), append(p50s, window.P50), append(p99s, window.P99), append(maxima, window.Max)
			}
		}
		return Distribution{computeLowerMedian(counts), computeLowerMedian(p50s), computeLowerMedian(p99s), computeLowerMedian(maxima)}
	}
	return Windows{
		Steady: computeMedians(func(w Windows) Distribution { return w.Steady }), Fault: computeMedians(func(w Windows) Distribution { return w.Fault }),
		Recovery: computeMedians(func(w Windows) Distribution { return w.Recovery }), All: computeMedians(func(w Windows) Distribution { return w.All }),
	}
}

// computeLowerMedian sorts values, and returns 0 if there are none.
func computeLowerMedian[T int | float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// PeriodLatency covers the changes that were scheduled in one part of the load, by the size of their tenant.
type PeriodLatency struct {
	Name               string       `json:"name"`
	AtMs               float64      `json:"at_ms"`
	EndMs              float64      `json:"end_ms"`
	Small              Distribution `json:"small"`
	Large              Distribution `json:"large"`
	SmallByMedianFleet Distribution `json:"small_by_median_fleet"`
}

// FleetLatency ends at the last affected switch of one fleet.
type FleetLatency struct {
	Name string `json:"name"`
	Windows
	// MachineCores is nil if a fleet on another machine does not report it.
	MachineCores *MachineCores `json:"machine_cores"`
}

// MachineCores says how many of a machine's cores were in each state, on average during the load.
type MachineCores struct {
	User   float64 `json:"user"`
	System float64 `json:"system"`
	// Interrupt includes the kernel's processing of received packets.
	Interrupt float64 `json:"interrupt"`
	IOWait    float64 `json:"io_wait"`
	Idle      float64 `json:"idle"`
	// Steal is the time for which the host of a virtual machine did not run it.
	Steal float64 `json:"steal"`
}

// NewMachineCores returns the difference of two readings of /proc/stat that are seconds apart, or nil if one is missing.
func NewMachineCores(before, after *procfs.CPUStat, seconds float64) *MachineCores {
	if before == nil || after == nil {
		return nil
	}
	toCores := func(cpuSeconds float64) float64 { return roundToThousandths(cpuSeconds / seconds) }
	return &MachineCores{
		User: toCores(after.User + after.Nice - before.User - before.Nice), System: toCores(after.System - before.System),
		Interrupt: toCores(after.IRQ + after.SoftIRQ - before.IRQ - before.SoftIRQ),
		IOWait:    toCores(after.Iowait - before.Iowait), Idle: toCores(after.Idle - before.Idle), Steal: toCores(after.Steal - before.Steal),
	}
}

// Floor is the latency of a bare probe that ran beside the load.
type Floor struct {
	LastFleet Windows `json:"last_fleet"`
	// ByFleet is parallel to Report.LatencyMsByFleet.
	ByFleet []Windows `json:"by_fleet"`
}

// findMedianFleet returns the index of the fleet with the median p99, or the higher of the two in the middle.
func (r *Report) findMedianFleet() int {
	p99s := make([]float64, len(r.LatencyMsByFleet))
	for index, fleet := range r.LatencyMsByFleet {
		p99s[index] = fleet.All.P99
	}
	return slices.Index(p99s, slices.Sorted(slices.Values(p99s))[len(p99s)/2])
}

// listBreakdown returns the rows of the tenants, the periods, the median fleet and the floor.
func (r *Report) listBreakdown() (rows []latencyRow) {
	if tenants := r.LatencyMsByTenant; len(tenants.Large) > 0 {
		rows = append(rows, latencyRow{"small tenants", tenants.Small.All})
		for _, tenant := range tenants.Large {
			rows = append(rows, latencyRow{"tenant " + tenant.Tenant, tenant.All})
		}
		if len(r.LatencyMsByPeriod) > 0 && tenants.Small.Fault.Count > 0 {
			rows = append(rows, latencyRow{"fault, small", tenants.Small.Fault}, latencyRow{"fault, largest", tenants.Large[0].Fault})
		}
	}
	for _, period := range r.LatencyMsByPeriod {
		rows = append(rows, latencyRow{period.Name + ", small", period.Small})
		if period.Large.Count > 0 {
			rows = append(rows, latencyRow{period.Name + ", large", period.Large})
		}
	}
	if len(r.LatencyMsByFleet) > 1 {
		rows = append(rows, latencyRow{"median fleet", r.LatencyMsByFleet[r.findMedianFleet()].All})
	}
	if r.FloorMs != nil {
		rows = append(rows, latencyRow{"floor", r.FloorMs.LastFleet.All})
	}
	return rows
}

// getMaxStealCores returns the highest steal time of the fleets' machines.
func (r *Report) getMaxStealCores() (cores float64) {
	for _, fleet := range r.LatencyMsByFleet {
		if fleet.MachineCores != nil {
			cores = max(cores, fleet.MachineCores.Steal)
		}
	}
	return cores
}
