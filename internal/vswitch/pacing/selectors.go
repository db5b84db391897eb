package pacing

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file finds the connections whose cached verdict a write may have changed. Too many cost upcalls, and too few only time.

const maxMissesPerChange, maxSelectorCount = 8, 1024

func (c *change) addMiss(miss *vswitch.Miss) {
	if c.isUsed = true; len(c.misses) < maxMissesPerChange {
		c.misses = append(c.misses, miss)
	}
}

// collectSelectors returns the selectors for the pending changes that packets are known to depend on, and for those of local ports.
func (s *Scheduler) collectSelectors() (selectors []vswitch.ConnectionSelector) {
	// A local port has left each of these networks.
	isVacated := map[uint32]bool{}
	for _, current := range s.changes {
		if network, found := findMatchValue(current.rule, flow.RegisterNetwork); found && current.rule.Table == flow.TableLocalSwitch && current.isDeletion() {
			isVacated[network] = true
		}
	}
	for _, current := range s.changes {
		slot, hasSlot := findMatchValue(current.rule, flow.RegisterSlot)
		network, _ := findMatchValue(current.rule, flow.RegisterNetwork)
		address, isNeighbor := getNeighborAddress(current)
		switch {
		case len(selectors) >= maxSelectorCount:
			return selectors
		case hasSlot:
			_, isPort := s.ports.bySlot[uint16(slot)]
			_, wasPort := s.ports.previous[uint16(slot)]
			if (isPort || wasPort) && !slices.ContainsFunc(selectors, func(other vswitch.ConnectionSelector) bool { return other.Zone == uint16(slot) && other.Matches == nil }) {
				selectors = append(selectors, vswitch.ConnectionSelector{Zone: uint16(slot)})
			}
		case current.isUsed && current.rule.Table.HasRules():
			selectors = s.ports.appendSelectors(selectors, current.rule, slices.DeleteFunc(slices.Clone(current.rule.Matches), func(match flow.Match) bool { return !match.Field.IsConnectionTuple() }))
		case isNeighbor && !current.isAddition() && (isVacated[network] || !current.isDeletion()):
			for _, isSource := range []bool{true, false} {
				selectors = s.ports.appendSelectors(selectors, current.rule, []flow.Match{address.NewConnectionMatch(isSource)})
			}
		default:
			for _, miss := range current.misses {
				if miss.Table != flow.TableOwnerCheck && miss.Fields[flow.FieldConntrackState].Low&flow.StateTracked != 0 {
					selectors = append(selectors, newPairSelector(miss))
				}
			}
		}
	}
	return selectors
}

// appendSelectors appends a selector with matches for each port of the group of rule, or without one for each port of its tenant.
func (p *localPorts) appendSelectors(selectors []vswitch.ConnectionSelector, rule flow.Rule, matches []flow.Match) []vswitch.ConnectionSelector {
	group, hasGroup := findMatchValue(rule, flow.RegisterGroup)
	payer := p.findAccount(rule)
	for slot, port := range p.bySlot {
		if hasGroup && slices.Contains(port.groups, group) || !hasGroup && payer.kind == accountTenant && port.tenant == payer.number {
			selectors = append(selectors, vswitch.ConnectionSelector{Zone: slot, Matches: matches})
		}
	}
	return selectors
}

// newPairSelector selects the connections that have the zone and both addresses of miss.
func newPairSelector(miss *vswitch.Miss) vswitch.ConnectionSelector {
	selector := vswitch.ConnectionSelector{Zone: getSlot(miss)}
	for field := flow.FieldConntrackSourceIP; field <= flow.FieldConntrackDestinationIPv6; field++ {
		selector.Matches = append(selector.Matches, flow.Match{Field: field, Value: miss.Fields[field], Mask: field.FullMask()})
	}
	return selector
}
