package intent

import holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"

// tableSet is a bit set of tableID.
type tableSet uint64

var _ = tableSet(1 << (tableLimit - 1)) // Every table has a bit.

// Footprint covers all that a successful transaction without hypervisor
// operations reads or writes, except the settings and tableSlots:
//
//   - the resources that it names, whether they exist or not;
//   - its tenants, to which every target, index scope and usage that it uses belongs;
//   - the hypervisors, the number tables from which it allocates, and tableProviders if it writes that.
//
// It is immutable.
type Footprint struct {
	// Only the keys of the maps matter.
	names   map[resourceName]int
	tenants map[uint32]int
	tables  tableSet
}

// hasResource reports whether a change from or to form, which may be nil, conflicts with f.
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
