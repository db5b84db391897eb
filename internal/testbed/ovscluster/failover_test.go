package ovscluster

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// loadedSite has 30,000 flows on each switch, and one machine on each hypervisor.
type loadedSite struct {
	*site
	machines [2]*machine
	monitors [2]*ovstest.Monitor
	// changeCount is the number of calls of addUnboundPort.
	changeCount int
}

func newLoadedSite(t *testing.T) *loadedSite {
	const remotePortCount = 10000 // Three flows each.
	s := &loadedSite{site: newSite(t)}
	operations := append(newGroup("red", "peers",
		&holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "peers"}, &holdfastv1.SecurityRule{Direction: "egress"}),
		intenttest.Put(&holdfastv1.Network{Id: "red", Tenant: "red", Cidrs: []string{"10.0.0.0/8"}}),
		intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-absent", TunnelIp: getTunnelIP(2)}))
	for index := range remotePortCount {
		operations = append(operations, intenttest.Put(newPort("red", netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), "hv-absent", "peers")))
	}
	s.applyIntent(t, operations...)
	for index := range s.machines {
		s.machines[index] = s.addMachine(t, index, "red", fmt.Sprint("10.0.1.", 10+index), "peers")
	}
	s.machines[0].waitForPing(t, s.machines[1])
	for index, host := range s.hosts {
		require.GreaterOrEqual(t, s.getSwitch(t, index).FlowCount, uint64(3*remotePortCount))
		monitor, err := host.StartMonitor()
		require.NoError(t, err)
		t.Cleanup(monitor.Close)
		s.monitors[index] = monitor
	}
	return s
}

// addUnboundPort commits a change that adds one flow, which matches an address in 10.2.0.0/16, to each switch.
func (s *loadedSite) addUnboundPort(t *testing.T) (version uint64) {
	s.changeCount++
	version, err := s.Commit(s.ctx, intenttest.Put(newPort("red", netip.AddrFrom4([4]byte{10, 2, 0, byte(s.changeCount)}), "")))
	require.NoError(t, err)
	return version
}

func (s *loadedSite) applyChange(t *testing.T) {
	require.NoError(t, s.WaitForVersion(s.ctx, s.addUnboundPort(t)))
}

// measureFault runs injectFault under a packet stream in each direction. It
// returns the lost packets, and the writes other than those of addUnboundPort.
func (s *loadedSite) measureFault(t *testing.T, injectFault func()) (lostCount, otherWriteCount int) {
	initialChangeCount := s.changeCount
	stops := []func() streamResult{s.machines[0].startStream(t, s.machines[1]), s.machines[1].startStream(t, s.machines[0])}
	time.Sleep(200 * time.Millisecond)
	injectFault()
	s.applyChange(t)
	time.Sleep(200 * time.Millisecond)
	for index, stop := range stops {
		result := stop()
		events, err := s.monitors[index].TakeEvents()
		require.NoError(t, err)
		others := slices.DeleteFunc(slices.Clone(events), func(event ovstest.FlowEvent) bool {
			for change := initialChangeCount + 1; change <= s.changeCount; change++ {
				if event.Kind == "ADDED" && strings.Contains(event.Text, fmt.Sprintf("reg6=0xa0200%02x,", change)) {
					return true
				}
			}
			return false
		})
		require.Equal(t, s.changeCount-initialChangeCount, len(events)-len(others), "one write for each change")
		t.Logf("hv-%d: sent %d packets, lost %d, longest gap %s, %d other writes", index,
			result.sentCount, result.lostCount, result.longestGap.Round(time.Millisecond), len(others))
		require.Positive(t, result.sentCount)
		lostCount += result.lostCount
		otherWriteCount += len(others)
	}
	return lostCount, otherWriteCount
}

