package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// ownerMACPrefix starts the source MAC of a packet to a floating IP. The low 16 bits of the source IP follow, and then its entry.Owner.
const ownerMACPrefix = 0x0e4b << 32

// registerPeer has the owner of a packet's source IP in its low 16 bits, below these flags. It is a part of RegisterNeighborIPv6.
const registerPeer = FieldRegister13

const (
	peerRead     = 1 << 16
	peerHasOwner = 1 << 17
	// These say that TableReplace has corrected RegisterMark for the sending or the receiving port.
	peerSenderCorrected   = 1 << 18
	peerReceiverCorrected = 1 << 19
	// peerKeeping is set while a lookup decides whether the address is outside the routing domain.
	peerKeeping = 1 << 20
)

const macPrefixMask, destinationOwnerMask = 0xffff << 32, 1<<ownerWidth - 1

var (
	matchPeerOwner          = matchMasked(registerPeer, peerHasOwner, peerHasOwner)
	matchUnownedDestination = matchMasked(RegisterMark, 0, destinationOwnerMask)
	matchUnrelatedReply     = matchState(StateTracked|StateReply, StateInvalid|StateRelated)
	loadPeerOwner           = MoveBits{registerPeer, RegisterMark, 0, ownerWidth}
)

// peerOwnerFeature ends a connection that a port has opened through its floating IP, when the other address passes to a new
// owner. No view of that port has the owners of the provider network, so each packet to a floating IP names its own.
// The first reply puts that owner into the destination's half of ct_mark. See journal/floating-ip-owners.md.
var peerOwnerFeature = feature{
	option: entry.OptionPeerOwnersCarried,
	staticRules: []Rule{
		{TableLocalSwitch, priorityNormal + 10,
			[]Match{matchIPv4, matchNoLookup, matchMasked(registerPeer, 0, peerRead), matchMasked(FieldEthDestination, uint64(entry.GetFloatingMAC(0)), macPrefixMask)},
			[]Action{SetField{registerPeer, peerRead}, Resubmit{TablePeerOwner}, Resubmit{TableLocalSwitch}}},
		{TablePeerOwner, priorityOverride, []Match{matchIPv4, matchExact(RegisterOrigin, originVerified)}, []Action{
			Push{RegisterNetwork}, Push{FieldEthDestination}, Push{RegisterNeighborIP}, SetField{RegisterLookup, lookupOwner},
			Move{FieldSourceIP, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableSourceAddress}, Resubmit{TableNeighbors},
			SetField{RegisterLookup, lookupNone}, Pop{RegisterNeighborIP}, Pop{FieldEthDestination}, Pop{RegisterNetwork}, Resubmit{TableSourceOwner},
		}},
		{TablePeerOwner, priorityNormal, []Match{matchMasked(FieldEthSource, ownerMACPrefix, macPrefixMask)}, newPeerOwnerActions(FieldEthSource)},
		{Table: TablePeerOwner},
		{Table: TableSourceAddress},
		// A port that forwards for other addresses must not give each of them a MAC on the physical network.
		{TableSourceOwner, priorityNormal, []Match{matchNoOwner}, nil},
		{TableSourceOwner, priorityDefault, nil, newPeerOwnerActions(RegisterOwner)},
		{TablePhysicalSource, priorityGuard, []Match{matchIPv4, matchPeerOwner}, []Action{
			SetField{FieldEthSource, ownerMACPrefix}, MoveBits{FieldSourceIP, FieldEthSource, ownerWidth, 16}, MoveBits{registerPeer, FieldEthSource, 0, ownerWidth},
		}},

		{TableCommit, priorityNormal + 2,
			[]Match{matchUnrelatedReply, matchIPv4, matchReceiving, matchPeerOwner, matchUnownedDestination, matchMasked(FieldConntrackMark, 0, destinationOwnerMask)},
			append([]Action{loadPeerOwner}, commitActions...)},

		// The lookup finds no owner for such an address, so the comparison has failed.
		{TableReplace, priorityService, []Match{matchUnrelatedReply, matchReceiving, matchPeerOwner, matchUnownedDestination},
			[]Action{loadPeerOwner, SetField{registerPeer, peerRead | peerReceiverCorrected}, Resubmit{TableOwnerCheck}}},
		// These name no owner of the address: the port's own packet, a router's error and a migration's copy.
		newKeptOwnerRule(peerSenderCorrected, matchOriginal, matchSending),
		newKeptOwnerRule(peerReceiverCorrected, matchState(StateTracked|StateReply|StateRelated, StateInvalid), matchReceiving),
		newKeptOwnerRule(peerReceiverCorrected, matchUnrelatedReply, matchReceiving, matchTunnel, matchOutsideMAC),
		{TableDomainNetwork, priorityDefault + 2, []Match{matchDomainLookup, matchExact(registerPeer, peerKeeping)}, []Action{MoveBits{FieldConntrackMark, RegisterMark, 0, ownerWidth}}},
	},
	successors: map[shape][]shape{shapeFloatingInbound: {shapeFloatingInbound, shapeFloatingSource}},
	templates: map[shape]template{
		shapeFloatingSource: func(outer, _, inner uint64) Rule {
			network, ip := unpackWords(outer)
			portNetwork, portIP := unpackWords(inner)
			return Rule{TableSourceAddress, priorityNormal, []Match{matchExact(RegisterNetwork, network), matchExact(RegisterNeighborIP, ip)},
				[]Action{SetField{RegisterNetwork, portNetwork}, SetField{RegisterNeighborIP, portIP}}}
		},
	},
}

func newPeerOwnerActions(source Field) []Action {
	return []Action{SetField{registerPeer, peerRead | peerHasOwner}, MoveBits{source, registerPeer, 0, ownerWidth}}
}

// newKeptOwnerRule repeats the comparison with the entry's own owner for the destination, if that address is outside
// the routing domain. The lookup of owners has left it in RegisterNeighborIP.
func newKeptOwnerRule(correctedFlag uint64, conditions ...Match) Rule {
	return Rule{TableReplace, priorityService - 1, append(conditions, matchUnownedDestination, matchExact(RegisterPhase, phaseTracked), matchMasked(registerPeer, 0, correctedFlag)), []Action{
		Push{RegisterNetwork}, SetField{registerPeer, peerKeeping}, SetField{RegisterLookup, lookupDomain}, Resubmit{TableDomainRouter},
		SetField{RegisterLookup, lookupNone}, Pop{RegisterNetwork}, SetField{registerPeer, correctedFlag}, Resubmit{TableOwnerCheck},
	}}
}
