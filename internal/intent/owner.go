package intent

import (
	"cmp"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// OwnerReference names what decides the tenant of an operation: a resource, or
// the tenant itself if IsTenant is set.
type OwnerReference struct {
	IsTenant bool
	Kind     Kind
	ID       string
}

// Owner is the tenant of an operation.
type Owner struct {
	// Tenant is the tenant's number, or 0 for a hypervisor and for a reference to nothing.
	Tenant uint32
	// MaxFanOut bounds the number of hypervisors that have a port of the tenant.
	MaxFanOut int
}

// GetOwnerReference does not validate source.
func GetOwnerReference(source *holdfastv1.Operation) OwnerReference {
	switch put := source.GetPut(); {
	case put == nil:
		kind, _ := ParseKind(source.GetDelete().GetKind()) // An invalid kind refers to nothing.
		return OwnerReference{Kind: kind, ID: source.GetDelete().GetId()}
	case put.GetPort() != nil:
		return OwnerReference{Kind: KindNetwork, ID: put.GetPort().Network}
	case put.GetSecurityRule() != nil:
		return OwnerReference{Kind: KindSecurityGroup, ID: put.GetSecurityRule().SecurityGroup}
	case put.GetHypervisor() != nil:
		return OwnerReference{Kind: KindHypervisor}
	default:
		return OwnerReference{IsTenant: true, ID: cmp.Or(put.GetNetwork().GetTenant(), put.GetSecurityGroup().GetTenant(), put.GetRouter().GetTenant())}
	}
}

// FindOwner takes two lookups, and decodes no list of the resource.
func (s *Snapshot) FindOwner(reference OwnerReference) (owner Owner) {
	if reference.IsTenant {
		owner.Tenant, _ = s.getTenant(reference.ID)
	} else if reference.Kind > KindHypervisor {
		if stored, found := s.tables[reference.Kind].Get([]byte(reference.ID)); found {
			d := decoder{remaining: stored}
			owner.Tenant = d.readMetadata(reference.ID).Tenant
		}
	}
	if owner.Tenant != 0 {
		owner.MaxFanOut = min(s.getTenantUsage(owner.Tenant).Resources, s.CountResources(KindHypervisor))
	}
	return owner
}

// GetTenant returns the number of the changed resource's tenant, or 0 for a hypervisor.
func (c Change) GetTenant() uint32 {
	if c.New != nil {
		return c.New.GetMetadata().Tenant
	}
	return c.Old.GetMetadata().Tenant
}