func (s *site) findMaster(t *testing.T) (master *cluster.Controller, epoch uint64) {
	require.NoError(t, cluster.WaitUntil(s.ctx, func() error {
		state := s.getSwitch(t, 0)
		index := slices.IndexFunc(s.Controllers, func(controller *cluster.Controller) bool { return controller.Name == state.Master })
		if index < 0 {
			return fmt.Errorf("hv-0 has master %q", state.Master)
		}
		master, epoch = s.Controllers[index], state.Epoch
		return nil
	}))
	return master, epoch
}

func (s *site) restartControllers(t *testing.T) {
	for _, controller := range s.Controllers {
		if !controller.IsRunning() {
			require.NoError(t, controller.Start())
		}
	}
	require.NoError(t, s.WaitUntilReady(s.ctx))
}

func TestFaultsLoseNoPacketAndRewriteNoFlow(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newLoadedSite(t)
	faults := []struct {
		name   string
		inject func(t *testing.T, master *cluster.Controller)
	}{
		{"ControllerKill", func(t *testing.T, master *cluster.Controller) {
			master.Kill()
			s.applyChange(t)
			s.restartControllers(t)
		}},
		{"ControllerPause", func(t *testing.T, master *cluster.Controller) {
			master.Pause()
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
				s.applyChange(t)
			}
			master.Resume()
			s.restartControllers(t)
		}},
		{"MajorityLoss", func(t *testing.T, master *cluster.Controller) {
			master.Kill()
			s.Controllers[(master.Index+1)%len(s.Controllers)].Kill()
			time.Sleep(3 * time.Second)
			s.restartControllers(t)
		}},
		{"AgentKill", func(t *testing.T, _ *cluster.Controller) {
			s.Agents[0].Kill()
			s.addUnboundPort(t)
			require.NoError(t, s.Agents[0].Start())
		}},
		{"AgentStop", func(t *testing.T, _ *cluster.Controller) {
			require.NoError(t, s.Agents[0].Stop(s.ctx, deliveryTimeout))
			require.NoError(t, s.Agents[0].Start())
		}},
		{"AgentKillWithoutRuntimeDirectory", func(t *testing.T, _ *cluster.Controller) {
			s.Agents[0].Kill()
			require.NoError(t, os.RemoveAll(s.Agents[0].RuntimeDirectory))
			require.NoError(t, s.Agents[0].Start())
		}},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			master, epoch := s.findMaster(t)
			lostCount, otherWriteCount := s.measureFault(t, func() { fault.inject(t, master) })
			require.Zero(t, lostCount, "lost packets")
			require.Zero(t, otherWriteCount, "writes to unchanged flows")
			require.Greater(t, s.getSwitch(t, 0).Epoch, epoch, "the fault must cause a handover")
		})
	}
}

// TestFlushAndReinstallLosesPackets is the baseline, and shows that the stream and the monitor detect a rewrite.
func TestFlushAndReinstallLosesPackets(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newLoadedSite(t)
	flowCount := s.getSwitch(t, 0).FlowCount
	lostCount, otherWriteCount := s.measureFault(t, func() {
		initialAdds := s.getSwitch(t, 0).Adds
		s.hosts[0].MustRun(t, "ovs-ofctl del-flows br-int")
		ovstest.WaitUntil(t, "the agent has reinstalled the table", func() bool { return s.getSwitch(t, 0).Adds >= initialAdds+flowCount })
	})
	require.Positive(t, lostCount)
	require.Equal(t, 2*int(flowCount), otherWriteCount)
}

func TestControllerFailoverDumpsNoTable(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.hosts[0].MustRun(t, "ovs-appctl vlog/set vconn:file:dbg")
	hasLoggedDump := func() bool {
		log, err := os.ReadFile(filepath.Join(s.hosts[0].Directory, "ovs-vswitchd.log"))
		require.NoError(t, err)
		return strings.Contains(string(log), "OFPST_FLOW request")
	}
	master, epoch := s.findMaster(t)
	master.Kill()
	s.applyIntent(t, newTenant("red")...)
	require.Greater(t, s.getSwitch(t, 0).Epoch, epoch)
	require.False(t, hasLoggedDump())

	_, err := s.Agents[0].ListFlows(s.ctx, "hv-0")
	require.NoError(t, err)
	ovstest.WaitUntil(t, "the log shows the dump of ListFlows", hasLoggedDump)
}

