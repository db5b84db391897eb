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
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// awaitedReportTimeout is how long a master waits for the reports that a ListSwitchStates call asks for.
const awaitedReportTimeout = 25 * time.Millisecond

// portStatusState is what a controller keeps for the status of ports.
type portStatusState struct {
	publisher *portstatus.Publisher
	tracker   portstatus.Tracker
	source    portstatus.Source
	tables    *portstatus.Tables
	refreshes sharedComputation[struct{}]
}

func (c *controller) initializePortStatus() {
	c.ports.publisher = portstatus.NewPublisher(c.sessionServer.ListSessions)
	c.ports.source = portstatus.Source{
		Feed: c.machine.Feed, Tracker: &c.ports.tracker, ShareSnapshot: c.machine.ShareSnapshot,
		RefreshTracker: func() { c.refreshSwitchStates(listHypervisors) }, WaitForRead: c.waitForRead,
		ReserveMemory: func(ctx context.Context, byteCount int) error {
			return apiserver.ReserveStreamResponse(ctx, 0, byteCount)
		},
	}
	c.ports.tables = portstatus.NewTables(c.ports.source)
}

func (s peerService) ListSwitchStates(ctx context.Context, call *connect.Request[peerapi.ListSwitchStatesRequest]) (*connect.Response[peerapi.ListSwitchStatesResponse], error) {
	if name := call.Msg.RelayTo; name != "" {
		call.Msg.RelayTo = ""
		response, err := peers.ForwardCall(ctx, s.peers, name, call.Msg, peers.Client.ListSwitchStates)
		if err != nil {
			return nil, err
		}
		response.IsRelayed = true
		return connect.NewResponse(response), nil
	}
	ctx, cancel := context.WithTimeout(ctx, awaitedReportTimeout)
	defer cancel()
	s.sessionServer.WaitForVersion(ctx, call.Msg.AwaitedVersion, call.Msg.AwaitedHypervisors)
	return connect.NewResponse(s.ports.publisher.ListChanges(call.Msg)), nil
}

// refreshSwitchStates repeats its round while one of the hypervisors of interest may be changing masters.
func (c *controller) refreshSwitchStates(listOfInterest func(*intent.Snapshot) []string) {
	for isMoving := true; isMoving; {
		c.runSwitchStateRound()
		tracker, now := &c.ports.tracker, time.Now()
		if tracker.IsWarm(now) {
			return
		}
		snapshot := c.machine.GetHypervisorSnapshot()
		isMoving = false
		for _, hypervisor := range listOfInterest(snapshot) {
			if mastership := snapshot.GetMastership(hypervisor); mastership.Epoch != 0 && tracker.MayBeMoving(now, hypervisor, mastership.Controller) {
				tracker.Await(hypervisor, mastership.Epoch)
				isMoving = true
			}
		}
	}
}

// runSwitchStateRound asks every member what has changed, in a round that all callers share.
func (c *controller) runSwitchStateRound() {
	c.ports.refreshes.getResult(func(ctx context.Context) struct{} {
		start, members := time.Now(), c.node.GetStatus().Members
		ctx, cancel := context.WithTimeout(ctx, peers.ReportTimeout)
		defer cancel()
		var names []string
		for _, member := range members {
			names = append(names, member.Name)
		}
		requests := c.ports.tracker.TakeRequests(names)
		peers.CallMembers(members, func(member consensus.Member) error {
			ctx, cancel := c.peers.LimitCallToSuspect(ctx, member.Name, func() bool { return time.Since(start) >= peers.SuspectReportTimeout })
			defer cancel()
			master := c.peers.GetRelayingClient(member)
			response, err := master.ListSwitchStates(ctx, connect.NewRequest(requests[member.Name]))
			if err == nil { // Otherwise the member's reports expire.
				c.ports.tracker.RecordResponse(time.Now(), member.Name, requests[member.Name], response.Msg)
			}
			return err
		})
		return struct{}{}
	})
}

// readPortStatuses waits for the masters, so the caller must hold no gate. The bindings were read at version.
func (c *controller) readPortStatuses(ctx context.Context, version uint64, bindings ...portstatus.Binding) (statuses []*holdfastv1.PortStatus, err error) {
	if len(bindings) == 0 {
		return nil, nil
	}
	tracker, now, reports := &c.ports.tracker, time.Now(), portstatus.Reports{}
	for _, binding := range bindings {
		for _, hypervisor := range binding.ListHypervisors() {
			reports[hypervisor] = tracker.GetSwitch(now, hypervisor)
			if reports[hypervisor].Version < binding.Version {
				tracker.Await(hypervisor, binding.Version)
			}
		}
	}
	c.refreshSwitchStates(func(*intent.Snapshot) []string { return slices.Collect(maps.Keys(reports)) })
	now = time.Now()
	for hypervisor := range reports {
		reports[hypervisor] = tracker.GetSwitch(now, hypervisor)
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
