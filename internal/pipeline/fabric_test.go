package pipeline_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

const hypervisorCount = 2

// fabric sends packets through traced switches and, if ovs is set, also through Open vSwitch.
type fabric struct {
	*testing.T
	switches       []*trace.Switch
	ovs            []*ovsHypervisor
	featureVersion uint32
}

// installTopology replaces the tables and keeps the connections.
func (f *fabric) installTopology(topology *topology) {
	topology.featureVersion = f.featureVersion
	for hypervisor := range hypervisorCount {
		f.installTable(hypervisor, topology.compileTable(hypervisor))
	}
}

func (f *fabric) installTable(hypervisor int, flows []flow.Flow) {
	if hypervisor == len(f.switches) {
		f.switches = append(f.switches, trace.NewSwitch(nil))
	}
	f.switches[hypervisor].SetFlows(flows)
	if f.ovs != nil {
		f.ovs[hypervisor].replaceFlows(f.T, flows)
	}
}

// sendPacket returns the final result and the hypervisor that produced it.
func (f *fabric) sendPacket(source *port, packet trace.Packet) (result trace.Result, hypervisor int) {
	f.Helper()
	hypervisor = source.hypervisor
	path, err := trace.FollowPacket(f.switches[hypervisor], uint32(source.slot), packet, func(tunnelIP entry.IP) (*trace.Switch, error) {
		hypervisor = int(tunnelIP - getTunnelIP(0))
		return f.switches[hypervisor], nil
	})
	require.NoError(f, err)
	if f.ovs != nil {
		f.compareWithOVS(source, packet, path)
	}
	return path.GetLast(), hypervisor
}

func (f *fabric) compareWithOVS(source *port, packet trace.Packet, path trace.Path) {
	f.Helper()
	isReply := packet.DestinationPort == ephemeralPort
	sent := f.ovs[source.hypervisor].exchangeFrame(f.T, uint32(source.slot), encodeFrame(packet, isReply))
	if first := path[0]; first.Verdict == trace.Tunneled {
		require.Len(f, sent, 1, "ports that sent %s", packet)
		require.Len(f, sent[underlayPort], 1, "Geneve frames for %s", packet)
		const vniOffset = 14 + 20 + 8 + 4
		frame := sent[underlayPort][0]
		require.Equal(f, encodeFields(first.VNI<<8, encodeFrame(first.Packet, isReply)), frame[vniOffset:], "VNI and inner frame of %s", packet)
		sent = f.ovs[first.TunnelIP-getTunnelIP(0)].exchangeFrame(f.T, underlayPort, frame)
	}
	expected := map[uint32][][]byte{}
	if last := path.GetLast(); last.Verdict != trace.Dropped {
		expected[last.Port] = [][]byte{encodeFrame(last.Packet, isReply)}
	}
	require.Equal(f, expected, sent, "frames for %s", packet)
}

// requireDelivered returns the packet that destination received.
func (f *fabric) requireDelivered(source, destination *port, packet trace.Packet) trace.Packet {
	f.Helper()
	result, hypervisor := f.sendPacket(source, packet)
	require.Equal(f, trace.Delivered, result.Verdict, "%s was %s", packet, result)
	require.Equal(f, []int{destination.hypervisor, int(destination.slot)}, []int{hypervisor, int(result.Port)}, "hypervisor and port of %s", packet)
	return result.Packet
}

// requireConnected sends packet and its reply, and returns the packet that destination received.
func (f *fabric) requireConnected(source, destination *port, packet trace.Packet) trace.Packet {
	f.Helper()
	received := f.requireDelivered(source, destination, packet)
	f.requireDelivered(destination, source, received.NewReply())
	return received
}

// requireDropped also checks that the table belongs to the hypervisor of location.
func (f *fabric) requireDropped(source *port, packet trace.Packet, location *port, table flow.Table) {
	f.Helper()
	if table == flow.TableDirection && f.featureVersion >= intent.FeatureVersion2 {
		table = flow.TableOwners // It is the first that needs a valid packet.
	}
	result, hypervisor := f.sendPacket(source, packet)
	require.Equal(f, trace.Dropped, result.Verdict, "%s was %s", packet, result)
	require.Equal(f, table, result.Table, "%s was %s", packet, result)
	require.Equal(f, location.hypervisor, hypervisor, "hypervisor that dropped %s", packet)
}

const ephemeralPort = 40000

// newPacket addresses destination, through the gateway if it is in another network.
func newPacket(source, destination *port, protocol uint8, destinationPort uint16) trace.Packet {
	packet := newRoutedPacket(source, destination.ips[0])
	if source.network == destination.network {
		packet.DestinationMAC = destination.getMAC()
	}
	packet.Protocol, packet.DestinationPort = protocol, destinationPort
	if protocol == flow.ProtocolICMP {
		packet.SourcePort = 0
	}
	return packet
}

// newRoutedPacket returns a DNS query to the MAC of source's gateway.
func newRoutedPacket(source *port, destinationIP entry.IP) trace.Packet {
	return trace.NewIPPacket(source.getMAC(), getMAC(gateways[source.network]), trace.Tuple{
		SourceIP: source.ips[0], DestinationIP: destinationIP, Protocol: udp, SourcePort: ephemeralPort, DestinationPort: 53,
	})
}

// newICMPError returns the error that the receiver of a packet sends about it.
func newICMPError(received trace.Packet) trace.Packet {
	message := received.NewReply()
	message.Protocol, message.SourcePort, message.DestinationPort = flow.ProtocolICMP, 0, 0
	message.ICMP, message.Quoted = trace.ICMPError, received.Tuple
	return message
}
