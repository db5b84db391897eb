// Package trace looks packets up in flow tables, follows them across
// hypervisors and names the entries behind each step. It performs no I/O.
//
// It interprets flow.Rule as Open vSwitch does and takes nothing about the
// layout of the pipeline for granted, so it also serves to test the pipeline.
package trace

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Verdict is what a switch did with a packet.
type Verdict uint8

// The verdicts.
const (
	// Dropped means that Result.Table dropped the packet.
	Dropped Verdict = iota
	// Delivered means that the packet left through the local Result.Port.
	Delivered
	// Tunneled means that the packet left for Result.TunnelIP with Result.VNI.
	Tunneled
	// Answered means that the switch returned an ARP reply or an echo reply through Result.Port.
	Answered
	// Requested means that the switch passed the packet to the agent, for Result.Request.
	Requested
	// External means that the packet left through a flow.GetSimulatedPort.
	External
	// Proxied means that the packet left for the metadata proxy.
	Proxied
)

func (v Verdict) String() string {
	return [...]string{"dropped", "delivered", "tunneled", "answered", "passed to the agent", "sent to a physical network", "passed to the metadata proxy"}[v]
}

// Step is one flow that a packet matched.
type Step struct {
	Table flow.Table
	Flow  flow.Flow
	// Clauses are the flows of the conjunction that selected Flow, if one did.
	Clauses []flow.Flow
}

// Result is a packet's passage through one switch.
type Result struct {
	Verdict Verdict
	// Steps omits the lookups of a resubmit action that other actions follow.
	Steps []Step
	// Packet has the headers as they were at the output or the drop.
	Packet Packet
	// Table is the last table that the packet reached.
	Table flow.Table
	// Port is an OpenFlow port number. Without bindings, it is the port's slot.
	Port uint32
	Tunnel
	Request flow.Request
	// Network is the number of the network in which the packet was at its output.
	Network uint32
}

// Tunnel is the outer header of a Geneve packet.
type Tunnel struct {
	// SourceIP is 0 if the flows leave it to the host's routes. TunnelIP is the destination.
	SourceIP, TunnelIP entry.IP
	VNI                uint32
}

func (r Result) String() string {
	switch r.Verdict {
	case Dropped:
		return fmt.Sprintf("dropped in table %d (%s): %s", r.Table, r.Table.Name(), r.Table.DropReason())
	case Requested:
		return fmt.Sprintf("passed to the agent, which %s", r.Request)
	case Tunneled:
		return fmt.Sprintf("tunneled to %s with VNI %d", r.TunnelIP, r.VNI)
	}
	return fmt.Sprintf("%s on OpenFlow port %d", r.Verdict, r.Port)
}

// Switch is an indexed flow table and the connections that packets have opened
// through it. It is not safe for concurrent use.
type Switch struct {
	classifier   *classifier
	connections  conntrack
	translations translations
	learnedRules []flow.Rule
	// ResolveNeighbor, unless nil, answers flow.RequestResolve in the agent's stead. It returns 0 if it does not know the MAC.
	ResolveNeighbor func(network uint32, ip entry.IP) entry.MAC
	// ResolveIPv6Neighbor does the same for flow.RequestIPv6Resolve.
	ResolveIPv6Neighbor func(network uint32, ip entry.IPv6) entry.MAC
	// ObserveAction, unless nil, is called before each action, also those that a Result omits.
	ObserveAction func(action flow.Action, packet Packet, fields flow.Values)
}

// NewSwitch indexes a copy of flows.
func NewSwitch(flows []flow.Flow) *Switch {
	return &Switch{classifier: newClassifier(flows), connections: conntrack{}, translations: translations{}}
}

// SetFlows replaces the table and keeps the connections.
func (s *Switch) SetFlows(flows []flow.Flow) { s.classifier = newClassifier(flows) }

// ClearConnections forgets all connections.
func (s *Switch) ClearConnections() {
	clear(s.connections)
	clear(s.translations)
}

// Receive processes a packet from a local OpenFlow port.
func (s *Switch) Receive(port uint32, packet Packet) Result {
	return s.processPacket(port, Tunnel{}, packet)
}

// ReceiveFromTunnel processes a packet that arrived through tunnel.
func (s *Switch) ReceiveFromTunnel(tunnel Tunnel, packet Packet) Result {
	return s.processPacket(flow.PortTunnel, tunnel, packet)
}

