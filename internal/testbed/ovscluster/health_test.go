package ovscluster

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

const exitCheckFailed = 7

func (s *site) checkCommand(t require.TestingT, expectedCode int, expectedText, commandLine string) {
	// A trace has this result while an agent changes its master, which it does after any stall of a controller.
	const unconfirmed = "no agent confirms"
	output, exitCode := s.RunClient(s.ctx, s.Binary, strings.Fields(commandLine)...)
	for start := time.Now(); strings.Contains(output, unconfirmed) && (exitCode != expectedCode || !strings.Contains(output, expectedText)) && time.Since(start) < deliveryTimeout; {
		output, exitCode = s.RunClient(s.ctx, s.Binary, strings.Fields(commandLine)...)
	}
	require.Contains(t, output, expectedText)
	require.Equal(t, expectedCode, exitCode, "%s", output)
}

// requireCommand checks the exit code and the output of the first run of holdfast that a stalled controller does not disturb.
func (s *site) requireCommand(t *testing.T, expectedCode int, expectedText, format string, arguments ...any) {
	t.Helper()
	s.checkCommand(t, expectedCode, expectedText, fmt.Sprintf(format, arguments...))
}

// waitForCommand repeats holdfast until it has that exit code and output.
func (s *site) waitForCommand(t *testing.T, expectedCode int, expectedText, format string, arguments ...any) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		s.checkCommand(t, expectedCode, expectedText, fmt.Sprintf(format, arguments...))
	}, deliveryTimeout, 50*time.Millisecond)
}

