package view_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	testCluster                = "cluster"
	fingerprintSeed entry.Seed = 7
)

// transfer is one snapshot from a store to an agent's input, as a session makes it.
type transfer struct {
	store      *view.Store
	hypervisor string
	input      *reconcile.Input
	// isPlain and declinesSketches leave out the compaction and the sketches.
	isPlain, declinesSketches bool
	// advance, unless nil, is called wherever a session releases the store's lock.
	advance func()
}

// transferCost has sizes in bytes.
type transferCost struct {
	helloSize, sketchSize, downstreamSize int
	sketchCount                           int
	// The controller's time is divided by whether it holds the store's lock.
	lockedTime, unlockedTime, agentTime time.Duration
}

func addDuration(total *time.Duration, run func()) {
	start := time.Now()
	run()
	*total += time.Since(start)
}

// encodeFrames returns the frames of the snapshot, with one chunk in each, and adds to cost.
func (x transfer) encodeFrames(cost *transferCost) (frames []protocol.Frame) {
	runLocked := func(run func()) {
		if x.advance != nil {
			x.advance()
		}
		addDuration(&cost.lockedTime, run)
	}
	var hello protocol.Hello
	x.input.Detach()
	x.input.FillHello(&hello)
	cost.helloSize += hello.SizeVT()
	inventory := view.NewInventory(hello.Partitions, hello.Digests, true)
	inventory.SetLastKeys(hello.ResumedPartitions, hello.LastKeys)
	if !hello.IsResumed {
		inventory.Version = x.input.GetFence().Version
	}
	var subscriber *view.Subscriber
	runLocked(func() { subscriber = x.store.Subscribe(x.hypervisor, inventory, func() {}) })
	defer x.store.Unsubscribe(subscriber)

	var reconciliation *view.Reconciliation
	if !x.declinesSketches {
		runLocked(func() {
			if x.store.NeedsSketches(subscriber) {
				reconciliation = x.store.StartReconciliation(subscriber, fingerprintSeed)
			}
		})
	}
	if reconciliation != nil {
		var request *protocol.SketchRequest
		var answer *protocol.Sketches
		addDuration(&cost.unlockedTime, func() { request = reconciliation.NewRequest() })
		addDuration(&cost.agentTime, func() { answer = x.input.AnswerSketchRequest(request) })
		addDuration(&cost.unlockedTime, func() { reconciliation.ComputePatches(answer) })
		runLocked(func() { x.store.FinishReconciliation(subscriber, reconciliation) })
		cost.downstreamSize, cost.sketchSize = cost.downstreamSize+request.SizeVT(), cost.sketchSize+answer.SizeVT()
		cost.sketchCount += len(answer.Sketches)
	}

	var changes view.Changes
	runLocked(func() { changes = x.store.TakeChanges(subscriber, nil) })
	if !x.isPlain {
		addDuration(&cost.unlockedTime, func() { changes = changes.Compact() })
	}
	cost.downstreamSize += changes.Size
	begin := &protocol.SnapshotBegin{Cluster: testCluster, Hypervisor: x.hypervisor, Epoch: changes.Version}
	const headerSize = 5
	frames = append(frames, protocol.Frame{Type: protocol.TypeSnapshotBegin, Payload: protocol.AppendMessage(nil, begin)[headerSize:]})
	for _, chunk := range changes.Chunks {
		frames = append(frames, protocol.Frame{Type: protocol.TypeBlocks, Payload: chunk})
	}
	end := protocol.AppendSnapshotEnd(nil, begin, changes.Version, 0, changes.Summary)
	return append(frames, protocol.Frame{Type: protocol.TypeSnapshotEnd, Payload: end[headerSize:]})
}

// receiveFrames returns the committed change, or nil.
func (x transfer) receiveFrames(t testing.TB, frames []protocol.Frame) (committed *reconcile.Change) {
	for _, frame := range frames {
		_, err := x.input.Receive(frame, func(change *reconcile.Change) {
			committed = &reconcile.Change{Removed: append([]entry.Record{}, change.Removed...), Added: append([]entry.Record{}, change.Added...)}
		})
		require.NoError(t, err)
	}
	return committed
}

// complete makes the whole transfer.
func (x transfer) complete(t testing.TB, cost *transferCost) (committed *reconcile.Change) {
	frames := x.encodeFrames(cost)
	addDuration(&cost.agentTime, func() { committed = x.receiveFrames(t, frames) })
	return committed
}