func (s *Switch) processPacket(port uint32, tunnel Tunnel, packet Packet) Result {
	e := execution{Switch: s, fields: packet.parseFields(), packet: packet, inputICMP: packet.ICMP}
	e.fields[flow.FieldInPort].Low, e.fields[flow.FieldTunnelID].Low = uint64(port), uint64(tunnel.VNI)
	e.fields[flow.FieldTunnelSource].Low, e.fields[flow.FieldTunnelDestination].Low = uint64(tunnel.SourceIP), uint64(tunnel.TunnelIP)
	e.executeTables(flow.TableClassify, false)
	if e.result.Verdict == Dropped {
		e.result.Packet = e.packet
	}
	return e.result
}

// recordOutput keeps the last output, but a copy for the agent only if there is no other.
func (e *execution) recordOutput(port uint32) {
	fields, result := &e.fields, &e.result
	switch inPort := uint32(fields[flow.FieldInPort].Low); port {
	case flow.PortAgent:
		if !e.resumeWithNeighbor() && !e.resumeWithIPv6Neighbor() && result.Verdict == Dropped {
			result.Verdict, result.Request, result.Packet = Requested, e.getRequest(), e.packet
		}
		return
	case inPort:
		return // OpenFlow ignores an output to the input port's own number.
	case flow.PortIngress:
		port = inPort
	}
	result.Verdict, result.Port, result.Packet = Delivered, port, e.packet.applyFields(fields)
	result.Network = uint32(fields[flow.RegisterNetwork].Low)
	switch {
	case port == flow.PortTunnel:
		result.Verdict = Tunneled
		result.Tunnel = Tunnel{entry.IP(fields[flow.FieldTunnelSource].Low), entry.IP(fields[flow.FieldTunnelDestination].Low), uint32(fields[flow.FieldTunnelID].Low)}
	case result.Packet.ARPOperation != e.packet.ARPOperation || result.Packet.ICMP != e.inputICMP:
		result.Verdict = Answered
	case port == flow.PortMetadata:
		result.Verdict = Proxied
	case port > flow.PortTunnel:
		result.Verdict = External
	}
}

func (e *execution) getRequest() flow.Request {
	return flow.Request(e.fields.Get(e.fields.FindRequestField()).Low)
}

// resumeWithNeighbor continues as the learned flow would, and reports whether ResolveNeighbor knew the MAC.
func (e *execution) resumeWithNeighbor() bool {
	if e.ResolveNeighbor == nil || e.getRequest() != flow.RequestResolve {
		return false
	}
	mac := e.ResolveNeighbor(uint32(e.fields[flow.RegisterNetwork].Low), entry.IP(e.fields[flow.RegisterNeighborIP].Low))
	if mac != 0 {
		e.fields[flow.FieldEthDestination].Low = uint64(mac)
		e.fields.Set(e.fields.FindRequestField(), flow.Bits{})
		e.executeTables(flow.TableResolved, false)
	}
	return mac != 0
}

// resumeWithIPv6Neighbor is resumeWithNeighbor for IPv6.
func (e *execution) resumeWithIPv6Neighbor() bool {
	if e.ResolveIPv6Neighbor == nil || e.getRequest() != flow.RequestIPv6Resolve {
		return false
	}
	key := flow.LearnedKey{Network: uint32(e.fields[flow.RegisterNetwork].Low), IPv6: entry.IPv6(e.fields.Get(flow.RegisterNeighborIPv6))}
	mac := e.ResolveIPv6Neighbor(key.Network, key.IPv6)
	if mac != 0 {
		next, _ := e.executeActions(key.NewRule([]entry.MAC{mac}).Actions)
		e.executeTables(next, false)
	}
	return mac != 0
}

// Path is a packet's passage through the source switch and, if it took a
// tunnel, through the destination switch.
type Path []Result

// GetLast returns the final result.
func (p Path) GetLast() Result { return p[len(p)-1] }

// FollowPacket injects packet into a local port of source and follows it through
// a tunnel to the switch that findSwitch returns. If findSwitch fails, the path
// so far is returned with the error.
func FollowPacket(source *Switch, port uint32, packet Packet, findSwitch func(tunnelIP entry.IP) (*Switch, error)) (Path, error) {
	first := source.Receive(port, packet)
	if first.Verdict != Tunneled {
		return Path{first}, nil
	}
	destination, err := findSwitch(first.TunnelIP)
	if err != nil {
		return Path{first}, fmt.Errorf("find the switch with tunnel IP %s: %w", first.TunnelIP, err)
	}
	return Path{first, destination.ReceiveFromTunnel(first.Tunnel, first.Packet)}, nil
}
