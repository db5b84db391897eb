package flow

// Field is a packet header field or a pipeline field.
type Field uint8

// The fields, in the order in which ovs-ofctl prints them.
const (
	FieldConjunctionID Field = iota
	FieldConntrackState
	FieldConntrackZone
	FieldConntrackMark
	FieldConntrackLabel
	FieldConntrackSourceIP
	FieldConntrackDestinationIP
	FieldConntrackSourceIPv6
	FieldConntrackDestinationIPv6
	FieldConntrackProtocol
	FieldConntrackSourcePort // For ICMP, the type. The destination port is the code.
	FieldConntrackDestinationPort
	FieldEthType
	FieldProtocol // Matched only on those of protocolNames.
	FieldRegister0
	FieldRegister1
	FieldRegister2
	FieldRegister3
	FieldRegister4
	FieldRegister5
	FieldRegister6
	FieldRegister7
	FieldRegister8
	FieldRegister9
	FieldRegister10
	FieldRegister11
	FieldRegister12
	FieldRegister13
	FieldRegister14
	FieldRegister15
	FieldTunnelID
	FieldTunnelSource
	FieldTunnelDestination
	FieldMetadata
	FieldInPort
	FieldVLAN // OXM_OF_VLAN_VID, matched on VLANPresent or exactly: 0 is no tag.
	FieldEthSource
	FieldEthDestination
	FieldSourceIPv6
	FieldDestinationIPv6
	FieldSourceIP
	FieldDestinationIP
	FieldARPSenderIP
	FieldARPTargetIP
	FieldARPOperation
	FieldARPSenderMAC
	FieldARPTargetMAC
	FieldTTL
	FieldFragment // NXM_NX_IP_FRAG, matched on 0 (not a fragment), on the bit IsFragment, or exactly on that (a first fragment) or on both bits.
	FieldICMPType
	FieldICMPCode
	FieldICMPv6Type
	FieldICMPv6Code
	FieldNeighborTarget
	FieldNeighborSourceMAC
	FieldNeighborTargetMAC
	FieldTCPSource
	FieldTCPDestination
	FieldUDPSource
	FieldUDPDestination
	FieldTCPFlags // Matched only on tcpFlagSYN and tcpFlagACK.

	// The other fields are aliases for bits of the registers. Rule.Matches has those registers instead.

	// FieldWideRegister3 is FieldRegister12, its most significant part, to FieldRegister15.
	FieldWideRegister3
	fieldPhase
	fieldRequest
	fieldDestination
	fieldOrigin
	fieldDelivering
	fieldMetered
	fieldSenderMetered
	fieldMissPoint

	// FieldCount is the number of fields.
	FieldCount
)

// fieldCode is the class and field number of an OXM header, without its mask bit and length.
type fieldCode uint32

const (
	classLegacy fieldCode = 0x0000 << 7 // NXM_OF_*
	classNicira fieldCode = 0x0001 << 7 // NXM_NX_*
	classBasic  fieldCode = 0x8000 << 7 // OXM_OF_*
	classONF    fieldCode = 0xffff << 7 // ONFOXM_ET_*, whose header experimenterONF follows.
)

// fieldDeclaration is all that the text form, the wire format and Values need to know of a field.
type fieldDeclaration struct {
	// The output of ovs-ofctl has different names in a match, in set_field and in move.
	matchName, setName, moveName string
	width                        int
	notation                     notation
	// code is what Open vSwitch itself uses in an OpenFlow 1.4 dump, so that an installed
	// flow compares equal to its encoding. In move and ct actions it prefers nxmCode, unless that is 0.
	code, nxmCode fieldCode
	// A subfield is the bits of parent from offset on, and has no names or codes. The parent of any other field is 0.
	parent Field
	offset int
}

func declareField(matchName, setName, moveName string, width int, valueNotation notation, code, nxmCode fieldCode) fieldDeclaration {
	return fieldDeclaration{matchName: matchName, setName: setName, moveName: moveName, width: width, notation: valueNotation, code: code, nxmCode: nxmCode}
}

