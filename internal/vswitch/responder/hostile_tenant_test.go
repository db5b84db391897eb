package responder

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// workCounts is the work of a Responder, as its switch and its view see it.
type workCounts struct {
	// requestCount is that of the round trips to the switch, and listedCount that of the flows in their replies.
	requestCount, listedCount, recordCount int
}

// countingFixture has the fixture's tenant, with a floating IP for its virtual IP, beside a hostile one.
type countingFixture struct {
	*fixture
	*hostileTenantView
	viewChanges vswitch.ViewChanges
	counts      workCounts
	// frameCounts is indexed by the frame.
	frameCounts map[string]int
}

func (c *countingFixture) SendPacket(_ uint32, _ []flow.Action, frame []byte) error {
	c.counts.requestCount++
	c.frameCounts[string(frame)]++
	return nil
}

func (c *countingFixture) PutLearned(rule flow.Rule) error {
	c.counts.requestCount++
	return c.fixture.PutLearned(rule)
}

func (c *countingFixture) DeleteLearned(rule flow.Rule) error {
	c.counts.requestCount++
	return c.fixture.DeleteLearned(rule)
}

func (c *countingFixture) ListLearnedWithUse(filter ...flow.Match) ([]flow.Rule, map[flow.LearnedKey]uint64, error) {
	rules, packetCounts, err := c.fixture.ListLearnedWithUse(filter...)
	c.counts.requestCount++
	c.counts.listedCount += len(rules)
	return rules, packetCounts, err
}

func (c *countingFixture) readPartitions(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	for id, entries := range c.partitions {
		if isSelected(id) {
			c.counts.recordCount += len(entries)
			for _, current := range entries {
				visit(entry.Record{Partition: id, Entry: current})
			}
		}
	}
}

func newCountingFixture(seed uint64) *countingFixture {
	c := &countingFixture{fixture: newIPv6Fixture(entry.ModeStatefulDHCPv6, leasedIPv6), hostileTenantView: newHostileTenantView(seed), frameCounts: map[string]int{}}
	c.addRecord(entry.PartitionLocalPorts, entry.PortNetwork{Slot: 1, Network: 1, Tenant: 1}.Encode())
	c.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1, Prefix: entry.Prefix{IP: virtualIP, Length: 32}}.Encode())
	for _, record := range c.records {
		c.partitions[record.Partition] = append(c.partitions[record.Partition], record.Entry)
	}
	c.addFloatingIP(1, virtualIP, true)
	c.Responder = New(c, c.readPartitions, &c.viewChanges, nil)
	return c
}

func (c *countingFixture) countWork(t *testing.T, run func() error) workCounts {
	c.counts = workCounts{}
	if err := run(); err != nil {
		t.Fatal(err)
	}
	return c.counts
}

func (c *countingFixture) markChanged(kind entry.PartitionKind, number uint32) {
	c.viewChanges.AddRecords([]entry.Record{{Partition: entry.NewPartitionID(kind, number)}})
}

const (
	// maxTurnRequestCount is that of a question to the local guests, the other agents and, twice, the physical network, and a repeated probe.
	maxTurnRequestCount = 5
	// maxWaitingTurnCount bounds the turns after a tick until a small tenant's jobs have run.
	maxWaitingTurnCount = 64
)

// runTurns returns the work of all ready jobs. It requires that expectedFrames are sent in the first turns.
func (c *countingFixture) runTurns(t *testing.T, expectedFrames ...[]byte) (total workCounts) {
	for _, frame := range expectedFrames {
		delete(c.frameCounts, string(frame))
	}
	for turnCount := 0; c.HasJob() || turnCount <= maxWaitingTurnCount; turnCount++ {
		if turnCount == maxWaitingTurnCount {
			for index, frame := range expectedFrames {
				require.Positive(t, c.frameCounts[string(frame)], "expected frame %d", index)
			}
		}
		if c.HasJob() {
			counts := c.countWork(t, c.RunTurn)
			if counts.requestCount > maxTurnRequestCount || counts.listedCount > maxLearnedPerNetwork {
				t.Fatalf("work of one turn: %+v", counts)
			}
			total.requestCount, total.recordCount = total.requestCount+counts.requestCount, total.recordCount+counts.recordCount
		}
	}
	return total
}

