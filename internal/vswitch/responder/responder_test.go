package responder

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// The view has network 1, 10.0.0.0/24, with a local port in slot 1 and a remote one. Both may hold virtualIP.
const (
	localMAC, remoteMAC, routerMAC entry.MAC = 0x020000000002, 0x020000000003, 0x020000000001
	gatewayIP, localIP, virtualIP  entry.IP  = 0x0a000001, 0x0a000002, 0x0a000064
	localTunnelIP, remoteTunnelIP  entry.IP  = 0xc0000201, 0xc0000202
)

var virtualKey = flow.LearnedKey{Network: 1, IP: virtualIP}

// fixture is the switch of its Responder.
type fixture struct {
	*Responder
	records      []entry.Record
	frames       [][]byte
	flows        map[flow.LearnedKey][]entry.MAC
	packetCounts map[flow.LearnedKey]uint64
}

func (f *fixture) SendPacket(_ uint32, _ []flow.Action, frame []byte) error {
	f.frames = append(f.frames, frame)
	return nil
}

func (f *fixture) PutLearned(rule flow.Rule) error {
	key, macs := flow.ParseLearned(rule)
	f.flows[key] = macs
	return nil
}

func (f *fixture) DeleteLearned(rule flow.Rule) error {
	key, _ := flow.ParseLearned(rule)
	delete(f.flows, key)
	return nil
}

func (f *fixture) ListLearnedWithUse(filter ...flow.Match) (rules []flow.Rule, packetCounts map[flow.LearnedKey]uint64, err error) {
	for key, macs := range f.flows {
		if len(filter) == 0 || uint64(key.Network)&filter[0].Mask.Low == filter[0].Value.Low {
			rules = append(rules, key.NewRule(macs))
		}
	}
	return rules, f.packetCounts, nil
}

func (f *fixture) readRecords(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	for _, record := range f.records {
		if isSelected(record.Partition) {
			visit(record)
		}
	}
}

func newFixture() *fixture {
	f, virtual := &fixture{flows: map[flow.LearnedKey][]entry.MAC{}}, entry.Prefix{IP: virtualIP, Length: 32}
	for kind, values := range map[entry.PartitionKind][]interface{ Encode() entry.Entry }{
		entry.PartitionLocalPorts: {
			entry.Host{TunnelIP: localTunnelIP, HasServices: true}, entry.PortMAC{Slot: 1, Network: 1, MAC: localMAC}, entry.PortIP{Slot: 1, IP: localIP, MAC: localMAC},
		},
		entry.PartitionServices: {
			entry.DHCPServer{LeaseSeconds: 600}, entry.GuestRoute{Destination: entry.Prefix{IP: 0x0a000000, Length: 24}}, entry.GuestRoute{NextHop: gatewayIP},
		},
		entry.PartitionNetwork: {
			entry.Neighbor{IP: gatewayIP, MAC: routerMAC}, entry.MACLocation{MAC: localMAC, TunnelIP: localTunnelIP}, entry.MACLocation{MAC: remoteMAC, TunnelIP: remoteTunnelIP},
			entry.AddressCandidate{MAC: localMAC, Prefix: virtual}, entry.AddressCandidate{MAC: remoteMAC, Prefix: virtual},
		},
	} {
		for _, value := range values {
			f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(kind, 1), Entry: value.Encode()})
		}
	}
	f.Responder = New(f, f.readRecords, nil, nil)
	return f
}

// runJobs runs turns until no job is ready.
func (f *fixture) runJobs() (err error) {
	for f.HasJob() {
		err = errors.Join(err, f.RunTurn())
	}
	return err
}

// Tick and HandleWrite also run the jobs that they schedule.
func (f *fixture) Tick() error { return errors.Join(f.Responder.Tick(), f.runJobs()) }

func (f *fixture) HandleWrite(changes []NeighborChange) error {
	f.Responder.HandleWrite(changes)
	return f.runJobs()
}

// exchange returns the frames that the Responder sends for one of slot 1.
func (f *fixture) exchange(t *testing.T, request flow.Request, frame []byte) [][]byte {
	packet := Packet{Frame: frame}
	packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterSlot], packet.Fields[flow.RegisterNetwork] = uint64(request), 1, 1
	packet.Fields[flow.RegisterNeighborIP], f.frames = uint64(virtualIP), nil
	require.NoError(t, f.HandlePacket(packet))
	return f.frames
}

func encodeDHCPRequest(messageType layers.DHCPMsgType, mac entry.MAC, clientIP entry.IP, options ...layers.DHCPOption) []byte {
	header, datagram := newIPHeader(clientIP, gatewayIP, layers.IPProtocolUDP), &layers.UDP{SrcPort: dhcpClientPort, DstPort: dhcpServerPort}
	_ = datagram.SetNetworkLayerForChecksum(header)
	return encodeFrame(mac, routerMAC, layers.EthernetTypeIPv4, header, datagram, &layers.DHCPv4{
		Operation: layers.DHCPOpRequest, HardwareType: layers.LinkTypeEthernet, ClientHWAddr: mac.AsSlice(), ClientIP: encodeIP(clientIP),
		Options: append(options, layers.NewDHCPOption(layers.DHCPOptMessageType, []byte{byte(messageType)})),
	})
}

