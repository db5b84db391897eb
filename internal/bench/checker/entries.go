package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
)

// getOptions returns the entry.PipelineOptions of every view at featureVersion.
func getOptions(featureVersion uint32) entry.PipelineOptions {
	switch {
	case featureVersion >= intent.FeatureVersion6:
		return entry.Version6Options
	case featureVersion == intent.FeatureVersion5:
		return entry.Version5Options
	}
	return 0
}

// compilers is indexed by feature version.
var compilers = func() (compilers [intent.SupportedFeatureVersion + 1]pipeline.Pipeline) {
	for featureVersion := range compilers {
		compilers[featureVersion].SetOptions(getOptions(uint32(featureVersion)))
	}
	return compilers
}()

// appendResourceFlows appends the flows that resource contributes to a partition.
// It deliberately shares no code with the view package, whose output it checks.
func appendResourceFlows(flows []flow.Flow, id entry.PartitionID, resource intent.Resource, featureVersion uint32) []flow.Flow {
	emit := func(produced entry.Entry) {
		flows = compilers[featureVersion].AppendFlows(flows, entry.Record{Partition: id, Entry: produced})
	}
	emitIPv6Entries(resource, id, featureVersion, emit)
	switch resource := resource.(type) {
	case *intent.Network:
		isService := id.Kind() == entry.PartitionServices
		if isService {
			emitServiceEntries(resource, featureVersion, emit)
		}
		if featureVersion >= intent.FeatureVersion5 && isService == (resource.Provider != nil) {
			emitMTUEntry(resource, emit)
		}
	case *intent.SecurityGroup:
		emit(entry.Conjunction{Tenant: resource.Tenant, GroupIndex: resource.Index}.Encode())
	case *intent.SecurityRule:
		emitRuleEntries(resource, 0, 0, featureVersion >= intent.FeatureVersion4, emit)
	case *intent.Router:
		emitRouterEntries(resource, id, featureVersion, emit)
	case *intent.Port:
		emitPortEntries(resource, id, featureVersion, emit)
	}
	return flows
}

// listCIDROptions returns the DHCP options of each CIDR that has any. Without subnets it has the network's, for 0.0.0.0/0.
func listCIDROptions(network *intent.Network) map[entry.Prefix]*intent.DHCP {
	options := map[entry.Prefix]*intent.DHCP{{}: network.DHCP}
	if len(network.Subnets) > 0 {
		clear(options)
		for _, cidr := range network.CIDRs {
			options[cidr] = network.DHCP
		}
	}
	for _, subnet := range network.Subnets {
		options[subnet.CIDR] = subnet.DHCP
	}
	maps.DeleteFunc(options, func(_ entry.Prefix, dhcp *intent.DHCP) bool { return dhcp == nil })
	return options
}

// emitMTUEntry emits the network's own MTU, or else the largest that DHCP offers if it offers one to every port.
func emitMTUEntry(network *intent.Network, emit func(entry.Entry)) {
	var offered []uint16
	for _, dhcp := range listCIDROptions(network) {
		if dhcp.MTU != 0 || network.Provider == nil {
			offered = append(offered, cmp.Or(dhcp.MTU, 1450))
		}
	}
	mtu := network.MTU
	if mtu == 0 && len(offered) > 0 && (len(network.Subnets) == 0 || len(offered) == len(network.CIDRs)) {
		mtu = slices.Max(offered)
	}
	if mtu != 0 {
		emit(entry.NetworkMTU{MTU: mtu, IsProvider: network.Provider != nil}.Encode())
	}
}

// emitServiceEntries omits the entries that have no flows.
func emitServiceEntries(network *intent.Network, featureVersion uint32, emit func(entry.Entry)) {
	options := listCIDROptions(network)
	if len(options) > 0 {
		emit(entry.DHCPServer{}.Encode())
	}
	serverIPs := map[entry.IP]bool{}
	for _, dhcp := range options {
		serverIPs[cmp.Or(dhcp.Gateway, entry.FallbackServerIP)] = true
	}
	if featureVersion >= intent.FeatureVersion5 {
		for ip := range serverIPs {
			emit(entry.DHCPServerIP{IP: ip}.Encode())
		}
	}
	if network.Provider == nil {
		return
	}
	emit(entry.Provider{
		PhysicalNetwork: entry.HashPhysicalNetwork(network.Provider.PhysicalNetwork), VLAN: network.Provider.VLAN, HasVersion4Flows: featureVersion >= intent.FeatureVersion4,
	}.Encode())
	for _, cidr := range network.CIDRs {
		emit(entry.GuestRoute{Destination: cidr, IsProvider: true, IsLink: featureVersion >= intent.FeatureVersion5}.Encode())
	}
	for subnet, dhcp := range options {
		routes := slices.Clone(dhcp.Routes)
		if dhcp.Gateway != 0 {
			routes = append(routes, entry.GuestRoute{NextHop: dhcp.Gateway})
		}
		for _, route := range routes {
			route.IsProvider = route.NextHop != entry.OnLinkNextHop
			if len(network.Subnets) > 0 {
				emit(entry.SubnetRoute{Subnet: subnet, GuestRoute: route}.Encode())
			} else {
				emit(route.Encode())
			}
		}
	}
}

