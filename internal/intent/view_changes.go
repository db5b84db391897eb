package intent

import (
	"math/bits"
	"reflect"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file counts what a transaction adds to and removes from the views of all
// hypervisors. It follows the dependencies that package view derives, whose
// tests compare the two. It scans the referrers of each affected network and
// group, so only a transaction that boundViewChanges cannot admit gets here.

const (
	// partitionCost is what a partition that enters or leaves a view counts for, beside its entries.
	partitionCost = 32
	// referrerWork is the work of reading one resource that the transaction does not change.
	referrerWork = 2
)

// changesDependencies reports whether change can change which partitions a view contains.
func (t *transaction) changesDependencies(change Change) bool {
	if change.Old == nil {
		return change.New.changesDependencies(nil)
	}
	if change.Old.changesDependencies(change.New) {
		return true
	}
	old, isPort := change.Old.(*Port)
	return isPort && t.accounting != accountingOfRelease4 && old.NeedsPublicAddresses() != change.New.(*Port).NeedsPublicAddresses()
}

// side selects the state before or after the transaction.
type side int

const (
	before side = iota
	after
)

// hypervisorSet is a bit set of the indexes in viewMeter.hypervisorIndexes.
type hypervisorSet []uint64

func (s *hypervisorSet) getWord(index int) *uint64 {
	*s = append(*s, make([]uint64, max(0, index+1-len(*s)))...)
	return &(*s)[index]
}

func (s *hypervisorSet) add(index int) { *s.getWord(index / 64) |= 1 << (index % 64) }

func (s hypervisorSet) countCommon(other hypervisorSet) (count int) {
	for i := range min(len(s), len(other)) {
		count += bits.OnesCount64(s[i] & other[i])
	}
	return count
}

// portScan describes the ports of one network or group.
type portScan struct {
	// publicViews has the hypervisors with the network's entry.PartitionPublicAddresses.
	hypervisors, publicViews [2]hypervisorSet
	// The counts are of the end state. publicCount is that of the IPs for which hasPublicAddresses holds.
	ipCount, boundCount, publicCount, memberCount int
	isComplete                                    bool
}

type viewMeter struct {
	*transaction
	// err stops the scans. The results are then meaningless.
	err               *Error
	hypervisorIndexes map[uint32]int
	changed           map[resourceName]Change
	// affected has the partitions whose entries or views may change, in order, and their removed and added entries.
	affected     []entry.PartitionID
	entryChanges map[entry.PartitionID]*[2]int
	// moved has the attachments, routers and rule partitions that may enter or leave a view.
	moved map[partitionSide]bool
	// oldRoutersByNumber has the old form of each changed router, which is nil for a new one.
	oldRoutersByNumber map[uint32]*Router
	// oldRouters has the changed routers by network, and oldRuleGroups the groups of the changed rules by remote partition.
	oldRouters    map[uint32]*Router
	oldRuleGroups map[entry.PartitionID][]uint32

	portScans   map[portScanKey]*portScan
	routers     map[string]*Router
	routerViews map[partitionSide]hypervisorSet
}

type partitionSide struct {
	kind   entry.PartitionKind
	number uint32
	side   side
}

type portScanKey struct {
	kind   Kind
	number uint32
}

// newViewMeter finds the partitions that t.changes affects.
func (t *transaction) newViewMeter() *viewMeter {
	t.hasMeasuredViews = true
	m := &viewMeter{
		transaction: t, hypervisorIndexes: map[uint32]int{}, changed: make(map[resourceName]Change, len(t.changes)),
		entryChanges: map[entry.PartitionID]*[2]int{}, moved: map[partitionSide]bool{}, oldRoutersByNumber: map[uint32]*Router{},
		oldRouters: map[uint32]*Router{}, oldRuleGroups: map[entry.PartitionID][]uint32{},
		portScans: map[portScanKey]*portScan{}, routers: map[string]*Router{}, routerViews: map[partitionSide]hypervisorSet{},
	}
	for _, change := range t.changes {
		m.indexChange(change)
	}
	for _, change := range t.changes {
		m.addChange(change)
	}
	return m
}

// measureViewChanges returns the entries that the changes add to views or
// modify in them, and those that they remove, except the entries of local ports and gateways, and the services that those and floating IPs need.
func (m *viewMeter) measureViewChanges() (added, removed int, err *Error) {
	for _, partition := range m.affected {
		if m.err != nil {
			break
		}
		views, size := m.measurePartition(partition)
		changes, keptCount := m.entryChanges[partition], views[before].countCommon(views[after])
		oldSize := size - changes[after] + changes[before]
		added += keptCount*changes[after] + (views[after].countCommon(views[after])-keptCount)*(partitionCost+size)
		removed += keptCount*changes[before] + (views[before].countCommon(views[before])-keptCount)*(partitionCost+oldSize)
	}
	return added, removed, m.err
}

// charge reports whether the work is within the budget.
func (m *viewMeter) charge(work int) bool {
	if m.err == nil {
		m.err = m.chargeWork(work)
	}
	return m.err == nil
}

func (m *viewMeter) addHypervisor(set *hypervisorSet, number uint32) {
	index, found := m.hypervisorIndexes[number]
	if !found {
		index, m.hypervisorIndexes[number] = len(m.hypervisorIndexes), len(m.hypervisorIndexes)
	}
	// The charge for the set's growth bounds the memory of all sets.
	if m.charge(max(0, index/64+1-len(*set)) / 16) {
		set.add(index)
	}
}

func (m *viewMeter) addAll(set *hypervisorSet, other hypervisorSet) {
	if m.charge(1 + len(other)/16) {
		for i, word := range slices.Backward(other) {
			*set.getWord(i) |= word
		}
	}
}

// indexChange records what the end state no longer has.
func (m *viewMeter) indexChange(change Change) {
	if change.New != nil {
		m.changed[resourceName{change.New.GetKind(), change.New.GetMetadata().ID}] = change
	}
	switch old := change.Old.(type) {
	case nil:
		if router, isRouter := change.New.(*Router); isRouter {
			m.oldRoutersByNumber[router.Number] = nil
		}
	case *Port:
		m.addPublicView(old, before)
		for binding := range old.ScanBindings {
			m.addHypervisor(&m.getPortScan(KindNetwork, old.Network).hypervisors[before], binding.Hypervisor)
			for _, group := range old.Groups {
				m.addHypervisor(&m.getPortScan(KindSecurityGroup, group.Number).hypervisors[before], binding.Hypervisor)
			}
		}
	case *Router:
		m.oldRoutersByNumber[old.Number] = old
		for _, attachment := range old.Interfaces {
			m.oldRouters[attachment.Network] = old
		}
	case *SecurityRule:
		m.oldRuleGroups[old.GetRemotePartition()] = append(m.oldRuleGroups[old.GetRemotePartition()], old.Group)
	}
}

func (m *viewMeter) addEntries(kind entry.PartitionKind, number uint32, side side, count int) {
	partition := entry.NewPartitionID(kind, number)
	changes := m.entryChanges[partition]
	if changes == nil {
		changes = new([2]int)
		m.entryChanges[partition], m.affected = changes, append(m.affected, partition)
	}
	changes[side] += count
}

func (m *viewMeter) addPartition(partition entry.PartitionID) {
	if partition != 0 {
		m.addEntries(partition.Kind(), partition.Number(), after, 0)
	}
}

// addChange adds the entries that only one form of change has, and the partitions that its dependencies reach.
func (m *viewMeter) addChange(change Change) {
	forms, isMoved := [...]Resource{change.Old, change.New}, m.changesDependencies(change)
	for side := before; side <= after; side++ {
		switch form := forms[side].(type) {
		case *Port:
			other, _ := forms[after-side].(*Port)
			m.addPort(form, other, side, isMoved)
			m.addProviderEntries(form, other, side)
			m.addIPv6Neighbors(form, other, side)
		case *Router:
			other, _ := forms[after-side].(*Router)
			m.addRouter(form, other, side)
			m.addIPv6Routes(form, other, side)
			if isMoved {
				m.moveRouter(form, side)
			}
		case *Network:
			if other, _ := forms[after-side].(*Network); form.HasServices() && (other == nil || !form.hasEqualServices(other)) {
				m.addEntries(entry.PartitionServices, form.Number, side, m.measureServices(form))
			}
			m.addMTUEntry(form, forms[after-side], side)
			m.addIPv6Link(form, forms[after-side], side)
		case *SecurityGroup:
			if other, _ := forms[after-side].(*SecurityGroup); other != nil && (other.Tenant != form.Tenant || other.Index != form.Index) {
				m.addEntries(entry.PartitionSources, form.Number, side, 1)
				m.addEntries(entry.PartitionDestinations, form.Number, side, 1)
			}
		case *SecurityRule:
			if other, _ := forms[after-side].(*SecurityRule); other == nil || !form.hasEqualEntries(other) {
				m.addEntries(entry.PartitionRules, form.Group, side, form.countEntries())
			}
			if isMoved {
				m.addPartition(form.GetRemotePartition())
			}
		}
	}
}

func (n *Network) hasEqualServices(other *Network) bool {
	return slices.Equal(n.CIDRs, other.CIDRs) && reflect.DeepEqual(n.NetworkServices, other.NetworkServices) &&
		reflect.DeepEqual(n.IPv6, other.IPv6) && n.MTU == other.MTU && slices.EqualFunc(n.Subnets, other.Subnets, func(a, b Subnet) bool { return reflect.DeepEqual(a, b) })
}

// addMTUEntry counts a changed entry.NetworkMTU. partitionCost covers the one of a partition that enters or leaves a view.
func (m *viewMeter) addMTUEntry(network *Network, otherForm Resource, side side) {
	other, _ := otherForm.(*Network)
	if m.GetFeatureVersion() < FeatureVersion5 || network.GetLinkMTU() == 0 ||
		other != nil && network.GetLinkMTU() == other.GetLinkMTU() && (network.Provider == nil) == (other.Provider == nil) {
		return
	}
	if network.Provider != nil {
		m.addEntries(entry.PartitionServices, network.Number, side, 1)
	} else {
		m.addEntries(entry.PartitionNetwork, network.Number, side, 1)
	}
}

func (r *SecurityRule) hasEqualEntries(other *SecurityRule) bool {
	renamed := *other
	renamed.Metadata = r.Metadata
	return *r == renamed
}

func (m *viewMeter) addPort(port, other *Port, side side, isMoved bool) {
	if port.Target.Hypervisor != 0 {
		m.addEntries(entry.PartitionNetwork, port.Network, side, migrationEntryCount)
	}
	hasEqualIPs := other != nil && port.hasEqualAddresses(other)
	hasOtherNeighbors := !hasEqualIPs || port.Network != other.Network || port.MAC != other.MAC || port.Tenant != other.Tenant ||
		m.GetFeatureVersion() >= FeatureVersion4 && port.IsForeign() != other.IsForeign() || m.hasPublicAddresses(port) != m.hasPublicAddresses(other) ||
		m.GetFeatureVersion() >= FeatureVersion6 && port.NetworkTenant != other.NetworkTenant && port.countPairEntries() > 0 // A virtual prefix names that tenant.
	if m.hasPublicAddresses(port) {
		if hasOtherNeighbors {
			m.addEntries(entry.PartitionPublicAddresses, port.Network, side, port.countNeighbors())
		}
	} else if hasOtherNeighbors {
		m.addEntries(entry.PartitionNetwork, port.Network, side, 1+port.countNeighbors()+port.countPairEntries())
	} else if (port.TunnelIP != other.TunnelIP || port.NetworkTag != other.NetworkTag) && port.Hypervisor != 0 {
		m.addEntries(entry.PartitionNetwork, port.Network, side, 1)
	}
	for _, group := range port.Groups {
		if !hasEqualIPs || port.Tenant != other.Tenant || !slices.Contains(other.Groups, group) {
			m.addEntries(entry.PartitionSources, group.Number, side, m.countMemberEntries(port)*port.countMembers())
			m.addEntries(entry.PartitionDestinations, group.Number, side, m.countMemberEntries(port)*port.countMembers())
		}
	}
	if isMoved && port.Hypervisor != 0 {
		m.moveNetwork(port.Network, side)
		for _, group := range port.Groups {
			m.moveGroup(group.Number)
		}
	}
}

func (m *viewMeter) addRouter(router, other *Router, side side) {
	if other == nil {
		other = &Router{}
	}
	m.addGatewayEntries(router, other, side)
	if !slices.Equal(router.NetworkTenants, other.NetworkTenants) || !slices.Equal(router.Interfaces, other.Interfaces) {
		m.addEntries(entry.PartitionRouter, router.Number, side, len(router.NetworkTenants))
	}
	addedInterfaces := subtractItems(router.Interfaces, other.Interfaces)
	for _, attachment := range addedInterfaces {
		m.addEntries(entry.PartitionNetwork, attachment.Network, side, 1)
	}
	m.addEntries(entry.PartitionRouter, router.Number, side, 2*len(addedInterfaces)+len(subtractItems(router.DetachedCIDRs, other.DetachedCIDRs))+
		2*len(subtractItems(router.ConnectedRoutes, other.ConnectedRoutes))+len(subtractItems(router.StaticRoutes, other.StaticRoutes)))
}

// subtractItems returns the items that are not in excluded.
func subtractItems[T comparable](items, excluded []T) []T {
	isExcluded := make(map[T]bool, len(excluded))
	for _, item := range excluded {
		isExcluded[item] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return isExcluded[item] })
}