var fields = [FieldCount]fieldDeclaration{
	FieldConjunctionID:            declareField("conj_id", "conj_id", "NXM_NX_CONJ_ID", 32, decimal, classNicira+37, 0),
	FieldConntrackState:           declareField("ct_state", "ct_state", "NXM_NX_CT_STATE", 32, hexadecimal, classNicira+105, 0),
	FieldConntrackZone:            declareField("ct_zone", "ct_zone", "NXM_NX_CT_ZONE", 16, decimal, classNicira+106, 0),
	FieldConntrackMark:            declareField("ct_mark", "ct_mark", "NXM_NX_CT_MARK", 32, hexadecimal, classNicira+107, 0),
	FieldConntrackLabel:           declareField("ct_label", "ct_label", "NXM_NX_CT_LABEL", 128, hexadecimal, classNicira+108, 0),
	FieldConntrackSourceIP:        declareField("ct_nw_src", "ct_nw_src", "NXM_NX_CT_NW_SRC", 32, dottedIP, classNicira+120, 0),
	FieldConntrackDestinationIP:   declareField("ct_nw_dst", "ct_nw_dst", "NXM_NX_CT_NW_DST", 32, dottedIP, classNicira+121, 0),
	FieldConntrackSourceIPv6:      declareField("ct_ipv6_src", "ct_ipv6_src", "NXM_NX_CT_IPV6_SRC", 128, colonIPv6, classNicira+122, 0),
	FieldConntrackDestinationIPv6: declareField("ct_ipv6_dst", "ct_ipv6_dst", "NXM_NX_CT_IPV6_DST", 128, colonIPv6, classNicira+123, 0),
	FieldConntrackProtocol:        declareField("ct_nw_proto", "ct_nw_proto", "NXM_NX_CT_NW_PROTO", 8, decimal, classNicira+119, 0),
	FieldConntrackSourcePort:      declareField("ct_tp_src", "ct_tp_src", "NXM_NX_CT_TP_SRC", 16, decimal, classNicira+124, 0),
	FieldConntrackDestinationPort: declareField("ct_tp_dst", "ct_tp_dst", "NXM_NX_CT_TP_DST", 16, decimal, classNicira+125, 0),
	FieldEthType:                  declareField("dl_type", "eth_type", "NXM_OF_ETH_TYPE", 16, hexadecimal, classBasic+5, classLegacy+3),
	FieldProtocol:                 declareField("nw_proto", "nw_proto", "NXM_OF_IP_PROTO", 8, decimal, classBasic+10, classLegacy+6),
	FieldRegister0:                declareField("reg0", "reg0", "NXM_NX_REG0", 32, hexadecimal, classNicira+0, 0),
	FieldRegister1:                declareField("reg1", "reg1", "NXM_NX_REG1", 32, hexadecimal, classNicira+1, 0),
	FieldRegister2:                declareField("reg2", "reg2", "NXM_NX_REG2", 32, hexadecimal, classNicira+2, 0),
	FieldRegister3:                declareField("reg3", "reg3", "NXM_NX_REG3", 32, hexadecimal, classNicira+3, 0),
	FieldRegister4:                declareField("reg4", "reg4", "NXM_NX_REG4", 32, hexadecimal, classNicira+4, 0),
	FieldRegister5:                declareField("reg5", "reg5", "NXM_NX_REG5", 32, hexadecimal, classNicira+5, 0),
	FieldRegister6:                declareField("reg6", "reg6", "NXM_NX_REG6", 32, hexadecimal, classNicira+6, 0),
	FieldRegister7:                declareField("reg7", "reg7", "NXM_NX_REG7", 32, hexadecimal, classNicira+7, 0),
	FieldRegister8:                declareField("reg8", "reg8", "NXM_NX_REG8", 32, hexadecimal, classNicira+8, 0),
	FieldRegister9:                declareField("reg9", "reg9", "NXM_NX_REG9", 32, hexadecimal, classNicira+9, 0),
	FieldRegister10:               declareField("reg10", "reg10", "NXM_NX_REG10", 32, hexadecimal, classNicira+10, 0),
	FieldRegister11:               declareField("reg11", "reg11", "NXM_NX_REG11", 32, hexadecimal, classNicira+11, 0),
	FieldRegister12:               declareField("reg12", "reg12", "NXM_NX_REG12", 32, hexadecimal, classNicira+12, 0),
	FieldRegister13:               declareField("reg13", "reg13", "NXM_NX_REG13", 32, hexadecimal, classNicira+13, 0),
	FieldRegister14:               declareField("reg14", "reg14", "NXM_NX_REG14", 32, hexadecimal, classNicira+14, 0),
	FieldRegister15:               declareField("reg15", "reg15", "NXM_NX_REG15", 32, hexadecimal, classNicira+15, 0),
	FieldTunnelID:                 declareField("tun_id", "tun_id", "NXM_NX_TUN_ID", 64, hexadecimal, classBasic+38, classNicira+16),
	FieldTunnelSource:             declareField("tun_src", "tun_src", "NXM_NX_TUN_IPV4_SRC", 32, dottedIP, classNicira+31, 0),
	FieldTunnelDestination:        declareField("tun_dst", "tun_dst", "NXM_NX_TUN_IPV4_DST", 32, dottedIP, classNicira+32, 0),
	FieldMetadata:                 declareField("metadata", "metadata", "OXM_OF_METADATA", 64, hexadecimal, classBasic+2, 0),
	FieldInPort:                   declareField("in_port", "in_port", "OXM_OF_IN_PORT", 32, decimal, classBasic+0, 0),
	FieldVLAN:                     declareField("vlan_tci", "vlan_vid", "OXM_OF_VLAN_VID", 16, hexadecimal, classBasic+6, 0),
	FieldEthSource:                declareField("dl_src", "eth_src", "NXM_OF_ETH_SRC", 48, colonMAC, classBasic+4, classLegacy+2),
	FieldEthDestination:           declareField("dl_dst", "eth_dst", "NXM_OF_ETH_DST", 48, colonMAC, classBasic+3, classLegacy+1),
	FieldSourceIPv6:               declareField("ipv6_src", "ipv6_src", "NXM_NX_IPV6_SRC", 128, colonIPv6, classBasic+26, classNicira+19),
	FieldDestinationIPv6:          declareField("ipv6_dst", "ipv6_dst", "NXM_NX_IPV6_DST", 128, colonIPv6, classBasic+27, classNicira+20),
	FieldSourceIP:                 declareField("nw_src", "ip_src", "NXM_OF_IP_SRC", 32, dottedIP, classBasic+11, classLegacy+7),
	FieldDestinationIP:            declareField("nw_dst", "ip_dst", "NXM_OF_IP_DST", 32, dottedIP, classBasic+12, classLegacy+8),
	FieldARPSenderIP:              declareField("arp_spa", "arp_spa", "NXM_OF_ARP_SPA", 32, dottedIP, classBasic+22, classLegacy+16),
	FieldARPTargetIP:              declareField("arp_tpa", "arp_tpa", "NXM_OF_ARP_TPA", 32, dottedIP, classBasic+23, classLegacy+17),
	FieldARPOperation:             declareField("arp_op", "arp_op", "NXM_OF_ARP_OP", 16, decimal, classBasic+21, classLegacy+15),
	FieldARPSenderMAC:             declareField("arp_sha", "arp_sha", "NXM_NX_ARP_SHA", 48, colonMAC, classBasic+24, classNicira+17),
	FieldARPTargetMAC:             declareField("arp_tha", "arp_tha", "NXM_NX_ARP_THA", 48, colonMAC, classBasic+25, classNicira+18),
	FieldTTL:                      declareField("nw_ttl", "nw_ttl", "NXM_NX_IP_TTL", 8, decimal, classNicira+29, 0),
	FieldFragment:                 declareField("nw_frag", "ip_frag", "NXM_NX_IP_FRAG", 8, decimal, classNicira+26, 0),
	FieldICMPType:                 declareField("icmp_type", "icmp_type", "NXM_OF_ICMP_TYPE", 8, decimal, classBasic+19, classLegacy+13),
	FieldICMPCode:                 declareField("icmp_code", "icmp_code", "NXM_OF_ICMP_CODE", 8, decimal, classBasic+20, classLegacy+14),
	FieldICMPv6Type:               declareField("icmp_type", "icmpv6_type", "NXM_NX_ICMPV6_TYPE", 8, decimal, classBasic+29, classNicira+21),
	FieldICMPv6Code:               declareField("icmp_code", "icmpv6_code", "NXM_NX_ICMPV6_CODE", 8, decimal, classBasic+30, classNicira+22),
	FieldNeighborTarget:           declareField("nd_target", "nd_target", "NXM_NX_ND_TARGET", 128, colonIPv6, classBasic+31, classNicira+23),
	FieldNeighborSourceMAC:        declareField("nd_sll", "nd_sll", "NXM_NX_ND_SLL", 48, colonMAC, classBasic+32, classNicira+24),
	FieldNeighborTargetMAC:        declareField("nd_tll", "nd_tll", "NXM_NX_ND_TLL", 48, colonMAC, classBasic+33, classNicira+25),
	FieldTCPSource:                declareField("tp_src", "tcp_src", "NXM_OF_TCP_SRC", 16, decimal, classBasic+13, classLegacy+9),
	FieldTCPDestination:           declareField("tp_dst", "tcp_dst", "NXM_OF_TCP_DST", 16, decimal, classBasic+14, classLegacy+10),
	FieldUDPSource:                declareField("tp_src", "udp_src", "NXM_OF_UDP_SRC", 16, decimal, classBasic+15, classLegacy+11),
	FieldUDPDestination:           declareField("tp_dst", "udp_dst", "NXM_OF_UDP_DST", 16, decimal, classBasic+16, classLegacy+12),
	FieldTCPFlags:                 declareField("tcp_flags", "tcp_flags", "NXM_NX_TCP_FLAGS", 16, hexadecimal, classONF+42, 0),
	FieldWideRegister3:            declareField("xxreg3", "xxreg3", "NXM_NX_XXREG3", 128, hexadecimal, classNicira+114, 0),

	fieldPhase:         {parent: registerFlags, offset: 0, width: 8},
	fieldRequest:       {parent: registerFlags, offset: 8, width: 8},
	fieldDestination:   {parent: registerFlags, offset: 16, width: 4},
	fieldOrigin:        {parent: registerFlags, offset: 20, width: 4},
	fieldDelivering:    {parent: registerFlags, offset: 24, width: 4},
	fieldMetered:       {parent: registerFlags, offset: 28, width: 2},
	fieldSenderMetered: {parent: registerFlags, offset: 30, width: 1},
	fieldMissPoint:     {parent: RegisterRouted, offset: 8, width: 4},
}