// emitRuleEntries covers the part of the rule's port range that lies in the
// block port/prefixLength, by halving the block until it fits.
func emitRuleEntries(rule *intent.SecurityRule, port uint16, prefixLength uint8, hasVersion4Flows bool, emit func(entry.Entry)) {
	lastPort := port | 0xffff>>prefixLength
	switch {
	case rule.PortMax == 0 || rule.PortMin <= port && lastPort <= rule.PortMax:
		block := entry.Rule{
			Egress: rule.Egress, Protocol: rule.Protocol, Detail: rule.Detail, Port: port, PortPrefixLength: prefixLength,
			RemoteCIDR: rule.RemoteCIDR, RemoteGroup: rule.RemoteGroup.Number, RemoteGroupIndex: rule.RemoteGroup.Index, HasVersion4Flows: hasVersion4Flows,
		}
		if rule.IPVersion == 6 {
			emit(entry.IPv6Rule{Rule: block, RemotePrefix: rule.RemoteIPv6CIDR}.Encode())
		} else {
			emit(block.Encode())
		}
	case rule.PortMin <= lastPort && port <= rule.PortMax:
		emitRuleEntries(rule, port, prefixLength+1, hasVersion4Flows, emit)
		emitRuleEntries(rule, port|0x8000>>prefixLength, prefixLength+1, hasVersion4Flows, emit)
	}
}

func emitRouterEntries(router *intent.Router, id entry.PartitionID, featureVersion uint32, emit func(entry.Entry)) {
	if id.Kind() == entry.PartitionPublicAddresses {
		if featureVersion >= intent.FeatureVersion6 {
			emitGatewayAddresses(router, emit)
		}
		return
	}
	if id.Kind() == entry.PartitionNetwork {
		for _, attachment := range router.Interfaces {
			if attachment.Network == id.Number() && attachment.IP != 0 {
				emit(entry.Neighbor{IP: attachment.IP, MAC: attachment.MAC}.Encode())
			}
		}
		return
	}
	if router.Gateway != nil {
		emitGatewayEntries(router, id, featureVersion, emit)
	}
	if id.Kind() == entry.PartitionLocalPorts {
		return
	}
	for _, attachment := range router.Interfaces {
		if attachment.IP == 0 {
			continue
		}
		emit(entry.RouterInterface{Network: attachment.Network, MAC: attachment.MAC}.Encode())
		if featureVersion >= intent.FeatureVersion2 {
			emit(entry.DomainNetwork{Network: attachment.Network}.Encode())
		}
	}
	for _, cidr := range router.DetachedCIDRs {
		emit(cidr.Encode())
	}
	for index, tenant := range router.NetworkTenants {
		emit(entry.DomainTenant{Network: router.Interfaces[index].Network, Tenant: tenant}.Encode())
	}
	for _, route := range router.ConnectedRoutes {
		emit(route.Encode())
		if featureVersion >= intent.FeatureVersion2 {
			emit(entry.DomainPrefix{Prefix: route.Destination, Network: route.Network}.Encode())
		}
	}
	for _, route := range router.StaticRoutes {
		if router.Gateway != nil && route.Network == router.Gateway.Network {
			emit(entry.GatewayRoute{Destination: route.Destination, Network: route.Network, NextHop: route.NextHop}.Encode())
		} else {
			emit(route.Encode())
		}
	}
}

// emitGatewayEntries omits the entries that have no flows.
func emitGatewayEntries(router *intent.Router, id entry.PartitionID, featureVersion uint32, emit func(entry.Entry)) {
	gateway := router.Gateway
	if id.Kind() == entry.PartitionLocalPorts {
		emit(entry.LocalGateway{
			Slot: gateway.GetSlot(id.Number()), Router: router.Number, Network: gateway.Network, IP: gateway.IP,
			IsSNATDisabled: gateway.IsSNATDisabled && !gateway.IsIPv6Only, IsSoleCandidate: len(gateway.Candidates) == 1, IsTrusted: gateway.IsTrusted,
		}.Encode())
		emit(router.GetGatewayAddress().Encode())
		return
	}
	if !gateway.IsIPv6Only {
		emit(entry.Gateway{
			Network: gateway.Network, IP: gateway.IP, OutboundMTU: gateway.OutboundMTU, InboundMTU: gateway.InboundMTU,
			ChecksReplies: featureVersion >= intent.FeatureVersion6 && !gateway.IsSNATDisabled,
		}.Encode())
	}
	if !gateway.IsSuspended {
		emit(entry.GatewayCandidate{TunnelIP: gateway.Candidates[0].TunnelIP}.Encode())
	}
}

