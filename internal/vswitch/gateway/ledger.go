package gateway

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Ledger knows, from a switch's flows, the owner of each source address that its gateways translate: the port that would get the replies.
// It is not safe for concurrent use.
type Ledger struct {
	// routers is indexed by zone, and routes by router.
	routers map[uint16]uint32
	routes  map[uint32]routeTable
	// addresses and virtualPrefixes are indexed by network.
	addresses       map[uint32]map[entry.IP]addressState
	virtualPrefixes map[uint32]map[entry.Prefix]bool
	// departed has, by zone, the last state of a gateway that has left the switch and may still hand its connections over.
	departed map[uint16]*Ledger
}

type routeKey struct {
	prefix   entry.Prefix
	priority uint16
}

// address is an IP in a network. As the target of a connected route, its ip is 0.
type address struct {
	network uint32
	ip      entry.IP
}

type routeTable map[routeKey]address

type addressState struct {
	owner     entry.Owner
	isVirtual bool
}

// getOwner counts all holders of a virtual IP that no port reserves as one owner.
func (s addressState) getOwner() entry.Owner {
	if s.owner == 0 && s.isVirtual {
		return entry.MaxOwner + 1
	}
	return s.owner
}

// OwnerChange says that the translations of Zone whose source is in Prefix, and in none of Exceptions, must end.
type OwnerChange struct {
	Zone       uint16
	Prefix     entry.Prefix
	Exceptions []entry.Prefix `json:",omitempty"`
	// HadOwner and HasOwner say whether replies could be delivered before and after the change.
	HadOwner, HasOwner bool `json:"-"`
}

// ChangeSet indexes values of OwnerChange by zone.
type ChangeSet map[uint16]*ZoneChanges

// ZoneChanges has the changes of one zone.
type ZoneChanges struct {
	addresses map[entry.IP]bool
	prefixes  []indexedChange
}

// indexedChange has the exceptions of single addresses in a set, because a virtual prefix has one for each port.
type indexedChange struct {
	prefix           entry.Prefix
	excludedPrefixes []entry.Prefix
	excludedIPs      map[entry.IP]bool
}

func newIndexedChange(change OwnerChange) indexedChange {
	indexed := indexedChange{prefix: change.Prefix, excludedIPs: map[entry.IP]bool{}}
	for _, exception := range change.Exceptions {
		if exception.Length == 32 {
			indexed.excludedIPs[exception.IP] = true
		} else {
			indexed.excludedPrefixes = append(indexed.excludedPrefixes, exception)
		}
	}
	return indexed
}

func (c indexedChange) contains(ip entry.IP) bool {
	return c.prefix.Contains(ip) && !c.excludedIPs[ip] && !slices.ContainsFunc(c.excludedPrefixes, func(exception entry.Prefix) bool { return exception.Contains(ip) })
}

func coversPrefix(outer, inner entry.Prefix) bool {
	return outer.Length <= inner.Length && outer.Contains(inner.IP)
}

// SubtractChanges removes from pending the addresses of finished, whose next owners may already have translations. It modifies pending.
func SubtractChanges(pending, finished []OwnerChange) []OwnerChange {
	if len(finished) == 0 {
		return pending
	}
	set, remaining := NewChangeSet(finished), pending[:0]
	for _, change := range pending {
		if change.Prefix.Length == 32 && set.Contains(change.Zone, change.Prefix.IP) {
			continue
		}
		for index := 0; change.Prefix.Length < 32 && index < len(finished); index++ {
			if other := finished[index]; other.Zone == change.Zone && (coversPrefix(change.Prefix, other.Prefix) || coversPrefix(other.Prefix, change.Prefix)) {
				change.Exceptions = append(slices.Clip(change.Exceptions), other.Prefix)
			}
		}
		remaining = append(remaining, change)
	}
	return remaining
}