// markMoved reports whether it is the first call for a partition on a side.
func (m *viewMeter) markMoved(kind entry.PartitionKind, number uint32, side side) bool {
	key := partitionSide{kind, number, side}
	isFirst := !m.moved[key]
	m.moved[key] = true
	return isFirst
}

func (m *viewMeter) moveNetwork(network uint32, side side) {
	if !m.markMoved(entry.PartitionAttachment, network, side) {
		return
	}
	m.addEntries(entry.PartitionNetwork, network, side, 0)
	if m.countServiceEntries(network) > 0 {
		m.addEntries(entry.PartitionServices, network, side, 0)
	}
	if router := m.findRouter(network, side); router != nil {
		m.moveRouter(router, side)
	}
}

func (m *viewMeter) moveRouter(router *Router, side side) {
	if m.markMoved(entry.PartitionRouter, router.Number, side) {
		m.addEntries(entry.PartitionRouter, router.Number, side, 0)
		for _, attachment := range router.Interfaces {
			m.addEntries(entry.PartitionNetwork, attachment.Network, side, 0)
		}
	}
}

// moveGroup reads the rules of the end state. addChange adds the remote partitions that only old rules have.
func (m *viewMeter) moveGroup(group uint32) {
	if m.markMoved(entry.PartitionRules, group, after) {
		m.addEntries(entry.PartitionRules, group, after, 0)
		m.scanIndex(tableRules, group, KindSecurityRule, func(rule Resource, _ bool) {
			m.addPartition(rule.(*SecurityRule).GetRemotePartition())
		})
	}
}

