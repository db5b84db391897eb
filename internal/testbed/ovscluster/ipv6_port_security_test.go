package ovscluster

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// splitFrame returns the fragments of f, the first of which has firstLength bytes of its payload.
func splitFrame(f ipv6Frame, firstLength int, id byte) []ipv6Frame {
	first, second := f, f
	first.payload, second.payload = f.payload[:firstLength], f.payload[firstLength:]
	return []ipv6Frame{
		first.withHeader(layers.IPProtocolIPv6Fragment, 0, 0, 1, 0, 0, 0, id),
		second.withHeader(layers.IPProtocolIPv6Fragment, 0, byte(firstLength>>8), byte(firstLength), 0, 0, 0, id),
	}
}

// disguiseFrame returns f as it is, behind extension headers, and in fragments that hide its type from a filter (RFC 7113).
func disguiseFrame(f ipv6Frame, id byte) []ipv6Frame {
	padded := f.withHeader(layers.IPProtocolIPv6Destination, 0, 1, 4, 0, 0, 0, 0)
	// The userspace datapath reassembles no first fragment below 1,280 bytes. Each byte of the options is a Pad1.
	long := f.withHeader(layers.IPProtocolIPv6Destination, append([]byte{159}, make([]byte, 1278)...)...)
	return slices.Concat(
		[]ipv6Frame{f, padded, padded.withHeader(layers.IPProtocolIPv6Routing, 0, 253, 0, 0, 0, 0, 0), f.withHeader(layers.IPProtocolIPv6Fragment, 0, 0, 0, 0, 0, 0, id)},
		splitFrame(padded, 8, id+1), splitFrame(padded, 16, id+2), splitFrame(long, 1280, id+3), splitFrame(long, 1288, id+4))
}

func TestIPv6PortSecurity(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6PortSecurity(t)
}

