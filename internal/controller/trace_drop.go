package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// listTraceHypervisors returns the switches on the path, and the migration targets of its ports.
// That of the source also answers the ARP request before it.
func listTraceHypervisors(snapshot *intent.Snapshot, sourcePort string, response *holdfastv1.TraceResponse) (hypervisors []string) {
	endpoints := listTraceEndpoints(snapshot, sourcePort)
	for _, hop := range response.Hops {
		hypervisors = append(hypervisors, hop.Hypervisor)
		for _, step := range hop.Steps {
			for _, resource := range step.Resources {
				if port, isPort := strings.CutPrefix(resource, intent.KindPort.String()+"/"); isPort {
					endpoints = append(endpoints, listTraceEndpoints(snapshot, port)...)
				}
			}
		}
	}
	for _, endpoint := range endpoints {
		hypervisors = append(hypervisors, endpoint.hypervisor)
	}
	return slices.Compact(slices.Sorted(slices.Values(hypervisors)))
}

// confirmTraceDrop replaces the verdict "dropped", which follows from the intent alone, unless the switches of hypervisors hold that intent.
func (c *controller) confirmTraceDrop(ctx context.Context, response *holdfastv1.TraceResponse, hypervisors []string) {
	reached, conditions, duplicates := c.readConditions(ctx, response.Version, hypervisors)
	for _, hypervisor := range hypervisors {
		var cause string
		switch condition := conditions[hypervisor]; {
		case slices.Contains(duplicates, hypervisor):
			cause = "two agents use the identity of " + hypervisor
		case condition.GetHoldReason() != "":
			cause = fmt.Sprintf("the agent of %s holds another table: %s", hypervisor, condition.HoldReason)
		case condition.GetSwitchError() != "":
			cause = fmt.Sprintf("the agent of %s cannot write its table: %s", hypervisor, condition.SwitchError)
		case !reached[hypervisor]:
			cause = fmt.Sprintf("no agent confirms that the switch of %s holds version %d", hypervisor, response.Version)
		default:
			continue
		}
		response.Verdict, response.Reason = "unknown", fmt.Sprintf("The intent drops the packet, but %s. By the intent: %s", cause, response.Reason)
		return
	}
}
