package pipeline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	tcp  = flow.ProtocolTCP
	udp  = flow.ProtocolUDP
	icmp = flow.ProtocolICMP
)

var scenarios = map[string]func(*fabric){
	"PortSecurity":          testPortSecurity,
	"ARPResponder":          testARPResponder,
	"IngressRulesLocal":     func(f *fabric) { testIngressRules(f, 0) },
	"IngressRulesRemote":    func(f *fabric) { testIngressRules(f, 1) },
	"ConnectionsLocal":      func(f *fabric) { testConnections(f, 0) },
	"ConnectionsRemote":     func(f *fabric) { testConnections(f, 1) },
	"EgressRules":           testEgressRules,
	"OverlappingGroups":     testOverlappingGroups,
	"LongestGroupChain":     testLongestGroupChain,
	"RevocationCutsTraffic": testRevocationCutsTraffic,
	"ConnectedRoutes":       testConnectedRoutes,
	"StaticRoutes":          testStaticRoutes,
	"Hairpin":               testHairpin,
	"TenantIsolation":       testTenantIsolation,
	"UndeliverableFrames":   testUndeliverableFrames,
	"Bindings":              testBindings,
}

// runScenarios runs each scenario at each feature version that it applies to. hypervisors may be nil.
func runScenarios(t *testing.T, hypervisors []*ovsHypervisor) {
	run := func(featureVersion uint32, selected map[string]func(*fabric)) {
		for name, scenario := range selected {
			t.Run(fmt.Sprint(name, "/version=", featureVersion), func(t *testing.T) {
				for _, hypervisor := range hypervisors {
					hypervisor.MustRun(t, "ovs-appctl dpctl/flush-conntrack")
				}
				scenario(&fabric{T: t, ovs: hypervisors, featureVersion: featureVersion})
			})
		}
	}
	run(intent.FeatureVersion1, scenarios)
	run(intent.FeatureVersion2, scenarios)
	run(intent.FeatureVersion2, isolationScenarios)
	run(intent.FeatureVersion5, scenarios)
	run(intent.FeatureVersion5, isolationScenarios)
}

func TestPackets(t *testing.T) { runScenarios(t, nil) }

func testPortSecurity(f *fabric) {
	source, peer := newPort(0, 1, 1, "10.0.1.10", open), newPort(0, 2, 1, "10.0.1.11", open)
	source.ips = append(source.ips, parseIP("10.0.1.12"))
	f.installTopology(newTopology(source, peer))

	query := newPacket(source, peer, udp, 53)
	request := trace.NewARPRequest(source.getMAC(), source.ips[0], peer.ips[0])
	for _, ip := range source.ips {
		query.SourceIP = ip
		f.requireConnected(source, peer, query)
	}
	requireRejected := func(packet trace.Packet) {
		table := flow.TablePortSecurity
		if packet.EthType == flow.EthTypeARP && !packet.HasVLAN && f.featureVersion >= intent.FeatureVersion4 {
			table = flow.TableAgent // It may be for the DHCP server.
		}
		f.requireDropped(source, packet, source, table)
	}
	for _, packet := range []trace.Packet{query, request} {
		for _, modify := range []func(*trace.Packet){
			func(p *trace.Packet) { p.SourceMAC = peer.getMAC() },
			func(p *trace.Packet) { p.SourceIP = peer.ips[0] },
			func(p *trace.Packet) { p.SourceIP = 0 },
			func(p *trace.Packet) { p.HasVLAN, p.VLANID = true, 5 },
			func(p *trace.Packet) { p.EthType = 0x86dd },
		} {
			modified := packet
			modify(&modified)
			requireRejected(modified)
		}
		if f.featureVersion < intent.FeatureVersion5 {
			packet.HasVLAN = true // With the ID 0.
			requireRejected(packet)
		}
	}
	wrongSender, reply := request, request
	wrongSender.ARPSenderMAC, reply.ARPOperation = peer.getMAC(), flow.ARPReply
	requireRejected(wrongSender)
	requireRejected(reply)
	f.requireDropped(newPort(0, 3, 1, "10.0.1.10"), query, source, flow.TableClassify)
}

