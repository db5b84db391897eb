package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

var matchIPv6 = matchExact(FieldEthType, EthTypeIPv6)

// ipv6Feature has the routes and neighbors of IPv6. No view has its entries yet, and port security admits no IPv6 packet.
var ipv6Feature = feature{
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6Neighbor: func(network, _ uint64, ip Bits, value uint64, _ Bits) Rule {
			neighbor := entry.Entry{Value: value}.Neighbor()
			return Rule{TableNeighbors, priorityNormal,
				[]Match{matchIPv6, matchExact(RegisterNetwork, network), {RegisterNeighborIPv6, ip, RegisterNeighborIPv6.FullMask()}},
				[]Action{SetField{FieldEthDestination, uint64(neighbor.MAC)}, SetField{RegisterOwner, uint64(neighbor.Owner)}, Resubmit{TableResolved}}}
		},
		// rank is twice the prefix length, plus 1 if the route is connected.
		shapeIPv6Route: func(router, rank uint64, destination Bits, network uint64, nextHop Bits) Rule {
			var loadNextHop Action = SetWideField{RegisterNeighborIPv6, nextHop}
			if rank&1 == 1 {
				loadNextHop = Move{FieldDestinationIPv6, RegisterNeighborIPv6}
			}
			return Rule{TableRoutes, priorityRouteBase + uint16(rank),
				appendWidePrefix([]Match{matchIPv6, matchExact(RegisterRouter, router)}, FieldDestinationIPv6, destination, uint8(rank>>1)),
				[]Action{DecrementTTL{}, SetField{RegisterNetwork, network}, loadNextHop, Resubmit{TableNeighbors}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Neighbor: {
			func(record entry.Record) flowList {
				return flowList{NewIPv6Neighbor(record.Partition.Number(), record.IPv6Neighbor())}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: %s is at %s", names.Network(record.Partition.Number()), record.IPv6Neighbor().IP, record.IPv6Neighbor().MAC)
			},
		},
		entry.KindIPv6Route: {
			func(record entry.Record) flowList {
				return flowList{NewIPv6Route(record.Partition.Number(), record.IPv6Route())}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("a route sends %s to %s", record.IPv6Route().Destination, names.Network(record.IPv6Route().Network))
			},
		},
	},
}

// NewIPv6Neighbor is NewNeighbor for an IPv6 address.
func NewIPv6Neighbor(network uint32, neighbor entry.IPv6Neighbor) Flow {
	return newWideFlow(shapeIPv6Neighbor, uint64(network), 0, neighbor.IP, entry.Neighbor{MAC: neighbor.MAC, Owner: neighbor.Owner}.Encode().Value, entry.IPv6{})
}

// NewIPv6Route is NewRoute for an IPv6 prefix.
func NewIPv6Route(router uint32, route entry.IPv6Route) Flow {
	rank := 2 * uint64(route.Destination.Length)
	if route.Connected {
		rank, route.NextHop = rank+1, entry.IPv6{}
	}
	return newWideFlow(shapeIPv6Route, uint64(router), rank, route.Destination.IP, uint64(route.Network), route.NextHop)
}
