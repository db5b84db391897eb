package controller

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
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
				response.DownPorts = append(response.DownPorts, binding.GetStatus(portstatus.Switch{Version: binding.Version, Condition: condition}))
			}
		}
	}
}

// traceEndpoint is the source or the destination of a delivered packet.
type traceEndpoint struct {
	hypervisor, port string
	slot             uint16
	tunnelIP         uint32
}

func newTraceEndpoint(snapshot *intent.Snapshot, portID string) traceEndpoint {
	port := snapshot.FindResource(intent.KindPort, portID).(*intent.Port)
	hypervisor := snapshot.GetID(intent.KindHypervisor, port.Hypervisor)
	return traceEndpoint{hypervisor, portID, port.Slot, uint32(snapshot.FindResource(intent.KindHypervisor, hypervisor).(*intent.Hypervisor).TunnelIP)}
}

// correctTraceVerdict corrects the verdict "delivered", which follows from the intent alone, by what the agents on the path report.
func (c *controller) correctTraceVerdict(ctx context.Context, response *holdfastv1.TraceResponse, source, destination traceEndpoint) {
	hypervisors := slices.Compact([]string{source.hypervisor, destination.hypervisor})
	reached, conditions, duplicates := c.readConditions(ctx, response.Version, hypervisors)
	if len(duplicates) > 0 {
		response.Verdict, response.DeliveredPort = "unknown", ""
		response.Reason = fmt.Sprintf("The intent delivers the packet, but two agents use the identity of %s.", slices.Min(duplicates))
		return
	}
	for _, pair := range [][2]traceEndpoint{{source, destination}, {destination, source}} {
		verdict, reason := findEndpointProblem(pair[0], pair[1], conditions[pair[0].hypervisor])
		if verdict != "" {
			response.Verdict, response.Reason, response.DeliveredPort = verdict, "The intent delivers the packet, but "+reason+".", ""
			return
		}
	}
	for _, hypervisor := range hypervisors {
		if !reached[hypervisor] {
			response.Verdict, response.DeliveredPort = "unknown", ""
			response.Reason = fmt.Sprintf("The intent delivers the packet, but no agent confirms that the switch of %s holds version %d.", hypervisor, response.Version)
		}
		for _, problem := range conditions[hypervisor].GetHealth().GetProblems() {
			if problem.Port == "" || problem.Port == source.port || problem.Port == destination.port {
				response.Warnings = append(response.Warnings, hypervisor+": "+problem.Message)
			}
		}
	}
}

// findEndpointProblem returns empty strings if the endpoint's agent reports no problem.
func findEndpointProblem(endpoint, peer traceEndpoint, condition *peerapi.SwitchCondition) (verdict, reason string) {
	health, needsTunnel := condition.GetHealth(), endpoint.hypervisor != peer.hypervisor
	blocking := portstatus.FindBlockingProblem(health, needsTunnel)
	switch {
	case condition.GetHoldReason() != "":
		return "unknown", fmt.Sprintf("the agent of %s holds another table: %s", endpoint.hypervisor, condition.HoldReason)
	case blocking != nil:
		return "dropped", fmt.Sprintf("%s cannot forward it: %s", endpoint.hypervisor, blocking.Message)
	case condition.GetSwitchError() != "":
		return "unknown", fmt.Sprintf("the agent of %s cannot write its table: %s", endpoint.hypervisor, condition.SwitchError)
	case portstatus.HasSlot(health.GetUnusableSlots(), endpoint.slot):
		return "dropped", fmt.Sprintf("port %s has no usable interface on %s: %s", endpoint.port, endpoint.hypervisor,
			portstatus.DescribeUnusablePort(health, endpoint.port))
	case portstatus.HasSlot(health.GetLimitedSlots(), endpoint.slot):
		return "dropped", fmt.Sprintf("port %s on %s is %s", endpoint.port, endpoint.hypervisor,
			portstatus.DescribeProblems(health, protocol.Problem_SCOPE_PORT, endpoint.port, "at its connection limit"))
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
