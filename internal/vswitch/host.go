package vswitch

import (
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Host is what a real Switch has besides its flow table: interfaces, a tunnel
// port, a datapath and the host's network stack. A Host changes none of them
// before the Switch has accepted a write.
type Host interface {
	// SetRequirements replaces the requirements, which the caller must not modify
	// afterwards. It performs no I/O, and GetHealth reflects them when it returns.
	SetRequirements(requirements Requirements)
	// SetViewReader gives the Host the view from which it answers guests, and its changes. It is called once.
	SetViewReader(read ViewReader, changes *ViewChanges)
	// TakeReadBackRequest reports whether Switch.Invalidated has had another cause than the bindings since its last call.
	TakeReadBackRequest() bool
	// SetInstalledBindings follows each write of other bindings, and each Synchronize. A
	// port is among Health.UnusableSlots while its interface is another one.
	SetInstalledBindings(bindings Bindings)
	// GetHealth returns the latest findings without I/O. The pointer changes only with the content.
	GetHealth() *Health
	// GetForeignOrigin returns, without I/O, why only an adoption may write to a switch that is not pinned, or "".
	GetForeignOrigin() string
	// Inspect examines the host now, and evaluates it by requirements.
	Inspect(requirements Requirements) Inspection
	// CheckFeatureVersion examines the host now, and returns what would break at
	// featureVersion. requirements must hold what a view of that version would demand.
	CheckFeatureVersion(featureVersion uint32, requirements Requirements) []Problem
}

// ViewReader visits the entries of the selected partitions of one version of the view, in no
// particular order. It delays changes of the view, so visit must not block.
type ViewReader func(isSelected func(entry.PartitionID) bool, visit func(entry.Record))

// Requirements is what a view demands of its Host.
type Requirements struct {
	// TunnelIP is 0 if the view does not contain it.
	TunnelIP entry.IP
	// Peers covers the tunnel IPs to which the switch may send. It may cover the host's own.
	Peers []entry.Prefix
	// Ports is sorted by slot.
	Ports []LocalPort
	// Gateways is sorted by slot. They have no Name, and share the conntrack table as ports do.
	Gateways []LocalPort
	// Providers has the provider networks of the ports, their floating IPs and the gateways, by network number.
	Providers       map[uint32]entry.Provider
	MetadataClients MetadataClients
	// HasCacheKeys means that the view has entry.OptionCacheKeys.
	HasCacheKeys bool
}

// LocalPort is a port that the intent binds to this hypervisor.
type LocalPort struct {
	Slot   uint16
	Name   entry.NameHash
	Tenant uint32
	// Network is 0 for a gateway.
	Network uint32
	// IsUnfiltered is set without port security. Conntrack then gets only copies of the packets.
	IsUnfiltered bool
	// HasMetadata says that the port needs the metadata proxy.
	HasMetadata bool
	// Generation is that of a gateway's list of hypervisors.
	Generation uint64
}

// Connection is a TCP or UDP entry of a port's conntrack zone. Source has opened it.
type Connection struct {
	Protocol            uint8
	Source, Destination netip.AddrPort
	Mark                uint32
}

// Scope is the traffic that a Problem affects. The values are part of the wire format.
type Scope uint8

// The scopes.
const (
	// ScopeSwitch affects all traffic.
	ScopeSwitch Scope = iota + 1
	// ScopeTunnel affects the traffic to and from other hypervisors.
	ScopeTunnel
	// ScopePort affects the traffic of one port.
	ScopePort
	// ScopeSetup affects no traffic yet, but a safeguard is missing.
	ScopeSetup
	// ScopePeer affects the traffic to some other hypervisors.
	ScopePeer
)

// Problem is a defect that the Host cannot repair.
type Problem struct {
	Scope Scope
	// Port is the ID of the port concerned, if any.
	Port    string
	Message string
}

// Health is the state of a Host.
type Health struct {
	// Problems is sorted by scope.
	Problems []Problem
	// UnusableSlots are the local ports whose interface is defective, has no flows yet, or is absent. The
	// last is no Problem, because a port may be created before its virtual machine.
	UnusableSlots []uint16
	// LimitedSlots are the local ports that are at their connection limit.
	LimitedSlots []uint16
	// UnreachablePeers are the tunnel IPs that the problems of ScopePeer concern.
	UnreachablePeers []entry.IP
	// UnmappedNetworks are the sorted numbers of the provider networks in Requirements to which no patch port leads.
	UnmappedNetworks []uint32
	// UnmappedPorts are the local ports in those networks.
	UnmappedPorts []LocalPort
	// DisconnectedNetworks are the others whose bridge has lost the link of every interface.
	DisconnectedNetworks []uint32
	// UnsettledGateways are the slots of the gateways in Requirements whose election or handover has not ended.
	UnsettledGateways []uint16
}

// Inspection is the result of Host.Inspect.
type Inspection struct {
	Health
	// SetupChanges describes what an adoption would change besides flows.
	SetupChanges []string
	// UnknownInterfaces names the attached interfaces that belong to no local port, and whose traffic the flows drop.
	UnknownInterfaces []string
}
