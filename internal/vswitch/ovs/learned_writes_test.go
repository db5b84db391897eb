package ovs

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

func TestGuestThatKeepsMovingAnAddressCausesFewWrites(t *testing.T) {
	t.Parallel()
	host := ovstest.NewHost(t, nil)
	host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int fail_mode=secure datapath_type=dummy")
	connection, err := openflow.DialWithoutMonitor(t.Context(), filepath.Join(host.Directory, "br-int.mgmt"), requestTimeout)
	require.NoError(t, err)
	defer connection.Close()
	monitor, err := host.StartMonitor()
	require.NoError(t, err)
	defer monitor.Close()
	target := &Switch{}
	target.revalidationCost.Store(int64(time.Second))
	target.hasDefectiveDatapath.Store(true)
	learned := &learnedTable{learnedWriter: newLearnedWriter(target, connection), rules: map[openflow.FlowID]flow.Rule{}}
	newRule := func(network uint32, mac int) flow.Rule {
		return flow.LearnedKey{Network: network, IP: 1}.NewRule([]entry.MAC{entry.MAC(2<<40 + mac)})
	}

	start := time.Now()
	for mac := range 1000 {
		require.NoError(t, learned.PutLearned(newRule(1, mac)))
	}
	maxCount := 7 + int(time.Since(start)/time.Second)
	events, err := monitor.TakeEvents()
	require.NoError(t, err)
	require.LessOrEqual(t, len(events), maxCount)

	// Another network has its own credit. Its write takes the held one along, which the listing shows without its marker.
	require.NoError(t, learned.PutLearned(newRule(2, 0)))
	require.Contains(t, host.MustRun(t, "ovs-ofctl dump-flows br-int"), "NXM_NX_PKT_MARK")
	rules, hasInvalid, err := connection.ListValidLearned()
	require.NoError(t, err)
	require.False(t, hasInvalid)
	require.ElementsMatch(t, []flow.Rule{newRule(1, 999), newRule(2, 0)}, rules)
}
