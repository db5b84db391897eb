package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// anyTenantMask is a bit of RegisterTenant that is always 0. A member that counts for every tenant matches only that.
const anyTenantMask = 1 << 30

// sharingFeature finds the tenant of a remote address that belongs to its network's tenant, where that need
// not be the port's own. A shared group has members of both. See journal/sharing.md.
var sharingFeature = feature{
	option: entry.OptionNetworkTenantsNamed,
	obsoletes: func(rule Rule) bool {
		return rule.Table == TableResolved && slices.Equal(rule.Matches, []Match{matchTenantLookup})
	},
	staticRules: []Rule{
		{TableResolved, priorityGuard - 1, []Match{matchTenantLookup}, nil},
		newOpenerErrorRule(icmpProtocolUnreachable), newOpenerErrorRule(icmpPortUnreachable),
	},
	successors: map[shape][]shape{shapeForeignRules: {}},
	templates: map[shape]template{
		shapeHostTenant: func(slot, _, tenant uint64) Rule {
			return Rule{TableResolved, priorityGuard, []Match{matchExact(RegisterSlot, slot), matchTenantLookup}, []Action{SetField{RegisterTenant, tenant}}}
		},
		shapeDomainTenant: func(network, _, tenant uint64) Rule {
			return Rule{TableResolved, priorityGuard + 1, []Match{matchTenantLookup, matchExact(RegisterNetwork, network)}, []Action{SetField{RegisterTenant, tenant}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindHostTenant: {
			func(record entry.Record) flowList {
				return flowList{newFlow(shapeHostTenant, uint64(record.HostTenant().Slot), 0, uint64(record.HostTenant().Tenant))}
			},
			func(record entry.Record, names Names) string {
				return names.Port(record.HostTenant().Slot) + ": is in another tenant's network"
			},
		},
		entry.KindDomainTenant: {
			func(record entry.Record) flowList {
				return flowList{newFlow(shapeDomainTenant, uint64(record.DomainTenant().Network), 0, uint64(record.DomainTenant().Tenant))}
			},
			func(record entry.Record, names Names) string {
				return names.Network(record.DomainTenant().Network) + ": its router connects several tenants"
			},
		},
	},
}

// newOpenerErrorRule leaves the opener's address for the lookup of its tenant, because Open vSwitch skips the move in TableDirection for its ICMP error.
func newOpenerErrorRule(code uint64) Rule {
	actions := newFloatingOwnerLookup(FieldSourceIP, FieldDestinationIP)
	actions = slices.Insert(actions, len(actions)-1, Action(Move{FieldSourceIP, RegisterNeighborIP}))
	return newAcceptorErrorRule(priorityGuard, actions, ICMPUnreachable, matchExact(FieldICMPCode, code), matchReceiving)
}

// getTenantMask returns the bits of RegisterTenant that a member in a provider network matches.
func getTenantMask(member entry.Member) uint64 {
	if member.Tenant == 0 {
		return anyTenantMask
	}
	return 1<<outsideTenantShift - 1
}
