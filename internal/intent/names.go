package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Names is a private copy of the names that a state's numbers stand for. It follows the state
// through its changes, so another goroutine can export those after the state has moved on.
type Names struct {
	// tables has only the number tables.
	tables Snapshot
	// tenantReferences counts the resources that state each tenant number.
	tenantReferences map[uint32]int
}

// CopyNames takes time in proportion to the resources other than ports and rules.
func (s *Snapshot) CopyNames() *Names {
	names := &Names{tenantReferences: map[uint32]int{}}
	for _, table := range kinds.numberTables {
		for key, name := range s.tables[table].Ascend(nil) {
			names.tables.tables[table].Put(key, name)
		}
	}
	for name := range s.tables[tableTenants].Ascend(nil) {
		number, referenceCount := s.getTenant(string(name))
		names.tenantReferences[number] = int(referenceCount)
	}
	return names
}

// HasHadResources is false until the first resource is created, because a number table keeps its last number.
func (s *Snapshot) HasHadResources() bool {
	return s.tables[tableHypervisorNumbers].Len()+s.tables[tableTenantNumbers].Len() > 0
}

// Export is Snapshot.Export.
func (n *Names) Export(resource Resource) *holdfastv1.Resource { return n.tables.Export(resource) }

// AppendTerms is Snapshot.AppendTerms.
func (n *Names) AppendTerms(terms Terms, resource Resource) Terms {
	return n.tables.AppendTerms(terms, resource)
}

// Advance moves n from the state before the changes of one log entry to the state after them.
func (n *Names) Advance(changes []Change) {
	tables := &n.tables.tables
	// All old forms leave first, because a new form can take the number of one.
	for _, change := range changes {
		if change.Old == nil {
			continue
		}
		declared, metadata := change.Old.GetKind().getDescriptor(), change.Old.GetMetadata()
		if declared.numberTable != 0 {
			tables[declared.numberTable].Delete(newPairKey(0, metadata.Number))
		}
		if statesTenant(change.Old) {
			n.tenantReferences[metadata.Tenant]--
		}
	}
	for _, change := range changes {
		if change.New == nil {
			continue
		}
		declared, metadata := change.New.GetKind().getDescriptor(), change.New.GetMetadata()
		if declared.numberTable != 0 {
			tables[declared.numberTable].Put(newPairKey(0, metadata.Number), []byte(metadata.ID))
		}
		if statesTenant(change.New) {
			n.tenantReferences[metadata.Tenant]++
		}
		if change.tenantName != "" {
			tables[tableTenantNumbers].Put(newPairKey(0, metadata.Tenant), []byte(change.tenantName))
		}
	}
	for _, change := range changes {
		if !statesTenant(change.Old) {
			continue
		}
		if tenant := change.Old.GetMetadata().Tenant; n.tenantReferences[tenant] == 0 {
			delete(n.tenantReferences, tenant)
			tables[tableTenantNumbers].Delete(newPairKey(0, tenant))
		}
	}
}

// IsVisible is false for a resource that was only resolved again, so that neither its API form nor its terms differ.
func (c Change) IsVisible() bool {
	if c.Old == nil || c.New == nil {
		return true
	}
	before, after := c.Old.GetMetadata(), c.New.GetMetadata()
	return before.Version != after.Version || before.Tenant != after.Tenant
}
