package differential

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovscluster"
)

// site is controllers and agents on a fabric. Its methods return errors, because they run beside the traffic.
//
// No API says when an agent has seen a new iface-id. So each host has a
// sentinel interface, which alternates between two ports in the same OVSDB
// transaction. The bindings are in effect when the new port's ARP is answered.
type site struct {
	*ovscluster.Deployment
	fabric *fabric
	ctx    context.Context
	// sentinelIndexes selects the current port of each host's sentinel.
	sentinelIndexes [hostCount]int
}

func newSentinelPort(hostIndex, index int) *holdfastv1.Port {
	address := netip.AddrFrom4([4]byte{10, 9, byte(hostIndex), byte(10 + index)})
	return &holdfastv1.Port{Id: fmt.Sprint("sentinel-", hostIndex, "-", index), Network: "sentinel",
		Mac: getMAC(address), Ips: []string{address.String()}, Hypervisor: fmt.Sprint("hv-", hostIndex)}
}

// renewContext gives the next action its own timeout, which allows for an emulated CPU on a busy machine.
func (s *site) renewContext() {
	const actionTimeout = 2 * time.Minute
	ctx, cancel := context.WithTimeout(s.fabric.t.Context(), actionTimeout)
	s.fabric.t.Cleanup(cancel)
	s.ctx = ctx
}

func newSite(t *testing.T, featureVersion uint32) *site {
	s := &site{fabric: newFabric(t)}
	var err error
	s.Deployment, err = ovscluster.New(clustertest.Start(t, cluster.Options{VoterCount: ovscluster.GetVoterCount(), FeatureVersion: featureVersion}))
	require.NoError(t, err)
	t.Cleanup(func() { s.Client.Close() })
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Network{Id: "sentinel", Tenant: "sentinel", Cidrs: []string{"10.9.0.0/16"}})}
	operations = append(operations, intenttest.Put(newProviderNetwork()))
	metadataAPI, secretFile := httptest.NewServer(http.NotFoundHandler()), filepath.Join(t.TempDir(), "secret")
	t.Cleanup(metadataAPI.Close)
	require.NoError(t, os.WriteFile(secretFile, []byte("secret"), 0o600))
	for hostIndex, host := range s.fabric.hosts {
		operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", hostIndex), TunnelIp: getTunnelIP(hostIndex)}),
			intenttest.Put(newSentinelPort(hostIndex, 0)), intenttest.Put(newSentinelPort(hostIndex, 1)))
		flags := []string{"--bridge-mappings", "physical:br-ex"}
		if !s.fabric.isUserspace() { // See TestRestartOfAnAgentWithMetadataLosesNoPacket in ovscluster.
			flags = append(flags, "--metadata-url", metadataAPI.URL, "--metadata-secret-file", secretFile)
		}
		_, err := s.AddAgent(host, flags...)
		require.NoError(t, err)
	}
	s.renewContext()
	require.NoError(t, s.ApplyAndWait(s.ctx, operations...))
	return s
}

// applyAndWait is `holdfast apply --wait`. It waits only for the switches that the cluster considers affected.
func (s *site) applyAndWait(operations []*holdfastv1.Operation) error {
	if len(operations) == 0 {
		return nil
	}
	version, err := s.Commit(s.ctx, operations...)
	if err != nil {
		return err
	}
	return cluster.WaitUntil(s.ctx, func() error {
		response, err := s.Client.Intent().WaitForVersion(s.ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: version}))
		if err == nil && !response.Msg.Reached {
			return fmt.Errorf("%v lack version %d", response.Msg.LaggingHypervisors, version)
		}
		return err
	})
}

