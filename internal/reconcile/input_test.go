package reconcile

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const testCluster = "cluster"

type recordSet map[entry.Record]bool

func (s recordSet) summarize() (summary entry.Summary) {
	for record := range s {
		summary.Add(entry.NewSeed(testCluster).Summarize(record))
	}
	return summary
}

func (s recordSet) subtract(other recordSet) recordSet {
	difference := maps.Clone(s)
	maps.DeleteFunc(difference, func(record entry.Record, _ bool) bool { return other[record] })
	return difference
}

func (s recordSet) deleteWhere(partition entry.PartitionID, matches func(key uint64) bool) {
	maps.DeleteFunc(s, func(record entry.Record, _ bool) bool { return record.Partition == partition && matches(record.Key) })
}

func collectRecords(input *Input) recordSet {
	records := recordSet{}
	for record := range input.All() {
		records[record] = true
	}
	return records
}

func appendBlocks(frames []byte, encoder *entry.Encoder) []byte {
	for chunks := encoder.Finish(); len(chunks) > 0; {
		frames, chunks = protocol.AppendBlocks(frames, chunks)
	}
	return frames
}

func encodeSnapshot(epoch, version uint64, encoder *entry.Encoder, summary entry.Summary) []byte {
	begin := &protocol.SnapshotBegin{Cluster: testCluster, Hypervisor: "hv-0", Epoch: epoch}
	return protocol.AppendSnapshotEnd(appendBlocks(protocol.AppendMessage(nil, begin), encoder), begin, version, 0, summary)
}

func receiveAll(input *Input, frames []byte, commit func(*Change)) error {
	reader := protocol.NewReader(bytes.NewReader(frames), protocol.MaxControllerFrameSize)
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = input.Receive(frame, commit)
		}
		if err != nil {
			return err
		}
	}
}

// generateBlocks changes model by random operations, many of which undo earlier ones.
func generateBlocks(random *rand.Rand, model recordSet, isSnapshot bool) *entry.Encoder {
	encoder := &entry.Encoder{}
	for number := range uint32(4) {
		partition, all := entry.NewPartitionID(entry.PartitionNetwork, number+1), func(uint64) bool { return true }
		if isSnapshot && random.IntN(4) == 0 {
			model.deleteWhere(partition, all)
			continue
		} else if isSnapshot {
			encoder.Keep(partition)
		}
		for range random.IntN(40) {
			changed := entry.Neighbor{IP: entry.IP(random.IntN(30)), MAC: entry.MAC(random.IntN(2))}.Encode()
			model.deleteWhere(partition, func(key uint64) bool { return key == changed.Key })
			switch choice := random.IntN(30); {
			case choice == 0:
				encoder.Replace(partition, nil)
				model.deleteWhere(partition, all)
			case choice < 10:
				encoder.Delete(partition, []uint64{changed.Key})
			default:
				encoder.Put(partition, []entry.Entry{changed})
				model[entry.Record{Partition: partition, Entry: changed}] = true
			}
		}
	}
	return encoder
}

func TestEachCommitIsTheExactDifference(t *testing.T) {
	for seed := range uint64(100) {
		random, input, model := rand.New(rand.NewPCG(seed, 0)), &Input{}, recordSet{}
		for version := uint64(1); version < 40; version++ {
			before, isSnapshot := maps.Clone(model), version == 1 || random.IntN(3) == 0
			encoder := generateBlocks(random, model, isSnapshot)
			var frames []byte
			if isSnapshot {
				input.Detach()
				frames = encodeSnapshot(version, version, encoder, model.summarize())
			} else {
				frames = protocol.AppendDelta(appendBlocks(nil, encoder), version-1, version, 0, model.summarize())
			}
			removed, added, recordCount := recordSet{}, recordSet{}, 0
			err := receiveAll(input, frames, func(change *Change) {
				recordCount = len(change.Removed) + len(change.Added)
				for _, record := range change.Removed {
					removed[record] = true
				}
				for _, record := range change.Added {
					added[record] = true
				}
			})
			if err != nil || input.GetFence().Version != version || !maps.Equal(collectRecords(input), model) {
				t.Fatalf("seed %d, version %d: the input differs from the model; error %v", seed, version, err)
			}
			if !maps.Equal(removed, before.subtract(model)) || !maps.Equal(added, model.subtract(before)) || recordCount != len(removed)+len(added) {
				t.Fatalf("seed %d, version %d: removed %v and added %v are not the difference", seed, version, removed, added)
			}
		}
	}
}