func TestDHCPRenewals(t *testing.T) {
	f := newFixture()
	for _, test := range []struct {
		request, expectedReply        layers.DHCPMsgType
		clientIP, expectedDestination entry.IP
		expectsLease                  bool
	}{
		{layers.DHCPMsgTypeRequest, layers.DHCPMsgTypeAck, localIP, localIP, true},
		{layers.DHCPMsgTypeRequest, layers.DHCPMsgTypeNak, localIP + 1, broadcastIP, false},
		{layers.DHCPMsgTypeInform, layers.DHCPMsgTypeAck, localIP, localIP, false},
	} {
		frames := f.exchange(t, flow.RequestDHCP, encodeDHCPRequest(test.request, localMAC, test.clientIP))
		require.Len(t, frames, 1)
		reply := decodeLayer[*layers.DHCPv4](frames[0])
		require.Equal(t, []byte{byte(test.expectedReply)}, findOption(reply, layers.DHCPOptMessageType))
		require.Equal(t, test.expectedDestination, decodeIP(decodeLayer[*layers.IPv4](frames[0]).DstIP))
		require.Equal(t, test.expectsLease, slices.Equal(binary.BigEndian.AppendUint32(nil, 600), findOption(reply, layers.DHCPOptLeaseTime)))
	}
	require.Empty(t, f.exchange(t, flow.RequestDHCP, encodeDHCPRequest(layers.DHCPMsgTypeRelease, localMAC, localIP)))
	require.Empty(t, f.exchange(t, flow.RequestDHCP, encodeDHCPRequest(layers.DHCPMsgTypeDiscover, remoteMAC, 0)), "another port's MAC")
}

func TestGatewayInAnotherCIDRGetsARoute(t *testing.T) {
	offered := lease{gateway: gatewayIP, subnet: entry.Prefix{IP: 0x0a000100, Length: 24}, routes: []entry.GuestRoute{{NextHop: gatewayIP}}}
	require.Equal(t, []byte{32, 10, 0, 0, 1, 0, 0, 0, 0, 0, 10, 0, 0, 1}, slices.Concat(offered.encodeRoutes()...))
}

func TestLearnedHolderFollowsAnnouncementsAndTheView(t *testing.T) {
	f, waiting := newFixture(), []byte("waiting packet")
	announce := func(mac entry.MAC) [][]byte {
		return f.exchange(t, flow.RequestTunnelARP, encodeARPRequest(Neighbor{1, virtualIP, mac}, virtualIP))
	}
	require.Equal(t, [][]byte{encodeProbe(virtualIP), encodeProbe(virtualIP)}, f.exchange(t, flow.RequestResolve, waiting), "to the port and to the other agent")
	require.Empty(t, announce(routerMAC), "it is no candidate")
	require.Contains(t, announce(remoteMAC), waiting)
	require.Equal(t, []entry.MAC{remoteMAC}, f.flows[virtualKey])

	f.frames = nil
	for range refreshAge {
		require.Empty(t, f.frames)
		require.NoError(t, f.Tick())
	}
	require.Contains(t, f.frames, encodeProbe(virtualIP), "an announcement may have been lost")

	records := f.records
	f.records, f.Responder = nil, New(f, f.readRecords, nil, []flow.Rule{virtualKey.NewRule(f.flows[virtualKey])})
	require.NoError(t, f.Tick())
	require.Contains(t, f.flows, virtualKey, "an agent without a view keeps the flow")
	f.records = slices.DeleteFunc(records, func(record entry.Record) bool {
		return record.Kind() == entry.KindAddressCandidate && record.AddressCandidate().MAC == remoteMAC
	})
	require.NoError(t, f.Tick())
	require.Empty(t, f.flows, "the holder has lost its pair")
}

func TestDamagedFramesCauseNoPanicAndTakeNoAssignedAddress(t *testing.T) {
	f, random := newFixture(), rand.New(rand.NewPCG(1, 1))
	discover := encodeDHCPRequest(layers.DHCPMsgTypeDiscover, localMAC, localIP)
	timeExceeded := f.exchange(t, flow.RequestTimeExceeded, discover)
	require.Len(t, timeExceeded, 1)
	require.Empty(t, f.exchange(t, flow.RequestTimeExceeded, timeExceeded[0]), "no error about an error")
	samples := [][]byte{discover, timeExceeded[0], encodeARPRequest(Neighbor{1, virtualIP, localMAC}, virtualIP), encodeARPRequest(Neighbor{1, gatewayIP, localMAC}, gatewayIP)}
	for range 30000 {
		frame := slices.Clone(samples[random.IntN(len(samples))])
		for range random.IntN(3) {
			frame[random.IntN(len(frame))] = byte(random.Uint32())
		}
		if random.IntN(4) == 0 {
			frame = frame[:random.IntN(len(frame))]
		}
		f.exchange(t, flow.Request(random.IntN(int(flow.RequestUnverifiedARP)+2)), frame)
	}
	for key := range f.flows {
		require.Equal(t, virtualIP, key.IP)
	}
}

