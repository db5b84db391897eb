package durable

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNewDirectoriesSurvivePowerLoss(t *testing.T) {
	for _, path := range []string{"/data", "/var/lib/holdfast/data/"} {
		fileSystem := vfs.NewCrashableMem()
		require.NoError(t, CreateDirectory(fileSystem, path))
		require.NoError(t, CreateDirectory(fileSystem, path), "it exists")
		_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
		require.NoError(t, err)
	}
}
