package ovs_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
)

const expectedTunnel = "geneve\n65000\n{key=flow, local_ip=flow, remote_ip=flow}\n"

func (f *fixture) getTunnel() string {
	output, _ := f.host.Run("ovs-vsctl", "get", "Interface", "holdfast-geneve", "type", "ofport", "options")
	return output
}

// waitForOutput waits until the output of commandLine contains expected.
func (f *fixture) waitForOutput(commandLine, expected string) {
	f.t.Helper()
	words := strings.Fields(commandLine)
	ovstest.WaitUntil(f.t, fmt.Sprintf("%q prints %q", commandLine, expected), func() bool {
		output, _ := f.host.Run(words[0], words[1:]...)
		return strings.Contains(output, expected)
	})
}

func (f *fixture) waitForProblem(scope vswitch.Scope, text string) {
	f.t.Helper()
	ovstest.WaitUntil(f.t, fmt.Sprintf("a problem of scope %d contains %q", scope, text), func() bool {
		return slices.ContainsFunc(f.GetHealth().Problems, func(problem vswitch.Problem) bool {
			return problem.Scope == scope && strings.Contains(problem.Message, text)
		})
	})
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	ovstest.WaitUntil(f.t, "no problem remains", func() bool { return len(f.GetHealth().Problems) == 0 })
}

// newRequirements names the ports port-1, port-2 and so on, like their slots.
func newRequirements(tenants ...uint32) (requirements vswitch.Requirements) {
	for index, tenant := range tenants {
		requirements.Ports = append(requirements.Ports,
			vswitch.LocalPort{Slot: uint16(index + 1), Name: entry.HashPortName(fmt.Sprint("port-", index+1)), Tenant: tenant})
	}
	return requirements
}

func newOwnedFixture(t *testing.T, requirements vswitch.Requirements) *fixture {
	f := newFixture(t)
	f.SetRequirements(requirements)
	f.synchronizeTable(newFence(1, 1), newNeighbors(3))
	return f
}

func TestNothingChangesBeforeAdoption(t *testing.T) {
	t.Parallel()
	f := newClosedFixture(t)
	f.host.MustRun(t, `ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=dummy protocols=OpenFlow10 rstp_enable=true
		-- add-port br-int ovn-a -- set Interface ovn-a type=geneve options:remote_ip=192.0.2.1 options:key=flow
		-- add-port br-int other -- set Interface other type=dummy ofport_request=65000
		-- set-controller br-int unix:%s/absent`, f.host.Directory)
	f.host.MustRun(t, "ovs-ofctl add-flow br-int actions=NORMAL")
	dumpSettings := func() string {
		return f.host.MustRun(t, "ovs-vsctl --columns=name,ports,protocols,fail_mode,controller,rstp_enable,external_ids list Bridge") +
			f.host.MustRun(t, "ovs-vsctl get Open_vSwitch . next_cfg") + f.host.MustRun(t, "ovs-ofctl --no-stats dump-flows br-int") +
			f.host.MustRun(t, "ovs-appctl dpctl/ct-get-limits") + f.host.MustRun(t, "ovs-appctl dpctl/ipf-get-status")
	}
	before := dumpSettings()

	f.reopenSwitch()
	require.EqualValues(t, 1, f.GetState().FlowCount)
	f.SetRequirements(newRequirements(1))
	difference, err := f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.DryRun)
	require.NoError(t, err)
	require.Equal(t, vswitch.Difference{Adds: 3, Deletes: 1}, difference)
	inspection := f.Inspect(newRequirements(1))
	require.Empty(t, inspection.Problems)
	require.Equal(t, []string{"other (no iface-id)"}, inspection.UnknownInterfaces)
	require.Equal(t, []string{
		"add OpenFlow14 to protocols",
		"set fail_mode=secure, which flushes the table",
		"remove the OpenFlow controllers, which flushes the table",
		"disable the spanning tree protocol, which blocks ports",
		"clear ofport_request=65000 of interface other",
		"delete Geneve port ovn-a (remote_ip=192.0.2.1), which captures tunnel traffic",
		"add Geneve port holdfast-geneve",
		"take over the ports' conntrack zones, from 1 to 1, with their entries and limits",
		"overwrite any meter that has a port's number, and set the fragment mode to normal",
	}, inspection.SetupChanges)
	require.Equal(t, before, dumpSettings())

	_, err = f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Adopt)
	require.NoError(t, err)
	f.requireTable(newNeighbors(3))
	require.Equal(t, expectedTunnel, f.getTunnel())
	require.Equal(t, "holdfast-geneve\nother\n", f.host.MustRun(t, "ovs-vsctl list-ports br-int"))
	require.Equal(t, "secure\n[]\nfalse\n", f.host.MustRun(t, "ovs-vsctl get Bridge br-int fail_mode controller rstp_enable"))
	inspection = f.Inspect(newRequirements(1))
	require.Empty(t, inspection.Problems)
	require.Empty(t, inspection.SetupChanges)
}

