package intent

import (
	"strconv"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// sharedGroupScope is the tenant number under which tableGroupIndexes has the shared groups.
const sharedGroupScope = 0

var securityGroupKind = descriptor{
	kind: KindSecurityGroup, name: "security_group", featureVersion: FeatureVersion1,
	table: tableSecurityGroups, numberTable: tableGroupNumbers, tenancy: tenancyStated,
	newResource: func() Resource { return &SecurityGroup{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetSecurityGroup()
		return putHeader{id: source.GetId(), tenant: source.GetTenant()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource {
		if put.GetSecurityGroup().Shared {
			p.beginExtensionOf(FeatureVersion5, "shared", true)
		}
		return &SecurityGroup{}
	},
	hooks: hooks{phaseBeforePuts: (*transaction).releaseGroupIndex, phaseAfterTargets: (*transaction).refreshGroupReferrers},
}

// SecurityGroup is the resolved form of a security group.
type SecurityGroup struct {
	Metadata
	// Index is unique within the tenant, or for a shared group within the cluster.
	Index uint16
}

// GroupReference has the Number and Index of a SecurityGroup.
type GroupReference struct {
	Number uint32
	Index  uint16
	// SharingTenant is the Tenant of a shared group, and otherwise 0.
	SharingTenant uint32
}

func (r *reference) getGroup() GroupReference {
	switch group, found := r.target.(*SecurityGroup); {
	case !found:
		return GroupReference{}
	case entry.IsSharedIndex(group.Index):
		return GroupReference{group.Number, group.Index, group.Tenant}
	default:
		return GroupReference{Number: group.Number, Index: group.Index}
	}
}

// GetKind returns KindSecurityGroup.
func (*SecurityGroup) GetKind() Kind { return KindSecurityGroup }

func (g *SecurityGroup) visitFields(v fieldVisitor)                   { visitVarint(v, &g.Index) }
func (*SecurityGroup) copyTargetValues([]reference)                   {}
func (*SecurityGroup) listIndexKeys(*keyList, Resource, retainedKeys) {}
func (*SecurityGroup) countEntries() int                              { return 2 }
func (*SecurityGroup) changesDependencies(Resource) bool              { return false }

func (g *SecurityGroup) export(s *Snapshot) *holdfastv1.Resource {
	group := &holdfastv1.SecurityGroup{Id: g.ID, Tenant: s.GetTenantName(g.Tenant), Shared: entry.IsSharedIndex(g.Index), Labels: g.Labels.toMap()}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityGroup{SecurityGroup: group}}
}

func (g *SecurityGroup) addToIndexes(t *transaction, current *operation) *Error {
	source := current.source.GetSecurityGroup()
	if old, _ := current.Old.(*SecurityGroup); old != nil && old.Tenant == g.Tenant && entry.IsSharedIndex(old.Index) == source.Shared {
		g.Index = old.Index
		return nil
	}
	if source.Shared {
		number := t.allocateNumber(tableGroupIndexes, sharedGroupScope, entry.MaxSharedGroups, "")
		if g.Index = uint16(entry.MaxGroupIndex + number); number == 0 {
			return newLimitError("shared", "true", entry.MaxSharedGroups, "shared security groups")
		}
		return nil
	}
	g.Index = uint16(t.allocateNumber(tableGroupIndexes, g.Tenant, MaxGroupsPerTenant, ""))
	if g.Index == 0 {
		return newLimitError("tenant", source.Tenant, MaxGroupsPerTenant, "security groups per tenant")
	}
	return nil
}

// releaseGroupIndex frees the index of a group that leaves its tenant or changes shared, before any index is allocated.
func (t *transaction) releaseGroupIndex(current *operation) *Error {
	old, _ := current.Old.(*SecurityGroup)
	switch source := current.source.GetSecurityGroup(); {
	case old == nil || source.GetTenant() == t.GetTenantName(old.Tenant) && source.GetShared() == entry.IsSharedIndex(old.Index):
	case entry.IsSharedIndex(old.Index):
		t.deleteKey(tableGroupIndexes, newPairKey(sharedGroupScope, uint32(old.Index-entry.MaxGroupIndex)))
		// No tenant's release would delete this scope's allocation cursor.
		t.deleteKey(tableGroupIndexes, newPairKey(sharedGroupScope, 0))
	default:
		t.deleteKey(tableGroupIndexes, newPairKey(old.Tenant, uint32(old.Index)))
	}
	return nil
}

// refreshGroupReferrers gives the ports and rules of a group its new tenant or index.
func (t *transaction) refreshGroupReferrers(current *operation) *Error {
	old, _ := current.Old.(*SecurityGroup)
	group, _ := current.New.(*SecurityGroup)
	if old == nil || group == nil || old.Tenant != group.Tenant || old.Index == group.Index {
		return t.refreshAfterTenantChange(current)
	}
	for _, referrer := range kinds.referrers {
		if err := t.refreshReferrers(group, referrer.kind, "shared", strconv.FormatBool(entry.IsSharedIndex(group.Index))); err != nil {
			return err
		}
	}
	return nil
}
