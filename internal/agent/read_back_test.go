package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// slowReadingSwitch ends each comparison when the test sends its result.
type slowReadingSwitch struct {
	*memory.Switch
	vswitch.Host
	invalidated                    chan struct{}
	isRepairComplete               chan bool
	isComplete, refusesResumption  bool
	synchronizeCount, readingCount int
	// desired is that of the last read-back.
	desired []flow.Flow
}

func (s *slowReadingSwitch) SetViewReader(vswitch.ViewReader, *vswitch.ViewChanges) {}
func (s *slowReadingSwitch) SetInstalledBindings(vswitch.Bindings)                  {}
func (s *slowReadingSwitch) SetRequirements(vswitch.Requirements)                   {}
func (s *slowReadingSwitch) TakeReadBackRequest() bool                              { return true }
func (s *slowReadingSwitch) Invalidated() <-chan struct{}                           { return s.invalidated }
func (s *slowReadingSwitch) CanResume(vswitch.Bindings) bool                        { return !s.refusesResumption }
func (s *slowReadingSwitch) Close()                                                 {}

func (s *slowReadingSwitch) StartReadBack(desired []flow.Flow) vswitch.ReadBack {
	s.desired = desired
	s.readingCount++
	return s
}

func (s *slowReadingSwitch) Compare() (vswitch.Difference, error) {
	s.isComplete = <-s.isRepairComplete
	return vswitch.Difference{}, nil
}

func (s *slowReadingSwitch) Repair() (vswitch.Difference, bool, error) {
	return vswitch.Difference{}, s.isComplete, nil
}

func (s *slowReadingSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	s.synchronizeCount++
	return s.Switch.Synchronize(fence, desired, mode)
}

func (s *slowReadingSwitch) requireTable(t *testing.T, source *frameSource) {
	t.Helper()
	synctest.Wait()
	digest, state := s.GetDigest()
	require.Equal(t, flow.ComputeDigest(pipeline.New().Compile(slices.Values(source.listRecords()))), digest)
	require.Equal(t, source.version, state.Fence.Version)
	require.Zero(t, state.IdenticalWrites)
}

// newLargeTable has written its first snapshot.
func newLargeTable(t *testing.T, directory string) (*table, *slowReadingSwitch, *frameSource) {
	source := &frameSource{records: map[uint64]entry.Record{}}
	var encoder entry.Encoder
	var entries []entry.Entry
	for index := range entry.MAC(vswitch.MinBackgroundCount) {
		put := entry.MACLocation{MAC: 4<<40 + index, TunnelIP: 1}.Encode()
		entries, source.records[put.Key] = append(entries, put), entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, 2), Entry: put}
	}
	encoder.Put(entry.NewPartitionID(entry.PartitionNetwork, 2), entries)
	blocks, summary := source.encodeChange()
	begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: "hv-0", Epoch: source.version}
	frames := appendAllBlocks(append(protocol.AppendMessage(nil, begin), blocks...), encoder.Finish())
	target := &slowReadingSwitch{Switch: memory.New(), invalidated: make(chan struct{}), isRepairComplete: make(chan bool)}
	created, err := newTable(target, directory, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(created.retained.close)
	require.NoError(t, receiveFrames(created, protocol.AppendSnapshotEnd(frames, begin, source.version, 0, summary)))
	created.flush(true)
	target.synchronizeCount = 0
	return created, target, source
}

func startWriter(t *testing.T, written *table) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { written.writeContinuously(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
}

func TestChangesPassAReadBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, target, source := newLargeTable(t, "")
		startWriter(t, large)
		for range 3 {
			target.invalidated <- struct{}{}
			require.NoError(t, receiveFrames(large, source.encodeDelta()))
			target.requireTable(t, source)
		}
		require.Equal(t, 1, target.readingCount)
		target.isRepairComplete <- true
		synctest.Wait()
		require.Equal(t, [2]int{2, 0}, [2]int{target.readingCount, target.synchronizeCount}, "the later disturbances share one read-back")
		target.isRepairComplete <- false
		target.requireTable(t, source)
		require.Equal(t, [2]int{2, 1}, [2]int{target.readingCount, target.synchronizeCount})
	})
}

func (s *slowReadingSwitch) Inspect(vswitch.Requirements) vswitch.Inspection {
	return vswitch.Inspection{}
}

