package ovscluster

import (
	"net/netip"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// getUnderlayDevice returns the device that has a host's tunnel IP.
func getUnderlayDevice() string {
	if qemutest.IsGuest() {
		return "underlay"
	}
	return "br-phy"
}

func TestCommandsFollowTheRouteToEachPeer(t *testing.T) {
	t.Parallel()
	testCommandsFollowTheRouteToEachPeer(t)
}

func testCommandsFollowTheRouteToEachPeer(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	host, device, trace := s.hosts[0], getUnderlayDevice(), "trace "+source.port.Id+" "+destination.port.Id
	waitUntilHealthy := func(t *testing.T) {
		source.waitForPing(t, destination)
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
		s.requireCommand(t, 0, "delivered", "%s", trace)
	}
	requireProblem := func(t *testing.T, problem string) {
		ovstest.WaitUntil(t, "the traffic has stopped", func() bool { return !source.canPing(destination, "") })
		s.waitForCommand(t, exitCheckFailed, problem, "verify")
		s.waitForCommand(t, exitCheckFailed, problem, "%s", trace)
	}
	waitUntilHealthy(t)

	t.Run("OnePeerWithoutRoute", func(t *testing.T) {
		port := newPort("red-1", netip.MustParseAddr("10.0.1.12"), "hv-2", "red-open")
		s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-2", TunnelIp: "172.30.0.1"}), intenttest.Put(port))
		s.waitForCommand(t, exitCheckFailed, "hv-0 cannot reach hv-2: cannot send tunnel packets to 172.30.0.1", "trace %s %s", source.port.Id, port.Id)
		s.requireCommand(t, 0, "delivered", "%s", trace)
		s.applyIntent(t, intenttest.Delete(intent.KindPort, port.Id), intenttest.Delete(intent.KindHypervisor, "hv-2"))
	})
	t.Run("MultipathRoute", func(t *testing.T) {
		s.hosts[1].Namespace.MustRun(t, "ip address add 172.31.0.3/24 dev %s", device)
		s.hosts[1].Namespace.MustRun(t, "ip address add 172.29.0.1/32 dev %s", device)
		host.Namespace.MustRun(t, "ip route add 172.29.0.0/24 nexthop via 172.31.0.2 nexthop via 172.31.0.3")
		s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "172.29.0.1"}))
		// Whether the userspace datapath uses such a route depends on its version. The commands must agree with the traffic.
		if qemutest.IsGuest() || source.canPing(destination, "-w 3") {
			waitUntilHealthy(t)
		} else {
			requireProblem(t, "Open vSwitch has no route")
		}
		s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: getTunnelIP(1)}))
		waitUntilHealthy(t)
	})
	if qemutest.IsGuest() {
		t.Run("PolicyRouting", func(t *testing.T) {
			host.MustRun(t, "ovs-vsctl set Interface holdfast-geneve options:egress_pkt_mark=7 options:tos=0x10")
			host.Namespace.MustRun(t, "ip route add 172.31.0.0/24 dev underlay table 100")
			host.Namespace.MustRun(t, "ip rule add priority 10 fwmark 7 tos 0x10 ipproto udp dport 6081 lookup 100")
			host.Namespace.MustRun(t, "ip rule add priority 20 to 172.31.0.2 ipproto udp unreachable")
			waitUntilHealthy(t)
			host.Namespace.MustRun(t, "ip rule delete priority 10")
			requireProblem(t, "the kernel has no route")
			host.Namespace.MustRun(t, "ip rule delete priority 20")
		})
	}
	t.Run("UplinkOnIntegrationBridge", func(t *testing.T) {
		if qemutest.IsGuest() {
			host.MustRun(t, "ovs-vsctl add-port br-int underlay")
			requireProblem(t, "whose input goes to bridge br-int")
			host.Namespace.MustRun(t, "ip address flush dev underlay")
		} else {
			host.MustRun(t, "ovs-ofctl del-flows br-phy")
			requireProblem(t, "device br-phy, whose bridge drops the packets")
			host.MustRun(t, "ovs-vsctl del-br br-phy -- add-port br-int underlay")
		}
		host.Namespace.MustRun(t, "ip address add %s/24 dev br-int", getTunnelIP(0))
		host.Namespace.MustRun(t, "ip link set br-int up")
		requireProblem(t, "move the uplink and tunnel_ip off bridge br-int")
	})
}

// Like a host behind 1:1 NAT, hv-0 is registered with an address that none of its devices has.
func TestRaiseNamesHypervisorBehindNAT(t *testing.T) {
	t.Parallel()
	s := newSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion1})
	s.startAgents(t)
	s.applyIntent(t, newTenant("red")...)
	s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "172.31.0.77"}))
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")

	const expected = "would lose traffic at 2: hv-0 (tunnel_ip 172.31.0.77 is not an address of this host)"
	const exitRejected = 2
	s.waitForCommand(t, exitRejected, expected, "feature-version raise 2 --dry-run")
	s.requireCommand(t, exitRejected, expected, "feature-version raise 2")
	s.waitForCommand(t, 0, "raise blocked", "status")

	s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: getTunnelIP(0)}))
	s.requireCommand(t, 0, "raised the feature version from 1 to 2", "feature-version raise 2")
}
