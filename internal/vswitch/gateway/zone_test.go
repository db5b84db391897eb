package gateway

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	firstGuest          entry.IP = 10<<24 | 1<<8 | 10
	guestCount                   = 6
	firstTranslatedPort          = 4500
)

// translation is an entry of a simulated zone. The owner of its source is encoded in sourcePort, so that a handover keeps it.
type translation struct {
	source     entry.IP
	sourcePort uint16
}

func (t translation) encode(translatedPort uint16) (connection vswitch.TranslatedConnection) {
	connection.Protocol, connection.TranslatedPort = flow.ProtocolTCP, translatedPort
	connection.Source, connection.Destination = netip.AddrPortFrom(t.source.Addr(), t.sourcePort), netip.MustParseAddrPort("203.0.113.1:80")
	return connection
}

// installTranslation keeps an entry with either tuple of frame, as conntrack does.
func (h *simulatedHost) installTranslation(translatedPort uint16, frame []byte) {
	const sourceOffset, portOffset = 26, 34
	installed := translation{entry.IP(binary.BigEndian.Uint32(frame[sourceOffset:])), binary.BigEndian.Uint16(frame[portOffset:])}
	if _, isTaken := h.translatedPorts[translatedPort]; !isTaken && (len(h.intentOwners) == 0 || !slices.Contains(slices.Collect(maps.Values(h.translatedPorts)), installed)) {
		h.translatedPorts[translatedPort] = installed
	}
}

// followOwners does what a write does with its Ledger.
func (h *simulatedHost) followOwners() {
	if !h.gateway.isLocal() && slices.Contains(h.candidates, h.tunnelIP) {
		clear(h.translatedPorts) // It gets a new zone.
	}
	if slices.Contains(h.candidates, h.tunnelIP) {
		maps.DeleteFunc(h.translatedPorts, func(_ uint16, current translation) bool {
			return h.sourceOwners[current.source] != h.intentOwners[current.source]
		})
		h.sourceOwners = maps.Clone(h.intentOwners)
	}
}

func (h *simulatedHost) isForwarding() bool {
	return h.hasSwitch && h.hasUplink && h.gateway.isLocal() && h.holders[testRouter] == flow.HolderLocal && h.macLocation == h
}

// reopenConnection lets the entry of source expire, and gives its next connection the lowest free port.
func (h *simulatedHost) reopenConnection(source entry.IP) {
	maps.DeleteFunc(h.translatedPorts, func(port uint16, current translation) bool {
		if current.source == source && h.outsidePorts[port] == current {
			delete(h.outsidePorts, port)
		}
		return current.source == source
	})
	if h.random.IntN(2) == 0 {
		h.openConnection(source)
	}
}

func (h *simulatedHost) openConnection(source entry.IP) {
	port := uint16(firstTranslatedPort)
	for h.translatedPorts[port] != (translation{}) {
		port++
	}
	h.translatedPorts[port] = translation{source, uint16(h.sourceOwners[source])}
	h.outsidePorts[port] = h.translatedPorts[port]
}

// requireNoMisdelivery checks the zone of the host that gets the packets from the outside.
func (s *simulation) requireNoMisdelivery() {
	s.t.Helper()
	if holder := s.macLocation; holder.isForwarding() {
		for port, actual := range holder.translatedPorts {
			require.EqualValues(s.t, holder.sourceOwners[actual.source], actual.sourcePort, "%s has a former owner's translation to port %d", holder.tunnelIP, port)
			if expected, isUsed := s.outsidePorts[port]; isUsed {
				require.Equal(s.t, expected.source, actual.source, "%s delivers the packets for port %d to another guest", holder.tunnelIP, port)
			}
		}
	}
}

// swapTranslations opens two connections through host 0, runs failOver, and opens them in the other order through host 1.
func swapTranslations(t *testing.T, failOver func(s *simulation)) *simulation {
	s := newSimulation(t, 1, 0, 1, 2)
	s.intentOwners[firstGuest] = 0
	s.hosts[0].openConnection(firstGuest)
	s.hosts[0].openConnection(firstGuest + 1)
	failOver(s)
	s.runFor(5 * time.Second)
	require.Same(t, s.hosts[1], s.macLocation)
	s.hosts[1].openConnection(firstGuest + 1)
	s.hosts[1].openConnection(firstGuest)
	return s
}

func TestGatewayReturnsWithoutItsFormerTranslations(t *testing.T) {
	for name, failOver := range map[string]func(*simulatedHost){
		"underlay":                  func(h *simulatedHost) { h.hasUnderlay = false },
		"stall":                     func(h *simulatedHost) { h.hasSwitch = false },
		"stall and agent":           func(h *simulatedHost) { h.hasSwitch, h.elector = false, nil },
		"restart of ovs-vswitchd":   func(h *simulatedHost) { h.hasSwitch, h.elector = false, nil; clear(h.holders) },
		"underlay and failed flush": func(h *simulatedHost) { h.hasUnderlay, h.failedFlushCount = false, 8 },
	} {
		for _, hasSuccessor := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", live successor ", hasSuccessor), func(t *testing.T) {
				s := swapTranslations(t, func(s *simulation) { failOver(s.hosts[0]) })
				returning := s.hosts[0]
				returning.hasUnderlay, returning.hasSwitch, s.hosts[1].hasSwitch = true, true, hasSuccessor
				if returning.elector == nil {
					returning.startAgent()
				}
				s.afterTick = s.requireNoMisdelivery
				s.runFor(10 * time.Second)
				s.requireHolder(0)
				if hasSuccessor {
					require.Equal(t, s.outsidePorts, returning.translatedPorts)
				}
			})
		}
	}
}

