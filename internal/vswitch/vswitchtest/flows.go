package vswitchtest

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// NewSampleTable returns the static flows and every variant of every other
// shape, with small and with maximal operands. It is valid for any switch, but
// is not the table of a view.
func NewSampleTable() []flow.Flow {
	return slices.Concat(
		flow.AppendStatic(nil),
		flow.AppendHost(nil, entry.Host{TunnelIP: 0xac1f0001, HasServices: true, HasVersion4Flows: true}),
		newShapeSamples(1, 5, 7, 0x0a000102, 0x020000000102),
		newShapeSamples(entry.MaxSlot, entry.MaxNetwork, 1<<32-1, 0xdfffffff, 0xfeffffffffff),
	)
}

// NewConvertedSampleTable is NewSampleTable with all entry.PipelineOptions, and with the shapes that need them.
func NewConvertedSampleTable() []flow.Flow {
	flows := flow.GetRevision(entry.Version6Options).Convert(NewSampleTable(), 0)
	flows = flow.AppendOptionStatic(flows, entry.Version6Options)
	for _, ip := range []entry.IPv6{{High: 0x20010db8 << 32}, {High: 0xfe80 << 48, Low: 1<<64 - 1}, {Low: 0x01020304}} {
		host := entry.IPv6Prefix{IP: ip, Length: 128}
		flows = append(flows,
			flow.NewIPv6Neighbor(entry.MaxNetwork, entry.IPv6Neighbor{IP: ip, MAC: 0xfeffffffffff, Owner: entry.MaxOwner}),
			flow.NewIPv6Route(1<<32-1, entry.IPv6Route{Destination: host, Network: entry.MaxNetwork, NextHop: ip}),
			flow.NewIPv6Route(1, entry.IPv6Route{Destination: entry.IPv6Prefix{IP: entry.IPv6{High: ip.High}, Length: 65}, Connected: true, Network: 1}))
	}
	flows = flow.GetRevision(entry.Version6Options).Convert(append(flows, newIPv6Samples()...), len(flows))
	for _, isIngress := range []bool{false, true} {
		limit := entry.PortBandwidth{Slot: entry.MaxSlot, IsIngress: isIngress, Kbps: 800, BurstKbit: 600}
		flows = flow.GetRevision(entry.Version6Options).Convert(flow.AppendDeclared(flows, entry.Record{Entry: limit.Encode()}), len(flows))
	}
	subnet := entry.Prefix{IP: 0xc6336400, Length: 24}
	for index, declared := range []interface{ Encode() entry.Entry }{
		entry.VirtualPrefix{Prefix: subnet, Tenant: entry.MaxNetwork}, entry.IPv6VirtualPrefix{Tenant: 1, HasMeter: true},
		entry.NetworkMTU{MTU: 1450}, entry.NetworkMTU{MTU: 65535, IsProvider: true},
		entry.SubnetRoute{Subnet: subnet, GuestRoute: entry.GuestRoute{NextHop: 1, IsProvider: true}},
		entry.SubnetRoute{Subnet: subnet, GuestRoute: entry.GuestRoute{Destination: subnet, NextHop: 1, IsProvider: true}},
	} {
		flows = flow.AppendDeclared(flows, entry.Record{Partition: entry.NewPartitionID(entry.PartitionServices, entry.MaxNetwork-uint32(index)), Entry: declared.Encode()})
	}
	return append(flows, flow.NewIPv6Route(1, entry.IPv6Route{Network: 1, NextHop: entry.IPv6{High: 0xfe80 << 48, Low: 1}}))
}

