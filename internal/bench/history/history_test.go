package history

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

func newFence(epoch, version uint64) vswitch.Fence {
	return vswitch.Fence{Cluster: "cluster", Hypervisor: "hv-0", Epoch: epoch, Version: version}
}

func TestRecorderLogsWhatTheSwitchAccepts(t *testing.T) {
	start := Now().Add(-time.Microsecond)
	recorder := NewRecorder("hv-0", memory.New())
	a, b, changedB := flow.NewPortInput(1, 1), flow.NewPortInput(2, 2), flow.NewPortInput(3, 2)
	_, firstErr := recorder.Synchronize(newFence(5, 5), []flow.Flow{a, b}, vswitch.Fenced)
	_, dryRunErr := recorder.Synchronize(newFence(5, 6), nil, vswitch.DryRun)
	if err := errors.Join(firstErr, dryRunErr,
		recorder.Apply(&vswitch.Batch{Fence: newFence(5, 7)}),
		recorder.Apply(&vswitch.Batch{Fence: newFence(8, 9), Puts: []flow.Flow{a, changedB}}),
		recorder.Apply(&vswitch.Batch{Fence: newFence(8, 10), Deletes: []flow.Key{a.Key}}),
	); err != nil {
		t.Fatal(err)
	}
	if err := recorder.Apply(&vswitch.Batch{Fence: newFence(5, 11)}); !errors.Is(err, vswitch.ErrFenced) {
		t.Fatalf("a batch of an old epoch returned %v, expected ErrFenced", err)
	}

	log := recorder.GetLog()
	batches, err := log.AppendBatches(nil)
	if err != nil {
		t.Fatal(err)
	}
	for index := range batches {
		if at := batches[index].Time; at < start || at > Now() {
			t.Errorf("batch %d has time %d, outside the test", index, at)
		}
		batches[index].Time = 0
	}
	digest := func(flows ...flow.Flow) flow.Digest { return flow.ComputeDigest(flows) }
	expected := []Batch{
		{Epoch: 5, Version: 5, Writes: vswitch.Difference{Adds: 2}, Digest: digest(a, b)},
		{Epoch: 5, Version: 7, Digest: digest(a, b)},
		{Epoch: 8, Version: 9, Writes: vswitch.Difference{Modifies: 1}, IdenticalWrites: 1, Digest: digest(a, changedB)},
		{Epoch: 8, Version: 10, Writes: vswitch.Difference{Deletes: 1}, Digest: digest(changedB)},
	}
	if !reflect.DeepEqual(batches, expected) || log.FinalDigest != digest(changedB) || log.Final.RejectedBatches != 1 {
		t.Errorf("got batches %+v and final state %+v, expected %+v and one rejection", batches, log.Final, expected)
	}
}

func TestEncodingKeepsRegressionsAndDetectsTruncation(t *testing.T) {
	expected := []Batch{{Time: 9000, Epoch: 7, Version: 1 << 40}, {Time: 2000, Epoch: 3, Version: 4, Digest: 1}}
	var encoder BatchEncoder
	for index := range expected {
		encoder.Append(expected[index])
		expected[index].Time += 500
	}
	log := SwitchLog{Encoded: encoder.Bytes(), ClockOffset: 500}
	if batches, err := log.AppendBatches(nil); err != nil || !reflect.DeepEqual(batches, expected) {
		t.Errorf("got %+v, %v, expected %+v", batches, err, expected)
	}
	for len(log.Encoded) > 0 {
		log.Encoded = log.Encoded[:len(log.Encoded)-1]
		if batches, _ := log.AppendBatches(nil); len(batches) == len(expected) {
			t.Errorf("the first %d bytes decode to all batches", len(log.Encoded))
		}
	}
}

func TestSwitchLogsRoundTrip(t *testing.T) {
	expected := []SwitchLog{{Hypervisor: "hv-0", Encoded: []byte{1}, Final: vswitch.State{Fence: newFence(1, 2)}, FinalDigest: 3}, {Hypervisor: "hv-1"}}
	var buffer bytes.Buffer
	if err := WriteSwitchLogs(&buffer, expected); err != nil {
		t.Fatal(err)
	}
	if logs, err := ReadSwitchLogs(bytes.NewReader(buffer.Bytes())); err != nil || !reflect.DeepEqual(logs, expected) {
		t.Errorf("got %+v, %v, expected %+v", logs, err, expected)
	}
	for length := range buffer.Len() {
		if _, err := ReadSwitchLogs(bytes.NewReader(buffer.Bytes()[:length])); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, buffer.Len())
		}
	}
}

// BenchmarkEmptyBatch measures the recorder's cost as the difference between its two cases.
func BenchmarkEmptyBatch(b *testing.B) {
	for name, target := range map[string]vswitch.Switch{"plain": memory.New(), "recorded": NewRecorder("hv-0", memory.New())} {
		b.Run(name, func(b *testing.B) {
			batch := &vswitch.Batch{Fence: newFence(1, 1)}
			for b.Loop() {
				batch.Fence.Version++
				if err := target.Apply(batch); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
