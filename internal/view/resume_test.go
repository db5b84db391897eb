package view_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	testHypervisor = "hv"
	networkCount   = 12
)

var testRoot = entry.NewPartitionID(entry.PartitionLocalPorts, 1)

// testLog is a random history of one hypervisor's view, which has networks of 2 to 4,096 entries.
type testLog struct {
	random *rand.Rand
	// updates[v-1] leads to version v.
	updates  []*view.Update
	networks [networkCount]map[int]entry.Entry
	isInView [networkCount]bool
	// hasWideEntries makes two of three entries wide.
	hasWideEntries bool
}

func newTestLog(seed uint64) *testLog { return newMixedTestLog(seed, false) }

func newMixedTestLog(seed uint64, hasWideEntries bool) *testLog {
	l := &testLog{random: rand.New(rand.NewPCG(seed, 0)), hasWideEntries: hasWideEntries}
	l.updates = append(l.updates, &view.Update{AddedRoots: []view.Root{{Hypervisor: testHypervisor, Partition: testRoot}}})
	for network := range networkCount {
		l.networks[network] = map[int]entry.Entry{}
		l.changeEntries(network, 2<<network)
		l.toggleDependency(network)
	}
	return l
}

func getNetworkID(network int) entry.PartitionID {
	return entry.NewPartitionID(entry.PartitionNetwork, uint32(network+1))
}

func (l *testLog) encodeEntry(ip int, value uint64) entry.Entry {
	// Keys differ in only one half of the address, and routes only in their next hops, many of which are equal.
	address := entry.IPv6{High: 0x20010db8<<32 | uint64(ip&1), Low: uint64(ip / 6)}
	switch {
	case l.hasWideEntries && ip%3 == 1:
		return entry.IPv6Neighbor{IP: address, MAC: entry.MAC(value)}.Encode()
	case l.hasWideEntries && ip%3 == 2:
		return entry.IPv6Route{Destination: entry.IPv6Prefix{IP: address, Length: 128}, NextHop: entry.IPv6{High: value & 1, Low: value >> 44}}.Encode()
	}
	return entry.Neighbor{IP: entry.IP(ip), MAC: entry.MAC(value)}.Encode()
}

// changeEntries adds, modifies or removes count entries of network.
func (l *testLog) changeEntries(network, count int) {
	update, entries := &view.Update{}, l.networks[network]
	for _, ip := range slices.Sorted(slices.Values(l.random.Perm(3 << network)[:count])) {
		changed := l.encodeEntry(ip, l.random.Uint64()>>16)
		previous, isPresent := entries[ip]
		if isPresent {
			update.Removed = append(update.Removed, entry.Record{Partition: getNetworkID(network), Entry: previous})
			delete(entries, ip)
		}
		if !isPresent || l.random.IntN(2) == 0 {
			update.Added, entries[ip] = append(update.Added, entry.Record{Partition: getNetworkID(network), Entry: changed}), changed
		}
	}
	for _, records := range [][]entry.Record{update.Removed, update.Added} {
		slices.SortFunc(records, func(a, b entry.Record) int { return a.CompareKey(b.Entry) })
	}
	l.updates = append(l.updates, update)
}

func (l *testLog) toggleDependency(network int) {
	dependencies := []view.Dependency{{Parent: testRoot, Child: getNetworkID(network)}}
	l.isInView[network] = !l.isInView[network]
	if l.isInView[network] {
		l.updates = append(l.updates, &view.Update{AddedDependencies: dependencies})
	} else {
		l.updates = append(l.updates, &view.Update{RemovedDependencies: dependencies})
	}
}

func (l *testLog) appendChanges(count int) {
	for range count {
		switch network, choice := l.random.IntN(networkCount), l.random.IntN(40); {
		case choice == 0 || choice < 10 && !l.isInView[network]:
			l.toggleDependency(network)
		case choice == 1:
			l.changeEntries(network, 1+l.random.IntN(3<<network))
		default:
			l.changeEntries(network, 1+l.random.IntN(3))
		}
	}
}

func (l *testLog) getVersion() int { return len(l.updates) }

// newStore returns the store of a controller that has restarted at version, and so has no history.
func (l *testLog) newStore(version int) *view.Store {
	return view.NewStoreFromUpdates(entry.NewSeed(testCluster), uint64(version), l.updates[:version]...)
}

func (l *testLog) advanceStore(store *view.Store, version int) {
	for int(store.GetVersion()) < version {
		store.Apply(store.GetVersion()+1, l.updates[store.GetVersion()])
	}
}

func subtractRecords(records, others []entry.Record) (difference []entry.Record) {
	isExcluded := map[entry.Record]bool{}
	for _, record := range others {
		isExcluded[record] = true
	}
	return slices.DeleteFunc(slices.Clone(records), func(record entry.Record) bool { return isExcluded[record] })
}

func requireSameRecords(t *testing.T, expected, actual []entry.Record) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	require.Zero(t, len(subtractRecords(expected, actual)))
}

// requireExactChange fails unless change and input lead from before to exactly the view in store.
func requireExactChange(t *testing.T, store *view.Store, before []entry.Record, change *reconcile.Change, input *reconcile.Input) {
	t.Helper()
	expected := store.GetRecords(testHypervisor)
	requireSameRecords(t, expected, slices.Collect(input.All()))
	requireSameRecords(t, subtractRecords(before, expected), change.Removed)
	requireSameRecords(t, subtractRecords(expected, before), change.Added)
}

