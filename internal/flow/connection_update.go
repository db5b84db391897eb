package flow

import "fmt"

// ConnectionUpdate changes the conntrack entry of the connection that an ICMP error quotes. No flow has its actions.
type ConnectionUpdate struct {
	Zone uint16
	// Generation is the entry's new cache generation. 0 keeps ct_label.
	Generation uint16
	// Owner, unless nil, replaces one half of ct_mark.
	Owner *OwnerUpdate
}

// OwnerUpdate stores the owner that the switch's current table has for one address of a connection.
type OwnerUpdate struct {
	// Network is that of the local port. The lookup covers its routing domain.
	Network uint32
	Address PortAddress
	// IsSource means that Address has opened the connection.
	IsSource bool
}

// NewActions returns the actions of the ICMP error, or nil if u changes nothing.
func (u ConnectionUpdate) NewActions() (actions []Action) {
	var moves []Action
	if u.Owner != nil {
		actions, moves = u.Owner.newLookupActions(), []Action{MoveBits{RegisterOwner, FieldConntrackMark, getOwnerOffset(u.Owner.IsSource), ownerWidth}}
	}
	if u.Generation != 0 {
		actions, moves = append(actions, SetField{RegisterMark, uint64(u.Generation)}), append(moves, MoveBits{RegisterMark, FieldConntrackLabel, generationOffset, generationWidth})
	}
	if moves == nil {
		return nil
	}
	return append(actions, SetField{RegisterSlot, uint64(u.Zone)}, commitMoves{moves})
}

// getOwnerOffset returns the offset in ct_mark of the owner of a connection's source, or of its destination.
func getOwnerOffset(isSource bool) uint8 {
	if isSource {
		return ownerWidth
	}
	return 0
}

// newLookupActions loads RegisterOwner.
func (u OwnerUpdate) newLookupActions() []Action {
	actions := []Action{SetField{RegisterNetwork, uint64(u.Network)}, SetField{RegisterLookup, lookupOwner}}
	if u.Address.table == TableIPv6Neighbors {
		return append(actions, SetWideField{RegisterNeighborIPv6, u.Address.ip}, Resubmit{TableIPv6DomainRouter})
	}
	return append(actions, SetField{RegisterNeighborIP, u.Address.ip.Low}, Resubmit{TableDomainRouter})
}

// commitMoves commits the packet in the zone of RegisterSlot, and executes moves on its entry.
type commitMoves struct{ moves []Action }

func (a commitMoves) appendText(text []byte) []byte {
	text = fmt.Appendf(text, "ct(commit,zone=%s,exec(", RegisterSlot.formatBits(0, zoneWidth))
	return append(appendActionsText(text, a.moves), "))"...)
}

func (a commitMoves) appendWire(buffer []byte) []byte {
	return AppendActions(appendConntrack(buffer, conntrackCommit, RegisterSlot, noRecirculation), a.moves)
}
