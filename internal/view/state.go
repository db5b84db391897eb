package view

import (
	"iter"
	"runtime"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// stateBatchSize is the number of resources in one update of DeriveState.
	stateBatchSize = 128
	// maxDeriverCount goroutines produce updates faster than a Store applies them.
	maxDeriverCount = 3
	stateQueueDepth = 16
)

// DeriveState returns updates that, in any order, take an empty Store to
// snapshot. Each is valid until the next. Other goroutines decode and derive
// the resources while the caller applies the updates.
func DeriveState(snapshot *intent.Snapshot) iter.Seq[*Update] {
	return func(yield func(*Update) bool) {
		batches := make(chan []intent.Change, stateQueueDepth)
		go scanState(snapshot, batches)
		unused, derived := make(chan *Update, stateQueueDepth), make(chan *Update, stateQueueDepth)
		for range stateQueueDepth {
			unused <- new(Update)
		}
		var derivers sync.WaitGroup
		for range min(maxDeriverCount, runtime.GOMAXPROCS(0)) {
			derivers.Go(func() {
				for batch := range batches {
					update := <-unused
					DeriveUpdate(batch, update)
					derived <- update
				}
			})
		}
		go func() {
			derivers.Wait()
			close(derived)
		}()
		// The loop continues after yield returns false, so that the goroutines end.
		isActive := true
		for update := range derived {
			isActive = isActive && yield(update)
			unused <- update
		}
	}
}

// scanState sends the creation of every resource of snapshot to batches, and closes it.
func scanState(snapshot *intent.Snapshot, batches chan<- []intent.Change) {
	defer close(batches)
	batch := make([]intent.Change, 0, stateBatchSize)
	for kind := intent.KindHypervisor; kind <= intent.KindPort; kind++ {
		for resource := range snapshot.ScanResources(kind) {
			if batch = append(batch, intent.Change{New: resource}); len(batch) == stateBatchSize {
				batches <- batch
				batch = make([]intent.Change, 0, stateBatchSize)
			}
		}
	}
	batches <- batch
}