// scanIndex visits the resources of kind that table has for scope in the end state.
func (m *viewMeter) scanIndex(table tableID, scope uint32, kind Kind, visit func(resource Resource, isChanged bool)) {
	unchanged := newResource(kind)
	for id := range m.scanIDs(table, scope) {
		if change, isChanged := m.changed[resourceName{kind, id}]; isChanged {
			visit(change.New, true)
			continue
		}
		stored, _ := m.tables[kind.getTable()].Get([]byte(id))
		const bytesPerWork = 128
		if !m.charge(referrerWork + len(stored)/bytesPerWork) {
			return
		}
		decodeInto(unchanged, id, stored)
		visit(unchanged, false)
	}
}

// getRouter returns the router called id in the end state, or nil.
func (m *viewMeter) getRouter(id string) *Router {
	router, found := m.routers[id]
	if !found && id != "" && m.err == nil {
		router, _ = m.FindResource(KindRouter, id).(*Router)
		m.routers[id] = router
		m.charge(referrerWork + router.countEntries()/16)
	}
	return router
}

// findRouter returns the router to which network is attached on side, or nil.
func (m *viewMeter) findRouter(network uint32, side side) *Router {
	id := m.GetRouterIDByNetwork(network)
	if _, isChanged := m.changed[resourceName{KindRouter, id}]; side == before && (isChanged || id == "") {
		return m.oldRouters[network]
	}
	return m.getRouter(id)
}

