package ovscluster

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// runOnEachDatapath runs test on the userspace datapath, and on the kernel's.
func runOnEachDatapath(t *testing.T, test func(*testing.T)) {
	t.Run("kernel", func(t *testing.T) { runInGuest(t, test) })
	t.Run("userspace", func(t *testing.T) {
		clustertest.RunInParallel(t)
		test(t)
	})
}

// newIPv6GatewaySite returns a site whose router has a dual-stack gateway on hv-0, and the results of configureOutsideIPv6.
func newIPv6GatewaySite(t *testing.T) (s *gatewaySite, upstream, remote *machine) {
	s = &gatewaySite{providerSite: newProviderSite(t), router: newDualStackRouter()}
	upstream, remote = s.addProviderIPv6(t, "")
	s.router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String(), getIPv6(gatewayIP).String()}}
	s.createGateway(t)
	upstream.MustRun(t, "ip route add 2001:db8::/46 via %s", getIPv6(gatewayIP))
	return s, upstream, remote
}

func TestOutsideIPv6AddressIsNoMemberByAPair(t *testing.T) {
	runOnEachDatapath(t, func(t *testing.T) {
		s, upstream, remote := newIPv6GatewaySite(t)
		s.applyIntent(t, newGroup("red", "members",
			&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, RemoteGroup: "members"}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6, RemoteGroup: "members"},
			&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: 80})...)
		member, server := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "members"), s.addIPv6Machine(t, 1, "red-1", "10.0.1.11", "members")
		s.addPair(t, member, remote.ip.String()+"/128", "")
		member.MustRun(t, "ip address add %s dev lo", remote.ip)
		received := server.startCapture(t)
		upstream.requireConnection(t, server, 80)
		require.Empty(t, received.selectPackets(func(packet gopacket.Packet) bool { return packet.Data()[6]&1 == 1 }), "frames with a multicast source MAC")

		require.False(t, remote.canSendDatagram(t, remote.ip, server, silenceDuration), "the outside source has passed for a member")
		require.False(t, server.canSendDatagram(t, server.ip, remote, silenceDuration), "the outside destination has passed for a member")
		require.True(t, member.canSendDatagram(t, remote.ip, server, deliveryTimeout), "the member sends from its pair")
	})
}

func TestMessagesThatTheSwitchCannotParseAreDropped(t *testing.T) {
	runOnEachDatapath(t, func(t *testing.T) {
		s := newProviderSite(t)
		upstream, _ := s.addProviderIPv6(t, "")
		sender, victim := s.addIPv6Machine(t, 0, "public", "198.51.100.20", "open6"), s.addIPv6Machine(t, 1, "public", "198.51.100.21", "open6")
		sender.waitForPing(t, upstream)

		marker := []byte("forged")
		advertise := func(target netip.Addr, options ...layers.ICMPv6Option) {
			frame := ipv6Frame{sourceMAC: sender.port.Mac, destinationMAC: "02:00:00:00:ff:01", source: sender.ip, destination: upstream.ip}
			var encoded []byte
			for _, option := range append(options, layers.ICMPv6Option{Type: 253, Data: marker}) {
				encoded = append(append(encoded, byte(option.Type), 1), option.Data...)
			}
			sender.sendIPv6Frames(t, frame.withICMP(t, layers.ICMPv6TypeNeighborAdvertisement, &layers.ICMPv6NeighborAdvertisement{Flags: 0x20, TargetAddress: target.AsSlice()}, gopacket.Payload(encoded)))
		}
		ownMAC, otherMAC := parseMAC(sender.port.Mac).AsSlice(), parseMAC(victim.port.Mac).AsSlice()
		ownOption, otherOption := layers.ICMPv6Option{Type: layers.ICMPv6OptTargetAddress, Data: ownMAC}, layers.ICMPv6Option{Type: layers.ICMPv6OptTargetAddress, Data: otherMAC}
		received := upstream.startCapture(t)
		requireOwnMAC := func(option layers.ICMPv6Option) {
			countArrived := func() int {
				return len(received.selectPackets(func(packet gopacket.Packet) bool {
					return bytes.HasSuffix(packet.Data(), slices.Concat(ownMAC, []byte{253, 1}, marker))
				}))
			}
			count := countArrived()
			advertise(sender.ip, option)
			ovstest.WaitUntil(t, "the advertisement has arrived with the port's MAC", func() bool { return countArrived() > count })
			sender.waitForPing(t, upstream)
		}

		// The cached flows of a valid advertisement must admit no other target.
		requireOwnMAC(ownOption)
		stop := upstream.countFrames(t, marker)
		for _, option := range []layers.ICMPv6Option{ownOption, otherOption} {
			advertise(netip.MustParseAddr("2001:db8:100::222"), option)
		}
		sender.waitForPing(t, upstream)
		require.Zero(t, stop(), "advertisements of another address")
		requireOwnMAC(otherOption)

		s.addPair(t, sender, "::/0", "")
		s.addPair(t, sender, "0.0.0.0/0", "")
		stop = upstream.countFrames(t, marker)
		advertise(victim.ip, ownOption, ownOption)
		advertise(sender.ip, otherOption, otherOption)
		advertise(sender.ip, layers.ICMPv6Option{Type: layers.ICMPv6OptSourceAddress, Data: ownMAC}, otherOption)
		advertise(sender.ip, layers.ICMPv6Option{Type: layers.ICMPv6OptTargetAddress, Data: make([]byte, 6)}, otherOption)
		// Linux accepts the hardware type of IEEE 802 networks too.
		victimIP := netip.MustParseAddr(victim.port.Ips[0]).AsSlice()
		sender.sendFrames(t, 1, unix.ETH_P_ARP, func(int) []byte {
			return slices.Concat([]byte{0, unix.ARPHRD_IEEE802, 8, 0, 6, 4, 0, 1}, ownMAC, victimIP, make([]byte, 6), victimIP, marker)
		})
		sender.waitForPing(t, upstream)
		sender.waitForPing(t, victim)
		require.Zero(t, stop(), "forged frames on the physical network")
	})
}
