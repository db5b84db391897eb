package slot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusivePoolHasMoreSlots(t *testing.T) {
	directory := t.TempDir()
	require.Equal(t, 6, Guests.countSlots(directory, 32))

	require.NoError(t, os.WriteFile(filepath.Join(directory, "guest-is-exclusive"), nil, 0o600))
	require.Equal(t, 16, Guests.countSlots(directory, 32))
	require.Equal(t, 1, Guests.countSlots(directory, 2))
	require.Equal(t, 3, LoadedClusters.countSlots(directory, 32))
}