func (m *viewMeter) getPortScan(kind Kind, number uint32) *portScan {
	key := portScanKey{kind, number}
	if m.portScans[key] == nil {
		m.portScans[key] = new(portScan)
	}
	return m.portScans[key]
}

// scanPorts describes the ports of the network or group with number.
func (m *viewMeter) scanPorts(kind Kind, number uint32) *portScan {
	scan := m.getPortScan(kind, number)
	if scan.isComplete || !m.charge(referrerWork) {
		return scan
	}
	scan.isComplete = true
	m.scanIndex(kinds.referenceTables[kind][KindPort][0], number, KindPort, func(resource Resource, isChanged bool) {
		port := resource.(*Port)
		scan.memberCount += m.countMemberEntries(port) * (port.countNeighbors() + port.countPairEntries())
		if m.hasPublicAddresses(port) {
			scan.publicCount += port.countNeighbors()
		} else {
			scan.ipCount += port.countNeighbors() + port.countPairEntries()
			scan.boundCount += int(min(1, port.Hypervisor))
		}
		scan.boundCount += migrationEntryCount * port.countMigrations()
		if kind == KindNetwork {
			m.addPublicView(port, after)
			if !isChanged {
				m.addPublicView(port, before)
			}
		}
		for binding := range port.ScanBindings {
			m.addHypervisor(&scan.hypervisors[after], binding.Hypervisor)
			if !isChanged {
				m.addHypervisor(&scan.hypervisors[before], binding.Hypervisor)
			}
		}
	})
	return scan
}

