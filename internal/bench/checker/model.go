package checker

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// buildModel returns the subscriptions of each hypervisor over the whole run.
//
// Compiling a whole table for each batch would cost fan-out × table size per
// change. A table is a union of fragments that many switches share, so the model
// instead recompiles each fragment that a transaction touches, once.
// Tenants that share no network are modeled in parallel.
func (c *checker) buildModel(replayed *replay) map[string][]subscription {
	tenants := slices.SortedFunc(maps.Values(replayed.tenants), func(a, b []resourceEvent) int { return cmp.Compare(len(b), len(a)) })
	var mutex sync.Mutex
	subscriptions := map[string][]subscription{}
	addHostSubscriptions(replayed.hypervisorEvents, subscriptions)
	phase := c.startPhase("model the tenants", len(tenants))
	forEachIndex(len(tenants), func(index int, flows *[]flow.Flow) {
		defer phase.doneCount.Add(1)
		model := &tenantModel{
			flows: flows, defersFragments: len(tenants[index]) > maxRecompiledEventCount, partitions: map[entry.PartitionID]*partition{}, routers: map[uint32]*intent.Router{},
			hypervisors: map[uint32]*hypervisorView{}, references: map[[2]*partition]int{},
		}
		model.applyEvents(tenants[index])
		if model.defersFragments {
			model.buildFragments()
		}
		mutex.Lock()
		defer mutex.Unlock()
		for number, view := range model.hypervisors {
			id := replayed.hypervisorIDs[number]
			subscriptions[id] = append(subscriptions[id], view.subscriptions...)
		}
	})
	return subscriptions
}

// hypervisorView is one hypervisor's share of a tenantModel.
type hypervisorView struct {
	subscriptions []subscription
	current       map[*partition]heldPartition
	parts         map[uint32]*viewPart // By tenant.
}

// heldPartition has an index into hypervisorView.subscriptions, and the number of the view's parts that need the partition.
type heldPartition struct{ index, partCount int }

// viewPart is what the ports and gateways of one tenant need on one hypervisor. A model may have most tenants of a run.
type viewPart struct {
	view       *hypervisorView
	hypervisor uint32
	resources  []intent.Resource
	needed     []*partition
	isChanged  bool
}

type tenantModel struct {
	partitions  map[entry.PartitionID]*partition
	routers     map[uint32]*intent.Router // By attached network.
	hypervisors map[uint32]*hypervisorView
	flows       *[]flow.Flow
	// defersFragments leaves the flows to buildFragments.
	defersFragments bool

	// The work of the current step.
	touched      []*partition
	changedParts []*viewPart
	// references is the net change in the references of routers to networks and
	// of rules to remote groups. A change may alter the views that have either end.
	references map[[2]*partition]int
}

func (m *tenantModel) getPartition(kind entry.PartitionKind, number uint32) *partition {
	id := entry.NewPartitionID(kind, number)
	if m.partitions[id] == nil {
		m.partitions[id] = newPartition(id)
	}
	return m.partitions[id]
}

func (m *tenantModel) applyEvents(events []resourceEvent) {
	for index, event := range events {
		m.applyEvent(event)
		if index+1 == len(events) || events[index+1].step != event.step {
			m.finishStep(event.step)
		}
	}
}

