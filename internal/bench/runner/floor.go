package runner

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/floor"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
)

// The floor gets one probe for changesPerProbe changes, within these intervals, so that its syncs stay a small part of the disk's.
const (
	changesPerProbe                    = 20
	minProbeInterval, maxProbeInterval = 20 * time.Millisecond, 100 * time.Millisecond
)

// runFloor sends probes until ctx ends.
func (r *run) runFloor(ctx context.Context) ([]floor.Probe, error) {
	if r.DisableFloor || len(r.workload.Changes) == 0 || r.cluster == nil && !r.topology.HasFloor {
		return nil, nil
	}
	changes := r.workload.Changes
	interval := min(max(changes[len(changes)-1].At*changesPerProbe/time.Duration(len(changes)), minProbeInterval), maxProbeInterval)
	if r.cluster != nil {
		return r.runLocalFloor(ctx, interval)
	}
	config, err := floor.NewConfig(r.topology)
	if err != nil {
		return nil, err
	}
	socket, err := floor.Listen("")
	if err != nil {
		return nil, err
	}
	return floor.RunDriver(ctx, config, socket, interval)
}

// runLocalFloor runs every role in this process, which does not depend on the build of the controllers and the fleets.
func (r *run) runLocalFloor(ctx context.Context, interval time.Duration) (probes []floor.Probe, err error) {
	voterCount, receiverCount := r.topology.GetVoterCount(), len(r.topology.Fleets)
	sockets, addresses := make([]*net.UDPConn, voterCount+receiverCount+1), make([]netip.AddrPort, voterCount+receiverCount+1)
	for index := range sockets {
		if sockets[index], err = floor.Listen("127.0.0.1:0"); err != nil {
			return nil, err
		}
		defer sockets[index].Close()
		addresses[index] = sockets[index].LocalAddr().(*net.UDPAddr).AddrPort()
	}
	config := floor.Config{
		ClusterID: r.topology.ClusterID, Voters: addresses[:voterCount], Receivers: addresses[voterCount:][:receiverCount],
		SyncDelay: r.Local.SyncDelay, RoundTrip: r.Local.RoundTrip,
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range voterCount {
		group.Go(func() error { return floor.RunVoter(ctx, config, index, sockets[index], r.Local.Directory) })
	}
	for index := range receiverCount {
		group.Go(func() error { return floor.RunReceiver(ctx, config, index, sockets[voterCount+index]) })
	}
	group.Go(func() (err error) {
		probes, err = floor.RunDriver(ctx, config, sockets[len(sockets)-1], interval)
		return err
	})
	err = group.Wait()
	return probes, err
}

// measureFloor sets the report's FloorMs, unless no probe has arrived.
func (r *run) measureFloor(timeline *report.Timeline) {
	var last []report.Change
	byFleet := make([][]report.Change, len(r.topology.Fleets))
	for _, probe := range r.floorProbes {
		scheduled := r.fromRecordTime(probe.Scheduled)
		for index, arrived := range probe.Arrivals {
			if arrived != 0 {
				byFleet[index] = append(byFleet[index], report.Change{Scheduled: scheduled, Latency: arrived.Sub(probe.Scheduled)})
			}
		}
		if !slices.Contains(probe.Arrivals, 0) {
			last = append(last, report.Change{Scheduled: scheduled, Latency: slices.Max(probe.Arrivals).Sub(probe.Scheduled)})
		}
	}
	if len(slices.Concat(byFleet...)) == 0 {
		if len(r.floorProbes) > 1 {
			r.addWarning("no probe of the floor arrived; it needs UDP between all machines")
		}
		return
	}
	r.report.FloorMs = &report.Floor{LastFleet: timeline.SplitWindows(last)}
	for _, changes := range byFleet {
		r.report.FloorMs.ByFleet = append(r.report.FloorMs.ByFleet, timeline.SplitWindows(changes))
	}
}
