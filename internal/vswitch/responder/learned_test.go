package responder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

func (f *fixture) runTicks(t *testing.T, count int) {
	for range count {
		require.NoError(t, f.Tick())
	}
}

func (f *fixture) addRecord(kind entry.PartitionKind, added entry.Entry) {
	f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(kind, 1), Entry: added})
}

func (f *fixture) deleteRecords(kind entry.Kind) {
	f.records = slices.DeleteFunc(f.records, func(record entry.Record) bool { return record.Kind() == kind })
}

func TestRemoteHolderOutlastsItsAgent(t *testing.T) {
	f := newFixture()
	f.exchange(t, flow.RequestTunnelARP, encodeARPRequest(Neighbor{1, virtualIP, remoteMAC}, virtualIP))
	f.runTicks(t, 2*maxAge)
	require.Equal(t, []entry.MAC{remoteMAC}, f.flows[virtualKey])

	f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP, localMAC}, virtualIP))
	f.runTicks(t, 2*maxAge)
	require.Empty(t, f.flows, "the local guest has answered no probe")
}

func TestLearnedFlowsAreRepairedAndAdopted(t *testing.T) {
	const pairMAC = 0x02aa00000001
	f, deliveryKey := newFixture(), flow.LearnedKey{Network: 1, IP: virtualIP, Slot: 1}
	f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP, pairMAC}, virtualIP))
	delete(f.flows, deliveryKey)
	f.flows[virtualKey], f.flows[flow.LearnedKey{Network: 1, IP: virtualIP + 1}] = []entry.MAC{routerMAC}, []entry.MAC{remoteMAC}
	f.runTicks(t, 5)
	require.Equal(t, map[flow.LearnedKey][]entry.MAC{virtualKey: {localMAC}, deliveryKey: {pairMAC}}, f.flows)
}

func TestFormerVirtualIPIsAnnouncedForItsPort(t *testing.T) {
	f, successor := newFixture(), Neighbor{1, virtualIP, remoteMAC + 1}
	f.exchange(t, flow.RequestTunnelARP, encodeARPRequest(Neighbor{1, virtualIP, remoteMAC}, virtualIP))
	f.deleteRecords(entry.KindAddressCandidate)
	f.runTicks(t, 1)
	f.frames = nil
	require.NoError(t, f.HandleWrite([]NeighborChange{{Neighbor: successor, IsNew: true}, {Neighbor: Neighbor{1, virtualIP + 1, remoteMAC + 2}, IsNew: true}}))
	require.Equal(t, [][]byte{encodeARPRequest(successor, virtualIP)}, f.frames)
}

func TestChangedVLANIsAnnouncedAndForgetsNextHops(t *testing.T) {
	f, nextHop := newFixture(), flow.LearnedKey{Network: 1, IP: gatewayIP + 100}
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	f.flows[nextHop] = []entry.MAC{remoteMAC + 1}
	f.runTicks(t, 10)
	require.Contains(t, f.flows, nextHop)

	f.deleteRecords(entry.KindProvider)
	f.addRecord(entry.PartitionServices, entry.Provider{VLAN: 100}.Encode())
	f.frames = nil
	require.NoError(t, f.HandleWrite(nil))
	require.Equal(t, [][]byte{encodePlacementAnnouncement(Neighbor{1, localIP, localMAC}, broadcastMAC)}, f.frames)
	require.Empty(t, f.flows)
}

func TestProbeReachesBothHypervisorsOfAMigratingPort(t *testing.T) {
	f := newFixture()
	f.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: remoteMAC, TunnelIP: remoteTunnelIP + 1}, IsTarget: true}.Encode())
	require.ElementsMatch(t, []entry.IP{localTunnelIP, remoteTunnelIP, remoteTunnelIP + 1}, f.readNetworkView(1).listCandidateHosts(virtualIP))
}

func TestOnlyTheLastMACOfAnAddressIsAnnounced(t *testing.T) {
	f, last := newFixture(), Neighbor{1, virtualIP + 1, remoteMAC + 2}
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	f.runTicks(t, 1)
	f.frames = nil
	require.NoError(t, f.HandleWrite([]NeighborChange{{Neighbor: Neighbor{1, last.IP, remoteMAC + 1}, IsNew: true}, {Neighbor: last}}))
	require.Equal(t, [][]byte{encodeARPRequest(last, last.IP)}, f.frames)
}

