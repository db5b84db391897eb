package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
)

const (
	// convergenceTimeout is longer than the delivery bound, so a change that is still missing after it is a violation.
	convergenceTimeout = 6 * time.Second
	// A restarted controller gets this long to load its state, which suspends the promises that need it.
	baseStartAllowance        = 3 * time.Second
	startAllowancePerResource = 5 * time.Microsecond
	// collectionTimeout bounds the transfer of all evidence.
	collectionTimeout = 10 * time.Minute
	// listTimeout is several times what the final List takes at nalora-10x.
	listTimeout = 2 * time.Minute
)

func (r *run) collectEvidence(ctx context.Context) error {
	r.Logger.Info("collecting the evidence")
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	var lastVersion uint64
	for _, call := range r.evidence.Calls {
		lastVersion = max(lastVersion, call.Version)
	}
	// Whether a switch that is still behind lacks a change is for the checker to evaluate.
	_ = r.waitForSwitches(ctx, convergenceTimeout, lastVersion)
	r.collectionStart = history.Now()

	laterOffsets, err := r.measureClockOffsets(ctx)
	if err != nil {
		return err
	}
	for index, later := range laterOffsets {
		r.clockOffsets[index] = r.clockOffsets[index].Merge(later)
	}
	r.startCheck()
	r.snapshots, err = r.fleets.FetchSnapshots(ctx, r.clockOffsets)
	if err != nil {
		return err
	}
	var logs errgroup.Group
	logs.Go(func() (err error) {
		r.evidence.Switches, err = r.fleets.FetchSwitchLogs(ctx, r.clockOffsets)
		return err
	})
	// A cluster that has collapsed cannot be listed. The checker then reports the missing evidence.
	if err := waitUntil(ctx, listTimeout, "the final intent", r.listResources); err != nil {
		r.addWarning(err.Error())
	}
	for _, pooled := range r.loadClients.clients {
		statistics := pooled.GetStatistics()
		r.report.ClientRetries += statistics.Retries
		r.report.ClientHedges += statistics.Hedges
	}
	if r.cluster == nil {
		r.monitor.Close()
		r.Logger.Info("the controllers are no longer needed")
	}
	return logs.Wait()
}