// replacePartitions applies and writes a delta, apart from its slices.
func replacePartitions(t *testing.T, written *table, source *frameSource, partitions map[entry.PartitionID][]entry.Entry) {
	var encoder entry.Encoder
	for id, entries := range partitions {
		encoder.Replace(id, entries)
		maps.DeleteFunc(source.records, func(_ uint64, record entry.Record) bool { return record.Partition == id })
		for _, added := range entries {
			source.records[added.Key] = entry.Record{Partition: id, Entry: added}
		}
	}
	require.NoError(t, receiveFrames(written, append(appendAllBlocks(nil, encoder.Finish()), source.encodeDelta()...)))
	written.flush(false)
}

func TestChangesPassAReadBackWhileSlicesArePending(t *testing.T) {
	for _, isVerify := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			large, target, source := newLargeTable(t, "")
			localPorts, options := entry.NewPartitionID(entry.PartitionLocalPorts, 1), entry.PipelineOptions(0).Encode()
			replacePartitions(t, large, source, map[entry.PartitionID][]entry.Entry{localPorts: {options}})
			// One view leaves, and a smaller one enters with a new port.
			var entering []entry.Entry
			for index := range entry.MAC(vswitch.MinBackgroundCount / 2) {
				entering = append(entering, entry.MACLocation{MAC: 6<<40 + index, TunnelIP: 1}.Encode())
			}
			replacePartitions(t, large, source, map[entry.PartitionID][]entry.Entry{
				localPorts: {options, entry.PortNetwork{Slot: 1, Network: 3, Tenant: 1}.Encode()},
				entry.NewPartitionID(entry.PartitionNetwork, 2): nil, entry.NewPartitionID(entry.PartitionNetwork, 3): entering,
			})
			large.writeSlice()
			require.Equal(t, []uint16{1}, large.slices.getInactiveSlots())
			target.synchronizeCount = 0

			if isVerify {
				go large.answerQuery(&protocol.Query{Kind: protocol.Query_KIND_VERIFY})
				synctest.Wait()
			} else {
				require.True(t, large.repairInBackground())
			}
			digest, _ := target.GetDigest()
			require.Equal(t, digest, flow.ComputeDigest(target.desired), "the read-back must expect no pending slice")
			startWriter(t, large)
			require.NoError(t, receiveFrames(large, source.encodeDelta()))
			target.requireTable(t, source)
			target.isRepairComplete <- true
			synctest.Wait()
			require.Zero(t, target.synchronizeCount)
		})
	}
}

func TestSessionEndsWithoutWaitingForAVerify(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, target, _ := newLargeTable(t, "")
		runner := newQueryRunner(large)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.Nil(t, runner.runQuery(ctx, &protocol.Query{Kind: protocol.Query_KIND_VERIFY}))
		synctest.Wait()
		require.Equal(t, 1, target.readingCount)
		target.isRepairComplete <- true
		runner.background.Wait()
	})
}

// The previous agent was killed while it held unwrittenCount deltas.
func TestRestartedAgentContinuesFromTheVersionOfTheSwitch(t *testing.T) {
	for name, test := range map[string]struct {
		disturb   func(*table, *slowReadingSwitch)
		isResumed bool
	}{
		"as it was left": {func(*table, *slowReadingSwitch) {}, true},
		"other bindings": {func(_ *table, target *slowReadingSwitch) { target.refusesResumption = true }, false},
		"missing flow": {func(previous *table, target *slowReadingSwitch) {
			lost := flow.AppendRemoteMAC(nil, 2, entry.MACLocation{MAC: 4 << 40})[0].Key
			require.NoError(t, target.Apply(&vswitch.Batch{Fence: target.GetState().Fence, Deletes: []flow.Key{lost}}))
		}, false},
	} {
		for unwrittenCount := range 4 {
			t.Run(fmt.Sprint(name, "/", unwrittenCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					directory := t.TempDir()
					previous, target, source := newLargeTable(t, directory)
					require.NoError(t, receiveFrames(previous, source.encodeDelta()))
					previous.flush(false)
					for range unwrittenCount {
						require.NoError(t, receiveFrames(previous, source.encodeDelta()))
					}
					test.disturb(previous, target)
					restarted, err := newTable(target, directory, nil, slog.New(slog.DiscardHandler))
					require.NoError(t, err)
					require.Equal(t, test.isResumed, restarted.repairInBackground())
					if test.isResumed {
						defer close(target.isRepairComplete)
					} else {
						restarted.repair()
					}
					target.requireTable(t, source)
					require.Equal(t, test.isResumed, target.synchronizeCount == 0)
				})
			})
		}
	}
}