// Values of FieldEthType, FieldVLAN, FieldARPOperation, FieldFragment, FieldProtocol and FieldICMPType.
const (
	EthTypeIPv4 = 0x0800
	EthTypeIPv6 = 0x86dd
	EthTypeARP  = 0x0806
	EthTypeRARP = 0x8035
	EthTypeMPLS = 0x8847

	VLANPresent = 0x1000

	ARPRequest = 1
	ARPReply   = 2

	IsFragment      = 1
	IsLaterFragment = 2

	ProtocolICMP   = 1
	ProtocolTCP    = 6
	ProtocolUDP    = 17
	ProtocolICMPv6 = 58
	ProtocolSCTP   = 132

	ICMPEchoReply        = 0
	ICMPUnreachable      = 3
	ICMPEchoRequest      = 8
	ICMPTimeExceeded     = 11
	ICMPParameterProblem = 12

	// ICMPFragmentationNeeded is a FieldICMPCode of ICMPUnreachable.
	ICMPFragmentationNeeded = 4
)

// Bits of FieldTCPFlags.
const tcpFlagSYN, tcpFlagACK = 1 << 1, 1 << 4

// Bits of FieldConntrackState, as Open vSwitch numbers them.
const (
	StateNew = 1 << iota
	StateEstablished
	StateRelated
	StateReply
	StateInvalid
	StateTracked
	StateSourceNAT
)

