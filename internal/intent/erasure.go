package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// CheckErasure fails if put, the operation at operationIndex, would erase a field that is later than the schema version of its client.
func (s *Snapshot) CheckErasure(operationIndex int, put *holdfastv1.Resource, schemaVersion uint32) *Error {
	source := operation{index: operationIndex, source: put}
	source.kind, source.id = IdentifyPut(put)
	source.Old = s.FindResource(source.kind, source.id)
	return s.checkErasure(&source, schemaVersion).attributeTo(&source)
}

// checkErasure accepts every operation if schemaVersion is 0.
func (s *Snapshot) checkErasure(current *operation, schemaVersion uint32) *Error {
	if schemaVersion == 0 || current.source == nil || current.Old == nil {
		return nil
	}
	stored := s.Export(current.Old)
	if port := stored.GetPort(); port != nil && port.MigrationTarget == current.source.GetPort().GetHypervisor() {
		port.MigrationTarget = "" // The put completes the migration.
	}
	if storedVersion, name := stored.FindLatestField(); storedVersion > schemaVersion {
		return newConflict("field", name, "would be erased by a client that may not know it: upgrade the client, or send %s", holdfastv1.SchemaVersionHeader)
	}
	return nil
}