func TestConnectionsOfAHandoverEndWhenAnotherCandidateClaims(t *testing.T) {
	s := newSimulation(t, 1, 0, 1, 2)
	target := s.hosts[2]
	current := target.elector.states[testRouter]
	target.translatedPorts[firstTranslatedPort] = translation{source: firstGuest}
	current.origin, current.isOriginComplete, current.originTick = handoverID{s.hosts[0].tunnelIP, 1}, true, target.elector.tickCount
	target.callElector(func(elector *Elector) { elector.handleClaim(current, s.hosts[1].tunnelIP, current.term+1) })
	require.Empty(t, target.translatedPorts)
}

func TestHandoverOmitsTheConnectionsOfAFormerOwner(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	s.hosts[0].openConnection(firstGuest)
	s.hosts[0].openConnection(firstGuest + 1)
	s.hosts[0].hasController, s.intentOwners[firstGuest] = false, 1
	s.setCandidates(1, 0)
	s.runFor(time.Second)
	s.requireHolder(1)
	require.Equal(t, map[uint16]translation{firstTranslatedPort + 1: {source: firstGuest + 1}}, s.hosts[1].translatedPorts)
}

func TestHandoverKeepsNoConnectionOfAnotherAddressOrTenant(t *testing.T) {
	gateway := Gateway{LocalGateway: entry.LocalGateway{Network: 1, IP: testAddress}, Tenant: 1}
	others := [...]Gateway{gateway, gateway, gateway}
	others[0].Network, others[1].IP, others[2].Tenant = 2, testAddress+1, 2
	for _, other := range others {
		require.NotEqual(t, gateway.qualifyOwner(1), other.qualifyOwner(1))
	}
}

// injectFault changes one condition of a random host, or the intent.
func (s *simulation) injectFault() {
	switch host := s.hosts[s.random.IntN(hostCount)]; s.random.IntN(11) {
	case 0:
		host.hasSwitch = !host.hasSwitch
	case 1:
		host.hasUnderlay = !host.hasUnderlay
	case 2:
		host.hasController = !host.hasController
	case 3:
		host.elector = nil
	case 4:
		host.startAgent()
	case 5:
		s.lossPercent = s.random.IntN(3) * 30
	case 6:
		s.setCandidates(s.random.Perm(hostCount - 1)[:1+s.random.IntN(3)]...)
	case 7:
		host.hasUplink = !host.hasUplink
	case 8:
		clear(host.holders) // The kernel keeps the zone while ovs-vswitchd restarts.
		if host.elector != nil {
			host.startAgent()
		}
	case 9:
		host.failedFlushCount = 1
	case 10:
		s.intentOwners[firstGuest+entry.IP(s.random.IntN(guestCount))]++
	}
}

// While two switches have the flow of the holder, neither can know the other's port numbers, so the guests then open no connection.
func TestNoTranslationOutlivesItsTermOrOwnerUnderRandomFaults(t *testing.T) {
	seeds := []uint64{399, 1014} // A former holder sends its connections to a candidate that knows a later one.
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t, seed, 0, 1, 2)
			s.intentOwners[firstGuest] = 0
			s.afterTick = func() {
				s.requireNoMisdelivery()
				holder := s.macLocation
				if holder.isForwarding() && !slices.ContainsFunc(s.hosts, func(other *simulatedHost) bool { return other != holder && other.believesToHold() }) {
					holder.reopenConnection(firstGuest + entry.IP(s.random.IntN(guestCount)))
				}
			}
			for range 4 {
				for range 10 {
					s.injectFault()
					s.runFor(time.Duration(s.random.IntN(30)) * TickInterval)
				}
				s.runFor(10 * time.Second) // The faults last.
				s.lossPercent = 0
				for _, host := range s.hosts {
					host.hasSwitch, host.hasUnderlay, host.hasController, host.hasUplink = true, true, true, true
					if host.elector == nil {
						host.startAgent()
					}
				}
				s.runFor(time.Duration(s.random.IntN(60)) * TickInterval)
			}
		})
	}
}

// believesToHold reports whether the switch has the flow of the holder, or its agent offers its connections after a departure.
func (h *simulatedHost) believesToHold() bool {
	return h.holders[testRouter] == flow.HolderLocal || h.elector != nil && h.elector.states[testRouter] != nil && h.elector.states[testRouter].holder == h.tunnelIP
}
