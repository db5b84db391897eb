package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPowerOffDropsUnsyncedWrites(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "appended"), []byte("old "), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "recycled"), []byte("previous content"), 0o600))
	controller := &Controller{
		DataDirectory: directory, RuntimeDirectory: t.TempDir(), LogFile: filepath.Join(t.TempDir(), "log"),
		Command: []string{"sh", "-ec", `cd "$0"
			printf lost >> appended
			printf lost > unsynced
			printf synced | dd of=renamed.tmp conv=fsync; printf lost >> renamed.tmp; mv renamed.tmp renamed
			printf synced > 00-sync-marker; sync -d 00-sync-marker; printf lost | dd of=00-sync-marker conv=notrunc
			printf new | dd of=recycled conv=notrunc,fdatasync`, directory},
	}
	controller.configureDisk(DiskOptions{LosesUnsyncedWrites: true}, false)
	require.NoError(t, controller.Start())
	<-controller.GetProcess().Done()
	require.NoError(t, controller.PowerOff())
	for name, expected := range map[string]string{"appended": "old ", "unsynced": "", "renamed": "synced", "recycled": "new", "00-sync-marker": "synced"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}
