package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

func TestBackupWithARightChecksumMustAlsoDecode(t *testing.T) {
	check := func(checkpoint io.WriterTo) error {
		var file bytes.Buffer
		require.NoError(t, backup.Write(&file, backup.Header{}, checkpoint))
		return checkRestorable(file.Bytes())
	}
	require.NoError(t, check(intent.NewState().Snapshot()))
	require.NoError(t, check(intent.NewStateAt(intent.SupportedFeatureVersion+1).Snapshot()), "a client may be one release behind")
	require.ErrorIs(t, check(strings.NewReader("no checkpoint")), intent.ErrCorruptCheckpoint)
}
