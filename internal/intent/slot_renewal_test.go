package intent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

const portOfOtherTenant = `port: {id: b, network: foreign, mac: "02:00:00:00:00:0b", ips: [10.0.0.11], hypervisor: hv-1}`

func TestPutThatChangesTheTenantRenewsTheSlotFromFeatureVersion4(t *testing.T) {
	for featureVersion, expectedSlot := range map[uint32]uint16{intent.FeatureVersion3: 1, intent.FeatureVersion4: 2} {
		state := intent.NewStateAt(featureVersion)
		applyValid(t, state, baseIntent)
		applyValid(t, state, `port: {id: b, network: spare, mac: "02:00:00:00:00:0b", hypervisor: hv-1}`)
		require.EqualValues(t, 1, findPort(state, "b").Slot, "another network of its tenant")
		applyValid(t, state, portOfOtherTenant)
		port := findPort(state, "b")
		require.Equal(t, expectedSlot, port.Slot)
		require.Equal(t, "b", state.Snapshot().GetPortIDBySlot(port.Hypervisor, expectedSlot))
		require.Empty(t, state.Snapshot().GetPortIDBySlot(port.Hypervisor, 3-expectedSlot))

		applyValid(t, state, "network: {id: foreign, tenant: third, cidrs: [10.0.0.0/24]}")
		require.Equal(t, expectedSlot, findPort(state, "b").Slot, "its version is unchanged")
	}
}

func TestMigratingPortRenewsBothSlots(t *testing.T) {
	state := intent.NewStateAt(intent.FeatureVersion4)
	applyValid(t, state, baseIntent)
	applyValid(t, state, `port: {id: b, network: web, mac: "02:00:00:00:00:0b", hypervisor: hv-1, migration_target: hv-0}`)
	applyValid(t, state, `port: {id: b, network: foreign, mac: "02:00:00:00:00:0b", hypervisor: hv-1, migration_target: hv-0}`)
	port := findPort(state, "b")
	require.Equal(t, []uint16{2, 3}, []uint16{port.Slot, port.Target.Slot})
	require.Empty(t, state.Snapshot().GetPortIDBySlot(port.Hypervisor, 1)+state.Snapshot().GetPortIDBySlot(port.Target.Hypervisor, 2))
}

func TestPortOnAFullHypervisorChangesItsTenantInItsSlot(t *testing.T) {
	t.Parallel()
	state, filler := intent.NewStateAt(intent.FeatureVersion4), intenttest.Tenant{Name: "y", HypervisorCount: 1, GroupCount: 1}
	applyValid(t, state, baseIntent)
	applyInBatches(t, state, append(filler.PutTargets(), filler.PutPorts(0, intent.MaxPortsPerHypervisor-1)...))
	applyValid(t, state, `port: {id: a, network: foreign, mac: "02:00:00:00:00:0a", hypervisor: hv-0}`)
	port := findPort(state, "a")
	require.EqualValues(t, 1, port.Slot)
	require.Equal(t, "a", state.Snapshot().GetPortIDBySlot(port.Hypervisor, 1))
}

func TestRenewedSlotIsEqualWithAndWithoutASpeculation(t *testing.T) {
	const portOfThirdTenant = `port: {id: t, network: third, mac: "02:00:00:00:00:0c", hypervisor: hv-1}`
	for _, order := range [][2]string{{portOfOtherTenant, portOfThirdTenant}, {portOfThirdTenant, portOfOtherTenant}} {
		log, request := newUploadLog(t), parseRequest(t, order[0])
		log.state, log.reference = intent.NewStateAt(intent.FeatureVersion4), intent.NewStateAt(intent.FeatureVersion4)
		log.applyValid(baseIntent + "network: {id: third, tenant: third, cidrs: [10.0.0.0/24]}")
		uploadIndex := log.uploadRequest(request)
		log.runSpeculation(uploadIndex)
		log.applyValid(order[1])
		require.Nil(t, log.commitUpload(uploadIndex, request).Result.Error)
		log.requireEqualStates()
	}
}

func TestNewTenantOfANetworkRenewsTheSlotsOfItsPortsFromFeatureVersion5(t *testing.T) {
	log := newUploadLog(t)
	log.state, log.reference = intent.NewStateAt(intent.FeatureVersion5), intent.NewStateAt(intent.FeatureVersion5)
	log.applyValid(baseIntent)
	log.applyValid(portOfOtherTenant)
	before, request := findPort(log.state, "b"), parseRequest(t, "network: {id: foreign, tenant: third, cidrs: [10.0.0.0/24]}")
	uploadIndex := log.uploadRequest(request)
	log.runSpeculation(uploadIndex)
	require.Nil(t, log.commitUpload(uploadIndex, request).Result.Error)
	log.requireEqualStates()
	port := findPort(log.state, "b")
	require.Equal(t, before.Slot+1, port.Slot)
	require.Empty(t, log.state.Snapshot().GetPortIDBySlot(port.Hypervisor, before.Slot))
	require.Equal(t, before.Version, port.Version)
	require.Equal(t, log.state.Snapshot().GetVersion(), port.SlotVersion)
	require.False(t, port.IsInProvider)

	log.applyValid(portOfOtherTenant)
	require.Zero(t, findPort(log.state, "b").SlotVersion)
}
