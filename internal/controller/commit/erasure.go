package commit

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// A put replaces a resource whole, so it erases the fields that its client does not know.
// From feature version 4 the state machine rejects it. Before that, a controller checks it
// in advance, and commits a rejection instead. See journal/erased-fields.md.

// ErasureCheck selects the puts of one request that must not erase a later field. The zero value selects none.
type ErasureCheck struct {
	schemaVersion uint32
	// indexes are those of the operations.
	indexes []int
	// isReplicated says that the state machine can make the check.
	isReplicated bool
}

// NewErasureCheck takes the schema version that the client has stated. A later field in request raises it.
func (p *Pipeline) NewErasureCheck(request *holdfastv1.ApplyRequest, schemaVersion uint32) ErasureCheck {
	featureVersion := p.config.Machine.GetSettings().FeatureVersion
	check := ErasureCheck{schemaVersion: schemaVersion, isReplicated: featureVersion >= intent.FeatureVersion4}
	for index, operation := range request.Operations {
		if check.schemaVersion >= holdfastv1.SchemaVersion {
			break
		}
		if put := operation.GetPut(); put != nil {
			writtenVersion, _ := put.FindLatestField()
			check.schemaVersion = max(check.schemaVersion, writtenVersion)
			if put.Version != 0 || featureVersion > schemaVersion { // Otherwise no resource has a later field yet.
				check.indexes = append(check.indexes, index)
			}
		}
	}
	if check.schemaVersion >= holdfastv1.SchemaVersion {
		return ErasureCheck{}
	}
	return check
}

// FindRejection returns nil unless a selected put of request would erase a field in snapshot.
func (c ErasureCheck) FindRejection(request *holdfastv1.ApplyRequest, snapshot *intent.Snapshot) *intent.Error {
	for _, index := range c.indexes {
		if rejection := snapshot.CheckErasure(index, request.Operations[index].GetPut(), c.schemaVersion); rejection != nil {
			return rejection
		}
	}
	return nil
}

// SetErasureCheck must precede the submission of the transaction.
func (t *Transaction) SetErasureCheck(check ErasureCheck) error {
	if !check.isReplicated || len(check.indexes) == 0 {
		t.erasureCheck = check
		return nil
	}
	field, err := (&intent.Command{SchemaVersion: check.schemaVersion}).MarshalVT()
	t.command = append(t.command, field...)
	return err
}

// startAfterErasureCheck starts transaction, or its rejection if it would erase a field in the current state.
func (p *Pipeline) startAfterErasureCheck(transaction *Transaction) {
	var rejection *intent.Error
	_, err := p.tryCurrent(transaction, func(request *holdfastv1.ApplyRequest) (bool, error) {
		rejection = p.findErasure(request, transaction.erasureCheck)
		return false, nil
	})
	if rejection != nil {
		transaction.needsPreflight, err = false, transaction.replaceWithRejection(rejection)
	}
	if err != nil {
		transaction.finish(0, err)
		return
	}
	transaction.erasureCheck = ErasureCheck{}
	p.startTransactions(transaction)
}

// findErasure blocks Apply only for a few lookups, and never for a router, whose export can take milliseconds.
func (p *Pipeline) findErasure(request *holdfastv1.ApplyRequest, check ErasureCheck) (rejection *intent.Error) {
	const maxInlineLookupCount = 16
	isRouter := func(index int) bool { return request.Operations[index].GetPut().GetRouter() != nil }
	if len(check.indexes) <= maxInlineLookupCount && !slices.ContainsFunc(check.indexes, isRouter) {
		p.config.Machine.Inspect(func(snapshot *intent.Snapshot) { rejection = check.FindRejection(request, snapshot) })
		return rejection
	}
	snapshot, release := p.config.Machine.ShareSnapshot()
	defer release()
	return check.FindRejection(request, snapshot)
}