// applyWorld changes the intent and the bindings concurrently, and returns when all datapaths forward accordingly.
func (s *site) applyWorld(previous, next world) error {
	var group errgroup.Group
	group.Go(func() error { return s.applyAndWait(next.listOperations(previous)) })
	for hostIndex := range hostCount {
		changed := map[vif]string{}
		for index := range interfaceCount {
			if v := (vif{hostIndex, index}); previous.bindings[v] != next.bindings[v] {
				changed[v] = next.bindings[v]
			}
		}
		if len(changed) > 0 {
			group.Go(func() error { return s.bindAndWait(hostIndex, changed) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.fabric.waitForRevalidation()
}

func (s *site) bindAndWait(hostIndex int, portIDs map[vif]string) error {
	s.sentinelIndexes[hostIndex] ^= 1
	sentinel := vif{hostIndex, interfaceCount}
	port, target := newSentinelPort(hostIndex, s.sentinelIndexes[hostIndex]), newSentinelPort(hostIndex, s.sentinelIndexes[hostIndex]^1)
	bindings := map[vif]string{sentinel: port.Id}
	maps.Copy(bindings, portIDs)
	if err := s.fabric.setBindings(hostIndex, bindings); err != nil {
		return err
	}
	request := packet{kind: kindARP, sourceMAC: port.Mac, destinationMAC: "ff:ff:ff:ff:ff:ff",
		tuple: tuple{client: netip.AddrPortFrom(getFirstAddress(port), 0), server: netip.AddrPortFrom(getFirstAddress(target), 0)}}
	expectedReply, buffer := encodeARP(2, port.Mac, target.Mac, request.server, port.Mac, request.client), make([]byte, 2000)
	return cluster.WaitUntil(s.ctx, func() error {
		for {
			size, err := unix.Read(s.fabric.taps[sentinel], buffer)
			if err != nil {
				return errors.Join(fmt.Errorf("%s has no ARP reply: %w", sentinel, err), s.fabric.sendPacket(sentinel, request))
			}
			if slices.Equal(buffer[:size], expectedReply) {
				return nil
			}
		}
	})
}

// killMaster kills the master of a switch while change runs. A lone controller restarts at once, any other afterwards.
func (s *site) killMaster(hostIndex int, change func() error) error {
	var master *cluster.Controller
	err := cluster.WaitUntil(s.ctx, func() error {
		state, err := s.Agents[hostIndex].GetSwitch(s.ctx)
		index := slices.IndexFunc(s.Controllers, func(controller *cluster.Controller) bool { return controller.Name == state.Master })
		if index < 0 {
			return errors.Join(fmt.Errorf("hv-%d has master %q", hostIndex, state.Master), err)
		}
		master = s.Controllers[index]
		return nil
	})
	if err != nil {
		return err
	}
	master.Kill()
	if len(s.Controllers) == 1 {
		return errors.Join(master.Start(), s.WaitUntilReady(s.ctx), change())
	}
	return errors.Join(change(), master.Start(), s.WaitUntilReady(s.ctx))
}

// killAgent kills an agent and starts it again while change runs.
func (s *site) killAgent(hostIndex int, change func() error) error {
	s.Agents[hostIndex].Kill()
	return errors.Join(s.Agents[hostIndex].Start(), change(), s.WaitForVersion(s.ctx, 1))
}

func (s *site) runCommand(arguments ...string) error {
	return s.CheckClient(s.ctx, s.Binary, arguments...)
}

// restoreBackup replaces all controllers with a new incarnation, and waits until every agent holds its table.
func (s *site) restoreBackup(backupFile string) (err error) {
	s.Topology.ClusterID += "-restored"
	for _, controller := range s.Controllers {
		err = errors.Join(err, controller.PowerOff(), os.RemoveAll(controller.DataDirectory))
	}
	for index, controller := range s.Controllers {
		flags := s.Topology.BuildInitArguments(index, controller.DataDirectory, controller.RuntimeDirectory)[2:]
		err = errors.Join(err, s.runCommand(append([]string{"restore", backupFile}, flags...)...), controller.Start())
	}
	if err := errors.Join(err, s.WaitUntilReady(s.ctx)); err != nil {
		return err
	}
	return cluster.WaitUntil(s.ctx, func() error {
		response, err := s.Client.Switches().ListAgents(s.ctx, connect.NewRequest(&holdfastv1.ListAgentsRequest{}))
		if err == nil && slices.ContainsFunc(response.Msg.Agents, func(agent *holdfastv1.AgentStatus) bool { return agent.State != "held" }) {
			return fmt.Errorf("agents %v, expected all to be held", response.Msg.Agents)
		}
		return err
	})
}

// adoptSwitch returns when the switch forwards by the restored cluster's table at version or later.
func (s *site) adoptSwitch(hostIndex int, version uint64) error {
	agent := s.Agents[hostIndex]
	err := s.runCommand("adopt", "--yes", agent.Name)
	if err != nil && strings.Contains(err.Error(), "attached interfaces have no port") {
		err = s.runCommand("adopt", "--yes", "--force", agent.Name)
	}
	if err != nil {
		return err
	}
	return errors.Join(agent.WaitForVersion(s.ctx, version), s.fabric.waitForRevalidation())
}
