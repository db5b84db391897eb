package portstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

func TestReportAboutAFormerSlotMakesNoPortActive(t *testing.T) {
	port := Binding{ID: "p", Hypervisor: "hv", Version: 10, SlotVersion: 20, Slot: 9}
	for version, expected := range map[uint64]string{19: StatePending, 20: StateActive} {
		status := port.GetStatus(Reports{"hv": {Version: version, Condition: &peerapi.SwitchCondition{}}}, false)
		require.Equal(t, expected, status.State)
		require.EqualValues(t, 10, status.PortVersion)
	}
}
