package intent

import (
	"cmp"
	"slices"
	"strings"
)

// Limits and defaults of Settings.
const (
	DefaultWeight               = 100
	MaxWeight                   = 10000
	MaxControllerSettings       = 1000
	MaxRevokedIdentities        = 50000
	MaxHypervisorsInMaintenance = 50000
)

// GetSettings returns the cluster settings. The caller must not modify them.
func (s *Snapshot) GetSettings() *Settings { return s.settings }

// GetController returns the settings of the controller called name, or the defaults.
func (s *Settings) GetController(name string) *ControllerSettings {
	if index, found := s.findController(name); found {
		return s.Controllers[index]
	}
	return &ControllerSettings{Name: name, Weight: DefaultWeight}
}

func (s *Settings) findController(name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.GetControllers(), name, func(controller *ControllerSettings, name string) int {
		return strings.Compare(controller.Name, name)
	})
}

// IsRevoked reports whether identity is revoked.
func (s *Settings) IsRevoked(identity string) bool {
	_, found := slices.BinarySearch(s.GetRevokedIdentities(), identity)
	return found
}

// IsInMaintenance reports whether hypervisor is in maintenance.
func (s *Settings) IsInMaintenance(hypervisor string) bool {
	_, found := slices.BinarySearch(s.GetMaintenanceHypervisors(), hypervisor)
	return found
}

// endObsoleteMaintenance ends the maintenance of the hypervisors that changes delete or create, and reports
// whether there was any. A creation finds one that began after the deletion, or before FeatureVersion4.
func (s *State) endObsoleteMaintenance(changes []Change) bool {
	settings := s.current.settings
	if len(settings.MaintenanceHypervisors) == 0 || settings.FeatureVersion < FeatureVersion4 {
		return false
	}
	var ended []string
	for _, change := range changes {
		hypervisor, isHypervisor := cmp.Or(change.Old, change.New).(*Hypervisor)
		if isHypervisor && (change.Old == nil || change.New == nil) && settings.IsInMaintenance(hypervisor.ID) {
			ended = append(ended, hypervisor.ID)
		}
	}
	if len(ended) > 0 {
		s.current.settings = settings.CloneVT()
		s.current.settings.MaintenanceHypervisors = updateSortedSet(s.current.settings.MaintenanceHypervisors, nil, ended)
	}
	return len(ended) > 0
}

func (s *State) applySettingsChange(change *SettingsChange) (outcome Outcome) {
	var p parser
	p.checkSettingsChange(change, s.current.GetFeatureVersion())
	if p.err != nil {
		return Outcome{Result: &Result{Error: p.err}}
	}
	outcome.Result = s.executeOnce(newRequestIdentity(change.GetRequestId(), change.GetIssuedAt(), p.canonical.buffer), func() *Error {
		settings := s.current.settings.CloneVT()
		if err := settings.applyChange(change); err != nil {
			return err
		}
		previousVersion := s.current.GetFeatureVersion()
		// A preserved quota lets one tenant delay the others' changes beyond 5 s, so only a raise to a released version keeps it.
		if settings.FeatureVersion > previousVersion && settings.FeatureVersion < FeatureVersion4 {
			s.current.preserveQuotas(settings)
		}
		s.current.settings, outcome.SettingsChanged = settings, true
		outcome.Changes = s.current.listRaiseChanges(previousVersion)
		return nil
	})
	return outcome
}

func (p *parser) checkSettingsChange(change *SettingsChange, featureVersion uint32) {
	p.checkRequestIdentity(change.GetRequestId(), change.GetIssuedAt())
	p.canonical.writeCount(0) // The canonical form of a transaction starts with a positive count.
	p.canonical.writeNumber(change.GetFeatureVersion())
	for i := range p.checkCount("controllers", len(change.GetControllers()), MaxControllerSettings) {
		controller := change.Controllers[i]
		p.checkName(newElementField("controllers", i, "name"), controller.GetName())
		if controller.GetWeight() > MaxWeight {
			p.rejectValue(newElementField("controllers", i, "weight"), controller.GetWeight(), "must be at most %d", MaxWeight)
		}
		p.canonical.writeBool(controller != nil && controller.Weight != nil)
		p.canonical.writeNumber(controller.GetWeight())
		p.canonical.writeBool(controller != nil && controller.Drained != nil)
		p.canonical.writeBool(controller.GetDrained())
		if controller != nil && controller.Zone != nil {
			p.checkZone(newElementField("controllers", i, "zone"), *controller.Zone, featureVersion)
		}
	}
	checkIdentities := p.checkIdentities
	if featureVersion >= FeatureVersion4 {
		checkIdentities = p.checkCertificateIdentities
	}
	checkIdentities("revoke_identities", change.GetRevokeIdentities())
	checkIdentities("reinstate_identities", change.GetReinstateIdentities())
	// The canonical form of a change without these lists is that of the earlier releases.
	if len(change.GetStartMaintenance())+len(change.GetEndMaintenance()) > 0 {
		p.checkIdentities("start_maintenance", change.StartMaintenance)
		p.checkIdentities("end_maintenance", change.EndMaintenance)
	}
	if change.GetQuota() != nil {
		p.checkQuotaChange(change.Quota)
	}
}

