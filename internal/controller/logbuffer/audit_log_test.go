package logbuffer

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// In virtual time no sync is slow.
func TestDeferredLinesGoToTheFallbackOnlyIfTheirSyncFails(t *testing.T) {
	path, fallbackPath := filepath.Join(t.TempDir(), "audit.log"), filepath.Join(t.TempDir(), "fallback.log")
	synctest.Test(t, func(t *testing.T) {
		file, err := OpenFile(path, 0)
		require.NoError(t, err)
		auditLog := NewAuditLog(file, NewLazyFile(fallbackPath, 0), NewWriter(io.Discard))
		auditLog.FlushWithoutSync()
		for _, line := range []string{"synced\n", "diverted\n"} {
			_, _ = auditLog.Write([]byte(line))
			auditLog.FlushWithoutSync()
			require.True(t, auditLog.NeedsSync())
			require.False(t, auditLog.FlushAndSync(false))
			if line == "diverted\n" {
				require.NoError(t, file.file.Close())
			}
			require.True(t, auditLog.FlushAndSync(true))
			require.False(t, auditLog.NeedsSync())
		}
		for _, writer := range []*Writer{auditLog.Writer, auditLog.getFallback(), file.syncRequests, auditLog.fallbackFile.syncRequests} {
			writer.Close()
		}
	})
	for name, expected := range map[string]string{path: "synced\ndiverted\n", fallbackPath: "diverted\n"} {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}
