package ovscluster

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestStreamToAnUnusedAddressUsesNoOtherMeterOfItsGateway(t *testing.T) {
	runOnEachDatapath(t, func(t *testing.T) {
		const gatewaySlot = 1
		s, _, _ := newIPv6GatewaySite(t)
		guest := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open")
		guest.waitForPing(t, s.outside)
		socket, unused := guest.listenUDP(t, guest.ip), net.UDPAddrFromAddrPort(netip.MustParseAddrPort("198.51.100.222:514"))
		ovstest.WaitUntil(t, "the gateway's meter for next hops drops packets", func() bool {
			for range 200 {
				_, err := socket.WriteTo(nil, unused)
				require.NoError(t, err)
			}
			require.Zero(t, s.countMeterDrops(t, gatewaySlot), "drops of the meter that errors pass")
			return s.countMeterDrops(t, 200000+gatewaySlot) > 0
		})
		s.outside.MustRun(t, "ip neighbor flush %s", gatewayIP)
		guest.waitForPing(t, s.outside)
		require.Zero(t, s.countMeterDrops(t, 100000+gatewaySlot), "drops of the meter that ARP for the gateway passes")
	})
}

// The switch rewrites the option of each message, which the kernel datapath does in the slow path.
func TestNeighborMessagesOfOnePortCannotExhaustTheSharedMeters(t *testing.T) {
	runOnEachDatapath(t, func(t *testing.T) {
		const messageCount, interfaceCount, replyMeter = 1500, 3, 60003
		s := newProviderSite(t)
		upstream, _ := s.addProviderIPv6(t, "")
		s.addIPv6Machine(t, 0, "public", "198.51.100.20", "open6").waitForPing(t, upstream)
		sender := s.addIPv6Machine(t, 1, "public", "198.51.100.21", "open6")
		sender.port.Tenant, sender.port.SecurityGroups = "blue", nil
		s.applyIntent(t, append(newGroup("blue", "blue"), intenttest.Put(sender.port))...)

		marker, mac := []byte("marked"), parseMAC(sender.port.Mac).AsSlice()
		markerOption := gopacket.Payload(append([]byte{253, 1}, marker...))
		frame := ipv6Frame{sourceMAC: sender.port.Mac, source: sender.ip, destination: upstream.ip}
		advertisement := frame.withICMP(t, layers.ICMPv6TypeNeighborAdvertisement, &layers.ICMPv6NeighborAdvertisement{
			TargetAddress: sender.ip.AsSlice(), Options: layers.ICMPv6Options{{Type: layers.ICMPv6OptTargetAddress, Data: mac}},
		}, markerOption)
		solicitation := frame.withICMP(t, layers.ICMPv6TypeNeighborSolicitation, &layers.ICMPv6NeighborSolicitation{
			TargetAddress: netip.MustParseAddr("2001:db8:100::222").AsSlice(), Options: layers.ICMPv6Options{{Type: layers.ICMPv6OptSourceAddress, Data: mac}},
		}, markerOption)
		// countForwarded returns the messages that the physical network gets, and the most that the port's meter admits in that time.
		countForwarded := func(message ipv6Frame, destinationMAC string) (count, maxCount int) {
			message.destinationMAC = destinationMAC
			stop, start := upstream.countFrames(t, marker), time.Now()
			sender.sendIPv6Frames(t, slices.Repeat([]ipv6Frame{message}, messageCount)...)
			time.Sleep(silenceDuration)
			return stop() / interfaceCount, 150 + int(50*time.Since(start).Seconds())
		}
		// No machine has these MACs, so the physical network floods the frames.
		for destinationMAC, message := range map[string]ipv6Frame{"0e:4c:00:00:00:09": advertisement, "02:ee:00:00:00:09": solicitation} {
			count, maxCount := countForwarded(message, destinationMAC)
			require.Positive(t, count, "messages to %s", destinationMAC)
			require.LessOrEqual(t, count, maxCount, "messages to %s", destinationMAC)
		}
		count, _ := countForwarded(advertisement, "02:ee:00:00:00:09")
		require.Positive(t, count, "advertisements to a machine")
		require.Zero(t, s.countMeterDrops(t, replyMeter), "drops of the meter that ARP replies pass on another hypervisor")
	})
}
