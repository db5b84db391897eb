package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/packettrace"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// maxListedProblems bounds WaitForVersionResponse.problems and down_ports.
const maxListedProblems = 100

func exportProblems(hypervisor string, health *protocol.Health) (problems []*holdfastv1.SwitchProblem) {
	for _, problem := range health.GetProblems() {
		problems = append(problems, &holdfastv1.SwitchProblem{
			Hypervisor: hypervisor, Scope: strings.ToLower(strings.TrimPrefix(problem.Scope.String(), "SCOPE_")), Port: problem.Port, Message: problem.Message,
		})
	}
	return problems
}

// waitHealth collects the health of the switches that a WaitForVersion call asks.
type waitHealth struct {
	// needsTunnel is false in a cluster of one hypervisor.
	needsTunnel bool
	switches    map[string]*protocol.Health
	// isAwaited reports whether the call concerns a port in one of the inactive slots of hypervisor.
	isAwaited func(hypervisor string, inactiveSlots []byte) bool
	// isGatewayAwaited does the same for its unsettled gateways.
	isGatewayAwaited func(hypervisor string, unsettledSlots []byte) bool
}

// record replaces what is known about hypervisors by conditions.
func (w waitHealth) record(hypervisors []string, conditions []*peerapi.SwitchCondition) {
	for _, hypervisor := range hypervisors {
		delete(w.switches, hypervisor)
	}
	for _, condition := range conditions {
		if condition.Health != nil {
			w.switches[condition.Hypervisor] = condition.Health
		}
	}
}

func (w waitHealth) canForward(hypervisor string) bool {
	return portstatus.FindBlockingProblem(w.switches[hypervisor], w.needsTunnel) == nil
}

// listProblems starts with the switches that cannot forward.
func (w waitHealth) listProblems() []*holdfastv1.SwitchProblem {
	groups := map[bool][]*holdfastv1.SwitchProblem{}
	for _, hypervisor := range slices.Sorted(maps.Keys(w.switches)) {
		if canForward := w.canForward(hypervisor); len(groups[canForward]) < maxListedProblems {
			groups[canForward] = append(groups[canForward], exportProblems(hypervisor, w.switches[hypervisor])...)
		}
	}
	problems := append(groups[false], groups[true]...)
	return problems[:min(len(problems), maxListedProblems)]
}

// addDownPorts sets the fields of response that name the ports without a usable interface.
func (c *controller) addDownPorts(response *holdfastv1.WaitForVersionResponse, request *holdfastv1.WaitForVersionRequest, health waitHealth, lagging map[string]bool) {
	isRequested := map[string]bool{}
	for _, reference := range request.Resources {
		if kind, _ := intent.ParseKind(reference.Kind); kind == intent.KindPort { // findHolders has reported the error.
			isRequested[reference.Id] = true
		}
	}
	for _, hypervisor := range slices.Sorted(maps.Keys(health.switches)) {
		condition := &peerapi.SwitchCondition{Health: health.switches[hypervisor]}
		if lagging[hypervisor] || len(condition.Health.UnusableSlots) == 0 || len(isRequested) == 0 && !request.AllHypervisors {
			continue
		}
		var bindings []portstatus.Binding
		c.machine.Inspect(func(replica *intent.Snapshot) {
			bindings = portstatus.FindUnusableBindings(replica, hypervisor, condition.Health)
		})
		for _, binding := range bindings {
			if !isRequested[binding.ID] && !request.AllHypervisors {
				continue
			}
			response.DownPortCount++
			if response.DownPortCount <= maxListedProblems {
				response.DownPorts = append(response.DownPorts, binding.GetStatus(portstatus.Reports{hypervisor: {Version: binding.Version, Condition: condition}}, false))
			}
		}
	}
}

// traceEndpoint is a location of the source or the destination of a delivered packet.
type traceEndpoint struct {
	hypervisor, port string
	slot             uint16
	tunnelIP         uint32
}

// listTraceEndpoints returns the port's location and that on its migration target, as far as it has them.
func listTraceEndpoints(snapshot *intent.Snapshot, portID string) (endpoints []traceEndpoint) {
	port := snapshot.FindResource(intent.KindPort, portID).(*intent.Port)
	for _, binding := range []intent.Binding{port.Binding, port.Target} {
		if host, isBound := snapshot.FindResource(intent.KindHypervisor, snapshot.GetID(intent.KindHypervisor, binding.Hypervisor)).(*intent.Hypervisor); isBound {
			endpoints = append(endpoints, traceEndpoint{host.ID, portID, binding.Slot, uint32(host.TunnelIP)})
		}
	}
	return endpoints
}

