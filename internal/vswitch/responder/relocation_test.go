package responder

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// relocationHost is the switch and the zones of its Relocation.
type relocationHost struct {
	*fixture
	*Relocation
	tunnelIP    entry.IP
	slot        uint16
	hosts       map[entry.IP]*relocationHost
	received    []Packet
	connections []vswitch.TrackedConnection
	retained    []uint16
	// installedCount is the number of packets in the original direction that it has committed.
	installedCount, sentCount int
	isUnprepared              bool
	// acceptedCount is installedCount at the last call of AcceptAnySequence.
	acceptedCount int
	// rules has those of the port's group.
	rules []entry.Rule
	// peers is empty unless a test needs a rendezvous.
	peers []entry.Prefix
	// migration, unless it is zero, is that of the local port.
	migration entry.PortMigration
}

func (h *relocationHost) SendPacket(_ uint32, actions []flow.Action, frame []byte) error {
	packet := Packet{Frame: frame}
	packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterNetwork], packet.Fields[flow.FieldTunnelSource] = uint64(flow.RequestTunnelARP), 1, uint64(h.tunnelIP)
	for _, action := range actions {
		if set, isSet := action.(flow.SetField); isSet && set.Field == flow.FieldTunnelDestination {
			if receiver := h.hosts[entry.IP(set.Value)]; receiver != nil {
				receiver.received = append(receiver.received, packet)
			}
			h.sentCount++
		} else if commit, isCommit := action.(flow.CommitMark); isCommit && commit.Force {
			h.installedCount++
		}
	}
	return nil
}

func (h *relocationHost) ListConnections([]uint16) (map[uint16][]vswitch.TrackedConnection, error) {
	return map[uint16][]vswitch.TrackedConnection{1: h.connections}, nil
}

func (h *relocationHost) AcceptAnySequence([]uint16) error {
	h.acceptedCount = h.installedCount
	return nil
}

func (h *relocationHost) RetainZones(zones []uint16) { h.retained = zones }
func (h *relocationHost) IsZonePrepared(uint16) bool { return !h.isUnprepared }

const formerHost, contactHost, newHost entry.IP = 1, 2, 3

// setView gives the host the view of an intent with the port localMAC at location, and with remoteMAC at contactHost.
func (h *relocationHost) setView(location entry.IP, owner entry.Owner) {
	h.records = nil
	h.addRecord(entry.PartitionLocalPorts, entry.Host{TunnelIP: h.tunnelIP, HasServices: true}.Encode())
	for _, prefix := range h.peers {
		h.addRecord(entry.PartitionTunnelPeers, entry.TunnelPeers{Prefix: prefix}.Encode())
	}
	if h.tunnelIP == location {
		for _, added := range []entry.Entry{
			entry.PortName{Slot: h.slot, Name: entry.HashPortName("port")}.Encode(),
			entry.PortMAC{Slot: h.slot, Network: 1, MAC: localMAC}.Encode(), entry.PortIP{Slot: h.slot, IP: localIP, MAC: localMAC}.Encode(),
			entry.PortNetwork{Slot: h.slot, Network: 1, Tenant: 1}.Encode(), entry.PortZone{Slot: h.slot}.Encode(), entry.PortGroup{Slot: h.slot, Group: 1}.Encode(),
		} {
			h.addRecord(entry.PartitionLocalPorts, added)
		}
		if h.migration.Slot != 0 {
			h.addRecord(entry.PartitionServices, h.migration.Encode())
		}
		for _, rule := range h.rules {
			h.addRecord(entry.PartitionRules, rule.Encode())
		}
	}
	if h.tunnelIP == location || h.tunnelIP == contactHost {
		h.addRecord(entry.PartitionNetwork, entry.Neighbor{IP: localIP, MAC: localMAC, Owner: owner}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.MACLocation{MAC: localMAC, TunnelIP: location}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.MACLocation{MAC: remoteMAC, TunnelIP: contactHost}.Encode())
	}
	h.ReadPorts()
}

const movedConnectionCount = 2000