func TestDriftedSettingsAreRepaired(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1))
	for _, command := range []string{
		"set Interface holdfast-geneve options:key=7",
		"set Interface holdfast-geneve options:dst_port=6082 options:out_key=7",
		"set Interface holdfast-geneve options:remote_ip=192.0.2.1",
		"remove Interface holdfast-geneve options local_ip",
		"set Interface holdfast-geneve type=vxlan",
		"set Interface holdfast-geneve ofport_request=9",
		"del-port holdfast-geneve",
	} {
		f.host.MustRun(t, "ovs-vsctl %s", command)
		ovstest.WaitUntil(t, "the tunnel is repaired after "+command, func() bool { return f.getTunnel() == expectedTunnel })
	}
	for _, drift := range []struct{ command, query, expected string }{
		{"ovs-vsctl set Port holdfast-geneve protected=true", "ovs-vsctl get Port holdfast-geneve protected", "false"},
		{"ovs-vsctl set Bridge br-int stp_enable=true", "ovs-vsctl get Bridge br-int stp_enable", "false"},
		{"ovs-ofctl set-frags br-int drop", "ovs-ofctl get-frags br-int", "normal"},
		{"ovs-appctl dpctl/ipf-set-disabled v4", "ovs-appctl dpctl/ipf-get-status", "v4 enabled: 1"},
		{"ovs-appctl dpctl/ipf-set-min-frag v4 1200", "ovs-appctl dpctl/ipf-get-status", "min v4 frag size: 400"},
		{"ovs-appctl dpctl/ipf-set-min-frag v6 1280", "ovs-appctl dpctl/ipf-get-status", "min v6 frag size: 400"},
		{"ovs-appctl dpctl/ipf-set-disabled v6", "ovs-appctl dpctl/ipf-get-status", "v6 enabled: 1"},
		{"ovs-appctl dpctl/ct-set-limits zone=1,limit=1024", "ovs-appctl dpctl/ct-get-limits", "zone=1,limit=2000000,"},
		{"ovs-vsctl set Bridge br-int protocols=OpenFlow10", "ovs-vsctl get Bridge br-int protocols", "OpenFlow14"},
	} {
		_, _ = f.host.Run(strings.Fields(drift.command)[0], strings.Fields(drift.command)[1:]...) // set-frags fails if the repair is first.
		f.Inspect(vswitch.Requirements{})
		f.waitForOutput(drift.query, drift.expected)
	}
	f.host.MustRun(t, "ovs-vsctl set Interface holdfast-geneve options:tos=inherit")
	f.Inspect(vswitch.Requirements{})
	require.Contains(t, f.getTunnel(), "tos=inherit", "an option that is the operator's choice")
	f.waitUntilHealthy()
	f.requireTable(newNeighbors(3))
}

