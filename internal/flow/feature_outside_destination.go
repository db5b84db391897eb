package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

var (
	matchGatewayLookup = matchExact(RegisterLookup, lookupGateway)
	matchRouteLookup   = matchExact(RegisterLookup, lookupRoute)

	// lookUpExit applies markOutside if the sender's packet would leave through a floating IP. It changes no header.
	lookUpExit = []Action{SetField{RegisterLookup, lookupGateway}, Resubmit{TableRouterInput}}
)

// outsideDestinationFeature keeps an address on a physical network from passing for a member of a remote group that is in a
// private network: the destination of a packet that a floating IP translates, and the peer of a port in a provider network.
var outsideDestinationFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		{TableRouterInput, priorityDefault + 1, []Match{matchGatewayLookup}, nil},
		// A VRRP advertisement.
		{TableLearned, priorityGuard + 1, []Match{matchGatewayLookup}, nil},
		// The TTL and RegisterDestination keep the router from answering the packet.
		{TableRoutes, priorityGuard, []Match{matchIPv4, matchGatewayLookup}, []Action{
			Push{RegisterNetwork}, Push{RegisterDestination}, Push{FieldEthSource}, Push{FieldSourceIP}, Push{FieldTTL},
			SetField{FieldTTL, 64}, SetField{RegisterDestination, destinationOther}, SetField{RegisterLookup, lookupRoute}, Resubmit{TableRoutes},
			Pop{FieldTTL}, Pop{FieldSourceIP}, Pop{FieldEthSource}, Pop{RegisterDestination}, Pop{RegisterNetwork},
		}},
		{TableNeighbors, priorityGuard, []Match{matchRouteLookup}, nil},
		{TableOutbound, priorityGuard + 1, []Match{matchRouteLookup}, []Action{markOutside}},

		// A local port has sent the packet, perhaps from the MAC of a pair.
		{TableGatewayPort, priorityOverride, []Match{matchReceiving, matchExact(RegisterRouted, 0), matchExact(RegisterOrigin, originVerified)}, nil},
		{TableGatewayPort, priorityDefault, nil, []Action{markOutside}},
	},
	templates: map[shape]template{
		// A port with pairs can forward the packets of a member in a private network.
		shapeGatewayPort: func(network, operands, _ uint64) Rule {
			isReceiving := operands & 1
			peer := [...]Field{FieldEthDestination, FieldEthSource}[isReceiving]
			return Rule{TableGatewayPort, priorityNormal, []Match{matchExact(RegisterReceiving, isReceiving), matchExact(RegisterNetwork, network), matchExact(peer, operands>>1)}, nil}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindAddressCandidate: {
			func(record entry.Record) flowList {
				candidate, network := record.AddressCandidate(), uint64(record.Partition.Number())
				if !candidate.IsInProvider || candidate.Index != 0 {
					return flowList{}
				}
				return flowList{newFlow(shapeGatewayPort, network, uint64(candidate.MAC)<<1, 0), newFlow(shapeGatewayPort, network, uint64(candidate.MAC)<<1|1, 0)}
			},
			func(record entry.Record, names Names) string {
				return describeCandidate(record, names, record.AddressCandidate().MAC, record.AddressCandidate().Prefix)
			},
		},
	},
}

func describeCandidate(record entry.Record, names Names, mac entry.MAC, prefix fmt.Stringer) string {
	return fmt.Sprintf("%s: %s may send from %s", names.Network(record.Partition.Number()), mac, prefix)
}
