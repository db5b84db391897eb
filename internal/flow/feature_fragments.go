package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file translates the TCP and UDP fragments of a floating IP with conntrack. When the userspace datapath sets an
// address of a later fragment, it updates a checksum where that fragment has payload. Conntrack reassembles first.
//
// The flows take over after the stateless translation, and undo it. Open vSwitch changes the packet only at the next
// conntrack action or output, so it never executes the pair. A packet that may be on the kernel datapath
// first passes conntrack without a commit. There it returns as one datagram, which needs no entry. That pass
// uses the port's own zone, because the kernel would join the fragments of two tenants that share a zone. The
// userspace datapath returns each fragment with its own MACs, which name the floating IP and the network.

// Registers that no other table uses between the rules of the sender and those of the receiver.
const (
	// registerStage has the index of a translationDirection in its lowest bit, below a stage.
	registerStage           = RegisterGroupIndex
	registerTranslationZone = RegisterGroup
)

// The stages: the conntrack action of this file that the packet has passed last.
const (
	stageStart = iota << 1
	stageReassembled
	stageTranslated
)

// Values of RegisterPhase, above those of a port's conntrack actions.
const (
	phaseSourceTranslated      = 4
	phaseDestinationTranslated = 8
	phasePortLoaded            = 16
	phaseReassembling          = 32
)

// translationZoneCount is a prime. Each direction has that many zones, above those of the ports.
const translationZoneCount = 2767

type translationDirection struct {
	table Table
	// networkField is the other MAC, which later tables replace.
	ipField, macField, networkField Field
	donePhase                       uint64
	// matchUserspace holds for a fragment that conntrack has already returned unassembled.
	matchUserspace Match
}

const directionOutbound, directionInbound = 0, 1

var (
	matchFragment         = matchMasked(FieldFragment, IsFragment, IsFragment)
	translationDirections = [...]translationDirection{
		directionOutbound: {TableOutbound, FieldSourceIP, FieldEthSource, FieldEthDestination, phaseSourceTranslated, matchState(StateTracked, 0)},
		directionInbound:  {TableInbound, FieldDestinationIP, FieldEthDestination, FieldEthSource, phaseDestinationTranslated, matchExact(RegisterPhase, phaseSourceTranslated)},
	}
)

var fragmentFeature = feature{
	isGuard: true,
	staticRules: slices.Concat([]Rule{
		{Table: TableFragments},
		{TablePortContext, priorityGuard, []Match{matchExact(RegisterLookup, lookupOwner)}, nil},
		{TableOwners, priorityGuard + 1, []Match{matchExact(RegisterPhase, phaseReassembling)}, []Action{SetField{RegisterPhase, phaseTracked}, Resubmit{TableFragments}}},
	}, newFragmentRules(directionOutbound), newFragmentRules(directionInbound, matchNoOwner), newPortComparison()),
	// A scope has the network and the address after the translation. The other operands are those of packTranslation.
	templates: map[shape]template{shapeFragmentStart: expandFragmentStart, shapeFragmentTracked: expandFragmentTracked},
}

func sortMatches(matches ...Match) []Match {
	slices.SortFunc(matches, func(a, b Match) int { return int(a.Field) - int(b.Field) })
	return matches
}

func newFragmentRules(index uint64, conditions ...Match) (rules []Rule) {
	direction := translationDirections[index]
	for _, protocol := range []uint64{ProtocolTCP, ProtocolUDP} {
		matches := append([]Match{matchIPv4, matchExact(FieldProtocol, protocol), matchMasked(RegisterPhase, 0, direction.donePhase), matchFragment}, conditions...)
		rules = append(rules, Rule{direction.table, priorityGuard, sortMatches(matches...), []Action{SetField{registerStage, stageStart | index}, Resubmit{TableFragments}}})
	}
	// The fragments of an incomplete datagram return invalid, and must not wait in the queue again.
	rules = append(rules, Rule{TableFragments, priorityOverride - 1, []Match{matchState(StateTracked|StateInvalid, 0), matchIPv4, matchUDP, matchExact(registerStage, stageReassembled|index)}, nil})
	return append(rules, Rule{TableFragments, priorityOverride, []Match{matchIPv4, matchExact(registerStage, stageReassembled|index), matchExact(FieldFragment, 0)},
		[]Action{Untrack{}, Move{RegisterNeighborIP, direction.ipField}, Resubmit{direction.table}}})
}

// newPortComparison drops a datagram whose source port conntrack has changed. That takes two
// floating IPs with one zone, whose ports have the same IP and the same connection.
func newPortComparison() []Rule {
	// Open vSwitch looks a fragment up with port 0, but an action reads the port.
	rules := []Rule{{TableFragments, priorityOverride, []Match{
		matchIPv4, matchUDP, matchExact(registerStage, stageTranslated|directionInbound), matchMasked(RegisterPhase, 0, phasePortLoaded), matchExact(FieldFragment, IsFragment),
	}, []Action{MoveBits{FieldUDPSource, RegisterMark, 0, 16}, SetField{RegisterPhase, phasePortLoaded}, Resubmit{TableFragments}}}}
	for index := range FieldUDPSource.Width() {
		bit := uint64(1) << index
		for _, value := range []uint64{0, bit} {
			rules = append(rules, Rule{TableFragments, priorityOverride, []Match{
				matchValid, matchExact(FieldConntrackProtocol, ProtocolUDP), matchMasked(FieldConntrackSourcePort, value, bit), matchIPv4,
				matchMasked(RegisterMark, value^bit, bit), matchExact(RegisterPhase, phasePortLoaded),
			}, nil})
		}
	}
	return rules
}

