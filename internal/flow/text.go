package flow

import (
	"fmt"
	"math/bits"
	"strconv"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

type notation uint8

const (
	decimal notation = iota
	hexadecimal
	dottedIP
	colonMAC
)

// fieldSyntaxes holds each field's names in a match, in set_field and in move,
// which differ in the output of ovs-ofctl.
var fieldSyntaxes = [FieldCount]struct {
	matchName, setName, moveName string
	width                        int
	notation                     notation
}{
	FieldConjunctionID:            {"conj_id", "conj_id", "NXM_NX_CONJ_ID", 32, decimal},
	FieldConntrackState:           {"ct_state", "ct_state", "NXM_NX_CT_STATE", 32, hexadecimal},
	FieldConntrackZone:            {"ct_zone", "ct_zone", "NXM_NX_CT_ZONE", 16, decimal},
	FieldConntrackMark:            {"ct_mark", "ct_mark", "NXM_NX_CT_MARK", 32, hexadecimal},
	FieldConntrackSourceIP:        {"ct_nw_src", "ct_nw_src", "NXM_NX_CT_NW_SRC", 32, dottedIP},
	FieldConntrackDestinationIP:   {"ct_nw_dst", "ct_nw_dst", "NXM_NX_CT_NW_DST", 32, dottedIP},
	FieldConntrackProtocol:        {"ct_nw_proto", "ct_nw_proto", "NXM_NX_CT_NW_PROTO", 8, decimal},
	FieldConntrackSourcePort:      {"ct_tp_src", "ct_tp_src", "NXM_NX_CT_TP_SRC", 16, decimal},
	FieldConntrackDestinationPort: {"ct_tp_dst", "ct_tp_dst", "NXM_NX_CT_TP_DST", 16, decimal},
	FieldEthType:                  {"dl_type", "eth_type", "NXM_OF_ETH_TYPE", 16, hexadecimal},
	FieldProtocol:                 {"nw_proto", "nw_proto", "NXM_OF_IP_PROTO", 8, decimal},
	FieldRegister0:                {"reg0", "reg0", "NXM_NX_REG0", 32, hexadecimal},
	FieldRegister1:                {"reg1", "reg1", "NXM_NX_REG1", 32, hexadecimal},
	FieldRegister2:                {"reg2", "reg2", "NXM_NX_REG2", 32, hexadecimal},
	FieldRegister3:                {"reg3", "reg3", "NXM_NX_REG3", 32, hexadecimal},
	FieldRegister4:                {"reg4", "reg4", "NXM_NX_REG4", 32, hexadecimal},
	FieldRegister5:                {"reg5", "reg5", "NXM_NX_REG5", 32, hexadecimal},
	FieldRegister6:                {"reg6", "reg6", "NXM_NX_REG6", 32, hexadecimal},
	FieldRegister7:                {"reg7", "reg7", "NXM_NX_REG7", 32, hexadecimal},
	FieldRegister8:                {"reg8", "reg8", "NXM_NX_REG8", 32, hexadecimal},
	FieldRegister9:                {"reg9", "reg9", "NXM_NX_REG9", 32, hexadecimal},
	FieldRegister10:               {"reg10", "reg10", "NXM_NX_REG10", 32, hexadecimal},
	FieldRegister11:               {"reg11", "reg11", "NXM_NX_REG11", 32, hexadecimal},
	FieldRegister12:               {"reg12", "reg12", "NXM_NX_REG12", 32, hexadecimal},
	FieldRegister13:               {"reg13", "reg13", "NXM_NX_REG13", 32, hexadecimal},
	FieldRegister14:               {"reg14", "reg14", "NXM_NX_REG14", 32, hexadecimal},
	FieldRegister15:               {"reg15", "reg15", "NXM_NX_REG15", 32, hexadecimal},
	FieldTunnelID:                 {"tun_id", "tun_id", "NXM_NX_TUN_ID", 64, hexadecimal},
	FieldTunnelSource:             {"tun_src", "tun_src", "NXM_NX_TUN_IPV4_SRC", 32, dottedIP},
	FieldTunnelDestination:        {"tun_dst", "tun_dst", "NXM_NX_TUN_IPV4_DST", 32, dottedIP},
	FieldMetadata:                 {"metadata", "metadata", "OXM_OF_METADATA", 64, hexadecimal},
	FieldInPort:                   {"in_port", "in_port", "OXM_OF_IN_PORT", 32, decimal},
	FieldVLAN:                     {"vlan_tci", "vlan_vid", "OXM_OF_VLAN_VID", 16, hexadecimal},
	FieldEthSource:                {"dl_src", "eth_src", "NXM_OF_ETH_SRC", 48, colonMAC},
	FieldEthDestination:           {"dl_dst", "eth_dst", "NXM_OF_ETH_DST", 48, colonMAC},
	FieldSourceIP:                 {"nw_src", "ip_src", "NXM_OF_IP_SRC", 32, dottedIP},
	FieldDestinationIP:            {"nw_dst", "ip_dst", "NXM_OF_IP_DST", 32, dottedIP},
	FieldARPSenderIP:              {"arp_spa", "arp_spa", "NXM_OF_ARP_SPA", 32, dottedIP},
	FieldARPTargetIP:              {"arp_tpa", "arp_tpa", "NXM_OF_ARP_TPA", 32, dottedIP},
	FieldARPOperation:             {"arp_op", "arp_op", "NXM_OF_ARP_OP", 16, decimal},
	FieldARPSenderMAC:             {"arp_sha", "arp_sha", "NXM_NX_ARP_SHA", 48, colonMAC},
	FieldARPTargetMAC:             {"arp_tha", "arp_tha", "NXM_NX_ARP_THA", 48, colonMAC},
	FieldTTL:                      {"nw_ttl", "nw_ttl", "NXM_NX_IP_TTL", 8, decimal},
	FieldFragment:                 {"nw_frag", "ip_frag", "NXM_NX_IP_FRAG", 8, decimal},
	FieldICMPType:                 {"icmp_type", "icmp_type", "NXM_OF_ICMP_TYPE", 8, decimal},
	FieldICMPCode:                 {"icmp_code", "icmp_code", "NXM_OF_ICMP_CODE", 8, decimal},
	FieldUDPSource:                {"tp_src", "udp_src", "NXM_OF_UDP_SRC", 16, decimal},
	FieldUDPDestination:           {"tp_dst", "udp_dst", "NXM_OF_UDP_DST", 16, decimal},
}

// String returns the rule as `ovs-ofctl -O OpenFlow14 --no-stats dump-flows`
// prints it, except that it names table 0 too.
func (r Rule) String() string {
	text := make([]byte, 0, 256)
	text = decimal.appendValue(append(text, "table="...), uint64(r.Table))
	text = decimal.appendValue(append(text, ", priority="...), uint64(r.Priority))
	for index, match := range r.Matches {
		// The name of a protocol implies the EtherType.
		if index+1 == len(r.Matches) || r.Matches[index+1].Field != FieldProtocol {
			text = match.appendText(append(text, ','))
		}
	}
	text = append(text, " actions="...)
	if len(r.Actions) == 0 {
		text = append(text, "drop"...)
	}
	for index, action := range r.Actions {
		if index > 0 {
			text = append(text, ',')
		}
		text = action.appendText(text)
	}
	return string(text)
}

func (n notation) appendValue(text []byte, value uint64) []byte {
	switch {
	case n == dottedIP:
		return entry.IP(value).Addr().AppendTo(text)
	case n == colonMAC:
		return append(text, entry.MAC(value).String()...)
	case n == hexadecimal && value != 0:
		return strconv.AppendUint(append(text, "0x"...), value, 16)
	}
	return strconv.AppendUint(text, value, 10)
}

func (m Match) appendText(text []byte) []byte {
	switch {
	case m.Field == FieldEthType && m.Value == EthTypeIPv4:
		return append(text, "ip"...)
	case m.Field == FieldEthType && m.Value == EthTypeARP:
		return append(text, "arp"...)
	case m.Field == FieldEthType && m.Value == EthTypeRARP:
		return append(text, "rarp"...)
	case m.Field == FieldProtocol && m.Value == ProtocolICMP:
		return append(text, "icmp"...)
	case m.Field == FieldProtocol && m.Value == ProtocolUDP:
		return append(text, "udp"...)
	case m.Field == FieldProtocol && m.Value == ProtocolTCP:
		return append(text, "tcp"...)
	case m.Field == FieldProtocol:
		text = append(text, "ip,"...)
	case m.Field == FieldVLAN && m.IsExact() && m.Value == 0:
		return append(text, "vlan_tci=0x0000/0x1fff"...)
	case m.Field == FieldVLAN && m.IsExact():
		return fmt.Appendf(text, "dl_vlan=%d", m.Value&^VLANPresent)
	case m.Field == FieldFragment && m.Value == 0:
		return append(text, "nw_frag=no"...)
	case m.Field == FieldFragment && m.Value&IsLaterFragment != 0:
		return append(text, "nw_frag=later"...)
	case m.Field == FieldFragment && m.IsExact():
		return append(text, "nw_frag=first"...)
	case m.Field == FieldFragment:
		return append(text, "nw_frag=yes"...)
	}
	syntax := &fieldSyntaxes[m.Field]
	text = append(append(text, syntax.matchName...), '=')
	switch {
	case m.Field == FieldConntrackState:
		return m.appendStateFlags(text)
	case m.IsExact():
		return syntax.notation.appendValue(text, m.Value)
	case syntax.notation == dottedIP:
		return decimal.appendValue(append(dottedIP.appendValue(text, m.Value), '/'), uint64(bits.OnesCount64(m.Mask)))
	case syntax.notation == colonMAC:
		return colonMAC.appendValue(append(colonMAC.appendValue(text, m.Value), '/'), m.Mask)
	case syntax.width == 32:
		return hexadecimal.appendValue(append(hexadecimal.appendValue(text, m.Value), '/'), m.Mask)
	}
	return fmt.Appendf(text, "%#x/%#x", m.Value, m.Mask)
}

func (m Match) appendStateFlags(text []byte) []byte {
	for bit, name := range [...]string{"new", "est", "rel", "rpl", "inv", "trk"} {
		switch {
		case m.Value>>bit&1 == 1:
			text = append(append(text, '+'), name...)
		case m.Mask>>bit&1 == 1:
			text = append(append(text, '-'), name...)
		}
	}
	return text
}

func (a SetField) appendText(text []byte) []byte {
	syntax := &fieldSyntaxes[a.Field]
	valueNotation := syntax.notation
	if a.Field == FieldVLAN {
		valueNotation = decimal
	}
	text = valueNotation.appendValue(append(text, "set_field:"...), a.Value)
	return append(append(text, "->"...), syntax.setName...)
}

func (a Move) appendText(text []byte) []byte {
	return fmt.Appendf(text, "move:%s[]->%s[]", fieldSyntaxes[a.Source].moveName, fieldSyntaxes[a.Destination].moveName)
}

func (a MoveBits) appendText(text []byte) []byte {
	text = fmt.Appendf(text, "move:%s[", fieldSyntaxes[a.Source].moveName)
	if int(a.BitCount) < a.Source.Width() {
		text = fmt.Appendf(text, "0..%d", a.BitCount-1)
	}
	text = fmt.Appendf(text, "]->%s[", fieldSyntaxes[a.Destination].moveName)
	if int(a.BitCount) == a.Destination.Width() {
		return append(text, ']')
	}
	return fmt.Appendf(text, "%d..%d]", a.Offset, a.Offset+a.BitCount-1)
}

func (a Push) appendText(text []byte) []byte {
	return fmt.Appendf(text, "push:%s[]", fieldSyntaxes[a.Field].moveName)
}

func (a Pop) appendText(text []byte) []byte {
	return fmt.Appendf(text, "pop:%s[]", fieldSyntaxes[a.Field].moveName)
}

func (DecrementTTL) appendText(text []byte) []byte { return append(text, "dec_ttl"...) }

func (a Resubmit) appendText(text []byte) []byte { return fmt.Appendf(text, "resubmit(,%d)", a.Table) }

func (a Output) appendText(text []byte) []byte {
	switch a.Port {
	case PortIngress:
		return append(text, "IN_PORT"...)
	case PortAgent:
		return append(text, "CONTROLLER:65535"...)
	}
	return fmt.Appendf(text, "output:%d", a.Port)
}

func (a Track) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(table=%d,zone=%s[0..15])", a.Table, fieldSyntaxes[a.Zone].moveName)
}

