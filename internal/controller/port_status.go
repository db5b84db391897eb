package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// portStatusState is what a controller keeps for the status of ports.
type portStatusState struct {
	source portstatus.Source
	tables *portstatus.Tables
}

func (c *controller) initializePortStatus() {
	c.switches.publisher = switchstate.NewPublisher(c.sessionServer.TakeSessionChanges)
	c.ports.source = portstatus.Source{
		Feed: c.machine.Feed, Switches: &c.machine.Switches, ShareSnapshot: c.machine.ShareSnapshot, WaitForRead: c.waitForRead,
		RefreshSwitches: func() {
			c.renewOpenRequests()
			c.refreshSwitchStates(func(snapshot *intent.Snapshot) []string {
				return c.machine.Switches.ListUnreported(time.Now(), snapshot)
			})
		},
		ReserveMemory: func(ctx context.Context, byteCount int) error {
			return apiserver.ReserveStreamResponse(ctx, 0, byteCount)
		},
	}
	c.ports.tables = portstatus.NewTables(c.ports.source)
}

// refreshSwitchStates repeats its round while one of the hypervisors of interest may be changing masters.
func (c *controller) refreshSwitchStates(listOfInterest func(*intent.Snapshot) []string) {
	for isMoving := true; isMoving; {
		c.runSwitchStateRound()
		table, now := &c.machine.Switches, time.Now()
		if table.IsWarm(now) {
			return
		}
		snapshot := c.machine.GetHypervisorSnapshot()
		isMoving = false
		for _, hypervisor := range listOfInterest(snapshot) {
			if mastership := snapshot.GetMastership(hypervisor); mastership.Epoch != 0 && table.MayBeMoving(now, hypervisor, mastership.Controller) {
				table.Await(hypervisor, mastership.Epoch)
				isMoving = true
			}
		}
	}
}

// readPortStatuses waits for the masters, so the caller must hold no gate. The bindings were read at version.
func (c *controller) readPortStatuses(ctx context.Context, version uint64, bindings ...portstatus.Binding) (statuses []*holdfastv1.PortStatus, err error) {
	if len(bindings) == 0 {
		return nil, nil
	}
	table, now, reports := &c.machine.Switches, time.Now(), portstatus.Reports{}
	for _, binding := range bindings {
		for _, hypervisor := range binding.ListHypervisors() {
			if reports[hypervisor] = table.GetSwitch(now, hypervisor); reports[hypervisor].Version < binding.GetSwitchVersion() {
				table.Await(hypervisor, binding.GetSwitchVersion())
			} else {
				table.Await(hypervisor, 0)
			}
		}
	}
	c.refreshSwitchStates(func(*intent.Snapshot) []string { return slices.Collect(maps.Keys(reports)) })
	now = time.Now()
	for hypervisor := range reports {
		reports[hypervisor] = table.GetSwitch(now, hypervisor)
	}
	filter := intent.Filter{Kind: intent.KindPort}
	if len(bindings) == 1 {
		filter.ID = bindings[0].ID
	}
	isSuperseded, err := c.ports.source.FindSuperseded(ctx, filter, version)
	if _, isCompacted := errors.AsType[*watch.CompactedError](err); isCompacted {
		return nil, apiserver.NewRefusal(apiserver.ReasonNotReady, err) // The replica has installed a checkpoint meanwhile.
	}
	for _, binding := range bindings {
		statuses = append(statuses, binding.GetStatus(reports, isSuperseded[binding.ID]))
	}
	return statuses, err
}

func (s intentService) WaitForPort(ctx context.Context, call *connect.Request[holdfastv1.WaitForPortRequest]) (*connect.Response[holdfastv1.PortStatus], error) {
	deadline, err := getWaitDeadline(call.Msg.TimeoutMs)
	if err != nil {
		return nil, err
	}
	for {
		var binding portstatus.Binding
		var version uint64
		if err := s.inspectReplica(ctx, func(replica *intent.Snapshot) {
			binding, version = portstatus.FindBinding(replica, call.Msg.Id), replica.GetVersion()
		}); err != nil {
			return nil, err
		}
		if binding.Version == 0 {
			return nil, newError(connect.CodeNotFound, "port %q does not exist", call.Msg.Id)
		}
		statuses, err := s.readPortStatuses(ctx, version, binding)
		if err != nil {
			return nil, err
		}
		if statuses[0].IsActive() || !time.Now().Before(deadline) {
			return connect.NewResponse(statuses[0]), nil
		}
		if err := cmp.Or(ctx.Err(), s.checkAvailable()); err != nil {
			return nil, err
		}
	}
}

func (s intentService) WatchPortStatus(ctx context.Context, call *connect.Request[holdfastv1.WatchRequest], stream *connect.ServerStream[holdfastv1.WatchPortStatusResponse]) error {
	filter, _, err := s.startWatch(ctx, call.Msg)
	if err != nil {
		return err
	}
	if filter.Kind != 0 && filter.Kind != intent.KindPort {
		return newError(connect.CodeInvalidArgument, "kind is %q, expected port or none", call.Msg.Kind)
	}
	watcher, err := s.ports.tables.NewWatcher(ctx, filter, call.Msg.FromVersion)
	if holdfastv1.FindRefusal(err) != nil {
		return err
	} else if err != nil {
		return convertWatchError(err)
	}
	defer watcher.Close()
	isInBatch := false
	return serveWatch(ctx, s.controller, stream, watcher.GetRetainedBytes, func(isHeartbeat bool) (*holdfastv1.WatchPortStatusResponse, <-chan struct{}, error) {
		response, changed, err := watcher.Read()
		if errors.Is(err, portstatus.ErrWatcherTooSlow) {
			return nil, nil, apiserver.NewRefusal(apiserver.ReasonOverloaded, err)
		}
		if len(response.Statuses) == 0 && !isHeartbeat && !isInBatch {
			return nil, changed, nil
		}
		isInBatch = response.IsIncomplete
		if !isInBatch {
			response.HistoryId = s.getHistoryID(response.Version)
		}
		return response, changed, nil
	})
}