// getRouterViews returns the hypervisors that may hold the gateway of router or have a port in one of its networks. router is the form on side.
func (m *viewMeter) getRouterViews(router *Router, side side) hypervisorSet {
	views, found := m.routerViews[partitionSide{entry.PartitionRouter, router.Number, side}]
	if !found {
		for _, attachment := range router.Interfaces {
			m.addAll(&views, m.scanPorts(KindNetwork, attachment.Network).hypervisors[side])
		}
		for _, candidate := range router.Gateway.ListCandidates() {
			m.addHypervisor(&views, candidate.Hypervisor)
		}
		m.routerViews[partitionSide{entry.PartitionRouter, router.Number, side}] = views
	}
	return views
}

// measurePartition returns the hypervisors whose view has partition, on each side, and its size in the end state.
func (m *viewMeter) measurePartition(partition entry.PartitionID) (views [2]hypervisorSet, size int) {
	switch number := partition.Number(); partition.Kind() {
	case entry.PartitionNetwork:
		scan := m.scanPorts(KindNetwork, number)
		views, size = scan.hypervisors, scan.ipCount+scan.boundCount
		if GetFloatingOwnerKind(m.GetFeatureVersion()) == entry.PartitionNetwork {
			size += m.countFloatingOwners(number)
		}
		for side := before; side <= after; side++ {
			if router := m.findRouter(number, side); router != nil {
				views[side] = m.getRouterViews(router, side)
			}
		}
	case entry.PartitionPublicAddresses:
		views, size = m.measurePublicAddresses(number)
	case entry.PartitionServices:
		views, size = m.scanPorts(KindNetwork, number).hypervisors, m.countServiceEntries(number)
	case entry.PartitionRouter:
		views, size = m.measureRouter(number)
	case entry.PartitionRules:
		views = m.scanPorts(KindSecurityGroup, number).hypervisors
		m.scanIndex(tableRules, number, KindSecurityRule, func(rule Resource, _ bool) { size += rule.countEntries() })
	default:
		views = m.findRemoteViews(partition)
		if len(views[before])+len(views[after]) > 0 {
			size = m.scanPorts(KindSecurityGroup, number).memberCount
		}
	}
	return views, size
}

// countServiceEntries is of the end state.
func (m *viewMeter) countServiceEntries(number uint32) int {
	if network := m.FindNetwork(number); network != nil {
		return m.measureServices(network)
	}
	return 0
}

// measureServices includes each entry.DHCPServerIP, which no quota counts.
func (m *viewMeter) measureServices(network *Network) int {
	gateways := map[entry.IP]bool{}
	if m.GetFeatureVersion() >= FeatureVersion5 {
		for _, dhcp := range network.scanDHCP() {
			gateways[dhcp.Gateway] = true
		}
	}
	return network.countServiceEntries() + len(gateways)
}

func (m *viewMeter) measureRouter(number uint32) (views [2]hypervisorSet, size int) {
	router := m.getRouter(m.GetID(KindRouter, number))
	if router != nil {
		// Each interface also is a neighbor of its network, which is in the same views.
		views[after], size = m.getRouterViews(router, after), len(router.DetachedCIDRs)+len(router.NetworkTenants)+3*len(router.Interfaces)+2*len(router.ConnectedRoutes)+len(router.StaticRoutes)+router.GetIPv6().countEntries()+router.Gateway.countRouterEntries()
	}
	if old, isChanged := m.oldRoutersByNumber[number]; isChanged {
		router = old
	}
	if router != nil {
		views[before] = m.getRouterViews(router, before)
	}
	return views, size
}

// findRemoteViews returns the hypervisors that have a port with a rule that names partition.
func (m *viewMeter) findRemoteViews(partition entry.PartitionID) (views [2]hypervisorSet) {
	groups := [2][]uint32{before: m.oldRuleGroups[partition]}
	m.scanIndex(tableRemoteRules, partition.Number(), KindSecurityRule, func(resource Resource, isChanged bool) {
		if rule := resource.(*SecurityRule); rule.GetRemotePartition() == partition {
			groups[after] = append(groups[after], rule.Group)
			if !isChanged {
				groups[before] = append(groups[before], rule.Group)
			}
		}
	})
	for side := before; side <= after; side++ {
		for _, group := range groups[side] {
			m.addAll(&views[side], m.scanPorts(KindSecurityGroup, group).hypervisors[side])
		}
	}
	return views
}