func TestHostileTenantDelaysNoOther(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, viewSize := newCountingFixture(seed), 0
			for _, entries := range c.partitions {
				viewSize += len(entries)
			}
			recordCount := 0
			for _, packet := range c.packets {
				counts := c.countWork(t, func() error { return c.HandlePacket(packet) })
				require.LessOrEqual(t, counts.requestCount, 8, "requests for one packet")
				recordCount += counts.recordCount
			}
			require.Greater(t, len(c.flows), maxLearnedPerNetwork/2)
			require.Less(t, recordCount, 3*viewSize, "records for all packets")

			// The hostile tenant's changes come first, and would fill any list that the tenants share.
			changed := Neighbor{1, localIP + 1, remoteMAC}
			counts := c.countWork(t, func() error {
				c.Responder.HandleWrite(append(c.changes, NeighborChange{Neighbor: changed}))
				return nil
			})
			require.Zero(t, counts.requestCount, "requests of a write itself")
			c.runTurns(t, encodeARPRequest(changed, changed.IP))

			var discover Packet
			discover.Frame = encodeDHCPRequest(layers.DHCPMsgTypeDiscover, localMAC, 0)
			discover.Fields[flow.RegisterRequest], discover.Fields[flow.RegisterSlot] = uint64(flow.RequestDHCP), 1
			for tick := range refreshAge + 2 {
				require.Zero(t, c.countWork(t, c.Responder.Tick).requestCount, "requests of tick %d itself", tick)
				expectedFrames := [][]byte{encodeProbe(virtualIP)}
				if tick == 0 || tick == initialAdvertisementAge {
					expectedFrames = append(expectedFrames, c.readIPv6Options().newRouterAdvertisement(c.readLocalView().ports[1]).encodeFrame())
				}
				total := c.runTurns(t, expectedFrames...)
				// The provider network has an account beside the tenant's.
				require.Less(t, total.requestCount, 2*maxPeriodicOperationCount+32, "requests of tick %d", tick)
				answer := c.countWork(t, func() error { return c.HandlePacket(discover) })
				require.Equal(t, 1, answer.requestCount)
				if tick > 0 {
					require.Less(t, total.recordCount+answer.recordCount, viewSize/4, "records of tick %d, without a change", tick)
					require.Zero(t, answer.recordCount)
				}
			}
			// Its own work is only delayed.
			for _, ip := range c.unheldIPs {
				require.Greater(t, c.frameCounts[string(encodeProbe(ip))], 1, "probes for %s", ip)
			}
			for _, address := range c.publicAddresses {
				require.Greater(t, c.frameCounts[string(encodePlacementAnnouncement(address, broadcastMAC))], 1, "announcements of %s", address.IP)
			}
		})
	}
}

func TestChangeRebuildsOnlyItsIndexes(t *testing.T) {
	const network = hostileProvider + 1
	c := newCountingFixture(0)
	readIndexes := func() error {
		c.readNetworkView(1)
		c.readNetworkView(network)
		return nil
	}
	c.countWork(t, readIndexes)
	require.Zero(t, c.countWork(t, readIndexes).recordCount)

	c.addEntry(entry.PartitionNetwork, 1, entry.MACLocation{MAC: remoteMAC + 1, TunnelIP: remoteTunnelIP})
	c.markChanged(entry.PartitionNetwork, 1)
	require.Equal(t, len(c.partitions[entry.NewPartitionID(entry.PartitionNetwork, 1)]), c.countWork(t, readIndexes).recordCount)
	require.Equal(t, remoteTunnelIP, c.readNetworkView(1).locations[remoteMAC+1])

	recordCount := 0
	for range 100 {
		c.markChanged(entry.PartitionNetwork, network)
		recordCount += c.countWork(t, readIndexes).recordCount
	}
	require.Less(t, recordCount, 2*maxReadRecordCount, "records for a network that keeps changing")

	c.addEntry(entry.PartitionLocalPorts, 1, entry.PortMAC{Slot: 1000, Network: 1, MAC: remoteMAC + 2})
	c.markChanged(entry.PartitionLocalPorts, 1)
	require.NotNil(t, c.readLocalView().ports[1000], "another tenant's new port, in the same tick")

	c.addEntry(entry.PartitionNetwork, network, entry.MACLocation{MAC: remoteMAC, TunnelIP: remoteTunnelIP})
	c.markChanged(entry.PartitionNetwork, network)
	require.NoError(t, c.Responder.Tick())
	require.Equal(t, remoteTunnelIP, c.readNetworkView(network).locations[remoteMAC], "after the next tick")

	clear(c.partitions)
	c.viewChanges.ReplaceView()
	require.Empty(t, c.readNetworkView(1).locations)
}

