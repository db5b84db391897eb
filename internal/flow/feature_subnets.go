package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// subnetFeature gives the floating IPs of each CIDR of a provider network that CIDR's gateway and routes.
var subnetFeature = feature{
	templates: map[shape]template{
		// The scope has the subnet's address, and the operands have its length above the packed destination.
		shapeSubnetRoute: func(scope, operands, nextHop uint64) Rule {
			network, subnetIP := unpackWords(scope)
			matches := appendPrefix([]Match{matchIPv4, matchExact(RegisterNetwork, network)}, FieldSourceIP, subnetIP, uint8(operands>>40))
			return Rule{TableOutbound, priorityRouteBase + uint16(2*(operands>>32&63)), appendPackedPrefix(matches, FieldDestinationIP, operands),
				[]Action{SetField{RegisterNeighborIP, nextHop}, Resubmit{TableNeighbors}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindSubnetRoute: {
			func(record entry.Record) flowList {
				route := record.SubnetRoute()
				network := record.Partition.Number()
				switch {
				case !route.IsProvider:
					return flowList{}
				case route.Subnet.Length == 0: // It has the match of a route of the whole network.
					return flowList{newFlow(shapeProviderRoute, uint64(network), packPrefix(route.Destination), uint64(route.NextHop))}
				}
				return flowList{newFlow(shapeSubnetRoute, packWords(network, uint32(route.Subnet.IP)), uint64(route.Subnet.Length)<<40|packPrefix(route.Destination), uint64(route.NextHop))}
			},
			func(record entry.Record, names Names) string {
				route := record.SubnetRoute()
				return fmt.Sprintf("%s: %s reaches %s via %s", names.Network(record.Partition.Number()), route.Subnet, route.Destination, route.NextHop)
			},
		},
	},
}
