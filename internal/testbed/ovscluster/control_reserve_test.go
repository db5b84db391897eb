package ovscluster

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestGuestAtItsBandwidthLimitKeepsItsLeaseAndItsNeighbors(t *testing.T) {
	runOnEachDatapath(t, func(t *testing.T) {
		const slot, limitKbps, reserveKbit = 1, 1, 64
		s := newSite(t)
		s.addDualStackTenant(t)
		network := newDualStackNetwork(1, nil)
		network.Dhcp = &holdfastv1.DHCP{Gateway: "10.0.1.1"}
		s.applyIntent(t, intenttest.Put(network))
		guest, peer := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 0, "red-1", "10.0.1.11", "open6")
		guest.waitForPing(t, peer)
		guest.port.Bandwidth = &holdfastv1.Bandwidth{EgressKbps: limitKbps, IngressKbps: limitKbps, BurstKbit: limitedBurstKbit}
		start := time.Now()
		s.applyIntent(t, intenttest.Put(guest.port))
		// exhaustMeter returns when the meter has dropped an empty datagram.
		exhaustMeter := func(sender, receiver *machine, portNumber uint16, payload []byte, meter int) {
			socket, address := sender.listenUDP(t, sender.ip), net.UDPAddrFromAddrPort(netip.AddrPortFrom(receiver.ip, portNumber))
			for _, content := range [][]byte{payload, nil} {
				dropCount := s.countMeterDrops(t, meter)
				ovstest.WaitUntil(t, "the meter drops datagrams", func() bool {
					for range 30 {
						_, err := socket.WriteTo(content, address)
						require.NoError(t, err)
					}
					return s.countMeterDrops(t, meter) > dropCount
				})
			}
		}
		exhaustMeter(guest, peer, 9, make([]byte, 1200), 400000+slot)
		exhaustMeter(peer, guest, 9, make([]byte, 1200), 500000+slot)

		require.Contains(t, guest.at("10.0.1.10").requestLease(t, ""), "10.0.1.10")
		guest.MustRun(t, "ip -6 neighbor flush dev eth0")
		_, err := guest.listenUDP(t, guest.ip).WriteTo(nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer.ip, 9)))
		require.NoError(t, err)
		guest.waitForText(t, "ip -6 neighbor show "+peer.ip.String(), peer.port.Mac, true)
		require.Zero(t, s.countMeterDrops(t, 600000+slot)+s.countMeterDrops(t, 700000+slot), "drops of the meters that have the reserve")

		// The port number of DHCPv6 gains only the reserve.
		payload := append([]byte("marked"), make([]byte, 1250-62-6)...)
		stop := peer.countFramesFrom(t, payload[:6], "eth0")
		exhaustMeter(guest, peer, 547, payload, 600000+slot)
		require.LessOrEqual(t, float64(10*stop()), 2*reserveKbit+(limitKbps+reserveKbit)*time.Since(start).Seconds(), "kbit above the exhausted limit")
	})
}
