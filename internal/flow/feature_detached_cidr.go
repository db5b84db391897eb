package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// TableDetachedCIDR gets the packets from the addresses of an entry.DetachedCIDR.
const TableDetachedCIDR Table = 91

// familyParts has what differs between the flows of a detached CIDR of IPv4 and of IPv6.
type familyParts struct {
	ethType                              Match
	source, destination                  Field
	routerInput, domainRouter, neighbors Table
}

var (
	ipv4Parts = familyParts{matchIPv4, FieldSourceIP, FieldDestinationIP, TableRouterInput, TableDomainRouter, TableNeighbors}
	ipv6Parts = familyParts{matchIPv6, FieldSourceIPv6, FieldDestinationIPv6, TableIPv6RouterInput, TableIPv6DomainRouter, TableIPv6Neighbors}
)

// The flows of a detached CIDR.
const (
	detachedSource = iota
	detachedPeer
	detachedDrop
	detachedSenderLookup
	detachedReceiverLookup
	detachedFlowCount
)

// detachedCIDRFeature keeps the addresses of a detached CIDR from passing for those of the network that the router connects
// instead. They exchange packets only with each other, and their ports look all owners up in their own network.
var detachedCIDRFeature = feature{
	wideTemplates: map[shape]wideTemplate{
		// The operands have the flow above the length of a result of entry.MapPrefix.
		shapeDetachedCIDR: func(network, operands uint64, ip Bits, _ uint64, _ Bits) Rule {
			parts, length := ipv6Parts, uint8(operands)
			if prefix := (entry.IPv6Prefix{IP: entry.IPv6(ip), Length: length}).Unmap(); prefix.Addr().Is4() {
				parts, ip, length = ipv4Parts, Bits{Low: uint64(uint32(ip.Low))}, uint8(prefix.Bits())
			}
			inNetwork := []Match{parts.ethType, matchExact(RegisterNetwork, network)}
			from := slices.Clip(appendWidePrefix(inNetwork, parts.source, ip, length))
			switch operands >> 8 {
			case detachedSource: // It outranks the router's MAC, and not VRRP.
				return Rule{parts.routerInput, priorityNormal + 1, from, []Action{Resubmit{TableDetachedCIDR}}}
			case detachedPeer: // No port has the router's MAC.
				return Rule{TableDetachedCIDR, priorityNormal, append(appendWidePrefix(from, parts.destination, ip, length), matchExact(RegisterLookup, lookupNone)), []Action{Resubmit{TableLocalSwitch}}}
			case detachedDrop:
				return Rule{TableDetachedCIDR, priorityDefault, from, nil}
			case detachedSenderLookup:
				return Rule{parts.domainRouter, priorityOverride, append(from, matchSending), []Action{Resubmit{parts.neighbors}}}
			}
			return Rule{parts.domainRouter, priorityOverride, append(appendWidePrefix(inNetwork, parts.destination, ip, length), matchReceiving), []Action{Resubmit{parts.neighbors}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindDetachedCIDR: {
			func(record entry.Record) (flows flowList) {
				cidr := record.DetachedCIDR()
				mapped := entry.MapPrefix(cidr.Prefix)
				for index := range uint64(detachedFlowCount) {
					flows[index] = newWideFlow(shapeDetachedCIDR, uint64(cidr.Network), index<<8|uint64(mapped.Length), mapped.IP, 0, entry.IPv6{})
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: its router does not connect %s, which overlaps another network", names.Network(record.DetachedCIDR().Network), record.DetachedCIDR().Prefix)
			},
		},
	},
}
