package ovs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// commitConnections creates a conntrack entry in each of the zones 1 to 4.
func (f *fixture) commitConnections() {
	const udpFrame = "020000000002020000000001" + "0800" + "4500001c00000000401166cf0a0000010a000002" + "0001000200080000"
	for zone := 1; zone <= 4; zone++ {
		f.host.MustRun(f.t, "ovs-ofctl -O OpenFlow14 packet-out br-int in_port=controller,packet=%s,actions=ct(commit,zone=%d)", udpFrame, zone)
	}
	f.requireUsedZones(1, 2, 3, 4)
}

func (f *fixture) requireUsedZones(expected ...int) {
	f.t.Helper()
	var zones []int
	for _, match := range regexp.MustCompile(`zone=(\d+)`).FindAllStringSubmatch(f.host.MustRun(f.t, "ovs-appctl dpctl/dump-conntrack"), -1) {
		zone, err := strconv.Atoi(match[1])
		require.NoError(f.t, err)
		zones = append(zones, zone)
	}
	slices.Sort(zones)
	require.Equal(f.t, expected, zones)
}

func newPortContext(slot uint16, network, tenant uint32) flow.Flow {
	return flow.NewPortContext(entry.PortNetwork{Slot: slot, Network: network, Tenant: tenant})
}

func TestZonesAreFlushedExactlyWhenTheirOwnerChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	initial := []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1), newPortContext(3, 1, 1)}
	f.synchronizeTable(newFence(1, 1), initial)
	f.commitConnections()

	// A failover, an agent restart, a lost table and a fenced write flush nothing.
	require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(2, 2)}))
	f.reopenSwitch()
	f.host.MustRun(t, "ovs-ofctl del-flows br-int")
	f.synchronizeTable(newFence(3, 3), initial)
	_, err := f.Synchronize(newFence(1, 3), []flow.Flow{newPortContext(1, 2, 2)}, vswitch.Fenced)
	require.ErrorIs(t, err, vswitch.ErrFenced)
	f.requireUsedZones(1, 2, 3, 4)

	// Zone 1 gets another tenant, zone 2 is freed, and zone 4 gets its first port.
	ownerFilePath := filepath.Join(f.config.RuntimeDirectory, "zones-br-int.json")
	ownerFile, err := os.ReadFile(ownerFilePath)
	require.NoError(t, err)
	changed := []flow.Flow{newPortContext(1, 1, 2), newPortContext(4, 1, 1)}
	require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(3, 4), Puts: changed, Deletes: []flow.Key{initial[1].Key}}))
	f.requireUsedZones(3)

	// The agent crashes between that write and its flush.
	f.commitConnections()
	require.NoError(t, os.WriteFile(ownerFilePath, ownerFile, 0o600))
	f.reopenSwitch()
	require.Zero(t, f.synchronizeTable(newFence(3, 4), append(changed, initial[2])))
	f.requireUsedZones(3)

	// A port is deleted while the table is lost.
	f.commitConnections()
	f.host.MustRun(t, "ovs-ofctl del-flows br-int")
	f.synchronizeTable(newFence(3, 5), changed)
	f.requireUsedZones(1, 2, 4)

	// The previous release kept no file of owners.
	require.NoError(t, os.Remove(ownerFilePath))
	f.reopenSwitch()
	f.synchronizeTable(newFence(3, 5), changed)
	f.requireUsedZones(1, 2, 4)
}

func TestAdoptionFlushesTheEntriesOfAnotherController(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.commitConnections()
	desired := []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1)}
	_, err := f.Synchronize(newFence(1, 1), desired, vswitch.DryRun)
	require.NoError(t, err)
	f.requireUsedZones(1, 2, 3, 4)
	_, err = f.Synchronize(newFence(1, 1), desired, vswitch.Adopt)
	require.NoError(t, err)
	f.requireUsedZones(3, 4)
}
