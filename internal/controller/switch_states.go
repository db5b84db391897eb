package controller

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file fills the switchstate.Table of the state machine. The reports that the controllers exchange every
// second carry the changes. A caller that needs the present state of a switch asks only its master. While ports
// are watched, each master also has an open request, which it answers at its next change.

const (
	// awaitedReportTimeout is how long a master waits for the reports that a ListSwitchStates call asks for.
	awaitedReportTimeout = 25 * time.Millisecond
	// An open request lasts up to changeWaitTimeout, and the master checks its sessions every changePollInterval.
	changeWaitTimeout  = time.Second
	changePollInterval = 25 * time.Millisecond
)

// switchStateExchange is what a controller keeps to publish and to follow the switches' states.
type switchStateExchange struct {
	publisher *switchstate.Publisher
	rounds    sharedComputation[struct{}]
	// openRequests is the set of the names of the members that have an open request.
	openRequests sync.Map
}

func (s peerService) ListSwitchStates(ctx context.Context, call *connect.Request[peerapi.ListSwitchStatesRequest]) (*connect.Response[peerapi.ListSwitchStatesResponse], error) {
	request := call.Msg
	if name := request.RelayTo; name != "" {
		request.RelayTo = ""
		response, err := peers.ForwardCall(ctx, s.peers, name, request, peers.Client.ListSwitchStates)
		if err != nil {
			return nil, err
		}
		response.IsRelayed = true
		return connect.NewResponse(response), nil
	}
	for deadline := time.Now().Add(changeWaitTimeout); request.WaitsForChange && time.Now().Before(deadline) && !s.stopping.Load(); {
		if s.switches.publisher.HasChanges(request) || wait.Sleep(ctx, changePollInterval) != nil {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, awaitedReportTimeout)
	defer cancel()
	s.sessionServer.WaitForVersion(ctx, request.AwaitedVersion, request.AwaitedHypervisors)
	return connect.NewResponse(s.listSwitchChanges(request)), nil
}

func (c *controller) listSwitchChanges(request *peerapi.ListSwitchStatesRequest) *peerapi.ListSwitchStatesResponse {
	response := c.switches.publisher.ListChanges(request)
	response.ClusterId, response.Origin = c.node.GetClusterID(), c.node.GetOrigin()
	return response
}

// recordSwitchStates reports whether the table now has the sessions of the member called name. response may be nil.
// The versions of another cluster incarnation, or of any while this controller has none, would confirm what no switch has.
func (c *controller) recordSwitchStates(name string, request *peerapi.ListSwitchStatesRequest, response *peerapi.ListSwitchStatesResponse) bool {
	clusterID := c.node.GetClusterID()
	if response == nil || clusterID == "" || (&holdfastv1.LocalStatus{ClusterId: response.ClusterId, Origin: response.Origin}).IsInOtherCluster(clusterID, c.node.GetOrigin()) {
		return false
	}
	return c.machine.Switches.RecordResponse(time.Now(), name, request, response)
}

// readLocalSwitchStates brings the table up to date with this controller's sessions.
func (c *controller) readLocalSwitchStates() {
	request := c.machine.Switches.NewRequest(time.Now(), c.config.Name)
	c.recordSwitchStates(c.config.Name, request, c.listSwitchChanges(request))
}

// gatherReportsWithStates is peers.Clients.GatherReportsWith, and updates the table. hasAllStates is false if it still lacks a member that has answered.
func (c *controller) gatherReportsWithStates(ctx context.Context, includesAgents bool, suspectTimeout time.Duration) (reports []peers.MemberReport, hasAllStates bool) {
	reports = c.peers.GatherReportsWith(ctx, suspectTimeout, func(name string) *peerapi.GetReportRequest {
		return &peerapi.GetReportRequest{IncludeAgents: includesAgents, SwitchStates: c.machine.Switches.NewRequest(time.Now(), name), State: c.machine.Checker.NewQuery(name)}
	})
	c.compareStates(reports)
	hasAllStates = true
	for _, result := range reports {
		if result.Err == nil && !c.recordSwitchStates(result.Member.Name, result.Request.SwitchStates, result.Report.SwitchStates) {
			hasAllStates = false
		}
	}
	return reports, hasAllStates
}

// runSwitchStateRound asks the masters of the awaited hypervisors, in a round that all callers share.
func (c *controller) runSwitchStateRound() {
	c.switches.rounds.getResult(func(ctx context.Context) struct{} {
		start, table := time.Now(), &c.machine.Switches
		awaited, awaitsAllMasters := table.StartRound(start)
		var members []consensus.Member
		requests, groups, snapshot := map[string]*peerapi.ListSwitchStatesRequest{}, map[string][]string{}, c.machine.GetHypervisorSnapshot()
		for hypervisor := range awaited {
			name := snapshot.GetMastership(hypervisor).Controller
			groups[name] = append(groups[name], hypervisor)
		}
		for _, member := range c.node.GetStatus().Members {
			if len(groups[member.Name]) == 0 && !awaitsAllMasters {
				continue
			}
			request := table.NewRequest(start, member.Name)
			for _, hypervisor := range groups[member.Name] {
				if version := awaited[hypervisor]; version == 0 {
					request.ListedHypervisors = append(request.ListedHypervisors, hypervisor)
				} else {
					request.AwaitedHypervisors, request.AwaitedVersion = append(request.AwaitedHypervisors, hypervisor), max(request.AwaitedVersion, version)
				}
			}
			members, requests[member.Name] = append(members, member), request
		}
		ctx, cancel := context.WithTimeout(ctx, peers.ReportTimeout)
		defer cancel()
		peers.CallMembers(members, func(member consensus.Member) struct{} {
			ctx, cancel := c.peers.LimitCallToSuspect(ctx, member.Name, func() bool { return time.Since(start) >= peers.SuspectReportTimeout })
			defer cancel()
			var backups sync.WaitGroup
			if !awaitsAllMasters {
				backups.Go(func() { c.readThroughBackups(ctx, snapshot.GetVersion(), groups[member.Name], cancel) })
			}
			c.requestSwitchStates(ctx, member, requests[member.Name])
			cancel()
			backups.Wait()
			return struct{}{}
		})
		return struct{}{}
	})
}

// requestSwitchStates ignores a failure, after which the member's reports expire.
func (c *controller) requestSwitchStates(ctx context.Context, member consensus.Member, request *peerapi.ListSwitchStatesRequest) {
	if response, err := c.peers.GetRelayingClient(member).ListSwitchStates(ctx, connect.NewRequest(request)); err == nil {
		c.recordSwitchStates(member.Name, request, response.Msg)
	}
}

// renewOpenRequests gives each member that has none a request that waits for a change. The previous release answers it at once.
func (c *controller) renewOpenRequests() {
	for _, member := range c.node.GetStatus().Members {
		if _, isOpen := c.switches.openRequests.LoadOrStore(member.Name, true); isOpen {
			continue
		}
		go func() {
			defer c.switches.openRequests.Delete(member.Name)
			ctx, cancel := context.WithTimeout(context.Background(), changeWaitTimeout+peers.ReportTimeout)
			defer cancel()
			request := c.machine.Switches.NewRequest(time.Now(), member.Name)
			request.WaitsForChange = true
			c.requestSwitchStates(ctx, member, request)
		}()
	}
}