func TestRebindingFollowsSoonAfterTheRenewal(t *testing.T) {
	reply := decodeLayer[*layers.DHCPv4](newFixture().exchange(t, flow.RequestDHCP, encodeDHCPRequest(layers.DHCPMsgTypeRequest, localMAC, localIP))[0])
	require.Equal(t, binary.BigEndian.AppendUint32(nil, 300), findOption(reply, layers.DHCPOptT1))
	require.Equal(t, binary.BigEndian.AppendUint32(nil, 360), findOption(reply, layers.DHCPOptT2))
}

func TestLargeLeaseFitsIntoTheDefaultMessageSize(t *testing.T) {
	f := newFixture()
	add := func(added entry.Entry) {
		f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionServices, 1), Entry: added})
	}
	for index := range entry.IP(26) {
		add(entry.GuestRoute{Destination: entry.Prefix{IP: 0xc0a80000 + index, Length: 32}, NextHop: gatewayIP}.Encode())
	}
	for index := range uint8(8) {
		add(entry.DNSServer{Index: index, IP: gatewayIP}.Encode())
	}
	frame := f.exchange(t, flow.RequestDHCP, encodeDHCPRequest(layers.DHCPMsgTypeRequest, localMAC, localIP))[0]
	require.LessOrEqual(t, int(decodeLayer[*layers.IPv4](frame).Length), 576)
	reply := decodeLayer[*layers.DHCPv4](frame)
	require.Len(t, findOption(reply, layers.DHCPOptDNS), 8*4)
	require.Len(t, findOption(reply, layers.DHCPOptClasslessStaticRoute), 26*9+5)
	require.Equal(t, gatewayIP, decodeIP(findOption(reply, layers.DHCPOptRouter)))
}

func TestOwnIPReturnsToThePortsMAC(t *testing.T) {
	const otherMAC entry.MAC = 0x02aa00000001
	f, key := newFixture(), flow.LearnedKey{Network: 1, IP: localIP, Slot: 1}
	f.records = slices.DeleteFunc(f.records, func(record entry.Record) bool { return record.Kind() == entry.KindHost })
	for _, added := range []entry.Entry{
		entry.Host{HasServices: true, HasVersion4Flows: true}.Encode(), entry.PortAddressPair{Slot: 1, Prefix: entry.Prefix{IP: localIP, Length: 32}, MAC: otherMAC}.Encode(),
	} {
		f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionLocalPorts, 1), Entry: added})
	}
	answer := func(request flow.Request, mac entry.MAC) {
		f.exchange(t, request, encodeARPReply(Neighbor{1, localIP, mac}, Neighbor{MAC: agentMAC}))
	}
	require.Equal(t, [][]byte{encodeProbe(localIP)}, f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, localIP, otherMAC}, gatewayIP)))
	require.NotContains(t, f.flows, key, "a request alone")
	answer(flow.RequestUnverifiedARP, localMAC)
	answer(flow.RequestPortARP, otherMAC)
	require.NotContains(t, f.flows, key, "both devices answer")
	for range maxQueryAge {
		require.NoError(t, f.Tick())
	}
	answer(flow.RequestPortARP, otherMAC)
	for range refreshAge {
		require.NoError(t, f.Tick())
	}
	require.Equal(t, []entry.MAC{otherMAC}, f.flows[key])
	require.Contains(t, f.frames, encodeProbe(localIP))
	answer(flow.RequestUnverifiedARP, localMAC)
	require.NotContains(t, f.flows, key)
}

func TestDeliveryWithoutAHolderFlowIsConfirmed(t *testing.T) {
	const pairMAC entry.MAC = 0x02aa00000001
	f, key := newFixture(), flow.LearnedKey{Network: 1, IP: virtualIP, Slot: 1}
	f.flows[key] = []entry.MAC{pairMAC}
	f.Responder = New(f, f.readRecords, nil, []flow.Rule{key.NewRule(f.flows[key])})
	for range 2 * maxAge {
		f.frames = nil
		require.NoError(t, f.Tick())
		if slices.ContainsFunc(f.frames, func(frame []byte) bool { return slices.Equal(frame, encodeProbe(virtualIP)) }) {
			f.exchange(t, flow.RequestPortARP, encodeARPReply(Neighbor{1, virtualIP, pairMAC}, Neighbor{MAC: agentMAC}))
		}
	}
	require.Equal(t, []entry.MAC{pairMAC}, f.flows[key])
}
