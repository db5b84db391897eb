package packettrace

import (
	"fmt"
	"iter"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// listHeldGateways returns the learned flows of the hypervisor with records while all hypervisors are alive: each gateway is on its first.
func listHeldGateways(records iter.Seq[entry.Record]) (rules []flow.Rule) {
	var tunnelIP entry.IP
	firstCandidates := map[uint32]entry.IP{}
	for record := range records {
		if record.Kind() == entry.KindHost {
			tunnelIP = record.Host().TunnelIP
		} else if candidate := record.GatewayCandidate(); record.Kind() == entry.KindGatewayCandidate && candidate.Index == 0 && !candidate.IsFormer {
			firstCandidates[record.Partition.Number()] = candidate.TunnelIP
		}
	}
	for router, first := range firstCandidates {
		if first == tunnelIP {
			rules = append(rules, flow.NewHolderRule(router, flow.HolderLocal))
		}
	}
	return rules
}

// findGateway returns nil unless network has a router with a gateway.
func findGateway(snapshot *intent.Snapshot, network uint32) *intent.Router {
	if router, found := snapshot.FindResource(intent.KindRouter, snapshot.GetRouterIDByNetwork(network)).(*intent.Router); found && router.Gateway != nil {
		return router
	}
	return nil
}

// describeGateway names the gateway of router, which the packet leaves with the source ip.
func describeGateway(router *intent.Router, ip netip.Addr) string {
	description := fmt.Sprintf("%s through the gateway of router %s", ip, router.ID)
	if len(router.Gateway.Candidates) > 1 {
		description += ", unless another of its hypervisors has taken over"
	}
	return description
}
