package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// FallbackServerIP, 169.254.0.67, identifies the DHCP server of a network without a gateway.
const FallbackServerIP entry.IP = 0xa9fe0043

// dhcpRenewalFeature passes the ARP request that precedes a unicast renewal to the agent, where the switch cannot answer it.
var dhcpRenewalFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		// The client may have an outdated address.
		{TablePortSecurity, priorityDefault + 1, []Match{matchARP}, newRequest(RequestUnverifiedARP)},
		{TableConntrack, priorityGuard, []Match{matchARP, matchSending, matchExact(FieldARPTargetIP, uint64(FallbackServerIP)), matchARPRequest}, slices.Concat(
			[]Action{Push{RegisterRequest}}, newRequest(RequestUnverifiedARP), []Action{Pop{RegisterRequest}, Move{FieldARPTargetIP, RegisterNeighborIP}, Resubmit{TableNeighbors}})},
	},
}
