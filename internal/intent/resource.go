package intent

import (
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Kind is the type of a resource. A resource refers only to lower kinds.
type Kind uint8

// The resource kinds. The values are part of the checkpoint format.
const (
	KindHypervisor Kind = iota + 1
	KindNetwork
	KindSecurityGroup
	KindRouter
	KindSecurityRule
	KindPort

	kindLimit
)

var kindNames = [kindLimit]string{"", "hypervisor", "network", "security_group", "router", "security_rule", "port"}

// String returns the name that the API uses.
func (k Kind) String() string { return kindNames[k] }

// ParseKind returns the kind called name. Its error is an *Error.
func ParseKind(name string) (Kind, error) {
	for kind := KindHypervisor; kind < kindLimit; kind++ {
		if strings.EqualFold(name, kind.String()) {
			return kind, nil
		}
	}
	return 0, newError(Code_INVALID_ARGUMENT, "kind", name, "must be one of %s", strings.Join(kindNames[1:], ", "))
}

// Resource is a *Hypervisor, *Network, *SecurityGroup, *Router, *SecurityRule or *Port.
//
// These are the resolved forms: references are numbers, and each has a copy of
// what its entries need from the resources that it refers to. A transaction
// that changes such a value also rewrites the copies.
type Resource interface {
	GetKind() Kind
	GetMetadata() *Metadata

	encode(e *encoder)
	decode(d *decoder)
	// export returns the API form without its version.
	export(s *Snapshot) *holdfastv1.Resource
}

// Metadata is common to all resources.
type Metadata struct {
	ID string
	// Version is the index of the last transaction that put the resource.
	Version uint64
	// Number is constant while the resource exists. Rules have none. That of a port
	// tells it from earlier ports with its ID, and is 0 if FeatureVersion1 created it.
	Number uint32
	// Tenant is the number of the tenant. Hypervisors have none.
	Tenant uint32
	Labels Labels
}

// GetMetadata returns m.
func (m *Metadata) GetMetadata() *Metadata { return m }

// Hypervisor is the resolved form of a hypervisor.
type Hypervisor struct {
	Metadata
	TunnelIP entry.IP
}

// Network is the resolved form of a network. Its Number is its VNI.
type Network struct {
	Metadata
	CIDRs []entry.Prefix
	// Tag is constant while the network exists.
	Tag entry.NetworkTag
}

// SecurityGroup is the resolved form of a security group.
type SecurityGroup struct {
	Metadata
	// Index is unique within the tenant.
	Index uint16
}

// GroupReference has the Number and Index of a SecurityGroup.
type GroupReference struct {
	Number uint32
	Index  uint16
}

// Router is the resolved form of a router.
type Router struct {
	Metadata
	Interfaces []Interface
	// ConnectedRoutes has the CIDRs of the attached networks, sorted by address.
	ConnectedRoutes []entry.Route
	StaticRoutes    []entry.Route
}

// Interface is a router's address in a network. Those of one network have the same MAC.
type Interface struct {
	Network uint32
	IP      entry.IP
	MAC     entry.MAC
}

// SecurityRule is the resolved form of a security rule.
type SecurityRule struct {
	Metadata
	Group    uint32
	Egress   bool
	Protocol entry.Protocol
	// PortMin and PortMax are both 0 for all ports.
	PortMin, PortMax uint16
	// RemoteCIDR is 0.0.0.0/0 unless HasRemoteCIDR.
	HasRemoteCIDR bool
	RemoteCIDR    entry.Prefix
	// RemoteGroup is zero if there is none.
	RemoteGroup GroupReference
}

// Port is the resolved form of a port.
type Port struct {
	Metadata
	Network    uint32
	NetworkTag entry.NetworkTag
	MAC        entry.MAC
	IPs        []entry.IP
	Groups     []GroupReference
	// Hypervisor, TunnelIP and Slot are 0 for an unbound port.
	Hypervisor uint32
	TunnelIP   entry.IP
	Slot       uint16
}

// GetKind returns KindHypervisor.
func (*Hypervisor) GetKind() Kind { return KindHypervisor }

// GetKind returns KindNetwork.
func (*Network) GetKind() Kind { return KindNetwork }

// GetKind returns KindSecurityGroup.
func (*SecurityGroup) GetKind() Kind { return KindSecurityGroup }

// GetKind returns KindRouter.
func (*Router) GetKind() Kind { return KindRouter }

// GetKind returns KindSecurityRule.
func (*SecurityRule) GetKind() Kind { return KindSecurityRule }

// GetKind returns KindPort.
func (*Port) GetKind() Kind { return KindPort }

func newResource(kind Kind) Resource {
	switch kind {
	case KindHypervisor:
		return &Hypervisor{}
	case KindNetwork:
		return newNetwork()
	case KindSecurityGroup:
		return &SecurityGroup{}
	case KindRouter:
		return &Router{}
	case KindSecurityRule:
		return &SecurityRule{}
	}
	return newPort()
}

// newNetwork and newPort put the elements of typical lists into the resource's own allocation.

func newNetwork() *Network {
	block := new(struct {
		Network
		cidrs [1]entry.Prefix
	})
	block.CIDRs = block.cidrs[:0]
	return &block.Network
}

func newPort() *Port {
	block := new(struct {
		Port
		ips    [2]entry.IP
		groups [3]GroupReference
	})
	block.IPs, block.Groups = block.ips[:0], block.groups[:0]
	return &block.Port
}

// resize returns list with count elements, in its own memory if that suffices.
func resize[T any](list []T, count int) []T { return slices.Grow(list[:0], count)[:count] }
