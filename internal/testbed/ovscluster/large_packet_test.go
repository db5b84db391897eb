package ovscluster

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testLargeDatagramKeepsThePacketConnection needs the kernel datapath, which passes a reassembled datagram to the agent.
func testLargeDatagramKeepsThePacketConnection(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	sender, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), netip.MustParseAddrPort("10.0.2.10:9000")
	var errorSocket net.PacketConn
	require.NoError(t, sender.Enter(func() (err error) {
		errorSocket, err = net.ListenPacket("ip4:icmp", sender.ip.String())
		return err
	}))
	defer errorSocket.Close()
	sender.waitForPing(t, &machine{ip: netip.MustParseAddr("10.0.1.1"), port: sender.port})
	socket := sender.listenUDP(t, sender.ip)
	sender.MustRun(t, "ip route add 10.0.2.0/24 via 10.0.1.1 hoplimit 1")
	for _, size := range []int{65380, 65470, 1} {
		_, err := socket.WriteToUDPAddrPort(make([]byte, size), destination)
		require.NoError(t, err)
	}
	// The error about the last datagram shows that the agent has read the others.
	const timeExceeded, quotedSize = 11, 8 + 20 + 8 + 1
	require.NoError(t, errorSocket.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	for message, size := make([]byte, 1500), 0; size != quotedSize || message[0] != timeExceeded; {
		var err error
		size, _, err = errorSocket.ReadFrom(message)
		require.NoError(t, err)
	}
	log, err := os.ReadFile(filepath.Join(s.hosts[0].Directory, "ovs-vswitchd.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "connection dropped")
}
