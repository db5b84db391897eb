package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file derives the entries of a provider network's public addresses: its floating IPs and the IPs of other tenants' ports.
// Their number grows with the whole cloud, so from feature version 5 a view has only its own. See journal/public-addresses.md.

func (c *derivation) omitsPublicAddresses() bool { return c.featureVersion >= intent.FeatureVersion5 }

// hasPublicAddresses reports whether port has no neighbor and no location in its network's partition.
func (c *derivation) hasPublicAddresses(port *intent.Port) bool {
	return c.omitsPublicAddresses() && port.HasPublicAddresses()
}

// addFloatingOwner adds what other hypervisors of a provider network's ports know of a floating IP of port.
func (c *derivation) addFloatingOwner(translation intent.Translation, port *intent.Port) {
	if c.hasVersion4Flows() {
		c.addEntry(entry.NewPartitionID(intent.GetFloatingOwnerKind(c.featureVersion), translation.Network),
			entry.Neighbor{IP: translation.IP, Owner: c.computeOwner(port), Role: entry.RoleFloating}.Encode())
	}
}

// addPublicAddresses replaces the neighbors of a port for which hasPublicAddresses holds.
func (c *derivation) addPublicAddresses(port *intent.Port, owner entry.Owner) {
	for _, ip := range port.IPs {
		c.addEntry(entry.NewPartitionID(entry.PartitionPublicAddresses, port.Network), entry.Neighbor{IP: ip, MAC: port.MAC, Owner: owner, Role: entry.RoleFloating}.Encode())
		for binding := range port.ScanBindings {
			c.addEntry(entry.NewPartitionID(entry.PartitionLocalPorts, binding.Hypervisor), entry.LocalAddress{Network: port.Network, IP: ip, MAC: port.MAC, Owner: owner}.Encode())
		}
	}
}

// addMember adds member, an address of port, to group.
func (c *derivation) addMember(group uint32, member entry.Member, port *intent.Port) {
	member.IsScoped = member.IsInProvider && c.omitsPublicAddresses()
	c.addToRemoteGroup(group, member.Encode())
	if member.IsScoped {
		member.Network = port.Network
		c.addToRemoteGroup(group, member.Encode())
	}
}
