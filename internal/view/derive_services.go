package view

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file derives the entries of feature versions 3 to 5.

const defaultLeaseSeconds = 12 * 60 * 60

func (c *derivation) hasServices() bool { return c.featureVersion >= intent.FeatureVersion3 }

func (c *derivation) hasVersion4Flows() bool { return c.featureVersion >= intent.FeatureVersion4 }

// getForeignTenant returns the ForeignTenant of the entry.Neighbor of each IP of port.
func (c *derivation) getForeignTenant(port *intent.Port) uint32 {
	if c.hasVersion4Flows() && port.IsForeign() {
		return port.Tenant
	}
	return 0
}

func getNeighborRole(port *intent.Port) entry.NeighborRole {
	if port.IsInProvider && port.Hypervisor != 0 {
		return entry.RoleBound
	}
	return entry.RoleDefault
}

func (c *derivation) addNetwork(network *intent.Network) {
	attachment := entry.NewPartitionID(entry.PartitionAttachment, network.Number)
	c.addDependency(attachment, entry.NewPartitionID(entry.PartitionNetwork, network.Number))
	if network.HasServices() {
		c.addDependency(attachment, entry.NewPartitionID(entry.PartitionServices, network.Number))
		c.addServiceEntries(network)
	}
	if network.IPv6 != nil {
		c.addIPv6Network(network)
	}
	if mtu := network.GetLinkMTU(); mtu != 0 && c.featureVersion >= intent.FeatureVersion5 {
		kind, isProvider := entry.PartitionNetwork, network.Provider != nil
		if isProvider {
			kind = entry.PartitionServices
		}
		c.addEntry(entry.NewPartitionID(kind, network.Number), entry.NetworkMTU{MTU: mtu, IsProvider: isProvider}.Encode())
	}
}

func (c *derivation) addServiceEntries(network *intent.Network) {
	partition := entry.NewPartitionID(entry.PartitionServices, network.Number)
	isProvider := network.Provider != nil
	if isProvider {
		c.addEntry(partition, entry.Provider{
			PhysicalNetwork: entry.HashPhysicalNetwork(network.Provider.PhysicalNetwork), VLAN: network.Provider.VLAN, HasVersion4Flows: c.hasVersion4Flows(),
		}.Encode())
	}
	for _, cidr := range network.CIDRs {
		c.addEntry(partition, entry.GuestRoute{Destination: cidr, IsProvider: isProvider, IsLink: isProvider && c.omitsPublicAddresses()}.Encode())
	}
	if len(network.Subnets) > 0 {
		c.addSubnetEntries(partition, network)
	} else if dhcp := network.DHCP; dhcp != nil {
		c.addEntry(partition, newDHCPServer(network, dhcp).Encode())
		if c.featureVersion >= intent.FeatureVersion5 {
			c.addEntry(partition, entry.DHCPServerIP{IP: cmp.Or(dhcp.Gateway, entry.FallbackServerIP)}.Encode())
		}
		for index, server := range dhcp.DNSServers {
			c.addEntry(partition, entry.DNSServer{Index: uint8(index), IP: server}.Encode())
		}
		for _, route := range dhcp.ListRoutes() {
			route.IsProvider = isProvider && route.NextHop != entry.OnLinkNextHop
			c.addEntry(partition, route.Encode())
		}
	}
}

func newDHCPServer(network *intent.Network, dhcp *intent.DHCP) entry.DHCPServer {
	return entry.DHCPServer{LeaseSeconds: cmp.Or(dhcp.LeaseSeconds, defaultLeaseSeconds), MTU: network.GetOfferedMTU(dhcp)}
}

