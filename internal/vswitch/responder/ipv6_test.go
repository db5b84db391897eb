package responder

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

func parseIPv6(text string) entry.IPv6 { return entry.NewIPv6(netip.MustParseAddr(text)) }

var (
	subnetIPv6, routerIPv6 = entry.IPv6Prefix{IP: parseIPv6("2001:db8::"), Length: 64}, parseIPv6("2001:db8::1")
	formedIPv6, leasedIPv6 = parseIPv6("2001:db8::ff:fe00:2"), parseIPv6("2001:db8::2")
	localEndpoint          = endpoint{localMAC.ComputeLinkLocal(), localMAC}
)

// newIPv6Fixture gives the local port ip, in a subnet with mode and a lease of 600 s.
func newIPv6Fixture(mode entry.AddressMode, ip entry.IPv6) *fixture {
	f := newFixture()
	for kind, entries := range map[entry.PartitionKind][]entry.Entry{
		entry.PartitionLocalPorts: {
			entry.IPv6Port{Slot: 1, MAC: localMAC}.Encode(), entry.IPv6Source{Slot: 1, Prefix: localEndpoint.ip.AsPrefix(), MAC: localMAC}.Encode(),
			entry.IPv6Source{Slot: 1, Index: 1, Prefix: ip.AsPrefix(), MAC: localMAC}.Encode(),
		},
		entry.PartitionServices: {entry.IPv6Subnet{CIDR: subnetIPv6, Mode: mode, DHCPServer: entry.DHCPServer{LeaseSeconds: 600}}.Encode()},
		entry.PartitionRouter:   {entry.IPv6Interface{Network: 1, MAC: routerMAC}.Encode()},
		entry.PartitionNetwork: {
			entry.IPv6Neighbor{IP: routerIPv6, MAC: routerMAC, IsFixed: true}.Encode(), entry.IPv6Neighbor{IP: ip, MAC: localMAC, Tenant: 1, IsFixed: true}.Encode(),
		},
	} {
		for _, added := range entries {
			f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(kind, 1), Entry: added})
		}
	}
	return f
}

func encodeRouterSolicitation() []byte {
	return encodeICMPv6(localEndpoint, allRouters, discoveryHopLimit, flow.ICMPv6RouterSolicitation, &layers.ICMPv6RouterSolicitation{})
}

func encodeDHCPv6Request(messageType layers.DHCPv6MsgType, named entry.IPv6, server []byte) []byte {
	request := &layers.DHCPv6{MsgType: messageType, TransactionID: []byte{1, 2, 3}, Options: layers.DHCPv6Options{
		layers.NewDHCPv6Option(layers.DHCPv6OptClientID, []byte("client")),
		layers.NewDHCPv6Option(layers.DHCPv6OptIANA, appendAddressOption(make([]byte, associationHeaderLength), named, 0)),
	}}
	if server != nil {
		request.Options = append(request.Options, layers.NewDHCPv6Option(layers.DHCPv6OptServerID, server))
	}
	return encodeIPv6Frame(localEndpoint, newGroupEndpoint(parseIPv6("ff02::1:2")), 1, layers.IPProtocolUDP, &layers.UDP{SrcPort: 546, DstPort: dhcpv6ServerPort}, request)
}

// findPrefixOption returns the flags and the valid lifetime.
func findPrefixOption(advertisement *layers.ICMPv6RouterAdvertisement) (uint8, uint32) {
	index := slices.IndexFunc(advertisement.Options, func(option layers.ICMPv6Option) bool { return option.Type == layers.ICMPv6OptPrefixInfo })
	return advertisement.Options[index].Data[1], binary.BigEndian.Uint32(advertisement.Options[index].Data[2:])
}

func TestAdvertisementLetsAGuestFormOnlyAnAdmittedAddress(t *testing.T) {
	for _, test := range []struct {
		mode                               entry.AddressMode
		ip                                 entry.IPv6
		expectedFlags, expectedPrefixFlags uint8
	}{
		{entry.ModeSLAAC, formedIPv6, 0, flagOnLink | flagAutonomous},
		{entry.ModeSLAAC, leasedIPv6, 0, flagOnLink},
		{entry.ModeStatelessDHCPv6, formedIPv6, flagOtherOptions, flagOnLink | flagAutonomous},
		{entry.ModeStatefulDHCPv6, formedIPv6, flagManaged | flagOtherOptions, flagOnLink},
	} {
		frames := newIPv6Fixture(test.mode, test.ip).exchange(t, flow.RequestIPv6Configuration, encodeRouterSolicitation())
		require.Len(t, frames, 1)
		advertisement := decodeLayer[*layers.ICMPv6RouterAdvertisement](frames[0])
		prefixFlags, _ := findPrefixOption(advertisement)
		require.Equal(t, []uint8{test.expectedFlags, test.expectedPrefixFlags}, []uint8{advertisement.Flags, prefixFlags}, "%+v", test)
	}
	require.Empty(t, newIPv6Fixture(entry.ModeStatic, formedIPv6).exchange(t, flow.RequestIPv6Configuration, encodeRouterSolicitation()))
}

