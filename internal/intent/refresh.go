package intent

import (
	"slices"
)

// refreshAfterTenantChange is the phaseAfterTargets hook of a target with a tenant.
func (t *transaction) refreshAfterTenantChange(current *operation) *Error {
	if current.Old == nil || current.New == nil || current.Old.GetMetadata().Tenant == current.New.GetMetadata().Tenant {
		return nil
	}
	for _, referrer := range kinds.referrers {
		if err := t.refreshReferrers(current.New, referrer.kind, "tenant", t.GetTenantName(current.New.GetMetadata().Tenant)); err != nil {
			return err
		}
	}
	return nil
}

// refreshReferrers validates and rewrites the resources of kind that refer to target and that
// the request does not name. An error is reported for changedField and value of target.
func (t *transaction) refreshReferrers(target Resource, kind Kind, changedField, value string) *Error {
	for _, id := range slices.Collect(t.ScanReferrers(target.GetKind(), target.GetMetadata().Number, kind)) {
		if err := t.chargeWork(1); err != nil {
			return err
		}
		// Named resources are not in the indexes yet, so a match is one that was already refreshed.
		if _, refreshed := t.lastIndexes[resourceName{kind, id}]; refreshed {
			continue
		}
		if err := t.refreshResource(kind, id); err != nil {
			return attributeToTarget(err, changedField, value, resourceName{kind, id})
		}
	}
	return nil
}

// attributeToTarget reports err, an error of referrer, for changedField and value of the resource that it refers to.
func attributeToTarget(err *Error, changedField, value string, referrer resourceName) *Error {
	if err.Field == BudgetWork {
		return err
	}
	return newError(err.Code, changedField, value, "conflicts with %s %q: %v", referrer.kind, referrer.id, err)
}

// refreshResource keeps the resource's version, because its API form does not change.
func (t *transaction) refreshResource(kind Kind, id string) *Error {
	t.lastIndexes[resourceName{kind, id}] = ^len(t.changes)
	refresh := &operation{resourceName: resourceName{kind, id}, Change: Change{Old: t.FindResource(kind, id), New: t.FindResource(kind, id)}}
	if refresh.Old == nil {
		return newConflict("id", id, "is in an index but does not exist")
	}
	if err := t.chargeWork(2 * countWork(refresh.Old)); err != nil {
		return err
	}
	refresh.source, refresh.retained.slot, refresh.isRefresh = refresh.Old.export(t.Snapshot), true, true
	refresh.listReferences(nil)
	t.resolver.addOperation(refresh, true)
	t.resolver.flush()
	t.removeFromIndexes(refresh)
	return t.storeChange(refresh)
}

// findNewForm returns the form in t.changes of a resource that the request names or has refreshed, which is nil after a delete.
func (t *transaction) findNewForm(name resourceName) (form Resource, isChanged bool) {
	switch index, isChanged := t.lastIndexes[name]; {
	case !isChanged:
		return nil, false
	case index < 0:
		return t.changes[^index].New, true
	default:
		return t.operations[index].New, true
	}
}
