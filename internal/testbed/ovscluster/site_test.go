package ovscluster

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestMain(m *testing.M) { clustertest.MainWithoutLoad(m) }

// site is a cluster and two hypervisors, whose namespaces a veth pair connects.
type site struct {
	*Deployment
	ctx   context.Context
	hosts []*ovstest.Host
	// underlay has the bridge between more than two hypervisors, with the ports host0, host1 and so on.
	underlay     *ovstest.Namespace
	machineCount int
}

func getTunnelIP(index int) string { return fmt.Sprintf("172.31.0.%d", index+1) }

func newSiteWithoutAgents(t *testing.T) *site { return newSiteWithOptions(t, cluster.Options{}) }

// newSiteWithOptions starts no agents.
func newSiteWithOptions(t *testing.T, options cluster.Options) *site {
	return newSiteWithHosts(t, options, 2)
}

// connectUnderlay gives each of namespaces the device "underlay". It returns site.underlay.
func connectUnderlay(t *testing.T, namespaces []*ovstest.Namespace) *ovstest.Namespace {
	if len(namespaces) == 2 {
		namespaces[0].MustRun(t, "ip link add underlay type veth peer name underlay netns %s", namespaces[1].GetPath())
		return nil
	}
	underlay := ovstest.NewNamespace(t)
	underlay.MustRun(t, "ip link add underlay up type bridge")
	for index, namespace := range namespaces {
		underlay.MustRun(t, "ip link add host%d up master underlay type veth peer name underlay netns %s", index, namespace.GetPath())
	}
	return underlay
}

func newSiteWithHosts(t *testing.T, options cluster.Options, hostCount int) *site {
	options.VoterCount = GetVoterCount()
	var namespaces []*ovstest.Namespace
	for range hostCount {
		namespaces = append(namespaces, ovstest.NewNamespace(t))
	}
	timeout := 15 * time.Minute // It only ends a hang. On a slow machine some tests take 5 minutes.
	if *isFullSize {
		timeout = 30 * time.Minute
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	s := &site{ctx: ctx, hosts: make([]*ovstest.Host, hostCount), underlay: connectUnderlay(t, namespaces)}
	var operations []*holdfastv1.Operation
	for index, namespace := range namespaces {
		s.hosts[index] = ovstest.NewHost(t, namespace)
		s.hosts[index].AttachUnderlay(t, "underlay", getTunnelIP(index)+"/24")
		// applyIntent waits for rounds of revalidation, which are 500 ms apart by default.
		s.hosts[index].MustRun(t, "ovs-vsctl set Open_vSwitch . other_config:max-revalidator=100")
		operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: getTunnelIP(index)}))
	}
	var err error
	s.Deployment, err = New(clustertest.Start(t, options))
	require.NoError(t, err)
	t.Cleanup(s.Client.Close)
	s.applyIntent(t, operations...)
	return s
}

func newSite(t *testing.T) *site {
	s := newSiteWithoutAgents(t)
	s.startAgents(t)
	require.NoError(t, s.WaitForVersion(s.ctx, 1))
	return s
}

func (s *site) startAgents(t *testing.T) {
	for _, host := range s.hosts {
		_, err := s.AddAgent(host)
		require.NoError(t, err)
	}
}

// applyIntent also waits until the datapaths have revalidated their cached flows.
func (s *site) applyIntent(t *testing.T, operations ...*holdfastv1.Operation) {
	t.Helper()
	require.NoError(t, s.ApplyAndWait(s.ctx, operations...))
	for _, agent := range s.Agents {
		for range 2 { // The first round may have started before the change.
			agent.Host.MustRun(t, "ovs-appctl revalidator/wait")
		}
	}
}

func (s *site) getSwitch(t *testing.T, index int) agent.SwitchReport {
	t.Helper()
	state, err := s.Agents[index].GetSwitch(s.ctx)
	require.NoError(t, err)
	return state
}

