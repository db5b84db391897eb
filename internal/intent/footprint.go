package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// tableSet is a bit set of tableID.
type tableSet uint64

var _ = tableSet(1 << (tableLimit - 1)) // Every table has a bit.

// Footprint is what one execution of a transaction depends on, apart from the settings and its version. It is immutable.
type Footprint struct {
	// reads is filled by the tables themselves, and includes the written keys.
	reads [tableLimit]pagetree.ReadSet
	// names and tenants are those of the changes, and serve only PredictConflict. Only their keys matter.
	names   map[resourceName]int
	tenants map[uint32]int
}

// executeWithFootprint is execute for a transaction on a fork that no other goroutine reads.
func (t *transaction) executeWithFootprint() (*Footprint, Cost, *Error) {
	footprint := new(Footprint)
	for table := range t.tables {
		t.tables[table].RecordReads(&footprint.reads[table])
	}
	err := t.execute()
	cost := t.getCost(err == nil)
	for table := range t.tables {
		t.tables[table].RecordReads(nil)
		footprint.reads[table].Seal()
	}
	footprint.names, footprint.tenants = t.lastIndexes, t.tenantIndexes
	return footprint, cost, err
}

// hasResource reports whether form, which may be nil, has a name or a tenant of f.
func (f *Footprint) hasResource(form Resource) bool {
	if form == nil {
		return false
	}
	_, hasName := f.names[resourceName{form.GetKind(), form.GetMetadata().ID}]
	_, hasTenant := f.tenants[form.GetMetadata().Tenant]
	_, hasHostTenant := f.tenants[getHostTenant(form)]
	if gateway := getGateway(form); gateway != nil {
		_, hasHostTenant = f.tenants[gateway.NetworkTenant]
	}
	for tenant := range scanAttachedTenants(form) {
		if _, found := f.tenants[tenant]; found {
			return true
		}
	}
	return hasName || hasTenant || hasHostTenant
}

// maxPredictedOperations bounds the lookups of PredictConflict.
const maxPredictedOperations = 16

// PredictConflict reports whether the first operations of request change a tenant of footprint.
// It is a hint: it ignores the hypervisors and numbers, which all tenants share.
func (s *Snapshot) PredictConflict(request *holdfastv1.ApplyRequest, footprint *Footprint) bool {
	var p parser
	for _, source := range request.GetOperations()[:min(len(request.GetOperations()), maxPredictedOperations)] {
		parsed := p.parseOperation(source)
		if p.err != nil {
			return false
		}
		tenant, _ := s.getTenant(getStatedTenant(parsed.source))
		if _, hasTenant := footprint.tenants[tenant]; hasTenant || footprint.hasResource(s.FindResource(parsed.kind, parsed.id)) {
			return true
		}
		// The first reference of a port or rule selects its tenant.
		if references := parsed.listReferences(nil); len(references) > 0 && footprint.hasResource(s.FindResource(references[0].kind, references[0].id)) {
			return true
		}
	}
	return false
}
