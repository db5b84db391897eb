package intent

import (
	"net/netip"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// OwnerReference names what decides the tenant of an operation: a resource, or
// the tenant itself if IsTenant is set.
type OwnerReference struct {
	IsTenant bool
	Kind     Kind
	ID       string
	// ReadsSettings asks for Owner.Settings, which decodes the whole resource.
	ReadsSettings bool
}

// Owner is the tenant of an operation.
type Owner struct {
	// Tenant is the tenant's number, or 0 for a hypervisor and for a reference to nothing.
	Tenant uint32
	// MaxFanOut bounds the number of hypervisors that have a port of the tenant.
	MaxFanOut int
	// ResourceCount is that of the tenant. For a hypervisor that exists, it is the mean number of ports on one.
	ResourceCount int
	Settings      InheritedSettings
}

// InheritedSettings are the fields of a network or group whose change rewrites its referrers.
type InheritedSettings struct {
	metadataIP    entry.IP
	isSharedGroup bool
}

func getInheritedSettings(resource Resource) (settings InheritedSettings) {
	switch resource := resource.(type) {
	case *Network:
		settings.metadataIP = resource.GetMetadataIP()
	case *SecurityGroup:
		settings.isSharedGroup = entry.IsSharedIndex(resource.Index)
	}
	return settings
}

// readInheritedSettings does not validate put.
func readInheritedSettings(put *holdfastv1.Resource) InheritedSettings {
	service := MetadataService{HasMetadata: put.GetNetwork().GetMetadata()}
	if address, _ := netip.ParseAddr(put.GetNetwork().GetMetadataAddress()); address.Is4() {
		service.MetadataAddress = entry.NewIP(address)
	}
	return InheritedSettings{service.GetMetadataIP(), put.GetSecurityGroup().GetShared()}
}

// GetOwnerReference does not validate source.
func GetOwnerReference(source *holdfastv1.Operation) OwnerReference {
	if source.GetPut() == nil {
		kind, _ := ParseKind(source.GetDelete().GetKind()) // An invalid kind refers to nothing.
		return OwnerReference{Kind: kind, ID: source.GetDelete().GetId()}
	}
	declared, header := readPutHeader(source.GetPut())
	switch {
	case declared.tenancy == tenancyStated || header.tenant != "":
		return OwnerReference{IsTenant: true, ID: header.tenant}
	case declared.tenancy == tenancyInherited:
		return OwnerReference{Kind: declared.references[0].target, ID: header.owner}
	}
	return OwnerReference{Kind: declared.kind, ID: header.id}
}

// FindOwner takes two lookups, and without ReadsSettings decodes no list of the resource.
func (s *Snapshot) FindOwner(reference OwnerReference) (owner Owner) {
	if reference.IsTenant {
		owner.Tenant, _ = s.getTenant(reference.ID)
	} else if reference.Kind >= KindHypervisor {
		stored, found := s.tables[reference.Kind.getTable()].Get([]byte(reference.ID))
		if found && reference.Kind == KindHypervisor {
			owner.ResourceCount = s.CountResources(KindPort) / s.CountResources(KindHypervisor)
		} else if found {
			d := decoder{remaining: stored}
			owner.Tenant = d.readMetadata(reference.ID).Tenant
			if reference.ReadsSettings {
				owner.Settings = getInheritedSettings(decodeResource(reference.Kind, reference.ID, stored))
			}
		}
	}
	if owner.Tenant != 0 {
		usage := s.getTenantUsage(owner.Tenant)
		owner.ResourceCount, owner.MaxFanOut = usage.Resources, min(usage.Ports+usage.GatewayCandidates, s.CountResources(KindHypervisor))
	}
	return owner
}

// EstimateIndirectOperations bounds the work of source on resources that it does not name, in typical
// operations. source need not be valid. findOwner is Snapshot.FindOwner, and is not called for a port.
func EstimateIndirectOperations(source *holdfastv1.Operation, findOwner func(OwnerReference) Owner) int {
	const scannedResourcesPerOperation = 2 * typicalPortWork / referrerWork
	put, reference := source.GetPut(), GetOwnerReference(source)
	var existing OwnerReference
	switch {
	case put.GetHypervisor() != nil: // Another tunnel IP rewrites its ports.
		return findOwner(reference).ResourceCount
	case put.GetNetwork() != nil:
		existing = OwnerReference{Kind: KindNetwork, ID: put.GetNetwork().Id, ReadsSettings: true}
	case put.GetSecurityGroup() != nil:
		existing = OwnerReference{Kind: KindSecurityGroup, ID: put.GetSecurityGroup().Id, ReadsSettings: true}
	case put.GetRouter() != nil || put.GetSecurityRule().GetRemoteGroup() != "" || put == nil && (reference.Kind == KindRouter || reference.Kind == KindSecurityRule):
		return findOwner(reference).ResourceCount / scannedResourcesPerOperation // measureViewChanges may read them.
	default:
		return 0
	}
	// Another tenant or setting rewrites every referrer.
	if owner := findOwner(existing); owner.Tenant != 0 && (owner.Tenant != findOwner(reference).Tenant || owner.Settings != readInheritedSettings(put)) {
		return owner.ResourceCount
	}
	return 0
}