func TestFlushingSettingIsRepairedOnlyWithoutLoss(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	f.host.MustRun(t, "ovs-vsctl set-fail-mode br-int standalone")
	f.waitForProblem(vswitch.ScopeSetup, "fail_mode=secure")
	f.waitForDisturbance()
	f.synchronizeTable(newFence(1, 1), newNeighbors(3))
	require.Equal(t, "secure\n", f.host.MustRun(t, "ovs-vsctl get-fail-mode br-int"))
	f.requireTable(newNeighbors(3))
	f.waitUntilHealthy()

	// An earlier release left a standalone bridge so.
	flows := filepath.Join(t.TempDir(), "flows")
	require.NoError(t, os.WriteFile(flows, []byte(f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 --no-stats --no-names dump-flows br-int")), 0o600))
	f.host.MustRun(t, "ovs-vsctl set-fail-mode br-int standalone")
	f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 replace-flows br-int %s", flows)
	f.reopenSwitch()
	require.Zero(t, f.synchronizeTable(newFence(1, 1), newNeighbors(3)))
	require.Equal(t, "standalone\n", f.host.MustRun(t, "ovs-vsctl get-fail-mode br-int"))
	f.waitForProblem(vswitch.ScopeSetup, "fail_mode=secure")
}

func TestUnrepairableDefectsAreReported(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1, 1))
	require.Equal(t, &vswitch.Health{UnusableSlots: []uint16{1, 2}}, f.GetHealth())
	f.host.MustRun(t, "ovs-vsctl add-port br-int vif -- set Interface vif type=dummy external_ids:iface-id=port-1")
	for _, defect := range []struct {
		command, undo string
		scope         vswitch.Scope
		text          string
	}{
		{"ovs-appctl netdev-dummy/set-admin-state vif down", "ovs-appctl netdev-dummy/set-admin-state vif up", vswitch.ScopePort, "interface vif is down"},
		{"ovs-vsctl set Interface vif type=absent", "ovs-vsctl set Interface vif type=dummy", vswitch.ScopePort, "interface vif is in error"},
		{"ovs-vsctl set Port vif protected=true -- add-port br-int other protected=true -- set Interface other type=dummy", "ovs-vsctl set Port vif protected=false", vswitch.ScopePort, "protected=true"},
		{"ovs-ofctl mod-port br-int vif no-forward", "ovs-ofctl mod-port br-int vif forward", vswitch.ScopePort, "no-forward"},
		{"ovs-ofctl mod-port br-int 65000 no-receive", "ovs-ofctl mod-port br-int 65000 receive", vswitch.ScopeTunnel, "no-receive"},
		{"ovs-vsctl add-br br-tun -- set Bridge br-tun datapath_type=dummy -- add-port br-tun peer -- set Interface peer type=geneve options:remote_ip=192.0.2.1",
			"ovs-vsctl del-br br-tun", vswitch.ScopeTunnel, "Geneve port peer of bridge br-tun"},
		{"ovs-vsctl add-br br-other -- set Bridge br-other datapath_type=dummy -- del-port holdfast-geneve -- add-port br-other holdfast-geneve -- set Interface holdfast-geneve type=geneve options:remote_ip=flow",
			"ovs-vsctl del-br br-other", vswitch.ScopeTunnel, "holdfast-geneve is missing"},
	} {
		f.host.MustRun(t, "%s", defect.command)
		f.Inspect(vswitch.Requirements{})
		f.waitForProblem(defect.scope, defect.text)
		f.host.MustRun(t, "%s", defect.undo)
		f.Inspect(vswitch.Requirements{})
		f.waitUntilHealthy()
	}

	f.host.KillDatabase()
	f.waitForProblem(vswitch.ScopeSetup, "ovsdb-server")
	require.NoError(t, f.host.StartDatabase())
	f.waitUntilHealthy()
	f.host.KillSwitch()
	f.waitForProblem(vswitch.ScopeSwitch, "not connected to ovs-vswitchd")
	require.NoError(t, f.host.StartSwitch())
	f.waitUntilHealthy()
	f.waitForOutput("ovs-appctl dpctl/ct-get-limits", "zone=2,limit=")
	f.waitForOutput("ovs-appctl dpctl/ipf-get-status", "min v4 frag size: 400")
}

func TestStalledSwitchIsReported(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	require.NoError(t, syscall.Kill(f.host.GetSwitchPID(), syscall.SIGSTOP))
	f.waitForProblem(vswitch.ScopeSwitch, "ovs-vswitchd does not answer")
	require.NoError(t, syscall.Kill(f.host.GetSwitchPID(), syscall.SIGCONT))
	require.Empty(t, f.Inspect(vswitch.Requirements{}).Problems)
}

func TestZoneLimitsBoundEachTenantUntilTheAgentStops(t *testing.T) {
	t.Parallel()
	const capacity, portCount = 3_000_000, 300 // More than one command's zones.
	f := newOwnedFixture(t, newRequirements(append(slices.Repeat([]uint32{1}, portCount), 2)...))
	sumLimits := func() (totals [2]int) {
		for line := range strings.Lines(f.host.MustRun(t, "ovs-appctl dpctl/ct-get-limits")) {
			var zone, limit int
			if _, err := fmt.Sscanf(line, "zone=%d,limit=%d", &zone, &limit); err == nil {
				totals[zone/(portCount+1)] += limit
			}
		}
		return totals
	}
	f.waitForOutput("ovs-appctl dpctl/ct-get-limits", fmt.Sprint("zone=", portCount+1, ","))
	for _, total := range sumLimits() {
		require.Greater(t, total, capacity/2)
		require.Less(t, total, capacity/9*8)
	}
	require.NoError(t, f.Close())
	require.Equal(t, [2]int{portCount * math.MaxInt32, math.MaxInt32}, sumLimits())
}

func TestInvalidConnectionLimitIsReported(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1))
	f.host.MustRun(t, "ovs-vsctl add-port br-int vif -- set Interface vif type=dummy external_ids:iface-id=port-1 external_ids:holdfast-connection-limit=-1")
	f.waitForProblem(vswitch.ScopeSetup, `external_ids:holdfast-connection-limit of interface vif is "-1", expected 0 to`)
	f.host.MustRun(t, "ovs-vsctl set Interface vif external_ids:holdfast-connection-limit=77")
	f.waitForOutput("ovs-appctl dpctl/ct-get-limits", "zone=1,limit=77,")
	f.waitUntilHealthy()
	require.NoError(t, f.Close())
	require.Contains(t, f.host.MustRun(t, "ovs-appctl dpctl/ct-get-limits"), "zone=1,limit=77,", "the operator's limit outlives the agent")
}

