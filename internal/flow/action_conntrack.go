package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The operands of NXAST_CT and NXAST_NAT.
const (
	conntrackCommit = 1
	conntrackForce  = 2
	noRecirculation = 0xff
	zoneWidth       = 16

	natSource      = 1
	natDestination = 2
	natHasIPv4     = 1

	codeNAT = niciraAction + 36
)

var codeConntrack = declareAction(niciraAction+35, func(e *encodedAction) Action {
	zone, table := decodeHeader(e[12:]), Table(e[18])
	switch {
	case table == noRecirculation:
		return Commit{zone}
	case niciraAction+actionCode(wire.Uint16(e[32:])) == codeNAT && e[11]&conntrackCommit == 0:
		return TrackTranslated{zone, table}
	case niciraAction+actionCode(wire.Uint16(e[32:])) == codeNAT:
		translate := Translate{zone, FieldSourceIP, entry.IP(wire.Uint32(e[40:])), table}
		if wire.Uint16(e[36:]) == natDestination {
			translate.Field = FieldDestinationIP
		}
		return translate
	case e[11]&conntrackCommit != 0:
		return CommitMark{Zone: zone, Mark: decodeHeader(e[40:]), Label: decodeHeader(e[64:]), Table: table, Force: e[11]&conntrackForce != 0}
	}
	return Track{zone, table}
})

// appendConntrack appends an NXAST_CT without its nested actions.
func appendConntrack(buffer []byte, flags uint16, zone Field, table Table) []byte {
	buffer = zone.appendNXMHeader(wire.AppendUint16(codeConntrack.appendHeader(buffer), flags))
	return append(wire.AppendUint16(buffer, encodeBitRange(0, zoneWidth)), uint8(table), 0, 0, 0, 0, 0) // Padding, and no ALG.
}

// Track looks the packet up in the conntrack zone given by the low 16 bits of
// Zone, sets the conntrack fields and continues in Table (NXAST_CT). It is
// always the last action.
type Track struct {
	Zone  Field
	Table Table
}

func (a Track) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(table=%d,zone=%s)", a.Table, a.Zone.formatBits(0, zoneWidth))
}

func (a Track) appendWire(buffer []byte) []byte { return appendConntrack(buffer, 0, a.Zone, a.Table) }

// TrackCopy is Track for a copy of the packet (NXAST_CLONE). The packet itself continues with the next action.
type TrackCopy Track

var codeClone = declareAction(niciraAction+42, func(e *encodedAction) Action {
	zone := decodeHeader(e[28:])
	if table := Table(e[34]); table != noRecirculation {
		return TrackCopy{zone, table}
	}
	return CommitCopy{zone, decodeHeader(e[56:])}
})

// appendClone appends an NXAST_CLONE of action.
func appendClone(buffer []byte, action Action) []byte {
	return AppendActions(append(codeClone.appendHeader(buffer), 0, 0, 0, 0, 0, 0), []Action{action})
}

func (a TrackCopy) appendText(text []byte) []byte {
	return append(Track(a).appendText(append(text, "clone("...)), ')')
}

func (a TrackCopy) appendWire(buffer []byte) []byte { return appendClone(buffer, Track(a)) }

// CommitCopy is CommitMark for a copy of the packet, which ends there. The packet itself
// continues with the next action, and keeps its conntrack fields.
type CommitCopy struct{ Zone, Mark Field }

func (a CommitCopy) appendText(text []byte) []byte {
	text = fmt.Appendf(text, "clone(ct(commit,zone=%s,exec(", a.Zone.formatBits(0, zoneWidth))
	return append(Move{a.Mark, FieldConntrackMark}.appendText(text), ")))"...)
}

func (a CommitCopy) appendWire(buffer []byte) []byte {
	return appendClone(buffer, CommitMark{Zone: a.Zone, Mark: a.Mark, Table: noRecirculation})
}

// Commit stores the packet's connection in the conntrack zone given by the low
// 16 bits of Zone (NXAST_CT with NX_CT_F_COMMIT and no recirculation).
type Commit struct{ Zone Field }

func (a Commit) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(commit,zone=%s)", a.Zone.formatBits(0, zoneWidth))
}

func (a Commit) appendWire(buffer []byte) []byte {
	return appendConntrack(buffer, conntrackCommit, a.Zone, noRecirculation)
}

