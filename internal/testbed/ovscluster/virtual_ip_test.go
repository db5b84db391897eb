package ovscluster

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

var virtualIP = netip.MustParseAddr("10.0.1.100")

// startKeepalived runs VRRP for virtualIP, with multicast advertisements. stop gives the address up.
func (m *machine) startKeepalived(t *testing.T, priority int) (stop func()) {
	return m.startKeepalivedFor(t, priority, netip.PrefixFrom(virtualIP, 24))
}

func (m *machine) startKeepalivedFor(t *testing.T, priority int, address netip.Prefix) (stop func()) {
	ovstest.RequirePrograms(t, "keepalived")
	directory := t.TempDir()
	config := fmt.Sprintf("vrrp_instance test {\ninterface eth0\nvirtual_router_id 1\npriority %d\nvirtual_ipaddress {\n%s\n}\n}\n", priority, address)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config"), []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), "keepalived", "--dont-fork", "--vrrp", "--no-syslog", "--use-file", filepath.Join(directory, "config"),
		"--pid", filepath.Join(directory, "pid"), "--vrrp_pid", filepath.Join(directory, "vrrp-pid"))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, m.Enter(command.Start))
	t.Cleanup(func() { _ = command.Wait() })
	return func() { require.NoError(t, command.Cancel()) }
}

func (m *machine) hasAddress(t *testing.T, ip netip.Addr) bool {
	return strings.Contains(m.MustRun(t, "ip address show"), ip.String()+"/")
}

// waitForHolder returns when a new connection to ip reaches holder.
func (m *machine) waitForHolder(t *testing.T, ip netip.Addr, holder *machine) {
	t.Helper()
	// An attempt that the move interrupts gets no answer.
	const attemptTimeout = 100 * time.Millisecond
	ovstest.WaitUntil(t, fmt.Sprintf("%s reaches %s at %s", m.port.Id, holder.port.Id, ip), func() bool {
		connection, err := m.dialTCP(ip, 80, attemptTimeout)
		if err != nil {
			return false
		}
		defer connection.Close()
		banner := make([]byte, len(holder.port.Id))
		_ = connection.SetDeadline(time.Now().Add(attemptTimeout))
		_, _ = connection.Read(banner) // A failure leaves it zero.
		return string(banner) == holder.port.Id
	})
}

func TestVirtualIPs(t *testing.T) {
	clustertest.RunInParallel(t)
	testVirtualIPs(t)
}