func (m *tenantModel) applyEvent(event resourceEvent) {
	touch := func(kind entry.PartitionKind, number uint32) *partition {
		touched := m.getPartition(kind, number)
		touched.recordEvent(event, !m.defersFragments || kind == entry.PartitionRules)
		m.touched = append(m.touched, touched)
		return touched
	}
	countReference := func(from, to *partition) {
		reference := [2]*partition{from, to}
		m.references[reference] += event.getSign()
		if m.references[reference] == 0 {
			delete(m.references, reference)
		}
	}
	switch resource := event.resource.(type) {
	case *intent.Network:
		if network := touch(entry.PartitionNetwork, resource.Number); resource.HasServices() {
			countReference(network, touch(entry.PartitionServices, resource.Number))
		}
	case *intent.SecurityGroup:
		touch(entry.PartitionSources, resource.Number)
		touch(entry.PartitionDestinations, resource.Number)
	case *intent.SecurityRule:
		if rules := touch(entry.PartitionRules, resource.Group); resource.RemoteGroup.Number != 0 {
			countReference(rules, m.getPartition(getRemoteKind(resource), resource.RemoteGroup.Number))
		}
	case *intent.Router:
		router := touch(entry.PartitionRouter, resource.Number)
		for _, attachment := range resource.Interfaces {
			countReference(router, touch(entry.PartitionNetwork, attachment.Network))
			m.routers[attachment.Network] = resource
			if event.removed {
				delete(m.routers, attachment.Network)
			}
		}
		if resource.Gateway != nil && !resource.Gateway.IsSuspended {
			touch(entry.PartitionPublicAddresses, resource.Gateway.Network)
		}
		for _, candidate := range resource.Gateway.ListActiveCandidates() {
			touch(entry.PartitionLocalPorts, candidate.Hypervisor).fragment.recordLocalPort(event, newLocalGateway(resource, candidate.Hypervisor, router.fragment))
			m.recordLocalEvent(candidate.Hypervisor, event)
		}
	case *intent.Port:
		touch(entry.PartitionNetwork, resource.Network)
		if resource.IsInProvider {
			touch(entry.PartitionPublicAddresses, resource.Network)
		}
		for index, translation := range resource.Translations {
			if !slices.ContainsFunc(resource.Translations[:index], func(other intent.Translation) bool { return other.Network == translation.Network }) {
				touch(entry.PartitionNetwork, translation.Network)
				touch(entry.PartitionPublicAddresses, translation.Network)
			}
		}
		for _, group := range resource.Groups {
			touch(entry.PartitionSources, group.Number)
			touch(entry.PartitionDestinations, group.Number)
		}
		for _, hypervisor := range [...]uint32{resource.Hypervisor, resource.Target.Hypervisor} {
			if hypervisor != 0 {
				touch(entry.PartitionLocalPorts, hypervisor).fragment.recordLocalPort(event, m.newLocalPort(resource, hypervisor))
				m.recordLocalEvent(hypervisor, event)
			}
		}
	}
}

// recordLocalEvent takes the event of a port or a gateway on hypervisor.
func (m *tenantModel) recordLocalEvent(hypervisor uint32, event resourceEvent) {
	view, metadata := m.hypervisors[hypervisor], event.resource.GetMetadata()
	if view == nil {
		view = &hypervisorView{current: map[*partition]heldPartition{}, parts: map[uint32]*viewPart{}}
		m.hypervisors[hypervisor] = view
	}
	part := view.parts[metadata.Tenant]
	if part == nil {
		part = &viewPart{view: view, hypervisor: hypervisor}
		view.parts[metadata.Tenant] = part
	}
	part.resources = slices.DeleteFunc(part.resources, func(other intent.Resource) bool {
		return other.GetKind() == event.resource.GetKind() && other.GetMetadata().ID == metadata.ID
	})
	if !event.removed {
		part.resources = append(part.resources, event.resource)
	}
	m.markChanged(part)
}

func (m *tenantModel) markChanged(part *viewPart) {
	if !part.isChanged {
		part.isChanged, m.changedParts = true, append(m.changedParts, part)
	}
}

func (m *tenantModel) finishStep(now step) {
	if len(m.references) > 0 {
		recordEdges(m.references, now)
		for reference := range m.references {
			for _, end := range reference {
				for part := range end.subscribers {
					m.markChanged(part)
				}
			}
		}
		clear(m.references)
	}
	// Additions come first, so that a partition that passes from one part to another keeps its subscription.
	needed, previous := map[*partition]bool{}, make([][]*partition, len(m.changedParts))
	for index, part := range m.changedParts {
		clear(needed)
		m.collectNeededPartitions(part, needed)
		previous[index], part.needed = part.needed, slices.AppendSeq(make([]*partition, 0, len(needed)), maps.Keys(needed))
		for _, required := range part.needed {
			m.addNeeded(part, required, now)
		}
	}
	for index, part := range m.changedParts {
		for _, subscribed := range previous[index] {
			part.removeNeeded(subscribed, now)
		}
		part.isChanged = false
	}
	for _, touched := range m.touched {
		// A partition that no switch has keeps its events until one subscribes.
		if !m.defersFragments && len(touched.pending) > 0 && len(touched.subscribers) > 0 {
			*m.flows = touched.updateFragment(now, touched.pending, len(touched.resources) <= maxRecompiledResources, *m.flows)
			touched.pending = touched.pending[:0]
		}
	}
	m.touched, m.changedParts = m.touched[:0], m.changedParts[:0]
}

