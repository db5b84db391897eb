package flow

import "slices"

// MissPoint is a table that drops a packet for lack of a remote port's or a rule's flow. A switch
// that delays such flows reports these packets, and passes them through the table again after its write.
type MissPoint struct {
	Table    Table
	Priority uint16
	// Matches excludes the lookups that return to a caller, and so drop nothing.
	Matches []Match
	// ReplayTable is where the stage begins.
	ReplayTable Table
}

// IsCopy reports whether the point drops no packet, and only reports a copy.
func (p MissPoint) IsCopy() bool { return p.Table == TableOwnerCheck }

// HasSlot reports whether a packet at the point can belong to a local port.
func (p MissPoint) HasSlot() bool { return p.Table != TableLocalSwitch }

const sourceOwnerMask = destinationOwnerMask << ownerWidth

// MissPriority is above the flow that drops, and below each other flow that can match at a MissPoint.
const MissPriority = priorityDefault + 1

// MissPoints lists the MissPoint of the rules, those of the neighbors, and those of the locations of remote and local ports.
// The last one copies the first packet of a connection from a source without an owner, whose neighbor flow may be delayed.
var MissPoints = []MissPoint{
	{TableGroups, MissPriority, nil, TablePortContext},
	{TableNeighbors, MissPriority, []Match{matchExact(RegisterLookup, lookupNone)}, TableNeighbors},
	{TableIPv6Neighbors, MissPriority, []Match{matchExact(RegisterLookup, lookupNone)}, TableIPv6Neighbors},
	{TableRemoteSwitch, MissPriority, nil, TableLocalSwitch},
	{TableLocalSwitch, MissPriority + 1, []Match{matchTunnel}, TableLocalSwitch},
	{TableOwnerCheck, priorityOverride + 1, []Match{matchUnmarked, matchMasked(RegisterMark, 0, sourceOwnerMask), matchTunnel}, TableGroups},
}

// FirstMissTable is the first of one table for each of MissPoints, in which the port's slot selects a meter.
const FirstMissTable Table = 248

// NewRule returns the flow that passes the dropped packets to missTable.
func (p MissPoint) NewRule(missTable Table) Rule {
	rule := Rule{p.Table, p.Priority, p.Matches, []Action{Resubmit{missTable}}}
	if p.IsCopy() {
		rule.Actions = append(rule.Actions, Resubmit{p.ReplayTable})
	}
	return rule
}

// NewMissTableRule returns the flow, without actions, for the packets of the ports whose slot has the value slotBits under slotMask.
func NewMissTableRule(missTable Table, slotBits, slotMask uint64) Rule {
	return Rule{Table: missTable, Priority: priorityNormal, Matches: []Match{matchMasked(RegisterSlot, slotBits, slotMask)}}
}

// NewMissValues returns the fields that the flows of a MissPoint can match. matches are those of the packet-in, and frame has an Ethernet header.
func NewMissValues(matches []Match, frame []byte) (values Values) {
	for _, match := range matches {
		// An unknown field decodes as FieldConjunctionID, which no packet has.
		if match.Field != FieldConjunctionID {
			values.Set(match.Field, match.Value)
		}
	}
	values[FieldEthDestination], values[FieldEthType] = Bits{Low: wire.Uint64(frame) >> 16}, Bits{Low: uint64(wire.Uint16(frame[12:]))}
	return values
}

// Satisfies reports whether v has all matches.
func (v *Values) Satisfies(matches []Match) bool {
	return !slices.ContainsFunc(matches, func(match Match) bool { return v[match.Field].And(match.Mask) != match.Value })
}

// LacksOwner reports whether the source of a reported packet's connection, or its destination, had no owner.
func (v *Values) LacksOwner(isSource bool) bool {
	return v[RegisterMark].Low>>getOwnerOffset(isSource)&destinationOwnerMask == 0
}

// NewReplayActions restores the pipeline fields of a packet that missed at p, and repeats its stage.
func (p MissPoint) NewReplayActions(values *Values) []Action {
	return append(values.newRestoreActions(), Resubmit{p.ReplayTable})
}

// PortAddress is an IPv4 or IPv6 address, with the table of its neighbor flows.
type PortAddress struct {
	table Table
	ip    Bits
}

// GetPortAddress returns the single address of a member's or a neighbor's flow.
func (r Rule) GetPortAddress() (address PortAddress, found bool) {
	var values, masks Values
	for _, match := range r.Matches {
		values[match.Field], masks[match.Field] = match.Value, match.Mask
	}
	for _, candidate := range [...]struct {
		neighbors                     Table
		neighbor, source, destination Field
	}{
		{TableNeighbors, RegisterNeighborIP, FieldConntrackSourceIP, FieldConntrackDestinationIP},
		{TableIPv6Neighbors, RegisterNeighborIPv6, FieldConntrackSourceIPv6, FieldConntrackDestinationIPv6},
	} {
		for _, field := range [...]Field{candidate.neighbor, candidate.source, candidate.destination} {
			if masks.Get(field) == field.FullMask() && (r.Table == candidate.neighbors || r.Table.HasRules() && field != candidate.neighbor) {
				return PortAddress{candidate.neighbors, values.Get(field)}, true
			}
		}
	}
	return address, false
}

// NewLookup returns the match of the address's neighbor flows, in any network. Every tracked packet from or to it passes one of them, for its owner.
func (a PortAddress) NewLookup() Rule {
	field := RegisterNeighborIP
	if a.table == TableIPv6Neighbors {
		field = RegisterNeighborIPv6
	}
	return Rule{Table: a.table, Matches: []Match{{field, a.ip, field.FullMask()}}}.normalize()
}

// NewConnectionMatch returns the match of the connections from the address, or of those to it.
func (a PortAddress) NewConnectionMatch(isSource bool) Match {
	source, destination := FieldConntrackSourceIP, FieldConntrackDestinationIP
	if a.table == TableIPv6Neighbors {
		source, destination = FieldConntrackSourceIPv6, FieldConntrackDestinationIPv6
	}
	if isSource {
		return Match{source, a.ip, source.FullMask()}
	}
	return Match{destination, a.ip, destination.FullMask()}
}

// IsConnectionTuple reports whether f is part of the original tuple of a connection.
func (f Field) IsConnectionTuple() bool {
	return f >= FieldConntrackSourceIP && f <= FieldConntrackDestinationPort
}

// GetConjunctionLookup returns the match of the flow that counts the packets of the conjunction that r is a clause of.
func (r Rule) GetConjunctionLookup() (lookup Rule, clause uint8, found bool) {
	if len(r.Actions) == 1 {
		if conjunction, isClause := r.Actions[0].(Conjunction); isClause {
			return Rule{Table: r.Table, Matches: []Match{matchExact(FieldConjunctionID, uint64(conjunction.ID))}}, conjunction.Clause, true
		}
	}
	return Rule{}, 0, false
}

// HasRules reports whether the table has the flows of security rules and of the members of groups.
func (t Table) HasRules() bool { return t == TableEgressRules || t == TableIngressRules }
