package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// Rule is a flow in OpenFlow's terms.
type Rule struct {
	Table    Table
	Priority uint16
	// Matches is in ascending order of Field. An OpenFlow encoder must move
	// FieldEthType to the front, because it is a prerequisite of other fields.
	Matches []Match
	// Actions is one apply-actions instruction. An empty list drops the packet.
	Actions []Action
}

// Field is a packet header field or a pipeline field.
type Field uint8

// The fields, in the order in which ovs-ofctl prints them.
const (
	FieldConjunctionID Field = iota
	FieldConntrackState
	FieldConntrackZone
	FieldConntrackMark
	FieldConntrackSourceIP
	FieldConntrackDestinationIP
	FieldConntrackProtocol
	FieldConntrackSourcePort // For ICMP, the type. The destination port is the code.
	FieldConntrackDestinationPort
	FieldEthType
	FieldProtocol // Matched only on ProtocolICMP, ProtocolTCP and ProtocolUDP.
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
	FieldUDPSource
	FieldUDPDestination

	// FieldCount is the number of fields.
	FieldCount
)

// Values of FieldEthType, FieldVLAN, FieldARPOperation, FieldFragment, FieldProtocol and FieldICMPType.
const (
	EthTypeIPv4 = 0x0800
	EthTypeARP  = 0x0806
	EthTypeRARP = 0x8035
	EthTypeMPLS = 0x8847

	VLANPresent = 0x1000

	ARPRequest = 1
	ARPReply   = 2

	IsFragment      = 1
	IsLaterFragment = 2

	ProtocolICMP = 1
	ProtocolTCP  = 6
	ProtocolUDP  = 17
	ProtocolSCTP = 132

	ICMPEchoReply        = 0
	ICMPUnreachable      = 3
	ICMPEchoRequest      = 8
	ICMPTimeExceeded     = 11
	ICMPParameterProblem = 12

	// ICMPFragmentationNeeded is a FieldICMPCode of ICMPUnreachable.
	ICMPFragmentationNeeded = 4
)

// Bits of FieldConntrackState, as Open vSwitch numbers them.
const (
	StateNew = 1 << iota
	StateEstablished
	StateRelated
	StateReply
	StateInvalid
	StateTracked
)

// Width returns the size of the field in bits.
func (f Field) Width() int { return fieldSyntaxes[f].width }

// FullMask returns the mask of an exact match on the field.
func (f Field) FullMask() uint64 { return ^uint64(0) >> (64 - f.Width()) }

// Match requires that the bits of Field under Mask equal Value. Mask is never
// zero, and Value has no bit outside it.
type Match struct {
	Field       Field
	Value, Mask uint64
}

// IsExact reports whether Mask covers the whole field.
func (m Match) IsExact() bool { return m.Mask == m.Field.FullMask() }

// Action is one of SetField, Move, MoveBits, Push, Pop, DecrementTTL, Resubmit,
// Output, Track, Commit, CommitMark, Translate, Conjunction, Meter, Untrack, PushMPLS, PopMPLS, PushVLAN and PopVLAN.
type Action interface {
	appendText(text []byte) []byte
}

// SetField sets all of Field to Value.
type SetField struct {
	Field Field
	Value uint64
}

// Move copies Source to Destination, which has the same width (NXAST_REG_MOVE).
type Move struct{ Source, Destination Field }

// MoveBits copies the low BitCount bits of Source to the bits of Destination from Offset on.
type MoveBits struct {
	Source, Destination Field
	Offset, BitCount    uint8
}

// Push saves Field on the packet's stack (NXAST_STACK_PUSH).
type Push struct{ Field Field }

// Pop restores Field from the packet's stack (NXAST_STACK_POP).
type Pop struct{ Field Field }

// DecrementTTL decrements the IP TTL.
type DecrementTTL struct{}

// Resubmit continues in Table (NXAST_RESUBMIT_TABLE, with in_port unchanged).
// Any later actions run when the lookups from there have ended.
type Resubmit struct{ Table Table }

// Output sends the packet to an OpenFlow port.
type Output struct{ Port uint32 }

// Reserved values of Output.Port.
const (
	// PortTunnel is the Geneve port.
	PortTunnel = 65000
	// PortIngress is OFPP_IN_PORT, the only way to output to the packet's in_port.
	PortIngress = 0xfffffff8
	// PortAgent is OFPP_CONTROLLER: the agent gets the whole packet and its pipeline fields.
	PortAgent = 0xfffffffd
)

// Meter drops the packets that exceed the rate of a meter. It is always the first action.
type Meter struct{ ID uint32 }

// The ID of a port's meter is its slot plus one of these.
const (
	meterBaseAgent     = 0
	meterBaseARP       = 100000
	meterBaseBroadcast = 200000
)

// ListPortMeters returns the meters that the flows of the port in slot can use.
func ListPortMeters(slot uint16) []Meter {
	return []Meter{{meterBaseAgent + uint32(slot)}, {meterBaseARP + uint32(slot)}, {meterBaseBroadcast + uint32(slot)}}
}

// IsReserved reports whether a flow of this package can use the meter.
func (m Meter) IsReserved() bool {
	slot := m.ID % meterBaseARP
	return m.ID <= entry.MaxSlot+SharedMeterCount || m.ID <= meterBaseBroadcast+entry.MaxSlot && slot >= 1 && slot <= entry.MaxSlot
}

// GetLimit returns the packets per second and the burst size of the meter.
func (m Meter) GetLimit() (rate, burst uint32) {
	switch {
	case m.ID <= entry.MaxSlot || m.ID > meterBaseBroadcast:
		return 50, 100
	case m.ID > meterBaseARP:
		return 1000, 1000
	}
	return 500, 500
}

// Untrack makes the packet lose its connection and its conntrack fields (NXAST_CT_CLEAR).
type Untrack struct{}

// PushMPLS adds an MPLS label. PopMPLS always follows it.
type PushMPLS struct{}

// PopMPLS removes the label from an ARP packet. Open vSwitch recirculates the packet before its next lookup.
type PopMPLS struct{}

// PushVLAN adds an 802.1Q tag.
type PushVLAN struct{}

// PopVLAN removes the tag.
type PopVLAN struct{}

// Track looks the packet up in the conntrack zone given by the low 16 bits of
// Zone, sets the conntrack fields and continues in Table (NXAST_CT). It is
// always the last action.
type Track struct {
	Zone  Field
	Table Table
}

// Commit stores the packet's connection in the conntrack zone given by the low
// 16 bits of Zone (NXAST_CT with NX_CT_F_COMMIT and no recirculation).
type Commit struct{ Zone Field }

// CommitMark is Commit, but it also copies Mark to the connection's ct_mark, sets the
// conntrack fields and continues in Table. With Force it first deletes a connection
// of which the packet is a reply. It is always the last action.
type CommitMark struct {
	Zone, Mark Field
	Table      Table
	Force      bool
}

// Translate is Commit with NAT of Field, which is FieldSourceIP or FieldDestinationIP, to IP. It
// sets the conntrack fields and continues in Table. It is always the last action.
type Translate struct {
	Zone, Field Field
	IP          entry.IP
	Table       Table
}

// Conjunction makes the flow part of a clause of conjunction ID. Clause counts
// from 1, as in the text form; NXAST_CONJUNCTION counts from 0. It is always
// the only action.
type Conjunction struct {
	ID                  uint32
	Clause, ClauseCount uint8
}
