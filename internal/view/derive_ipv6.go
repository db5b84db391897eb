package view

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file derives the entries of IPv6. Each function needs a resource whose IPv6 is not nil.

func (c *derivation) addIPv6Network(network *intent.Network) {
	services, link := entry.NewPartitionID(entry.PartitionServices, network.Number), entry.NewPartitionID(entry.PartitionNetwork, network.Number)
	if network.Provider != nil {
		link = services
	}
	c.addEntry(link, entry.IPv6Link{MTU: network.GetIPv6LinkMTU(), IsProvider: network.Provider != nil}.Encode())
	for _, cidr := range network.IPv6.CIDRs.Items {
		subnet := network.IPv6.FindSubnet(cidr)
		options := entry.DHCPServer{LeaseSeconds: cmp.Or(subnet.LeaseSeconds, defaultLeaseSeconds), MTU: network.GetAdvertisedMTU(subnet)}
		c.addEntry(services, entry.IPv6Subnet{CIDR: cidr, Mode: subnet.Mode, DHCPServer: options, Gateway: subnet.Gateway, IsProvider: network.Provider != nil}.Encode())
		for index, server := range subnet.DNSServers {
			c.addEntry(services, entry.IPv6DNSServer{CIDR: cidr, Index: uint8(index), IP: server}.Encode())
		}
	}
}

func (c *derivation) addIPv6Router(partition entry.PartitionID, router *intent.Router) {
	for _, attachment := range router.Interfaces {
		if !attachment.IsIPv6() {
			continue
		}
		for _, ip := range [...]entry.IPv6{attachment.MAC.ComputeLinkLocal(), attachment.IPv6} {
			c.addEntry(entry.NewPartitionID(entry.PartitionNetwork, attachment.Network), entry.IPv6Neighbor{IP: ip, MAC: attachment.MAC, IsFixed: true}.Encode())
		}
		c.addEntry(partition, entry.IPv6Interface{Network: attachment.Network, MAC: attachment.MAC}.Encode())
	}
	for _, route := range slices.Concat(router.IPv6.ConnectedRoutes, router.IPv6.StaticRoutes.Items) {
		c.addEntry(partition, route.Encode())
	}
}

// addIPv6Gateway needs a router whose gateway has an IPv6 address instead.
func (c *derivation) addIPv6Gateway(partition entry.PartitionID, router *intent.Router) {
	gateway := router.Gateway
	c.addEntry(partition, entry.IPv6Gateway{Network: gateway.Network, IP: gateway.IP}.Encode())
	for _, candidate := range gateway.ListActiveCandidates() {
		local := entry.LocalGateway{Slot: candidate.Slot, Router: router.Number, Network: gateway.Network, IP: gateway.IP, IsSoleCandidate: len(gateway.Candidates) == 1, IsTrusted: gateway.IsTrusted}
		c.addEntry(entry.NewPartitionID(entry.PartitionLocalPorts, candidate.Hypervisor), entry.IPv6LocalGateway{LocalGateway: local, IPv6: gateway.GetIPv6(), TunnelIP: candidate.TunnelIP}.Encode())
	}
}

// addIPv6Port adds the entries of port that are not local.
func (c *derivation) addIPv6Port(network entry.PartitionID, port *intent.Port) {
	partition, neighbor := network, entry.IPv6Neighbor{MAC: port.MAC, Owner: c.computeOwner(port), Tenant: port.Tenant, IsFixed: port.Hypervisor != 0}
	if port.HasPublicAddresses() {
		partition, neighbor.Owner, neighbor.IsFixed = entry.NewPartitionID(entry.PartitionPublicAddresses, port.Network), 0, true
	}
	for _, neighbor.IP = range port.ListIPv6Neighbors() {
		c.addEntry(partition, neighbor.Encode())
	}
	isScoped := port.IsInProvider && c.featureVersion >= intent.FeatureVersion6
	for index, prefix := range port.ListIPv6VirtualPrefixes() {
		c.addEntry(network, entry.IPv6VirtualPrefix{Prefix: prefix, Tenant: cmp.Or(port.NetworkTenant, port.Tenant), HasMeter: c.featureVersion >= intent.FeatureVersion6}.Encode())
		c.addEntry(network, entry.IPv6Candidate{MAC: port.MAC, Index: uint8(index), Prefix: prefix, IsInProvider: isScoped}.Encode())
	}
	memberIPs := port.ListIPv6MemberIPs()
	for _, group := range port.Groups {
		for _, ip := range memberIPs {
			member := entry.IPv6Member{IP: ip, Tenant: port.GetMemberTenant(group), GroupIndex: group.Index, IsInProvider: port.IsInProvider, IsScoped: isScoped}
			c.addToRemoteGroup(group.Number, member.Encode())
			if member.Network = port.Network; isScoped {
				c.addToRemoteGroup(group.Number, member.Encode())
			}
		}
	}
}

func (c *derivation) addLocalIPv6Port(local entry.PartitionID, port *intent.Port, slot uint16) {
	enabled := entry.IPv6Port{Slot: slot, MAC: port.MAC, IsUnfiltered: port.IsSecurityDisabled, IsForeign: port.IsRestricted()}
	if local.Number() == port.Target.Hypervisor {
		enabled.ArrivalNetwork = port.Network
	}
	c.addEntry(local, enabled.Encode())
	if port.HasLinkLocalAlias {
		c.addEntry(local, entry.LinkLocalAlias{Slot: slot, Alias: port.GetLinkLocal(), InterfaceMAC: port.GetInterfaceMAC()}.Encode())
	}
	pairs := port.IPv6.Pairs.Items
	source := entry.IPv6Source{Slot: slot, SelectsMAC: port.IsRestricted() || slices.ContainsFunc(pairs, func(pair intent.IPv6Pair) bool { return cmp.Or(pair.MAC, port.MAC) != port.MAC })}
	addSource := func(prefix entry.IPv6Prefix, mac entry.MAC) {
		source.Prefix, source.MAC = prefix, mac
		c.addEntry(local, source.Encode())
		source.Index++
	}
	for _, ip := range port.ListIPv6Neighbors() {
		addSource(ip.AsPrefix(), port.GetInterfaceMAC())
		if port.HasPublicAddresses() {
			c.addEntry(local, entry.IPv6LocalNeighbor{
				Slot: slot, Network: port.Network, IP: ip, MAC: port.MAC, Owner: c.computeOwner(port), NamesOwner: c.featureVersion >= intent.FeatureVersion6,
			}.Encode())
		}
	}
	source.IsPair = true
	for _, pair := range pairs {
		addSource(pair.Prefix, cmp.Or(pair.MAC, port.MAC))
	}
	if port.IsSecurityDisabled {
		addSource(entry.IPv6Prefix{}, 0)
	}
}