func TestZoneLimitInDatabaseDisablesNoLimitOfTheAgent(t *testing.T) {
	t.Parallel()
	f := newClosedFixture(t)
	if !strings.Contains(f.host.MustRun(t, "ovsdb-client list-columns CT_Zone"), "\nlimit ") {
		t.Skip("the database has zone limits from Open vSwitch 3.3")
	}
	f.reopenSwitch()
	f.host.MustRun(t, "ovs-vsctl -- --id=@datapath create Datapath datapath_version=0 -- set Open_vSwitch . datapaths:dummy=@datapath")
	f.host.MustRun(t, "ovs-vsctl set-zone-limit dummy 65000 10 -- add-zone-tp dummy zone=2 icmp_first=77")
	f.host.MustRun(t, "ovs-vsctl add-port br-int vif -- set Interface vif type=dummy external_ids:iface-id=port-3 external_ids:holdfast-connection-limit=55")
	f.SetRequirements(newRequirements(1, 2, 3, 4))
	f.synchronizeTable(newFence(1, 1), newNeighbors(3))
	f.waitForOutput("ovs-appctl dpctl/ct-get-limits", "zone=3,limit=55,")
	for _, zone := range []int{1, 2, 4} {
		f.waitForOutput("ovs-appctl dpctl/ct-get-limits", fmt.Sprintf("zone=%d,limit=", zone))
	}
	f.waitUntilHealthy()

	f.SetRequirements(newRequirements(1, 2, 3))
	ovstest.WaitUntil(t, "the row of the deleted port is gone", func() bool {
		return !strings.Contains(f.host.MustRun(t, "ovs-vsctl list-zone-limits dummy"), "Zone: 4,")
	})
	require.NoError(t, f.Close())
	require.Equal(t, "Zone: 3, Limit: 55\nZone: 65000, Limit: 10\n", f.host.MustRun(t, "ovs-vsctl list-zone-limits dummy"))
	require.Contains(t, f.host.MustRun(t, "ovs-vsctl list-zone-tp dummy"), "icmp_first=77")
}

func TestEverySupportedFeatureVersionHasChecks(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	require.Empty(t, f.CheckFeatureVersion(protocol.SupportedFeatureVersion, vswitch.Requirements{}))
	require.NotEmpty(t, f.CheckFeatureVersion(protocol.SupportedFeatureVersion+1, vswitch.Requirements{}))
}

func TestRaiseNeedsAMeterForEachPort(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	var capacity int
	features := f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 meter-features br-int")
	_, err := fmt.Sscanf(features[strings.Index(features, "max_meter:"):], "max_meter:%d", &capacity)
	require.NoError(t, err)
	requirements := vswitch.Requirements{Ports: make([]vswitch.LocalPort, capacity-flow.SharedMeterCount)}
	require.Empty(t, f.CheckFeatureVersion(3, requirements))
	requirements.Ports = append(requirements.Ports, vswitch.LocalPort{})
	require.Contains(t, fmt.Sprint(f.CheckFeatureVersion(3, requirements)), fmt.Sprintf("the datapath has %d meters", capacity))
	require.Empty(t, f.CheckFeatureVersion(2, requirements))
}

func TestMeterOfAnotherControllerIsCorrected(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-meter br-int meter=1,kbps,band=type=drop,rate=1000000")
	f.synchronizeTable(newFence(1, 2), flow.AppendPortZone(nil, entry.PortZone{Slot: 1, HasMeter: true}))
	require.Contains(t, f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 dump-meters br-int"), "rate=50 burst_size=100")
}

// The package has no older release, so a mock answers on the control socket.
func TestOpenNamesMinimumVersion(t *testing.T) {
	t.Parallel()
	f := newClosedFixture(t)
	listener, err := net.Listen("unix", filepath.Join(f.host.Directory, "ovs-vswitchd.0.ctl"))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = json.NewDecoder(connection).Decode(new(any))
			_ = json.NewEncoder(connection).Encode(map[string]any{"id": 0, "error": nil, "result": "ovs-vswitchd (Open vSwitch) 2.17.9\n"})
			_ = connection.Close()
		}
	}()
	require.NoError(t, os.WriteFile(filepath.Join(f.host.Directory, "ovs-vswitchd.pid"), []byte("0\n"), 0o600))
	_, err = ovs.Open(t.Context(), f.config)
	require.ErrorContains(t, err, "unsupported Open vSwitch version 2.17.9: the minimum is 3.0")
}
