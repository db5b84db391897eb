package pacing

import (
	"iter"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

type localPort struct {
	name            entry.NameHash
	network, tenant uint32
	groups          []uint32
}

// localPorts relates packets and flows to the ports of this hypervisor.
type localPorts struct {
	bySlot map[uint16]localPort
	// previous is bySlot before its last change, for the flows of deleted ports.
	previous map[uint16]localPort
	// releaseTimes has the time at which each slot last lost its port, or the port its network or tenant.
	releaseTimes map[uint16]time.Time
}

// SetLocalPorts takes the records of entry.PartitionLocalPorts. It precedes the
// first SetPending or RecordWrite whose batch has the flows of their latest change.
func (s *Scheduler) SetLocalPorts(now time.Time, records iter.Seq[entry.Record]) {
	bySlot := map[uint16]localPort{}
	for record := range records {
		switch record.Kind() {
		case entry.KindPortName:
			port := bySlot[record.PortName().Slot]
			port.name = record.PortName().Name
			bySlot[record.PortName().Slot] = port
		case entry.KindPortNetwork:
			port := bySlot[record.PortNetwork().Slot]
			port.network, port.tenant = record.PortNetwork().Network, record.PortNetwork().Tenant
			bySlot[record.PortNetwork().Slot] = port
		case entry.KindPortGroup:
			port := bySlot[record.PortGroup().Slot]
			port.groups = append(port.groups, record.PortGroup().Group)
			bySlot[record.PortGroup().Slot] = port
		}
	}
	p := &s.ports
	if p.releaseTimes == nil {
		p.releaseTimes = map[uint16]time.Time{}
	}
	for slot, former := range p.bySlot {
		if port := bySlot[slot]; port.name != former.name || port.network != former.network || port.tenant != former.tenant {
			p.previous, p.releaseTimes[slot] = p.bySlot, now
		}
	}
	p.bySlot = bySlot
}

func (p *localPorts) findTenant(isSelected func(slot uint16, port localPort) bool) (payer account, found bool) {
	for _, ports := range [...]map[uint16]localPort{p.bySlot, p.previous} {
		for slot, port := range ports {
			if isSelected(slot, port) {
				return account{kind: accountTenant, number: port.tenant}, true
			}
		}
	}
	return account{}, false
}

// hasNetwork reports whether rule matches the network of the port in slot.
func (p *localPorts) hasNetwork(slot uint16, rule flow.Rule) bool {
	network, found := findMatchValue(rule, flow.RegisterNetwork)
	return found && network == p.bySlot[slot].network
}

func findMatchValue(rule flow.Rule, field flow.Field) (value uint32, found bool) {
	for _, match := range rule.Matches {
		if match.Field == field {
			return uint32(match.Value.Low), true
		}
	}
	return 0, false
}

// findAccount returns the account of the tenant whose port, group or network rule matches.
func (p *localPorts) findAccount(rule flow.Rule) (payer account) {
	for _, match := range rule.Matches {
		number, found := uint32(match.Value.Low), false
		switch match.Field {
		case flow.RegisterTenant:
			return account{kind: accountTenant, number: number}
		case flow.RegisterSlot:
			payer, found = p.findTenant(func(slot uint16, _ localPort) bool { return uint32(slot) == number })
		case flow.RegisterGroup:
			payer, found = p.findTenant(func(_ uint16, port localPort) bool { return slices.Contains(port.groups, number) })
		case flow.RegisterNetwork:
			if payer, found = p.findTenant(func(_ uint16, port localPort) bool { return port.network == number }); !found {
				return account{kind: accountNetwork, number: number}
			}
		}
		if found {
			return payer
		}
	}
	return account{}
}
