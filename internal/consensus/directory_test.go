package consensus

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// readDataFiles returns the content of each WAL, table and checkpoint under directory.
func readDataFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	for _, pattern := range []string{"log/*.log", "log/*.sst", "checkpoints/*"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[filepath.Base(path)] = string(content)
		}
	}
	return contents
}

func TestDirectoryWithDataIsNeverTakenForEmpty(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, removedPatterns := range map[string][]string{
		"manifest_marker":             {"log/marker.manifest.*"},
		"format_marker":               {"log/marker.format-version.*"},
		"all_markers":                 {"log/marker.*"},
		"markers_and_checkpoints":     {"log/marker.*", "checkpoints"},
		"everything_but_the_WAL":      {"log/marker.*", "log/MANIFEST-*", "log/*.sst", "checkpoints"},
		"everything_but_a_checkpoint": {"log"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1, nil)
			member := c.members[0]
			c.propose(member, 20)
			member.stop()
			path := member.config.DataDirectory
			for _, pattern := range removedPatterns {
				matches, err := filepath.Glob(filepath.Join(path, pattern))
				require.NoError(t, err)
				require.NotEmpty(t, matches, pattern)
				for _, match := range matches {
					require.NoError(t, os.RemoveAll(match))
				}
			}
			expected := readDataFiles(t, path)
			require.NotEmpty(t, expected)

			require.ErrorIs(t, Create(path, c.getCreateOptions(member)), ErrCorrupt)
			require.Subset(t, readDataFiles(t, path), expected)

			directory, err := openDataDirectory(path, logstore.Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}, func(err error) bool { return errors.Is(err, ErrCorrupt) }, nil)
			require.NoError(t, err)
			require.NoError(t, directory.close())
			quarantined, err := filepath.Glob(filepath.Join(path, "corrupt-*"))
			require.NoError(t, err)
			require.Len(t, quarantined, 1)
			require.Subset(t, readDataFiles(t, quarantined[0]), expected)
		})
	}
}

func TestFailedCreateCanBeRepeated(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 1, nil)
	path, options := t.TempDir(), c.getCreateOptions(c.members[0])
	options.RuntimeDirectory = t.TempDir()
	recordPath := filepath.Join(options.RuntimeDirectory, logstore.RecordFileName)
	require.NoError(t, os.Mkdir(recordPath, 0o700))
	require.ErrorContains(t, Create(path, options), "is a directory")
	require.NoError(t, os.Remove(recordPath))
	require.NoError(t, Create(path, options))
}

type failingCloser struct{ io.Closer }

func (f failingCloser) Close() error { return errors.Join(f.Closer.Close(), syscall.EIO) }

func TestFailedRewriteSaysWhetherItMayHaveBeenStored(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	path := newTestCluster(t, 3, nil).members[0].config.DataDirectory
	for _, buildErr := range []error{ErrWorseLog, nil} {
		err := rewriteDataDirectory(path, path, func(directory *dataDirectory) (*replica.Write, error) {
			directory.lock = failingCloser{directory.lock}
			write, err := replica.ForceQuorum(directory.disk, "forced", replica.NewID(1))
			return write, errors.Join(err, buildErr)
		})
		require.ErrorIs(t, err, syscall.EIO)
		require.Equal(t, buildErr == nil, errors.Is(err, errUnknownRewrite), err)
	}
	_, err := ForceQuorum(path, ForceOptions{ClusterID: "forced"})
	require.ErrorContains(t, err, "must differ")
	_, err = ForceQuorum(path, ForceOptions{ClusterID: "forced-again"})
	require.NoError(t, err)
}
