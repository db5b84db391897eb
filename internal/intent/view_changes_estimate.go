package intent

import "github.com/nalora-cloud/holdfast/internal/entry"

// estimateViewChanges is boundViewChanges for a transaction that affects other tenants. It adds the usage
// of the tenants whose partitions the changes reach, and reads no port of the other users of those partitions.
func (m *viewMeter) estimateViewChanges() int {
	hypervisorCount := m.countViews()
	enteredViewCount, sizes := 0, map[uint32]int{}
	for i := range m.tenantChanges {
		change := &m.tenantChanges[i]
		enteredViewCount += change.countEnteredViews(hypervisorCount)
		sizes[change.tenant] = change.getMaxUsage().boundViewSize()
	}
	for _, change := range m.changes {
		if m.changesDependencies(change) && (m.reachesOtherPorts(change.Old) || m.reachesOtherPorts(change.New)) {
			enteredViewCount = hypervisorCount
		}
	}
	changedEntries, size := 0, 0
	for _, partition := range m.affected {
		changedEntries += max(m.entryChanges[partition][before], m.entryChanges[partition][after])
		if tenant := m.findPartitionTenant(partition); sizes[tenant] == 0 {
			sizes[tenant] = m.getTenantUsage(tenant).boundViewSize()
		}
	}
	for _, tenantSize := range sizes {
		size += tenantSize
	}
	return hypervisorCount*changedEntries + min(enteredViewCount, hypervisorCount)*size
}

// reachesOtherPorts reports whether form, which may be nil, gives dependencies to ports that its tenant's usage does not count.
func (m *viewMeter) reachesOtherPorts(form Resource) bool {
	switch form := form.(type) {
	case *Router:
		return form.NetworkTenants != nil
	case *SecurityRule:
		group, exists := m.findSharedResource(KindSecurityGroup, m.GetID(KindSecurityGroup, form.Group)).(*SecurityGroup)
		return !exists || entry.IsSharedIndex(group.Index)
	}
	return false
}

// findPartitionTenant returns 0 for a deleted resource, whose tenant is in tenantChanges.
func (m *viewMeter) findPartitionTenant(partition entry.PartitionID) uint32 {
	kind := KindNetwork
	switch partition.Kind() {
	case entry.PartitionRouter:
		kind = KindRouter
	case entry.PartitionRules, entry.PartitionSources, entry.PartitionDestinations:
		kind = KindSecurityGroup
	}
	stored, _ := m.tables[kind.getTable()].Get([]byte(m.GetID(kind, partition.Number())))
	return (&decoder{remaining: stored}).readMetadata("").Tenant
}