func TestRemovedPrefixIsWithdrawnOnce(t *testing.T) {
	f := newIPv6Fixture(entry.ModeSLAAC, formedIPv6)
	collectLifetimes := func() (lifetimes [][2]uint32) {
		f.frames = nil
		require.NoError(t, f.Tick())
		for _, frame := range f.frames {
			if advertisement := decodeLayer[*layers.ICMPv6RouterAdvertisement](frame); advertisement != nil {
				_, lifetime := findPrefixOption(advertisement)
				lifetimes = append(lifetimes, [2]uint32{uint32(advertisement.RouterLifetime), lifetime})
			}
		}
		return lifetimes
	}
	require.Equal(t, [][2]uint32{{600, 600}}, collectLifetimes())
	require.Empty(t, collectLifetimes())
	f.records = slices.DeleteFunc(f.records, func(record entry.Record) bool { return record.Kind() == entry.KindIPv6Subnet })
	require.Equal(t, [][2]uint32{{0, 0}}, collectLifetimes())
	require.Empty(t, collectLifetimes())
}

func TestDHCPv6ClientLosesAFormerAddress(t *testing.T) {
	f := newIPv6Fixture(entry.ModeStatefulDHCPv6, leasedIPv6)
	findOption := func(request []byte, code layers.DHCPv6Opt) []byte {
		frames, reply := f.exchange(t, flow.RequestIPv6Configuration, request), new(layers.DHCPv6)
		require.Len(t, frames, 1)
		require.NoError(t, reply.DecodeFromBytes(decodeLayer[*layers.UDP](frames[0]).Payload, gopacket.NilDecodeFeedback))
		data, _ := findDHCPv6Option(reply.Options, code)
		return data
	}
	require.Equal(t, appendAddressOption(appendAddressOption(nil, formedIPv6, 0), leasedIPv6, 600),
		findOption(encodeDHCPv6Request(layers.DHCPv6MsgTypeRenew, formedIPv6, serverDUID), layers.DHCPv6OptIANA)[associationHeaderLength:])
	for named, expected := range map[entry.IPv6]layers.DHCPv6StatusCode{leasedIPv6: layers.DHCPv6StatusCodeSuccess, formedIPv6: layers.DHCPv6StatusCodeNotOnLink} {
		require.Equal(t, newStatusOption(expected).Data, findOption(encodeDHCPv6Request(layers.DHCPv6MsgTypeConfirm, named, nil), layers.DHCPv6OptStatusCode))
	}
	require.Empty(t, f.exchange(t, flow.RequestIPv6Configuration, encodeDHCPv6Request(layers.DHCPv6MsgTypeRenew, leasedIPv6, []byte("another server"))))
}

func TestDamagedIPv6FramesCauseNoPanicAndTakeNoAssignedAddress(t *testing.T) {
	f, random, router := newIPv6Fixture(entry.ModeStatefulDHCPv6, leasedIPv6), rand.New(rand.NewPCG(1, 1)), endpoint{routerIPv6, routerMAC}
	samples := [][]byte{
		encodeRouterSolicitation(), encodeDHCPv6Request(layers.DHCPv6MsgTypeRenew, formedIPv6, serverDUID), encodeDHCPv6Request(layers.DHCPv6MsgTypeConfirm, formedIPv6, nil),
		encodeSolicitation(localEndpoint, getSolicitedNodes(routerIPv6), routerIPv6), encodeIPv6Announcement(endpoint{routerIPv6, localMAC}, 0),
		encodeICMPv6(endpoint{leasedIPv6, localMAC}, router, 1, flow.ICMPv6EchoRequest, &layers.ICMPv6Echo{}), f.readIPv6Options().newRouterAdvertisement(f.readLocalView().ports[1]).encodeFrame(),
	}
	for range 20_000 {
		frame := slices.Clone(samples[random.IntN(len(samples))])
		for range random.IntN(4) {
			frame[random.IntN(len(frame))] = []byte{0, 1, 0xff, byte(random.Uint32())}[random.IntN(4)]
		}
		if random.IntN(4) == 0 {
			frame = frame[:random.IntN(len(frame))]
		}
		f.exchange(t, flow.RequestIPv6Configuration+flow.Request(random.IntN(int(flow.RequestIPv6ProviderMessage-flow.RequestIPv6Configuration)+1)), frame)
		require.NotContains(t, f.flows, flow.LearnedKey{Network: 1, IPv6: routerIPv6})
	}
}
