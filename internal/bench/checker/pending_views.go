package checker

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file checks a switch while views enter or leave it in slices. The agent declares only which partitions are pending.
// The model decides which ports must be inactive meanwhile, and all other flows must be exact after every batch.

// edgeEvent adds count references from one fragment to another at step.
type edgeEvent struct {
	to    *fragment
	step  step
	count int32
}

// localPort is one form of a port on one hypervisor. roots has the fragments that it needs directly.
// A gateway is a port without a network.
type localPort struct {
	context entry.PortNetwork
	// router is nil unless it is a gateway.
	router     *intent.Router
	hypervisor uint32
	roots      []*fragment
	span
}

func (m *tenantModel) newLocalPort(port *intent.Port, hypervisor uint32) localPort {
	roots := append(make([]*fragment, 0, 1+len(port.Groups)), m.getPartition(entry.PartitionNetwork, port.Network).fragment)
	if port.IsInProvider {
		roots = append(roots, m.getPartition(entry.PartitionPublicAddresses, port.Network).fragment)
	}
	for _, group := range port.Groups {
		roots = append(roots, m.getPartition(entry.PartitionRules, group.Number).fragment)
	}
	return localPort{context: entry.PortNetwork{Slot: port.GetSlot(hypervisor), Network: port.Network, Tenant: port.Tenant}, roots: roots}
}

func newLocalGateway(router *intent.Router, hypervisor uint32, root *fragment) localPort {
	return localPort{context: entry.PortNetwork{Slot: router.Gateway.GetSlot(hypervisor)}, router: router, hypervisor: hypervisor, roots: []*fragment{root}}
}

// recordLocalPort starts or ends the span of port.
func (f *fragment) recordLocalPort(event resourceEvent, port localPort) {
	if !event.removed {
		port.span = span{event.step, lastStep}
		f.ports = append(f.ports, port)
		return
	}
	for index, known := range slices.Backward(f.ports) {
		if known.context.Slot == port.context.Slot && known.end == lastStep && known.first < event.step {
			f.ports[index].end = event.step
			return
		}
	}
}

// recordEdges takes the net changes of the references at now. A router's networks reach each other.
func recordEdges(references map[[2]*partition]int, now step) {
	for reference, count := range references {
		from, to := reference[0].fragment, reference[1].fragment
		from.edges = append(from.edges, edgeEvent{to, now, int32(count)})
		if from.id.Kind() == entry.PartitionRouter {
			to.edges = append(to.edges, edgeEvent{from, now, int32(count)})
		}
	}
}

// addReached adds f, and all that it references at the step at, to reached.
func (f *fragment) addReached(reached map[*fragment]bool, at step) {
	if reached[f] {
		return
	}
	reached[f] = true
	counts := map[*fragment]int32{}
	for _, edge := range f.edges {
		if edge.step <= at {
			counts[edge.to] += edge.count
		}
	}
	for to, count := range counts {
		if count > 0 {
			to.addReached(reached, at)
		}
	}
}

// openView is a view that the agent has declared pending.
type openView struct {
	// residual is what the table's digest lacks of the expected one, and budget the number of writes that may still fill that.
	residual flow.Digest
	budget   int64
	// deferred has the transitions of the current batch.
	deferred []transition
	// steps has the transactions that arrive once no inactive port reaches the view.
	steps     []step
	isAwaited bool
}

// pendingViews follows the batches of one switch.
type pendingViews struct {
	expected      *timeline
	subscriptions []subscription
	report        func(kind Kind, format string, arguments ...any)
	hypervisor    string

	views       map[uint32]*openView
	byPartition map[entry.PartitionID]uint32
	// inactive is indexed by slot. The first step of a port is that at which it became inactive.
	inactive map[uint16]localPort
	// arrivals has the transactions that were complete only after the batch with their version.
	arrivals  map[step]history.Time
	immediate []transition
}

func (p *pendingViews) isInvolved(batch *history.Batch) bool {
	return len(p.views) > 0 || !batch.IsEmpty()
}

// advance follows batch, from the state at index from to that at to. It returns how many writes
// the batch may have, and what the digest of the table must lack of that state's.
func (p *pendingViews) advance(batch, previous *history.Batch, from, to int) (allowedWrites uint64, lacking flow.Digest) {
	if p.views == nil {
		p.views, p.byPartition, p.arrivals = map[uint32]*openView{}, map[entry.PartitionID]uint32{}, map[step]history.Time{}
	}
	allowance := p.updateViews(batch)
	older, newer := p.expected.states[min(from, to)], p.expected.states[to]
	changesPorts := p.splitTransitions(p.expected.transitions[older.transitionCount:newer.transitionCount])
	allowance += int64(p.expected.countTransitionWrites(p.immediate))
	if changesPorts || len(batch.Opened)+len(batch.Closed) > 0 {
		allowance += p.updateInactivePorts(batch, older.step, newer.step)
	}
	if view := p.views[batch.SliceOf]; view != nil && from == to {
		if batch.PortWriteCount > 0 {
			p.report(KindWrongTable, "%s activated or removed %d ports in a slice at version %d", p.hypervisor, batch.PortWriteCount, batch.Version)
		}
		allowance = max(view.budget, 0)
		view.residual, view.budget = view.residual-(batch.Digest-previous.Digest), view.budget-int64(batch.CountWrites())
	}
	for _, view := range p.views {
		lacking += view.residual
		if !view.isAwaited {
			p.recordArrivals(view, batch)
		}
	}
	for _, port := range p.inactive {
		lacking += flow.ComputeDigest(compileContext(port))
	}
	return uint64(max(allowance, 0)), lacking
}

