package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

func TestCompleteVersionPrecedesTheOldestPendingView(t *testing.T) {
	recorder := NewRecorder("hv-0", memory.New())
	for _, step := range []struct {
		version, expected uint64
		slicing           vswitch.Slicing
	}{
		{version: 10, expected: 10},
		{version: 20, expected: 10, slicing: vswitch.Slicing{Opened: []vswitch.PendingView{{ID: 1}}}},
		{version: 30, expected: 10, slicing: vswitch.Slicing{Opened: []vswitch.PendingView{{ID: 2}}}},
		{version: 40, expected: 20, slicing: vswitch.Slicing{Closed: []uint32{1}}},
		{version: 50, expected: 50, slicing: vswitch.Slicing{Closed: []uint32{2}}},
	} {
		fence := vswitch.Fence{Cluster: "cluster", Hypervisor: "hv-0", Epoch: 1, Version: step.version}
		require.NoError(t, recorder.Apply(&vswitch.Batch{Fence: fence, Slicing: step.slicing}))
		require.Equal(t, step.expected, recorder.GetCompleteVersion(), "version %d", step.version)
	}
}
