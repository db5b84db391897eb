// Package pipeline turns entries into flows, from scratch and incrementally. It
// performs no I/O.
//
// An entry's flows depend only on the entry, its partition, the bindings and the
// view's entry.PipelineOptions, and no two entries of one view share a flow key. The pipeline therefore keeps
// no state per flow. It knows no feature version either: the views of each
// version have other entries. An entry.Host replaces a few static flows.
package pipeline

import (
	"iter"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Pipeline compiles the entries of one hypervisor. Its methods, except
// the setters, Compile and AppendTable, are safe for concurrent use.
type Pipeline struct {
	bindings vswitch.Bindings
	revision *flow.Revision
}

// New returns a pipeline in which each port's OpenFlow number is its slot.
func New() *Pipeline { return &Pipeline{} }

// SetBindings replaces the bindings, which the caller must not modify
// afterwards. A table built with other bindings needs Compile before the next Diff.
func (p *Pipeline) SetBindings(bindings vswitch.Bindings) { p.bindings = bindings }

// SetOptions makes the other methods compile the records of a view with options. Compile calls it.
func (p *Pipeline) SetOptions(options entry.PipelineOptions) { p.revision = flow.GetRevision(options) }

// NeedsCompile reports whether adding or removing record changes the flows of other records, which Diff does not see.
func NeedsCompile(record entry.Record) bool { return record.Kind() == entry.KindPipelineOptions }

// compileBuffers spares Compile the garbage of growing a slice of unknown final length.
var compileBuffers = sync.Pool{New: func() any { return new([]flow.Flow) }}

// Compile returns the whole table for the records of a view, in no particular order.
func (p *Pipeline) Compile(records iter.Seq[entry.Record]) []flow.Flow {
	buffer := compileBuffers.Get().(*[]flow.Flow)
	defer compileBuffers.Put(buffer)
	*buffer = p.AppendTable((*buffer)[:0], records)
	return slices.Clone(*buffer)
}

// AppendTable appends the result of Compile to flows.
func (p *Pipeline) AppendTable(flows []flow.Flow, records iter.Seq[entry.Record]) []flow.Flow {
	start, hasHost := len(flows), false
	flows = flow.AppendCommonStatic(flows)
	p.SetOptions(0)
	for record := range records {
		flows = p.appendUnconverted(flows, record)
		switch record.Kind() {
		case entry.KindHost:
			hasHost = true
		case entry.KindPipelineOptions:
			p.SetOptions(record.PipelineOptions())
		}
	}
	if !hasHost {
		flows = flow.AppendReplacedStatic(flows)
	}
	return p.revision.Convert(flows, start)
}

func isHost(record entry.Record) bool { return record.Kind() == entry.KindHost }

// maxFlowsPerRecord bounds the number of flows that AppendFlows appends, except for an entry.Host, entry.Provider or entry.FloatingIP.
const maxFlowsPerRecord = 8

// AppendFlows appends the flows of one record. It is the only mapping from
// entries to flows. An entry of an unknown kind has none.
func (p *Pipeline) AppendFlows(flows []flow.Flow, record entry.Record) []flow.Flow {
	return p.revision.Convert(p.appendUnconverted(flows, record), len(flows))
}

// appendUnconverted is AppendFlows without the options.
func (p *Pipeline) appendUnconverted(flows []flow.Flow, record entry.Record) []flow.Flow {
	number := record.Partition.Number()
	egress := record.Partition.Kind() == entry.PartitionDestinations
	switch record.Kind() {
	case entry.KindMACLocation:
		return flow.AppendRemoteMAC(flows, number, record.MACLocation())
	case entry.KindNeighbor:
		return flow.AppendNeighbor(flows, number, record.Neighbor())
	case entry.KindRouterInterface:
		attachment := record.RouterInterface()
		return append(flows, flow.NewRouterInput(number, attachment), flow.NewRouterOutput(attachment))
	case entry.KindRoute:
		return append(flows, flow.NewRoute(number, record.Route()))
	case entry.KindRule:
		return append(flows, flow.NewRule(number, record.Rule()))
	case entry.KindConjunction:
		return append(flows, flow.NewConjunction(number, egress, record.Conjunction()))
	case entry.KindMember:
		return flow.AppendMember(flows, number, egress, record.Member())
	case entry.KindPortName:
		return p.appendBindingFlows(flows, record.PortName())
	case entry.KindPortNetwork:
		return append(flows, flow.NewPortContext(record.PortNetwork()))
	case entry.KindPortMAC:
		return flow.AppendLocalMAC(flows, record.PortMAC())
	case entry.KindPortIP:
		return flow.AppendPortIP(flows, record.PortIP())
	case entry.KindPortGroup:
		return append(flows, flow.NewPortGroup(record.PortGroup()))
	case entry.KindHost:
		return flow.AppendHost(flows, record.Host())
	case entry.KindPipelineOptions:
		return flow.AppendOptionStatic(flows, record.PipelineOptions())
	case entry.KindTunnelPeers:
		return append(flows, flow.NewTunnelPeers(record.TunnelPeers()))
	case entry.KindPortZone:
		return flow.AppendPortZone(flows, record.PortZone())
	case entry.KindDomainNetwork:
		return append(flows, flow.NewDomainNetwork(number, record.DomainNetwork()))
	case entry.KindDomainPrefix:
		return append(flows, flow.NewDomainPrefix(number, record.DomainPrefix()))
	case entry.KindProvider:
		provider := record.Provider()
		if port, bound := p.findPort(provider.PhysicalNetwork, flow.GetSimulatedPort(provider.PhysicalNetwork)); bound {
			return flow.AppendProvider(flows, number, provider, port)
		}
	}
	return flow.AppendDeclared(flows, record)
}

// findPort returns simulatedPort if there are no bindings.
func (p *Pipeline) findPort(name entry.NameHash, simulatedPort uint32) (port uint32, bound bool) {
	if p.bindings == nil {
		return simulatedPort, true
	}
	port, bound = p.bindings[name]
	return port, bound
}

func (p *Pipeline) appendBindingFlows(flows []flow.Flow, name entry.PortName) []flow.Flow {
	port, bound := p.findPort(name.Name, uint32(name.Slot))
	if !bound {
		return flows
	}
	return append(flows, flow.NewPortInput(name.Slot, port), flow.NewPortOutput(name.Slot, port), flow.NewPortHairpin(name.Slot, port))
}