// correctTraceVerdict corrects the verdict "delivered", which follows from the intent alone, by what the agents on the path report.
func (c *controller) correctTraceVerdict(ctx context.Context, response *packettrace.Result, sources, destinations []traceEndpoint) {
	var hypervisors []string
	for _, endpoint := range slices.Concat(sources, destinations) {
		hypervisors = append(hypervisors, endpoint.hypervisor)
	}
	hypervisors = slices.Compact(slices.Sorted(slices.Values(hypervisors)))
	reached, conditions, duplicates := c.readConditions(ctx, response.Version, hypervisors)
	if len(duplicates) > 0 {
		response.Verdict, response.DeliveredPort = "unknown", ""
		response.Reason = fmt.Sprintf("The intent delivers the packet, but two agents use the identity of %s.", slices.Min(duplicates))
		return
	}
	if verdict, reason := findPathProblem(sources, destinations, response.ProviderNetwork, conditions); verdict != "" {
		response.Verdict, response.Reason, response.DeliveredPort = verdict, "The intent delivers the packet, but "+reason+".", ""
		return
	}
	for _, hypervisor := range hypervisors {
		if !reached[hypervisor] {
			response.Verdict, response.DeliveredPort = "unknown", ""
			response.Reason = fmt.Sprintf("The intent delivers the packet, but no agent confirms that the switch of %s holds version %d.", hypervisor, response.Version)
		}
		for _, problem := range conditions[hypervisor].GetHealth().GetProblems() {
			if problem.Port == "" || problem.Port == sources[0].port || problem.Port == destinations[0].port {
				response.Warnings = append(response.Warnings, hypervisor+": "+problem.Message)
			}
		}
	}
}

// findPathProblem returns empty strings if the packet passes wherever the guests may be, and "unknown" if that depends on where they are.
func findPathProblem(sources, destinations []traceEndpoint, providerNetwork uint32, conditions map[string]*peerapi.SwitchCondition) (verdict, reason string) {
	verdicts := map[string]bool{}
	for _, source := range selectGuestLocations(sources, conditions) {
		for _, destination := range selectGuestLocations(destinations, conditions) {
			if source.port == destination.port && source != destination {
				continue
			}
			pathVerdict, pathReason := findEndpointProblem(source, destination, providerNetwork, conditions[source.hypervisor])
			if pathVerdict == "" {
				pathVerdict, pathReason = findEndpointProblem(destination, source, providerNetwork, conditions[destination.hypervisor])
			}
			verdicts[pathVerdict], verdict, reason = true, cmp.Or(verdict, pathVerdict), cmp.Or(reason, pathReason)
		}
	}
	if len(verdicts) > 1 {
		return "unknown", reason + "; a migrating guest may be on its other hypervisor"
	}
	return verdict, reason
}

// selectGuestLocations omits a location of a migrating port that has no usable interface, unless both lack one.
func selectGuestLocations(endpoints []traceEndpoint, conditions map[string]*peerapi.SwitchCondition) []traceEndpoint {
	usable := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint traceEndpoint) bool {
		return portstatus.HasSlot(conditions[endpoint.hypervisor].GetHealth().GetUnusableSlots(), endpoint.slot)
	})
	if len(usable) == 0 {
		return endpoints
	}
	return usable
}

