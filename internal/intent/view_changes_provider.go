package intent

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file counts the entries that FeatureVersion4 adds for the ports and the floating IPs of provider networks.

// hasEqualFloatingOwners reports whether both forms of a port give its floating IPs the same entries. other may be nil.
func (p *Port) hasEqualFloatingOwners(other *Port) bool {
	return other != nil && p.Network == other.Network && p.Tenant == other.Tenant && slices.Equal(p.Translations, other.Translations)
}

// addProviderEntries complements addPort.
func (m *viewMeter) addProviderEntries(port, other *Port, side side) {
	if m.GetFeatureVersion() >= FeatureVersion4 && !port.hasEqualFloatingOwners(other) {
		for _, translation := range port.Translations {
			m.addEntries(entry.PartitionNetwork, translation.Network, side, 1)
		}
	}
	if other == nil {
		return
	}
	if port.IsInProvider != other.IsInProvider || port.IsInProvider && (port.Hypervisor == 0) != (other.Hypervisor == 0) {
		m.addEntries(entry.PartitionNetwork, port.Network, side, len(port.IPs))
	}
	for _, group := range port.Groups {
		if port.IsInProvider != other.IsInProvider {
			m.addEntries(entry.PartitionSources, group.Number, side, port.countMembers())
			m.addEntries(entry.PartitionDestinations, group.Number, side, port.countMembers())
		}
	}
}

// countFloatingOwners bounds the entries of floating IPs in the partition of network, in the end state.
func (m *viewMeter) countFloatingOwners(network uint32) (count int) {
	if m.GetFeatureVersion() < FeatureVersion4 {
		return 0
	}
	for range m.tables[tableNetworkFloatingIPs].AscendPrefix(newScopeKey(network)) {
		count++
	}
	const keysPerWork = 16
	m.charge(count / keysPerWork)
	return count
}

// countFloatingOwnerChanges bounds the changed entries of floating IPs. No usage covers them, because their ports can belong to any tenant.
func (t *transaction) countFloatingOwnerChanges() (count int) {
	if t.GetFeatureVersion() < FeatureVersion4 {
		return 0
	}
	for _, change := range t.changes {
		old, _ := change.Old.(*Port)
		port, _ := change.New.(*Port)
		for _, forms := range [...][2]*Port{{old, port}, {port, old}} {
			if forms[0] != nil && len(forms[0].Translations) > 0 && !forms[0].hasEqualFloatingOwners(forms[1]) {
				count += len(forms[0].Translations)
			}
		}
	}
	return count
}
