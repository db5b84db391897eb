package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

func TestHostStackIsClosedToGuests(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	guest := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	neighbor := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	host := &machine{Namespace: s.hosts[0].Namespace, ip: netip.MustParseAddr(getTunnelIP(0))}
	const deviceMAC = "02:00:00:00:00:ff"
	host.MustRun(t, "ip link set %s address %s", guest.device, deviceMAC)
	host.MustRun(t, "ip route add %s dev %s", guest.ip, guest.device) // For the reverse path filter.
	guest.MustRun(t, "ip route add %s dev eth0", host.ip)
	requireClosed := func() {
		t.Helper()
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
		guest.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", host.ip, deviceMAC)
		require.False(t, guest.canSendDatagram(t, guest.ip, host, silenceDuration), "IPv4")
		guest.MustRun(t, "ip neighbor delete %s dev eth0", host.ip)
		require.False(t, guest.canPing(host, ""))
		neighbors, err := guest.Run("ip neighbor show %s", host.ip)
		require.NoError(t, err)
		require.NotContains(t, neighbors, deviceMAC, "ARP")
		guest.waitForPing(t, neighbor)
	}
	requireClosed()

	host.MustRun(t, "nft flush ruleset")
	ovstest.WaitUntil(t, "the agent has restored its tables", func() bool {
		ruleset, _ := host.Run("nft list ruleset")
		return strings.Count(ruleset, `"`+guest.device+`"`) == 2
	})
	requireClosed()
	host.MustRun(t, "nft add table inet unrelated")
	requireClosed()
	require.Equal(t, 1, strings.Count(s.readAgentLog(t), "restore nftables table holdfast-br-int"))

	// The control: the filter outlives the agent, and is all that stops the packet.
	s.Agents[0].Kill()
	guest.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", host.ip, deviceMAC)
	require.False(t, guest.canSendDatagram(t, guest.ip, host, silenceDuration))
	host.MustRun(t, "nft flush ruleset")
	require.True(t, guest.canSendDatagram(t, guest.ip, host, deliveryTimeout))
}

func TestSmallFragmentsPass(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	for _, mtu := range []int{1000, 576} {
		source.MustRun(t, "ip link set eth0 mtu %d", mtu)
		receiver, payload := destination.listenUDP(t, destination.ip), make([]byte, 3000)
		sender := source.listenUDP(t, source.ip)
		// The userspace datapath releases a reassembled datagram only with a later packet.
		waitForDatagram(t, fmt.Sprint("a datagram arrives at MTU ", mtu), sender, receiver, payload)
	}
}

func waitForDatagram(t *testing.T, description string, sender, receiver *net.UDPConn, payload []byte) {
	ovstest.WaitUntil(t, description, func() bool {
		_, err := sender.WriteTo(payload, receiver.LocalAddr())
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		length, err := receiver.Read(make([]byte, 2*len(payload)))
		return err == nil && length == len(payload)
	})
}
