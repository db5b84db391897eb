package responder

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// addPairs gives the local port and portCount others pairCount pairs each.
func (f *fixture) addPairs(portCount, pairCount int, getPrefix func(index int) entry.Prefix) {
	for mac := localMAC; mac <= localMAC+entry.MAC(portCount); mac++ {
		for index := range pairCount {
			candidate := entry.AddressCandidate{MAC: mac, Index: uint8(1 + index), Prefix: getPrefix(index)}
			f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, 1), Entry: candidate.Encode()})
		}
	}
}

func TestWorkOfATickDoesNotGrowWithItsPackets(t *testing.T) {
	f, visitCount := newFixture(), 0
	f.addPairs(400, 255, func(index int) entry.Prefix { return entry.Prefix{IP: virtualIP + entry.IP(index), Length: 32} })
	f.Responder = New(f, func(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
		f.readRecords(isSelected, func(record entry.Record) {
			visitCount++
			visit(record)
		})
	}, nil, nil)
	for index := range entry.IP(50) {
		f.exchange(t, flow.RequestPortARP, encodeARPRequest(Neighbor{1, virtualIP + index, localMAC}, virtualIP+index))
	}
	require.Len(t, f.flows, 50)
	require.Less(t, visitCount, 4*len(f.records))
}

func TestVRRPPeersNeedNoProductOfPairs(t *testing.T) {
	f := newFixture()
	f.addPairs(100, 255, func(int) entry.Prefix { return entry.Prefix{IP: virtualIP, Length: 32} })
	var advertisement Packet
	advertisement.Fields[flow.RegisterRequest], advertisement.Fields[flow.RegisterNeighborIP] = uint64(flow.RequestResolve), uint64(flow.VRRPGroup)
	advertisement.Fields[flow.RegisterSlot], advertisement.Fields[flow.RegisterNetwork] = 1, 1
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.HandlePacket(advertisement))
	runtime.ReadMemStats(&after)
	require.Len(t, f.flows[flow.LearnedKey{Network: 1, IP: flow.VRRPGroup, Slot: 1}], maxVRRPPeers)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1024*len(f.records)), "allocated bytes")
}

func TestVRRPPeersHaveOverlappingPairs(t *testing.T) {
	f := newFixture()
	for index, prefix := range []entry.Prefix{{IP: virtualIP &^ 0xff, Length: 24}, {IP: virtualIP + 1, Length: 32}, {IP: virtualIP + 256, Length: 32}} {
		candidate := entry.AddressCandidate{MAC: remoteMAC + 1 + entry.MAC(index), Prefix: prefix}
		f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, 1), Entry: candidate.Encode()})
	}
	require.Equal(t, []entry.MAC{remoteMAC, remoteMAC + 1}, f.readNetworkView(1).listVRRPPeers(localMAC))
	require.Equal(t, []entry.MAC{localMAC, remoteMAC, remoteMAC + 2}, f.readNetworkView(1).listVRRPPeers(remoteMAC+1))
}

func TestFloodOfOneSourceDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue()
		add := func(slot uint64, count int) {
			var packet Packet
			packet.Fields[flow.RegisterSlot] = slot
			for range count {
				queue.Add(packet)
			}
		}
		var slots []uint16
		handle := func(packet Packet) error {
			slots = append(slots, packet.getSlot())
			time.Sleep(time.Second / time.Duration(packet.getSlot()))
			return nil
		}
		add(1, 2*maxQueuedPackets)
		require.NoError(t, queue.HandleNext(handle))
		add(100, 3)
		add(1, maxQueuedPackets)
		for !queue.IsEmpty() {
			require.NoError(t, queue.HandleNext(handle))
		}
		require.Equal(t, []uint16{1, 100, 100, 100, 1}, slots[:5])
		require.Len(t, slots, 1+maxQueuedPackets)
	})
}

func TestWidePairsDisplaceNoVRRPPeerWithTheSameAddress(t *testing.T) {
	f := newFixture()
	for index := range entry.MAC(maxVRRPPeers) {
		unfiltered := entry.AddressCandidate{MAC: remoteMAC + 1 + index}
		f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, 1), Entry: unfiltered.Encode()})
	}
	require.Contains(t, f.readNetworkView(1).listVRRPPeers(localMAC), remoteMAC)
}
