package checkpoint

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func encodeSample(t testing.TB) []byte {
	var file bytes.Buffer
	require.NoError(t, encode(&file, Header{Index: 7, Term: 3}, strings.NewReader("payload")))
	return file.Bytes()
}

func openStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := Open(fileSystem, "/checkpoints")
	require.NoError(t, err)
	return store
}

func requirePayload(t *testing.T, store *Store, index uint64) {
	var payload strings.Builder
	_, err := store.Read(index, func(reader io.Reader) error {
		_, err := io.Copy(&payload, reader)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, "payload", payload.String())
}

func TestWrittenCheckpointSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	_, err := openStore(t, fileSystem).Write(t.Context(), Header{Index: 7, Term: 3}, strings.NewReader("payload"))
	require.NoError(t, err)
	requirePayload(t, openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})), 7)
}

func TestEveryFlipAndTruncationIsRejected(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, file := openStore(t, fileSystem), encodeSample(t)
	for offset := range file {
		flipped := slices.Clone(file)
		flipped[offset] ^= 0x10
		require.ErrorIs(t, store.Receive(t.Context(), 7, 3, bytes.NewReader(flipped)), schema.ErrCorrupt)
		require.ErrorIs(t, store.Receive(t.Context(), 7, 3, bytes.NewReader(file[:offset])), schema.ErrCorrupt)
	}
	require.ErrorContains(t, store.Receive(t.Context(), 8, 3, bytes.NewReader(file)), "expected 8")
	require.ErrorContains(t, store.Receive(t.Context(), 7, 4, bytes.NewReader(file)), "expected 4")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.Receive(ctx, 7, 3, bytes.NewReader(file)), context.Canceled)
	names, err := fileSystem.List("/checkpoints")
	require.NoError(t, err)
	require.Empty(t, names)

	require.NoError(t, store.Receive(t.Context(), 7, 3, bytes.NewReader(file)))
	requirePayload(t, store, 7)
}

func TestPruneKeepsTheCurrentAndLaterCheckpoints(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for _, index := range []uint64{9, 10, 11} {
		_, err := store.Write(t.Context(), Header{Index: index}, strings.NewReader("payload"))
		require.NoError(t, err)
	}
	require.NoError(t, store.Prune(t.Context(), 10))
	_, err := store.Read(9, nil)
	require.ErrorIs(t, err, schema.ErrCorrupt)
	requirePayload(t, store, 10)
	requirePayload(t, store, 11)
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeSample(f))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, payload, err := decode(bytes.NewReader(data), int64(len(data)), true)
		if err != nil {
			return
		}
		content, err := io.ReadAll(payload)
		require.NoError(t, err)
		var file bytes.Buffer
		require.NoError(t, encode(&file, header, bytes.NewReader(content)))
		require.Equal(t, data, file.Bytes())
	})
}

func TestLargeCheckpointOnADiskSurvivesPruningWhileItHasAReaderOrALink(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(vfs.Default, directory)
	require.NoError(t, err)
	payload := make([]byte, 2*truncationBytes+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // It never fails.
	for index := range uint64(3) {
		_, err = store.Write(t.Context(), Header{Index: index + 1, Term: 1}, bytes.NewReader(payload))
		require.NoError(t, err)
	}
	reader, size, err := store.OpenFile(1)
	require.NoError(t, err)
	defer reader.Close()
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Link(store.getPath(2), link))

	require.NoError(t, store.Prune(t.Context(), 4))
	names, err := vfs.Default.List(directory)
	require.NoError(t, err)
	require.Empty(t, names)
	info, err := os.Stat(link)
	require.NoError(t, err)
	require.Equal(t, size, info.Size())
	require.NoError(t, store.Receive(t.Context(), 1, 1, reader))
	_, err = store.Read(1, func(reader io.Reader) error {
		restored, err := io.ReadAll(reader)
		require.True(t, bytes.Equal(payload, restored))
		return err
	})
	require.NoError(t, err)
}