func newIPv6Samples() (flows []flow.Flow) {
	const slot, network, mac = entry.MaxSlot, entry.MaxNetwork, 0xfeffffffffff
	host := entry.IPv6{High: 0x20010db8 << 32, Low: 1<<64 - 1}.AsPrefix()
	subnet := entry.IPv6Prefix{IP: entry.IPv6{High: host.IP.High}, Length: 63}
	for _, declared := range []interface{ Encode() entry.Entry }{
		entry.IPv6Neighbor{IP: host.IP, MAC: mac, Owner: 1, Tenant: network, IsFixed: true}, entry.IPv6LocalNeighbor{Network: network, IP: host.IP, MAC: mac},
		entry.LinkLocalAlias{Slot: 1, Alias: entry.MAC(mac).ComputeLinkLocalAlias(), InterfaceMAC: mac},
		entry.IPv6Interface{Network: network, MAC: mac}, entry.IPv6Route{Destination: subnet, Connected: true, Network: network}, entry.IPv6Link{MTU: 65535, IsProvider: true},
		entry.IPv6Port{Slot: slot, MAC: mac, IsForeign: true, ArrivalNetwork: network}, entry.IPv6Port{Slot: 1, MAC: mac, IsUnfiltered: true},
		entry.IPv6Source{Slot: slot, Prefix: host, MAC: mac, SelectsMAC: true}, entry.IPv6Source{Slot: slot, Index: 512, Prefix: subnet, MAC: mac, IsPair: true, SelectsMAC: true},
		entry.IPv6Source{Slot: 1, IsPair: true}, entry.IPv6VirtualPrefix{}, entry.IPv6VirtualPrefix{Prefix: subnet}, entry.IPv6VirtualPrefix{Prefix: host, Tenant: network},
		entry.IPv6Member{IP: host.IP, Tenant: network, GroupIndex: slot}, entry.IPv6Member{IP: host.IP, Tenant: 1, GroupIndex: 1, IsInProvider: true},
		entry.IPv6Member{IP: subnet.IP, Tenant: 1, GroupIndex: 1, IsInProvider: true, IsScoped: true, Network: network}, entry.IPv6Candidate{MAC: mac, IsInProvider: true},
		entry.IPv6Gateway{Network: network, IP: 1}, entry.IPv6Route{Destination: subnet, Network: network, NextHop: host.IP, IsExternal: true}, entry.IPv6Subnet{CIDR: subnet, Gateway: host.IP, IsProvider: true},
		entry.IPv6LocalGateway{LocalGateway: entry.LocalGateway{Slot: slot, Router: network, Network: network, IP: 1, IsSoleCandidate: true}, IPv6: subnet.IP, TunnelIP: 2},
		entry.IPv6Rule{}, entry.IPv6Rule{Rule: entry.Rule{Protocol: entry.ProtocolICMPCode, Detail: 128 << 8}, RemotePrefix: subnet},
		entry.IPv6Rule{Rule: entry.Rule{Egress: true, Protocol: entry.ProtocolUDP, PortPrefixLength: 6, HasVersion4Flows: true}, RemotePrefix: host},
		entry.IPv6Rule{Rule: entry.Rule{Protocol: entry.ProtocolTCP, Port: 443, PortPrefixLength: 16, RemoteGroup: network, RemoteGroupIndex: slot, HasVersion4Flows: true}},
	} {
		flows = flow.AppendDeclared(flows, entry.Record{Partition: entry.NewPartitionID(entry.PartitionDestinations, network), Entry: declared.Encode()})
	}
	return flows
}

// ListSampleTables returns NewSampleTable and NewConvertedSampleTable.
func ListSampleTables() [][]flow.Flow {
	return [][]flow.Flow{NewSampleTable(), NewConvertedSampleTable()}
}

