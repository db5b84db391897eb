package ovscluster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

var (
	trialDuration = flag.Duration("writer-trials", 0, "run TestWriterSurvivesRandomFaults for this duration")
	trialSeed     = flag.Uint64("writer-seed", 1, "the seed of TestWriterSurvivesRandomFaults; an odd seed adds a large megaflow cache")
	trialFault    = flag.String("writer-fault", "", "the only fault of TestWriterSurvivesRandomFaults")
)

// trialTenant has two machines on hv-0, with the same addresses as those of the other tenants, and a view that is written in slices.
type trialTenant struct {
	name           string
	client, server *machine
	isBound        bool
	// lastSendTime is the send time, in Unix nanoseconds, of the last packet that server has received from client.
	lastSendTime atomic.Int64
}

func (s *site) addTrialTenant(t *testing.T, name string, subnet byte) *trialTenant {
	const remotePortCount = 3500
	operations := slices.Concat(newGroup(name, name+"-client", &holdfastv1.SecurityRule{Direction: "egress"}), newGroup(name, name+"-other", &holdfastv1.SecurityRule{Direction: "egress"}),
		newGroup(name, name+"-server", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: name + "-client"}))
	operations = append(operations, intenttest.Put(&holdfastv1.Network{Id: name, Tenant: name, Cidrs: []string{"10.0.0.0/8"}}))
	for index := range remotePortCount {
		operations = append(operations, intenttest.Put(newPort(name, netip.AddrFrom4([4]byte{10, subnet, byte(index >> 8), byte(index)}), "hv-absent", name+"-client")))
	}
	s.applyIntent(t, operations...)
	tenant := &trialTenant{name: name, isBound: true,
		client: s.addMachine(t, 0, name, "10.0.1.10", name+"-client"), server: s.addMachine(t, 0, name, "10.0.1.11", name+"-server")}
	tenant.client.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", tenant.server.ip, tenant.server.port.Mac)
	address := net.UDPAddrFromAddrPort(netip.AddrPortFrom(tenant.server.ip, 7000))
	var receiver *net.UDPConn
	require.NoError(t, tenant.server.Enter(func() (err error) {
		receiver, err = net.ListenUDP("udp4", address)
		return err
	}))
	t.Cleanup(func() { _ = receiver.Close() })
	sender := tenant.client.listenUDP(t, tenant.client.ip)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = sender.WriteTo(fmt.Appendf(nil, "%s %d", name, time.Now().UnixNano()), address)
		}
	}()
	go func() {
		for packet := make([]byte, 64); ; {
			size, err := receiver.Read(packet)
			if err != nil {
				return
			}
			source, text, _ := strings.Cut(string(packet[:size]), " ")
			assert.Equal(t, name, source, "a packet has reached another tenant")
			sendTime, _ := strconv.ParseInt(text, 10, 64)
			tenant.lastSendTime.Store(sendTime)
		}
	}()
	return tenant
}

// toggleBinding deletes the ports of both machines, or creates them.
func (tenant *trialTenant) toggleBinding() []*holdfastv1.Operation {
	if tenant.isBound = !tenant.isBound; tenant.isBound {
		return []*holdfastv1.Operation{intenttest.Put(tenant.client.port), intenttest.Put(tenant.server.port)}
	}
	return []*holdfastv1.Operation{intenttest.Delete(intent.KindPort, tenant.client.port.Id), intenttest.Delete(intent.KindPort, tenant.server.port.Id)}
}

func (s *site) injectWriterFault(t *testing.T, fault string, random *rand.Rand) {
	host, agent := s.hosts[0], s.Agents[0]
	switch fault {
	case "agent":
		agent.Kill()
		require.NoError(t, agent.Start())
	case "agent-without-controllers":
		agent.Kill()
		for _, controller := range s.Controllers {
			controller.Pause()
		}
		require.NoError(t, agent.Start())
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		for _, controller := range s.Controllers {
			controller.Resume()
		}
	case "master":
		require.NoError(t, agent.WaitForVersion(s.ctx, 1))
		master, _ := s.findMaster(t)
		master.Kill()
		s.restartControllers(t)
	case "switch":
		host.KillSwitch()
		require.NoError(t, host.StartSwitch())
	case "foreign-flow":
		host.MustRun(t, "ovs-ofctl add-flow br-int table=33,priority=7,ip,nw_src=192.0.2.%d,actions=drop", random.IntN(250))
	case "interface":
		device := fmt.Sprint("vif", 3+random.IntN(4))
		id := host.MustRun(t, "ovs-vsctl get Interface %s external_ids:iface-id", device)
		host.MustRun(t, "ovs-vsctl del-port %s", device)
		host.MustRun(t, "ovs-vsctl add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=%s", device, id)
	}
}

func (s *site) countActivePorts() (int, error) {
	flows, err := s.hosts[0].Run("ovs-ofctl", "-O", "OpenFlow14", "--no-stats", "dump-flows", "br-int", "table=15")
	return strings.Count(flows, "reg0="), err
}

