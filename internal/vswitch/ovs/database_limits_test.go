package ovs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

// An earlier release than 3.3 gets the column by a conversion, and ignores it.
func TestLimitsInTheDatabaseLeaveTheOperatorsRows(t *testing.T) {
	t.Parallel()
	host := ovstest.NewHost(t, nil)
	if !strings.Contains(host.MustRun(t, "ovsdb-client list-columns CT_Zone"), "\nlimit ") {
		schema := strings.Replace(host.MustRun(t, "ovsdb-client get-schema"), `"timeout_policy":`, `"limit":{"type":{"key":"integer","min":0}},"timeout_policy":`, 1)
		path := filepath.Join(t.TempDir(), "schema")
		require.NoError(t, os.WriteFile(path, []byte(schema), 0o600))
		host.MustRun(t, "ovsdb-client convert %s", path)
	}
	host.MustRun(t, "ovs-vsctl -- --id=@datapath create Datapath datapath_version=0 -- set Open_vSwitch . datapaths:dummy=@datapath")
	host.MustRun(t, "ovs-vsctl add-zone-tp dummy zone=2 icmp_first=77 -- add-zone-tp dummy zone=65000 icmp_first=78")
	database, err := connectDatabase(t.Context(), Config{Bridge: ovstest.Bridge, RunDirectory: host.Directory})
	require.NoError(t, err)
	defer database.client.Close()
	requireLimits := func(expected ...string) {
		t.Helper()
		require.ElementsMatch(t, expected, strings.Fields(host.MustRun(t, "ovsdb-client --format=csv --no-headings dump CT_Zone limit"))[2:])
	}

	require.NoError(t, database.writeZoneLimits(t.Context(), "dummy", map[uint16]int{1: 10, 2: 20, 3: 30, 4: 40}, []uint16{1, 2, 3}))
	requireLimits("10", "20", "30", "[]")
	require.NoError(t, database.writeZoneLimits(t.Context(), "dummy", map[uint16]int{1: 11}, []uint16{1, 2}))
	requireLimits("11", "20", "[]")
	require.NoError(t, database.writeZoneLimits(t.Context(), "dummy", nil, nil))
	requireLimits("[]") // The dump merges equal rows.
	require.Equal(t, 2, strings.Count(host.MustRun(t, "ovs-vsctl list-zone-tp dummy"), "icmp_first=7"))
}