func (c *derivation) addSubnetEntries(partition entry.PartitionID, network *intent.Network) {
	serverIPs := map[entry.IP]bool{}
	for subnet, dhcp := range network.ScanSubnetDHCP() {
		if ip := cmp.Or(dhcp.Gateway, entry.FallbackServerIP); !serverIPs[ip] {
			serverIPs[ip] = true
			c.addEntry(partition, entry.DHCPServerIP{IP: ip}.Encode())
		}
		c.addEntry(partition, entry.SubnetDHCPServer{Subnet: subnet, DHCPServer: newDHCPServer(network, dhcp)}.Encode())
		for index, server := range dhcp.DNSServers {
			c.addEntry(partition, entry.SubnetDNSServer{Subnet: subnet, DNSServer: entry.DNSServer{Index: uint8(index), IP: server}}.Encode())
		}
		for index, route := range dhcp.ListRoutes() {
			route.IsProvider = network.Provider != nil && route.NextHop != entry.OnLinkNextHop
			c.addEntry(partition, entry.SubnetRoute{Subnet: subnet, Index: uint8(index), GuestRoute: route}.Encode())
		}
	}
	if len(serverIPs) > 0 {
		c.addEntry(partition, entry.DHCPServer{}.Encode())
	}
}

// addExtendedEntries adds the network's entries for the port's virtual prefixes and its migration.
func (c *derivation) addExtendedEntries(port *intent.Port) {
	network := entry.NewPartitionID(entry.PartitionNetwork, port.Network)
	for index, prefix := range port.ListVirtualPrefixes() {
		virtual := entry.VirtualPrefix{Prefix: prefix, IsInProvider: port.IsInProvider && c.omitsPublicAddresses()}
		if c.featureVersion >= intent.FeatureVersion6 {
			virtual.Tenant = cmp.Or(port.NetworkTenant, port.Tenant)
		}
		c.addEntry(network, virtual.Encode())
		c.addEntry(network, entry.AddressCandidate{MAC: port.MAC, Index: uint8(index), Prefix: prefix, IsInProvider: port.IsInProvider}.Encode())
	}
	if port.Target.Hypervisor == 0 {
		return
	}
	for binding := range port.ScanBindings {
		location := entry.MACLocation{MAC: port.MAC, TunnelIP: binding.TunnelIP, Tag: port.NetworkTag}
		c.addEntry(network, entry.MigrationCopy{MACLocation: location, IsTarget: binding == &port.Target, IsProvider: port.MigratesInProvider}.Encode())
	}
}

func (c *derivation) addLocalServiceEntries(local entry.PartitionID, port *intent.Port, slot uint16) {
	if port.Target.Hypervisor != 0 {
		c.addEntry(local, entry.PortMigration{
			Slot: slot, Network: port.Network, MAC: port.MAC, IsArriving: local.Number() == port.Target.Hypervisor, IsProvider: port.MigratesInProvider,
		}.Encode())
	}
	if port.IsSecurityDisabled || len(port.Pairs) > 0 {
		security := entry.PortSecurity{Slot: slot, IsDisabled: port.IsSecurityDisabled}
		if c.hasVersion4Flows() {
			security.MAC = port.MAC
		}
		c.addEntry(local, security.Encode())
	}
	if port.GetInterfaceMAC() != port.MAC {
		c.addEntry(local, entry.PortAlias{Slot: slot, Alias: port.MAC, InterfaceMAC: port.InterfaceMAC}.Encode())
	}
	if port.IsSecurityDisabled {
		c.addEntry(local, entry.PortAddressPair{Slot: slot}.Encode())
	}
	for index, pair := range port.Pairs {
		c.addEntry(local, entry.PortAddressPair{Slot: slot, Index: uint8(index), Prefix: pair.Prefix, MAC: cmp.Or(pair.MAC, port.MAC)}.Encode())
	}
	for _, translation := range port.Translations {
		c.addEntry(local, entry.FloatingIP{
			Network: translation.Network, IP: translation.IP, PortNetwork: port.Network, PortIP: translation.PortIP, HasVersion4Flows: c.hasVersion4Flows(),
			IsVirtual: port.IsVirtual(translation),
		}.Encode())
	}
}
