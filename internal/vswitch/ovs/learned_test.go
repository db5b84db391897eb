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
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

func TestNewConnectionRestoresDeliveriesButNoHolders(t *testing.T) {
	config, macs := Config{Bridge: "br-int", RuntimeDirectory: t.TempDir()}, []entry.MAC{0x020000000001}
	holder, delivery := flow.LearnedKey{Network: 1, IP: 1}.NewRule(macs), flow.LearnedKey{Network: 1, IP: 1, Slot: 1}.NewRule(macs)
	saving, err := loadLearnedTable(config)
	require.NoError(t, err)
	for _, rule := range []flow.Rule{holder, delivery} {
		saving.rules[openflow.EncodeRule(rule).ComputeID()], saving.isUnsaved = rule, true
	}
	require.NoError(t, saving.saveRules())
	require.NoError(t, saving.waitForSave())

	loaded, err := loadLearnedTable(config)
	require.NoError(t, err)
	loaded.forgetHolders()
	require.Equal(t, []flow.Rule{delivery}, loaded.listRules())
}

func TestManyLearnedFlowsAreCheckedInShards(t *testing.T) {
	t.Parallel()
	const networkCount, flowCount = 4, 600
	host := ovstest.NewHost(t, nil)
	host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int fail_mode=secure datapath_type=dummy")
	connection, err := openflow.DialWithoutMonitor(t.Context(), filepath.Join(host.Directory, "br-int.mgmt"), requestTimeout)
	require.NoError(t, err)
	defer connection.Close()
	learned := &learnedTable{learnedWriter: newLearnedWriter(&Switch{}, connection), rules: map[openflow.FlowID]flow.Rule{}, hasReadSwitch: true}
	var lostFlows []openflow.Flow
	for index := range networkCount * flowCount {
		key := flow.LearnedKey{Network: uint32(1 + index%networkCount), IP: entry.IP(1 + index)}
		if index%3 == 0 {
			key.IP, key.IPv6 = 0, entry.IPv6{High: 0x20010db8 << 32, Low: uint64(index)}
		}
		rule := key.NewRule([]entry.MAC{0x020000000001})
		learned.rules[openflow.EncodeRule(rule).ComputeID()] = rule
		if index < networkCount {
			lostFlows = append(lostFlows, openflow.EncodeLearned(rule))
		}
	}
	require.NoError(t, connection.ReplaceLearned(learned.listRules()))
	require.NoError(t, connection.WriteLearned(lostFlows, nil))

	monitor := &link{Connection: connection}
	for checkCount := 1; checkCount <= networkCount; checkCount++ {
		learned.nextCheck = time.Time{}
		isChanged, err := learned.repairFlowsIfDue(monitor, true)
		require.NoError(t, err)
		require.False(t, isChanged)
		rules, err := connection.ListLearned()
		require.NoError(t, err)
		require.Equal(t, networkCount*(flowCount-1)+checkCount, len(rules))
	}
	rules, _, err := learned.ListLearnedWithUse(responder.Shard{Value: 1, Mask: 3}.ListMatches()...)
	require.NoError(t, err)
	require.Equal(t, flowCount, len(rules))
}
