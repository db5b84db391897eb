package ovscluster

import (
	"encoding/hex"
	"net"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// testYoungConnectionsMigrate is for the kernel datapath, whose conntrack is stricter than the userspace one.
func testYoungConnectionsMigrate(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp"})...)...)
	peer, guest := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "guest")
	guest.waitForPing(t, peer)
	// Half of all sequence numbers are before that of a transfer packet.
	var abortedPairs [16][2]net.Conn
	for index := range abortedPairs {
		abortedPairs[index][index%2], abortedPairs[index][1-index%2] = guest.openPair(t, peer, 8000+uint16(index))
	}
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	waitForEntry := func(t *testing.T, pattern string) {
		ovstest.WaitUntil(t, "the target has an entry with "+pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"))
		})
	}

	clientEnd, serverEnd := peer.openPair(t, guest, 8080)
	require.True(t, canSend(clientEnd, serverEnd, deliveryTimeout))
	t.Run("TCP that opens during the migration", func(t *testing.T) { waitForEntry(t, "dport=8080.*ESTABLISHED") })
	requester, server := guest.openEndpoint(t, guest.ip, 5000), peer.openEndpoint(t, peer.ip, 5000)
	require.True(t, requester.canReach(t, server, deliveryTimeout))
	t.Run("UDP without a reply", func(t *testing.T) { waitForEntry(t, "dport=5000") })

	guest.switchHypervisor(t)
	require.True(t, server.canReach(t, requester, deliveryTimeout), "the first UDP reply")
	require.True(t, canSend(clientEnd, serverEnd, deliveryTimeout))
	require.True(t, canSend(serverEnd, clientEnd, deliveryTimeout))
	clientEnd, serverEnd = peer.openPair(t, guest, 8081)
	require.True(t, canSend(serverEnd, clientEnd, deliveryTimeout), "TCP that opens after the move")

	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	sendLateTransferPackets(t, s.hosts[1], abortedPairs[:])
	for _, ends := range abortedPairs {
		require.NoError(t, ends[0].(*net.TCPConn).SetLinger(0))
		require.NoError(t, ends[0].Close())
		// Each retransmission of the byte causes another reset.
		require.NoError(t, ends[1].SetDeadline(time.Now().Add(deliveryTimeout)))
		_, err := ends[1].Write([]byte{0})
		if err == nil {
			_, err = ends[1].Read(make([]byte, 1))
		}
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
}

// sendLateTransferPackets does what a cached flow of target does with a transfer packet from the second end of each of pairs.
func sendLateTransferPackets(t *testing.T, target *ovstest.Host, pairs [][2]net.Conn) {
	zone := regexp.MustCompile(`dport=8081\).*zone=(\d+)`).FindStringSubmatch(target.MustRun(t, "ovs-appctl dpctl/dump-conntrack"))
	require.NotNil(t, zone, "the target has no entry with dport=8081")
	var frames []string
	for _, ends := range pairs {
		source, destination := ends[1].LocalAddr().(*net.TCPAddr), ends[1].RemoteAddr().(*net.TCPAddr)
		ethernet := &layers.Ethernet{SrcMAC: make([]byte, 6), DstMAC: make([]byte, 6), EthernetType: layers.EthernetTypeIPv4}
		header := &layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: source.IP, DstIP: destination.IP}
		segment := &layers.TCP{SrcPort: layers.TCPPort(source.Port), DstPort: layers.TCPPort(destination.Port), Seq: 1, Ack: 1, ACK: true, Window: 1<<16 - 1}
		require.NoError(t, segment.SetNetworkLayerForChecksum(header))
		buffer := gopacket.NewSerializeBuffer()
		require.NoError(t, gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, ethernet, header, segment))
		frames = append(frames, hex.EncodeToString(buffer.Bytes()))
	}
	target.MustRun(t, "ovs-ofctl packet-out br-int none ct(zone=%s) %s", zone[1], strings.Join(frames, " "))
}