func TestRepairsNeedNoController(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 1, "red-2", "10.0.2.11", "red-open")
	source.waitForPing(t, destination)
	for _, controller := range s.Controllers {
		controller.Kill()
	}
	agent, host, initial := s.Agents[0], s.hosts[0], s.getSwitch(t, 0)
	dumpFlows := func() string { return host.MustRun(t, "ovs-ofctl --no-stats --sort dump-flows br-int") }
	expectedFlows := slices.Sorted(strings.Lines(dumpFlows()))
	waitForRepair := func(t *testing.T) {
		source.waitForPing(t, destination)
		require.Equal(t, expectedFlows, slices.Sorted(strings.Lines(dumpFlows())))
		state := s.getSwitch(t, 0)
		require.GreaterOrEqual(t, state.Version, initial.Version)
		require.GreaterOrEqual(t, state.Epoch, initial.Epoch)
	}

	t.Run("DeletedFlow", func(t *testing.T) {
		monitor, err := host.StartMonitor()
		require.NoError(t, err)
		defer monitor.Close()
		host.MustRun(t, "ovs-ofctl del-flows br-int table=65,dl_dst=%s", destination.port.Mac)
		ovstest.WaitUntil(t, "the flow is back", func() bool { return s.getSwitch(t, 0).Adds > initial.Adds })
		waitForRepair(t)
		events, err := monitor.TakeEvents()
		require.NoError(t, err)
		require.Len(t, events, 2)
	})
	t.Run("SwitchRestart", func(t *testing.T) {
		host.KillSwitch()
		require.NoError(t, host.StartSwitch())
		waitForRepair(t)
	})
	t.Run("AgentAndSwitchRestart", func(t *testing.T) {
		agent.Kill()
		host.KillSwitch()
		host.KillDatabase()
		require.NoError(t, agent.Start())
		require.NoError(t, host.StartDatabase())
		require.NoError(t, host.StartSwitch())
		waitForRepair(t)
	})
}

func TestAdoptionIsExplicitAndLosesNoPacket(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSiteWithoutAgents(t)
	host := s.hosts[0]
	host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=netdev fail_mode=secure")
	host.MustRun(t, "ovs-ofctl add-flow br-int priority=1,actions=NORMAL")
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	monitor, err := host.StartMonitor()
	require.NoError(t, err)
	defer monitor.Close()
	stopStream := source.startStream(t, destination)

	s.startAgents(t)
	adoptSwitch := func(preview bool) (*holdfastv1.SwitchDifference, error) {
		response, err := s.Client.Switches().Adopt(s.ctx, connect.NewRequest(&holdfastv1.AdoptRequest{Preview: preview}))
		if err != nil {
			return nil, err
		}
		if switches := response.Msg.Switches; len(switches) != 1 || switches[0].Error != "" {
			return nil, fmt.Errorf("response %v, expected one held switch", switches)
		}
		return response.Msg.Switches[0], nil
	}
	var preview *holdfastv1.SwitchDifference
	require.NoError(t, cluster.WaitUntil(s.ctx, func() (err error) {
		preview, err = adoptSwitch(true)
		return err
	}))
	require.Equal(t, "hv-0", preview.Hypervisor)
	require.EqualValues(t, 1, preview.Deletes)
	events, err := monitor.TakeEvents()
	require.NoError(t, err)
	require.Empty(t, events, "writes before the adoption")

	adopted, err := adoptSwitch(false)
	require.NoError(t, err)
	require.True(t, adopted.EqualVT(preview), "adopted %v, previewed %v", adopted, preview)
	events, err = monitor.TakeEvents()
	require.NoError(t, err)
	require.Len(t, events, int(preview.Adds+preview.Deletes))
	source.requireConnection(t, destination, 80)
	require.Zero(t, stopStream().lostCount)

	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "red-open-0"))
	source.requireNoConnection(t, destination, 80)
}
