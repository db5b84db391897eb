package entry

// This file has the entries of resources that several tenants share. They exist from feature version 5.

// MaxSharedGroups limits the shared groups of a cluster. Their indexes follow MaxGroupIndex, and so differ from those of every tenant.
const MaxSharedGroups = 1<<16 - 1 - MaxGroupIndex

// IsSharedIndex reports whether a group with index can have the ports of several tenants.
func IsSharedIndex(index uint16) bool { return index > MaxGroupIndex }

// getKeyTenant returns what the key of a member needs of its tenant: a shared group can have one address in several.
func getKeyTenant(tenant uint32, groupIndex uint16) uint64 {
	if IsSharedIndex(groupIndex) {
		return uint64(tenant)
	}
	return 0
}

// HostTenant, in PartitionLocalPorts, names the tenant of the network of a port that belongs to another.
type HostTenant struct {
	Slot   uint16
	Tenant uint32
}

// Encode returns the entry.
func (h HostTenant) Encode() Entry {
	return newPortSettingEntry(KindHostTenant, h.Slot, 0, uint64(h.Tenant))
}

// HostTenant decodes an entry of KindHostTenant.
func (e Entry) HostTenant() HostTenant { return HostTenant{e.getSettingSlot(), uint32(e.Value)} }

// DomainTenant, in PartitionRouter, names the tenant of each network of a router that has another tenant's network.
type DomainTenant struct {
	Network, Tenant uint32
}

// Encode returns the entry.
func (d DomainTenant) Encode() Entry {
	return newEscapedEntry(KindDomainTenant, uint64(d.Network), uint64(d.Tenant))
}

// DomainTenant decodes an entry of KindDomainTenant.
func (e Entry) DomainTenant() DomainTenant { return DomainTenant{uint32(e.Key), uint32(e.Value)} }
