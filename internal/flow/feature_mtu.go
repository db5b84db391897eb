package flow

import (
	"fmt"
	"math"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// RegisterMTU has, in its low 16 bits, the MTU of the network that a routed IPv4 packet comes from, or 0.
// Once the packet has been checked they have that of its new network, below the flags.
const RegisterMTU = FieldRegister14

// The flags of RegisterMTU. A packet between two floating IPs enters both a provider network and another.
const (
	mtuChecked         = 1 << 16
	mtuProviderChecked = 1 << 17
	// MTUFragmentChecked is set by TableFragmentMTU, whose packets continue in TableLocalSwitch.
	MTUFragmentChecked = 1 << 18
	mtuExceededOffset  = 19
	// MTUExceeded is set in a packet of RequestOversized.
	MTUExceeded = 1 << mtuExceededOffset
)

var matchMTUExceeded = matchMasked(RegisterMTU, MTUExceeded, MTUExceeded)

// mtuFeature passes a routed packet to the agent if it is too long for its new network. The length
// is not checked between networks of equal MTU, because that action costs the datapath a second branch.
var mtuFeature = feature{
	option: entry.OptionOversizedReported,
	staticRules: []Rule{
		{TableResolved, priorityNormal + 12, []Match{matchIPv4, matchMTUExceeded}, newRequest(RequestOversized)},
		{TableResolved, priorityNormal + 13, []Match{matchIPv4, matchMTUExceeded, matchFromProvider}, newSharedRequest(RequestOversized, meterInboundError)},
		{TableFragmentMTU, priorityDefault, nil, []Action{SetField{RegisterMTU, MTUFragmentChecked}, Resubmit{TableLocalSwitch}}},
		{TableFragmentMTU, priorityOverride, []Match{matchIPv4, matchMasked(RegisterMTU, MTUFragmentChecked, MTUFragmentChecked|MTUExceeded)}, []Action{Resubmit{TableLocalSwitch}}},
		{TableFragmentMTU, priorityOverride, []Match{matchIPv4, matchMTUExceeded}, newSharedRequest(RequestOversized, meterInboundError)},
	},
	successors:      map[shape][]shape{shapeFloatingInbound: {shapeFloatingInbound, shapeFloatingFragment}},
	unusedValueBits: map[shape]uint64{shapeFloatingFragment: math.MaxUint32},
	templates: map[shape]template{
		// A fragment for a floating IP is checked before TableFragments. The userspace datapath joins only fragments
		// with equal recirculation IDs, and those from the agent have none. RegisterNeighborIP has the port's network.
		shapeFloatingFragment: func(outer, _, inner uint64) Rule {
			portNetwork, _ := unpackWords(inner)
			return Rule{TableLocalSwitch, priorityNormal + 2,
				append(matchFloatingMAC(matchIPv4, outer), matchExact(FieldDestinationIP, outer&(1<<32-1)), matchFragment, matchFromProvider, matchExact(RegisterMTU, 0)),
				[]Action{SetField{RegisterNeighborIP, portNetwork}, Resubmit{TableFragmentMTU}}}
		},
		shapeFragmentMTU: func(network, _, mtu uint64) Rule {
			return Rule{TableFragmentMTU, priorityNormal, []Match{matchIPv4, matchExact(RegisterNeighborIP, network)}, newLengthCheck(MTUFragmentChecked, mtu, TableFragmentMTU)}
		},
		shapeSourceMTU: func(network, _, mtu uint64) Rule {
			return Rule{TableRoutes, priorityService + 50, []Match{matchIPv4, matchNoLookup, matchExact(RegisterMTU, 0), matchExact(RegisterNetwork, network)},
				[]Action{SetField{RegisterMTU, mtu}, Resubmit{TableRoutes}}}
		},
		shapeEqualMTU: func(network, mtu, _ uint64) Rule {
			return Rule{TableResolved, priorityNormal + 11, []Match{matchIPv4, matchNoLookup, matchExact(RegisterMTU, mtu), matchExact(RegisterNetwork, network)},
				[]Action{SetField{RegisterMTU, mtuChecked | mtu}, Resubmit{TableResolved}}}
		},
		// TableOutput calls TableResolved with RegisterDelivering for a packet that has been routed long before.
		shapeCheckedMTU: func(network, checkedFlag, mtu uint64) Rule {
			return Rule{TableResolved, priorityNormal + 10,
				[]Match{matchIPv4, matchNoLookup, matchExact(RegisterDelivering, 0), matchMasked(RegisterMTU, 0, checkedFlag), matchExact(RegisterNetwork, network)},
				newLengthCheck(checkedFlag, mtu, TableResolved)}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindNetworkMTU: {
			func(record entry.Record) flowList {
				network, mtu := uint64(record.Partition.Number()), uint64(record.NetworkMTU().MTU)
				if record.NetworkMTU().IsProvider {
					return flowList{newFlow(shapeCheckedMTU, network, mtuProviderChecked, mtu)}
				}
				return flowList{
					newFlow(shapeSourceMTU, network, 0, mtu), newFlow(shapeEqualMTU, network, mtu, 0), newFlow(shapeCheckedMTU, network, mtuChecked, mtu), newFlow(shapeFragmentMTU, network, 0, mtu),
				}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: has an MTU of %d", names.Network(record.Partition.Number()), record.NetworkMTU().MTU)
			},
		},
	},
}

func newLengthCheck(checkedFlag, mtu uint64, next Table) []Action {
	const ethernetHeaderLength = 14
	return []Action{SetField{RegisterMTU, checkedFlag | mtu}, CheckLength{uint16(min(mtu+ethernetHeaderLength, math.MaxUint16)), RegisterMTU, mtuExceededOffset}, Resubmit{next}}
}
