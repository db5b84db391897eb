package logstore

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

var powerCutSeedCount = flag.Uint64("power-cut-seeds", 1, "number of seeds for the power cuts at every write")

// skipUnderShort leaves a test to the run without the race detector, which makes each copy of the ring ten times slower.
func skipUnderShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens hundreds of copies of a store")
	}
}

// logModel is the expected content of a log after one write.
type logModel struct {
	state      *schema.DiskState
	entries    []*raftpb.Entry
	membership *schema.Membership
}

// drawWrite returns a write that appends, overwrites and compacts entries, and the log after it.
func (m logModel) drawWrite(random *rand.Rand) (*replica.Write, logModel) {
	state := m.state.CloneVT()
	state.Sequence++
	write := &replica.Write{State: state}
	if count := len(m.entries); count > 0 && random.IntN(8) == 0 {
		m.entries, state.Term = m.entries[:random.IntN(count)], state.Term+1
	}
	if count := len(m.entries); count > 0 && random.IntN(6) == 0 {
		compactedCount := 1 + random.IntN(count)
		m.entries, state.CompactedIndex = m.entries[compactedCount:], state.CompactedIndex+uint64(compactedCount)
	}
	state.LastIndex = state.CompactedIndex + uint64(len(m.entries))
	for range random.IntN(3) {
		maxSize := []int{100, 100, 100, 100, 100, 100, 5000, 5000, 5000, 200_000, 200_000, 700_000}[random.IntN(12)]
		entry := schema.NewCommandEntry(schema.EntryHeader{Nonce: random.Uint64()}, bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(maxSize)))
		state.LastIndex++
		entry.Index, entry.Term = new(state.LastIndex), new(state.Term)
		write.Entries = append(write.Entries, entry)
	}
	if random.IntN(10) == 0 {
		m.membership = buildMembership(state.Sequence)
		write.Membership = m.membership
	}
	return write, logModel{state, slices.Concat(m.entries, write.Entries), m.membership}
}

// requireIntact opens the log in fileSystem, which must equal one of models from minSequence on, and show no loss.
func requireIntact(t *testing.T, fileSystem vfs.FS, models []logModel, minSequence uint64) {
	store, disk, err := openStore(t, fileSystem, testDirectory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, disk.State.Sequence, minSequence, "an acknowledged write is lost")
	require.LessOrEqual(t, disk.SyncedSequence, disk.State.Sequence, "a torn write passes for damage")
	require.GreaterOrEqual(t, disk.SyncedSequence, minSequence, "the marker does not cover an acknowledged write")
	require.False(t, disk.IsCopy)
	expected := models[disk.State.Sequence]
	require.True(t, expected.state.EqualVT(disk.State) && expected.membership.EqualVT(disk.Membership))
	entries, err := store.ReadEntries(disk.State.CompactedIndex+1, disk.State.LastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(expected.entries, entries, func(a, b *raftpb.Entry) bool {
		return a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
	}), "the entries differ from those after write %d", disk.State.Sequence)
	require.NoError(t, store.Close())
}

func readMemoryFile(t *testing.T, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	if err != nil {
		require.NoError(t, ignoreAbsence(err))
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	require.NoError(t, err)
	return data
}

func writeMemoryFile(t *testing.T, fileSystem vfs.FS, path string, data []byte) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	directory, err := fileSystem.OpenDir(filepath.Dir(path))
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.NoError(t, directory.Close())
}

// cutPower keeps a random share of the unsynced data: by sector in each copy of the ring, and by block elsewhere.
func cutPower(t *testing.T, memory *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	percent := []int{0, 50, 90, 100}[random.IntN(4)]
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	// Only the WALs take blocks from the partial clone. Every other file is synced before anything refers to it.
	names, err := crashed.List(testDirectory)
	require.NoError(t, ignoreAbsence(err))
	partial := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[random.IntN(3)], RNG: random})
	for _, name := range names {
		if path := filepath.Join(testDirectory, name); filepath.Ext(name) == ".log" {
			if data := readMemoryFile(t, partial, path); data != nil {
				writeMemoryFile(t, crashed, path, data)
			}
		}
	}
	for _, path := range testRingPaths {
		synced, written := readMemoryFile(t, crashed, path), readMemoryFile(t, memory, path)
		if synced == nil {
			continue
		}
		for offset := 0; offset < min(len(synced), len(written)); offset += sectorSize {
			if random.IntN(100) < percent {
				copy(synced[offset:], written[offset:min(offset+sectorSize, len(written))])
			}
		}
		writeMemoryFile(t, crashed, path, synced)
	}
	return crashed
}

