package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// tenantMeterFeature gives the agents' probes and announcements of virtual IPs a meter for each tenant, so that
// no tenant's flood hides the move of another's address. The entry of a virtual prefix names the tenant.
var tenantMeterFeature = feature{
	option:      entry.OptionAnnouncementsMeteredByTenant,
	staticRules: []Rule{newTunnelMessageRule(ICMPv6NeighborSolicitation), newTunnelMessageRule(ICMPv6NeighborAdvertisement)},
	templates: map[shape]template{
		shapeTenantMeter: func(network, prefix, tenant uint64) Rule {
			return newTenantMeterRule(network, RequestTunnelARP, tenant, appendPackedPrefix([]Match{matchARP}, FieldARPTargetIP, prefix))
		},
	},
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6TenantMeter: func(network, length uint64, ip Bits, tenant uint64, _ Bits) Rule {
			return newTenantMeterRule(network, RequestIPv6TunnelMessage, tenant, appendWidePrefix(nil, RegisterNeighborIPv6, ip, uint8(length)))
		},
	},
}

// newTunnelMessageRule loads the target, so that one flow for a prefix matches both types.
func newTunnelMessageRule(icmpType uint64) Rule {
	return newIPv6Rule(TableLocalSwitch, priorityService+1, matchDiscovery(icmpType, matchTunnel, matchExact(FieldEthDestination, uint64(GetMulticastMAC(AllNodes)))),
		append([]Action{Move{FieldNeighborTarget, RegisterNeighborIPv6}}, newSharedRequest(RequestIPv6TunnelMessage, meterTunnelARP)...)...)
}

func newTenantMeterRule(network uint64, request Request, tenant uint64, target []Match) Rule {
	return Rule{TableAgent, priorityOverride, append(target, matchExact(RegisterRequest, uint64(request)), matchExact(RegisterNetwork, network)),
		[]Action{Meter{meterBaseTenant + uint32(tenant)}, Output{PortAgent}}}
}
