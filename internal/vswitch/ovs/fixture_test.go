package ovs_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

// fixture is a Switch on a private Open vSwitch with the dummy datapath.
type fixture struct {
	*ovs.Switch
	t      testing.TB
	host   *ovstest.Host
	config ovs.Config
}

func newClosedFixture(t testing.TB) *fixture { return newClosedFixtureInNamespace(t, nil) }

// newClosedFixtureInNamespace has a real datapath, unless namespace is nil.
func newClosedFixtureInNamespace(t testing.TB, namespace *ovstest.Namespace) *fixture {
	host := ovstest.NewHost(t, namespace)
	return &fixture{t: t, host: host, config: ovs.Config{
		Bridge: ovstest.Bridge, DatapathType: host.GetDatapathType(), RunDirectory: host.Directory,
		RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
}

func newFixture(t testing.TB) *fixture {
	f := newClosedFixture(t)
	f.reopenSwitch()
	return f
}

// reopenSwitch is an agent restart.
func (f *fixture) reopenSwitch() {
	if f.Switch != nil {
		require.NoError(f.t, f.Close())
	}
	opened, err := ovs.Open(f.t.Context(), f.config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	f.Switch = opened
}

func (f *fixture) synchronizeTable(fence vswitch.Fence, desired []flow.Flow) vswitch.Difference {
	f.t.Helper()
	difference, err := f.Synchronize(fence, desired, vswitch.Fenced)
	require.NoError(f.t, err)
	return difference
}

func (f *fixture) waitForDisturbance() {
	f.t.Helper()
	select {
	case <-f.Invalidated():
	case <-time.After(30 * time.Second):
		f.t.Fatal("Invalidated received no value within 30 s")
	}
}

// startMonitor returns a function that takes the kinds of the writes since its last call.
func (f *fixture) startMonitor() (takeKinds func() []string) {
	monitor, err := f.host.StartMonitor()
	require.NoError(f.t, err)
	f.t.Cleanup(monitor.Close)
	return func() (kinds []string) {
		events, err := monitor.TakeEvents()
		require.NoError(f.t, err)
		for _, event := range events {
			kinds = append(kinds, event.Kind)
		}
		return kinds
	}
}

// requireTable compares the table, as ovs-ofctl prints it, with the text of expected.
func (f *fixture) requireTable(expected []flow.Flow) {
	f.t.Helper()
	lines := []string{}
	for line := range strings.Lines(f.host.MustRun(f.t, "ovs-ofctl -O OpenFlow14 --no-stats --no-names dump-flows br-int")) {
		_, text, _ := strings.Cut(strings.TrimSpace(line), ", ") // The cookie.
		if !strings.HasPrefix(text, "table=") {
			text = "table=0, " + text
		}
		lines = append(lines, text)
	}
	slices.Sort(lines)
	require.Equal(f.t, flow.FormatTable(expected), lines)
}

func newFence(epoch, version uint64) vswitch.Fence {
	return vswitch.Fence{Cluster: "cluster-a", Hypervisor: "hv-0", Epoch: epoch, Version: version}
}

func newNeighbors(count int) (flows []flow.Flow) {
	for index := range count {
		flows = append(flows, vswitchtest.NewNeighborFlow(index, 1))
	}
	return flows
}
