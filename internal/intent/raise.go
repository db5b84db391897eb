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
// It also converts the stored forms that do.
func (s *Snapshot) listRaiseChanges(previousVersion uint32) (changes []Change) {
	if previousVersion == s.GetFeatureVersion() {
		return nil
	}
	converted := map[string]*Port{}
	if previousVersion < FeatureVersion4 && s.GetFeatureVersion() >= FeatureVersion4 {
		converted = s.convertProviderPorts()
	}
	if previousVersion < FeatureVersion5 && s.GetFeatureVersion() >= FeatureVersion5 {
		s.convertVirtualIPHolders(converted)
	}
	oldForms := map[resourceName]Resource{}
	for id, old := range converted {
		oldForms[resourceName{KindPort, id}] = old
	}
	if previousVersion < FeatureVersion6 && s.GetFeatureVersion() >= FeatureVersion6 {
		s.convertClaims(oldForms)
	}
	for _, kind := range ListKinds() {
		if !kind.getDescriptor().hasVersionedEntries {
			continue
		}
		for resource := range s.ScanResources(kind) {
			change := Change{Old: resource, New: resource, OldFeatureVersion: previousVersion, NewFeatureVersion: s.GetFeatureVersion()}
			if old, isConverted := oldForms[resourceName{kind, resource.GetMetadata().ID}]; isConverted {
				change.Old = old
			}
			changes = append(changes, change)
		}
	}
	return changes
}

// convertProviderPorts stores the ports of provider networks as FeatureVersion4 would have, and returns their old forms by ID.
// They keep their versions, because their API forms do not change.
func (s *Snapshot) convertProviderPorts() map[string]*Port {
	t, oldForms := &transaction{Snapshot: s}, map[string]*Port{}
	for _, networkID := range s.tables[tableProviders].Ascend(nil) {
		network := s.FindResource(KindNetwork, string(networkID)).(*Network)
		ports := listReferrers[*Port](s, KindPort, s.ScanReferrers(KindNetwork, network.Number, KindPort))
		for _, port := range ports {
			oldForms[port.ID] = new(*port)
			port.IsInProvider = true
		}
		t.assignAliases(network, ports)
		for _, port := range ports {
			t.storeResource(port)
		}
	}
	return oldForms
}
