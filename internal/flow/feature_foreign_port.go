package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// priorityGuard is that of the flows of feature version 4 that take packets from those of earlier versions.
const priorityGuard = 400

var matchTenantLookup = matchExact(RegisterLookup, lookupTenant)

// newTenantLookup returns a flow that precedes the rules of a port's first group. Members of a remote group
// match RegisterTenant, so the lookup keeps an address of another tenant from passing for a member's.
func newTenantLookup(direction, side Match, rules Table) Rule {
	actions := []Action{
		Push{RegisterNetwork}, Push{FieldEthDestination}, SetField{RegisterLookup, lookupTenant},
		Move{getRemoteField(rules), RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		Pop{FieldEthDestination}, Pop{RegisterNetwork},
	}
	if side == matchSending {
		actions = append(actions, lookUpExit...)
	}
	return Rule{TableDirection, priorityGuard, []Match{direction, matchIPv4, side, matchExact(RegisterGroupIndex, 1)},
		append(actions, SetField{RegisterLookup, lookupNone}, Resubmit{TableRuleContext}, Resubmit{rules})}
}

var matchDomainLookup = matchExact(RegisterLookup, lookupDomain)

// newErrorExemption skips the lookup in the domain, because an outside router may have any address, and an error needs a connection.
func newErrorExemption(icmpType uint64) Rule {
	return Rule{TableInbound, priorityGuard + 2, []Match{matchIPv4, matchICMP, matchExact(RegisterRouted, 0), matchExact(FieldICMPType, icmpType)},
		[]Action{SetField{RegisterRouted, 1}, Resubmit{TableInbound}}}
}

// foreignPortFeature keeps the addresses of a port in another tenant's network, a
// foreign port, from attracting the packets of others or passing their rules.
var foreignPortFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		newTenantLookup(matchOriginal, matchSending, TableEgressRules),
		newTenantLookup(matchReply, matchSending, TableIngressRules),
		newTenantLookup(matchOriginal, matchReceiving, TableIngressRules),
		newTenantLookup(matchReply, matchReceiving, TableEgressRules),
		{TableResolved, priorityGuard, []Match{matchTenantLookup}, nil},
		{TableNeighbors, priorityDefault + 1, []Match{matchTenantLookup}, []Action{Resubmit{TableResolved}}},
		// Only some hypervisors have the neighbor of a floating IP, so it must not count as another tenant's.
		{TableResolved, priorityGuard + 2, []Match{matchNoOwner, matchTenantLookup}, nil},

		// A source in a CIDR of the floating IP's routing domain is forged, such as a virtual IP that no port reserves, and no
		// reply could reach it. The lookup gives it an owner. A packet that is already routed is from a local floating IP.
		{TableInbound, priorityGuard + 1, []Match{matchIPv4, matchExact(RegisterRouted, 0), matchNoOwner}, []Action{
			Push{RegisterNetwork}, SetField{RegisterLookup, lookupDomain}, Resubmit{TableDomainRouter},
			SetField{RegisterLookup, lookupNone}, Pop{RegisterNetwork}, SetField{RegisterRouted, 1}, Resubmit{TableInbound},
		}},
		newErrorExemption(ICMPUnreachable), newErrorExemption(ICMPTimeExceeded), newErrorExemption(ICMPParameterProblem),
		{TableDomainRouter, priorityDefault + 1, []Match{matchDomainLookup}, nil},
		{TableDomainNetwork, priorityDefault + 1, []Match{matchDomainLookup}, nil},
		{TableNeighbors, priorityGuard, []Match{matchDomainLookup}, []Action{SetField{RegisterOwner, 1}}},
	},
	templates: map[shape]template{
		shapeForeignReceiver: func(slot, _, _ uint64) Rule {
			return Rule{TableConntrack, priorityGuard, matchReceiver(slot), nil}
		},
		shapeForeignDestination: func(slot, ip, _ uint64) Rule {
			return Rule{TableConntrack, priorityGuard + 1, append(matchReceiver(slot), matchExact(FieldDestinationIP, ip)), trackActions}
		},
		// An assigned address without a shapeForeignNeighbor belongs to the network's tenant.
		shapeForeignRules: func(slot, _, _ uint64) Rule {
			return Rule{TableResolved, priorityGuard + 1, []Match{matchExact(RegisterSlot, slot), matchTenantLookup}, []Action{SetField{RegisterTenant, 0}}}
		},
		// Any other address may be a pair's or a floating IP. The port's tenant can have it only in another provider network.
		// A port of a provider network's own tenant has this flow too, with hasGateways: a member can be behind one of the network's ports.
		shapeForeignOwnerless: func(slot, _, hasGateways uint64) Rule {
			action := [...]Action{markOutside, Resubmit{TableGatewayPort}}[hasGateways]
			return Rule{TableResolved, priorityGuard + 3, []Match{matchExact(RegisterSlot, slot), matchNoOwner, matchTenantLookup}, []Action{action}}
		},
		shapeForeignNeighbor: func(network, ip, tenant uint64) Rule {
			return Rule{TableResolved, priorityGuard + 2, []Match{matchExact(RegisterNeighborIP, ip), matchTenantLookup, matchExact(RegisterNetwork, network)},
				[]Action{SetField{RegisterTenant, tenant}}}
		},
	},
}

func matchReceiver(slot uint64) []Match {
	return []Match{matchIPv4, matchExact(RegisterSlot, slot), matchReceiving}
}

// AppendNeighbor appends NewNeighbor, and for a foreign port the flow that names its tenant.
func AppendNeighbor(flows []Flow, network uint32, neighbor entry.Neighbor) []Flow {
	if address, isLocal := neighbor.AsLocalAddress(); isLocal {
		return appendLocalAddress(flows, address)
	}
	if neighbor.Role == entry.RoleFloating {
		return append(flows, newFlow(shapeFloatingOwner, uint64(network), uint64(neighbor.IP), uint64(neighbor.Owner)))
	}
	flows = appendResolution(flows, network, neighbor)
	if neighbor.ForeignTenant != 0 {
		flows = append(flows, newFlow(shapeForeignNeighbor, uint64(network), uint64(neighbor.IP), uint64(neighbor.ForeignTenant)))
	}
	return flows
}

// AppendPortIP appends the flows that let a port send from an IP, and a foreign port receive for it.
func AppendPortIP(flows []Flow, source entry.PortIP) []Flow {
	flows = append(flows, NewSourceIP(source), NewSourceARP(source), NewOwnARP(source))
	if source.IsForeign {
		flows = append(flows, newFlow(shapeForeignDestination, uint64(source.Slot), uint64(source.IP), 0))
	}
	if source.AliasNetwork != 0 {
		flows = append(flows, newFlow(shapeFormerMAC, packWords(source.AliasNetwork, uint32(source.IP)), uint64(source.MAC), uint64(source.Slot)))
	}
	return flows
}
