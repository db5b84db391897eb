package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const dhcpClientPort, dhcpv6ClientPort, dhcpv6ServerPort = 68, 546, 547

// dhcpServerIPFeature passes only broadcasts, and a client's messages to the server's IP, to the agent.
// Other packets for UDP port 67, such as those between a relay agent and a server in a guest, follow the rules.
var dhcpServerIPFeature = feature{
	option: entry.OptionOtherDHCPForwarded,
	// A packet for a router's address can be for no other machine, so its source port does not matter.
	staticRules: []Rule{
		{TableRoutes, priorityService + 2, []Match{matchIPv4, matchUDP, matchUnknownDestination, matchDHCPServer}, lookUpDestination},
		{TableRoutes, priorityService + 2, []Match{matchIPv4, matchUDP, matchRouterDestination, matchDHCPServer}, newRequest(RequestDHCP)},
	},
	successors: map[shape][]shape{shapeDHCPServer: {shapeDHCPBroadcast}},
	templates: map[shape]template{
		shapeDHCPBroadcast: func(network, _, _ uint64) Rule {
			return newDHCPRule(network, matchMasked(FieldEthDestination, multicastBit, multicastBit))
		},
		shapeDHCPUnicast: func(network, ip, _ uint64) Rule {
			return newDHCPRule(network, matchExact(FieldDestinationIP, ip), matchExact(FieldUDPSource, dhcpClientPort))
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindDHCPServerIP: {
			func(record entry.Record) flowList {
				return flowList{newFlow(shapeDHCPUnicast, uint64(record.Partition.Number()), uint64(record.DHCPServerIP().IP), 0)}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: its DHCP server is %s", names.Network(record.Partition.Number()), record.DHCPServerIP().IP)
			},
		},
	},
}

func newDHCPRule(network uint64, conditions ...Match) Rule {
	return Rule{TableConntrack, priorityService + 2,
		append([]Match{matchIPv4, matchUDP, matchSending, matchExact(RegisterNetwork, network), matchDHCPServer}, conditions...), newRequest(RequestDHCP)}
}