// appendFragmentTranslation appends eight flows.
func appendFragmentTranslation(flows []Flow, floating entry.FloatingIP) []Flow {
	// A changed translation has another zone, and so no outdated entry.
	zoneIndex := (uint64(floating.IP) + uint64(floating.PortIP)) % translationZoneCount
	for index, addresses := range [...]struct {
		network      uint32
		oldIP, newIP entry.IP
	}{
		directionOutbound: {floating.Network, floating.PortIP, floating.IP},
		directionInbound:  {floating.PortNetwork, floating.IP, floating.PortIP},
	} {
		direction, scope := uint64(index), packWords(addresses.network, uint32(addresses.newIP))
		zone := entry.MaxSlot + 1 + direction*translationZoneCount + zoneIndex
		for _, stage := range [...]uint64{stageReassembled | direction, stageTranslated | direction} {
			// A key has only what its flow matches.
			matchedZone := zone
			if stage == stageReassembled|direction {
				matchedZone = 0
			}
			flows = append(flows, newFlow(shapeFragmentStart, scope, stage, packTranslation(0, zone, addresses.oldIP)),
				newFlow(shapeFragmentTracked, scope, packTranslation(stage, matchedZone, floating.IP), 0))
		}
	}
	return flows
}

func packTranslation(stage, zone uint64, ip entry.IP) uint64 {
	return stage<<48 | zone<<32 | uint64(ip)
}

func unpackTranslation(packed uint64) (stage, zone uint64, ip entry.IP) {
	return packed >> 48, packed >> 32 & 0xffff, entry.IP(packed)
}

func newTranslateActions(index, newIP uint64) []Action {
	return []Action{SetField{registerStage, stageTranslated | index}, Translate{registerTranslationZone, translationDirections[index].ipField, entry.IP(newIP), TableFragments}}
}

// expandFragmentStart returns the flow that leads from stageStart to nextStage.
func expandFragmentStart(scope, nextStage, value uint64) Rule {
	network, newIP := unpackWords(scope)
	_, zone, oldIP := unpackTranslation(value)
	index := nextStage & 1
	direction, floatingIP := translationDirections[index], [...]entry.IP{directionOutbound: entry.IP(newIP), directionInbound: oldIP}[index]
	matches := []Match{matchIPv4, matchExact(registerStage, stageStart|index), matchExact(RegisterNetwork, network), matchExact(direction.ipField, newIP)}
	actions := []Action{
		SetField{direction.ipField, uint64(oldIP)}, SetField{direction.macField, uint64(entry.GetFloatingMAC(floatingIP))},
		SetField{direction.networkField, network}, SetField{registerTranslationZone, zone}, SetField{RegisterNeighborIP, newIP},
	}
	if nextStage == stageTranslated|index {
		return Rule{TableFragments, priorityNormal + 1, sortMatches(append(matches, direction.matchUserspace)...), append(actions, newTranslateActions(index, newIP)...)}
	}
	if index == directionInbound {
		actions = slices.Concat(loadReceiverSlot, actions)
	}
	return Rule{TableFragments, priorityNormal, matches, append(actions, SetField{registerStage, nextStage}, SetField{RegisterPhase, phaseReassembling}, Track{RegisterSlot, TableZone})}
}

// loadReceiverSlot sets RegisterSlot for the destination IP. It makes no copy for a migration, and ends in TablePortContext.
var loadReceiverSlot = []Action{
	Push{RegisterDestination}, Push{RegisterReceiving}, SetField{RegisterLookup, lookupOwner}, SetField{RegisterDestination, copiedToBoth},
	Move{FieldDestinationIP, RegisterNeighborIP}, Resubmit{TableNeighbors}, Resubmit{TableLocalSwitch},
	SetField{RegisterOwner, 0}, SetField{RegisterLookup, lookupNone}, Pop{RegisterReceiving}, Pop{RegisterDestination},
}

// expandFragmentTracked matches the zone, unless TableZone has, and the MACs, because the userspace datapath can return the fragments of any other packet.
// It admits an invalid packet: the zone sees only some segments of one direction, so TCP soon leaves its window, but is still translated.
func expandFragmentTracked(scope, operands, _ uint64) Rule {
	network, newIP := unpackWords(scope)
	stage, zone, floatingIP := unpackTranslation(operands)
	direction := translationDirections[stage&1]
	matches := []Match{
		matchState(StateTracked, 0), matchIPv4, matchExact(registerStage, stage), matchExact(RegisterNeighborIP, newIP),
		matchExact(RegisterNetwork, network), matchExact(direction.macField, uint64(entry.GetFloatingMAC(floatingIP))), matchExact(direction.networkField, network),
	}
	if stage&^1 == stageReassembled {
		return Rule{TableFragments, priorityNormal, sortMatches(matches...), newTranslateActions(stage&1, newIP)}
	}
	return Rule{TableFragments, priorityNormal, sortMatches(append(matches, matchExact(FieldConntrackZone, zone), matchExact(direction.ipField, newIP))...),
		[]Action{SetField{RegisterPhase, direction.donePhase}, Resubmit{direction.table}}}
}
