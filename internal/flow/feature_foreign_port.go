package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// priorityGuard is that of the flows of feature version 4 that take packets from those of earlier versions.
const priorityGuard = 400

var matchTenantLookup = matchExact(RegisterLookup, lookupTenant)

// newTenantLookup returns a flow that precedes the rules of a port's first group. Members of a remote group
// match RegisterTenant, so the lookup keeps an address of another tenant from passing for a member's.
func newTenantLookup(direction, side Match, rules Table) Rule {
	return Rule{TableDirection, priorityGuard, []Match{direction, matchIPv4, side, matchExact(RegisterGroupIndex, 1)}, []Action{
		Push{RegisterNetwork}, Push{FieldEthDestination}, SetField{RegisterLookup, lookupTenant},
		Move{getRemoteField(rules), RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination}, Pop{RegisterNetwork}, Resubmit{rules},
	}}
}

// matchOutsideLookup selects the lookup for a packet that has arrived at a floating IP from a physical network.
var matchOutsideLookup = []Match{matchRouted, matchTenantLookup, matchFromProvider}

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
		// Only some hypervisors have the neighbor of a floating IP, so it must not count as another tenant's.
		{TableResolved, priorityGuard + 2, []Match{matchNoOwner, matchTenantLookup}, nil},
		// An outside source in a CIDR of the routing domain is forged, such as a virtual IP that no port reserves.
		{TableDomainNetwork, priorityDefault + 1, matchOutsideLookup, nil},
		{TableNeighbors, priorityGuard, matchOutsideLookup, []Action{SetField{RegisterTenant, 0}}},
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
	flows = append(flows, NewNeighbor(network, neighbor))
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
	return flows
}
