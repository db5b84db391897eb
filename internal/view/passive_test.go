package view_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// Each agent follows a passive subscriber by replays that overlap at random, until the subscriber is activated.
func TestReplayLeadsToTheComputedViewFromAnyVersionOfItsRange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, generator, state, store := rand.New(rand.NewPCG(seed, 0)), intenttest.NewGenerator(seed), intent.NewState(), view.NewStore(1, 0, nil)
			if seed%2 == 1 {
				store.ForceConcurrency()
			}
			if seed >= 2 {
				store.SetMinSharedViewCount(1)
			}
			if seed >= 4 {
				store.ShrinkSharedQueues()
			}
			type follower struct {
				modelAgent
				passive               *view.Subscriber
				startVersion, version uint64
			}
			var followers []follower
			for range 1 + 9*(seed/2%2) { // With many subscribers, changeViews takes them together.
				for _, hypervisor := range intenttest.ListHypervisors() {
					followers = append(followers, follower{modelAgent: modelAgent{hypervisor: hypervisor}})
				}
			}
			var update view.Update
			for range 500 {
				view.DeriveUpdate(intenttest.Apply(state, generator.GenerateValidRequest()).Changes, &update)
				store.Apply(state.GetVersion(), &update)
				for index := range followers {
					f, version := &followers[index], store.GetVersion()
					baseVersion := max(f.startVersion, f.version-min(f.version, random.Uint64N(30)))
					switch action := random.IntN(100); {
					case action >= 10:
						continue
					case f.passive == nil:
						f.subscribe(store)
						f.takeSnapshot(t, store)
						f.passive, f.startVersion = store.SubscribePassively(f.hypervisor), version
					case action == 0:
						require.True(t, store.Activate(f.passive, baseVersion, math.MaxInt, func() {}))
						f.replaceSubscriber(store, f.passive)
						f.applyChanges(t, takeCompacted(store, f.passive), nil)
						f.passive = nil
					default:
						changes, isComplete := store.ReplayChanges(f.passive, baseVersion, math.MaxInt, nil)
						require.True(t, isComplete)
						require.Equal(t, changes.Size > 0, store.GetChangedVersion(f.passive) > baseVersion)
						f.applyChanges(t, changes, nil)
					}
					f.version = version
					if index < 3 {
						requireComputedView(t, view.Compute(state.Snapshot(), f.hypervisor), f.getRecords())
					}
				}
			}
		})
	}
}

func TestReplayFailsUnlessEveryChangeIsKnownAndFits(t *testing.T) {
	root := entry.NewPartitionID(entry.PartitionLocalPorts, 1)
	// newStore returns a function that changes the view of subscriberCount passive subscribers, and the first of them.
	newStore := func(subscriberCount int) (store *view.Store, first *view.Subscriber, applyChanges func(count int)) {
		store = view.NewStore(1, 0, nil)
		store.SetMinSharedViewCount(math.MaxInt)
		store.Apply(1, &view.Update{AddedRoots: []view.Root{{Hypervisor: "hv-0", Partition: root}}})
		first = store.SubscribePassively("hv-0")
		for range subscriberCount - 1 {
			store.SubscribePassively("hv-0")
		}
		return store, first, func(count int) {
			for range count {
				version := store.GetVersion() + 1
				store.Apply(version, &view.Update{Added: []entry.Record{{Partition: root, Entry: entry.Entry{Key: version}}}})
			}
		}
	}
	canReplay := func(store *view.Store, subscriber *view.Subscriber, changeCount uint64, maxSize int) bool {
		_, isComplete := store.ReplayChanges(subscriber, store.GetVersion()-changeCount, maxSize, nil)
		return isComplete
	}

	store, subscriber, applyChanges := newStore(1)
	applyChanges(100)
	require.True(t, canReplay(store, subscriber, 100, math.MaxInt))
	require.False(t, canReplay(store, subscriber, 101, math.MaxInt), "the version precedes the subscription")
	require.False(t, canReplay(store, subscriber, 100, 1000))
	require.False(t, store.Activate(subscriber, 1, 1000, nil))
	require.True(t, canReplay(store, subscriber, 10, 1000))
	store.SetMaxHistorySize(store.GetHistorySize() / 2)
	applyChanges(1)
	require.False(t, canReplay(store, subscriber, 60, math.MaxInt), "the history has dropped the change")
	require.True(t, canReplay(store, subscriber, 40, math.MaxInt))

	store, subscriber, applyChanges = newStore(1024)
	applyChanges(1000)
	require.False(t, canReplay(store, subscriber, 513, math.MaxInt), "the log has overwritten the delivery")
	require.True(t, canReplay(store, subscriber, 511, math.MaxInt))
}

func TestActivationByAnAgentAheadOfTheStoreGetsLaterSharedChanges(t *testing.T) {
	root, store := entry.NewPartitionID(entry.PartitionLocalPorts, 1), view.NewStore(1, 0, nil)
	store.SetMinSharedViewCount(1)
	store.Apply(1, &view.Update{AddedRoots: []view.Root{{Hypervisor: "hv-0", Partition: root}}})
	subscriber, agent := store.SubscribePassively("hv-0"), modelAgent{hypervisor: "hv-0"}
	applyChange := func() {
		version := store.GetVersion() + 1
		store.Apply(version, &view.Update{Added: []entry.Record{{Partition: root, Entry: entry.Entry{Key: version}}}})
	}
	for range 3 {
		applyChange()
	}
	agent.subscribe(store)
	agent.takeSnapshot(t, store)
	require.True(t, store.Activate(subscriber, store.GetVersion()+10, math.MaxInt, func() {}))
	applyChange()
	agent.applyChanges(t, store.TakeChanges(subscriber, nil), nil)
}
