package ovscluster

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestPacketsForOtherDHCPServersFollowTheRules(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.applyIntent(t, append(newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"}),
		intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: "10.0.1.1"}}))...)
	server, client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "client")
	serverEnd, relayEnd := server.openEndpoint(t, server.ip, 67), client.openEndpoint(t, client.ip, 67)
	require.False(t, serverEnd.canReach(t, relayEnd, silenceDuration), "the relay agent has no ingress rule")
	relayEnd.requireExchange(t, serverEnd)
	client.openEndpoint(t, client.ip, 68).requireExchange(t, serverEnd)

	// The physical relay agent has the IP of the provider network's DHCP server.
	direct := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	s.outside.openEndpoint(t, s.outside.ip, 67).requireExchange(t, direct.openEndpoint(t, direct.ip, 67))
}

func TestFrameWithVLANIDZeroCountsAsUntagged(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.hosts[0].MustRun(t, "ovs-vsctl set Open_vSwitch . other_config:vlan-limit=2")
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
		Id: "tagged", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: 100},
	}))
	private, peer := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	direct, tagged := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 0, "tagged", "198.51.100.30", "red-open")
	floatingIP := s.putFloatingIP(t, "198.51.100.10", private).ip
	peer.waitForPing(t, private)

	priorityTag, port := []byte{0x81, 0, 3 << 5, 0}, uint16(5000)
	isDelivered := func(sender, receiver *machine, ip netip.Addr, destinationMAC entry.MAC, tags []byte, timeout time.Duration) bool {
		port++
		receiverEnd := receiver.openEndpoint(t, receiver.ip, port)
		header := slices.Concat([]byte{0x45, 0, 0, 28, 0, 1, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, sender.ip.AsSlice(), ip.AsSlice())
		binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
		sourceMAC, _ := net.ParseMAC(getMAC(sender.ip)) // getMAC has formatted it.
		frame := slices.Concat(destinationMAC.AsSlice(), sourceMAC, tags, []byte{8, 0}, header, binary.BigEndian.AppendUint64(nil, 5000<<48|uint64(port)<<32|8<<16))
		sender.sendRawFrames(t, "eth0", 3, func(int) []byte { return frame })
		require.NoError(t, receiverEnd.SetReadDeadline(time.Now().Add(timeout)))
		_, err := receiverEnd.Read(make([]byte, 1))
		return err == nil
	}
	getPortMAC := func(m *machine) entry.MAC { return 2<<40 | entry.MAC(entry.NewIP(m.ip)) }
	require.True(t, isDelivered(s.outside, direct, direct.ip, getPortMAC(direct), priorityTag, deliveryTimeout), "to a provider port")
	require.True(t, isDelivered(s.outside, private, floatingIP, entry.GetFloatingMAC(entry.NewIP(floatingIP)), priorityTag, deliveryTimeout), "to a floating IP")
	require.True(t, isDelivered(peer, private, private.ip, getPortMAC(private), priorityTag, deliveryTimeout), "from a guest")
	vlanTag := []byte{0x81, 0, 0, 100}
	require.True(t, isDelivered(s.outside, tagged, tagged.ip, getPortMAC(tagged), vlanTag, deliveryTimeout), "in VLAN 100")
	require.False(t, isDelivered(s.outside, tagged, tagged.ip, getPortMAC(tagged), slices.Concat(priorityTag, vlanTag), silenceDuration), "a second tag selects no network")
}
