package gateway

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// This file runs Electors in virtual time, on an underlay and a physical network with one gateway.

const (
	testRouter, testSlot          = 7, 3
	testAddress          entry.IP = 198<<24 | 51<<16 | 100<<8 | 5
	broadcastSeconds              = 60
	// hostCount includes the last host, which has a guest and is never a candidate.
	hostCount = 5
)

type simulation struct {
	t      *testing.T
	now    time.Time
	random *rand.Rand
	// lossPercent applies to the underlay.
	lossPercent int
	hosts       []*simulatedHost
	generation  uint64
	candidates  []entry.IP
	former      []entry.IP
	// events run before the next tick.
	events []func()
	// macLocation is the host that has last sent from the gateway's MAC, as the physical switches learn it. It may be nil.
	macLocation *simulatedHost
	// intentOwners has the owner of each guest's address. outsidePorts has the connection that the outside sends to at each translated port.
	intentOwners map[entry.IP]uint32
	outsidePorts map[uint16]translation
	// afterTick may be nil.
	afterTick func()
}

// simulatedHost implements Host. elector is nil while its agent is down.
type simulatedHost struct {
	*simulation
	tunnelIP entry.IP
	elector  *Elector
	holders  map[uint32]entry.IP
	// gateway is the agent's view, which follows the intent only with a controller.
	gateway                                                    Gateway
	hasController, hasSwitch, hasUnderlay, hasFlows, hasUplink bool
	// isUplinkBlocked says that the physical switch discards the frames of an uplink that has a link.
	isUplinkBlocked bool
	// ipv6 is the gateway's IPv6 address in the view, and ipv6FrameCount counts the IPv6 frames to the physical network.
	ipv6           entry.IPv6
	ipv6FrameCount int
	// translatedPorts is the conntrack zone.
	translatedPorts map[uint16]translation
	// sourceOwners is the copy of the intent's that the switch has. failedFlushCount flushes fail before one succeeds.
	sourceOwners     map[entry.IP]uint32
	failedFlushCount int
	// claimCount counts the frames with the gateway's address as the sender.
	claimCount, broadcastCount, writeCount, switchClaimCount int
}

func newSimulation(t *testing.T, seed uint64, candidates ...int) *simulation {
	s := &simulation{t: t, now: time.Unix(1, 0), random: rand.New(rand.NewPCG(seed, 0)), intentOwners: map[entry.IP]uint32{}, outsidePorts: map[uint16]translation{}}
	for index := range hostCount {
		s.hosts = append(s.hosts, &simulatedHost{
			simulation: s, tunnelIP: entry.IP(0x0a000001 + index), holders: map[uint32]entry.IP{}, translatedPorts: map[uint16]translation{}, sourceOwners: map[entry.IP]uint32{},
			hasController: true, hasSwitch: true, hasUnderlay: true, hasFlows: true, hasUplink: true,
		})
	}
	s.setCandidates(candidates...)
	for _, host := range s.hosts {
		host.startAgent()
	}
	s.runFor(5 * time.Second)
	return s
}

func (s *simulation) setCandidates(indexes ...int) {
	s.generation, s.former, s.candidates = s.generation+1, slices.Concat(s.candidates, s.former), nil
	for _, index := range indexes {
		s.candidates = append(s.candidates, s.hosts[index].tunnelIP)
	}
	slices.Sort(s.former)
	s.former = slices.DeleteFunc(slices.Compact(s.former), func(tunnelIP entry.IP) bool { return slices.Contains(s.candidates, tunnelIP) })
}

func (s *simulation) runFor(duration time.Duration) {
	for range duration / TickInterval {
		s.now = s.now.Add(TickInterval)
		for _, index := range s.random.Perm(hostCount) {
			s.hosts[index].callElector(func(elector *Elector) {
				elector.SetView(s.hosts[index].readView(), s.now)
				require.NoError(s.t, elector.Tick(s.now))
			})
			for count := 0; len(s.events) > 0; count++ {
				require.Less(s.t, count, 10_000, "the messages of one tick do not end")
				event := s.events[0]
				s.events = s.events[1:]
				event()
			}
		}
		if s.afterTick != nil {
			s.afterTick()
		}
	}
}