func emitGatewayAddresses(router *intent.Router, emit func(entry.Entry)) {
	gateway := router.Gateway
	if !gateway.IsIPv6Only {
		emit(entry.Neighbor{IP: gateway.IP, Owner: router.GetGatewayAddress().Owner, Role: entry.RoleFloating}.Encode())
	}
	if ip := gateway.GetIPv6(); !ip.IsZero() {
		emit(entry.IPv6Neighbor{IP: ip, MAC: entry.GetFloatingMAC(gateway.IP), Tenant: router.Tenant, IsFixed: true}.Encode())
	}
}

func emitPortEntries(port *intent.Port, id entry.PartitionID, featureVersion uint32, emit func(entry.Entry)) {
	hasVersion4Flows := featureVersion >= intent.FeatureVersion4
	var foreignTenant uint32
	if hasVersion4Flows && port.NetworkTenant != 0 && port.NetworkTenant != port.Tenant {
		foreignTenant = port.Tenant
	}
	isScoped := port.IsInProvider && featureVersion >= intent.FeatureVersion5
	isRestricted := foreignTenant != 0 && !port.IsSecurityDisabled && !port.HasPairs()
	isPublic := isScoped && isRestricted
	var owner entry.Owner
	if featureVersion >= intent.FeatureVersion2 {
		owner = entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant)
	}
	switch id.Kind() {
	case entry.PartitionPublicAddresses:
		emitFloatingOwners(port, id.Number(), featureVersion >= intent.FeatureVersion5, emit)
		for _, ip := range port.IPs {
			if isPublic {
				emit(entry.Neighbor{IP: ip, MAC: port.MAC, Owner: owner, Role: entry.RoleFloating}.Encode())
			}
		}
	case entry.PartitionNetwork:
		if id.Number() != port.Network || isPublic {
			emitFloatingOwners(port, id.Number(), featureVersion == intent.FeatureVersion4, emit)
			return
		}
		role := entry.RoleDefault
		if port.Hypervisor != 0 && port.IsInProvider {
			role = entry.RoleBound
		}
		if port.Hypervisor != 0 {
			emit(entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP, Tag: port.NetworkTag}.Encode())
		}
		for _, ip := range port.IPs {
			emit(entry.Neighbor{IP: ip, MAC: port.MAC, Owner: owner, ForeignTenant: foreignTenant, Role: role}.Encode())
		}
		if port.Target.Hypervisor != 0 && !port.MigratesInProvider {
			emit(entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP, Tag: port.NetworkTag}}.Encode())
			emit(entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: port.MAC, TunnelIP: port.Target.TunnelIP, Tag: port.NetworkTag}, IsTarget: true}.Encode())
		}
		var meterTenant uint32
		if featureVersion >= intent.FeatureVersion6 {
			meterTenant = cmp.Or(port.NetworkTenant, port.Tenant)
		}
		if port.IsSecurityDisabled {
			emit(entry.VirtualPrefix{Tenant: meterTenant}.Encode())
		}
		if port.IsInProvider && len(port.ListVirtualPrefixes()) > 0 {
			emit(entry.AddressCandidate{MAC: port.MAC, IsInProvider: true}.Encode())
		}
		for _, pair := range port.Pairs {
			if pair.Prefix.Length != 32 || !slices.Contains(port.IPs, pair.Prefix.IP) {
				emit(entry.VirtualPrefix{Prefix: pair.Prefix, IsInProvider: isScoped, Tenant: meterTenant}.Encode())
			}
		}
	case entry.PartitionLocalPorts:
		if id.Number() == port.Target.Hypervisor {
			port = new(*port)
			port.Slot = port.Target.Slot
		}
		if port.Target.Hypervisor != 0 {
			emit(entry.PortMigration{
				Slot: port.Slot, Network: port.Network, MAC: port.MAC, IsArriving: id.Number() == port.Target.Hypervisor, IsProvider: port.MigratesInProvider,
			}.Encode())
		}
		emitLocalServiceEntries(port, hasVersion4Flows, emit)
		emitSettingEntries(port, emit)
		if foreignTenant != 0 && featureVersion >= intent.FeatureVersion5 {
			emit(entry.HostTenant{Slot: port.Slot, Tenant: port.NetworkTenant}.Encode())
		}
		if featureVersion >= intent.FeatureVersion2 {
			emit(entry.PortZone{Slot: port.Slot, HasMeter: featureVersion >= intent.FeatureVersion3, IsForeign: foreignTenant != 0, IsUnrestricted: foreignTenant != 0 && !isRestricted, IsInProvider: port.IsInProvider, HasVersion4Flows: hasVersion4Flows}.Encode())
		}
		emit(entry.PortName{Slot: port.Slot, Name: entry.HashPortName(port.ID)}.Encode())
		emit(entry.PortNetwork{Slot: port.Slot, Network: port.Network, Tenant: port.Tenant}.Encode())
		emit(entry.PortMAC{Slot: port.Slot, Network: port.Network, MAC: port.MAC, Tag: port.NetworkTag}.Encode())
		for _, ip := range port.IPs {
			source := entry.PortIP{Slot: port.Slot, IP: ip, MAC: cmp.Or(port.InterfaceMAC, port.MAC), IsForeign: isRestricted}
			if source.MAC != port.MAC {
				source.AliasNetwork = port.Network
			}
			emit(source.Encode())
			if isPublic {
				emit(entry.LocalAddress{Network: port.Network, IP: ip, MAC: port.MAC, Owner: owner}.Encode())
			}
		}
		for _, group := range port.Groups {
			var lowerCount uint8
			for _, other := range port.Groups {
				if other.Number < group.Number {
					lowerCount++
				}
			}
			emit(entry.PortGroup{Slot: port.Slot, Index: lowerCount, Group: group.Number}.Encode())
		}
	default:
		for _, group := range port.Groups {
			if group.Number != id.Number() {
				continue
			}
			emitMember := func(ip entry.IP) {
				member := entry.Member{IP: ip, Tenant: getMemberTenant(port, group), GroupIndex: group.Index, HasVersion4Flows: hasVersion4Flows, IsInProvider: port.IsInProvider, IsScoped: isScoped}
				emit(member.Encode())
				if isScoped {
					member.Network = port.Network
					emit(member.Encode())
				}
			}
			for _, ip := range port.IPs {
				emitMember(ip)
			}
			for _, pair := range port.Pairs {
				if pair.Prefix.Length == 32 {
					emitMember(pair.Prefix.IP)
				}
			}
		}
	}
}