func testARPResponder(f *fabric) {
	source := newPort(0, 1, 1, "10.0.1.10") // ARP needs no security group.
	source.ips = append(source.ips, parseIP("10.0.1.9"))
	f.installTopology(newTopology(source, newPort(0, 2, 1, "10.0.1.11"), newPort(1, 1, 1, "10.0.1.12"),
		newPort(-1, 0, 1, "10.0.1.13"), newPort(1, 2, 2, "10.0.2.10"), newPort(0, 3, 3, "10.0.1.14")))

	for _, target := range []entry.IP{parseIP("10.0.1.11"), parseIP("10.0.1.12"), parseIP("10.0.1.13"), gateways[1]} {
		result, _ := f.sendPacket(source, trace.NewARPRequest(source.getMAC(), source.ips[0], target))
		require.Equal(f, trace.Answered, result.Verdict, "the request for %s was %s", target, result)
		require.Equal(f, uint32(source.slot), result.Port)
		require.Equal(f, trace.Packet{
			SourceMAC: getMAC(target), DestinationMAC: source.getMAC(), EthType: flow.EthTypeARP,
			Tuple:        trace.Tuple{SourceIP: target, DestinationIP: source.ips[0]},
			ARPOperation: flow.ARPReply, ARPSenderMAC: getMAC(target), ARPTargetMAC: source.getMAC(),
		}, result.Packet)
	}
	for _, unknown := range []string{"10.0.1.99", "10.0.2.10", "10.0.1.14"} {
		f.requireDropped(source, trace.NewARPRequest(source.getMAC(), source.ips[0], parseIP(unknown)), source, flow.TableNeighbors)
	}
	// A probe, an announcement, and a request for the port's other address.
	for _, senderIP := range []entry.IP{0, source.ips[0], source.ips[1]} {
		f.requireDropped(source, trace.NewARPRequest(source.getMAC(), senderIP, source.ips[0]), source, flow.TablePortSecurity)
	}
}

func testIngressRules(f *fabric, serverHypervisor int) {
	member, inCIDR := newPort(0, 1, 1, "10.0.1.10", clients), newPort(0, 2, 1, "10.0.1.31", open)
	server, noGroups := newPort(serverHypervisor, 3, 1, "10.0.1.50", servers), newPort(serverHypervisor, 4, 1, "10.0.1.51")
	f.installTopology(newTopology(member, inCIDR, server, noGroups))

	f.requireConnected(member, server, newPacket(member, server, tcp, 80))
	f.requireConnected(member, server, newPacket(member, server, icmp, 0))
	f.requireConnected(inCIDR, server, newPacket(inCIDR, server, udp, 1024))
	f.requireConnected(inCIDR, server, newPacket(inCIDR, server, udp, 2047))
	f.requireDropped(member, newPacket(member, server, tcp, 81), server, flow.TableGroups)
	f.requireDropped(member, newPacket(member, server, udp, 80), server, flow.TableGroups)
	f.requireDropped(member, newPacket(member, server, udp, 1024), server, flow.TableGroups)
	f.requireDropped(inCIDR, newPacket(inCIDR, server, tcp, 80), server, flow.TableGroups)
	f.requireDropped(inCIDR, newPacket(inCIDR, server, udp, 1023), server, flow.TableGroups)
	f.requireDropped(inCIDR, newPacket(inCIDR, server, udp, 2048), server, flow.TableGroups)
	f.requireDropped(inCIDR, newPacket(inCIDR, noGroups, icmp, 0), noGroups, flow.TableGroups)
	f.requireDropped(noGroups, newPacket(noGroups, inCIDR, icmp, 0), noGroups, flow.TableGroups)
}