// requireHolder checks that all running switches, and the physical network, send the gateway's packets to one host.
func (s *simulation) requireHolder(index int) {
	s.t.Helper()
	holder := s.hosts[index]
	require.Same(s.t, holder, s.macLocation, "the location of the MAC")
	for otherIndex, other := range s.hosts {
		actual := other.holders[testRouter]
		switch {
		case other == holder:
			require.EqualValues(s.t, flow.HolderLocal, actual, "the flow of the holder")
		case otherIndex == hostCount-1 && len(s.candidates) > 1:
			require.Equal(s.t, holder.tunnelIP, actual, "the flow of the guest's host")
		case other.hasSwitch && other.elector != nil:
			require.NotEqualValues(s.t, flow.HolderLocal, actual, "the flow of host %d", otherIndex)
		}
	}
}

func (h *simulatedHost) startAgent() {
	var err error
	h.elector, err = NewElector(h, h.now)
	require.NoError(h.t, err)
}

// callElector does nothing while the agent or its switch is down.
func (h *simulatedHost) callElector(call func(*Elector)) {
	if h.elector != nil && h.hasSwitch {
		call(h.elector)
		require.NoError(h.t, h.elector.Flush())
	}
}

func (h *simulatedHost) readView() *View {
	if h.hasController {
		h.followOwners()
		h.gateway = Gateway{Candidates: h.candidates, Former: h.former}
		if slices.Contains(h.candidates, h.tunnelIP) {
			h.gateway.LocalGateway = entry.LocalGateway{Slot: testSlot, Router: testRouter, Network: 1, IP: testAddress}
			h.gateway.Generation, h.gateway.BroadcastInterval, h.gateway.IPv6 = h.generation, broadcastSeconds, h.ipv6
		}
	}
	gateway := h.gateway
	gateway.IsInstalled, gateway.IsUnmapped = gateway.isLocal() && h.hasFlows, gateway.isLocal() && !h.hasUplink
	view := &View{TunnelIP: h.tunnelIP, Gateways: map[uint32]*Gateway{testRouter: &gateway}}
	for _, other := range h.hosts {
		if other != h {
			view.Witnesses = append(view.Witnesses, other.tunnelIP)
		}
	}
	return view
}

func (h *simulatedHost) receivePacket(frame []byte, request flow.Request, tunnelSource entry.IP) {
	packet := responder.Packet{Frame: frame}
	packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterSlot], packet.Fields[flow.FieldTunnelSource] = uint64(request), testSlot, uint64(tunnelSource)
	h.events = append(h.events, func() { h.callElector(func(elector *Elector) { elector.HandlePacket(packet, h.now) }) })
}

func (h *simulatedHost) SendPackets(packets []vswitch.PacketOut) error {
	for _, packet := range packets {
		for _, action := range packet.Actions {
			switch action := action.(type) {
			case flow.TranslateSourcePort:
				h.installTranslation(action.Port, packet.Frame)
			case flow.Resubmit:
				h.sendPhysicalFrame(packet.Frame)
			case flow.SetField:
				if action.Field == flow.FieldTunnelDestination {
					h.sendTunneledFrame(h.hosts[entry.IP(action.Value)-h.hosts[0].tunnelIP], packet.Frame)
				}
			}
		}
	}
	return nil
}

