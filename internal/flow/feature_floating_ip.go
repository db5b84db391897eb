package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

var (
	matchNoOwner = matchExact(RegisterOwner, 0)
	// matchUntranslated fails once the agent has returned the packet.
	matchUntranslated = matchExact(RegisterRequest, 0)
)

// newErrorRules passes the ICMP errors to the agent, because no flow can change the packet that they quote.
func newErrorRules(table Table, register Match, actions []Action) (rules []Rule) {
	for _, icmpType := range []uint64{ICMPUnreachable, ICMPTimeExceeded, ICMPParameterProblem} {
		rules = append(rules, Rule{table, priorityService, []Match{matchIPv4, matchICMP, register, matchExact(FieldICMPType, icmpType)}, actions})
	}
	return rules
}

// floatingIPFeature translates without state, outside the port's conntrack zone. Rules therefore see the port's own IP.
var floatingIPFeature = feature{
	staticRules: slices.Concat(
		newErrorRules(TableOutbound, matchUntranslated, newRequest(RequestOutboundError)),
		newErrorRules(TableInbound, matchNoOwner, newSharedRequest(RequestInboundError, meterInboundError)),
		[]Rule{
			{Table: TableOutbound},
			// With the source address of a port, a packet from outside would pass the rules for that port's groups.
			{TableInbound, priorityNormal, []Match{matchIPv4, matchNoOwner}, []Action{Move{FieldDestinationIP, RegisterNeighborIP}, Resubmit{TableNeighbors}}},
			{Table: TableInbound},
		}),
	templates: map[shape]template{
		// The priority is above that of a default route, and below that of every other.
		shapeFloatingOutbound: func(inner, _, outer uint64) Rule {
			portNetwork, portIP := unpackWords(inner)
			network, ip := unpackWords(outer)
			return Rule{TableRoutes, priorityRouteBase + 1, []Match{matchIPv4, matchExact(RegisterNetwork, portNetwork), matchExact(FieldSourceIP, portIP)}, []Action{
				DecrementTTL{}, SetField{FieldSourceIP, ip}, SetField{FieldEthSource, uint64(entry.GetFloatingMAC(entry.IP(ip)))},
				SetField{RegisterNetwork, network}, Resubmit{TableOutbound},
			}}
		},
		// Without Untrack, the kernel would not track a port's packet to its own floating IP a second time in the same zone.
		shapeFloatingInbound: func(outer, _, inner uint64) Rule {
			portNetwork, portIP := unpackWords(inner)
			return Rule{TableLocalSwitch, priorityNormal + 1, append(matchFloatingMAC(matchIPv4, outer), matchExact(FieldDestinationIP, outer&(1<<32-1))), []Action{
				Untrack{}, SetField{FieldDestinationIP, portIP}, SetField{RegisterNetwork, portNetwork}, SetField{RegisterLookup, lookupOwner},
				Move{FieldSourceIP, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
				SetField{RegisterLookup, lookupNone}, SetField{RegisterNetwork, portNetwork}, Resubmit{TableInbound},
			}}
		},
		shapeFloatingARP: func(outer, _, _ uint64) Rule {
			return Rule{TableLocalSwitch, priorityNormal + 1, matchFloatingMAC(matchARP, outer), []Action{SetField{RegisterReceiving, 1}, Resubmit{TableConntrack}}}
		},
		// The highest bit of route says that it is one of the network's CIDRs.
		shapeProviderRoute: func(network, route, nextHop uint64) Rule {
			var loadNextHop Action = SetField{RegisterNeighborIP, nextHop}
			if route>>63 == 1 {
				loadNextHop = Move{FieldDestinationIP, RegisterNeighborIP}
			}
			return Rule{TableOutbound, priorityRouteBase + uint16(2*(route>>32&63)+route>>63),
				appendPackedPrefix([]Match{matchIPv4, matchExact(RegisterNetwork, network)}, FieldDestinationIP, route), []Action{loadNextHop, Resubmit{TableNeighbors}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindFloatingIP: {
			func(record entry.Record) flowList {
				floating := record.FloatingIP()
				outer, inner := packWords(floating.Network, uint32(floating.IP)), packWords(floating.PortNetwork, uint32(floating.PortIP))
				neighbor := entry.Neighbor{IP: floating.IP, MAC: entry.GetFloatingMAC(floating.IP)}
				if floating.HasVersion4Flows {
					neighbor.Role = entry.RoleBound // It outranks a pair for that single address.
				}
				flows := flowList{
					newFlow(shapeFloatingOutbound, inner, 0, outer), newFlow(shapeFloatingInbound, outer, 0, inner), newFlow(shapeFloatingARP, outer, 0, 0),
					NewNeighbor(floating.Network, neighbor),
				}
				if floating.HasVersion4Flows {
					appendFragmentTranslation(flows[:4], floating)
				}
				if floating.IsVirtual {
					flows[12] = newFlow(shapeVirtualFloatingIP, outer, 0, inner)
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				floating := record.FloatingIP()
				return fmt.Sprintf("%s: floating IP %s stands for %s in %s", names.Network(floating.Network), floating.IP, floating.PortIP, names.Network(floating.PortNetwork))
			},
		},
		entry.KindGuestRoute: {
			func(record entry.Record) flowList {
				route := record.GuestRoute()
				if !route.IsProvider {
					return flowList{}
				}
				packed := packPrefix(route.Destination)
				if route.IsLink {
					return compileLink(uint64(record.Partition.Number()), packed)
				}
				if route.NextHop == 0 {
					packed |= 1 << 63
				}
				return flowList{newFlow(shapeProviderRoute, uint64(record.Partition.Number()), packed, uint64(route.NextHop))}
			},
			func(record entry.Record, names Names) string {
				route, network := record.GuestRoute(), names.Network(record.Partition.Number())
				if route.NextHop == 0 {
					return fmt.Sprintf("%s: has %s", network, route.Destination)
				}
				return fmt.Sprintf("%s: reaches %s via %s", network, route.Destination, route.NextHop)
			},
		},
	},
}

func matchFloatingMAC(ethType Match, outer uint64) []Match {
	network, ip := unpackWords(outer)
	return []Match{ethType, matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, uint64(entry.GetFloatingMAC(entry.IP(ip))))}
}
