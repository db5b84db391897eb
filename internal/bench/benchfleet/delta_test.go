package benchfleet

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// benchmarkAgentCount makes the tables far larger than any cache, as in a fleet.
const benchmarkAgentCount = 400

// round holds the frames that each agent receives at one time.
type round [benchmarkAgentCount][]protocol.Frame

func encodeFrames(b *testing.B, first []byte, chunks []entry.Chunk, last []byte) (frames []protocol.Frame) {
	for len(chunks) > 0 {
		first, chunks = protocol.AppendBlocks(first, chunks)
	}
	reader := protocol.NewReader(bytes.NewReader(append(first, last...)), protocol.MaxControllerFrameSize)
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		frames = append(frames, protocol.Frame{Type: frame.Type, Payload: slices.Clone(frame.Payload)})
	}
	require.NotEmpty(b, frames)
	return frames
}

// generateRounds returns the snapshots, and then one delta per agent for every changeCount changes.
func generateRounds(b *testing.B, generated *workload.Workload, changeCount int) []round {
	state := intent.NewState()
	execute := func(operations []*holdfastv1.Operation) []intent.Change {
		outcome := state.Apply(state.GetVersion()+1, time.Unix(1, 0), intent.NewTransactionCommand(&holdfastv1.ApplyRequest{Operations: operations}))
		require.Nil(b, outcome.Result.Error)
		return outcome.Changes
	}
	for operations := range slices.Chunk(generated.Initial, 5000) {
		execute(operations)
	}
	store := view.NewStore(entry.NewSeed("cluster"), state.GetVersion(), view.DeriveState(state.Snapshot()))
	rounds := make([]round, 1)
	var subscribers [benchmarkAgentCount]*view.Subscriber
	for index := range subscribers {
		begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: workload.FormatHypervisor(index), Epoch: 1}
		subscribers[index] = store.Subscribe(begin.Hypervisor, &view.Inventory{}, func() {})
		snapshot := store.TakeChanges(subscribers[index], nil)
		rounds[0][index] = encodeFrames(b, protocol.AppendMessage(nil, begin), snapshot.Chunks,
			protocol.AppendSnapshotEnd(nil, begin, snapshot.Version, 0, snapshot.Summary))
	}
	for changes := range slices.Chunk(generated.Changes, changeCount) {
		baseVersion := state.GetVersion()
		for _, change := range changes {
			var update view.Update
			view.DeriveUpdate(execute(change.Operations), &update)
			store.Apply(state.GetVersion(), &update)
		}
		var deltas round
		for index, subscriber := range subscribers {
			delta := store.TakeChanges(subscriber, nil)
			deltas[index] = encodeFrames(b, nil, delta.Chunks, protocol.AppendDelta(nil, baseVersion, delta.Version, 0, delta.Summary))
		}
		rounds = append(rounds, deltas)
	}
	return rounds
}

// BenchmarkApplyDeltas measures the agents' work from a received frame to the written switch.
func BenchmarkApplyDeltas(b *testing.B) {
	agent.ConfigureFleetRuntime()
	profile, err := workload.ParseProfile("nalora")
	require.NoError(b, err)
	for _, current := range []struct {
		name        string
		options     workload.Options
		changeCount int
	}{
		{"2000/s", workload.Options{Rate: 2000, Duration: 10 * time.Second}, 25},
		{"20000/s", workload.Options{Rate: 20000, Duration: 4 * time.Second}, 800},
		{"bulk", workload.Options{Rate: 1, Duration: 30 * time.Second, Fairness: true}, 1},
	} {
		b.Run(current.name, func(b *testing.B) {
			current.options.Profile, current.options.Seed = profile, 1
			rounds := generateRounds(b, workload.Generate(current.options), current.changeCount)
			writeCount := 0
			for b.Loop() {
				b.StopTimer()
				var inputs [benchmarkAgentCount]reconcile.Input
				var switches [benchmarkAgentCount]memory.Switch
				compiler, batch := pipeline.New(), new(vswitch.Batch)
				for roundIndex := range rounds {
					for index, frames := range &rounds[roundIndex] {
						for _, frame := range frames {
							if _, err := inputs[index].Receive(frame, func(change *reconcile.Change) {
								*batch = vswitch.Batch{Fence: inputs[index].GetFence(), Puts: batch.Puts[:0], Deletes: batch.Deletes[:0]}
								compiler.Diff(change.Removed, change.Added, batch)
								if err := switches[index].Apply(batch); err != nil {
									b.Fatal(err)
								}
								if !change.IsSnapshot {
									writeCount += len(batch.Puts) + len(batch.Deletes)
								}
							}); err != nil {
								b.Fatal(err)
							}
						}
					}
					b.StartTimer()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(writeCount), "ns/write")
			b.ReportMetric(float64(writeCount)/float64(b.N*(len(rounds)-1)*benchmarkAgentCount), "writes/delta")
		})
	}
}