// newTenant returns a tenant's networks NAME-1 (10.0.1.0/24) and NAME-2
// (10.0.2.0/24), their router, and the group NAME-open, which admits everything.
func newTenant(name string) []*holdfastv1.Operation {
	operations := newGroup(name, name+"-open", &holdfastv1.SecurityRule{Direction: "ingress"}, &holdfastv1.SecurityRule{Direction: "egress"})
	router := &holdfastv1.Router{Id: name, Tenant: name}
	for number := 1; number <= 2; number++ {
		network := fmt.Sprint(name, "-", number)
		operations = append(operations, intenttest.Put(&holdfastv1.Network{Id: network, Tenant: name, Cidrs: []string{fmt.Sprintf("10.0.%d.0/24", number)}}))
		address := netip.AddrFrom4([4]byte{10, 0, byte(number), 1})
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: network, Ip: address.String(), Mac: getMAC(address)})
	}
	return append(operations, intenttest.Put(router))
}

// newGroup names the rules GROUP-0, GROUP-1 and so on.
func newGroup(tenant, group string, rules ...*holdfastv1.SecurityRule) []*holdfastv1.Operation {
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.SecurityGroup{Id: group, Tenant: tenant})}
	for index, rule := range rules {
		rule.Id, rule.SecurityGroup = fmt.Sprint(group, "-", index), group
		operations = append(operations, intenttest.Put(rule))
	}
	return operations
}

func getMAC(address netip.Addr) string {
	bytes := address.As4()
	return fmt.Sprintf("02:00:%02x:%02x:%02x:%02x", bytes[0], bytes[1], bytes[2], bytes[3])
}

func newPort(network string, address netip.Addr, hypervisor string, groups ...string) *holdfastv1.Port {
	return &holdfastv1.Port{Id: fmt.Sprintf("%s-%x", network, address.As4()), Network: network,
		Mac: getMAC(address), Ips: []string{address.String()}, Hypervisor: hypervisor, SecurityGroups: groups}
}

// addMachine creates a port and a namespace that stands for its virtual machine.
func (s *site) addMachine(t *testing.T, hostIndex int, network, address string, groups ...string) *machine {
	m := s.createMachine(t, hostIndex, network, address, groups...)
	s.plugMachine(t, m, hostIndex)
	return m
}

// createMachine neither attaches the machine's device nor applies its port.
func (s *site) createMachine(t *testing.T, hostIndex int, network, address string, groups ...string) *machine {
	ip := netip.MustParseAddr(address)
	s.machineCount++
	m := &machine{Namespace: ovstest.NewNamespace(t), ip: ip, device: fmt.Sprint("vif", s.machineCount),
		port: newPort(network, ip, fmt.Sprint("hv-", hostIndex), groups...)}
	m.MustRun(t, "ip link add eth0 address %s mtu 1400 type veth peer name %s netns %s", m.port.Mac, m.device, s.hosts[hostIndex].Namespace.GetPath())
	m.MustRun(t, "ethtool -K eth0 tx off") // The userspace datapath does not complete offloaded checksums.
	m.MustRun(t, "ip address add %s/24 dev eth0", ip)
	m.MustRun(t, "ip link set eth0 up")
	m.MustRun(t, "ip route add default via %s", netip.PrefixFrom(ip, 24).Masked().Addr().Next())
	m.startServers(t)
	return m
}

// plugMachine attaches the machine's interface as libvirt does, and binds its port to that hypervisor.
func (s *site) plugMachine(t *testing.T, m *machine, hostIndex int) {
	host := s.hosts[hostIndex]
	host.Namespace.MustRun(t, "ip link set %s up", m.device)
	host.MustRun(t, "ovs-vsctl add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=%s", m.device, m.port.Id)
	m.port.Hypervisor = fmt.Sprint("hv-", hostIndex)
	s.applyIntent(t, intenttest.Put(m.port))
	inPort := host.MustRun(t, "ovs-vsctl get Interface %s ofport", m.device)
	if len(s.Agents) > 0 {
		ovstest.WaitUntil(t, m.device+" has an input flow", func() bool {
			return host.MustRun(t, "ovs-ofctl --no-stats dump-flows br-int table=0,in_port=%s", inPort) != ""
		})
	}
}
