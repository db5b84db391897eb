package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// FallbackServerIP is entry.FallbackServerIP.
const FallbackServerIP = entry.FallbackServerIP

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