func (a Commit) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(commit,zone=%s[0..15])", fieldSyntaxes[a.Zone].moveName)
}

func (a CommitMark) appendText(text []byte) []byte {
	text = append(text, "ct(commit,"...)
	if a.Force {
		text = append(text, "force,"...)
	}
	text = fmt.Appendf(text, "table=%d,zone=%s[0..15],exec(", a.Table, fieldSyntaxes[a.Zone].moveName)
	return append(Move{a.Mark, FieldConntrackMark}.appendText(text), "))"...)
}

func (a Translate) appendText(text []byte) []byte {
	side := "src"
	if a.Field == FieldDestinationIP {
		side = "dst"
	}
	return fmt.Appendf(text, "ct(commit,table=%d,zone=%s[0..15],nat(%s=%s))", a.Table, fieldSyntaxes[a.Zone].moveName, side, a.IP)
}

func (a Conjunction) appendText(text []byte) []byte {
	return fmt.Appendf(text, "conjunction(%d,%d/%d)", a.ID, a.Clause, a.ClauseCount)
}

func (a Meter) appendText(text []byte) []byte { return fmt.Appendf(text, "meter:%d", a.ID) }

func (PushMPLS) appendText(text []byte) []byte { return append(text, "push_mpls:0x8847"...) }

func (PopMPLS) appendText(text []byte) []byte { return append(text, "pop_mpls:0x0806"...) }

func (PushVLAN) appendText(text []byte) []byte { return append(text, "push_vlan:0x8100"...) }

func (PopVLAN) appendText(text []byte) []byte { return append(text, "pop_vlan"...) }

func (Untrack) appendText(text []byte) []byte { return append(text, "ct_clear"...) }