func TestDelayedJobAnnouncesNoAddressThatHasLeft(t *testing.T) {
	f := newProviderFixture()
	f.addRecord(entry.PartitionLocalPorts, entry.FloatingIP{Network: 1, IP: floatingIP + 1, PortNetwork: 1, PortIP: virtualIP, IsVirtual: true}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.PortAddressPair{Slot: 1, Prefix: entry.Prefix{IP: virtualIP, Length: 32}}.Encode())
	require.NoError(t, f.Responder.Tick())
	for _, kind := range []entry.Kind{entry.KindFloatingIP, entry.KindPortIP, entry.KindPortAddressPair} {
		f.deleteRecords(kind)
	}
	require.True(t, f.HasJob())
	require.NoError(t, f.runJobs())
	require.Empty(t, f.frames)
}

func TestFormerVirtualIPIsAnnouncedAfterAnotherTenantHasForgottenMany(t *testing.T) {
	f, successor := newFixture(), Neighbor{1, virtualIP, remoteMAC + 1}
	for ip := range entry.IP(maxForgottenCount) {
		holder := Neighbor{2, 1 + ip, remoteMAC}
		_, err := f.learnHolder(holder)
		require.NoError(t, errors.Join(err, f.deleteLearned(getKey(holder))))
	}
	f.exchange(t, flow.RequestTunnelARP, encodeARPRequest(Neighbor{1, virtualIP, remoteMAC}, virtualIP))
	f.deleteRecords(entry.KindAddressCandidate)
	f.runTicks(t, 1)
	f.frames = nil
	require.NoError(t, f.HandleWrite([]NeighborChange{{Neighbor: successor, IsNew: true}}))
	require.Equal(t, [][]byte{encodeARPRequest(successor, virtualIP)}, f.frames)
}

func TestShardsHaveEachNetworkOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	require.Equal(t, []Shard{{}}, ListShards(map[uint32]int{1: maxShardFlowCount - 1, 2: 1}))
	for range 100 {
		flowCounts, shift := map[uint32]int{}, random.IntN(24) // A tenant can choose numbers with equal low bits.
		for range random.IntN(64) {
			flowCounts[random.Uint32N(256)<<shift] = 1 + random.IntN(maxLearnedPerNetwork)
		}
		shards, shardCounts := ListShards(flowCounts), map[Shard]int{}
		for _, network := range append(listKeys(flowCounts), random.Uint32()|1<<31) {
			found := slices.DeleteFunc(slices.Clone(shards), func(shard Shard) bool { return !shard.HasNetwork(network) })
			require.Len(t, found, 1)
			shardCounts[found[0]] += flowCounts[network]
			require.LessOrEqual(t, shardCounts[found[0]], maxShardFlowCount)
		}
	}
}

func TestIPv6IndexAgreesWithAComparisonOfAllPairs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	newIP := func() entry.IPv6 { return entry.IPv6{High: hostileIPv6High, Low: random.Uint64N(512)} }
	for range 200 {
		f, pairs := newFixture(), map[entry.MAC][]entry.IPv6Prefix{}
		for mac := remoteMAC + 1; mac < remoteMAC+40; mac++ {
			f.addRecord(entry.PartitionNetwork, entry.MACLocation{MAC: mac, TunnelIP: entry.IP(mac)}.Encode())
			for index := range uint8(1 + random.IntN(4)) {
				pairs[mac] = append(pairs[mac], newIPv6Prefix(newIP(), uint8(128-random.IntN(1+random.IntN(10)))))
				f.addRecord(entry.PartitionNetwork, entry.IPv6Candidate{MAC: mac, Index: index, Prefix: pairs[mac][index]}.Encode())
			}
		}
		own, key, lengths := remoteMAC+1, flow.LearnedKey{Network: 1, IPv6: newIP()}, map[entry.MAC]uint8{}
		var expectedHosts []entry.IP
		for mac, prefixes := range pairs {
			for _, prefix := range prefixes {
				if mac != own && slices.ContainsFunc(pairs[own], func(other entry.IPv6Prefix) bool { return other.Prefix().Overlaps(prefix.Prefix()) }) {
					lengths[mac] = max(lengths[mac], prefix.Length)
				}
			}
			if slices.ContainsFunc(prefixes, func(prefix entry.IPv6Prefix) bool { return prefix.Contains(key.IPv6) }) {
				expectedHosts = append(expectedHosts, entry.IP(mac))
			}
		}
		expectedPeers := listKeys(lengths)
		slices.SortFunc(expectedPeers, func(a, b entry.MAC) int { return cmp.Or(cmp.Compare(lengths[b], lengths[a]), cmp.Compare(a, b)) })
		require.Equal(t, expectedPeers[:min(len(expectedPeers), maxVRRPPeers)], f.readNetworkView(1).listIPv6Peers(own))
		require.ElementsMatch(t, expectedHosts, f.readNetworkView(1).listHostsThatMayHold(key))
	}
}