func testIPv6PortSecurity(t *testing.T) {
	s := newSite(t)
	s.addDualStackTenant(t)
	sender, victim := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 1, "red-1", "10.0.1.11", "open6")
	bystander := s.addIPv6Machine(t, 0, "red-1", "10.0.1.12", "open6")
	sender.waitForPing(t, victim)
	victim.waitForPing(t, bystander)
	routerIP, routerMAC := netip.MustParseAddr("2001:db8:1::1"), "02:00:0a:00:01:01"
	victim.waitForPing(t, victim.at(routerIP.String()))

	// Each message ends with an option of an unassigned type that has the marker, so its last fragment has it too.
	marker := []byte("forged")
	markerOption := gopacket.Payload(append([]byte{253, 1}, marker...))
	own := ipv6Frame{sourceMAC: sender.port.Mac, destinationMAC: victim.port.Mac, source: sender.ip, destination: victim.ip}
	from := func(source netip.Addr) ipv6Frame {
		f := own
		f.source = source
		return f
	}
	advertise := func(f ipv6Frame, target netip.Addr, mac string) ipv6Frame {
		return f.withICMP(t, layers.ICMPv6TypeNeighborAdvertisement, &layers.ICMPv6NeighborAdvertisement{
			Flags: 0x20, TargetAddress: target.AsSlice(), Options: layers.ICMPv6Options{{Type: layers.ICMPv6OptTargetAddress, Data: parseMAC(mac).AsSlice()}},
		}, markerOption)
	}
	solicit := func(f ipv6Frame) ipv6Frame {
		return f.withICMP(t, layers.ICMPv6TypeNeighborSolicitation, &layers.ICMPv6NeighborSolicitation{
			TargetAddress: victim.ip.AsSlice(), Options: layers.ICMPv6Options{{Type: layers.ICMPv6OptSourceAddress, Data: parseMAC(sender.port.Mac).AsSlice()}},
		}, markerOption)
	}
	linkLocal, multicast := from(getLinkLocal(sender.port.Mac)), from(getLinkLocal(sender.port.Mac))
	multicast.destinationMAC, multicast.destination = "33:33:00:00:00:01", netip.MustParseAddr("ff02::1")
	routerAdvertisement := &layers.ICMPv6RouterAdvertisement{RouterLifetime: 1800}
	// No port may send these to one with port security.
	claims := []ipv6Frame{
		linkLocal.withICMP(t, layers.ICMPv6TypeRouterAdvertisement, routerAdvertisement, markerOption),
		multicast.withICMP(t, layers.ICMPv6TypeRouterAdvertisement, routerAdvertisement, markerOption),
		linkLocal.withICMP(t, layers.ICMPv6TypeRedirect, &layers.ICMPv6Redirect{TargetAddress: sender.ip.AsSlice(), DestinationAddress: bystander.ip.AsSlice()}, markerOption),
		advertise(own, bystander.ip, sender.port.Mac), advertise(own, routerIP, sender.port.Mac), advertise(own, getLinkLocal(routerMAC), sender.port.Mac),
		solicit(from(bystander.ip)), solicit(from(getLinkLocal(routerMAC))),
	}
	otherMAC := own
	otherMAC.sourceMAC = bystander.port.Mac
	ping := &layers.ICMPv6Echo{Identifier: 1}
	spoofed := []ipv6Frame{
		from(bystander.ip).withICMP(t, layers.ICMPv6TypeEchoRequest, ping, markerOption), otherMAC.withICMP(t, layers.ICMPv6TypeEchoRequest, ping, markerOption),
		from(netip.MustParseAddr("2001:db8:1::99")).withICMP(t, layers.ICMPv6TypeEchoRequest, ping, markerOption),
		advertise(own, netip.MustParseAddr("2001:db8:1::99"), sender.port.Mac), advertise(from(bystander.ip), sender.ip, sender.port.Mac),
	}

	received, id := victim.startCapture(t), byte(0)
	listMarked := func() []gopacket.Packet {
		return received.selectPackets(func(packet gopacket.Packet) bool { return bytes.Contains(packet.Data(), marker) })
	}
	requireDropped := func(frames []ipv6Frame) {
		t.Helper()
		for _, forged := range frames {
			id += 8
			sender.sendIPv6Frames(t, disguiseFrame(forged, id)...)
			sender.waitForPing(t, victim)
			require.Empty(t, listMarked(), "from %s at %s", forged.source, forged.sourceMAC)
		}
	}
	requireDropped(slices.Concat(claims, spoofed))

	sender.port.PortSecurityDisabled, sender.port.SecurityGroups = true, nil
	s.applyIntent(t, intenttest.Put(sender.port))
	requireDropped(claims)
	require.Contains(t, victim.MustRun(t, "ip -6 neighbor show %s", bystander.ip), bystander.port.Mac)
	require.Contains(t, victim.MustRun(t, "ip -6 neighbor show %s", routerIP), routerMAC)

	// A port may advertise its own address, but only with its own MAC. This also shows that the capture sees the marker.
	sender.sendIPv6Frames(t, advertise(own, sender.ip, bystander.port.Mac))
	ovstest.WaitUntil(t, "the advertisement has arrived", func() bool { return len(listMarked()) == 1 })
	require.NotContains(t, string(listMarked()[0].Data()), string(parseMAC(bystander.port.Mac).AsSlice()))
}

// The raise gives no port an IPv6 address, so this is also what a port of an earlier release can do afterwards.
func TestPortWithoutAnIPv6AddressHasNoIPv6(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.addDualStackTenant(t)
	peer := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6", "red-open")
	for _, isUnfiltered := range []bool{false, true} {
		guest := s.createMachine(t, 0, "red-1", map[bool]string{false: "10.0.1.11", true: "10.0.1.12"}[isUnfiltered], "open6", "red-open")
		if guest.port.PortSecurityDisabled = isUnfiltered; isUnfiltered {
			guest.port.SecurityGroups = nil
		}
		s.plugMachine(t, guest, 0)
		guest.waitForLinkLocal(t)
		atGuest, atPeer := guest.startCapture(t), peer.startCapture(t)
		frame := ipv6Frame{sourceMAC: guest.port.Mac, destinationMAC: peer.port.Mac, source: getLinkLocal(guest.port.Mac), destination: peer.ip, hopLimit: 64, nextHeader: 253, payload: make([]byte, 8)}
		guest.sendIPv6Frames(t, frame)
		frame.sourceMAC, frame.destinationMAC, frame.source, frame.destination = frame.destinationMAC, frame.sourceMAC, frame.destination, frame.source
		peer.sendIPv6Frames(t, frame)
		guest.waitForPing(t, peer.at("10.0.1.10"))
		require.Zero(t, atGuest.countProtocol(253)+atPeer.countProtocol(253))
	}
}