// newRelocationHosts has the port at formerHost, with connections.
func newRelocationHosts() map[entry.IP]*relocationHost {
	hosts := map[entry.IP]*relocationHost{}
	for _, tunnelIP := range []entry.IP{formerHost, contactHost, newHost} {
		h := &relocationHost{fixture: newFixture(), tunnelIP: tunnelIP, slot: 1, hosts: hosts, rules: []entry.Rule{{Egress: true}}}
		h.Relocation, hosts[tunnelIP] = NewRelocation(h, h, h.readRecords), h
		h.setView(formerHost, 7)
	}
	for port := range uint16(movedConnectionCount) {
		hosts[formerHost].connections = append(hosts[formerHost].connections, vswitch.TrackedConnection{Connection: vswitch.Connection{
			Protocol: flow.ProtocolUDP, Source: netip.AddrPortFrom(localIP.Addr(), port), Destination: netip.AddrPortFrom(virtualIP.Addr(), 80), Mark: 7 << 16,
		}})
	}
	return hosts
}

// runPasses delivers the frames for which isLost, which may be nil, does not hold.
func runPasses(t *testing.T, hosts map[entry.IP]*relocationHost, now *time.Time, duration time.Duration, isLost func() bool) {
	for end := now.Add(duration); now.Before(end); *now = now.Add(RelocationInterval) {
		for _, tunnelIP := range []entry.IP{formerHost, contactHost, newHost} {
			h, packets := hosts[tunnelIP], hosts[tunnelIP].received
			h.received = nil
			for _, packet := range packets {
				require.True(t, IsRelocationMessage(packet))
				require.Empty(t, h.exchange(t, flow.RequestTunnelARP, packet.Frame), "an earlier release ignores it")
				if isLost == nil || !isLost() {
					require.NoError(t, h.HandlePacket(packet, *now))
				}
			}
			require.NoError(t, h.RunPass(*now))
		}
	}
}

func TestConnectionsReachAHypervisorThatOnlyAThirdOneKnows(t *testing.T) {
	hosts, now := newRelocationHosts(), time.Now()
	hosts[formerHost].setView(newHost, 7)
	require.Equal(t, []uint16{1}, hosts[formerHost].retained)
	runPasses(t, hosts, &now, 2*time.Second, nil)
	require.Empty(t, hosts[formerHost].retained)

	hosts[contactHost].setView(newHost, 7)
	hosts[newHost].isUnprepared = true
	hosts[newHost].setView(newHost, 7)
	runPasses(t, hosts, &now, 3*time.Second, nil)
	require.Zero(t, hosts[newHost].installedCount, "the zone's flush is still to come")

	hosts[newHost].isUnprepared = false
	runPasses(t, hosts, &now, 20*time.Second, nil)
	require.Equal(t, movedConnectionCount, hosts[newHost].installedCount)
	require.Empty(t, hosts[formerHost].departures)
}

func TestLostRelocationMessagesAreRepeated(t *testing.T) {
	hosts, now, frameCount := newRelocationHosts(), time.Now(), 0
	for _, h := range hosts {
		h.setView(newHost, 7)
	}
	runPasses(t, hosts, &now, 20*time.Second, func() bool {
		frameCount++
		return frameCount <= 20 && frameCount%3 == 1
	})
	require.GreaterOrEqual(t, hosts[newHost].installedCount, movedConnectionCount)
	require.Empty(t, hosts[formerHost].departures)
}

func TestPortThatReturnsGetsItsConnectionsBack(t *testing.T) {
	for _, absence := range []time.Duration{0, 2 * time.Second} {
		hosts, now := newRelocationHosts(), time.Now()
		h := hosts[formerHost]
		if absence > 0 {
			h.setView(newHost, 7)
			runPasses(t, hosts, &now, absence, nil)
		}
		h.slot, h.isUnprepared = 2, true
		h.setView(formerHost, 7)
		runPasses(t, hosts, &now, time.Second, nil)
		require.Zero(t, h.installedCount, "the zone's flush is still to come")
		h.isUnprepared = false
		runPasses(t, hosts, &now, 10*time.Second, nil)
		require.Equal(t, movedConnectionCount, h.installedCount, "after %s", absence)
		require.Empty(t, h.departures)
		require.Equal(t, []uint16{2}, h.retained)
	}
}

func TestPortThatMigratesOnGetsTheConnectionsOfItsMove(t *testing.T) {
	for _, location := range []entry.IP{formerHost, newHost} {
		for isArriving, expectedCount := range map[bool]int{false: movedConnectionCount, true: 0} {
			hosts, now := newRelocationHosts(), time.Now()
			hosts[formerHost].setView(newHost, 7)
			runPasses(t, hosts, &now, time.Second, nil)
			hosts[location].slot, hosts[location].migration = 2, entry.PortMigration{Slot: 2, Network: 1, MAC: localMAC, IsArriving: isArriving}
			for _, h := range hosts {
				h.setView(location, 7)
			}
			runPasses(t, hosts, &now, 20*time.Second, nil)
			require.Equal(t, expectedCount, hosts[location].installedCount, "at tunnel IP %s, isArriving=%t", location, isArriving)
		}
	}
}

