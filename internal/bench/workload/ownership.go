package workload

import (
	"cmp"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Ownership follows a sequence of transactions, to tell each one's tenant and each tenant's size. The zero value is empty.
type Ownership struct {
	owners  map[resourceName]*TenantSize
	tenants map[string]*TenantSize
}

type resourceName struct{ kind, id string }

// TenantSize is a tenant and the highest number of ports that it has had so far.
type TenantSize struct {
	Name          string
	PeakPortCount int
	portCount     int
}

// IsLarge reports whether the tenant has had more ports than any of the profile nalora can.
func (s *TenantSize) IsLarge() bool { return s.PeakPortCount > maxDomainSize+1 }

// Apply returns the largest tenant whose resources operations touch, or nil if there is none.
func (o *Ownership) Apply(operations []*holdfastv1.Operation) (largest *TenantSize) {
	if o.owners == nil {
		o.owners, o.tenants = map[resourceName]*TenantSize{}, map[string]*TenantSize{}
	}
	for _, operation := range operations {
		if owner := o.applyOperation(operation); owner != nil && (largest == nil || owner.PeakPortCount > largest.PeakPortCount) {
			largest = owner
		}
	}
	return largest
}

func (o *Ownership) applyOperation(operation *holdfastv1.Operation) *TenantSize {
	name, owner := resourceName{operation.GetDelete().GetKind(), operation.GetDelete().GetId()}, (*TenantSize)(nil)
	if put := operation.GetPut(); put != nil {
		name.id = put.GetID()
		name.kind, owner = o.findOwner(put)
	}
	previous := o.owners[name]
	if owner == nil {
		delete(o.owners, name)
	} else {
		o.owners[name] = owner
	}
	if name.kind == "port" && previous != nil {
		previous.portCount--
	}
	if name.kind == "port" && owner != nil {
		owner.portCount++
		owner.PeakPortCount = max(owner.PeakPortCount, owner.portCount)
	}
	return cmp.Or(owner, previous)
}

// findOwner returns a nil owner for a hypervisor, and for a resource whose parent is unknown.
func (o *Ownership) findOwner(resource *holdfastv1.Resource) (kind string, owner *TenantSize) {
	switch put := resource.GetKind().(type) {
	case *holdfastv1.Resource_Network:
		return "network", o.getTenant(put.Network.GetTenant())
	case *holdfastv1.Resource_Router:
		return "router", o.getTenant(put.Router.GetTenant())
	case *holdfastv1.Resource_SecurityGroup:
		return "security_group", o.getTenant(put.SecurityGroup.GetTenant())
	case *holdfastv1.Resource_SecurityRule:
		return "security_rule", o.owners[resourceName{"security_group", put.SecurityRule.GetSecurityGroup()}]
	case *holdfastv1.Resource_FloatingIp:
		return "floating_ip", o.owners[resourceName{"port", put.FloatingIp.GetPort()}]
	case *holdfastv1.Resource_Port:
		if tenant := put.Port.GetTenant(); tenant != "" {
			return "port", o.getTenant(tenant)
		}
		return "port", o.owners[resourceName{"network", put.Port.GetNetwork()}]
	}
	return "", nil
}

func (o *Ownership) getTenant(name string) *TenantSize {
	if o.tenants[name] == nil {
		o.tenants[name] = &TenantSize{Name: name}
	}
	return o.tenants[name]
}
