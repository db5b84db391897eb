package flow

import (
	"math/bits"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// InsideRuleKind selects the fields of an InsideRule that are set.
type InsideRuleKind uint8

// The kinds.
const (
	// InsideZone gives the gateway of Router the conntrack zone Zone.
	InsideZone InsideRuleKind = iota + 1
	// InsideRoute has Router, Priority, Prefix, and unless it leads to the gateway Network. NextHop is 0 for a connected route.
	InsideRoute
	// InsideNeighbor gives the single address in Prefix of Network an Owner, which is 0 for a router.
	InsideNeighbor
	// InsideVirtualIP lets the ports of Network announce the single address in Prefix, and InsideVirtualPrefix those of a shorter Prefix that no port has.
	InsideVirtualIP
	InsideVirtualPrefix
)

// InsideRule has the operands of a flow that decides which port gets the replies to a gateway's translations.
type InsideRule struct {
	Kind            InsideRuleKind
	Zone, Priority  uint16
	Owner           entry.Owner
	Router, Network uint32
	Prefix          entry.Prefix
	NextHop         entry.IP
}

// InsideTables are the tables of all flows that ParseInsideRule accepts.
var InsideTables = [...]Table{TableGatewayZone, TableRoutes, TableNeighbors}

// ParseInsideRule also accepts the expansion of a Key, for which the operands of the actions are 0.
func ParseInsideRule(rule Rule) (parsed InsideRule, isValid bool) {
	var values, masks, loaded Values
	for _, match := range rule.Matches {
		values[match.Field], masks[match.Field] = match.Value, match.Mask
	}
	for _, action := range rule.Actions {
		if set, isSet := action.(SetField); isSet && int(set.Field) < len(loaded) {
			loaded[set.Field].Low = set.Value
		}
	}
	// matchesOnly requires exact matches on fields, and optionalCount other matches.
	matchesOnly := func(optionalCount int, fields ...Field) bool {
		for _, field := range fields {
			if masks[field] != field.FullMask() {
				return false
			}
		}
		return len(rule.Matches) == len(fields)+optionalCount
	}
	router, prefixLength := uint32(values[RegisterRouter].Low), bits.OnesCount64(masks[FieldDestinationIP].Low)
	neighbor := InsideRule{Network: uint32(values[RegisterNetwork].Low), Prefix: entry.Prefix{IP: entry.IP(values[RegisterNeighborIP].Low), Length: 32}}
	neighborLength := bits.OnesCount64(masks[RegisterNeighborIP].Low)
	switch {
	case rule.Table == TableGatewayZone && matchesOnly(0, FieldConntrackZone, RegisterRouter):
		return InsideRule{Kind: InsideZone, Router: router, Zone: uint16(values[FieldConntrackZone].Low)}, true
	case rule.Table == TableRoutes && matchesOnly(min(prefixLength, 1), FieldEthType, RegisterRouter):
		return InsideRule{
			Kind: InsideRoute, Router: router, Priority: rule.Priority, Prefix: entry.Prefix{IP: entry.IP(values[FieldDestinationIP].Low), Length: uint8(prefixLength)},
			Network: uint32(loaded[RegisterNetwork].Low), NextHop: entry.IP(loaded[RegisterNeighborIP].Low),
		}, true
	case rule.Table == TableNeighbors && matchesOnly(0, RegisterNeighborIP, RegisterNetwork):
		neighbor.Kind, neighbor.Owner = InsideNeighbor, entry.Owner(loaded[RegisterOwner].Low)
	case rule.Table == TableNeighbors && rule.Priority == priorityVirtualAddress && matchesOnly(0, RegisterNeighborIP, RegisterNetwork, RegisterLookup):
		neighbor.Kind = InsideVirtualIP
	case rule.Table == TableNeighbors && rule.Priority == priorityVirtualPrefix && matchesOnly(min(neighborLength, 1), RegisterNetwork, RegisterLookup):
		neighbor.Kind, neighbor.Prefix.Length = InsideVirtualPrefix, uint8(neighborLength)
	}
	return neighbor, neighbor.Kind != 0
}