func TestFormerHostSendsTheConnectionsOfAPortThatMigratesBack(t *testing.T) {
	hosts, now := newRelocationHosts(), time.Now()
	former, current := hosts[formerHost], hosts[newHost]
	former.setView(newHost, 7)
	runPasses(t, hosts, &now, time.Second, nil)
	current.migration = entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC}
	current.setView(newHost, 7)
	hosts[contactHost].setView(newHost, 7)
	former.slot, former.migration = 2, entry.PortMigration{Slot: 2, Network: 1, MAC: localMAC, IsArriving: true}
	former.setView(formerHost, 7)
	former.addRecord(entry.PartitionNetwork, entry.MACLocation{MAC: localMAC, TunnelIP: newHost}.Encode())
	runPasses(t, hosts, &now, 20*time.Second, nil)
	require.Equal(t, movedConnectionCount, current.installedCount)
}

func TestPortThatRegainsItsTenantGetsNoConnectionBack(t *testing.T) {
	hosts, now := newRelocationHosts(), time.Now()
	h := hosts[formerHost]
	for _, owner := range []entry.Owner{8, 7} {
		h.slot++
		h.setView(formerHost, owner)
		runPasses(t, hosts, &now, 2*time.Second, nil)
	}
	require.Zero(t, h.installedCount)
}

func TestEachPassCompletesTheEntriesOfAReturnedPort(t *testing.T) {
	h := newRelocationHosts()[formerHost]
	for index := range h.connections {
		h.connections[index].Protocol = flow.ProtocolTCP
	}
	h.slot = 2
	h.setView(formerHost, 7)
	require.NoError(t, h.RunPass(time.Now()))
	require.Positive(t, h.installedCount)
	require.LessOrEqual(t, h.installedCount, 2*maxReturnedBatchCount*connectionsPerMessage, "TCP has two packets in its original direction")
	require.Equal(t, h.installedCount, h.acceptedCount)
}

// The mock lists the connections only in the zone of the first slot.
func TestPortThatReturnsTwiceGetsItsConnectionsBack(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		hosts, now := newRelocationHosts(), time.Now()
		h := hosts[formerHost]
		h.isUnprepared = true
		for _, slot := range []uint16{2, 3} {
			h.slot = slot
			h.setView(formerHost, 7)
			runPasses(t, hosts, &now, pause, nil)
		}
		h.isUnprepared = false
		runPasses(t, hosts, &now, 10*time.Second, nil)
		require.Equal(t, movedConnectionCount, h.installedCount, "after pauses of %s", pause)
	}
}

func TestMergeKeepsTheConnectionOfANewOwner(t *testing.T) {
	earlier := newRelocationHosts()[formerHost].connections[:1:1]
	reversed, recreated := earlier[0], earlier[0]
	reversed.Source, reversed.Destination, reversed.Mark = earlier[0].Destination, earlier[0].Source, 7
	recreated.Mark++
	require.Equal(t, earlier, mergeConnections(earlier, []vswitch.TrackedConnection{earlier[0], reversed}))
	require.Equal(t, append(earlier, recreated), mergeConnections(earlier, []vswitch.TrackedConnection{recreated}))
}

func TestUnansweredInboundConnectionIsNotInstalled(t *testing.T) {
	h := newRelocationHosts()[formerHost]
	h.addRecord(entry.PartitionRules, entry.Rule{}.Encode())
	outbound := vswitch.TrackedConnection{Connection: h.connections[0].Connection, IsUnanswered: true}
	inbound := outbound
	inbound.Source, inbound.Destination, inbound.Mark = outbound.Destination, outbound.Source, 7
	require.NoError(t, h.installConnections(1, relocationMessage{connections: []vswitch.TrackedConnection{inbound}}))
	require.Zero(t, h.installedCount)
	require.NoError(t, h.installConnections(1, relocationMessage{connections: []vswitch.TrackedConnection{outbound}}))
	require.Equal(t, 1, h.installedCount)
}

func TestPortThatIsCreatedAgainGetsNoConnection(t *testing.T) {
	hosts, now := newRelocationHosts(), time.Now()
	for _, h := range hosts {
		h.setView(newHost, 8)
	}
	runPasses(t, hosts, &now, time.Minute, nil)
	require.Zero(t, hosts[newHost].installedCount)
	require.Empty(t, hosts[formerHost].departures)
}

