package pipeline_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// isolationScenarios need feature version 2. No zone is flushed in them, so they
// also cover the time between a write and its flush.
var isolationScenarios = map[string]func(*fabric){
	"RemoteOwnerLocal":      func(f *fabric) { testRemoteOwner(f, newPort(0, 2, 1, "10.0.1.50", open)) },
	"RemoteOwnerTunnel":     func(f *fabric) { testRemoteOwner(f, newPort(1, 1, 1, "10.0.1.50", open)) },
	"RemoteOwnerRouted":     func(f *fabric) { testRemoteOwner(f, newPort(1, 1, 2, "10.0.2.50", open)) },
	"FormerMemberLocal":     func(f *fabric) { testFormerMember(f, 0) },
	"FormerMemberTunnel":    func(f *fabric) { testFormerMember(f, 1) },
	"PortChangesTenant":     testPortChangesTenant,
	"AddressLeavesPort":     testAddressLeavesPort,
	"RaiseKeepsConnections": testRaiseKeepsConnections,
	"BothZonesChangeOwners": testBothZonesChangeOwners,
	"PeerMigration":         testPeerMigrationKeepsConnection,
}

func testRemoteOwner(f *fabric, server *port) {
	client := newPort(0, 1, 1, "10.0.1.10", clients)
	f.installTopology(newTopology(client, server))
	query := newPacket(client, server, udp, 53)
	received := f.requireConnected(client, server, query)
	echo := f.requireConnected(client, server, newPacket(client, server, icmp, 0))

	server.generation++
	f.installTopology(newTopology(client, server))
	f.requireDropped(server, echo.NewReply(), server, flow.TableOwners)
	for range 2 {
		f.requireDropped(server, received.NewReply(), client, flow.TableGroups)
	}
	f.requireDelivered(client, server, query)
	f.requireDelivered(server, client, received.NewReply())

	// An ICMP error neither passes on a former owner's entry nor takes it over.
	server.generation++
	f.installTopology(newTopology(client, server))
	f.requireDropped(client, newICMPError(query.NewReply()), client, flow.TableReplace)
	f.requireDropped(server, newICMPError(received), server, flow.TableReplace)
	f.requireDropped(server, received.NewReply(), client, flow.TableGroups)
}

func testFormerMember(f *fabric, serverHypervisor int) {
	member, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(serverHypervisor, 2, 1, "10.0.1.50", servers, clients)
	f.installTopology(newTopology(member, server))
	query := newPacket(member, server, udp, 53)
	f.requireConnected(member, server, query)

	successor := newPort(0, 3, 1, "10.0.1.10", open)
	f.installTopology(newTopology(successor, server))
	f.requireDropped(successor, query, server, flow.TableGroups)
	f.requireConnected(server, successor, query.NewReply())
}

func testPortChangesTenant(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", open)
	foreignClients := group{6, 2, 2}
	foreignServer := newPort(1, 2, 3, "10.0.1.50", foreign)
	intent := newTopology(client, server, foreignServer)
	intent.rules[foreignClients] = intent.rules[clients]
	f.installTopology(intent)
	query := newPacket(client, server, udp, 53)
	f.requireConnected(client, server, query)

	client.network, client.groups = 3, []group{foreignClients}
	f.installTopology(intent)
	f.requireDropped(foreignServer, query.NewReply(), client, flow.TableGroups)
}

// The server's ARP cache still has the MAC of the address's former port.
func testAddressLeavesPort(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", open)
	client.ips = append(client.ips, parseIP("10.0.1.11"))
	f.installTopology(newTopology(client, server))
	query := newPacket(client, server, udp, 53)
	query.SourceIP = client.ips[1]
	f.requireConnected(client, server, query)

	client.ips = client.ips[:1]
	f.installTopology(newTopology(client, server, newPort(0, 2, 1, "10.0.1.11", clients)))
	f.requireDropped(server, query.NewReply(), client, flow.TableGroups)
}

func testRaiseKeepsConnections(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", servers)
	topology, query := newTopology(client, server), newPacket(client, server, udp, 53)
	f.featureVersion = intent.FeatureVersion1
	f.installTopology(topology)
	f.requireConnected(client, server, query)

	f.featureVersion = intent.FeatureVersion2
	f.installTopology(topology)
	f.requireDelivered(server, client, query.NewReply())
	// That reply gave the entries their owners.
	client.generation++
	f.installTopology(topology)
	f.requireDropped(server, query.NewReply(), server, flow.TableGroups)
}

// This takes six recirculations, the limit of the userspace datapath.
func testBothZonesChangeOwners(f *fabric) {
	first, second := newPort(0, 1, 1, "10.0.1.10", open), newPort(0, 2, 2, "10.0.2.10", open)
	f.installTopology(newTopology(first, second))
	received := f.requireConnected(first, second, newPacket(first, second, udp, 53))
	first.generation++
	f.installTopology(newTopology(first, second))
	f.requireConnected(second, first, received.NewReply())
}

func testPeerMigrationKeepsConnection(f *fabric) {
	client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(0, 2, 1, "10.0.1.50", open)
	f.installTopology(newTopology(client, server))
	query := newPacket(client, server, udp, 53)
	f.requireConnected(client, server, query)
	server.hypervisor = 1
	f.installTopology(newTopology(client, server))
	f.requireDelivered(server, client, query.NewReply())
}

func TestTunnelInputChecksBothAddresses(t *testing.T) {
	source, destination := newPort(0, 1, 1, "10.0.1.10", open), newPort(1, 1, 1, "10.0.1.11", open)
	topology := newTopology(source, destination)
	topology.featureVersion = intent.FeatureVersion2
	device, packet := trace.NewSwitch(topology.compileTable(1)), newPacket(source, destination, udp, 53)
	for tunnel, expectedTable := range map[trace.Tunnel]flow.Table{
		{SourceIP: getTunnelIP(0), TunnelIP: getTunnelIP(1), VNI: 1}: flow.TableOutput,
		{SourceIP: getTunnelIP(2), TunnelIP: getTunnelIP(1), VNI: 1}: flow.TableTunnelSource,
		{SourceIP: getTunnelIP(0), TunnelIP: getTunnelIP(2), VNI: 1}: flow.TableClassify,
	} {
		require.Equal(t, expectedTable, device.ReceiveFromTunnel(tunnel, packet).Table, "%+v", tunnel)
	}
}
