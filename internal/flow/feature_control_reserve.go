package flow

import (
	"math"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The tables of a bandwidth limit.
const (
	TableDataLimit  Table = 95
	TableTotalLimit Table = 96
)

// controlReserveKbit is what only neighbor discovery, DHCP and VRRP may use above a limit's rate per second, and above its burst.
const controlReserveKbit = 64

// controlReserveFeature keeps a guest at its bandwidth limit from losing its neighbors, its lease and its virtual IPs. Their packets skip the
// limit's meter. All packets then pass a second one that is larger by the reserve, so no protocol escapes the limit. See journal/bandwidth-limits.md.
var controlReserveFeature = feature{
	option: entry.OptionControlReserved,
	staticRules: []Rule{
		newControlRule(matchDiscovery(ICMPv6RouterSolicitation, matchIPv6)...), newControlRule(matchDiscovery(ICMPv6RouterAdvertisement, matchIPv6)...),
		newControlRule(matchDiscovery(ICMPv6NeighborSolicitation, matchIPv6)...), newControlRule(matchDiscovery(ICMPv6NeighborAdvertisement, matchIPv6)...),
		newControlRule(matchIPv4, matchUDP, matchDHCPServer), newControlRule(matchIPv4, matchUDP, matchExact(FieldUDPDestination, dhcpClientPort)),
		newControlRule(matchIPv6, matchUDP, matchExact(FieldUDPDestination, dhcpv6ServerPort)), newControlRule(matchIPv6, matchUDP, matchExact(FieldUDPDestination, dhcpv6ClientPort)),
		newControlRule(matchIPv4, matchExact(FieldDestinationIP, uint64(VRRPGroup))), newControlRule(matchIPv6Prefix(FieldDestinationIPv6, VRRPGroupIPv6.AsPrefix(), matchIPv6)...),
		{Table: TableDataLimit}, {Table: TableTotalLimit},
	},
	successors: map[shape][]shape{
		shapeEgressLimit:  {shapeEgressEntrance, shapeEgressData, shapeEgressTotal},
		shapeIngressLimit: {shapeIngressEntrance, shapeIngressData, shapeIngressTotal},
	},
	unusedValueBits: map[shape]uint64{shapeEgressEntrance: math.MaxUint64, shapeIngressEntrance: math.MaxUint64},
	templates: map[shape]template{
		shapeEgressEntrance:  newLimitEntrance(shapeEgressLimit, meteredEgress),
		shapeIngressEntrance: newLimitEntrance(shapeIngressLimit, meteredIngress),
		shapeEgressData:      newLimitTemplate(TableDataLimit, meteredEgress, meterBaseEgress, 0, TableTotalLimit),
		shapeIngressData:     newLimitTemplate(TableDataLimit, meteredIngress, meterBaseIngress, 0, TableTotalLimit),
		shapeEgressTotal:     newLimitTemplate(TableTotalLimit, meteredEgress, meterBaseEgressTotal, controlReserveKbit, TablePortSecurity),
		shapeIngressTotal:    newLimitTemplate(TableTotalLimit, meteredIngress, meterBaseIngressTotal, controlReserveKbit, TableOutput),
	},
}

func newControlRule(matches ...Match) Rule {
	return Rule{TableDataLimit, priorityOverride, matches, []Action{Resubmit{TableTotalLimit}}}
}

// newLimitEntrance returns the flow that takes the packets of a flow of limit.
func newLimitEntrance(limit shape, direction uint64) template {
	return func(slot, ethType, _ uint64) Rule {
		rule := portLimitFeature.templates[limit](slot, ethType, 0)
		return Rule{rule.Table, rule.Priority + 1, rule.Matches, []Action{SetField{registerMetered, direction}, Resubmit{TableDataLimit}}}
	}
}

func newLimitTemplate(table Table, direction uint64, meterBase, reserveKbit uint32, next Table) template {
	addReserve := func(kbit uint32) uint32 { return min(kbit, math.MaxUint32-reserveKbit) + reserveKbit }
	return func(slot, ethType, value uint64) Rule {
		limit := unpackBandwidth(value)
		return Rule{table, priorityNormal, []Match{matchExact(FieldEthType, ethType), matchExact(RegisterSlot, slot), matchExact(registerMetered, direction)},
			[]Action{Meter{meterBase + uint32(slot)}, Bandwidth{addReserve(limit.Kbps), addReserve(limit.BurstKbit)}, Resubmit{next}}}
	}
}