// Each generation runs on what a power cut has left of the previous one, so the cuts also meet its replay.
func TestPowerCutAtEveryWriteLosesNothingAndShowsNoDamage(t *testing.T) {
	skipUnderShort(t)
	t.Parallel()
	const generationCount, writeCount = 2, 20
	for seed := range *powerCutSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			memory, models := vfs.NewCrashableMem(), []logModel{{state: &schema.DiskState{}}}
			store, _, err := openStore(t, memory, testDirectory)
			require.NoError(t, err)
			require.NoError(t, store.Close())
			acknowledged := uint64(0)
			for generation := range uint64(generationCount) {
				memory, models, acknowledged = runGeneration(t, memory, models, acknowledged, writeCount, random, rand.New(rand.NewPCG(seed, 2+generation)))
			}
		})
	}
}

// runGeneration checks a power cut before each operation of an Open, of writeCount writes and of a Close. It returns one of the late cuts.
func runGeneration(t *testing.T, memory *vfs.MemFS, models []logModel, acknowledged uint64, writeCount int, writeRandom, cutRandom *rand.Rand) (*vfs.MemFS, []logModel, uint64) {
	type powerCut struct {
		crashed      *vfs.MemFS
		models       []logModel
		acknowledged uint64
	}
	var mutex sync.Mutex
	var w *testWriter
	var selected powerCut
	isClosing := false
	cuts := make(chan powerCut, 1)
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if w != nil {
				acknowledged = max(acknowledged, w.completedSequence.Load())
			}
			cut := powerCut{cutPower(t, memory, cutRandom), models, acknowledged}
			if !isClosing {
				selected = powerCut{cut.crashed.CrashClone(vfs.CrashCloneCfg{}), models, acknowledged}
			}
			cuts <- cut
		}
		return nil
	}))
	go func() {
		defer close(cuts)
		started := newTestWriter(t, fileSystem)
		mutex.Lock()
		w, models = started, slices.Clone(models[:started.disk.State.Sequence+1])
		writes := make([]*replica.Write, writeCount)
		for i := range writes {
			var model logModel
			writes[i], model = models[len(models)-1].drawWrite(writeRandom)
			models = append(models, model)
		}
		mutex.Unlock()
		stop := w.start()
		for _, write := range writes {
			w.submitted <- write
		}
		for range writes {
			<-w.completed
		}
		stop()
		mutex.Lock()
		isClosing = true
		mutex.Unlock()
		if err := w.store.Close(); err != nil {
			t.Error(err)
		}
	}()
	cutCount := 0
	for cut := range cuts {
		requireIntact(t, cut.crashed, cut.models, cut.acknowledged)
		cutCount++
	}
	require.Greater(t, cutCount, 2*writeCount)
	return selected.crashed, selected.models, selected.acknowledged
}

// Without a flush, the ring fills, and every lap ends in a write that bypasses it.
func TestRingWrapsAround(t *testing.T) {
	skipUnderShort(t)
	random := rand.New(rand.NewPCG(1, 1))
	memory, models := vfs.NewCrashableMem(), []logModel{{state: &schema.DiskState{}}}
	w := newTestWriter(t, memory)
	for w.flushedPosition.Load() < 3*ringBlockCount {
		write, model := models[len(models)-1].drawWrite(random)
		models = append(models, model)
		w.storeWithoutFlush(write)
		requireIntact(t, memory.CrashClone(vfs.CrashCloneCfg{}), models, write.State.Sequence)
	}
	require.NoError(t, w.store.Close())
}

// buildUnflushedStore returns a disk after a power cut on which only the ring has writes 2 to 4. They have 1, 2 and 2 blocks.
func buildUnflushedStore(t *testing.T) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	w := newTestWriter(t, memory)
	w.storeWithoutFlush(buildLargeWrite(1, 100), buildLargeWrite(2, 100), buildLargeWrite(3, 5000), buildLargeWrite(4, 5000))
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, w.store.Close())
	sequence, _ := readPebbleState(t, crashed)
	require.EqualValues(t, 1, sequence)
	return crashed
}

// openDamaged opens a copy of original, in which damage has changed both copies of the ring. The second Open must agree with the first.
func openDamaged(t *testing.T, original *vfs.MemFS, damage func(data []byte) []byte) (sequence, syncedSequence uint64) {
	return openWithDamagedCopies(t, original, damage, damage)
}

