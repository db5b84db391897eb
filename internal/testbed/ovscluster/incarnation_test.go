package ovscluster

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// recoverySite has tenants with equal addresses, each with one machine on each hypervisor.
type recoverySite struct {
	*site
	machines map[string][2]*machine
}

// replaceCluster wipes all controllers, runs command with the founding flags of each, and starts them with binary.
func (s *recoverySite) replaceCluster(t *testing.T, binary string, command ...string) {
	for _, controller := range s.Controllers {
		require.NoError(t, controller.WipeDisk())
		require.NoError(t, controller.PowerOff())
	}
	for _, controller := range s.Controllers {
		flags := s.Topology.BuildInitArguments(controller.Index, controller.DataDirectory, controller.RuntimeDirectory)[2:]
		require.NoError(t, s.CheckClient(s.ctx, binary, slices.Concat(command, flags)...))
		controller.Command[0] = binary
		require.NoError(t, controller.Start())
	}
	require.NoError(t, s.WaitUntilReady(s.ctx))
}

func (s *recoverySite) addTenant(t *testing.T, name string) {
	s.applyIntent(t, newTenant(name)...)
	machines := [2]*machine{s.addMachine(t, 0, name+"-1", "10.0.1.10", name+"-open"), s.addMachine(t, 1, name+"-1", "10.0.1.11", name+"-open")}
	machines[0].waitForPing(t, machines[1])
	s.machines[name] = machines
}

// reapplyTenants does not wait for the switches, which hold their tables.
func (s *recoverySite) reapplyTenants(t *testing.T, names ...string) {
	for _, name := range names {
		_, err := s.Commit(s.ctx, append(newTenant(name), intenttest.Put(s.machines[name][0].port), intenttest.Put(s.machines[name][1].port))...)
		require.NoError(t, err)
	}
}

func (s *recoverySite) adoptSwitch(t *testing.T, index int) {
	require.NoError(t, cluster.WaitUntil(s.ctx, func() error { return s.CheckClient(s.ctx, s.Binary, "adopt", "--yes", s.Agents[index].Name) }))
	for range 2 { // The first round may have started before the change.
		s.hosts[index].MustRun(t, "ovs-appctl revalidator/wait")
	}
}

// requireSafeStagedAdoption expects green in the recovered state, and red and blue only in the lost log.
func (s *recoverySite) requireSafeStagedAdoption(t *testing.T, creationOrder ...string) {
	s.reapplyTenants(t, creationOrder...)
	s.adoptSwitch(t, 0)
	for source := range 2 {
		s.machines["green"][source].waitForPing(t, s.machines["green"][1-source])
		for _, names := range [][2]string{{"red", "blue"}, {"blue", "red"}} {
			sender, receiver := s.machines[names[0]][source], s.machines[names[1]][1-source]
			require.False(t, sender.canSendDatagram(t, sender.ip, receiver, silenceDuration), "%s reaches %s", sender.port.Id, receiver.port.Id)
		}
	}
	s.adoptSwitch(t, 1)
	for _, machines := range s.machines {
		machines[0].requireConnection(t, machines[1], 80)
		machines[1].requireConnection(t, machines[0], 80)
	}
}

func TestStagedAdoptionAfterRestores(t *testing.T) {
	clustertest.RunInParallel(t)
	released, backup := release.GetBinary(t), filepath.Join(t.TempDir(), "backup")
	s := &recoverySite{newSiteWithoutAgents(t), map[string][2]*machine{}}
	s.replaceCluster(t, released, "controller", "init", "--feature-version=1") // Its switches store no history ID.
	s.applyIntent(t, intenttest.Repeat(2, func(index int) any {
		return &holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: getTunnelIP(index)}
	})...)
	s.startAgents(t)
	s.addTenant(t, "green")
	require.NoError(t, s.CheckClient(s.ctx, released, "backup", backup))
	s.addTenant(t, "red")
	s.addTenant(t, "blue")

	// The second restore has the same backup and flags, and so the same cluster ID.
	for _, creationOrder := range [][]string{{"blue", "red"}, {"red", "blue"}} {
		s.replaceCluster(t, s.Binary, "restore", backup)
		s.requireSafeStagedAdoption(t, creationOrder...)
	}
	s.requireTagCheck(t)
}

