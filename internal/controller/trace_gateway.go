package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/controller/packettrace"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// listGatewayEndpoints returns the candidates of gateway, which may be nil, in the order of priority. They have no port.
func listGatewayEndpoints(snapshot *intent.Snapshot, gateway *intent.Gateway) (endpoints []traceEndpoint) {
	for _, candidate := range gateway.ListCandidates() {
		endpoints = append(endpoints, traceEndpoint{hypervisor: snapshot.GetID(intent.KindHypervisor, candidate.Hypervisor), slot: candidate.Slot, tunnelIP: uint32(candidate.TunnelIP)})
	}
	return endpoints
}

// correctGatewayVerdict is correctTraceVerdict for a packet that passes a gateway. The intent has led it through the first of candidates.
func (c *controller) correctGatewayVerdict(ctx context.Context, response *packettrace.Result, sources, candidates, destinations []traceEndpoint) {
	var hypervisors, defects []string
	for _, candidate := range candidates {
		hypervisors = append(hypervisors, candidate.hypervisor)
	}
	reached, conditions, _ := c.readConditions(ctx, response.Version, hypervisors)
	failedVerdict := "dropped"
	for _, candidate := range candidates {
		defect := explainCandidateDefect(conditions[candidate.hypervisor], response.Gateway.Network)
		if defect == "" && !reached[candidate.hypervisor] {
			failedVerdict, defect = "unknown", fmt.Sprintf("no agent confirms that its switch holds version %d", response.Version)
		}
		if defect != "" {
			defects = append(defects, fmt.Sprintf("on %s %s", candidate.hypervisor, defect))
			continue
		}
		if len(defects) > 0 {
			response.Warnings = append(response.Warnings, fmt.Sprintf("%s is the first hypervisor that is known to be able to hold the gateway: %s", candidate.hypervisor, strings.Join(defects, "; ")))
		}
		if portstatus.HasSlot(conditions[candidate.hypervisor].GetHealth().GetLimitedSlots(), candidate.slot) {
			response.Verdict, response.DeliveredPort = "dropped", ""
			response.Reason = fmt.Sprintf("The intent delivers the packet, but the gateway on %s is at its connection limit.", candidate.hypervisor)
			return
		}
		c.correctGatewayLegs(ctx, response, sources, candidate, destinations)
		return
	}
	response.Verdict, response.DeliveredPort = failedVerdict, ""
	response.Reason = fmt.Sprintf("The intent delivers the packet, but no hypervisor is known to be able to hold the gateway: %s.", strings.Join(defects, "; "))
}

// correctGatewayLegs checks the tunnel to holder, and the physical network from there to a delivered port.
func (c *controller) correctGatewayLegs(ctx context.Context, response *packettrace.Result, sources []traceEndpoint, holder traceEndpoint, destinations []traceEndpoint) {
	holder.slot = 0
	c.correctTraceVerdict(ctx, &packettrace.Result{TraceResponse: response.TraceResponse}, sources, []traceEndpoint{holder})
	if response.DeliveredPort != "" {
		response.ProviderNetwork = response.Gateway.Network
		c.correctTraceVerdict(ctx, response, destinations, destinations)
	}
}

// explainCandidateDefect returns "" unless condition, which may be nil, keeps a hypervisor from holding a gateway in network.
func explainCandidateDefect(condition *peerapi.SwitchCondition, network uint32) string {
	if blocking := portstatus.FindBlockingProblem(condition.GetHealth(), false); blocking != nil {
		return blocking.Message
	}
	if slices.Contains(condition.GetHealth().GetUnmappedNetworks(), network) {
		return portstatus.ReasonUnmapped
	}
	return ""
}
