package view_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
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

// modelAgent applies blocks as the protocol specifies them.
type modelAgent struct {
	hypervisor string
	partitions map[entry.PartitionID]map[uint64]uint64
	// subscriber is nil while the agent is disconnected.
	subscriber *view.Subscriber
	isNotified bool
	// isStreaming is false until the agent has taken subscriber's snapshot.
	isStreaming bool
	// taken is the result of the last TakeChanges, which the agent has not applied yet.
	taken      view.Changes
	patchCount int
	interner   entry.Interner
	// version is that of partitions.
	version uint64
}

func (a *modelAgent) newInventory() *view.Inventory {
	inventory := newInventory(a.getRecords())
	inventory.Version = a.version
	return inventory
}

func (a *modelAgent) getRecords() (records []entry.Record) {
	for id, entries := range a.partitions {
		for key, value := range entries {
			records = append(records, entry.Record{Partition: id, Entry: a.interner.Resolve(key, value)})
		}
	}
	return records
}

// applyChanges unmarks a partition of previous on any block but a Replace.
func (a *modelAgent) applyChanges(t *testing.T, changes view.Changes, previous map[entry.PartitionID]map[uint64]uint64) {
	require.Equal(t, entry.GetSize(changes.Chunks), changes.Size)
	a.version = changes.Version
	var lastKept entry.PartitionID
	for _, chunk := range changes.Chunks {
		require.Less(t, len(chunk), 17<<10)
		for len(chunk) > 0 {
			block, remaining, err := new(entry.Decoder).DecodeBlock(chunk)
			require.NoError(t, err)
			if block.Partition == lastKept {
				a.patchCount++
			}
			chunk, lastKept = remaining, 0
			if a.partitions[block.Partition] == nil {
				a.partitions[block.Partition] = map[uint64]uint64{}
				maps.Copy(a.partitions[block.Partition], previous[block.Partition])
			}
			switch entries := a.partitions[block.Partition]; block.Operation {
			case entry.OperationReplace:
				clear(entries)
			case entry.OperationKeep:
				lastKept = block.Partition
			case entry.OperationPut:
				for index := range block.Count {
					key, value := a.interner.Intern(block.GetEntry(index))
					entries[key] = value
				}
			case entry.OperationDelete:
				for index := range block.Count {
					if block.IsWide {
						delete(entries, a.interner.InternKey(block.GetEntry(index)))
					} else {
						delete(entries, block.GetKey(index))
					}
				}
			}
		}
	}
	var summary entry.Summary
	for _, record := range a.getRecords() {
		summary.Add(entry.Seed(1).Summarize(record))
	}
	require.Equal(t, summary, changes.Summary, "%s at version %d", a.hypervisor, changes.Version)
}

// subscribe replaces the agent's subscriber, so that its hypervisor briefly has two.
func (a *modelAgent) subscribe(store *view.Store) {
	a.replaceSubscriber(store, store.Subscribe(a.hypervisor, a.newInventory(), func() { a.isNotified = true }))
}

// subscribeTogether is subscribe for all agents, in one concurrent call.
func subscribeTogether(store *view.Store, agents []modelAgent) {
	subscriptions := make([]view.Subscription, len(agents))
	for index := range agents {
		a := &agents[index]
		subscriptions[index] = view.Subscription{Hypervisor: a.hypervisor, Inventory: a.newInventory(), Notify: func() { a.isNotified = true }}
	}
	store.SubscribeAll(subscriptions)
	for index, subscription := range subscriptions {
		agents[index].replaceSubscriber(store, subscription.Subscriber)
	}
}

func (a *modelAgent) replaceSubscriber(store *view.Store, added *view.Subscriber) {
	if a.subscriber != nil {
		store.Unsubscribe(a.subscriber)
	}
	a.subscriber, a.isStreaming = added, false
}

func (a *modelAgent) takeSnapshot(t *testing.T, store *view.Store) {
	previous := a.partitions
	a.partitions, a.isNotified, a.isStreaming, a.taken = map[entry.PartitionID]map[uint64]uint64{}, false, true, view.Changes{}
	a.applyChanges(t, takeCompacted(store, a.subscriber), previous)
}

// takeChanges applies the previous result only now, the latest time that TakeChanges allows.
func (a *modelAgent) takeChanges(t *testing.T, store *view.Store) {
	if a.taken.Version != 0 {
		a.applyChanges(t, a.taken, nil)
	}
	require.Equal(t, a.isNotified, a.subscriber.HasChanges())
	a.taken, a.isNotified = takeCompacted(store, a.subscriber), false
}