func TestCommandsReportWhatCannotForward(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	local := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	remote := s.addMachine(t, 1, "red-1", "10.0.1.12", "red-open")
	host := s.hosts[0]
	traceRemote, traceLocal := "trace "+source.port.Id+" "+remote.port.Id, "trace "+source.port.Id+" "+local.port.Id
	file := filepath.Join(t.TempDir(), "hypervisor.yaml")
	writeHypervisor := func(tunnelIP string) {
		require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, "- hypervisor: {id: hv-0, tunnel_ip: %s}\n", tunnelIP), 0o600))
	}
	waitUntilHealthy := func(t *testing.T) {
		source.waitForPing(t, remote)
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
		s.waitForCommand(t, 0, "delivered", "%s", traceRemote)
	}
	waitUntilHealthy(t)

	t.Run("WrongTunnelIP", func(t *testing.T) {
		const problem = "tunnel_ip 172.31.0.99 is not an address of this host"
		writeHypervisor("172.31.0.99")
		s.requireCommand(t, exitCheckFailed, problem, "apply --wait --wait-timeout 3s -f %s", file)
		s.requireCommand(t, exitCheckFailed, problem, "verify")
		s.requireCommand(t, exitCheckFailed, problem, "%s", traceRemote)
		s.requireCommand(t, 0, "warning: hv-0: "+problem, "%s", traceLocal)
		s.requireCommand(t, 0, "degraded (1): hv-0", "status")
		s.requireCommand(t, 0, problem, "status --agents")
		require.Equal(t, []string{problem}, s.getSwitch(t, 0).Problems)
		s.waitForMetric(t, "holdfast_degraded_agents 1")
		writeHypervisor(getTunnelIP(0))
		s.requireCommand(t, 0, "live on", "apply --wait -f %s", file)
		waitUntilHealthy(t)
	})
	t.Run("TunnelIPOutsideBridge", func(t *testing.T) {
		host.Namespace.MustRun(t, "ip address add 172.31.9.1/32 dev underlay")
		s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "172.31.9.1"}))
		s.requireCommand(t, exitCheckFailed, "the netdev datapath needs it on one of its bridges", "verify")
		s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: getTunnelIP(0)}))
		waitUntilHealthy(t)
	})
	t.Run("TunnelKey", func(t *testing.T) {
		host.MustRun(t, "ovs-vsctl set Interface holdfast-geneve options:key=7")
		host.MustRun(t, "ovs-vsctl --timeout=30 wait-until Interface holdfast-geneve options:key=flow")
		waitUntilHealthy(t)
	})
	t.Run("InterfaceDown", func(t *testing.T) {
		problem := "interface " + local.device + " is down"
		local.MustRun(t, "ip link set eth0 down")
		s.waitForCommand(t, exitCheckFailed, problem, "%s", traceLocal)
		s.requireCommand(t, exitCheckFailed, problem, "verify")
		s.requireCommand(t, 0, "delivered", "%s", traceRemote)
		s.requireCommand(t, 0, "problem: hv-0: port "+local.port.Id+": "+problem, "apply --wait -f %s", file)
		s.requireCommand(t, 0, problem, "get port %s --status", local.port.Id)
		s.requireCommand(t, exitCheckFailed, "is down on hv-0: "+problem, "wait %s --timeout 2s", local.port.Id)
		local.MustRun(t, "ip link set eth0 up")
		s.requireCommand(t, 0, "is active on hv-0", "wait %s", local.port.Id)
		waitUntilHealthy(t)
	})
	t.Run("WaitNamesAPortWithoutInterface", func(t *testing.T) {
		portFile := filepath.Join(t.TempDir(), "port.yaml")
		require.NoError(t, os.WriteFile(portFile, fmt.Appendf(nil, "- port: {id: early, network: %s, mac: '02:00:00:00:77:01', hypervisor: hv-0}\n", local.port.Network), 0o600))
		for _, command := range []string{"apply", "import"} {
			s.requireCommand(t, 0, "port early is down on hv-0: no live interface has external_ids:iface-id=early", "%s --wait -f %s", command, portFile)
		}
		s.requireCommand(t, 0, "applied", "delete port early")
	})
	t.Run("PortWithoutInterface", func(t *testing.T) {
		port := newPort("red-1", netip.MustParseAddr("10.0.1.13"), "hv-1", "red-open")
		s.applyIntent(t, intenttest.Put(port))
		s.requireCommand(t, exitCheckFailed, "port "+port.Id+" has no usable interface on hv-1", "trace %s %s", source.port.Id, port.Id)
		s.requireCommand(t, exitCheckFailed, "port "+port.Id+" has no usable interface on hv-1", "trace %s %s", port.Id, source.port.Id)
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
		s.applyIntent(t, intenttest.Delete(intent.KindPort, port.Id))
	})
	// The machine must outlast the subtest, because its interface stays on the bridge.
	plugMachine := func() { source.waitForPing(t, s.addMachine(t, 0, "red-1", "10.0.1.20", "red-open")) }
	t.Run("DriftIsCountedAndAPlugIsNot", func(t *testing.T) {
		countRepairs := func() string {
			var metrics strings.Builder
			require.NoError(t, cluster.DownloadURL(s.ctx, http.DefaultClient, s.Agents[0].URL+"/metrics", &metrics))
			return regexp.MustCompile(`holdfast_agent_drift_repairs_total\{.*`).FindString(metrics.String())
		}
		before := countRepairs()
		plugMachine()
		require.Equal(t, before, countRepairs())
		host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-flow br-int table=200,actions=drop")
		require.Eventually(t, func() bool { return countRepairs() != before }, time.Minute, 50*time.Millisecond)
	})
	t.Run("StaleInterfaceWithHigherNumber", func(t *testing.T) {
		host.Namespace.MustRun(t, "ip link add stale up type veth peer name stale-peer")
		host.MustRun(t, "ovs-vsctl add-port br-int stale -- set Interface stale ofport_request=500 external_ids:iface-id=%s", source.port.Id)
		defer func() {
			host.MustRun(t, "ovs-vsctl del-port stale")
			waitUntilHealthy(t)
		}()
		s.waitForCommand(t, exitCheckFailed, fmt.Sprintf("interfaces %[1]s, stale have the same iface-id; only %[1]s is used", source.device), "verify")
		source.requireConnection(t, remote, 80)
	})
	t.Run("SwitchDown", func(t *testing.T) {
		const problem = "not connected to ovs-vswitchd"
		s.hosts[1].KillSwitch()
		s.waitForCommand(t, 0, problem, "status --agents")
		s.requireCommand(t, exitCheckFailed, problem, "%s", traceRemote)
		s.requireCommand(t, exitCheckFailed, problem, "verify")
		require.NoError(t, s.hosts[1].StartSwitch())
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("AgentDown", func(t *testing.T) {
		s.Agents[1].Kill()
		s.waitForCommand(t, exitCheckFailed, "no agent confirms that the switch of hv-1 holds", "%s", traceRemote)
	})
	t.Run("SingleHypervisorNeedsNoTunnel", func(t *testing.T) {
		_, err := s.Commit(s.ctx, intenttest.Delete(intent.KindPort, remote.port.Id), intenttest.Delete(intent.KindHypervisor, "hv-1"))
		require.NoError(t, err)
		writeHypervisor("192.0.2.20")
		s.requireCommand(t, 0, "problem: hv-0: tunnel_ip 192.0.2.20", "apply --wait -f %s", file)
	})
}
