package view_test

import (
	"context"
	"flag"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
	"github.com/nalora-cloud/holdfast/internal/view"
)

var (
	profileName           = flag.String("profile", "small", "the workload profile of the benchmarks, such as nalora or nalora-10x")
	bulkLoad              = flag.String("bulk-load", string(workload.BulkBoth), "the large transactions of BenchmarkStore: both or transaction")
	subscriptionBatchSize = flag.Int("subscription-batch", 48, "the number of subscriptions that the takeover of BenchmarkStore makes at once")
)

const (
	benchmarkRate     = 20_000
	benchmarkDuration = 15 * time.Second
	// changesPerRound is the number of changes between two rounds of the senders.
	changesPerRound = 400
)

// recording is a workload after its execution by the state machine.
type recording struct {
	initial *intent.Snapshot
	// transactions have one operation each, and bulkTransactions 10,000. The two commute.
	transactions, bulkTransactions [][]intent.Change
	hypervisors                    []string
}

var getRecording = sync.OnceValues(func() (*recording, error) {
	profile, err := workload.ParseProfile(*profileName)
	if err != nil {
		return nil, err
	}
	hugepage.AdviseHeap(24 << 30)
	generated := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: benchmarkRate, Duration: benchmarkDuration, Fairness: true, BulkLoad: workload.BulkLoad(*bulkLoad)})
	state := intent.NewState()
	execute := func(operations []*holdfastv1.Operation) []intent.Change {
		return slices.Clone(intenttest.Apply(state, intenttest.NewRequest(operations...)).Changes)
	}
	for operations := range slices.Chunk(generated.Initial, 1000) {
		execute(operations)
	}
	result := &recording{initial: state.Snapshot(), hypervisors: generated.ListHypervisors()}
	for _, change := range generated.Changes {
		if change.Bulk {
			result.bulkTransactions = append(result.bulkTransactions, execute(change.Operations))
		} else {
			result.transactions = append(result.transactions, execute(change.Operations))
		}
	}
	return result, nil
})

// replica is a store with the subscribers of one controller.
type replica struct {
	store     *view.Store
	scheduled []*view.Subscriber
	update    view.Update
	chunks    []entry.Chunk
	frames    []byte
}

func (r *replica) subscribe(hypervisor string, inventory *view.Inventory) (subscriber *view.Subscriber) {
	subscriber = r.store.Subscribe(hypervisor, inventory, func() { r.scheduled = append(r.scheduled, subscriber) })
	r.chunks = r.store.TakeChanges(subscriber, r.chunks[:0]).Chunks
	return subscriber
}

func (r *replica) applyUpdate() {
	r.store.Apply(r.store.GetVersion()+1, &r.update)
}

func (r *replica) drainQueues() {
	for _, subscriber := range r.scheduled {
		r.chunks, r.frames = r.store.TakeChanges(subscriber, r.chunks[:0]).Chunks, r.frames[:0]
		for _, chunk := range r.chunks {
			r.frames = append(r.frames, chunk...)
		}
	}
	r.scheduled = r.scheduled[:0]
}

func (r *replica) applyTransactions(transactions [][]intent.Change) {
	for round := range slices.Chunk(transactions, changesPerRound) {
		for _, changes := range round {
			view.DeriveUpdate(changes, &r.update)
			r.applyUpdate()
		}
		r.drainQueues()
	}
}

func newInventory(records []entry.Record) *view.Inventory {
	var partitions, digests []uint64
	for index, record := range records { // The records of one partition are consecutive.
		if index == 0 || record.Partition != records[index-1].Partition {
			partitions, digests = append(partitions, uint64(record.Partition)), append(digests, 0)
		}
		digests[len(digests)-1] += entry.Seed(1).Summarize(record).DigestLow
	}
	return view.NewInventory(partitions, digests, true)
}

func collectGarbage() (liveBytes float64, duration time.Duration) {
	runtime.GC()
	start := time.Now()
	runtime.GC()
	duration = time.Since(start)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc), duration
}

// BenchmarkStore takes a store through a controller's life: the build from a
// whole state, the first snapshots, single changes, a takeover of a failed
// controller's agents, their return, and transactions of 10,000 operations.
func BenchmarkStore(b *testing.B) {
	recorded, err := getRecording()
	require.NoError(b, err)
	sessionCount := min(1000, len(recorded.hypervisors)/5)
	mastered, takenOver := recorded.hypervisors[:sessionCount], recorded.hypervisors[sessionCount:][:sessionCount/4]
	measure := func(unit string, divisor time.Duration, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(float64(time.Since(start))/float64(divisor), unit)
	}
	perItem := func(count int) time.Duration { return time.Duration(count) * time.Microsecond }
	for b.Loop() {
		r := &replica{}
		bytesBefore, durationBefore := collectGarbage()
		measure("build-ms", time.Millisecond, func() { r.store = view.NewStore(1, 1, view.DeriveState(recorded.initial)) })
		measure("snapshot-µs", perItem(len(mastered)), func() {
			for _, hypervisor := range mastered {
				r.subscribe(hypervisor, &view.Inventory{})
			}
		})
		// The agents that are taken over have missed the last 1,000 changes.
		received, missed := recorded.transactions[:len(recorded.transactions)-1000], recorded.transactions[len(recorded.transactions)-1000:]
		measure("change-µs", perItem(len(received)), func() { r.applyTransactions(received) })
		var inventories []*view.Inventory
		for _, hypervisor := range takenOver {
			inventories = append(inventories, newInventory(r.store.GetRecords(hypervisor)))
		}
		r.applyTransactions(missed)
		bytesAfter, durationAfter := collectGarbage() // It also evicts the store from the caches.
		b.ReportMetric((bytesAfter-bytesBefore)/(1<<20), "heap-MiB")
		b.ReportMetric(float64((durationAfter - durationBefore).Milliseconds()), "gc-ms")

		subscribers := make([]*view.Subscriber, len(takenOver))
		measure("takeover-µs", perItem(len(takenOver)), func() {
			subscriptions := make([]view.Subscription, len(takenOver))
			for index, hypervisor := range takenOver {
				subscriptions[index] = view.Subscription{Hypervisor: hypervisor, Inventory: inventories[index], Notify: func() {}}
			}
			for batch := range slices.Chunk(subscriptions, *subscriptionBatchSize) {
				r.store.SubscribeAll(batch)
			}
			for index, subscription := range subscriptions {
				subscribers[index] = subscription.Subscriber
				r.chunks = r.store.TakeChanges(subscription.Subscriber, r.chunks[:0]).Chunks
			}
		})
		collectGarbage()
		measure("unsubscribe-µs", perItem(len(takenOver)), func() {
			for _, subscriber := range subscribers {
				r.store.Unsubscribe(subscriber)
			}
		})
		for _, changes := range recorded.bulkTransactions {
			pprof.Do(b.Context(), pprof.Labels("phase", "bulk"), func(context.Context) {
				measure("bulk-derive-ms", time.Millisecond, func() { view.DeriveUpdate(changes, &r.update) })
				measure("bulk-apply-ms", time.Millisecond, r.applyUpdate)
			})
			r.drainQueues()
		}
	}
}
