package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

var securityGroupKind = descriptor{
	kind: KindSecurityGroup, name: "security_group", featureVersion: FeatureVersion1,
	table: tableSecurityGroups, numberTable: tableGroupNumbers, tenancy: tenancyStated,
	newResource: func() Resource { return &SecurityGroup{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetSecurityGroup()
		return putHeader{id: source.GetId(), tenant: source.GetTenant()}, source != nil
	},
	parse: func(*parser, *holdfastv1.Resource) Resource { return &SecurityGroup{} },
	hooks: hooks{phaseBeforePuts: (*transaction).releaseGroupIndex, phaseAfterTargets: (*transaction).refreshAfterTenantChange},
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

func (r *reference) getGroup() GroupReference {
	if group, found := r.target.(*SecurityGroup); found {
		return GroupReference{group.Number, group.Index}
	}
	return GroupReference{}
}

// GetKind returns KindSecurityGroup.
func (*SecurityGroup) GetKind() Kind { return KindSecurityGroup }

func (g *SecurityGroup) visitFields(v fieldVisitor)                   { visitVarint(v, &g.Index) }
func (*SecurityGroup) copyTargetValues([]reference)                   {}
func (*SecurityGroup) listIndexKeys(*keyList, Resource, retainedKeys) {}
func (*SecurityGroup) countEntries() int                              { return 2 }
func (*SecurityGroup) changesDependencies(Resource) bool              { return false }

func (g *SecurityGroup) export(s *Snapshot) *holdfastv1.Resource {
	group := &holdfastv1.SecurityGroup{Id: g.ID, Tenant: s.GetTenantName(g.Tenant), Labels: g.Labels.toMap()}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityGroup{SecurityGroup: group}}
}

func (g *SecurityGroup) addToIndexes(t *transaction, current *operation) *Error {
	if old, _ := current.Old.(*SecurityGroup); old != nil && old.Tenant == g.Tenant {
		g.Index = old.Index
		return nil
	}
	g.Index = uint16(t.allocateNumber(tableGroupIndexes, g.Tenant, MaxGroupsPerTenant, ""))
	if g.Index == 0 {
		return newLimitError("tenant", current.source.GetSecurityGroup().Tenant, MaxGroupsPerTenant, "security groups per tenant")
	}
	return nil
}

// releaseGroupIndex frees the index of a group that leaves its tenant, before any index is allocated.
func (t *transaction) releaseGroupIndex(current *operation) *Error {
	old, _ := current.Old.(*SecurityGroup)
	if old != nil && current.source.GetSecurityGroup().GetTenant() != t.GetTenantName(old.Tenant) {
		t.deleteKey(tableGroupIndexes, newPairKey(old.Tenant, uint32(old.Index)))
	}
	return nil
}
