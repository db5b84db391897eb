package ovscluster

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

const limitedKbps, limitedBurstKbit = 800, 600

// countDeliveredKbit sends 3,000 kbit, each 10 kbit after the previous ones have arrived or 1 ms has passed.
// It returns what has arrived at destination, which has the address target, and the most that the limit admits in that time.
// Until minKbit have arrived, it waits for a stalled switch, and slows down at windowKbit outstanding. A socket of the userspace datapath holds 900.
func (m *machine) countDeliveredKbit(t *testing.T, destination *machine, target netip.Addr, minKbit float64) (deliveredKbit, admittedKbit float64) {
	const packetCount, frameKbit, payloadLength, windowKbit = 300, 10, 1250 - 42, 600
	sender, receiver, payload := m.listenUDP(t, m.ip), destination.listenUDP(t, destination.ip), make([]byte, payloadLength)
	address := net.UDPAddrFromAddrPort(netip.AddrPortFrom(target, receiver.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
	receivePacket := func(timeout time.Duration) bool {
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
		_, err := receiver.Read(payload)
		if err == nil {
			deliveredKbit += frameKbit
		}
		return err == nil
	}
	start := time.Now()
	for index := range packetCount {
		if deliveredKbit < minKbit && float64(index*frameKbit)-deliveredKbit >= windowKbit {
			receivePacket(fullWindowInterval)
		}
		_, err := sender.WriteTo(payload, address)
		require.NoError(t, err)
		for hasPacket := receivePacket(time.Millisecond); hasPacket; {
			hasPacket = receivePacket(100 * time.Microsecond)
		}
	}
	end := time.Now()
	for deliveredKbit < minKbit && receivePacket(deliveryTimeout) || deliveredKbit < packetCount*frameKbit && receivePacket(silenceDuration) {
		end = time.Now()
	}
	return deliveredKbit, limitedBurstKbit + limitedKbps*(end.Sub(start).Seconds()+0.02)
}

func (m *machine) requireLimit(t *testing.T, destination *machine, target netip.Addr, isLimited bool) {
	t.Helper()
	minKbit := map[bool]float64{true: 0.8 * limitedBurstKbit, false: 2700}[isLimited]
	deliveredKbit, admittedKbit := m.countDeliveredKbit(t, destination, target, minKbit)
	t.Logf("%.0f kbit arrived, and the limit admits %.0f", deliveredKbit, admittedKbit)
	require.GreaterOrEqual(t, deliveredKbit, minKbit)
	if isLimited {
		require.LessOrEqual(t, deliveredKbit, admittedKbit)
	}
}

func TestBandwidthLimitsAndDisabledPorts(t *testing.T) {
	clustertest.RunInParallel(t)
	testBandwidthLimitsAndDisabledPorts(t)
}

func testBandwidthLimitsAndDisabledPorts(t *testing.T) {
	s := newProviderSite(t)
	guest, near, far := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	floating := s.putFloatingIP(t, "198.51.100.10", guest)
	for _, peer := range []*machine{near, far, s.outside} {
		guest.waitForPing(t, peer)
	}
	setBandwidth := func(bandwidth *holdfastv1.Bandwidth) {
		guest.port.Bandwidth = bandwidth
		s.applyIntent(t, intenttest.Put(guest.port))
	}
	refillBucket := func() { time.Sleep(time.Second * limitedBurstKbit / limitedKbps) }

	t.Run("egress", func(t *testing.T) {
		setBandwidth(&holdfastv1.Bandwidth{EgressKbps: limitedKbps, BurstKbit: limitedBurstKbit})
		guest.requireLimit(t, far, far.ip, true)
		near.requireLimit(t, guest, guest.ip, false)
	})
	t.Run("ingress", func(t *testing.T) {
		setBandwidth(&holdfastv1.Bandwidth{IngressKbps: limitedKbps, BurstKbit: limitedBurstKbit})
		near.requireLimit(t, guest, guest.ip, true)
		guest.requireLimit(t, near, near.ip, false)
		refillBucket()
		s.outside.requireLimit(t, guest, floating.ip, true)
	})
	t.Run("a changed meter is restored", func(t *testing.T) {
		before := s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-meter br-int meter=500001")
		require.Contains(t, before, "rate=800 burst_size=600")
		s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 mod-meter br-int meter=500001,kbps,burst,band=type=drop,rate=9000,burst_size=600")
		ovstest.WaitUntil(t, "the meter has its rate", func() bool {
			return s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-meter br-int meter=500001") == before
		})
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("a new rate applies, and TCP passes", func(t *testing.T) {
		setBandwidth(&holdfastv1.Bandwidth{IngressKbps: 1_000_000, EgressKbps: 1_000_000})
		far.requireLimit(t, guest, guest.ip, false)
		connection := guest.requireConnection(t, far, 80)
		require.NoError(t, exchangeData(connection, 100_000, deliveryTimeout))
	})
	t.Run("disabled", func(t *testing.T) {
		opener, acceptor := guest.openPair(t, far, 8080)
		guest.port.Disabled = true
		setBandwidth(nil)
		require.False(t, guest.canSendDatagram(t, guest.ip, near, silenceDuration))
		require.False(t, near.canSendDatagram(t, near.ip, guest, silenceDuration))
		require.False(t, s.outside.canPing(floating, ""))
		require.False(t, canSend(acceptor, opener, silenceDuration), "an open connection")
		s.waitForCommand(t, exitCheckFailed, "the port is disabled", "wait %s --timeout 1s", guest.port.Id)
		guest.port.Disabled = false
		setBandwidth(nil)
		require.NoError(t, opener.SetReadDeadline(time.Now().Add(deliveryTimeout)))
		_, err := io.ReadFull(opener, make([]byte, 1))
		require.NoError(t, err, "the connection continues")
	})
}

func TestLimitsApplyToIPv6AndGateways(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	s.addDualStackTenant(t)
	router := newDualStackRouter()
	router.Gateway = s.router.Gateway
	s.applyIntent(t, intenttest.Put(router))
	guest, far := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6", "red-open"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.10", "open6")
	guest.waitForPing(t, far)
	guest.waitForPing(t, s.remote)
	guest.port.Bandwidth = &holdfastv1.Bandwidth{EgressKbps: limitedKbps, IngressKbps: limitedKbps, BurstKbit: limitedBurstKbit}
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.requireLimit(t, far, far.ip, true)
	far.requireLimit(t, guest, guest.ip, true)
	guest.at("10.0.1.10").requireLimit(t, s.remote, remoteAddress, true)

	guest.port.Disabled = true
	s.applyIntent(t, intenttest.Put(guest.port))
	require.False(t, guest.canSendDatagram(t, guest.ip, far, silenceDuration))
	require.False(t, far.canSendDatagram(t, far.ip, guest, silenceDuration))
	guest.MustRun(t, "ip -6 neighbor flush dev eth0")
	require.False(t, guest.canPing(guest.at("2001:db8:1::1"), ""))
	require.NotContains(t, guest.MustRun(t, "ip -6 neighbor show 2001:db8:1::1"), "lladdr", "the answer to a solicitation")
}