// NewChangeSet returns the index of changes.
func NewChangeSet(changes []OwnerChange) ChangeSet {
	set := ChangeSet{}
	for _, change := range changes {
		if set[change.Zone] == nil {
			set[change.Zone] = &ZoneChanges{addresses: map[entry.IP]bool{}}
		}
		if current := set[change.Zone]; change.Prefix.Length == 32 {
			current.addresses[change.Prefix.IP] = true
		} else {
			current.prefixes = append(current.prefixes, newIndexedChange(change))
		}
	}
	return set
}

// Contains reports whether a change ends the translations of source in zone.
func (s ChangeSet) Contains(zone uint16, source entry.IP) bool {
	current := s[zone]
	return current != nil && (current.addresses[source] || slices.ContainsFunc(current.prefixes, func(change indexedChange) bool { return change.contains(source) }))
}

// MayOverlap is exact for a change of a single address.
func (s ChangeSet) MayOverlap(change OwnerChange) bool {
	return change.Prefix.Length < 32 && s[change.Zone] != nil || s.Contains(change.Zone, change.Prefix.IP)
}

// NewLedger returns the Ledger of a switch with rules.
func NewLedger(rules []flow.InsideRule) *Ledger {
	l := &Ledger{routers: map[uint16]uint32{}, routes: map[uint32]routeTable{}, addresses: map[uint32]map[entry.IP]addressState{}, departed: map[uint16]*Ledger{}}
	l.virtualPrefixes = map[uint32]map[entry.Prefix]bool{}
	l.Update(nil, rules)
	return l
}

// IsEmpty reports whether l has no present or departed gateway.
func (l *Ledger) IsEmpty() bool { return len(l.routers)+len(l.departed) == 0 }

// HasZone reports whether the switch has the flows of a gateway with zone.
func (l *Ledger) HasZone(zone uint16) bool { return l.routers[zone] != 0 }

// KnowsZone reports whether zone is that of a present or a departed gateway.
func (l *Ledger) KnowsZone(zone uint16) bool { return l.HasZone(zone) || l.departed[zone] != nil }

// PruneDeparted keeps the departed gateways whose zone isRetained.
func (l *Ledger) PruneDeparted(isRetained func(zone uint16) bool) {
	maps.DeleteFunc(l.departed, func(zone uint16, _ *Ledger) bool { return !isRetained(zone) })
}

// GetOwner returns a hash of the network and the owner that get the replies to source in zone. It is equal on all switches with the same intent.
func (l *Ledger) GetOwner(zone uint16, source entry.IP) uint32 {
	if former := l.departed[zone]; former != nil {
		return former.GetOwner(zone, source)
	}
	target := l.routes[l.routers[zone]].findRoute(entry.Prefix{IP: source, Length: 32})
	if target.ip == 0 {
		target.ip = source
	}
	return uint32(entry.MixBits(uint64(target.network)<<16 | uint64(l.addresses[target.network][target.ip].getOwner())))
}

// findRoute returns the target of the best route that covers prefix, or the zero address.
func (t routeTable) findRoute(prefix entry.Prefix) (target address) {
	var priority uint16
	for key, current := range t {
		if key.priority > priority && key.prefix.Length <= prefix.Length && key.prefix.Contains(prefix.IP) {
			priority, target = key.priority, current
		}
	}
	return target
}

// appendChange narrows change to the addresses for which no route outranks priority.
func (t routeTable) appendChange(changes []OwnerChange, change OwnerChange, priority uint16) []OwnerChange {
	for key := range t {
		switch {
		case key.priority <= priority:
		case key.prefix.Length <= change.Prefix.Length && key.prefix.Contains(change.Prefix.IP):
			return changes
		case change.Prefix.Contains(key.prefix.IP):
			change.Exceptions = append(change.Exceptions, key.prefix)
		}
	}
	return append(changes, change)
}