// findEndpointProblem returns empty strings if the endpoint's agent reports no problem. providerNetwork is 0 for a path within the overlay.
func findEndpointProblem(endpoint, peer traceEndpoint, providerNetwork uint32, condition *peerapi.SwitchCondition) (verdict, reason string) {
	health, needsTunnel := condition.GetHealth(), endpoint.hypervisor != peer.hypervisor && providerNetwork == 0
	blocking := portstatus.FindBlockingProblem(health, needsTunnel)
	switch {
	case condition.GetHoldReason() != "":
		return "unknown", fmt.Sprintf("the agent of %s holds another table: %s", endpoint.hypervisor, condition.HoldReason)
	case blocking != nil:
		return "dropped", fmt.Sprintf("%s cannot forward it: %s", endpoint.hypervisor, blocking.Message)
	case condition.GetSwitchError() != "":
		return "unknown", fmt.Sprintf("the agent of %s cannot write its table: %s", endpoint.hypervisor, condition.SwitchError)
	case portstatus.HasSlot(health.GetInactiveSlots(), endpoint.slot):
		return "dropped", fmt.Sprintf("the switch of %s is still getting the flows of port %s", endpoint.hypervisor, endpoint.port)
	case portstatus.HasSlot(health.GetUnusableSlots(), endpoint.slot):
		return "dropped", fmt.Sprintf("port %s has no usable interface on %s: %s", endpoint.port, endpoint.hypervisor,
			portstatus.DescribeUnusablePort(health, endpoint.port))
	case portstatus.HasSlot(health.GetLimitedSlots(), endpoint.slot):
		return "dropped", fmt.Sprintf("port %s on %s is %s", endpoint.port, endpoint.hypervisor,
			portstatus.DescribeProblems(health, protocol.Problem_SCOPE_PORT, endpoint.port, "at its connection limit"))
	case slices.Contains(health.GetUnmappedNetworks(), providerNetwork):
		return "dropped", fmt.Sprintf("on %s %s", endpoint.hypervisor, portstatus.ReasonUnmapped)
	case needsTunnel && slices.Contains(health.GetUnreachablePeers(), peer.tunnelIP):
		return "dropped", fmt.Sprintf("%s cannot reach %s: %s", endpoint.hypervisor, peer.hypervisor, portstatus.DescribeProblems(health, protocol.Problem_SCOPE_PEER, "", "see `holdfast verify`"))
	case needsTunnel && int(health.GetUnreachablePeerCount()) > len(health.GetUnreachablePeers()):
		return "unknown", fmt.Sprintf("%s cannot reach %d hypervisors, which may include %s: %s", endpoint.hypervisor, health.UnreachablePeerCount, peer.hypervisor,
			portstatus.DescribeProblems(health, protocol.Problem_SCOPE_PEER, "", "see `holdfast verify`"))
	}
	return "", ""
}

// countLimitedPorts returns the number of ports at their connection limit on the switches of sessions that are not in maintenance.
func countLimitedPorts(sessions []session.Info, settings *intent.Settings) (portCount int) {
	for _, info := range sessions {
		if settings.IsInMaintenance(info.Hypervisor) {
			continue
		}
		for _, slots := range info.Health.GetLimitedSlots() {
			portCount += bits.OnesCount8(slots)
		}
	}
	return portCount
}

// readConditions gives the switches one round to reach version. It asks only their masters, not the agents.
func (c *controller) readConditions(ctx context.Context, version uint64, hypervisors []string) (reached map[string]bool, conditions map[string]*peerapi.SwitchCondition, duplicates []string) {
	ctx, cancel := context.WithTimeout(ctx, waitRoundTimeout+peers.ReportTimeout)
	defer cancel()
	reached, conditions = map[string]bool{}, map[string]*peerapi.SwitchCondition{}
	var mutex sync.Mutex
	c.peers.CallMasters(ctx, hypervisors, func(ctx context.Context, master peers.Client, group []string) {
		if master == nil {
			return
		}
		response, err := master.WaitForSwitches(ctx, connect.NewRequest(&peerapi.WaitForSwitchesRequest{
			Version: version, Hypervisors: group, TimeoutMs: uint32(waitRoundTimeout.Milliseconds()),
		}))
		if err != nil {
			return // These hypervisors count as not reached.
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, hypervisor := range response.Msg.Reached {
			reached[hypervisor] = true
		}
		duplicates = append(duplicates, response.Msg.Duplicates...)
		for _, condition := range response.Msg.Conditions {
			conditions[condition.Hypervisor] = condition
		}
	})
	return reached, conditions, duplicates
}

func exportDifference(r peers.SwitchReply) *holdfastv1.SwitchDifference {
	return &holdfastv1.SwitchDifference{
		Hypervisor: r.Hypervisor, Error: r.Error, Adds: r.Writes.GetAdds(), Modifies: r.Writes.GetModifies(), Deletes: r.Writes.GetDeletes(),
		Problems: exportProblems(r.Hypervisor, r.Health), SetupChanges: r.SetupChanges,
	}
}
