package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// peerHolderShift is the offset of the bit of registerPeer that says that a local port holds the virtual IP behind the destination MAC.
const peerHolderShift = 21

// virtualFloatingIPFeature lets the flows of a floating IP receive only while TableLearned names a local holder of its virtual IP.
// Any other hypervisor treats the MAC as a gateway's that it does not hold.
var virtualFloatingIPFeature = feature{
	option: entry.OptionGateways,
	staticRules: []Rule{
		{TableLearned, priorityDefault + 3, []Match{matchExact(RegisterLookup, lookupOwner)}, nil},
		{TableGatewayInbound, priorityGuard + 1, []Match{matchMasked(registerPeer, 1<<peerHolderShift, 1<<peerHolderShift)}, []Action{Resubmit{TableLocalSwitch}}},
	},
	templates: map[shape]template{
		// The lookup ends in TablePortContext, and leaves the holder's slot for TableFragments. It makes no copy for a migration.
		shapeVirtualFloatingIP: func(outer, _, inner uint64) Rule {
			network, ip := unpackWords(outer)
			portNetwork, portIP := unpackWords(inner)
			mac := uint64(entry.GetFloatingMAC(entry.IP(ip)))
			return Rule{TableLocalSwitch, priorityNormal + 3,
				[]Match{matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, mac), matchMasked(registerPeer, 0, 1<<peerHolderShift)}, []Action{
					Push{RegisterDestination}, Push{RegisterNeighborIP}, SetField{RegisterLookup, lookupOwner}, SetField{RegisterDestination, copiedToBoth},
					SetField{RegisterNetwork, portNetwork}, SetField{RegisterNeighborIP, portIP}, Resubmit{TableLearned}, Resubmit{TableLocalSwitch},
					MoveBits{RegisterReceiving, registerPeer, peerHolderShift, 1}, SetField{RegisterReceiving, 0}, SetField{RegisterLookup, lookupNone},
					SetField{RegisterNetwork, network}, SetField{FieldEthDestination, mac}, Pop{RegisterNeighborIP}, Pop{RegisterDestination},
					SetField{registerHolder, 0}, Resubmit{TableGatewayInbound},
				}}
		},
	},
}