// Replace is Update for a write after which the switch has exactly rules.
func (l *Ledger) Replace(rules []flow.InsideRule) []OwnerChange {
	var deletes []flow.InsideRule
	for zone, router := range l.routers {
		deletes = append(deletes, flow.InsideRule{Kind: flow.InsideZone, Zone: zone, Router: router})
	}
	for router, routes := range l.routes {
		for key := range routes {
			deletes = append(deletes, flow.InsideRule{Kind: flow.InsideRoute, Router: router, Prefix: key.prefix, Priority: key.priority})
		}
	}
	for network, states := range l.addresses {
		for ip := range states {
			for _, kind := range [...]flow.InsideRuleKind{flow.InsideNeighbor, flow.InsideVirtualIP} {
				deletes = append(deletes, flow.InsideRule{Kind: kind, Network: network, Prefix: entry.Prefix{IP: ip, Length: 32}})
			}
		}
	}
	for network, prefixes := range l.virtualPrefixes {
		for prefix := range prefixes {
			deletes = append(deletes, flow.InsideRule{Kind: flow.InsideVirtualPrefix, Network: network, Prefix: prefix})
		}
	}
	return l.Update(deletes, rules)
}

// Update applies one write. It returns the changes for the gateways that the switch has both before and after it.
func (l *Ledger) Update(deletes, puts []flow.InsideRule) []OwnerChange {
	newZones := l.updateZones(deletes, puts)
	formerRoutes, formerOwners := map[uint32]routeTable{}, map[address]entry.Owner{}
	formerPrefixes := map[uint32]map[entry.Prefix]bool{}
	for index, rule := range slices.Concat(deletes, puts) {
		switch isPut := index >= len(deletes); rule.Kind {
		case flow.InsideRoute:
			if _, found := formerRoutes[rule.Router]; !found {
				formerRoutes[rule.Router] = maps.Clone(l.routes[rule.Router])
			}
			setNested(l.routes, rule.Router, routeKey{rule.Prefix, rule.Priority}, address{rule.Network, rule.NextHop}, isPut)
		case flow.InsideVirtualPrefix:
			if _, found := formerPrefixes[rule.Network]; !found {
				formerPrefixes[rule.Network] = maps.Clone(l.virtualPrefixes[rule.Network])
			}
			setNested(l.virtualPrefixes, rule.Network, rule.Prefix, true, isPut)
		case flow.InsideNeighbor, flow.InsideVirtualIP:
			key, state := address{rule.Network, rule.Prefix.IP}, l.addresses[rule.Network][rule.Prefix.IP]
			if _, found := formerOwners[key]; !found {
				formerOwners[key] = state.getOwner()
			}
			if rule.Kind == flow.InsideVirtualIP {
				state.isVirtual = isPut
			} else if state.owner = 0; isPut {
				state.owner = rule.Owner
			}
			setNested(l.addresses, key.network, key.ip, state, state != addressState{})
		}
	}
	changedOwners := map[uint32][]OwnerChange{}
	for key, former := range formerOwners {
		if owner := l.addresses[key.network][key.ip].getOwner(); owner != former {
			prefix := entry.Prefix{IP: key.ip, Length: 32}
			hadOwner := former != 0 || isCovered(prefix, formerPrefixes[key.network]) || isCovered(prefix, l.virtualPrefixes[key.network])
			changedOwners[key.network] = append(changedOwners[key.network], OwnerChange{Prefix: prefix, HadOwner: hadOwner, HasOwner: owner != 0})
		}
	}
	for network, former := range formerPrefixes {
		changedOwners[network] = l.appendPrefixChanges(changedOwners[network], network, former)
	}
	if len(changedOwners)+len(formerRoutes) == 0 {
		return nil
	}
	var changes []OwnerChange
	for zone, router := range l.routers {
		if newZones[zone] {
			continue
		}
		if former, found := formerRoutes[router]; found {
			changes = l.routes[router].appendRouteChanges(changes, zone, former)
		}
		changes = l.routes[router].appendAddressChanges(changes, zone, changedOwners)
	}
	return changes
}

func isCovered(prefix entry.Prefix, prefixes map[entry.Prefix]bool) bool {
	for other := range prefixes {
		if coversPrefix(other, prefix) {
			return true
		}
	}
	return false
}