func TestReplyOfAnotherSwitchCountsOnlyWithoutAHolder(t *testing.T) {
	f := newFixture()
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	const operationOffset = 21
	reply := encodeARPRequest(Neighbor{1, virtualIP, remoteMAC}, localIP)
	reply[operationOffset] = flow.ARPReply
	f.exchange(t, flow.RequestResolve, []byte("waiting packet"))
	f.exchange(t, flow.RequestProviderARP, reply)
	require.Equal(t, []entry.MAC{remoteMAC}, f.flows[virtualKey], "the holder's agent may be down")

	f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP, localMAC}, virtualIP))
	f.exchange(t, flow.RequestProviderARP, reply)
	require.Equal(t, []entry.MAC{localMAC}, f.flows[virtualKey])
}

func TestPairTakesNoLocalFloatingIP(t *testing.T) {
	f := newFixture()
	f.addRecord(entry.PartitionLocalPorts, entry.FloatingIP{Network: 1, IP: virtualIP, PortNetwork: 2, PortIP: localIP}.Encode())
	require.Empty(t, f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP, localMAC}, virtualIP)))
	require.Empty(t, f.flows)
}

func TestArrivedGuestOverridesTheDeliveriesOfItsSource(t *testing.T) {
	const formerMAC, currentMAC, sourceOffset = 0x02aa00000001, 0x02aa00000002, 6
	f, key := newFixture(), flow.LearnedKey{Network: 1, IP: virtualIP, Slot: 1}
	f.addRecord(entry.PartitionLocalPorts, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC, IsArriving: true}.Encode())
	delivery := encodeARPRequest(Neighbor{1, virtualIP, formerMAC}, 0)
	copy(delivery[sourceOffset:], localMAC.AsSlice())
	f.exchange(t, flow.RequestTunnelARP, delivery)
	require.Equal(t, []entry.MAC{formerMAC}, f.flows[key])

	f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP, currentMAC}, virtualIP))
	f.runTicks(t, 1)
	f.exchange(t, flow.RequestTunnelARP, delivery)
	require.Equal(t, []entry.MAC{currentMAC}, f.flows[key])
}

func TestUnansweredProbeForAnAdoptedHolderIsRepeated(t *testing.T) {
	f := newFixture()
	f.flows[virtualKey] = []entry.MAC{localMAC}
	f.Responder = New(f, f.readRecords, nil, []flow.Rule{virtualKey.NewRule(f.flows[virtualKey])})
	for tick := range 3 {
		f.frames = nil
		f.runTicks(t, 1)
		require.Contains(t, f.frames, encodeProbe(virtualIP), "tick %d", tick)
	}

	f.exchange(t, flow.RequestTunnelARP, encodeARPRequest(Neighbor{1, virtualIP, remoteMAC}, virtualIP))
	f.frames = nil
	f.runTicks(t, refreshAge-1)
	require.Empty(t, f.frames, "the holder has answered")
}

func TestNextHopIsAskedFromAFloatingIPOfItsCIDR(t *testing.T) {
	f := newFixture()
	for _, ip := range []entry.IP{0x09000005, virtualIP + 20, 0x0a000105} {
		f.addRecord(entry.PartitionLocalPorts, entry.FloatingIP{Network: 1, IP: ip, PortNetwork: 2, PortIP: ip}.Encode())
	}
	sender := Neighbor{1, virtualIP + 20, entry.GetFloatingMAC(virtualIP + 20)}
	require.Contains(t, f.exchange(t, flow.RequestResolve, []byte("waiting packet")), encodeARPRequest(sender, virtualIP))
}

func TestAnswerFromThePortsMACDelaysNoChangeOfIt(t *testing.T) {
	const otherMAC entry.MAC = 0x02aa00000001
	f, asker := newFixture(), Neighbor{IP: flow.FallbackServerIP, MAC: agentMAC}
	f.deleteRecords(entry.KindHost)
	f.addRecord(entry.PartitionLocalPorts, entry.Host{HasServices: true, HasVersion4Flows: true}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1}.Encode())
	f.runTicks(t, 1)
	require.Contains(t, f.frames, encodeARPRequest(asker, localIP))
	require.Empty(t, f.exchange(t, flow.RequestPortARP, encodeARPReply(Neighbor{1, localIP, localMAC}, asker)))
	require.Equal(t, [][]byte{encodeProbe(localIP)}, f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, localIP, otherMAC}, gatewayIP)))
}