func TestEndOfAMigrationSendsNoRelocationMessage(t *testing.T) {
	hosts, now := newRelocationHosts(), time.Now()
	former := hosts[formerHost]
	former.addRecord(entry.PartitionLocalPorts, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC}.Encode())
	former.ReadPorts()
	former.setView(newHost, 7)
	runPasses(t, hosts, &now, time.Second, nil)
	require.Zero(t, former.sentCount)
	require.Empty(t, former.retained)
}

func TestTruncatedRelocationMessageIsIgnored(t *testing.T) {
	hosts := newRelocationHosts()
	receiver, sender := hosts[formerHost], hosts[contactHost]
	require.NoError(t, sender.sendMessage([]entry.IP{formerHost}, relocationMessage{portIdentity{1, localMAC, 7}, 1, 0, receiver.connections[:1]}))
	packet := receiver.received[0]
	for length := range len(packet.Frame) {
		if truncated := (Packet{Fields: packet.Fields, Frame: slices.Clone(packet.Frame[:length])}); IsRelocationMessage(truncated) {
			require.NoError(t, receiver.HandlePacket(truncated, time.Now()))
		}
	}
	require.Zero(t, receiver.installedCount)
	require.NoError(t, receiver.HandlePacket(packet, time.Now()))
	require.Equal(t, 1, receiver.installedCount)
}

func TestDeletedHypervisorRetainsNoZone(t *testing.T) {
	former := newRelocationHosts()[formerHost]
	former.records = nil
	former.ReadPorts()
	require.Empty(t, former.retained)
}

// Every hypervisor that the former one knows has lost the network in the same transaction.
func TestPortsThatMoveTogetherKeepTheirConnections(t *testing.T) {
	for name, rendezvous := range map[string]entry.IP{"former": formerHost, "third": contactHost, "new": newHost} {
		for _, lag := range []time.Duration{0, 10 * time.Second, -10 * time.Second} {
			t.Run(fmt.Sprint("the ", name, " hypervisor is the rendezvous, and the former one lags by ", lag), func(t *testing.T) {
				hosts, now := newRelocationHosts(), time.Now()
				hosts[contactHost].deleteRecords(entry.KindMACLocation)
				first, second := hosts[newHost], hosts[formerHost]
				if lag < 0 {
					first, second = second, first
				}
				for _, h := range []*relocationHost{first, second} {
					h.peers = []entry.Prefix{{IP: rendezvous, Length: 32}, {IP: 100, Length: 31}} // The other two are down.
					h.setView(newHost, 7)
					runPasses(t, hosts, &now, lag.Abs(), nil)
				}
				runPasses(t, hosts, &now, time.Minute, nil)
				require.Equal(t, movedConnectionCount, hosts[newHost].installedCount, "the connections have not arrived")

				runPasses(t, hosts, &now, reportLifetime, nil)
				for _, h := range hosts {
					require.Empty(t, h.arrivals)
					require.Empty(t, h.reports)
				}
			})
		}
	}
}

func TestRendezvousHypervisorsAreRegisteredAndDistinct(t *testing.T) {
	peers := []entry.Prefix{{IP: 8, Length: 30}, {IP: 20, Length: 32}, {IP: 64, Length: 31}}
	loads := map[entry.IP]int{}
	for owner := range entry.Owner(7) {
		hosts := selectRendezvous(peers, portIdentity{Owner: owner})
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(hosts))), rendezvousCount)
		for _, host := range hosts {
			loads[host]++
		}
	}
	require.Equal(t, map[entry.IP]int{8: 3, 9: 3, 10: 3, 11: 3, 20: 3, 64: 3, 65: 3}, loads)
	require.ElementsMatch(t, []entry.IP{64, 65}, selectRendezvous(peers[2:], portIdentity{Owner: 5}))
	require.Empty(t, selectRendezvous(nil, portIdentity{}))
}

