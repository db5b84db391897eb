package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// A learned flow is the same with and without entry.OptionPackedFlags, because the agent writes it
// outside any batch. It has these registers, which no IPv4 or ARP packet needs for an address.
const (
	learnedDelivering  = FieldRegister15
	learnedDestination = FieldRegister13
)

// LearnedKey identifies a flow of TableLearned that the agent derives from packets. Such flows are no
// part of the table of a view. They only select among MACs, which the view's flows then switch and filter.
//
//   - With Slot 0, IP is at the flow's MAC: that of a port, or of a machine on a physical network.
//   - With IP VRRPGroup, the port in Slot sends its advertisements to each of the flow's MACs.
//   - Otherwise the port in Slot receives the packets for IP with the flow's MAC instead of its own.
//     With IsARP, those are the ARP replies of a physical network.
type LearnedKey struct {
	Network uint32
	IP      entry.IP
	Slot    uint16
	IsARP   bool
	// IPv6 replaces IP in the first two types, with VRRPGroupIPv6 in the second.
	IPv6 entry.IPv6 `json:",omitzero"`
}

// IsDelivery reports whether k is of the third type.
func (k LearnedKey) IsDelivery() bool { return k.Slot != 0 && !k.IsGroup() }

// IsGroup reports whether k is of the second type, whose flow may have no MAC.
func (k LearnedKey) IsGroup() bool { return k.IP == VRRPGroup || k.IPv6 == VRRPGroupIPv6 }

// IsIPv6 reports whether k has an IPv6 address.
func (k LearnedKey) IsIPv6() bool { return !k.IPv6.IsZero() }

// NewRule returns the flow with k.
func (k LearnedKey) NewRule(macs []entry.MAC) Rule {
	if k.IsIPv6() {
		return k.newLearnedIPv6Rule(macs)
	}
	slot, network := matchExact(RegisterSlot, uint64(k.Slot)), matchExact(RegisterNetwork, uint64(k.Network))
	matches, next := []Match{matchExact(RegisterNeighborIP, uint64(k.IP)), matchExact(learnedDelivering, 0), network}, []Action{Resubmit{TableResolved}}
	if k.IsARP {
		matches = []Match{matchARP, slot, matchExact(learnedDelivering, 1), network, matchExact(FieldARPTargetIP, uint64(k.IP))}
		next = []Action{Move{FieldEthDestination, FieldARPTargetMAC}}
	} else if k.IsDelivery() {
		matches, next = []Match{matchIPv4, slot, matchExact(learnedDelivering, 1), network, matchExact(FieldDestinationIP, uint64(k.IP))}, nil
	} else if k.Slot != 0 {
		matches, next = append([]Match{slot}, matches...), []Action{SetField{learnedDestination, 0}, Resubmit{TableLocalSwitch}}
	}
	rule := Rule{Table: TableLearned, Priority: priorityNormal, Matches: matches}
	for _, mac := range macs {
		rule.Actions = append(append(rule.Actions, SetField{FieldEthDestination, uint64(mac)}), next...)
	}
	return rule
}

// ParseLearned is the inverse of LearnedKey.NewRule.
func ParseLearned(rule Rule) (key LearnedKey, macs []entry.MAC) {
	var values Values
	for _, match := range rule.Matches {
		values.Set(match.Field, match.Value)
		switch match.Field {
		case RegisterNetwork:
			key.Network = uint32(match.Value.Low)
		case RegisterSlot:
			key.Slot = uint16(match.Value.Low)
		case RegisterNeighborIP, FieldDestinationIP, FieldARPTargetIP:
			key.IP, key.IsARP = entry.IP(match.Value.Low), match.Field == FieldARPTargetIP
		}
	}
	if values[FieldEthType].Low == EthTypeIPv6 {
		key.IPv6 = entry.IPv6(values.Get(RegisterNeighborIPv6))
	}
	for _, action := range rule.Actions {
		if set, isSet := action.(SetField); isSet && set.Field == FieldEthDestination {
			macs = append(macs, entry.MAC(set.Value))
		}
	}
	return key, macs
}