// buildFragments compiles the pending events of all partitions that a switch has had, on all cores.
func (m *tenantModel) buildFragments() {
	partitions := slices.SortedFunc(maps.Values(m.partitions), func(a, b *partition) int { return cmp.Compare(len(b.pending), len(a.pending)) })
	forEachIndex(len(partitions), func(index int, flows *[]flow.Flow) {
		p := partitions[index]
		for start, end := 0, 1; p.subscribers != nil && start < len(p.pending); start, end = end, end+1 {
			for end < len(p.pending) && p.pending[end].step == p.pending[start].step {
				end++
			}
			*flows = p.updateFragment(p.pending[start].step, p.pending[start:end], false, *flows)
		}
		// The lifetimes take four times the memory of the index, and would be a third of the checker's.
		p.fragment.indexOnce.Do(p.fragment.buildIndex)
		p.fragment.lifetimes = nil
		*p = partition{}
	})
}

// collectNeededPartitions is the definition of a view: the networks of the
// local ports, their services, their routers and the routers' other networks, the rules of the
// ports' groups, and the members of the groups that those rules name. A gateway
// needs its router, the router's networks, and the services of its provider network.
func (m *tenantModel) collectNeededPartitions(part *viewPart, needed map[*partition]bool) {
	require := func(kind entry.PartitionKind, number uint32) (required *partition, isNew bool) {
		required = m.getPartition(kind, number)
		isNew, needed[required] = !needed[required], true
		return required, isNew
	}
	require(entry.PartitionLocalPorts, part.hypervisor)
	for _, resource := range part.resources {
		if router, isRouter := resource.(*intent.Router); isRouter {
			require(entry.PartitionRouter, router.Number)
			require(entry.PartitionServices, router.Gateway.Network)
			for _, attachment := range router.Interfaces {
				require(entry.PartitionNetwork, attachment.Network)
			}
			continue
		}
		port := resource.(*intent.Port)
		for _, translation := range port.Translations {
			require(entry.PartitionServices, translation.Network)
		}
		if port.IsInProvider && (port.IsSecurityDisabled || len(port.Pairs)+len(port.GetIPv6().Pairs.Items) > 0) {
			require(entry.PartitionPublicAddresses, port.Network) // It is empty before feature version 5.
		}
		if services := m.partitions[entry.NewPartitionID(entry.PartitionServices, port.Network)]; services != nil {
			needed[services] = true
		}
		if _, isNew := require(entry.PartitionNetwork, port.Network); isNew && m.routers[port.Network] != nil {
			router := m.routers[port.Network]
			require(entry.PartitionRouter, router.Number)
			for _, attachment := range router.Interfaces {
				require(entry.PartitionNetwork, attachment.Network)
			}
		}
		for _, group := range port.Groups {
			rules, isNew := require(entry.PartitionRules, group.Number)
			if !isNew {
				continue
			}
			for _, resource := range rules.resources {
				if rule := resource.(*intent.SecurityRule); rule.RemoteGroup.Number != 0 {
					require(getRemoteKind(rule), rule.RemoteGroup.Number)
				}
			}
		}
	}
}

func getRemoteKind(rule *intent.SecurityRule) entry.PartitionKind {
	if rule.Egress {
		return entry.PartitionDestinations
	}
	return entry.PartitionSources
}

func (m *tenantModel) addNeeded(part *viewPart, required *partition, now step) {
	view := part.view
	held := view.current[required]
	if held.partCount == 0 {
		held.index, view.subscriptions = len(view.subscriptions), append(view.subscriptions, subscription{required.fragment, span{now, lastStep}})
		m.touched = append(m.touched, required)
	}
	held.partCount++
	if view.current[required] = held; required.subscribers == nil {
		required.subscribers = map[*viewPart]int{}
	}
	required.subscribers[part]++
}

func (part *viewPart) removeNeeded(subscribed *partition, now step) {
	if subscribed.subscribers[part]--; subscribed.subscribers[part] == 0 {
		delete(subscribed.subscribers, part)
	}
	view := part.view
	held := view.current[subscribed]
	held.partCount--
	if view.current[subscribed] = held; held.partCount == 0 {
		view.subscriptions[held.index].end = now
		delete(view.current, subscribed)
	}
}