// testConnections uses a client without ingress rules and a server without egress rules.
func testConnections(f *fabric, serverHypervisor int) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(serverHypervisor, 2, 1, "10.0.1.50", servers)
	f.installTopology(newTopology(client, server))

	query, ping := newPacket(client, server, udp, 53), newPacket(client, server, icmp, 0)
	f.requireDropped(server, query.NewReply(), server, flow.TableGroups)
	f.requireDropped(server, ping.NewReply(), server, flow.TableDirection)
	f.requireDropped(server, newICMPError(query), server, flow.TableDirection)

	for range 2 {
		f.requireConnected(client, server, query)
		f.requireConnected(client, server, ping)
	}
	f.requireDelivered(server, client, newICMPError(query))
	f.requireDelivered(client, server, newICMPError(query.NewReply()))
	f.requireDelivered(server, client, query.NewReply())

	otherPort := query.NewReply()
	otherPort.DestinationPort++
	f.requireDropped(server, otherPort, server, flow.TableGroups)
	f.requireDropped(server, newPacket(server, client, icmp, 0), server, flow.TableGroups)
}

func testEgressRules(f *fabric) {
	source := newPort(0, 1, 1, "10.0.1.10", restricted)
	server, other := newPort(1, 1, 1, "10.0.1.50", servers), newPort(1, 2, 2, "10.0.2.10", open)
	intent := newTopology(source, server, other)
	f.installTopology(intent)
	f.requireConnected(source, server, newPacket(source, server, icmp, 0))
	f.requireDropped(source, newPacket(source, other, udp, 53), source, flow.TableGroups)

	intent.rules[restricted] = []entry.Rule{{Egress: true, Protocol: entry.ProtocolUDP, Port: 53, PortPrefixLength: 16, RemoteCIDR: parsePrefix("10.0.2.0/24")}}
	f.installTopology(intent)
	f.requireConnected(source, other, newPacket(source, other, udp, 53))
	f.requireDropped(source, newPacket(source, other, udp, 54), source, flow.TableGroups)
	f.requireDropped(source, newPacket(source, server, udp, 53), source, flow.TableGroups)
}

// testOverlappingGroups has one IP in several conjunctions and one rule match in several conjunctions.
func testOverlappingGroups(f *fabric) {
	inBoth, inClients := newPort(0, 1, 1, "10.0.1.10", clients, open), newPort(0, 2, 1, "10.0.1.11", clients)
	inOpen, server := newPort(0, 3, 1, "10.0.1.12", open), newPort(1, 1, 1, "10.0.1.50", servers)
	intent := newTopology(inBoth, inClients, inOpen, server)
	intent.rules[servers] = []entry.Rule{
		allowGroup(allowHTTP, clients), allowGroup(allowHTTP, open), allowGroup(allowDNS, clients),
		allowGroup(entry.Rule{Protocol: entry.ProtocolTCP}, open),
	}
	f.installTopology(intent)
	for _, source := range []*port{inBoth, inClients, inOpen} {
		f.requireConnected(source, server, newPacket(source, server, tcp, 80))
	}
	f.requireConnected(inBoth, server, newPacket(inBoth, server, udp, 53))
	f.requireConnected(inBoth, server, newPacket(inBoth, server, tcp, 22))
	f.requireDropped(inOpen, newPacket(inOpen, server, udp, 53), server, flow.TableGroups)
	f.requireDropped(inClients, newPacket(inClients, server, tcp, 22), server, flow.TableGroups)
}

func testLongestGroupChain(f *fabric) {
	var groups []group
	for index := range entry.MaxGroupsPerPort - 1 {
		groups = append(groups, group{uint32(100 + index), 1, uint16(100 + index)})
	}
	client := newPort(0, 1, 1, "10.0.1.10", append(slices.Clone(groups), clients)...)
	server := newPort(0, 2, 2, "10.0.2.10", append(groups, servers)...)
	f.installTopology(newTopology(client, server))
	f.requireConnected(client, server, newPacket(client, server, tcp, 80))
	f.requireDropped(client, newPacket(client, server, tcp, 81), server, flow.TableGroups)
}

func testRevocationCutsTraffic(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients, open), newPort(1, 1, 1, "10.0.1.50", servers)
	query := newPacket(client, server, udp, 53)
	for _, revoke := range []func(*topology){
		func(intent *topology) { intent.rules[servers] = nil },
		func(intent *topology) { intent.ports[0] = newPort(0, 1, 1, "10.0.1.10", open) },
	} {
		intent := newTopology(client, server)
		f.installTopology(intent)
		f.requireConnected(client, server, query)
		revoke(intent)
		f.installTopology(intent)
		f.requireDropped(client, query, server, flow.TableGroups)
		f.requireDropped(server, query.NewReply(), server, flow.TableGroups)
		f.requireDropped(server, newICMPError(query), server, flow.TableGroups)
	}
}

