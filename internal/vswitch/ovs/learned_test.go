package ovs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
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

	loaded, err := loadLearnedTable(config)
	require.NoError(t, err)
	loaded.forgetHolders()
	require.Equal(t, []flow.Rule{delivery}, loaded.listRules())
}