func testVirtualIPs(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "servers", &holdfastv1.SecurityRule{Direction: "egress"},
		&holdfastv1.SecurityRule{Direction: "ingress", Protocol: "112", RemoteGroup: "servers"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp"})...)...)
	primary, backup := s.addMachine(t, 0, "red-1", "10.0.1.10", "servers"), s.addMachine(t, 1, "red-1", "10.0.1.11", "servers")
	neighbor, routed := s.addMachine(t, 0, "red-1", "10.0.1.12", "red-open"), s.addMachine(t, 0, "red-2", "10.0.2.10", "red-open")
	gateway, nonMember := s.addMachine(t, 1, "red-2", "10.0.2.20"), s.addMachine(t, 1, "red-1", "10.0.1.13", "red-open")
	for _, server := range []*machine{primary, backup} {
		server.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: virtualIP.String() + "/32"}}
		s.applyIntent(t, intenttest.Put(server.port))
	}
	s.applyIntent(t, intenttest.Put(newPort("red-1", virtualIP, ""))) // It reserves the address.
	backup.waitForPing(t, neighbor)
	neighbor.requireConnection(t, backup, 80)

	t.Run("a pair's own MAC is reached", func(t *testing.T) {
		nested := &machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr("10.0.1.130"), port: &holdfastv1.Port{Id: "nested"}}
		backup.port.AllowedAddressPairs = append(backup.port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: "10.0.1.128/25", Mac: "02:00:00:00:00:77"})
		s.applyIntent(t, intenttest.Put(backup.port))
		backup.MustRun(t, "ip link add link eth0 name nested address 02:00:00:00:00:77 netns %s type macvlan", nested.GetPath())
		nested.MustRun(t, "ip address add %s/24 dev nested", nested.ip)
		nested.MustRun(t, "ip link set nested up")
		nested.startServers(t)
		neighbor.requireConnection(t, nested, 80)
	})
	t.Run("a port without port security forwards", func(t *testing.T) {
		foreignIP := netip.MustParseAddr("192.168.0.1")
		gateway.MustRun(t, "ip address add %s/32 dev lo", foreignIP)
		require.False(t, gateway.canSendDatagram(t, foreignIP, routed, silenceDuration))
		gateway.port.PortSecurityDisabled = true
		s.applyIntent(t, intenttest.Put(gateway.port))
		require.True(t, gateway.canSendDatagram(t, foreignIP, routed, deliveryTimeout))
		routed.requireConnection(t, gateway, 80)
	})

	stopPrimary := primary.startKeepalived(t, 254)
	neighbor.waitForHolder(t, virtualIP, primary)
	routed.waitForHolder(t, virtualIP, primary)
	backup.startKeepalived(t, 250)
	s.requireCommand(t, exitCheckFailed, "virtual IP", "trace %s %s", routed.port.Id, virtualIP)

	t.Run("a port without the pair cannot take the address", func(t *testing.T) {
		nonMember.MustRun(t, "ip address add %s/24 dev eth0", virtualIP)
		nonMember.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", virtualIP)
		routed.requireConnection(t, &machine{ip: virtualIP, port: primary.port}, 80)
	})
	t.Run("advertisements and traffic need no agent", func(t *testing.T) {
		for _, agent := range s.Agents {
			agent.Kill()
		}
		time.Sleep(4 * time.Second) // More than three advertisement intervals.
		require.False(t, backup.hasAddress(t, virtualIP))
		routed.requireConnection(t, &machine{ip: virtualIP, port: primary.port}, 80)
		for _, agent := range s.Agents {
			require.NoError(t, agent.Start())
		}
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("the address moves without a controller", func(t *testing.T) {
		for _, controller := range s.Controllers {
			controller.Kill()
		}
		start := time.Now()
		stopPrimary()
		neighbor.waitForHolder(t, virtualIP, backup)
		routed.waitForHolder(t, virtualIP, backup)
		t.Logf("both clients reached the backup %s after the primary was stopped", time.Since(start))
	})
}

func TestAddressPairsAreReachedFromAPhysicalNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s, ip := newProviderSite(t), netip.MustParseAddr("198.51.100.100")
	primary, backup := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 1, "public", "198.51.100.21", "red-open")
	private, standby := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	for server, ips := range map[*machine][]netip.Addr{primary: {ip}, backup: {ip, primary.ip}, standby: {private.ip}} {
		for _, pairIP := range ips {
			server.port.AllowedAddressPairs = append(server.port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: pairIP.String() + "/32"})
		}
		s.applyIntent(t, intenttest.Put(server.port))
	}
	floating := s.putFloatingIP(t, "198.51.100.10", private)

	t.Run("a port's IP that is also in another port's pair", func(t *testing.T) {
		s.outside.MustRun(t, "ip neighbor flush all")
		s.outside.requireConnection(t, primary, 80)
		s.outside.requireConnection(t, floating, 80)
	})
	t.Run("a virtual IP that its holder has not announced", func(t *testing.T) {
		primary.MustRun(t, "ip address add %s/24 dev eth0", ip)
		s.outside.requireConnection(t, &machine{ip: ip, port: primary.port}, 80)
	})
	t.Run("a virtual IP that moves", func(t *testing.T) {
		primary.MustRun(t, "ip address delete %s/24 dev eth0", ip)
		backup.MustRun(t, "ip address add %s/24 dev eth0", ip)
		backup.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", ip)
		s.outside.waitForHolder(t, ip, backup)
		primary.waitForHolder(t, ip, backup)
	})
}