// requireTagCheck makes hv-1 send red's packets with blue's VNI, as a switch would that holds the same VNI from another incarnation.
func (s *recoverySite) requireTagCheck(t *testing.T) {
	sender, receiver := s.machines["red"][1], s.machines["blue"][0]
	s.Agents[1].Kill()
	// Both tenants' networks have the same tag, and red was created first, so blue's VNI follows red's two.
	table := s.hosts[0].MustRun(t, "ovs-ofctl --no-stats --no-names dump-flows br-int table=%d,in_port=%d", flow.TableLocalSwitch, flow.PortTunnel)
	matches := regexp.MustCompile(`metadata=(\w+).*dl_dst=(03:[\w:]+)`).FindAllStringSubmatch(table, -1)
	require.Len(t, matches, 2, table)
	var vnis [2]uint64
	for index, match := range matches {
		_, err := fmt.Sscan(match[1], &vnis[index])
		require.NoError(t, err)
	}
	vni, taggedMAC := max(vnis[0], vnis[1]), matches[0][2]
	canSendTo := func(mac string, timeout time.Duration) bool {
		s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 add-flow br-int table=%d,priority=60000,actions=set_field:%s->eth_dst,set_field:%d->tun_id,set_field:%s->tun_dst,output:%d",
			flow.TableRemoteSwitch, mac, vni, getTunnelIP(0), flow.PortTunnel)
		for range 2 {
			s.hosts[1].MustRun(t, "ovs-appctl revalidator/wait")
		}
		return sender.canSendDatagram(t, sender.ip, receiver, timeout)
	}
	require.False(t, canSendTo(receiver.port.Mac, silenceDuration), "no tag")
	require.False(t, canSendTo("03"+receiver.port.Mac[2:], silenceDuration), "another tag")
	require.True(t, canSendTo(taggedMAC, deliveryTimeout), "the network's tag")
}

func TestStagedAdoptionAfterForcedQuorum(t *testing.T) {
	clustertest.RunInParallel(t)
	s := &recoverySite{newSite(t), map[string][2]*machine{}}
	s.addTenant(t, "green")
	survivor := s.Controllers[0]
	require.NoError(t, s.CheckClient(s.ctx, s.Binary, "get", "hypervisors", "--endpoints", survivor.APIAddress)) // A read waits until it has green.
	require.NoError(t, survivor.SaveDisk())
	s.addTenant(t, "red")
	s.addTenant(t, "blue")
	for _, controller := range s.Controllers {
		controller.Kill()
	}
	require.NoError(t, survivor.RestoreDisk())
	require.NoError(t, s.CheckClient(s.ctx, s.Binary, "controller", "force-quorum", "--data-directory", survivor.DataDirectory, "--cluster-id", "forced", "--accept-data-loss"))
	require.NoError(t, survivor.Start())
	s.requireSafeStagedAdoption(t, "blue", "red")
}

func TestHeldSwitchExchangesNoPacketWithTheNextTenantOfANetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s, backup := &recoverySite{site: newSite(t)}, filepath.Join(t.TempDir(), "backup")
	setTenant := func(tenant string) []*holdfastv1.Operation {
		return append(newGroup(tenant, "open", &holdfastv1.SecurityRule{Direction: "ingress"}, &holdfastv1.SecurityRule{Direction: "egress"}),
			intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: tenant, Cidrs: []string{"10.0.1.0/24"}}))
	}
	s.applyIntent(t, setTenant("red")...)
	machines := [2]*machine{s.addMachine(t, 0, "net", "10.0.1.10", "open"), s.addMachine(t, 1, "net", "10.0.1.11", "open")}
	require.NoError(t, s.CheckClient(s.ctx, s.Binary, "backup", backup))
	s.applyIntent(t, setTenant("blue")...)
	machines[0].waitForPing(t, machines[1])

	s.replaceCluster(t, s.Binary, "restore", backup)
	s.adoptSwitch(t, 0)
	for source, sender := range machines {
		require.False(t, sender.canSendDatagram(t, sender.ip, machines[1-source], silenceDuration), "red on the adopted switch and blue on the held one")
	}
	_, err := s.Commit(s.ctx, setTenant("blue")...)
	require.NoError(t, err)
	machines[0].waitForPing(t, machines[1])
}
