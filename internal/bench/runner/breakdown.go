package runner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// measureFleets completes the report's LatencyMsByFleet, which recordUsage has created.
func (r *run) measureFleets(timeline *report.Timeline, deliveries []checker.Delivery) {
	for index := range r.report.LatencyMsByFleet {
		r.report.LatencyMsByFleet[index].Windows = timeline.SplitWindows(r.selectChanges(deliveries, func(delivery checker.Delivery) history.Time {
			if delivery.Spread == nil {
				return 0
			}
			return delivery.Spread.GetFleetArrival(index)
		}))
	}
}

// measureMedianFleet covers the calls at indexes.
func (r *run) measureMedianFleet(timeline *report.Timeline, deliveries []checker.Delivery, indexes []int) report.Windows {
	var byFleet []report.Windows
	var changes []report.Change
	for fleetIndex := range r.report.LatencyMsByFleet {
		changes = changes[:0]
		for _, index := range indexes {
			if spread := deliveries[index].Spread; spread != nil && spread.GetFleetArrival(fleetIndex) != 0 {
				changes = append(changes, r.newChange(&r.evidence.Calls[index], deliveries[index], spread.GetFleetArrival(fleetIndex)))
			}
		}
		byFleet = append(byFleet, timeline.SplitWindows(changes))
	}
	return report.ComputeMedianWindows(byFleet)
}

// measureTenants sets the report's LatencyMsByTenant and LatencyMsByPeriod. A tenant is large if it is at any time of the run.
func (r *run) measureTenants(timeline *report.Timeline, deliveries []checker.Delivery) {
	var ownership workload.Ownership
	owners := make([]*workload.TenantSize, len(r.evidence.Calls))
	for index, call := range r.evidence.Calls {
		owners[index] = ownership.Apply(call.Operations)
	}
	var small []report.Change
	large := map[*workload.TenantSize][]report.Change{}
	// A period has the latencies of the small tenants and those of the large ones.
	periods := make([]struct {
		small, large []time.Duration
		smallIndexes []int
	}, len(r.workload.Periods))
	// callIndexes has the small tenants' calls under nil.
	callIndexes := map[*workload.TenantSize][]int{}
	for index := r.setupCount; index < len(owners); index++ {
		call, owner := &r.evidence.Calls[index], owners[index]
		finished := r.getFinishTime(call, deliveries[index])
		planned := &r.workload.Changes[index-r.setupCount]
		isLarge := owner != nil && (owner.IsLarge() || planned.IsOfLargeTenant)
		if finished == 0 || planned.Bulk && !isLarge {
			continue
		}
		change := r.newChange(call, deliveries[index], finished)
		if isLarge {
			large[owner], callIndexes[owner] = append(large[owner], change), append(callIndexes[owner], index)
		} else {
			small, callIndexes[nil] = append(small, change), append(callIndexes[nil], index)
		}
		for periodIndex, period := range r.workload.Periods {
			if latencies := &periods[periodIndex]; period.Contains(planned.At) && isLarge {
				latencies.large = append(latencies.large, change.Latency)
			} else if period.Contains(planned.At) {
				latencies.small, latencies.smallIndexes = append(latencies.small, change.Latency), append(latencies.smallIndexes, index)
			}
		}
	}
	for index, period := range r.workload.Periods {
		r.report.LatencyMsByPeriod = append(r.report.LatencyMsByPeriod, report.PeriodLatency{
			Name: period.Name, AtMs: report.ToMilliseconds(period.Start), EndMs: report.ToMilliseconds(period.End),
			Small: report.NewDistribution(periods[index].small), Large: report.NewDistribution(periods[index].large),
			SmallByMedianFleet: r.measureMedianFleet(timeline, deliveries, periods[index].smallIndexes).All,
		})
	}
	result := &r.report.LatencyMsByTenant
	result.Small, result.SmallByMedianFleet = timeline.SplitWindows(small), r.measureMedianFleet(timeline, deliveries, callIndexes[nil])
	for _, owner := range slices.SortedFunc(maps.Keys(large), func(a, b *workload.TenantSize) int {
		return cmp.Or(cmp.Compare(b.PeakPortCount, a.PeakPortCount), cmp.Compare(a.Name, b.Name))
	}) {
		result.Large = append(result.Large, report.TenantLatency{
			Tenant: owner.Name, PortCount: owner.PeakPortCount, Windows: timeline.SplitWindows(large[owner]),
			MedianFleet: r.measureMedianFleet(timeline, deliveries, callIndexes[owner]),
		})
	}
}