func (h *simulatedHost) sendTunneledFrame(receiver *simulatedHost, frame []byte) {
	if !h.hasUnderlay || !receiver.hasUnderlay || !receiver.hasSwitch || h.random.IntN(100) < h.lossPercent {
		return
	}
	if decoded, _ := decodeARP(frame); decoded.operation == flow.ARPGatewayProbe {
		h.receivePacket(frame, flow.RequestGatewayMessage, receiver.tunnelIP)
	} else if decoded.operation == flow.ARPGatewayClaim {
		if receiver.switchClaimCount++; receiver.holders[uint32(decoded.sender.ip)] != flow.HolderLocal {
			receiver.holders[uint32(decoded.sender.ip)] = h.tunnelIP
		}
	} else {
		receiver.receivePacket(frame, flow.RequestGatewayMessage, h.tunnelIP)
	}
}

func (h *simulatedHost) sendPhysicalFrame(frame []byte) {
	if !h.hasUplink || h.isUplinkBlocked {
		return
	}
	if layers.EthernetType(binary.BigEndian.Uint16(frame[12:])) == layers.EthernetTypeIPv6 {
		h.ipv6FrameCount++
		return
	}
	decoded, _ := decodeARP(frame)
	destination, source, gatewayMAC := entry.NewMAC(frame[:6]), entry.NewMAC(frame[6:12]), entry.GetFloatingMAC(testAddress)
	if source == gatewayMAC {
		require.True(h.t, h.hasFlows && h.holders[testRouter] != 0, "%s attracts traffic without its flows", h.tunnelIP)
		h.macLocation = h
	}
	if decoded.sender.ip == testAddress {
		h.claimCount++
	}
	if destination == broadcastMAC {
		h.broadcastCount++
	}
	for _, other := range h.hosts {
		isReceiver := destination == broadcastMAC || destination == flow.GetGatewayHostMAC(other.tunnelIP) ||
			destination == gatewayMAC && (h.macLocation == nil || h.macLocation == other)
		if other != h && other.hasUplink && !other.isUplinkBlocked && isReceiver && other.gateway.isLocal() {
			other.receivePacket(frame, flow.RequestGatewayARP, 0)
		}
	}
}

func (h *simulatedHost) ListHolders() (map[uint32]entry.IP, error) { return maps.Clone(h.holders), nil }

func (h *simulatedHost) WriteHolders(holders map[uint32]entry.IP) error {
	h.writeCount++
	maps.Copy(h.holders, holders)
	maps.DeleteFunc(h.holders, func(_ uint32, holder entry.IP) bool { return holder == 0 })
	return nil
}

func (h *simulatedHost) ListDomainHosts([]uint32) map[uint32][]entry.IP {
	return map[uint32][]entry.IP{testRouter: {h.hosts[hostCount-1].tunnelIP}}
}

func (h *simulatedHost) IsCurrent() bool { return h.hasController }

func (h *simulatedHost) StartListing([]uint16) {
	var connections []vswitch.TranslatedConnection
	for _, port := range slices.Sorted(maps.Keys(h.translatedPorts)) {
		connections = append(connections, h.translatedPorts[port].encode(port))
		connections[len(connections)-1].Owner = h.sourceOwners[h.translatedPorts[port].source]
	}
	h.deliverResult(func(elector *Elector) {
		elector.HandleListing(map[uint16][]vswitch.TranslatedConnection{testSlot: connections})
	})
}

func (h *simulatedHost) StartFlush(zones []uint16) {
	isSuccess := h.failedFlushCount == 0
	if h.failedFlushCount = max(0, h.failedFlushCount-1); isSuccess {
		clear(h.translatedPorts)
	}
	h.deliverResult(func(elector *Elector) { elector.HandleFlush(zones, isSuccess) })
}

func (h *simulatedHost) GetSourceOwner(_ uint16, source entry.IP) uint32 {
	return h.sourceOwners[source]
}

func (h *simulatedHost) deliverResult(deliver func(*Elector)) {
	h.events = append(h.events, func() { h.callElector(deliver) })
}

func (h *simulatedHost) AcceptAnySequence([]uint16) error { return nil }

func (h *simulatedHost) RetainZones([]uint16) {}