func (r *run) listResources(ctx context.Context) error {
	var resources []*holdfastv1.Resource
	request := &holdfastv1.ListRequest{PageSize: 10_000}
	for {
		response, err := r.api.Intent().List(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		resources = append(resources, response.Msg.Resources...)
		request.PageToken = response.Msg.NextPageToken
		if request.PageToken == "" {
			r.evidence.Resources = resources
			return nil
		}
	}
}

// addFaultsToEvidence tells the checker when promises were suspended, and when writes had to be refused.
func (r *run) addFaultsToEvidence() {
	voterCount := r.topology.GetVoterCount()
	startAllowance := baseStartAllowance + time.Duration(len(r.workload.Initial))*startAllowancePerResource
	limited := fault.LimitOutages(r.events, voterCount, startAllowance)
	for _, loss := range fault.FindPossibleMajorityLoss(limited, voterCount) {
		r.evidence.Outages = append(r.evidence.Outages, history.Outage{Start: r.toRecordTime(loss.Start), End: r.toRecordTime(loss.End)})
	}
	for _, event := range r.events {
		if len(event.Hypervisors) > 0 {
			r.evidence.Outages = append(r.evidence.Outages, history.Outage{
				Start: r.toRecordTime(event.Start), End: r.toRecordTime(event.Available), Hypervisors: event.Hypervisors,
			})
		}
	}
	for _, loss := range fault.FindCertainMajorityLoss(r.events, voterCount) {
		recorded := history.MajorityLoss{Start: r.toRecordTime(loss.Start), End: r.toRecordTime(loss.End), RefusalExpected: true}
		unresponsive := map[string]bool{}
		for _, event := range limited {
			if event.Controller != "" && !event.Action.NeedsProxies() && loss.Overlaps(fault.Interval{Start: event.Start, End: event.Available}) {
				unresponsive[event.Controller] = true
				recorded.RefusalExpected = recorded.RefusalExpected && !event.Action.IsSilent()
			}
		}
		for _, controller := range r.listProbedControllers() {
			if !unresponsive[controller.Name] {
				recorded.Responsive = append(recorded.Responsive, controller.Name)
			}
		}
		r.evidence.MajorityLosses = append(r.evidence.MajorityLosses, recorded)
	}
}

// startCheck lets the checker model the calls while the rest of the evidence is transferred.
func (r *run) startCheck() {
	var clockUncertainty time.Duration
	for _, offset := range r.clockOffsets {
		clockUncertainty = max(clockUncertainty, offset.Uncertainty)
	}
	r.report.ClockUncertaintyMs = report.ToMilliseconds(clockUncertainty)
	r.evidence.Hypervisors = r.hypervisors
	r.finishCheck = checker.Start(&r.evidence, checker.Options{
		Seed: r.Seed, ClockUncertainty: clockUncertainty, TimedApart: r.listOpenVSwitchHypervisors(),
		Logger: r.Logger, OnDeliveries: r.measureLatencies,
	})
}

// checkEvidence completes the report.
func (r *run) checkEvidence() {
	r.Logger.Info("checking the promises")
	r.addFaultsToEvidence()
	if slices.ContainsFunc(r.evidence.Calls, func(call history.Call) bool { return call.Outcome == history.Unknown }) {
		r.addWarning("some changes have no outcome; the expected tables lack them, so wrong tables and redundant writes may follow from that")
	}
	verdict := r.finishCheck()

	result := &r.report
	result.Violations = append(result.Violations, verdict.Violations...)
	for kind, count := range verdict.ViolationCounts {
		result.ViolationCounts[kind] += count
	}
	result.RedundantWrites, result.RejectedBatches, result.Coverage = verdict.RedundantWrites, verdict.RejectedBatches, verdict.Coverage
	result.SwitchCount, result.FlowsPerSwitchMean = len(r.hypervisors), roundToHundredths(verdict.FlowsPerSwitchMean)
	result.FanOutMean, result.FanOutP99 = roundToHundredths(verdict.FanOutMean), verdict.FanOutP99
	err := r.Profile.ValidateShape(verdict.FlowsPerSwitchMean, verdict.FanOutMean, verdict.FanOutP99)
	result.ProfileValid = err == nil
	if err != nil && !r.Scenario.Idle {
		r.addWarning(err.Error())
	}
}

// measureLatencies sets the report's latency and failover figures, and logs the main ones, because a large check takes longer.
func (r *run) measureLatencies(deliveries []checker.Delivery) {
	result := &r.report
	result.AddTimeline(&report.Timeline{
		Load: r.loadInterval, VoterCount: r.topology.GetVoterCount(), Events: r.events, Stalls: r.stalls, Elections: r.monitor.GetElections(),
		Changes: r.measureChanges(deliveries), OpenVSwitchChanges: r.measureOpenVSwitchChanges(deliveries), Snapshots: r.measureSnapshots(),
	})
	format := func(d report.Distribution) string { return fmt.Sprintf("%g/%g/%g", d.P50, d.P99, d.Max) }
	r.Logger.Info("latency in ms as p50/p99/max; the check continues",
		"steady", format(result.LatencyMs.Steady), "fault", format(result.LatencyMs.Fault), "recovery", format(result.LatencyMs.Recovery),
		"acknowledgement", format(result.AcknowledgementMs), "convergence", result.ConvergenceMs, "false_failovers", result.FalseFailovers)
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
		finished := delivery.Arrived
		switch {
		case delivery.Undelivered || call.Outcome == history.Unknown:
			finished = r.collectionStart // A violation, and a sample of at least this length.
		case delivery.FanOut == 0:
			finished = call.Returned
		case finished == 0:
			continue // No affected hypervisor has an agent.
		}
		latency := finished.Sub(call.Scheduled)
		if r.workload.Changes[index].Bulk {
			bulkLatencies = append(bulkLatencies, latency)
		} else {
			changes = append(changes, report.Change{Scheduled: r.fromRecordTime(call.Scheduled), Latency: latency, Acknowledgement: call.Returned.Sub(call.Scheduled), FanOut: delivery.FanOut})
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

// measureOpenVSwitchChanges returns the latency samples of the changes that affect a real Open vSwitch.
func (r *run) measureOpenVSwitchChanges(deliveries []checker.Delivery) (changes []report.Change) {
	for index, call := range r.evidence.Calls[r.setupCount:] {
		if delivery := deliveries[r.setupCount+index]; delivery.ArrivedApart != 0 && !r.workload.Changes[index].Bulk {
			changes = append(changes, report.Change{Scheduled: r.fromRecordTime(call.Scheduled), Latency: delivery.ArrivedApart.Sub(call.Scheduled), FanOut: delivery.FanOut})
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