// Width returns the size of the field in bits.
func (f Field) Width() int { return fields[f].width }

// FullMask returns the mask of an exact match on the field.
func (f Field) FullMask() Bits { return getLowMask(f.Width()) }

func (f Field) isSubfield() bool { return fields[f].parent != 0 }

// locate returns the field that Open vSwitch knows, and the offset of f in it.
func (f Field) locate() (stored Field, offset int) {
	if f.isSubfield() {
		return fields[f].parent, fields[f].offset
	}
	return f, 0
}

// wideRegisterParts starts with the least significant one.
var wideRegisterParts = [...]Field{FieldRegister15, FieldRegister14, FieldRegister13, FieldRegister12}

// Values holds the fields of one packet. An alias shares its bits with its registers.
type Values [FieldWideRegister3]Bits

// Get returns the value of field.
func (v *Values) Get(field Field) (value Bits) {
	if field == FieldWideRegister3 {
		for index, part := range wideRegisterParts {
			value = value.or(v[part].shiftLeft(index * part.Width()))
		}
		return value
	}
	stored, offset := field.locate()
	return v[stored].shiftRight(offset).And(field.FullMask())
}

// Set replaces the value of field.
func (v *Values) Set(field Field, value Bits) { v.SetBits(field, 0, field.Width(), value) }

// SetBits replaces bitCount bits of field, from offset on, by the low bits of value.
func (v *Values) SetBits(field Field, offset, bitCount int, value Bits) {
	mask := getLowMask(bitCount).shiftLeft(offset)
	value = v.Get(field).andNot(mask).or(value.shiftLeft(offset).And(mask))
	switch stored, storedOffset := field.locate(); {
	case field == FieldWideRegister3:
		for index, part := range wideRegisterParts {
			v[part] = value.shiftRight(index * part.Width()).And(part.FullMask())
		}
	case stored != field:
		v.SetBits(stored, storedOffset, field.Width(), value)
	default:
		v[field] = value
	}
}
