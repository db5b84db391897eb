package logstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// writeRecord returns an open record file in a new directory, and its content.
func writeRecord(t *testing.T) (file *RecordFile, path string, data []byte) {
	directory := t.TempDir()
	file, _, err := OpenRecordFile(directory)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoError(t, file.Update(&schema.DiskState{ClusterId: "test", Lineage: 5, Sequence: 9}))
	path = filepath.Join(directory, RecordFileName)
	data, err = os.ReadFile(path)
	require.NoError(t, err)
	return file, path, data
}

func requireRejection(t *testing.T, path, expectedReason string) {
	t.Helper()
	file, record, err := OpenRecordFile(filepath.Dir(path))
	require.NoError(t, err)
	defer file.Close()
	require.Nil(t, record)
	require.Contains(t, file.RejectionReason, expectedReason)
}

func TestRecordInAnotherFileIsRejected(t *testing.T) {
	_, path, data := writeRecord(t)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	requireRejection(t, path, "copy")
}

func TestRecordRestoredInPlaceIsRejected(t *testing.T) {
	_, path, data := writeRecord(t)
	info, err := os.Stat(path)
	require.NoError(t, err)
	time.Sleep(2 * changeTimeTolerance)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	requireRejection(t, path, "changed after")
}

func TestRecordOfAnotherBootIsRejected(t *testing.T) {
	file, _, data := writeRecord(t)
	metadata, err := readFileMetadata(file.file)
	require.NoError(t, err)
	require.NotEmpty(t, metadata.bootID)
	require.NotContains(t, checkBinding(data, metadata), "another boot")
	metadata.bootID = "other"
	require.Contains(t, checkBinding(data, metadata), "another boot")
}

func TestUnboundRecordIsTrustedOnlyIfRewrittenInThisBoot(t *testing.T) {
	file, path, older := writeRecord(t)
	require.NoError(t, file.Update(&schema.DiskState{ClusterId: "test", Lineage: 5, Sequence: 10}))
	newer, err := os.ReadFile(path)
	require.NoError(t, err)
	// After a downgrade, the previous release leaves the binding of an older record behind its own.
	afterDowngrade := append(newer[:recordSize:recordSize], older[recordSize:]...)

	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	for _, data := range [][]byte{newer[:recordSize], afterDowngrade} {
		require.Empty(t, checkBinding(data, fileMetadata{bootedAt: getTime(1), createdAt: getTime(2), modifiedAt: getTime(3), changedAt: getTime(3)}))
		for name, metadata := range map[string]fileMetadata{
			"earlier boot":        {bootedAt: getTime(4), createdAt: getTime(2), modifiedAt: getTime(3), changedAt: getTime(3)},
			"new file":            {bootedAt: getTime(1), createdAt: getTime(3), modifiedAt: getTime(3), changedAt: getTime(3)},
			"copy with its times": {bootedAt: getTime(1), createdAt: getTime(2), modifiedAt: getTime(3), changedAt: getTime(4)},
			"no creation time":    {bootedAt: getTime(1), modifiedAt: getTime(3), changedAt: getTime(3)},
		} {
			require.NotEmpty(t, checkBinding(data, metadata), name)
		}
	}
}
