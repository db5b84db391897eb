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
	colonIPv6
)

// protocolNames has the shorthands of ovs-ofctl, by EtherType and FieldProtocol. Protocol 0 stands for all.
var protocolNames = map[[2]uint64]string{
	{EthTypeARP}: "arp", {EthTypeRARP}: "rarp",
	{EthTypeIPv4}: "ip", {EthTypeIPv4, ProtocolICMP}: "icmp", {EthTypeIPv4, ProtocolTCP}: "tcp", {EthTypeIPv4, ProtocolUDP}: "udp",
	{EthTypeIPv6}: "ipv6", {EthTypeIPv6, ProtocolICMPv6}: "icmp6", {EthTypeIPv6, ProtocolTCP}: "tcp6", {EthTypeIPv6, ProtocolUDP}: "udp6",
}

// String returns the rule as `ovs-ofctl -O OpenFlow14 --no-stats dump-flows`
// prints it, except that it names table 0 too.
func (r Rule) String() string {
	text := make([]byte, 0, 256)
	text = strconv.AppendUint(append(text, "table="...), uint64(r.Table), 10)
	text = strconv.AppendUint(append(text, ", priority="...), uint64(r.Priority), 10)
	for matches := r.Matches; len(matches) > 0; {
		text, matches = appendFirstMatch(append(text, ','), matches)
	}
	text = append(text, " actions="...)
	if len(r.Actions) == 0 {
		text = append(text, "drop"...)
	}
	return string(appendActionsText(text, r.Actions))
}

func appendActionsText(text []byte, actions []Action) []byte {
	for index, action := range actions {
		if index > 0 {
			text = append(text, ',')
		}
		text = action.appendText(text)
	}
	return text
}

// appendFirstMatch consumes two matches if one name stands for both an EtherType and a protocol.
func appendFirstMatch(text []byte, matches []Match) (_ []byte, remaining []Match) {
	if first := matches[0]; first.Field == FieldEthType {
		if len(matches) > 1 && matches[1].Field == FieldProtocol && matches[1].Value.Low != 0 {
			if name, found := protocolNames[[2]uint64{first.Value.Low, matches[1].Value.Low}]; found {
				return append(text, name...), matches[2:]
			}
		}
		if name, found := protocolNames[[2]uint64{first.Value.Low}]; found {
			return append(text, name...), matches[1:]
		}
	}
	return matches[0].appendText(text), matches[1:]
}

func (n notation) appendValue(text []byte, value Bits) []byte {
	switch {
	case n == dottedIP:
		return entry.IP(value.Low).Addr().AppendTo(text)
	case n == colonMAC:
		return append(text, entry.MAC(value.Low).String()...)
	case n == colonIPv6 && value.High == 0 && value.Low>>32 == 0 && value.Low>>16 != 0:
		return dottedIP.appendValue(append(text, "::"...), value) // As inet_ntop does.
	case n == colonIPv6:
		return entry.IPv6(value).Addr().AppendTo(text)
	case n == hexadecimal && value.High != 0:
		return fmt.Appendf(text, "%#x%016x", value.High, value.Low)
	case n == hexadecimal && value.Low != 0:
		return strconv.AppendUint(append(text, "0x"...), value.Low, 16)
	}
	return strconv.AppendUint(text, value.Low, 10)
}

func (m Match) appendText(text []byte) []byte {
	switch value := m.Value.Low; {
	case m.Field == FieldVLAN && m.IsExact() && value == 0:
		return append(text, "vlan_tci=0x0000/0x1fff"...)
	case m.Field == FieldVLAN && m.IsExact():
		return fmt.Appendf(text, "dl_vlan=%d", value&^VLANPresent)
	case m.Field == FieldFragment && value == 0:
		return append(text, "nw_frag=no"...)
	case m.Field == FieldFragment && value&IsLaterFragment != 0:
		return append(text, "nw_frag=later"...)
	case m.Field == FieldFragment && m.IsExact():
		return append(text, "nw_frag=first"...)
	case m.Field == FieldFragment:
		return append(text, "nw_frag=yes"...)
	}
	declared := &fields[m.Field]
	text = append(append(text, declared.matchName...), '=')
	switch {
	case m.Field == FieldConntrackState:
		return m.appendFlags(text, "new", "est", "rel", "rpl", "inv", "trk", "snat")
	case m.Field == FieldTCPFlags:
		return m.appendFlags(text, "fin", "syn", "rst", "psh", "ack")
	case m.IsExact():
		return declared.notation.appendValue(text, m.Value)
	case declared.notation == dottedIP || declared.notation == colonIPv6:
		return fmt.Appendf(declared.notation.appendValue(text, m.Value), "/%d", bits.OnesCount64(m.Mask.High)+bits.OnesCount64(m.Mask.Low))
	case declared.notation == colonMAC || declared.width >= 32 && declared.width != 64:
		return declared.notation.appendValue(append(declared.notation.appendValue(text, m.Value), '/'), m.Mask)
	}
	return fmt.Appendf(text, "%#x/%#x", m.Value.Low, m.Mask.Low)
}

// appendFlags takes the names of the bits, from the lowest on.
func (m Match) appendFlags(text []byte, names ...string) []byte {
	for bit, name := range names {
		switch {
		case m.Value.Low>>bit&1 == 1:
			text = append(append(text, '+'), name...)
		case m.Mask.Low>>bit&1 == 1:
			text = append(append(text, '-'), name...)
		}
	}
	return text
}

// formatBits names bitCount bits of f, from offset on, as the actions move, load, push and pop do.
func (f Field) formatBits(offset, bitCount int) string {
	stored, storedOffset := f.locate()
	switch offset += storedOffset; bitCount {
	case stored.Width():
		return fields[stored].moveName + "[]"
	case 1:
		return fmt.Sprintf("%s[%d]", fields[stored].moveName, offset)
	}
	return fmt.Sprintf("%s[%d..%d]", fields[stored].moveName, offset, offset+bitCount-1)
}

func (f Field) formatAllBits() string { return f.formatBits(0, f.Width()) }