// takeCompacted returns the queued changes or the compacted ones, depending on the version.
func takeCompacted(store *view.Store, subscriber *view.Subscriber) view.Changes {
	changes := store.TakeChanges(subscriber, nil)
	if changes.Version%3 == 0 {
		return changes
	}
	return changes.Compact()
}

// checkSubscribers applies requests while agents take changes, disconnect and subscribe at random.
func checkSubscribers(t *testing.T, seed uint64, hypervisors []string, requests []*holdfastv1.ApplyRequest, actionPercent int) {
	random, state, store := rand.New(rand.NewPCG(seed, 0)), intent.NewState(), view.NewStore(1, 0, nil)
	agents := make([]modelAgent, len(hypervisors))
	deriveUpdate := view.DeriveUpdate
	if seed%2 == 1 {
		deriveUpdate = view.DeriveConcurrently
		store.ForceConcurrency()
	}
	if seed%4 >= 2 || seed == 9 {
		store.SetMinSharedViewCount(1 + len(hypervisors)/20)
	}
	if seed%8 >= 6 || seed == 9 {
		store.ShrinkSharedQueues()
	}
	store.SetMaxHistorySize(len(hypervisors) * len(requests) * 8) // Some agents outlast it.
	var update view.Update
	for requestIndex, request := range requests {
		deriveUpdate(intenttest.Apply(state, request).Changes, &update)
		store.Apply(state.GetVersion(), &update)
		for index := range agents {
			agent := &agents[index]
			agent.hypervisor = hypervisors[index]
			switch action := random.IntN(10); {
			case random.IntN(100) >= actionPercent && len(request.Operations) < 1000:
			case agent.subscriber == nil || action == 0:
				agent.subscribe(store)
			case action == 1:
				store.Unsubscribe(agent.subscriber)
				agent.subscriber = nil
			case !agent.isStreaming:
				agent.takeSnapshot(t, store)
				requireComputedView(t, view.Compute(state.Snapshot(), agent.hypervisor), agent.getRecords())
			case action == 2:
				agent.takeChanges(t, store)
				agent.takeChanges(t, store)
				requireComputedView(t, view.Compute(state.Snapshot(), agent.hypervisor), agent.getRecords())
			default:
				agent.takeChanges(t, store)
			}
		}
		if requestIndex == len(requests)*2/3 {
			subscribeTogether(store, agents)
		}
	}
	snapshot := state.Snapshot()
	whole := view.NewStore(1, state.GetVersion(), view.DeriveState(snapshot))
	for _, hypervisor := range hypervisors {
		requireComputedView(t, view.Compute(snapshot, hypervisor), whole.GetRecords(hypervisor))
	}
	require.True(t, slices.ContainsFunc(agents, func(agent modelAgent) bool { return agent.patchCount > 0 }), "a snapshot has a patch")
}

func TestSubscribersReceiveTheComputedView(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			generator, requests := intenttest.NewGenerator(seed), make([]*holdfastv1.ApplyRequest, 1000)
			for index := range requests {
				requests[index] = generator.GenerateValidRequest()
			}
			hypervisors := intenttest.ListHypervisors()
			// With many subscribers for each hypervisor, changeViews takes them together, and their tables are hashed.
			if seed >= 8 {
				hypervisors, requests = slices.Repeat(hypervisors, 12), requests[:400]
			}
			checkSubscribers(t, seed, hypervisors, requests, 40)
		})
	}
	t.Run("large partitions and transactions", func(t *testing.T) {
		t.Parallel()
		profile, err := workload.ParseProfile("small")
		require.NoError(t, err)
		generated := workload.Generate(workload.Options{Profile: profile, Seed: 1, Duration: 13 * time.Second, Fairness: true})
		var requests []*holdfastv1.ApplyRequest
		for operations := range slices.Chunk(generated.Initial, 10_000) {
			requests = append(requests, intenttest.NewRequest(operations...))
		}
		for _, change := range generated.Changes {
			if change.Bulk { // The change of a network has several chunks, and is smaller than the network.
				change.Operations = change.Operations[:5000]
			}
			requests = append(requests, intenttest.NewRequest(change.Operations...))
		}
		hypervisors := generated.ListHypervisors()
		checkSubscribers(t, 2, slices.Concat(hypervisors[:10], slices.Repeat(hypervisors[10:11], 14)), requests, 1)
	})
}