func TestOwnIPsAreAskedInTurnAndProbedOnce(t *testing.T) {
	const ipCount, otherMAC = 8, 0x02aa00000001
	f, asker := newFixture(), Neighbor{IP: flow.FallbackServerIP, MAC: agentMAC}
	f.deleteRecords(entry.KindHost)
	f.addRecord(entry.PartitionLocalPorts, entry.Host{HasServices: true, HasVersion4Flows: true}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1}.Encode())
	for ip := localIP + 1; ip < localIP+ipCount; ip++ {
		f.addRecord(entry.PartitionLocalPorts, entry.PortIP{Slot: 1, IP: ip, MAC: localMAC, IsSecondary: true}.Encode())
	}
	// runTick returns the frames of a tick, without the invitations to other agents.
	runTick := func() [][]byte {
		f.frames = nil
		f.runTicks(t, 1)
		return slices.DeleteFunc(f.frames, func(frame []byte) bool { return slices.Equal(frame, encodeProbe(0)) })
	}
	require.Equal(t, [][]byte{encodeARPRequest(asker, localIP)}, runTick())
	for index, macs := range [][]entry.MAC{{otherMAC, localMAC, otherMAC + 1}, {otherMAC, otherMAC + 1}} {
		ip := localIP + entry.IP(index)
		for _, mac := range macs {
			require.Empty(t, f.exchange(t, flow.RequestPortARP, encodeARPReply(Neighbor{1, ip, mac}, asker)))
		}
		expected := [][]byte{encodeARPRequest(asker, ip+1)}
		if !slices.Contains(macs, localMAC) {
			expected = append(expected, encodeProbe(ip))
		}
		require.ElementsMatch(t, expected, runTick())
	}
}

func TestDeletedFloatingIPReleasesItsAddress(t *testing.T) {
	f := newFixture()
	f.deleteRecords(entry.KindHost)
	f.addRecord(entry.PartitionLocalPorts, entry.Host{HasServices: true, HasVersion4Flows: true}.Encode())
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	f.addRecord(entry.PartitionNetwork, entry.Neighbor{IP: virtualIP, Owner: 1, Role: entry.RoleFloating}.Encode())
	f.exchange(t, flow.RequestResolve, []byte("waiting packet"))
	f.runTicks(t, 1)
	require.Equal(t, []entry.MAC{entry.GetFloatingMAC(virtualIP)}, f.flows[virtualKey])
	f.deleteRecords(entry.KindNeighbor)
	f.runTicks(t, 1)
	require.Empty(t, f.flows)
}

func TestVirtualIPWithoutAHolderIsSoughtOnThePhysicalNetwork(t *testing.T) {
	f := newFixture()
	f.deleteRecords(entry.KindHost)
	f.addRecord(entry.PartitionLocalPorts, entry.Host{HasServices: true, HasVersion4Flows: true}.Encode())
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	// It names no port, whose guest may have moved, and no sender IP, for which a router's proxy ARP would answer.
	request := encodeDirectedARPRequest(Neighbor{MAC: flow.GetGatewayHostMAC(0)}, Neighbor{IP: virtualIP}, broadcastMAC)
	f.exchange(t, flow.RequestResolve, []byte("waiting packet"))
	require.NotContains(t, f.frames, request, "the candidates come first")
	f.runTicks(t, maxQueryAge)
	require.Contains(t, f.frames, request)
}

func TestOwnIPWaitsForNoIPThatLacksAPair(t *testing.T) {
	const highestIP = localIP + 1
	f := newFixture()
	f.deleteRecords(entry.KindHost)
	f.addRecord(entry.PartitionLocalPorts, entry.Host{HasServices: true, HasVersion4Flows: true}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.PortIP{Slot: 1, IP: highestIP, MAC: localMAC, IsSecondary: true}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1, Prefix: entry.Prefix{IP: highestIP, Length: 32}}.Encode())
	f.runTicks(t, 1)
	require.Contains(t, f.frames, encodeARPRequest(Neighbor{IP: flow.FallbackServerIP, MAC: agentMAC}, highestIP))
}
