package view_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// regionStore follows the workload of the profile region.
type regionStore struct {
	*view.Store
	state    *intent.State
	workload *workload.Workload
	update   view.Update
}

func newRegionStore(t testing.TB, profileName string, duration time.Duration) *regionStore {
	profile, err := workload.ParseProfile(profileName)
	require.NoError(t, err)
	generated := workload.Generate(workload.Options{Profile: profile, Seed: 1, Duration: duration})
	r := &regionStore{Store: view.NewStore(1, 0, nil), state: intent.NewState(), workload: generated}
	for operations := range slices.Chunk(generated.Initial, 10_000) {
		r.applyOperations(operations)
	}
	return r
}

func (r *regionStore) applyOperations(operations []*holdfastv1.Operation) {
	view.DeriveUpdate(intenttest.Apply(r.state, intenttest.NewRequest(operations...)).Changes, &r.update)
	r.Apply(r.state.GetVersion(), &r.update)
}

func TestWideChangesNotifyASubscriberOncePerSharedQueue(t *testing.T) {
	t.Parallel()
	store := newRegionStore(t, "region-0.01x", 300*time.Second)
	hypervisors := store.workload.ListHypervisors()
	agents, notificationCount := make([]modelAgent, len(hypervisors)), 0
	for index := range agents {
		agents[index].hypervisor = hypervisors[index]
		agents[index].subscriber = store.Subscribe(hypervisors[index], newInventory(nil), func() { notificationCount++ })
		agents[index].takeSnapshot(t, store.Store)
	}
	deliveryCount := 0
	for index, change := range store.workload.Changes {
		if !change.IsOfLargeTenant {
			continue
		}
		store.applyOperations(change.Operations)
		deliveryCount += store.GetSharedWidth()
		if index%10 == 0 { // The other agents lag, so their ranges are long.
			agents[0].applyChanges(t, store.TakeChanges(agents[0].subscriber, nil), nil)
		}
	}
	require.Greater(t, deliveryCount, 100_000)
	require.Less(t, notificationCount, deliveryCount/2)

	store.Unsubscribe(agents[len(agents)-1].subscriber)
	for index := range agents[:len(agents)-1] {
		agents[index].applyChanges(t, store.TakeChanges(agents[index].subscriber, nil), nil)
		require.False(t, agents[index].subscriber.HasChanges())
	}
	for _, agent := range agents[:5] {
		requireComputedView(t, view.Compute(store.state.Snapshot(), agent.hypervisor), agent.getRecords())
	}
}

// Each agent takes its changes at another version, as behind a saturated link. If a longer lag cost more, the backlog would never drain.
func TestCostOfABusyPartitionFallsAsItsSubscribersLag(t *testing.T) {
	t.Parallel()
	const subscriberCount, portCount, changeCount = 512, 20_000, 8192
	network := entry.NewPartitionID(entry.PartitionNetwork, 1)
	getRecord := func(port int) entry.Record {
		location := entry.MACLocation{MAC: entry.MAC(entry.MixBits(uint64(port)) >> 40), TunnelIP: entry.IP(entry.MixBits(uint64(-port)) >> 49)}
		return entry.Record{Partition: network, Entry: location.Encode()}
	}
	measureCosts := func(lag int) (packedCount, byteCount int) {
		store, initial := view.NewStore(1, 0, nil), &view.Update{}
		for index := range subscriberCount {
			root := entry.NewPartitionID(entry.PartitionLocalPorts, uint32(index+1))
			initial.AddedRoots = append(initial.AddedRoots, view.Root{Hypervisor: fmt.Sprint(index), Partition: root})
			initial.AddedDependencies = append(initial.AddedDependencies, view.Dependency{Parent: root, Child: network})
		}
		for port := range portCount {
			initial.Added = append(initial.Added, getRecord(port))
		}
		store.Apply(1, initial)
		subscribers := make([]*view.Subscriber, subscriberCount)
		for index := range subscribers {
			subscribers[index] = store.Subscribe(fmt.Sprint(index), newInventory(nil), func() {})
			store.TakeChanges(subscribers[index], nil)
		}
		for number := range changeCount {
			store.Apply(store.GetVersion()+1, &view.Update{Added: []entry.Record{getRecord(portCount + number)}})
			for index := number * subscriberCount / lag; index < (number+1)*subscriberCount/lag; index++ {
				byteCount += store.TakeChanges(subscribers[index%subscriberCount], nil).Compact().Size
			}
		}
		return store.CountPackedEntries(), byteCount
	}
	previousByteCount := subscriberCount * changeCount * entry.EncodedSize * 3 / 4
	for _, lag := range []int{16, 256, 4096} {
		packedCount, byteCount := measureCosts(lag)
		require.Positive(t, packedCount)
		require.Less(t, packedCount, subscriberCount*changeCount/10, "the entries that were packed at a lag of %d changes", lag)
		require.Less(t, byteCount, previousByteCount, "the bytes at a lag of %d changes", lag)
		previousByteCount = byteCount
	}
}

