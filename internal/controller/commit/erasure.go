package commit

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// A put replaces a resource whole, so it erases the fields that its client does not know.
// The state machine rejects it, and from release 4 does so at every feature version. See journal/erased-fields.md.

// ErasureCheck selects the puts of one request that must not erase a later field. The zero value selects none.
type ErasureCheck struct {
	schemaVersion uint32
	// indexes are those of the operations.
	indexes []int
}

// NewErasureCheck takes the schema version that the client has stated. A later field in request raises it.
func (p *Pipeline) NewErasureCheck(request *holdfastv1.ApplyRequest, schemaVersion uint32) ErasureCheck {
	featureVersion := p.config.Machine.GetSettings().FeatureVersion
	check := ErasureCheck{schemaVersion: schemaVersion}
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
	if len(check.indexes) == 0 {
		return nil
	}
	field, err := (&intent.Command{SchemaVersion: check.schemaVersion}).MarshalVT()
	t.command = append(t.command, field...)
	return err
}
