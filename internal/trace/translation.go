package trace

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has what gateways need: source NAT, and the flows that their agents write.

// translations maps the tuple of each connection with source NAT, in either direction, to the one that the packet gets.
type translations map[connectionKey]Tuple

// SetLearnedRules replaces the flows that outrank the table's own.
func (s *Switch) SetLearnedRules(rules []flow.Rule) { s.learnedRules = rules }

func (e *execution) findMatch(table flow.Table) (match candidate, clauses []flow.Flow, found bool) {
	isMismatch := func(match flow.Match) bool { return e.fields[match.Field].And(match.Mask) != match.Value }
	for _, rule := range e.learnedRules {
		if rule.Table == table && !slices.ContainsFunc(rule.Matches, isMismatch) {
			return candidate{rule: rule}, nil, true
		}
	}
	return e.classifier.findMatch(table, &e.fields)
}

// translateSource gives a new connection the source ip. It keeps the port number if no other connection has it.
func (e *execution) translateSource(zone uint16, ip entry.IP) {
	key := connectionKey{zone, e.packet.Tuple}
	if state, _ := e.connections.trackPacket(zone, e.packet); state&flow.StateNew != 0 && e.translations[key] == (Tuple{}) {
		translated := key.original
		translated.SourceIP = ip
		for e.translations[connectionKey{zone, translated.reverse()}] != (Tuple{}) {
			translated.SourcePort++
		}
		e.translations[key], e.translations[connectionKey{zone, translated.reverse()}] = translated, key.original.reverse()
		e.connections.commitPacket(zone, e.packet, 0, flow.Bits{}, false)
	}
	e.applyTranslation(zone)
}

// applyTranslation is trackPacket with the NAT of the packet's connection.
func (e *execution) applyTranslation(zone uint16) {
	tuple, isError := e.packet.Tuple, e.packet.Protocol == flow.ProtocolICMP && e.packet.ICMP == ICMPError
	if isError {
		tuple = e.packet.Quoted.reverse()
	}
	translated, found := e.translations[connectionKey{zone, tuple}]
	isOutbound := translated.SourceIP != tuple.SourceIP
	if !found || isOutbound {
		e.trackPacket(zone)
	}
	if !found {
		return
	}
	if !isError {
		e.packet.Tuple = translated
	} else if e.packet.Quoted, e.packet.DestinationIP = translated.reverse(), translated.DestinationIP; isOutbound {
		e.packet.SourceIP = translated.SourceIP
	}
	headers := e.packet.parseFields()
	for _, field := range [...]flow.Field{flow.FieldSourceIP, flow.FieldDestinationIP, flow.FieldUDPSource, flow.FieldUDPDestination} {
		e.fields[field] = headers[field]
	}
	if isOutbound {
		e.fields[flow.FieldConntrackState].Low |= flow.StateSourceNAT
	} else {
		e.trackPacket(zone)
	}
}