// An installed entry replaces that of any connection with its addresses and port numbers.
func TestObsoleteConnectionsAreNotInstalled(t *testing.T) {
	local, remote := netip.AddrPortFrom(localIP.Addr(), 5000), netip.AddrPortFrom(virtualIP.Addr(), 5000)
	const tcp, udp, formerOwner = flow.ProtocolTCP, flow.ProtocolUDP, 9
	for name, test := range map[string]struct {
		vswitch.Connection
		hasIngressRule, isInstalled bool
	}{
		"outbound UDP":                  {vswitch.Connection{Protocol: udp, Source: local, Destination: remote, Mark: 7 << 16}, false, true},
		"inbound UDP":                   {vswitch.Connection{Protocol: udp, Source: remote, Destination: local, Mark: 7}, true, true},
		"inbound UDP without its rule":  {vswitch.Connection{Protocol: udp, Source: remote, Destination: local, Mark: 7}, false, false},
		"inbound TCP without its rule":  {vswitch.Connection{Protocol: tcp, Source: remote, Destination: local, Mark: 7}, false, true},
		"UDP to a former owner":         {vswitch.Connection{Protocol: udp, Source: local, Destination: remote, Mark: 7<<16 | formerOwner}, true, false},
		"TCP from a former owner":       {vswitch.Connection{Protocol: tcp, Source: remote, Destination: local, Mark: formerOwner<<16 | 7}, true, false},
		"an entry that has no mark yet": {vswitch.Connection{Protocol: udp, Source: local, Destination: remote}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			hosts, now := newRelocationHosts(), time.Now()
			hosts[formerHost].connections = []vswitch.TrackedConnection{{Connection: test.Connection}}
			if test.hasIngressRule {
				hosts[newHost].rules = append(hosts[newHost].rules, entry.Rule{})
			}
			hosts[contactHost].setView(newHost, 7)
			hosts[newHost].setView(newHost, 7)
			runPasses(t, hosts, &now, time.Minute, nil)
			hosts[formerHost].setView(newHost, 7)
			runPasses(t, hosts, &now, 5*time.Second, nil)
			require.Empty(t, hosts[formerHost].departures, "the message is acknowledged")
			require.Equal(t, test.isInstalled, hosts[newHost].installedCount > 0)
		})
	}
}

func TestWidePairMakesNoInboundConnectionPassForAnOutboundOne(t *testing.T) {
	own, inPair, remote := netip.AddrPortFrom(localIP.Addr(), 5000), netip.AddrPortFrom(virtualIP.Addr(), 5000), netip.MustParseAddrPort("10.0.0.200:5000")
	bound, reserved := netip.MustParseAddrPort("10.0.0.3:5000"), netip.MustParseAddrPort("10.0.0.4:5000")
	for connection, expectedCount := range map[vswitch.Connection]int{
		{Source: inPair, Destination: bound, Mark: 8}: 1, {Source: bound, Destination: inPair, Mark: 8 << 16}: 0, {Source: remote, Destination: reserved, Mark: 9}: 0,
		{Source: own, Destination: remote}: 1, {Source: remote, Destination: own}: 0, {Source: remote, Destination: inPair}: 0,
	} {
		h := newRelocationHosts()[formerHost]
		h.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1, MAC: localMAC}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.Neighbor{IP: entry.NewIP(bound.Addr()), MAC: remoteMAC, Owner: 8}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.Neighbor{IP: entry.NewIP(reserved.Addr()), MAC: remoteMAC + 1, Owner: 9}.Encode())
		h.ReadPorts()
		connection.Protocol = flow.ProtocolUDP
		require.NoError(t, h.installConnections(1, relocationMessage{connections: []vswitch.TrackedConnection{{Connection: connection}}}))
		require.Equal(t, expectedCount, h.installedCount, "from %s to %s", connection.Source, connection.Destination)
	}
}

// Without IPs, a port has no owner in the view.
func TestSuccessorOfAPortWithoutIPsGetsNoConnection(t *testing.T) {
	for _, location := range []entry.IP{formerHost, newHost} {
		hosts, now := newRelocationHosts(), time.Now()
		hosts[formerHost].connections = []vswitch.TrackedConnection{{Connection: vswitch.Connection{
			Protocol: flow.ProtocolTCP, Source: netip.AddrPortFrom(virtualIP.Addr(), 5000), Destination: netip.MustParseAddrPort("192.0.2.9:80"),
		}}}
		hosts[formerHost].setView(formerHost, 0)
		for _, h := range hosts {
			h.slot = 2
			h.setView(location, 0)
		}
		runPasses(t, hosts, &now, time.Minute, nil)
		require.Zero(t, hosts[location].installedCount)
	}
}

func TestFilterFollowsTheViewBetweenTwoMessages(t *testing.T) {
	h := newRelocationHosts()[formerHost]
	message := relocationMessage{connections: h.connections[:1]}
	require.NoError(t, h.installConnections(1, message))
	h.deleteRecords(entry.KindRule)
	require.NoError(t, h.installConnections(1, message))
	require.Equal(t, 1, h.installedCount)
}