// ValidateZone returns an error unless zone is empty or a valid name.
func ValidateZone(zone string) error {
	var p parser
	if p.checkZone(field{name: "zone"}, zone, FeatureVersion5); p.err != nil {
		return p.err
	}
	return nil
}

// checkZone runs only for a change that sets the zone, so the others keep the hash of earlier releases.
func (p *parser) checkZone(path field, zone string, featureVersion uint32) {
	p.canonical.writeCount(MaxNameLength + 1)
	p.checkOptionalName(path, zone)
	if featureVersion < FeatureVersion5 {
		p.rejectValue(path, zone, "needs feature version %d", FeatureVersion5)
	}
}

func (p *parser) checkIdentities(list string, identities []string) {
	for i := range p.checkCount(list, len(identities), MaxRevokedIdentities) {
		p.checkName(newElementField(list, i, ""), identities[i])
	}
}

// checkCertificateIdentities is checkIdentities for any name that a certificate can have. The proposer has parsed them.
func (p *parser) checkCertificateIdentities(list string, identities []string) {
	for i := range p.checkCount(list, len(identities), MaxRevokedIdentities) {
		p.canonical.writeString(identities[i])
		if identities[i] == "" {
			p.rejectValue(newElementField(list, i, ""), "", "is required")
		}
	}
}

func (s *Settings) applyChange(change *SettingsChange) *Error {
	if version := change.GetFeatureVersion(); version != 0 {
		if version < s.FeatureVersion {
			return newConflict("feature_version", version, "is below the active feature version %d", s.FeatureVersion)
		}
		s.FeatureVersion = version
	}
	if change.GetBeginIncarnation() {
		s.beginIncarnation()
	}
	if change.GetQuota() != nil {
		s.applyQuotaChange(change.Quota)
	}
	for _, controller := range change.GetControllers() {
		s.applyControllerChange(controller)
	}
	s.RevokedIdentities = updateSortedSet(s.RevokedIdentities, change.GetRevokeIdentities(), change.GetReinstateIdentities())
	s.MaintenanceHypervisors = updateSortedSet(s.MaintenanceHypervisors, change.GetStartMaintenance(), change.GetEndMaintenance())

	var p parser
	p.checkCount("controllers", len(s.Controllers), MaxControllerSettings)
	p.checkCount("revoked_identities", len(s.RevokedIdentities), MaxRevokedIdentities)
	p.checkCount("maintenance_hypervisors", len(s.MaintenanceHypervisors), MaxHypervisorsInMaintenance)
	p.checkCount("quotas", len(s.Quotas), MaxQuotaSettings)
	return p.err
}

// updateSortedSet modifies names. A name in both added and removed is added.
func updateSortedSet(names, added, removed []string) []string {
	removed = slices.Sorted(slices.Values(removed))
	names = append(slices.DeleteFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(removed, name)
		return found
	}), added...)
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Settings) applyControllerChange(change *ControllerChange) {
	controller := s.GetController(change.Name)
	if change.Weight != nil {
		controller.Weight = *change.Weight
	}
	if change.Drained != nil {
		controller.Drained = *change.Drained
	}
	if change.Zone != nil {
		controller.Zone = *change.Zone
	}
	index, found := s.findController(change.Name)
	if found {
		s.Controllers = slices.Delete(s.Controllers, index, index+1)
	}
	if controller.Weight != DefaultWeight || controller.Drained || controller.Zone != "" {
		s.Controllers = slices.Insert(s.Controllers, index, controller)
	}
}
