package intent

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file counts the entries that FeatureVersion4 and FeatureVersion5 add for the ports and the floating IPs of provider networks.

// GetFloatingOwnerKind returns the kind of a provider network's partition that has its floating IPs at featureVersion.
func GetFloatingOwnerKind(featureVersion uint32) entry.PartitionKind {
	if featureVersion >= FeatureVersion5 {
		return entry.PartitionPublicAddresses
	}
	return entry.PartitionNetwork
}

// hasPublicAddresses reports whether the IPs of port are in entry.PartitionPublicAddresses.
func (m *viewMeter) hasPublicAddresses(port *Port) bool {
	return m.GetFeatureVersion() >= FeatureVersion5 && port.HasPublicAddresses()
}

// countMemberEntries returns the number of entries of each of the port's addresses in the partition of a remote group.
func (m *viewMeter) countMemberEntries(port *Port) int {
	if m.GetFeatureVersion() >= FeatureVersion5 && port.IsInProvider {
		return 2
	}
	return 1
}

// addPublicView records that a port in network, in its form on side, gives its hypervisors the network's public addresses.
func (m *viewMeter) addPublicView(port *Port, side side) {
	if m.GetFeatureVersion() >= FeatureVersion5 && port.NeedsPublicAddresses() {
		for binding := range port.ScanBindings {
			m.addHypervisor(&m.getPortScan(KindNetwork, port.Network).publicViews[side], binding.Hypervisor)
		}
	}
}

// measurePublicAddresses is measurePartition for entry.PartitionPublicAddresses.
func (m *viewMeter) measurePublicAddresses(network uint32) (views [2]hypervisorSet, size int) {
	scan := m.scanPorts(KindNetwork, network)
	size = scan.publicCount + m.countFloatingOwners(network)
	if m.GetFeatureVersion() >= FeatureVersion6 {
		const maxGatewayClaims = 2
		size += maxGatewayClaims * m.countKeys(tableNetworkGateways, network)
	}
	return scan.publicViews, size
}

// hasEqualFloatingOwners reports whether both forms of a port give its floating IPs the same entries. other may be nil.
func (p *Port) hasEqualFloatingOwners(other *Port) bool {
	return other != nil && p.Network == other.Network && p.Tenant == other.Tenant && slices.Equal(p.ListOwnTranslations(), other.ListOwnTranslations())
}

// addProviderEntries complements addPort.
func (m *viewMeter) addProviderEntries(port, other *Port, side side) {
	if m.GetFeatureVersion() >= FeatureVersion4 && !port.hasEqualFloatingOwners(other) {
		for _, translation := range port.ListOwnTranslations() {
			m.addEntries(GetFloatingOwnerKind(m.GetFeatureVersion()), translation.Network, side, 1)
		}
	}
	if m.GetFeatureVersion() >= FeatureVersion5 && port.NeedsPublicAddresses() {
		m.addEntries(entry.PartitionPublicAddresses, port.Network, side, 0)
	}
	if other == nil {
		return
	}
	if !m.hasPublicAddresses(port) && (port.IsInProvider != other.IsInProvider || port.IsInProvider && (port.Hypervisor == 0) != (other.Hypervisor == 0)) {
		m.addEntries(entry.PartitionNetwork, port.Network, side, len(port.IPs))
		if m.accounting != accountingOfRelease4 {
			m.addEntries(entry.PartitionNetwork, port.Network, side, len(port.Pairs))
		}
	}
	for _, group := range port.Groups {
		if count := m.countMemberEntries(port); port.IsInProvider != other.IsInProvider || count > 1 && port.Network != other.Network {
			m.addEntries(entry.PartitionSources, group.Number, side, count*port.countMembers())
			m.addEntries(entry.PartitionDestinations, group.Number, side, count*port.countMembers())
		}
	}
}

// countFloatingOwners bounds the entries of floating IPs in the partition of network, in the end state.
func (m *viewMeter) countFloatingOwners(network uint32) (count int) {
	if m.GetFeatureVersion() < FeatureVersion4 {
		return 0
	}
	return m.countKeys(tableNetworkFloatingIPs, network)
}

func (m *viewMeter) countKeys(table tableID, scope uint32) (count int) {
	for range m.tables[table].AscendPrefix(newScopeKey(scope)) {
		count++
	}
	const keysPerWork = 16
	m.charge(count / keysPerWork)
	return count
}

// countFloatingOwnerChanges bounds the changed entries of floating IPs and of gateways' addresses. No usage covers them, because they can belong to any tenant.
func (t *transaction) countFloatingOwnerChanges() (count int) {
	if t.GetFeatureVersion() < FeatureVersion4 {
		return 0
	}
	for _, change := range t.changes {
		count += t.countChangedGatewayClaims(change.Old, change.New) + t.countChangedGatewayClaims(change.New, change.Old)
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