func emitFloatingOwners(port *intent.Port, network uint32, isInPartition bool, emit func(entry.Entry)) {
	for _, translation := range port.Translations {
		if isInPartition && slices.Contains(port.IPs, translation.PortIP) && translation.Network == network {
			emit(entry.Neighbor{IP: translation.IP, Owner: entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant), Role: entry.RoleFloating}.Encode())
		}
	}
}

func emitLocalServiceEntries(port *intent.Port, hasVersion4Flows bool, emit func(entry.Entry)) {
	var physicalMAC entry.MAC
	if hasVersion4Flows {
		physicalMAC = port.MAC
	}
	if port.InterfaceMAC != 0 && port.InterfaceMAC != port.MAC {
		emit(entry.PortAlias{Slot: port.Slot, Alias: port.MAC, InterfaceMAC: port.InterfaceMAC}.Encode())
	}
	if port.IsSecurityDisabled {
		emit(entry.PortSecurity{Slot: port.Slot, IsDisabled: true, MAC: physicalMAC}.Encode())
		emit(entry.PortAddressPair{Slot: port.Slot}.Encode())
	}
	for _, pair := range port.Pairs {
		emit(entry.PortSecurity{Slot: port.Slot, MAC: physicalMAC}.Encode())
		emit(entry.PortAddressPair{Slot: port.Slot, Prefix: pair.Prefix, MAC: cmp.Or(pair.MAC, port.MAC)}.Encode())
	}
	for _, translation := range port.Translations {
		emit(entry.FloatingIP{Network: translation.Network, IP: translation.IP, PortNetwork: port.Network, PortIP: translation.PortIP, HasVersion4Flows: hasVersion4Flows,
			IsVirtual: !slices.Contains(port.IPs, translation.PortIP)}.Encode())
	}
}

// getMemberTenant returns 0, for any tenant, in a provider network and a shared group.
func getMemberTenant(port *intent.Port, group intent.GroupReference) uint32 {
	if port.IsInProvider && group.Index > entry.MaxGroupIndex {
		return 0
	}
	return port.Tenant
}
