package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/phase"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

const (
	// maxFetchedEventCount bounds the driver's memory. Each process gets an equal share.
	maxFetchedEventCount = 80_000_000
	// traceTimeout bounds the transfer of one trace, so that a stopped controller does not hold up the report.
	traceTimeout = 30 * time.Second
)

// selectTraceSize returns the size of each process's trace, for about a minute of load, or 0 for none.
func (r *run) selectTraceSize() int {
	const baseSize, sizePerAgent = 8 << 20, 32 << 10
	if r.DisablePhases {
		return 0
	}
	size := min(baseSize+sizePerAgent*len(r.hypervisors), phasetrace.MaxFileSize)
	if r.Topology != nil {
		return size
	}
	// The agents need most of a small /dev/shm, such as a container's.
	var memory unix.Statfs_t
	if unix.Statfs("/dev/shm", &memory) == nil {
		processCount := r.Local.VoterCount + r.Local.NonVoterCount + r.getLocalFleetCount()
		size = min(size, int(memory.Bavail)*int(memory.Bsize)/4/processCount)
	}
	return size &^ (1<<20 - 1)
}

// fetchTraces sets r.traces. A process without a trace only reduces the sample, so that is no error.
func (r *run) fetchTraces(ctx context.Context) {
	if r.traceSize == 0 {
		return
	}
	controllers, fleets := r.topology.Controllers, r.topology.Fleets
	r.traces = make([]phase.Process, len(controllers)+len(fleets))
	var group errgroup.Group
	fetch := func(process *phase.Process, baseURL string) {
		group.Go(func() error {
			if err := r.fetchTrace(ctx, process, baseURL); err != nil && !errors.Is(err, phasetrace.ErrNotRecording) {
				return fmt.Errorf("the phases lack the trace of %s: %w", process.Name, err)
			}
			return nil
		})
	}
	for index, controller := range controllers {
		r.traces[index] = phase.Process{Name: controller.Name, IsVoter: controller.Voter}
		fetch(&r.traces[index], "http://"+controller.MetricsAddress)
	}
	for index, fleet := range fleets {
		r.traces[len(controllers)+index] = phase.Process{Name: fleet.Name}
		fetch(&r.traces[len(controllers)+index], "https://"+fleet.Address)
	}
	if err := group.Wait(); err != nil {
		r.addWarning(err.Error())
	}
}

func (r *run) fetchTrace(ctx context.Context, process *phase.Process, baseURL string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	if r.cluster == nil {
		offset, err := benchfleet.MeasureClockOffset(func() (history.Time, error) {
			empty, err := phasetrace.Fetch(ctx, r.httpClient, baseURL, 0)
			return history.Time(empty.UnixMicroseconds * 1000), err
		})
		if err != nil {
			return err
		}
		process.ClockOffset = offset.Offset
	}
	process.Trace, err = phasetrace.Fetch(ctx, r.httpClient, baseURL, maxFetchedEventCount/len(r.traces))
	return err
}

// measurePhases sets the report's PhasesMs, unless no process has recorded anything.
func (r *run) measurePhases(timeline *report.Timeline, deliveries []checker.Delivery) {
	eventCount := 0
	for _, trace := range r.traces {
		eventCount += len(trace.Events)
	}
	if eventCount == 0 {
		return
	}
	index := phase.NewIndex(r.traces, r.topology.GetVoterCount())
	r.traces = nil
	var traced []report.TracedChange
	for callIndex, call := range r.evidence.Calls[r.setupCount:] {
		delivery := deliveries[r.setupCount+callIndex]
		if delivery.Spread == nil || !delivery.Spread.IsSampled || r.workload.Changes[callIndex].Bulk {
			continue
		}
		path, isFound := index.FindPath(phase.Change{
			RequestKey: call.RequestKey, Version: call.Version, Scheduled: call.Scheduled, Sent: call.Sent, Arrived: delivery.Arrived, Hypervisor: delivery.Spread.LastHypervisor,
		})
		if isFound {
			traced = append(traced, report.TracedChange{
				Change: r.newChange(&call, delivery, delivery.Arrived), Path: path,
				HalfLatency: delivery.Spread.Half.Sub(call.Scheduled), MostLatency: delivery.Spread.Most.Sub(call.Scheduled),
			})
		}
	}
	r.report.AddPhases(timeline, traced, func(period fault.Interval) []phase.Milestone {
		return index.FindMilestones(r.toRecordTime(period.Start), r.toRecordTime(period.End))
	})
}