// appendPrefixChanges adds the addresses without a port that have left, or entered, the virtual prefixes of network. All their holders count as one owner.
func (l *Ledger) appendPrefixChanges(changes []OwnerChange, network uint32, former map[entry.Prefix]bool) []OwnerChange {
	for index, sets := range [...][2]map[entry.Prefix]bool{{former, l.virtualPrefixes[network]}, {l.virtualPrefixes[network], former}} {
		for prefix := range sets[0] {
			if isCovered(prefix, sets[1]) {
				continue
			}
			change := OwnerChange{Prefix: prefix, HadOwner: index == 0, HasOwner: index == 1}
			for other := range sets[1] {
				if coversPrefix(prefix, other) {
					change.Exceptions = append(change.Exceptions, other)
				}
			}
			for ip := range l.addresses[network] {
				if prefix.Contains(ip) {
					change.Exceptions = append(change.Exceptions, entry.Prefix{IP: ip, Length: 32})
				}
			}
			changes = append(changes, change)
		}
	}
	return changes
}

// updateZones precedes the other changes of a write, so that a departed gateway keeps the state from before it.
func (l *Ledger) updateZones(deletes, puts []flow.InsideRule) (newZones map[uint16]bool) {
	newZones = map[uint16]bool{}
	for _, rule := range puts {
		if rule.Kind == flow.InsideZone {
			newZones[rule.Zone], l.routers[rule.Zone] = l.routers[rule.Zone] != rule.Router, rule.Router
			delete(l.departed, rule.Zone)
		}
	}
	for _, rule := range deletes {
		if _, isPut := newZones[rule.Zone]; rule.Kind != flow.InsideZone || isPut {
			continue
		}
		former := NewLedger(nil)
		former.routers[rule.Zone], former.routes[rule.Router] = rule.Router, maps.Clone(l.routes[rule.Router])
		for _, target := range l.routes[rule.Router] {
			if former.addresses[target.network] == nil {
				former.addresses[target.network] = maps.Clone(l.addresses[target.network])
			}
		}
		l.departed[rule.Zone] = former
		delete(l.routers, rule.Zone)
	}
	return newZones
}

func (t routeTable) appendRouteChanges(changes []OwnerChange, zone uint16, former routeTable) []OwnerChange {
	changedKeys := map[routeKey]bool{}
	for _, tables := range [...][2]routeTable{{t, former}, {former, t}} {
		for key, target := range tables[0] {
			if other, found := tables[1][key]; !found || other != target {
				changedKeys[key] = true
			}
		}
	}
	for key := range changedKeys {
		// A longer prefix that has changed too has its own OwnerChange.
		if before, after := former.findRoute(key.prefix), t.findRoute(key.prefix); before != after {
			changes = t.appendChange(changes, OwnerChange{Zone: zone, Prefix: key.prefix, HadOwner: before.network != 0, HasOwner: after.network != 0}, key.priority|1)
		}
	}
	return changes
}

// appendAddressChanges takes the changes of single addresses by network.
func (t routeTable) appendAddressChanges(changes []OwnerChange, zone uint16, changedOwners map[uint32][]OwnerChange) []OwnerChange {
	for key, target := range t {
		for _, change := range changedOwners[target.network] {
			change.Zone, change.Exceptions = zone, slices.Clip(change.Exceptions)
			switch {
			case target.ip != 0 && change.Prefix.Contains(target.ip) && newIndexedChange(change).contains(target.ip):
				change.Prefix, change.Exceptions = key.prefix, nil
			case target.ip == 0 && coversPrefix(change.Prefix, key.prefix):
				change.Prefix = key.prefix
			case target.ip != 0 || !coversPrefix(key.prefix, change.Prefix):
				continue
			}
			changes = t.appendChange(changes, change, key.priority)
		}
	}
	return changes
}

// setNested stores value under both keys, or deletes it unless isPresent.
func setNested[Inner ~map[Key]Value, Key comparable, Value any](outer map[uint32]Inner, outerKey uint32, key Key, value Value, isPresent bool) {
	if isPresent {
		if outer[outerKey] == nil {
			outer[outerKey] = Inner{}
		}
		outer[outerKey][key] = value
	} else if delete(outer[outerKey], key); len(outer[outerKey]) == 0 {
		delete(outer, outerKey)
	}
}