// newShapeSamples uses slot also as a group index, and number as a router, group and tenant.
func newShapeSamples(slot uint16, network, number uint32, ip entry.IP, mac entry.MAC) []flow.Flow {
	source := entry.PortIP{Slot: slot, IP: ip, MAC: mac}
	attachment := entry.RouterInterface{Network: network, MAC: mac}
	subnet, host := entry.Prefix{IP: ip &^ 0xff, Length: 24}, entry.Prefix{IP: ip, Length: 32}
	flows := []flow.Flow{
		flow.NewPortInput(slot, uint32(slot)+1),
		flow.NewPortOutput(slot, uint32(slot)+1),
		flow.NewPortHairpin(slot, uint32(slot)+1),
		flow.NewSourceIP(source),
		flow.NewSourceARP(source),
		flow.NewOwnARP(source),
		flow.NewPortContext(entry.PortNetwork{Slot: slot, Network: network, Tenant: number}),
		flow.NewPortGroup(entry.PortGroup{Slot: slot, Index: 0, Group: number}),
		flow.NewPortGroup(entry.PortGroup{Slot: slot, Index: entry.MaxGroupsPerPort - 1, Group: number}),
		flow.NewLocalMAC(entry.PortMAC{Slot: slot, Network: network, MAC: mac}),
		flow.AppendRemoteMAC(nil, network, entry.MACLocation{MAC: mac, TunnelIP: ip})[0],
		flow.NewNeighbor(network, entry.Neighbor{IP: ip, MAC: mac}),
		flow.NewNeighbor(network, entry.Neighbor{IP: ip - 1, MAC: mac, Owner: entry.Owner(slot)}),
		flow.NewTunnelPeers(entry.TunnelPeers{Prefix: subnet}),
		flow.NewTunnelPeers(entry.TunnelPeers{Prefix: host}),
		flow.NewDomainNetwork(number, entry.DomainNetwork{Network: network}),
		flow.NewDomainPrefix(number, entry.DomainPrefix{Prefix: subnet, Network: network}),
		flow.NewDomainPrefix(number, entry.DomainPrefix{Prefix: host, Network: network}),
		flow.NewDomainPrefix(number, entry.DomainPrefix{Network: network}),
		flow.NewRouterInput(number, attachment),
		flow.NewRouterOutput(attachment),
		flow.NewRoute(number, entry.Route{Destination: subnet, Connected: true, Network: network}),
		flow.NewRoute(number, entry.Route{Destination: subnet, Network: network, NextHop: ip}),
		flow.NewRoute(number, entry.Route{Destination: host, Network: network, NextHop: ip}),
		flow.NewRoute(number, entry.Route{Network: network, NextHop: ip}),
	}
	flows = flow.AppendPortZone(flows, entry.PortZone{Slot: slot, HasMeter: true, IsForeign: true, IsInProvider: true, HasVersion4Flows: true})
	flows = flow.AppendPortZone(flows, entry.PortZone{Slot: slot/2 + 2, IsInProvider: true})
	flows = flow.AppendNeighbor(flows, network, entry.Neighbor{IP: ip - 3, MAC: mac, ForeignTenant: network})
	flows = flow.AppendPortIP(flows, entry.PortIP{Slot: slot, IP: ip - 3, MAC: mac, IsForeign: true, AliasNetwork: network})
	flows = flow.AppendNeighbor(flows, network, entry.Neighbor{IP: ip - 4, MAC: mac, Owner: 1, Role: entry.RoleBound})
	flows = flow.AppendNeighbor(flows, network, entry.Neighbor{IP: ip - 2, Owner: entry.MaxOwner, Role: entry.RoleFloating})
	for _, declared := range []interface{ Encode() entry.Entry }{
		entry.DHCPServer{}, entry.DHCPServerIP{IP: ip}, entry.GuestRoute{Destination: subnet, IsProvider: true}, entry.GuestRoute{NextHop: ip, IsProvider: true},
		entry.PortSecurity{Slot: slot, IsDisabled: true, MAC: mac}, entry.PortAddressPair{Slot: slot}, entry.PortAddressPair{Slot: slot, Prefix: host, MAC: mac},
		entry.PortAddressPair{Slot: slot, Prefix: subnet, MAC: mac}, entry.VirtualPrefix{}, entry.VirtualPrefix{Prefix: subnet}, entry.VirtualPrefix{Prefix: host},
		entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: mac, TunnelIP: ip}}, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: mac, TunnelIP: ip, Tag: 1}, IsTarget: true},
		entry.PortMigration{Slot: slot, Network: network, MAC: mac, IsArriving: true, IsProvider: true},
		entry.FloatingIP{Network: network, IP: ip - 2, PortNetwork: network, PortIP: ip, HasVersion4Flows: true},
		entry.AddressCandidate{MAC: mac, IsInProvider: true},
		entry.PortAlias{Slot: slot + 1, Alias: entry.ComputeAlias("", []entry.IP{ip}), InterfaceMAC: mac},
	} {
		flows = flow.AppendDeclared(flows, entry.Record{Partition: entry.NewPartitionID(entry.PartitionServices, network), Entry: declared.Encode()})
	}
	flows = flow.AppendProvider(flows, network, entry.Provider{VLAN: (slot - 1) % 4095, HasVersion4Flows: slot > 1}, uint32(slot)+2)
	tag := entry.NetworkTag(number)
	flows = append(flow.AppendLocalMAC(flows, entry.PortMAC{Slot: slot, Network: network, MAC: mac - 1, Tag: tag}),
		flow.AppendRemoteMAC(nil, network, entry.MACLocation{MAC: mac - 1, TunnelIP: ip, Tag: tag})[0])
	for _, egress := range []bool{false, true} {
		flows = append(flows,
			flow.AppendMember(nil, number, egress, entry.Member{IP: ip, Tenant: number, GroupIndex: slot})[0],
			flow.AppendMember(nil, number, egress, entry.Member{IP: ip - 1, Tenant: number, GroupIndex: slot, HasVersion4Flows: true})[0],
			flow.AppendMember(nil, number, egress, entry.Member{IP: ip, Tenant: network, GroupIndex: slot, IsInProvider: true})[0],
			flow.NewConjunction(number, egress, entry.Conjunction{Tenant: number, GroupIndex: slot}))
		for _, rule := range []entry.Rule{
			{},
			{Protocol: entry.ProtocolICMP, RemoteCIDR: subnet},
			{Protocol: entry.ProtocolTCP, Port: 443, PortPrefixLength: 16, RemoteCIDR: host},
			{Protocol: entry.ProtocolUDP, Port: 1024, PortPrefixLength: 6},
			{Protocol: entry.ProtocolUDP, Port: 0, PortPrefixLength: 6},
			{Protocol: entry.ProtocolTCP, Port: 0, PortPrefixLength: 6, HasVersion4Flows: true},
			{Protocol: entry.ProtocolTCP, Port: 0, PortPrefixLength: 7, RemoteGroup: number, RemoteGroupIndex: slot, HasVersion4Flows: true},
			{Protocol: entry.ProtocolSCTP, Port: 3868, PortPrefixLength: 16},
			{Protocol: entry.ProtocolNumbered, Detail: 112},
			{Protocol: entry.ProtocolICMPType, Detail: 0},
			{Protocol: entry.ProtocolICMPCode, Detail: 8 << 8},
			{RemoteGroup: number, RemoteGroupIndex: slot},
			{Protocol: entry.ProtocolTCP, Port: 65535, PortPrefixLength: 16, RemoteGroup: number, RemoteGroupIndex: slot},
		} {
			rule.Egress = egress
			flows = append(flows, flow.NewRule(number, rule))
		}
	}
	return flows
}

// NewNeighborFlow returns a flow whose key depends only on index and whose
// actions depend only on mac.
func NewNeighborFlow(index int, mac entry.MAC) flow.Flow {
	return flow.NewNeighbor(1, entry.Neighbor{IP: entry.IP(10<<24 + index), MAC: mac})
}
