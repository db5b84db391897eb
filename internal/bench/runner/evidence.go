package runner

import (
	"context"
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
	r.fetchTraces(ctx)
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
			r.evidence.Outages = append(r.evidence.Outages, r.newAgentOutage(event))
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

func (r *run) newAgentOutage(event fault.Event) history.Outage {
	return history.Outage{Start: r.toRecordTime(event.Start), End: r.toRecordTime(event.Available), Hypervisors: event.Hypervisors}
}

// startCheck lets the checker model the calls while the rest of the evidence is transferred.
func (r *run) startCheck() {
	var clockUncertainty time.Duration
	for _, offset := range r.clockOffsets {
		clockUncertainty = max(clockUncertainty, offset.Uncertainty)
	}
	r.report.ClockUncertaintyMs = report.ToMilliseconds(clockUncertainty)
	r.evidence.Hypervisors = r.hypervisors
	var unreachable []history.Outage
	for _, event := range r.events {
		if event.Action.DisconnectsAgents() {
			unreachable = append(unreachable, r.newAgentOutage(event))
		}
	}
	r.finishCheck = checker.Start(&r.evidence, checker.Options{
		Seed: r.Seed, ClockUncertainty: clockUncertainty, TimedApart: r.listOpenVSwitchHypervisors(),
		Unreachable: unreachable, FleetCount: len(r.topology.Fleets), FleetIndexes: r.fleets.AssignFleets(r.hypervisors),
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
