package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

var (
	matchUDP = matchExact(FieldProtocol, ProtocolUDP)
	// A match on the source port as well would give each UDP connection a datapath flow of its own.
	matchDHCPServer = matchExact(FieldUDPDestination, 67)
)

// dhcpFeature passes DHCP requests to the agent, whatever the port's addresses and security groups.
var dhcpFeature = feature{
	staticRules: []Rule{
		// A client has no address yet, or an outdated one. Its request goes only as far as its network is known.
		{TablePortSecurity, priorityDefault + 1, []Match{matchIPv4, matchUDP, matchDHCPServer},
			[]Action{SetField{RegisterOrigin, originDHCPClient}, Resubmit{TablePortContext}}},
		{TableConntrack, priorityService + 1, []Match{matchExact(RegisterOrigin, originDHCPClient)}, nil},
	},
	templates: map[shape]template{
		shapeDHCPServer: func(network, _, _ uint64) Rule {
			return Rule{TableConntrack, priorityService + 2,
				[]Match{matchIPv4, matchUDP, matchSending, matchExact(RegisterNetwork, network), matchDHCPServer}, newRequest(RequestDHCP)}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindDHCPServer: {
			func(record entry.Record) flowList {
				return flowList{newFlow(shapeDHCPServer, uint64(record.Partition.Number()), 0, 0)}
			},
			func(record entry.Record, names Names) string {
				return names.Network(record.Partition.Number()) + ": has DHCP"
			},
		},
	},
}