// updateViews returns the budgets of the views that batch closes.
func (p *pendingViews) updateViews(batch *history.Batch) (allowance int64) {
	for _, id := range batch.Closed {
		if view := p.views[id]; view != nil {
			allowance += max(view.budget, 0)
			p.recordArrivals(view, batch)
			delete(p.views, id)
			// A restarted agent numbers its views from 1 again.
			maps.DeleteFunc(p.byPartition, func(_ entry.PartitionID, viewID uint32) bool { return viewID == id })
		}
	}
	for _, opened := range batch.Opened {
		p.views[opened.ID] = &openView{}
		for _, id := range opened.Partitions {
			p.byPartition[id] = opened.ID
			if kind := id.Kind(); kind == entry.PartitionLocalPorts || kind == entry.PartitionRouter || kind == entry.PartitionServices || kind == entry.PartitionTunnelPeers {
				p.report(KindWrongTable, "%s deferred partition %#x at version %d, whose flows apply without an active port", p.hypervisor, id, batch.Version)
			}
		}
	}
	return allowance
}

func (p *pendingViews) recordArrivals(view *openView, batch *history.Batch) {
	for _, arrived := range view.steps {
		p.arrivals[arrived] = batch.Time
	}
	view.steps = nil
}

// splitTransitions charges the views for theirs, and sets immediate to the others. It reports whether any can change what a port reaches.
func (p *pendingViews) splitTransitions(transitions []transition) (changesPorts bool) {
	p.immediate = p.immediate[:0]
	for _, next := range transitions {
		kind := next.fragment.id.Kind()
		changesPorts = changesPorts || kind == entry.PartitionLocalPorts || kind == entry.PartitionRouter || kind == entry.PartitionRules
		view := p.views[p.byPartition[next.fragment.id]]
		if view == nil {
			p.immediate = append(p.immediate, next)
			continue
		}
		digest, _ := next.getNetChange()
		view.residual, view.deferred = view.residual+digest, append(view.deferred, next)
		if next.to != 0 {
			view.steps = append(view.steps, next.step)
		}
	}
	for _, view := range p.views {
		view.budget, view.deferred = view.budget+int64(p.expected.countTransitionWrites(view.deferred)), view.deferred[:0]
	}
	return changesPorts
}

// listLocalPorts returns those at the step at, by slot.
func (p *pendingViews) listLocalPorts(at step) map[uint16]localPort {
	ports := map[uint16]localPort{}
	for _, subscribed := range p.subscriptions {
		for _, port := range subscribed.fragment.ports {
			if port.first <= at && at < port.end {
				ports[port.context.Slot] = port
			}
		}
	}
	return ports
}

// updateInactivePorts makes each port inactive that reaches a pending partition at the step newer.
// It returns by how much that changes the number of writes since the step older.
func (p *pendingViews) updateInactivePorts(batch *history.Batch, older, newer step) (writeCount int64) {
	former, previousPorts, ports := p.inactive, p.listLocalPorts(older), p.listLocalPorts(newer)
	p.inactive = map[uint16]localPort{}
	for _, view := range p.views {
		view.isAwaited = false
	}
	for slot, port := range ports {
		if !p.markAwaitedViews(port, newer) {
			continue
		}
		earlier, wasInactive := former[slot]
		if _, existed := previousPorts[slot]; existed && !wasInactive {
			p.report(KindWrongTable, "%s deferred flows at version %d that its active port or gateway in slot %d needs", p.hypervisor, batch.Version, slot)
		}
		if wasInactive {
			port.first = earlier.first
		}
		if p.inactive[slot] = port; port.router == nil && (!wasInactive || earlier.context != port.context) {
			writeCount -= int64(len(compileContext(port)))
		}
	}
	for slot, earlier := range former {
		// Another entry can take over flows of a gateway. That is no change of the expected table, but the switch lacked them.
		if earlier.router != nil && earlier.router != ports[slot].router {
			writeCount += int64(len(compileContext(earlier)))
		}
		if _, isInactive := p.inactive[slot]; isInactive {
			continue
		}
		p.arrivals[earlier.first] = batch.Time
		if port, exists := ports[slot]; !exists && earlier.router == nil {
			writeCount -= int64(len(compileContext(earlier)))
		} else if exists && (port.context == earlier.context || port.router != nil || earlier.router != nil) {
			writeCount += int64(len(compileContext(port)))
		}
	}
	return writeCount
}

// markAwaitedViews reports whether port reaches any view at the step at.
func (p *pendingViews) markAwaitedViews(port localPort, at step) (isInactive bool) {
	if len(p.views) == 0 {
		return false
	}
	reached := map[*fragment]bool{}
	for _, root := range port.roots {
		root.addReached(reached, at)
	}
	for f := range reached {
		if view := p.views[p.byPartition[f.id]]; view != nil {
			view.isAwaited, isInactive = true, true
		}
	}
	return isInactive
}

// compileContext returns the flows that an inactive port lacks.
func compileContext(port localPort) (flows []flow.Flow) {
	compiler := compilers[intent.SupportedFeatureVersion]
	if port.router == nil {
		return compiler.AppendFlows(nil, entry.Record{Entry: port.context.Encode()})
	}
	id := entry.NewPartitionID(entry.PartitionLocalPorts, port.hypervisor)
	emit := func(emitted entry.Entry) {
		if kind := emitted.Kind(); kind == entry.KindLocalGateway || kind == entry.KindIPv6LocalGateway {
			flows = compiler.AppendFlows(flows, entry.Record{Partition: id, Entry: emitted})
		}
	}
	emitGatewayEntries(port.router, id, intent.SupportedFeatureVersion, emit)
	if !port.router.Gateway.GetIPv6().IsZero() {
		emitIPv6Gateway(port.router, id, emit)
	}
	return flows
}
