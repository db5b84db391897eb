package runner

import (
	"cmp"
	"maps"
	"slices"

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

// measureTenants sets the report's LatencyMsByTenant. A tenant is large if it is at any time of the run.
func (r *run) measureTenants(timeline *report.Timeline, deliveries []checker.Delivery) {
	var ownership workload.Ownership
	owners := make([]*workload.TenantSize, len(r.evidence.Calls))
	for index, call := range r.evidence.Calls {
		owners[index] = ownership.Apply(call.Operations)
	}
	var small []report.Change
	large := map[*workload.TenantSize][]report.Change{}
	for index := r.setupCount; index < len(owners); index++ {
		call, owner := &r.evidence.Calls[index], owners[index]
		finished := r.getFinishTime(call, deliveries[index])
		switch {
		case finished == 0:
		case owner != nil && owner.IsLarge():
			large[owner] = append(large[owner], r.newChange(call, deliveries[index], finished))
		case !r.workload.Changes[index-r.setupCount].Bulk:
			small = append(small, r.newChange(call, deliveries[index], finished))
		}
	}
	result := &r.report.LatencyMsByTenant
	result.Small = timeline.SplitWindows(small)
	for _, owner := range slices.SortedFunc(maps.Keys(large), func(a, b *workload.TenantSize) int {
		return cmp.Or(cmp.Compare(b.PeakPortCount, a.PeakPortCount), cmp.Compare(a.Name, b.Name))
	}) {
		result.Large = append(result.Large, report.TenantLatency{Tenant: owner.Name, PortCount: owner.PeakPortCount, Windows: timeline.SplitWindows(large[owner])})
	}
}
