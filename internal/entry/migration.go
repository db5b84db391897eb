package entry

// This file has the entries of a port with a migration target, which exist from feature version 3.

// MigrationCopy, in PartitionNetwork, sends a copy of each packet for a MAC to one of its port's two hypervisors.
type MigrationCopy struct {
	MACLocation
	IsTarget bool
	// IsProvider leaves the packets to the physical network. The entry then only names the hypervisor.
	IsProvider bool
}

// Encode returns the entry.
func (c MigrationCopy) Encode() Entry {
	return newExtendedEntry(KindMigrationCopy, encodeBool(c.IsProvider)<<49|encodeBool(c.IsTarget)<<48|uint64(c.MAC), c.MACLocation.Encode().Value)
}

// MigrationCopy decodes an entry of KindMigrationCopy.
func (e Entry) MigrationCopy() MigrationCopy {
	return MigrationCopy{e.MACLocation(), e.Key>>48&1 == 1, e.Key>>49&1 == 1}
}

// PortMigration says that a local port arrives, or else leaves.
type PortMigration struct {
	Slot                   uint16
	Network                uint32
	MAC                    MAC
	IsArriving, IsProvider bool
}

// Encode returns the entry.
func (m PortMigration) Encode() Entry {
	return newPortEntry(KindPortMigration, m.Slot, uint64(m.Network), encodeBool(m.IsProvider)<<49|encodeBool(m.IsArriving)<<48|uint64(m.MAC))
}

// PortMigration decodes an entry of KindPortMigration.
func (e Entry) PortMigration() PortMigration {
	return PortMigration{e.getSlot(), uint32(e.Key), MAC(e.Value & macMask), e.Value>>48&1 == 1, e.Value>>49 == 1}
}