func TestSnapshotsThatAreCutAtAnyFrameResumeOnAnyController(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			log, input := newMixedTestLog(seed, seed >= 12), &reconcile.Input{}
			random := log.random
			stores := []*view.Store{log.newStore(1), log.newStore(log.getVersion()), log.newStore(log.getVersion())}
			var cost transferCost
			for range 40 {
				log.appendChanges(random.IntN(1 << random.IntN(7)))
				index := random.IntN(len(stores))
				if random.IntN(3) == 0 {
					stores[index] = log.newStore(max(int(input.GetFence().Version), log.getVersion()-random.IntN(10)))
				}
				// The store may be behind the stage throughout, and behind the input until it has subscribed.
				store, callCount, isOld := stores[index], 0, random.IntN(5) == 0
				x := transfer{store: store, hypervisor: testHypervisor, input: input, isPlain: isOld, declinesSketches: isOld, advance: func() {
					log.appendChanges(random.IntN(4))
					log.advanceStore(store, log.getVersion()-random.IntN(1<<random.IntN(6)))
					callCount++
					if callCount > 1 {
						log.advanceStore(store, int(input.GetFence().Version))
					}
				}}
				before, fence := slices.Collect(input.All()), input.GetFence()
				frames := x.encodeFrames(&cost)
				if random.IntN(3) == 0 {
					requireExactChange(t, store, before, x.receiveFrames(t, frames), input)
					continue
				}
				require.Nil(t, x.receiveFrames(t, frames[:random.IntN(len(frames))]))
				input.Detach()
				require.Equal(t, fence, input.GetFence())
				requireSameRecords(t, before, slices.Collect(input.All()))
			}
			require.Positive(t, cost.sketchCount)
		})
	}
}

func countBlockBytes(frames []protocol.Frame) (size int) {
	for _, frame := range frames {
		if frame.Type == protocol.TypeBlocks {
			size += len(frame.Payload)
		}
	}
	return size
}

func TestResumedSnapshotRepeatsOnlyTheIncompletePartition(t *testing.T) {
	log := newTestLog(1)
	first := transfer{store: log.newStore(log.getVersion()), hypervisor: testHypervisor, input: &reconcile.Input{}, isPlain: true}
	frames := first.encodeFrames(&transferCost{})
	const maxPartitionSize = 2 << (networkCount - 1) * entry.EncodedSize * 101 / 100
	for receivedCount := range frames {
		second := transfer{store: log.newStore(log.getVersion()), hypervisor: testHypervisor, input: &reconcile.Input{}, isPlain: true}
		second.receiveFrames(t, frames[:receivedCount])
		resumed := second.encodeFrames(&transferCost{})
		requireExactChange(t, second.store, nil, second.receiveFrames(t, resumed), second.input)
		wastedSize := int(second.input.TakeWastedSize())
		require.Less(t, wastedSize, maxPartitionSize)
		// The tolerance is for the blocks that keep a partition.
		require.InDelta(t, countBlockBytes(frames)+wastedSize, countBlockBytes(frames[:receivedCount])+countBlockBytes(resumed), 2*networkCount,
			"after %d frames", receivedCount)
	}
}

func TestReturnToARestartedControllerCostsWhatChanged(t *testing.T) {
	log, input := newTestLog(1), &reconcile.Input{}
	var whole transferCost
	transfer{store: log.newStore(log.getVersion()), hypervisor: testHypervisor, input: input}.complete(t, &whole)
	for _, changeCount := range []int{1, 10, 100, 3000} {
		log.changeEntries(networkCount-1, changeCount)
		store, before := log.newStore(log.getVersion()), slices.Collect(input.All())
		var cost transferCost
		requireExactChange(t, store, before, transfer{store: store, hypervisor: testHypervisor, input: input}.complete(t, &cost), input)
		require.Less(t, cost.sketchSize+cost.downstreamSize, min(400+60*changeCount, whole.downstreamSize), "%d changes", changeCount)
	}
}

func TestFingerprintCollisionFailsTheVerification(t *testing.T) {
	log, input := newTestLog(1), &reconcile.Input{}
	transfer{store: log.newStore(log.getVersion()), hypervisor: testHypervisor, input: input}.complete(t, &transferCost{})
	before := slices.Collect(input.All())
	update := &view.Update{}
	for ip := range entry.IP(2) {
		key := entry.Neighbor{IP: 1<<30 + ip}.Encode().Key
		colliding := entry.Entry{Key: key, Value: entry.MixBits(uint64(fingerprintSeed) ^ key)}
		update.Added = append(update.Added, entry.Record{Partition: getNetworkID(networkCount - 1), Entry: colliding})
	}
	require.Equal(t, fingerprintSeed.Fingerprint(update.Added[0].Entry), fingerprintSeed.Fingerprint(update.Added[1].Entry))
	log.updates = append(log.updates, update)
	log.changeEntries(networkCount-1, 1)

	x := transfer{store: log.newStore(log.getVersion()), hypervisor: testHypervisor, input: input}
	frames := x.encodeFrames(&transferCost{})
	x.receiveFrames(t, frames[:len(frames)-1])
	_, err := input.Receive(frames[len(frames)-1], nil)
	require.ErrorIs(t, err, reconcile.ErrIncomplete)
	requireSameRecords(t, before, slices.Collect(input.All()))
}
