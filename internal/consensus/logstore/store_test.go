package logstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func openStore(t *testing.T, fileSystem vfs.FS, directory string) (*Store, replica.Disk, error) {
	return Open(directory, Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
}

// buildWrite appends the entries in [low, high] of term.
func buildWrite(compactedIndex, low, high, term uint64) *replica.Write {
	write := &replica.Write{State: &schema.DiskState{CompactedIndex: compactedIndex, LastIndex: high, Sequence: high}}
	for index := low; index <= high; index++ {
		entry := schema.NewCommandEntry(schema.EntryHeader{}, fmt.Appendf(nil, "entry-%d-%0200d", index, 0))
		entry.Index, entry.Term = new(index), new(term)
		write.Entries = append(write.Entries, entry)
	}
	return write
}

func TestTruncationAndCompactionSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store, _, err := openStore(t, fileSystem, "/log")
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Write(buildWrite(0, 1, 10, 1)))
	require.NoError(t, store.Write(buildWrite(0, 11, 12, 1), buildWrite(3, 6, 7, 2)))

	reopened, disk, err := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "/log")
	require.NoError(t, err)
	defer reopened.Close()
	require.EqualValues(t, 7, disk.State.LastIndex)
	entries, err := reopened.ReadEntries(4, 8, math.MaxUint64)
	require.NoError(t, err)
	var terms []uint64
	for _, entry := range entries {
		require.Equal(t, raftpb.EntryNormal, entry.GetType())
		terms = append(terms, entry.GetTerm())
	}
	require.Equal(t, []uint64{1, 1, 2, 2}, terms)
	entries, err = reopened.ReadEntries(4, 8, 1)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	for _, index := range []uint64{3, 8} {
		_, err = reopened.ReadEntries(index, index+1, 1)
		require.ErrorContains(t, err, "missing")
	}
}

// Pebble takes damage in the last block of its WAL for a torn write. The
// sequence number then falls behind the runtime record, which exposes the loss.
func TestDamageIsReportedOrLowersTheSequence(t *testing.T) {
	const entryCount = 400
	original := t.TempDir()
	store, _, err := openStore(t, vfs.Default, original)
	require.NoError(t, err)
	for index := uint64(1); index <= entryCount; index++ {
		require.NoError(t, store.Write(buildWrite(0, index, index, 1)))
	}
	require.NoError(t, store.Close())

	for _, index := range []uint64{1, 100, 200, entryCount - 1, entryCount} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		data[bytes.Index(data, fmt.Appendf(nil, "entry-%d-", index))] ^= 1
		require.NoError(t, os.WriteFile(paths[0], data, 0o600))

		damaged, disk, err := openStore(t, vfs.Default, directory)
		if err != nil || index <= entryCount/2 {
			require.ErrorIs(t, err, schema.ErrCorrupt, "entry %d", index)
			continue
		}
		require.Less(t, disk.State.Sequence, index)
		require.NoError(t, damaged.Close())
	}
}

func TestRecordFile(t *testing.T) {
	directory := t.TempDir()
	readRecord := func() *replica.Record {
		file, record, err := OpenRecordFile(directory)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		return record
	}
	file, record, err := OpenRecordFile(directory)
	require.NoError(t, err)
	defer file.Close()
	require.Nil(t, record)

	state := &schema.DiskState{ClusterId: "test", Lineage: 5, Sequence: 9}
	expected, _ := replica.NewRecord(state)
	require.NoError(t, file.Update(state))
	require.NoError(t, file.Update(&schema.DiskState{Sequence: 1}), "a disk without a lineage leaves the record alone")
	require.Equal(t, &expected, readRecord())

	_, err = file.file.WriteAt([]byte{0xff}, 20)
	require.NoError(t, err)
	require.Nil(t, readRecord())
}

// The power fails as soon as a write of one of three voters has returned.
func TestDamageToTheLastWriteBeforeAPowerCutIsDetected(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store, _, err := openStore(t, fileSystem, "/log")
	require.NoError(t, err)
	defer store.Close()
	first := buildWrite(0, 1, 5, 1)
	first.Membership = &schema.Membership{}
	for id := range uint64(3) {
		first.Membership.Members = append(first.Membership.Members, &schema.Member{Name: fmt.Sprint(id), PeerAddress: fmt.Sprint("127.0.0.1:", id), Id: id + 1, Voter: true})
	}
	require.NoError(t, store.Write(first))
	require.NoError(t, store.Write(buildWrite(0, 6, 6, 1)))

	directory := t.TempDir()
	_, err = vfs.Clone(fileSystem.CrashClone(vfs.CrashCloneCfg{}), vfs.Default, "/log", directory)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	path := paths[len(paths)-1] // Pebble deletes the earlier WAL in the background.
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[bytes.Index(data, []byte("entry-6-"))] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	reopened, disk, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	defer reopened.Close()
	require.EqualValues(t, 5, disk.State.Sequence)
	require.EqualValues(t, 6, disk.SyncedSequence, "the damage passes for a torn write")
}