func testConnectedRoutes(f *fabric) {
	client := newPort(0, 1, 1, "10.0.1.10", clients)
	local, remote := newPort(0, 2, 2, "10.0.2.10", servers), newPort(1, 1, 2, "10.0.2.11", servers)
	f.installTopology(newTopology(client, local, remote))
	expiredTable := flow.TableRoutes
	if f.featureVersion >= intent.FeatureVersion3 {
		expiredTable = flow.TableAgent // These ports have no flow that passes a packet to the agent.
	}
	for _, server := range []*port{local, remote} {
		packet := newPacket(client, server, udp, 53)
		packet.TTL = 2
		expected := packet
		expected.SourceMAC, expected.DestinationMAC, expected.TTL = getMAC(gateways[2]), server.getMAC(), 1
		require.Equal(f, expected, f.requireConnected(client, server, packet))
		for packet.TTL = range uint8(2) {
			f.requireDropped(client, packet, client, expiredTable)
		}
	}
	f.requireDropped(client, newRoutedPacket(client, parseIP("10.0.3.1")), client, flow.TableRoutes)
	f.requireDropped(client, newRoutedPacket(client, parseIP("10.0.2.99")), client, flow.TableNeighbors)
	f.requireDropped(client, newRoutedPacket(client, gateways[1]), client, flow.TableRemoteSwitch)

	// The other network's MACs, its router interface included, are not reachable by switching.
	for _, mac := range []entry.MAC{local.getMAC(), getMAC(gateways[2])} {
		packet := newPacket(client, local, udp, 53)
		packet.DestinationMAC = mac
		f.requireDropped(client, packet, client, flow.TableRemoteSwitch)
	}
}

func testStaticRoutes(f *fabric) {
	client, peer := newPort(0, 1, 1, "10.0.1.10", open), newPort(0, 2, 2, "10.0.2.10", open)
	gateway, appliance := newPort(1, 1, 2, "10.0.2.20", open), newPort(1, 2, 1, "10.0.1.20", open)
	intent := newTopology(client, peer, gateway, appliance)
	intent.routes = []entry.Route{
		{Destination: parsePrefix("0.0.0.0/0"), Network: 2, NextHop: gateway.ips[0]},
		{Destination: parsePrefix("192.168.0.0/16"), Network: 1, NextHop: appliance.ips[0]},
		{Destination: parsePrefix("192.168.5.5/32"), Network: 2, NextHop: parseIP("10.0.2.99")},
		{Destination: parsePrefix("10.0.2.0/24"), Network: 1, NextHop: appliance.ips[0]},
		{Destination: parsePrefix("10.0.2.128/25"), Network: 1, NextHop: appliance.ips[0]},
	}
	f.installTopology(intent)
	for destination, nextHop := range map[string]*port{"198.51.100.1": gateway, "192.168.5.4": appliance, "10.0.2.10": peer, "10.0.2.200": appliance} {
		f.requireDelivered(client, nextHop, newRoutedPacket(client, parseIP(destination)))
	}
	f.requireDropped(client, newRoutedPacket(client, parseIP("192.168.5.5")), client, flow.TableNeighbors)
	f.requireDropped(client, newRoutedPacket(client, parseIP("239.1.1.1")), client, flow.TableRoutes)
	f.requireDropped(client, newRoutedPacket(client, parseIP("255.255.255.255")), client, flow.TableRoutes)
}

func testHairpin(f *fabric) {
	source := newPort(0, 1, 1, "10.0.1.10", open)
	source.ips = append(source.ips, parseIP("10.0.1.11"))
	intent := newTopology(source)
	f.installTopology(intent)
	packet := newRoutedPacket(source, source.ips[1])
	require.Equal(f, getMAC(gateways[1]), f.requireConnected(source, source, packet).SourceMAC)
	f.requireDropped(source, newPacket(source, source, udp, 54), source, flow.TableOutput)

	// The connection that the egress stage commits does not satisfy the ingress stage.
	source.groups = []group{clients}
	f.installTopology(intent)
	packet.DestinationPort++
	f.requireDropped(source, packet, source, flow.TableGroups)
}

