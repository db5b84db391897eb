package view_test

import (
	"context"
	"fmt"
	"runtime/pprof"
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

func newRegionStore(t testing.TB, profileName string, options workload.Options) *regionStore {
	profile, err := workload.ParseProfile(profileName)
	require.NoError(t, err)
	options.Profile, options.Seed = profile, 1
	generated := workload.Generate(options)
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
	store := newRegionStore(t, "region-0.01x", workload.Options{Duration: 300 * time.Second})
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
		agents[index].version -= uint64(index % 2) // A switch may be behind its agent's input.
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

// BenchmarkZoneReturn times the snapshots of a lost zone's agents, on one of the 10 masters that remain.
func BenchmarkZoneReturn(b *testing.B) {
	const masterCount, sampleCount = 10, 96
	outage := workload.Period{Start: workload.RegionLeadIn, End: workload.RegionLeadIn + 35*time.Second}
	store := newRegionStore(b, "region", workload.Options{Duration: outage.End, Services: true, ZoneLoss: outage})
	var subscriptions []view.Subscription
	for _, change := range store.workload.Changes {
		if change.At >= outage.Start && subscriptions == nil {
			for index, hypervisor := range store.workload.ListHypervisors() {
				if index%masterCount < 3 && !workload.IsInLostZone(index) {
					store.SubscribePassively(hypervisor)
				} else if workload.IsInLostZone(index) && len(subscriptions) < sampleCount {
					inventory := newInventory(store.GetRecords(hypervisor))
					inventory.Version = store.GetVersion()
					subscriptions = append(subscriptions, view.Subscription{Hypervisor: hypervisor, Inventory: inventory, Notify: func() {}})
				}
			}
		}
		store.applyOperations(change.Operations)
	}
	measure := func(unit string, run func()) {
		start := time.Now()
		pprof.Do(b.Context(), pprof.Labels("phase", "return"), func(context.Context) { run() })
		b.ReportMetric(time.Since(start).Seconds()*1000/sampleCount, unit)
	}
	measure("subscribe-ms/agent", func() {
		for batch := range slices.Chunk(subscriptions, *subscriptionBatchSize) {
			store.SubscribeAll(batch)
		}
	})
	var snapshots []view.Changes
	sketchCount, byteCount := 0, 0
	measure("take-ms/agent", func() {
		for _, subscription := range subscriptions {
			if store.NeedsSketches(subscription.Subscriber) {
				sketchCount++
			}
			snapshots = append(snapshots, store.TakeChanges(subscription.Subscriber, nil))
		}
	})
	measure("compact-ms/agent", func() {
		for _, snapshot := range snapshots {
			byteCount += snapshot.Compact().Size
		}
	})
	b.ReportMetric(float64(sketchCount)/sampleCount, "sketches/agent")
	b.ReportMetric(float64(byteCount)/sampleCount, "bytes/agent")
	b.ReportMetric(float64(store.GetVersion()-store.GetHistoryHorizon()), "changes-in-history")
	b.ReportMetric(float64(store.GetVersion()-subscriptions[0].Inventory.Version), "missed-changes")
}