func openWithDamagedCopies(t *testing.T, original *vfs.MemFS, damageRing, damageMirror func(data []byte) []byte) (sequence, syncedSequence uint64) {
	memory := original.CrashClone(vfs.CrashCloneCfg{})
	writeMemoryFile(t, memory, testMarkerPath, damageRing(readMemoryFile(t, memory, testMarkerPath)))
	writeMemoryFile(t, memory, testMirrorPath, damageMirror(readMemoryFile(t, memory, testMirrorPath)))
	w := newTestWriter(t, memory)
	store, disk, err := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoError(t, w.store.Close())
	require.Equal(t, []uint64{w.disk.State.Sequence, w.disk.SyncedSequence}, []uint64{disk.State.Sequence, disk.SyncedSequence})
	return disk.State.Sequence, disk.SyncedSequence
}

func TestDamageToAnAcknowledgedRecordIsDetected(t *testing.T) {
	skipUnderShort(t)
	t.Parallel()
	const usedSize = 5 * blockSize
	original := buildUnflushedStore(t)
	for name, test := range map[string]struct {
		step   int
		damage func(data []byte, offset int) []byte
	}{
		"flipped_bit":   {sectorSize + 13, func(data []byte, offset int) []byte { data[offset] ^= 4; return data }},
		"zeroed_sector": {3 * sectorSize, func(data []byte, offset int) []byte { clear(data[offset : offset+sectorSize]); return data }},
		"zeroed_block":  {blockSize, func(data []byte, offset int) []byte { clear(data[offset : offset+blockSize]); return data }},
		"zeroed_rest":   {blockSize, func(data []byte, offset int) []byte { clear(data[offset:]); return data }},
		"truncated":     {3*sectorSize + 1, func(data []byte, offset int) []byte { return data[:offset] }},
		"misdirected_block": {blockSize, func(data []byte, offset int) []byte {
			copy(data[offset:], data[len(data)-blockSize:])
			return data
		}},
	} {
		for offset := ringOffset; offset < ringOffset+usedSize; offset += test.step {
			sequence, syncedSequence := openDamaged(t, original, func(data []byte) []byte { return test.damage(data, offset) })
			require.EqualValues(t, []int{1, 2, 2, 3, 3}[(offset-ringOffset)/blockSize], sequence, "%s at offset %d", name, offset)
			require.Greater(t, syncedSequence, sequence, "%s at offset %d passes for a torn write", name, offset)
		}
	}
}

// Release 5 leaves no mirror, or one of an earlier start.
func TestEachStateOfTheRingAndItsMirror(t *testing.T) {
	skipUnderShort(t)
	t.Parallel()
	const lastOffset = ringOffset + 3*blockSize
	original, otherStart := buildUnflushedStore(t), readMemoryFile(t, buildUnflushedStore(t), testMirrorPath)
	keepIntact := func(data []byte) []byte { return data }
	flipBit := func(data []byte) []byte { data[lastOffset+100] ^= 1; return data }
	clearFile := func([]byte) []byte { return nil }
	replaceFile := func([]byte) []byte { return otherStart }
	_, cursor := readStoredCursor(t, original)
	dropRecord := func(data []byte) []byte {
		formatted := make([]byte, ringSize)
		encodeRecord(formatted, cursor.epoch, recordHeader{}, nil)
		copy(data[lastOffset:], formatted[lastOffset-ringOffset:])
		return data
	}
	for name, test := range map[string]struct {
		damageRing, damageMirror func([]byte) []byte
		expectedSequences        []uint64
	}{
		"damaged_ring":                    {flipBit, keepIntact, []uint64{4, 4}},
		"damaged_mirror":                  {keepIntact, flipBit, []uint64{4, 4}},
		"empty_mirror":                    {keepIntact, clearFile, []uint64{4, 4}},
		"mirror_of_another_start":         {keepIntact, replaceFile, []uint64{4, 4}},
		"damaged_ring_and_empty_mirror":   {flipBit, clearFile, []uint64{3, 4}},
		"damaged_ring_and_dropped_mirror": {flipBit, dropRecord, []uint64{3, 4}},
		"dropped_ring_and_damaged_mirror": {dropRecord, flipBit, []uint64{3, 4}},
		"never_written":                   {dropRecord, dropRecord, []uint64{3, 3}},
	} {
		sequence, syncedSequence := openWithDamagedCopies(t, original, test.damageRing, test.damageMirror)
		require.Equal(t, test.expectedSequences, []uint64{sequence, syncedSequence}, name)
	}
}