// newStreamingInput returns an input at epoch 5 and version 10.
func newStreamingInput(t testing.TB) (*Input, recordSet) {
	input, model := &Input{}, recordSet{}
	encoder := generateBlocks(rand.New(rand.NewPCG(1, 1)), model, false)
	if err := receiveAll(input, encodeSnapshot(5, 10, encoder, model.summarize()), func(*Change) {}); err != nil || len(model) == 0 {
		t.Fatalf("the first snapshot has %d entries, error %v", len(model), err)
	}
	return input, model
}

func TestUnverifiedFramesChangeNothing(t *testing.T) {
	empty, none := &entry.Encoder{}, entry.Summary{}
	for name, test := range map[string]struct {
		frames   []byte
		detached bool
		expected error
	}{
		"snapshot without its end": {encodeSnapshot(11, 11, empty, none)[:30], true, nil},
		"missing entries":          {encodeSnapshot(11, 11, empty, entry.Summary{Count: 1}), true, ErrIncomplete},
		"other digest":             {encodeSnapshot(11, 11, empty, entry.Summary{DigestHigh: 1}), true, ErrIncomplete},
		"version before epoch":     {encodeSnapshot(12, 11, empty, none), true, ErrNotCurrent},
		"version before input":     {encodeSnapshot(6, 9, empty, none), true, ErrNotCurrent},
		"epoch before input":       {encodeSnapshot(4, 11, empty, none), true, vswitch.ErrFenced},
		"snapshot while streaming": {encodeSnapshot(11, 11, empty, none), false, ErrSequence},
		"delta after detach":       {protocol.AppendDelta(nil, 10, 11, 0, none), true, ErrSequence},
		"delta with a gap":         {protocol.AppendDelta(nil, 11, 12, 0, none), false, ErrSequence},
		"delta backwards":          {protocol.AppendDelta(nil, 10, 9, 0, none), false, ErrSequence},
		"delta with other digest":  {protocol.AppendDelta(nil, 10, 11, 0, none), false, ErrIncomplete},
	} {
		input, model := newStreamingInput(t)
		if test.detached {
			input.Detach()
		}
		err := receiveAll(input, test.frames, func(*Change) { t.Errorf("%s: a change was committed", name) })
		if !errors.Is(err, test.expected) || input.GetFence().Version != 10 || !maps.Equal(collectRecords(input), model) {
			t.Errorf("%s: got error %v at %+v, expected %v and an unchanged input", name, err, input.GetFence(), test.expected)
		}
	}
}

func FuzzReceive(f *testing.F) {
	_, model := newStreamingInput(f)
	encoder := generateBlocks(rand.New(rand.NewPCG(2, 2)), model, false)
	f.Add(protocol.AppendDelta(appendBlocks(nil, encoder), 10, 11, 0, model.summarize()), false)
	f.Add(encodeSnapshot(11, 11, &entry.Encoder{}, entry.Summary{}), true)
	f.Fuzz(func(t *testing.T, frames []byte, detached bool) {
		input, _ := newStreamingInput(t)
		if detached {
			input.Detach()
		}
		err := receiveAll(input, frames, func(*Change) {})
		if summary := collectRecords(input).summarize(); summary != input.GetSummary() || input.GetFence().Version < 10 {
			t.Fatalf("the input at %+v has summary %+v but claims %+v; error %v", input.GetFence(), summary, input.GetSummary(), err)
		}
	})
}

func TestInputKeepsOnlyTheWideOperandsOfItsEntries(t *testing.T) {
	input, partition := &Input{}, entry.NewPartitionID(entry.PartitionRouter, 1)
	for version := uint64(1); version < 20; version++ {
		route := entry.IPv6Route{Destination: entry.IPv6Prefix{IP: entry.IPv6{High: version / 2}, Length: 64}, NextHop: entry.IPv6{Low: version}}.Encode()
		summary, encoder := recordSet{{Partition: partition, Entry: route}: true}.summarize(), &entry.Encoder{}
		if version%5 == 0 {
			summary.Count++
		}
		encoder.Replace(partition, []entry.Entry{route})
		input.Detach()
		err := receiveAll(input, encodeSnapshot(version, version, encoder, summary), func(*Change) {})
		require.Equal(t, version%5 == 0, err != nil)
		require.Equal(t, 2, input.interner.Len())
	}
}
