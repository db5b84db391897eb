package intent

import "cmp"

// Cost is what a transaction took, whether it was applied, rejected or a duplicate. It affects no outcome.
type Cost struct {
	// Tenant is the number of the tenant that all operations concern, or 0.
	Tenant           uint32
	WritesHypervisor bool
	// OperationCount is the number of replacements of a typical port that have as much work.
	OperationCount int
	// SwitchCount bounds the views that it changes. EntryCount counts one entry
	// for each changed resource and each view that may have it.
	SwitchCount, EntryCount int
}

// getCost follows execute, or only begin. isApplied says that execute has succeeded.
func (t *transaction) getCost(isApplied bool) Cost {
	cost := Cost{
		Tenant: t.findSingleTenant(), WritesHypervisor: len(t.byKind[KindHypervisor]) > 0,
		OperationCount: max(len(t.operations), t.work/(2*typicalPortWork)),
	}
	if !isApplied {
		return cost
	}
	hypervisorCount := t.CountResources(KindHypervisor)
	for i := range t.tenantChanges {
		change := &t.tenantChanges[i]
		viewCount := min(change.getMaxUsage().Ports, hypervisorCount)
		cost.SwitchCount = min(cost.SwitchCount+viewCount, hypervisorCount)
		cost.EntryCount += viewCount * change.resourceCount
	}
	return cost
}

// findSingleTenant takes the previous tenant of a resource that changes its tenant.
func (t *transaction) findSingleTenant() (tenant uint32) {
	for i := range t.operations {
		form := cmp.Or(t.operations[i].Old, t.operations[i].New)
		if form == nil || form.GetMetadata().Tenant == 0 {
			continue
		}
		if tenant != 0 && tenant != form.GetMetadata().Tenant {
			return 0
		}
		tenant = form.GetMetadata().Tenant
	}
	return tenant
}