func TestDamageAfterTheLastRecordIsNoLoss(t *testing.T) {
	sequence, syncedSequence := openDamaged(t, buildUnflushedStore(t), func(data []byte) []byte {
		clear(data[ringOffset+5*blockSize:][:sectorSize])
		clear(data[ringOffset+6*blockSize:])
		return data
	})
	require.Equal(t, []uint64{4, 4}, []uint64{sequence, syncedSequence})
}

func TestRingIsReplayedDespiteADamagedMarker(t *testing.T) {
	sequence, syncedSequence := openDamaged(t, buildUnflushedStore(t), func(data []byte) []byte { data[0] ^= 1; return data })
	require.Equal(t, []uint64{4, replica.UnknownSequence}, []uint64{sequence, syncedSequence})
}

func TestRecordThatTheDiskDroppedIsShownByTheNext(t *testing.T) {
	memory := vfs.NewCrashableMem()
	w := newTestWriter(t, memory)
	formatted := readMemoryFile(t, memory, testMarkerPath)
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1), buildWrite(0, 2, 2, 1), buildWrite(0, 3, 3, 1))
	sequence, syncedSequence := openDamaged(t, memory, func(data []byte) []byte {
		copy(data[ringOffset:], formatted[ringOffset:][:blockSize])
		return data
	})
	require.Equal(t, []uint64{1, 2}, []uint64{sequence, syncedSequence})
	require.NoError(t, w.store.Close())
}

func TestRingOfAnotherStartIsDamage(t *testing.T) {
	other := readMemoryFile(t, buildUnflushedStore(t), testMarkerPath)
	sequence, syncedSequence := openDamaged(t, buildUnflushedStore(t), func([]byte) []byte { return other })
	require.Equal(t, []uint64{1, replica.UnknownSequence}, []uint64{sequence, syncedSequence})
}

// forEachPowerCutInOpen passes to check what a power cut before each sync or rename of an Open leaves of original.
func forEachPowerCutInOpen(t *testing.T, original *vfs.MemFS, check func(*Store, replica.Disk)) {
	crashes := make(chan *vfs.MemFS)
	go func() {
		defer close(crashes)
		store, _, err := openStore(t, errorfs.Wrap(original, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSync(operation) || operation.Kind == errorfs.OpRename {
				crashes <- original.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		})), testDirectory)
		if err == nil {
			err = store.Close()
		}
		if err != nil {
			t.Error(err)
		}
	}()
	for crashed := range crashes {
		store, disk, err := openStore(t, crashed, testDirectory)
		require.NoError(t, err)
		check(store, disk)
		require.NoError(t, store.Close())
	}
}

// A table of deleted entries may be damaged too, so that Open rebuilds the store in another directory.
func TestPowerCutInOpenKeepsTheRingAndItsVerdict(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		t.Run(fmt.Sprint("is_rebuilt=", isRebuilt), func(t *testing.T) {
			t.Parallel()
			memory := vfs.NewCrashableMem()
			w := newTestWriter(t, memory)
			w.storeWithoutFlush(buildWrite(0, 1, lastLiveIndex-2, 1))
			require.NoError(t, w.store.db.Flush())
			w.storeWithoutFlush(buildWrite(firstLiveIndex-1, lastLiveIndex-1, lastLiveIndex-1, 1))
			require.NoError(t, w.flushRecords())
			w.storeWithoutFlush(buildWrite(firstLiveIndex-1, lastLiveIndex, lastLiveIndex, 1), buildWrite(firstLiveIndex-1, lastLiveIndex+1, lastLiveIndex+1, 1))
			crashed := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, w.store.Close())
			names, err := crashed.List(testDirectory)
			require.NoError(t, err)
			for _, name := range names {
				path := filepath.Join(testDirectory, name)
				if data := readMemoryFile(t, crashed, path); slices.Contains(testRingPaths, path) {
					writeMemoryFile(t, crashed, path, bytes.Replace(data, []byte("entry-201-"), []byte("damaged-1-"), 1))
				} else if isRebuilt && filepath.Ext(name) == ".sst" {
					data[100] ^= 1
					writeMemoryFile(t, crashed, path, data)
				}
			}
			forEachPowerCutInOpen(t, crashed, func(store *Store, disk replica.Disk) {
				requireLiveEntries(t, store)
				require.Equal(t, []uint64{lastLiveIndex, lastLiveIndex + 1}, []uint64{disk.State.Sequence, disk.SyncedSequence})
			})
			names, err = crashed.List("/data")
			require.NoError(t, err)
			require.Equal(t, isRebuilt, len(names) > 1, "the directories are %v", names)
		})
	}
}
