package runner

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
)

// measureLatencies sets the report's latency and failover figures, and logs the main ones, because a large check takes longer.
func (r *run) measureLatencies(deliveries []checker.Delivery) {
	result := &r.report
	timeline := &report.Timeline{
		Load: r.loadInterval, VoterCount: r.topology.GetVoterCount(), Events: r.events, Stalls: r.stalls, Elections: r.monitor.GetElections(),
		Changes: r.measureChanges(deliveries), Snapshots: r.measureSnapshots(),
		OpenVSwitchChanges: r.selectChanges(deliveries, func(delivery checker.Delivery) history.Time { return delivery.ArrivedApart }),
		UnreachableChanges: r.selectChanges(deliveries, func(delivery checker.Delivery) history.Time { return delivery.ArrivedUnreachable }),
	}
	result.AddTimeline(timeline)
	format := func(d report.Distribution) string { return fmt.Sprintf("%g/%g/%g", d.P50, d.P99, d.Max) }
	r.Logger.Info("latency in ms as p50/p99/max; the check continues",
		"steady", format(result.LatencyMs.Steady), "fault", format(result.LatencyMs.Fault), "recovery", format(result.LatencyMs.Recovery),
		"acknowledgement", format(result.AcknowledgementMs), "convergence", result.ConvergenceMs, "false_failovers", result.FalseFailovers)
	r.measureFleets(timeline, deliveries)
	r.measureTenants(timeline, deliveries)
	if tenants := result.LatencyMsByTenant; len(tenants.Large) > 0 {
		r.Logger.Info("latency of the median fleet", "small_steady", format(tenants.SmallByMedianFleet.Steady), "small_fault", format(tenants.SmallByMedianFleet.Fault),
			"largest_steady", format(tenants.Large[0].MedianFleet.Steady), "largest_fault", format(tenants.Large[0].MedianFleet.Fault))
	}
	r.measureFloor(timeline)
	r.measurePhases(timeline, deliveries)
}

// measureChanges sets the report's figures of the calls, and returns the latency samples.
func (r *run) measureChanges(deliveries []checker.Delivery) (changes []report.Change) {
	var commitTimes []time.Time
	var sendDelays, acknowledgements, bulkLatencies []time.Duration
	start := r.toRecordTime(r.loadInterval.Start)
	lastReturn := start
	for index, call := range r.evidence.Calls[r.setupCount:] {
		delivery := deliveries[r.setupCount+index]
		sendDelays = append(sendDelays, call.Sent.Sub(call.Scheduled))
		if call.Outcome == history.Acknowledged {
			acknowledgements = append(acknowledgements, call.Returned.Sub(call.Scheduled))
			lastReturn = max(lastReturn, call.Returned)
			commitTimes = append(commitTimes, r.fromRecordTime(call.Returned))
		}
		if finished := r.getFinishTime(&call, delivery); finished != 0 && r.workload.Changes[index].Bulk {
			bulkLatencies = append(bulkLatencies, finished.Sub(call.Scheduled))
		} else if finished != 0 {
			changes = append(changes, r.newChange(&call, delivery, finished))
		}
	}
	result := &r.report
	result.SendDelayMs, result.AcknowledgementMs = report.NewDistribution(sendDelays), report.NewDistribution(acknowledgements)
	if len(sendDelays) > 0 {
		result.LongestCommitGapMs = report.ToMilliseconds(report.FindLongestGap(commitTimes, fault.Interval{
			Start: r.loadInterval.Start, End: r.fromRecordTime(r.evidence.Calls[len(r.evidence.Calls)-1].Scheduled),
		}))
	}
	result.BulkLatencyMs = report.NewDistribution(bulkLatencies)
	result.DurationMs = report.ToMilliseconds(r.loadInterval.End.Sub(r.loadInterval.Start))
	result.ChangesAcknowledged = len(acknowledgements)
	if result.ChangesAcknowledged > 0 {
		result.ChangesPerSecond = roundToHundredths(float64(result.ChangesAcknowledged) / lastReturn.Sub(start).Seconds())
	}
	return changes
}

// getFinishTime returns the end of call's latency, or 0 if no affected hypervisor had a reachable agent.
func (r *run) getFinishTime(call *history.Call, delivery checker.Delivery) history.Time {
	switch {
	case delivery.Undelivered || call.Outcome == history.Unknown:
		return r.collectionStart // A violation, and a sample of at least this length.
	case delivery.FanOut == 0:
		return call.Returned
	}
	return delivery.Arrived
}

func (r *run) newChange(call *history.Call, delivery checker.Delivery, finished history.Time) report.Change {
	return report.Change{
		Scheduled: r.fromRecordTime(call.Scheduled), Latency: finished.Sub(call.Scheduled), Acknowledgement: call.Returned.Sub(call.Scheduled), FanOut: delivery.FanOut,
	}
}

// selectChanges returns a latency sample for each change, other than a bulk one, for which getArrival does not return 0.
func (r *run) selectChanges(deliveries []checker.Delivery, getArrival func(checker.Delivery) history.Time) (changes []report.Change) {
	for index, delivery := range deliveries[r.setupCount:] {
		if arrived := getArrival(delivery); arrived != 0 && !r.workload.Changes[index].Bulk {
			changes = append(changes, r.newChange(&r.evidence.Calls[r.setupCount+index], delivery, arrived))
		}
	}
	return changes
}

// measureSnapshots also sets the cold start time, from each switch's first snapshot.
func (r *run) measureSnapshots() (snapshots []report.Snapshot) {
	for _, snapshot := range r.snapshots {
		sweptAt := r.fromRecordTime(snapshot.SweptAt)
		if snapshot.PreviousMaster == "" {
			start := r.agentsStart
			if r.lateAgentsStart.After(start) && sweptAt.After(r.lateAgentsStart) {
				start = r.lateAgentsStart
			}
			r.report.ColdStartMs = max(r.report.ColdStartMs, report.ToMilliseconds(sweptAt.Sub(start)))
		}
		preference := r.preferences[snapshot.Hypervisor]
		snapshots = append(snapshots, report.Snapshot{
			Hypervisor: snapshot.Hypervisor, SweptAt: sweptAt, PreviousMaster: snapshot.PreviousMaster, Master: snapshot.Master,
			Upgrade: slices.Index(preference, snapshot.Master) < slices.Index(preference, snapshot.PreviousMaster),
			Reason:  snapshot.Reason, Abandoned: snapshot.Abandoned, EntryCount: snapshot.EntryCount, ByteCount: snapshot.ByteCount,
		})
	}
	slices.SortFunc(snapshots, func(a, b report.Snapshot) int { return a.SweptAt.Compare(b.SweptAt) })
	return snapshots
}