// CommitMark is Commit, but it also copies Mark to the connection's ct_mark, sets the
// conntrack fields and continues in Table. With Force it first deletes a connection
// of which the packet is a reply. It is always the last action.
type CommitMark struct {
	Zone, Mark Field
	// Label, unless 0, is copied to the low bits of the connection's ct_label.
	Label Field
	Table Table
	Force bool
}

func (a CommitMark) listNestedActions() []Action {
	actions := []Action{Move{a.Mark, FieldConntrackMark}}
	if a.Label != 0 {
		actions = append(actions, MoveBits{a.Label, FieldConntrackLabel, 0, uint8(a.Label.Width())})
	}
	return actions
}

func (a CommitMark) appendText(text []byte) []byte {
	text = append(text, "ct(commit,"...)
	if a.Force {
		text = append(text, "force,"...)
	}
	text = fmt.Appendf(text, "table=%d,zone=%s,exec(", a.Table, a.Zone.formatBits(0, zoneWidth))
	return append(appendActionsText(text, a.listNestedActions()), "))"...)
}

func (a CommitMark) appendWire(buffer []byte) []byte {
	flags := uint16(conntrackCommit)
	if a.Force {
		flags |= conntrackForce
	}
	return AppendActions(appendConntrack(buffer, flags, a.Zone, a.Table), a.listNestedActions())
}

// Translate is Commit with NAT of Field, which is FieldSourceIP or FieldDestinationIP, to IP. It
// sets the conntrack fields and continues in Table. It is always the last action.
type Translate struct {
	Zone, Field Field
	IP          entry.IP
	Table       Table
}

func (a Translate) appendText(text []byte) []byte {
	side := "src"
	if a.Field == FieldDestinationIP {
		side = "dst"
	}
	return fmt.Appendf(text, "ct(commit,table=%d,zone=%s,nat(%s=%s))", a.Table, a.Zone.formatBits(0, zoneWidth), side, a.IP)
}

func (a Translate) appendWire(buffer []byte) []byte {
	const natLength = 24
	flags := uint16(natSource)
	if a.Field == FieldDestinationIP {
		flags = natDestination
	}
	buffer = appendConntrack(buffer, conntrackCommit, a.Zone, a.Table)
	start := len(buffer)
	buffer = wire.AppendUint16(wire.AppendUint16(append(codeNAT.appendHeader(buffer), 0, 0), flags), natHasIPv4)
	wire.PutUint16(buffer[start+2:], natLength)
	return wire.AppendUint32(buffer, uint32(a.IP))
}

// TranslateSourcePort is Translate of the source to IP and Port. No flow has it: it recreates a connection that has moved.
type TranslateSourcePort struct {
	Zone  Field
	IP    entry.IP
	Port  uint16
	Table Table
}

func (a TranslateSourcePort) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(commit,table=%d,zone=%s,nat(src=%s:%d))", a.Table, a.Zone.formatBits(0, zoneWidth), a.IP, a.Port)
}

func (a TranslateSourcePort) appendWire(buffer []byte) []byte {
	const natHasPort, rangeFlagsLength = 16, 6
	buffer = Translate{a.Zone, FieldSourceIP, a.IP, a.Table}.appendWire(buffer)
	wire.PutUint16(buffer[len(buffer)-rangeFlagsLength:], natHasIPv4|natHasPort)
	return wire.AppendUint16(buffer, a.Port)
}

// TrackTranslated is Track, and also applies the NAT of the packet's connection.
type TrackTranslated Track

func (a TrackTranslated) appendText(text []byte) []byte {
	return fmt.Appendf(text, "ct(table=%d,zone=%s,nat)", a.Table, a.Zone.formatBits(0, zoneWidth))
}

func (a TrackTranslated) appendWire(buffer []byte) []byte {
	const natLength = 16
	buffer = appendConntrack(buffer, 0, a.Zone, a.Table)
	start := len(buffer)
	buffer = append(codeNAT.appendHeader(buffer), 0, 0, 0, 0, 0, 0)
	wire.PutUint16(buffer[start+2:], natLength)
	return buffer
}

// Untrack makes the packet lose its connection and its conntrack fields (NXAST_CT_CLEAR).
type Untrack struct{}

var codeUntrack = declareAction(niciraAction+43, func(*encodedAction) Action { return Untrack{} })

func (Untrack) appendText(text []byte) []byte { return append(text, "ct_clear"...) }

func (Untrack) appendWire(buffer []byte) []byte { return codeUntrack.appendHeader(buffer) }
