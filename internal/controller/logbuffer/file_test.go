package logbuffer

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeLine accepts errNotSynced, which depends on the speed of the disk.
func writeLine(t *testing.T, file *File, line string) {
	count, err := file.Write([]byte(line))
	require.Equal(t, len(line), count)
	if !errors.Is(err, errNotSynced) {
		require.NoError(t, err)
	}
}

func TestFileKeepsAtMostTwiceItsLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	file, err := OpenFile(path, 8)
	require.NoError(t, err)
	for _, line := range []string{"1st\n", "2nd\n", "3rd\n", "4th\n", "5th\n"} {
		writeLine(t, file, line)
	}
	for name, expected := range map[string]string{path: "5th\n", path + ".old": "3rd\n4th\n"} {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestFileKeepsAppendingIfItCannotBeRenamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	require.NoError(t, os.Mkdir(path+".old", 0o700))
	file, err := OpenFile(path, 4)
	require.NoError(t, err)
	for range 2 {
		writeLine(t, file, "line\n")
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "line\nline\n", string(content))
}

func TestLinesThatAreNotSyncedAlsoGoToTheFallback(t *testing.T) {
	directory := t.TempDir()
	file, err := OpenFile(filepath.Join(directory, "audit.log"), 0)
	require.NoError(t, err)
	file.syncer.isSlow.Store(true)
	writer := NewWriter(file)
	writer.SetFallback(NewWriter(NewLazyFile(filepath.Join(directory, "fallback.log"), 0)))
	_, _ = writer.Write([]byte("line\n"))
	writer.Close()
	writer.getFallback().Close()
	for _, name := range []string{"audit.log", "fallback.log"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, "line\n", string(content), name)
	}
	require.Zero(t, writer.GetDroppedCount())
}

func requireContent(t *testing.T, path, expected string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content), path)
}

func TestFileFollowsARotationByRenaming(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	file, err := OpenFile(path, 0)
	require.NoError(t, err)
	writeLine(t, file, "1st\n")
	require.NoError(t, os.Rename(path, path+".1"))
	writeLine(t, file, "2nd\n")
	require.NoError(t, os.Rename(path, path+".2"))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	writeLine(t, file, "3rd\n")
	requireContent(t, path+".1", "1st\n")
	requireContent(t, path+".2", "2nd\n")
	requireContent(t, path, "3rd\n")
}

func TestLineDoesNotContinueAPartialOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	require.NoError(t, os.WriteFile(path, []byte("1s"), 0o600))
	file, err := OpenFile(path, 0)
	require.NoError(t, err)
	writeLine(t, file, "2nd\n")
	// A write fails after two bytes.
	_, err = file.file.WriteString("3r")
	require.NoError(t, err)
	writable := file.file
	file.file, err = os.Open(path)
	require.NoError(t, err)
	_, err = file.Write([]byte("d\n"))
	require.ErrorIs(t, err, syscall.EBADF)
	file.file = writable
	writeLine(t, file, "4th\n")
	writeLine(t, file, "5th\n")
	requireContent(t, path, "1s\n2nd\n3r\n4th\n5th\n")
}
