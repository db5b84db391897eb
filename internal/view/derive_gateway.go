package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// addGateway gives each candidate the routing domain and the provider network's services, but no rules.
func (c *derivation) addGateway(router *intent.Router) {
	gateway, partition := router.Gateway, entry.NewPartitionID(entry.PartitionRouter, router.Number)
	if !gateway.IsIPv6Only {
		c.addEntry(partition, entry.Gateway{
			Network: gateway.Network, IP: gateway.IP, OutboundMTU: gateway.OutboundMTU, InboundMTU: gateway.InboundMTU,
			ChecksReplies: c.featureVersion >= intent.FeatureVersion6 && !gateway.RoutesIPv4(),
		}.Encode())
	}
	if !gateway.GetIPv6().IsZero() {
		c.addIPv6Gateway(partition, router)
	}
	if c.featureVersion >= intent.FeatureVersion6 {
		c.addGatewayClaims(router)
	}
	for index, tunnelIP := range gateway.FormerTunnelIPs {
		c.addEntry(partition, entry.GatewayCandidate{Index: uint8(index), IsFormer: true, TunnelIP: tunnelIP}.Encode())
	}
	for index, candidate := range gateway.ListActiveCandidates() {
		c.addEntry(partition, entry.GatewayCandidate{Index: uint8(index), TunnelIP: candidate.TunnelIP}.Encode())
		local := entry.NewPartitionID(entry.PartitionLocalPorts, candidate.Hypervisor)
		c.addEntry(local, entry.LocalGateway{
			Slot: candidate.Slot, Router: router.Number, Network: gateway.Network, IP: gateway.IP,
			IsSNATDisabled: gateway.RoutesIPv4(), IsSoleCandidate: len(gateway.Candidates) == 1, IsTrusted: gateway.IsTrusted,
		}.Encode())
		c.addEntry(local, entry.GatewayZone{Slot: candidate.Slot, Tenant: router.Tenant, Generation: gateway.Generation}.Encode())
		c.addEntry(local, router.GetGatewayAddress().Encode())
		c.addDependency(local, partition)
		c.addDependency(local, entry.NewPartitionID(entry.PartitionServices, gateway.Network))
	}
}

// addGatewayClaims keeps the address pairs of the provider network's ports from taking the addresses of the router's gateway.
func (c *derivation) addGatewayClaims(router *intent.Router) {
	for _, claim := range router.Gateway.ListClaims() {
		if public := entry.NewPartitionID(entry.PartitionPublicAddresses, claim.Network); claim.Address.Is4() {
			c.addEntry(public, entry.Neighbor{IP: entry.NewIP(claim.Address), Owner: router.GetGatewayAddress().Owner, Role: entry.RoleFloating}.Encode())
		} else {
			c.addEntry(public, entry.IPv6Neighbor{IP: entry.NewIPv6(claim.Address), MAC: claim.MAC, Tenant: router.Tenant, IsFixed: true}.Encode())
		}
	}
}

// encodeRoute returns the entry of one of the routes of router.
func encodeRoute(router *intent.Router, route entry.Route) entry.Entry {
	if router.Gateway != nil && route.Network == router.Gateway.Network {
		return entry.GatewayRoute{Destination: route.Destination, Network: route.Network, NextHop: route.NextHop}.Encode()
	}
	return route.Encode()
}

// selectGateways selects the partitions that the gateways of hypervisor need.
func (c *computation) selectGateways(hypervisor uint32) {
	for _, router := range c.snapshot.ListLocalGateways(hypervisor) {
		c.selectPartition(entry.PartitionRouter, router.Number)
		c.selectPartition(entry.PartitionServices, router.Gateway.Network)
		for _, attachment := range router.Interfaces {
			c.selectPartition(entry.PartitionNetwork, attachment.Network)
		}
	}
}