func TestReturningAgentsShareThePatchOfABusyPartitionBeyondTheHistory(t *testing.T) {
	const changeCount = 500
	root, store := entry.NewPartitionID(entry.PartitionLocalPorts, 1), view.NewStore(1, 0, nil)
	store.SetMinSharedViewCount(1)
	store.SetMaxHistorySize(1000)
	store.Apply(1, &view.Update{AddedRoots: []view.Root{{Hypervisor: "hv-0", Partition: root}}})
	store.SubscribePassively("hv-0")
	addEntries := func(count int) {
		for range count {
			version := store.GetVersion() + 1
			store.Apply(version, &view.Update{Added: []entry.Record{{Partition: root, Entry: entry.Entry{Key: version}}}})
		}
	}
	addEntries(10 * changeCount)
	agents := make([]modelAgent, 20)
	for index := range agents {
		agents[index].hypervisor = "hv-0"
		agents[index].subscribe(store)
		agents[index].takeSnapshot(t, store)
	}
	addEntries(changeCount)
	for index := range agents {
		agent := &agents[index]
		agent.subscribe(store)
		require.False(t, store.NeedsSketches(agent.subscriber))
		addEntries(1)
		agent.takeSnapshot(t, store)
	}
	require.Positive(t, store.CountPackedEntries())
	require.Less(t, store.CountPackedEntries(), 3*changeCount)
}

// BenchmarkRegionChanges times Apply and TakeChanges on one of 15 masters, which sends to each agent after 1,500 changes.
func BenchmarkRegionChanges(b *testing.B) {
	for _, minSharedViewCount := range []int{math.MaxInt, 128} {
		b.Run(fmt.Sprint("shared=", minSharedViewCount != math.MaxInt), func(b *testing.B) {
			store := newRegionStore(b, "region", 5*time.Second)
			store.SetMinSharedViewCount(minSharedViewCount)
			var subscribers []*view.Subscriber
			for hypervisors := range slices.Chunk(store.workload.ListHypervisors(), 15) {
				subscribers = append(subscribers, store.Subscribe(hypervisors[0], newInventory(nil), func() {}))
				store.TakeChanges(subscribers[len(subscribers)-1], nil)
			}
			var applyDuration, takeDuration time.Duration
			for index, change := range store.workload.Changes {
				view.DeriveUpdate(intenttest.Apply(store.state, intenttest.NewRequest(change.Operations...)).Changes, &store.update)
				start := time.Now()
				store.Apply(store.state.GetVersion(), &store.update)
				applied := time.Now()
				if index%1500 < len(subscribers) {
					store.TakeChanges(subscribers[index%1500], nil)
				}
				applyDuration, takeDuration = applyDuration+applied.Sub(start), takeDuration+time.Since(applied)
			}
			b.ReportMetric(float64(applyDuration)/float64(len(store.workload.Changes)), "apply-ns/change")
			b.ReportMetric(float64(takeDuration)/float64(len(store.workload.Changes)), "take-ns/change")
		})
	}
}