func testTenantIsolation(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", servers)
	nonMember := newPort(0, 2, 1, "10.0.1.11", open)
	// These have the addresses of client, nonMember and server.
	foreignClient, foreignMember := newPort(0, 3, 3, "10.0.1.10", foreign), newPort(0, 4, 3, "10.0.1.11", foreign)
	foreignServer := newPort(1, 2, 3, "10.0.1.50", foreign)
	f.installTopology(newTopology(client, server, nonMember, foreignClient, foreignMember, foreignServer))

	query := newPacket(client, server, udp, 53)
	f.requireConnected(foreignClient, foreignServer, query)
	f.requireDropped(server, query.NewReply(), server, flow.TableGroups)
	f.requireConnected(client, server, query)
	f.requireConnected(foreignMember, foreignServer, newPacket(foreignMember, foreignServer, tcp, 80))
	f.requireDropped(nonMember, newPacket(nonMember, server, tcp, 80), server, flow.TableGroups)

	query.DestinationMAC = getMAC(gateways[1])
	f.requireDropped(foreignClient, query, foreignClient, flow.TableRemoteSwitch)
}

func testUndeliverableFrames(f *fabric) {
	source, unbound := newPort(0, 1, 1, "10.0.1.10", open), newPort(-1, 0, 1, "10.0.1.11", open)
	moved := newPort(1, 1, 1, "10.0.1.12", open)
	intent := newTopology(source, unbound, moved, newPort(1, 2, 2, "10.0.2.10", open), newPort(1, 3, 3, "10.0.1.12", foreign))
	f.installTopology(intent)
	packet := newPacket(source, moved, udp, 53)
	for _, packet.DestinationMAC = range []entry.MAC{unbound.getMAC(), 0xffffffffffff, 0x01005e000001} {
		f.requireDropped(source, packet, source, flow.TableRemoteSwitch)
	}

	// Hypervisor 1 learns first that the port has left, and must not forward the packet again.
	packet = newPacket(source, moved, udp, 53)
	intent.ports[2] = newPort(0, 2, 1, "10.0.1.12", open)
	f.installTable(1, intent.compileTable(1))
	f.requireDropped(source, packet, moved, flow.TableLocalSwitch)

	// Nor does it route a packet from the tunnel, even one for the router's MAC.
	packet = newRoutedPacket(source, parseIP("10.0.2.10"))
	f.installTable(0, append(slices.DeleteFunc(intent.compileTable(0), func(current flow.Flow) bool {
		rule := current.Expand()
		return rule.Table == flow.TableRouterInput && len(rule.Matches) > 0
	}), flow.AppendRemoteMAC(nil, 1, entry.MACLocation{MAC: packet.DestinationMAC, TunnelIP: getTunnelIP(1)})[0]))
	f.requireDropped(source, packet, moved, flow.TableLocalSwitch)
}

func testBindings(f *fabric) {
	first, second, absent := newPort(0, 1, 1, "10.0.1.10", open), newPort(0, 2, 1, "10.0.1.11", open), newPort(0, 3, 1, "10.0.1.12", open)
	topology := newTopology(first, second, absent)
	topology.featureVersion = f.featureVersion
	records := topology.getRecords(0)
	compiler := pipeline.New()
	compiler.SetBindings(vswitch.Bindings{{Low: 1}: 4, {Low: 2}: 1})
	f.installTable(0, compiler.Compile(slices.Values(records)))

	first.slot, second.slot = 4, 1 // The fabric addresses OpenFlow ports.
	f.requireConnected(first, second, newPacket(first, second, udp, 53))
	f.requireDelivered(first, first, newRoutedPacket(first, first.ips[0]))
	f.requireDropped(first, newPacket(first, absent, udp, 53), absent, flow.TableOutput)
	f.requireDropped(absent, newPacket(absent, first, udp, 53), absent, flow.TableClassify)
}
