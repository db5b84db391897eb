package ovs_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
)

// fixture is a Switch on a private Open vSwitch with the dummy datapath.
type fixture struct {
	*ovs.Switch
	t      *testing.T
	host   *ovstest.Host
	config ovs.Config
}

func newClosedFixture(t *testing.T) *fixture {
	host := ovstest.NewHost(t, nil)
	return &fixture{t: t, host: host, config: ovs.Config{
		Bridge: ovstest.Bridge, DatapathType: host.GetDatapathType(), RunDirectory: host.Directory,
		RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
}

func newFixture(t *testing.T) *fixture {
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
	case <-f.Disturbed():
	case <-time.After(30 * time.Second):
		f.t.Fatal("Disturbed received no value within 30 s")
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
		flows = append(flows, flow.NewNeighbor(1, entry.Neighbor{IP: entry.IP(10<<24 + index), MAC: entry.MAC(2<<40 + index)}))
	}
	return flows
}

// newEveryShape returns at least one flow of each shape.
func newEveryShape() []flow.Flow {
	const ip, mac = 0x0a000001, 0x020000000001
	source := entry.PortIP{Slot: 7, IP: ip, MAC: mac}
	attachment := entry.RouterInterface{Network: 5, MAC: mac}
	flows := append(flow.AppendStatic(newNeighbors(1)),
		flow.NewPortInput(7, 3), flow.NewPortOutput(7, 3), flow.NewPortHairpin(7, 3),
		flow.NewSourceIP(source), flow.NewSourceARP(source), flow.NewOwnARP(source),
		flow.NewPortContext(entry.PortNetwork{Slot: 7, Network: entry.MaxNetwork, Tenant: 9}),
		flow.NewPortGroup(entry.PortGroup{Slot: 7, Group: 4}),
		flow.NewLocalMAC(entry.PortMAC{Slot: 7, Network: 5, MAC: mac}),
		flow.NewRemoteMAC(5, entry.MACLocation{MAC: mac, TunnelIP: ip}),
		flow.NewRouterInput(2, attachment), flow.NewRouterOutput(attachment))
	for _, prefix := range []entry.Prefix{{}, {IP: 10 << 24, Length: 8}, {IP: ip, Length: 32}} {
		flows = append(flows,
			flow.NewRoute(2, entry.Route{Destination: prefix, Network: 5, NextHop: ip}),
			flow.NewRoute(2, entry.Route{Destination: prefix, Network: 5, Connected: true}),
			flow.NewRule(4, entry.Rule{RemoteCIDR: prefix}),
			flow.NewRule(4, entry.Rule{RemoteCIDR: prefix, Egress: true, Protocol: entry.ProtocolICMP}),
			flow.NewRule(4, entry.Rule{RemoteCIDR: prefix, Protocol: entry.ProtocolUDP, Port: 0x1000, PortPrefixLength: 4}))
	}
	for _, egress := range []bool{false, true} {
		flows = append(flows,
			flow.NewRule(4, entry.Rule{Egress: egress, Protocol: entry.ProtocolTCP, Port: 80, PortPrefixLength: 16, RemoteGroup: 6, RemoteGroupIndex: 2}),
			flow.NewMember(6, egress, entry.Member{IP: ip, Tenant: 9, GroupIndex: 2}),
			flow.NewConjunction(6, egress, entry.Conjunction{Tenant: 9, GroupIndex: 2}))
	}
	return flows
}
