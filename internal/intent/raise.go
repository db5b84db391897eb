package intent

// setFeatureVersion completes the changes of a transaction, which never changes the feature version.
func (s *Snapshot) setFeatureVersion(changes []Change) []Change {
	featureVersion := s.GetFeatureVersion()
	for i := range changes {
		changes[i].OldFeatureVersion, changes[i].NewFeatureVersion = featureVersion, featureVersion
	}
	return changes
}

// listRaiseChanges returns the changes of a step from previousVersion to the active
// feature version: one for each resource of a kind whose entries depend on that version.
func (s *Snapshot) listRaiseChanges(previousVersion uint32) (changes []Change) {
	if previousVersion == s.GetFeatureVersion() {
		return nil
	}
	for _, kind := range ListKinds() {
		if !kind.getDescriptor().hasVersionedEntries {
			continue
		}
		for resource := range s.ScanResources(kind) {
			changes = append(changes, Change{Old: resource, New: resource, OldFeatureVersion: previousVersion, NewFeatureVersion: s.GetFeatureVersion()})
		}
	}
	return changes
}