// TestWriterSurvivesRandomFaults runs only with -writer-trials. See journal/writer-trials.md.
func TestWriterSurvivesRandomFaults(t *testing.T) {
	if *trialDuration == 0 {
		t.Skip("requires -writer-trials DURATION")
	}
	s, random := newSite(t), rand.New(rand.NewPCG(*trialSeed, 0))
	s.ctx = t.Context()
	s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-absent", TunnelIp: getTunnelIP(2)}))
	s.requireCommand(t, 0, "", "maintenance start hv-absent")
	red := s.addTrialTenant(t, "red", 1)
	tenants := []*trialTenant{red, s.addTrialTenant(t, "blue", 2), s.addTrialTenant(t, "green", 2)}
	if *trialSeed%2 == 1 {
		s.fillCache(t)
	}
	initialCount, err := s.countActivePorts()
	require.NoError(t, err)
	require.Equal(t, 6, initialCount)
	faults := []string{"agent", "agent", "agent-without-controllers", "master", "switch", "foreign-flow", "interface"}
	if *trialFault != "" {
		faults = []string{*trialFault}
	}
	hasRule, isMember := true, true
	for trial, deadline := 0, time.Now().Add(*trialDuration); time.Now().Before(deadline); trial++ {
		start, fault, isReadingBack := time.Now(), faults[random.IntN(len(faults))], random.IntN(3) == 0
		if isReadingBack {
			s.injectWriterFault(t, "agent", random)
		}
		var version uint64
		var boundMachines []*machine
		for range 1 + random.IntN(3) {
			var operations []*holdfastv1.Operation
			for _, tenant := range tenants[1:] {
				if random.IntN(2) == 0 {
					operations = append(operations, tenant.toggleBinding()...)
				}
			}
			if random.IntN(2) == 0 {
				isMember = !isMember
				operations = append(operations, withChange(red.client.port, "hv-0", map[bool]string{true: "red-client", false: "red-other"}[isMember]))
			} else if hasRule = !hasRule; hasRule {
				operations = append(operations, intenttest.Put(&holdfastv1.SecurityRule{Id: "red-server-0", SecurityGroup: "red-server", Direction: "ingress", RemoteGroup: "red-client"}))
			} else {
				operations = append(operations, intenttest.Delete(intent.KindSecurityRule, "red-server-0"))
			}
			version, err = s.Commit(s.ctx, operations...)
			require.NoError(t, err)
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
		for _, tenant := range tenants {
			if tenant.isBound {
				boundMachines = append(boundMachines, tenant.client, tenant.server)
			}
		}
		report, _ := s.Agents[0].GetSwitch(s.ctx) // An agent that is starting does not listen yet.
		pendingCount := report.PendingEntries
		s.injectWriterFault(t, fault, random)
		name := fmt.Sprintf("trial %d (fault %s, read-back %t, %d pending entries, %d ports)", trial, fault, isReadingBack, pendingCount, len(boundMachines))

		isWait := random.IntN(2) == 0
		request := &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: 5000}
		for _, m := range boundMachines {
			request.Resources = append(request.Resources, &holdfastv1.ResourceReference{Kind: "port", Id: m.port.Id})
		}
		ovstest.WaitUntil(t, name+" is reported as complete", func() bool {
			if isWait {
				response, err := s.Client.Intent().WaitForVersion(s.ctx, connect.NewRequest(request))
				return err == nil && response.Msg.Reached
			}
			return !slices.ContainsFunc(boundMachines, func(m *machine) bool {
				status, err := s.Client.WaitForPort(s.ctx, m.port.Id)
				return err != nil || status.State != "active"
			})
		})
		// A report from before the restart of the switch was correct when it was sent.
		if activeCount, err := s.countActivePorts(); fault != "switch" {
			require.NoError(t, err)
			assert.GreaterOrEqual(t, activeCount, len(boundMachines), "%s: success was reported early (wait: %t)", name, isWait)
		}
		ovstest.WaitUntil(t, name+" passes verify", func() bool {
			output, _ := s.RunCommand(s.ctx, "verify", "hv-0", "--config", s.ClientConfigFile)
			state, err := s.Agents[0].GetSwitch(s.ctx)
			return err == nil && state.Version >= version && state.PendingEntries == 0 && strings.Contains(string(output), "1 of 1 switches match")
		})
		s.waitForRevalidation(t)
		settled := time.Now().UnixNano()
		time.Sleep(200 * time.Millisecond)
		for _, tenant := range tenants {
			if tenant.isBound && (tenant != red || hasRule && isMember) {
				ovstest.WaitUntil(t, name+" delivers the packets of "+tenant.name, func() bool { return tenant.lastSendTime.Load() > settled })
			} else {
				assert.Less(t, tenant.lastSendTime.Load(), settled, "%s: the traffic of %s continues", name, tenant.name)
			}
		}
		assert.NotContains(t, s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=33,ip,nw_src=192.0.2.0/24"), "priority=7", name)
		assert.Zero(t, s.getSwitch(t, 0).IdenticalWrites, name)
		if trial%3 == 2 { // An agent without its retained input compiles the table from a snapshot, and must find nothing to write.
			s.Agents[0].Kill()
			require.NoError(t, os.Remove(s.Agents[0].RuntimeDirectory+"/input.v1"))
			monitor, err := s.hosts[0].StartMonitor()
			require.NoError(t, err)
			require.NoError(t, s.Agents[0].Start())
			s.waitForCommand(t, 0, "1 of 1 switches match", "verify hv-0")
			events, err := monitor.TakeEvents()
			require.NoError(t, err)
			monitor.Close()
			assert.Empty(t, events[:min(5, len(events))], "%s: a fresh compilation differs in %d flows", name, len(events))
		}
		t.Logf("%s took %s", name, time.Since(start).Round(time.Millisecond))
	}
}
