package ovscluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// addForeignBridge creates br-int with one flow of another controller.
func (s *site) addForeignBridge(t *testing.T, index int) {
	s.hosts[index].MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=netdev fail_mode=secure")
	s.hosts[index].MustRun(t, "ovs-ofctl add-flow br-int priority=1,actions=NORMAL")
}

func TestHeldAgentChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	s.addForeignBridge(t, 0)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	dumpSettings := func() string { return s.dumpSettings(t) + s.hosts[0].MustRun(t, "ovs-appctl dpctl/ipf-get-status") }
	before := dumpSettings()
	s.startAgents(t)
	s.waitForCommand(t, 0, "would adopt 1 switch", "adopt --dry-run")
	s.requireCommand(t, exitCheckFailed, "the agent holds its table", "verify hv-0")
	require.Equal(t, before, dumpSettings())
	s.requireCommand(t, exitCheckFailed, "unknown at version", "trace %s %s", source.port.Id, destination.port.Id)
}

func TestAdoptionDeletesTunnelsOfOVN(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	for index, host := range s.hosts {
		s.addForeignBridge(t, index)
		// ovn-controller creates such a port for each other chassis.
		host.MustRun(t, "ovs-vsctl add-port br-int ovn-peer-0 -- set Interface ovn-peer-0 type=geneve options:csum=true options:key=flow options:remote_ip=%s", getTunnelIP(1-index))
	}
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	s.startAgents(t)
	s.waitForCommand(t, 0, "would adopt 2 switches", "adopt --dry-run")
	s.requireCommand(t, 0, "setup: hv-1: delete Geneve port ovn-peer-0 (remote_ip=172.31.0.1)", "adopt --dry-run")
	s.requireCommand(t, 0, "adopted 2 switches", "adopt --yes")
	source.waitForPing(t, destination)
	destination.requireConnection(t, source, 80)
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestAdoptionThatCutsTrafficIsRefused(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	s.addForeignBridge(t, 0)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	s.applyIntent(t, intenttest.Delete(intent.KindPort, source.port.Id), intenttest.Delete(intent.KindPort, destination.port.Id),
		intenttest.Delete(intent.KindHypervisor, "hv-0"))
	s.startAgents(t)
	s.waitForCommand(t, 0, "held (1): hv-0", "status")
	s.requireCommand(t, exitCheckFailed, "the hypervisor is not registered", "adopt --yes")
	s.requireCommand(t, exitCheckFailed, "the hypervisor is not registered", "adopt --yes --force hv-0")

	_, err := s.Commit(s.ctx, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: getTunnelIP(0)}), intenttest.Put(source.port))
	require.NoError(t, err)
	refusal := `attached interfaces have no port on this hypervisor: vif2 (iface-id "` + destination.port.Id + `");`
	s.waitForCommand(t, exitCheckFailed, refusal, "adopt --dry-run")
	s.requireCommand(t, exitCheckFailed, refusal, "adopt --yes")
	source.requireConnection(t, destination, 80)

	s.requireCommand(t, 0, "adopted 1 switch", "adopt --yes --force")
	s.applyIntent(t, newTenant("blue")...) // It waits for revalidation.
	source.requireNoConnection(t, destination, 80)
}

// TestAdoptionCanBeRolledBack follows docs/open-vswitch.md.
func TestAdoptionCanBeRolledBack(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	s.addForeignBridge(t, 0)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10"), s.addMachine(t, 0, "red-1", "10.0.1.11")
	host, flows := s.hosts[0], filepath.Join(t.TempDir(), "flows.txt")
	const saveCommand = "ovs-ofctl -O OpenFlow10,OpenFlow11,OpenFlow12,OpenFlow13,OpenFlow14,OpenFlow15 --no-stats --no-names dump-flows br-int"
	host.MustRun(t, "ovs-vsctl set Bridge br-int protocols=OpenFlow10,OpenFlow13")
	require.NoError(t, os.WriteFile(flows, []byte(host.MustRun(t, saveCommand)), 0o600))
	before := s.dumpSettings(t)
	s.startAgents(t)
	s.waitForCommand(t, 0, "adopted 1 switch", "adopt --yes")
	s.applyIntent(t, newTenant("blue")...) // It waits for revalidation.
	source.requireNoConnection(t, destination, 80)

	s.Agents[0].Kill()
	require.NoError(t, os.RemoveAll(s.Agents[0].RuntimeDirectory))
	host.MustRun(t, "ovs-vsctl del-port holdfast-geneve -- remove Bridge br-int external_ids holdfast-cluster holdfast-hypervisor holdfast-generation-offset")
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 --bundle replace-flows br-int %s", flows)
	host.MustRun(t, "ovs-vsctl clear Interface %s bfd -- clear Interface %s bfd", source.device, destination.device)
	host.MustRun(t, "ovs-vsctl remove Bridge br-int protocols OpenFlow14")
	host.Namespace.MustRun(t, "nft delete table inet holdfast-br-int")
	host.Namespace.MustRun(t, "nft delete table arp holdfast-br-int")
	host.MustRun(t, "ovs-appctl dpctl/ct-del-limits zone=1,2")
	require.Equal(t, before, s.dumpSettings(t))
	source.requireConnection(t, destination, 80)
	require.NoError(t, s.Agents[0].Start())
	s.waitForCommand(t, 0, "held (1): hv-0", "status")
}

// dumpSettings describes the first host.
func (s *site) dumpSettings(t *testing.T) string {
	host := s.hosts[0]
	ruleset, err := host.Namespace.Run("nft list ruleset")
	require.NoError(t, err)
	return ruleset + host.MustRun(t, "ovs-vsctl show") + host.MustRun(t, "ovs-vsctl list Bridge br-int") +
		host.MustRun(t, "ovs-ofctl --no-stats dump-flows br-int") + host.MustRun(t, "ovs-appctl dpctl/ct-get-limits")
}

// The bridge is empty when the snapshot begins, as after a reboot, before its controller has written again.
func TestHeldBridgeStaysHeldWhileItIsEmpty(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	s.addForeignBridge(t, 0)
	s.startAgents(t)
	s.waitForCommand(t, 0, "held (1): hv-0", "status")
	s.Agents[0].Kill()
	s.hosts[0].MustRun(t, "ovs-ofctl del-flows br-int")
	before := s.dumpSettings(t)
	require.NoError(t, s.Agents[0].Start())
	s.waitForCommand(t, exitCheckFailed, "the switch belongs to another controller", "verify hv-0")
	require.Equal(t, before, s.dumpSettings(t))
	s.waitForCommand(t, 0, "adopted 1 switch", "adopt --yes")
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestDeletionOfAForeignBridgeEndsItsHold(t *testing.T) {
	t.Parallel()
	s := newSiteWithoutAgents(t)
	s.addForeignBridge(t, 0)
	s.startAgents(t)
	s.waitForCommand(t, 0, "held (1): hv-0", "status")
	// The flows would survive del-br if the bridge were back before ovs-vswitchd notices.
	s.hosts[0].MustRun(t, "ovs-ofctl del-flows br-int")
	s.hosts[0].MustRun(t, "ovs-vsctl del-br br-int")
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}
