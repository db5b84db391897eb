package ovscluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// announcementTimeout is below the time after which a periodic announcement or probe would hide a missing one.
const announcementTimeout = 12 * time.Second

// waitForOutput runs a command that sends no packet until its output contains expected.
func (m *machine) waitForOutput(t *testing.T, expected, commandLine string, arguments ...any) {
	t.Helper()
	output := ""
	for deadline := time.Now().Add(announcementTimeout); !strings.Contains(output, expected) && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		output = m.MustRun(t, commandLine, arguments...)
	}
	require.Contains(t, output, expected)
}

func (m *machine) waitForNeighbor(t *testing.T, ip netip.Addr, mac string) {
	t.Helper()
	m.waitForOutput(t, mac, "ip neighbor show %s", ip)
}

func (s *site) addPair(t *testing.T, m *machine, cidr, mac string) {
	m.port.AllowedAddressPairs = append(m.port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: cidr, Mac: mac})
	s.applyIntent(t, intenttest.Put(m.port))
}

// takeAddress announces ip once, as the new holder.
func (m *machine) takeAddress(t *testing.T, ip netip.Addr, formerHolder *machine) {
	if formerHolder != nil {
		formerHolder.MustRun(t, "ip address delete %s/24 dev eth0", ip)
	}
	m.MustRun(t, "ip address add %s/24 dev eth0", ip)
	m.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", ip)
}

// addContainer returns a machine on a macvlan device of m, which has announced its address.
func (m *machine) addContainer(t *testing.T, address, mac string) *machine {
	container := &machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr(address), port: &holdfastv1.Port{Id: address}}
	m.MustRun(t, "ip link add link eth0 name eth0 address %s netns %s type macvlan mode bridge", mac, container.GetPath())
	container.MustRun(t, "ip link set eth0 up")
	container.takeAddress(t, container.ip, nil)
	container.startServers(t)
	return container
}

func TestFloatingIPIsAnnouncedWhenAMigrationEnds(t *testing.T) {
	clustertest.RunInParallel(t)
	const floatingMAC = "0e:46:c6:33:64:0a"
	s := newProviderSite(t)
	cancelled, completed := s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	s.putFloatingIP(t, "198.51.100.10", cancelled)
	s.putFloatingIP(t, "198.51.100.11", completed)
	cancelled.port.MigrationTarget, completed.port.MigrationTarget = "hv-1", "hv-1"
	s.applyIntent(t, intenttest.Put(cancelled.port), intenttest.Put(completed.port))
	time.Sleep(17 * time.Second) // The next periodic announcements are 15 s later.

	// Either hypervisor may have answered the last ARP request.
	s.outside.MustRun(t, "bridge fdb replace %s dev host1 master dynamic", floatingMAC)
	s.outside.MustRun(t, "bridge fdb replace 0e:46:c6:33:64:0b dev host0 master dynamic")
	cancelled.port.MigrationTarget, completed.port.Hypervisor, completed.port.MigrationTarget = "", "hv-1", ""
	s.applyIntent(t, intenttest.Put(cancelled.port), intenttest.Put(completed.port))
	s.outside.waitForOutput(t, floatingMAC+" dev host0", "bridge fdb show")
	s.outside.waitForOutput(t, "0e:46:c6:33:64:0b dev host1", "bridge fdb show")
}

func TestPairWithItsOwnMACMigrates(t *testing.T) {
	clustertest.RunInParallel(t)
	const pairMAC = "02:aa:00:00:00:01"
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	client, guest := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open")
	s.addPair(t, guest, "10.0.1.100/32", pairMAC)
	guest.waitForPing(t, client)
	container := guest.addContainer(t, "10.0.1.100", pairMAC)
	client.requireConnection(t, container, 80)

	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	ovstest.WaitUntil(t, "the target knows the pair's MAC before the guest is there", func() bool {
		return strings.Contains(s.hosts[1].MustRun(t, "ovs-ofctl dump-flows br-int table=51"), pairMAC)
	})
	guest.switchHypervisor(t)
	require.True(t, client.canSendDatagram(t, client.ip, container, announcementTimeout))
}

func TestAdvertisementReachesAVirtualMAC(t *testing.T) {
	clustertest.RunInParallel(t)
	const virtualMAC, group = "00:00:5e:00:01:01", "224.0.0.18"
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	var sockets []net.PacketConn
	var machines []*machine
	for index, address := range []string{"10.0.1.10", "10.0.1.11", "10.0.1.12"} {
		m := s.addMachine(t, index%2, "red-1", address, "red-open")
		s.addPair(t, m, virtualIP.String()+"/32", virtualMAC)
		s.addPair(t, m, address+"/32", virtualMAC)
		machines = append(machines, m)
		// keepalived's use_vmac sends and listens on such a device.
		m.MustRun(t, "ip link add link eth0 name vrrp up address %s type macvlan mode private", virtualMAC)
		m.MustRun(t, "ip address add %s/32 dev vrrp", address)
		require.NoError(t, m.Enter(func() error {
			device, err := net.InterfaceByName("vrrp")
			if err != nil {
				return err
			}
			membership := &unix.IPMreqn{Multiaddr: netip.MustParseAddr(group).As4(), Ifindex: int32(device.Index)}
			config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
				return errors.Join(raw.Control(func(descriptor uintptr) {
					err = errors.Join(unix.BindToDevice(int(descriptor), "vrrp"), unix.SetsockoptIPMreqn(int(descriptor), unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, membership))
				}), err)
			}}
			socket, err := config.ListenPacket(t.Context(), "ip4:112", "0.0.0.0")
			sockets = append(sockets, socket)
			return errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0), os.WriteFile("/proc/sys/net/ipv4/conf/vrrp/rp_filter", []byte("0"), 0))
		}))
		t.Cleanup(func() { _ = sockets[index].Close() })
	}
	for _, receiver := range sockets[1:] {
		ovstest.WaitUntil(t, "the peer receives an advertisement", func() bool {
			_, err := sockets[0].WriteTo(make([]byte, 20), &net.IPAddr{IP: net.ParseIP(group)})
			require.NoError(t, err)
			require.NoError(t, receiver.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			_, _, err = receiver.ReadFrom(make([]byte, 100))
			return err == nil
		})
	}

	s.addPair(t, machines[0], "0.0.0.0/0", "")
	machines[0].sendARPRequests(t, 1000, netip.MustParseAddr(group))
	s.applyIntent(t, intenttest.Put(machines[0].port)) // The revalidation updates the counters.
	require.NotRegexp(t, `n_packets=\d{3}`, s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=60,arp"),
		"ARP for the group must not use up the meter of another hypervisor")
}

func TestVirtualIPMovesInAProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s, ip := newProviderSite(t), netip.MustParseAddr("198.51.100.100")
	var servers, clients [2]*machine
	for index := range servers {
		servers[index] = s.addMachine(t, index, "public", fmt.Sprint("198.51.100.2", index), "red-open")
		clients[index] = s.addMachine(t, index, "public", fmt.Sprint("198.51.100.3", index), "red-open")
		s.addPair(t, servers[index], ip.String()+"/32", "")
	}
	servers[0].takeAddress(t, ip, nil)
	for move := range 4 {
		holder, next := servers[move%2], servers[1-move%2]
		for _, client := range clients {
			client.waitForNeighborAfterPing(t, ip, holder)
		}
		next.takeAddress(t, ip, holder)
		time.Sleep(silenceDuration) // The former holder's switch may answer the announcement.
	}
}

// waitForNeighborAfterPing checks that m resolves ip to holder, and reaches it.
func (m *machine) waitForNeighborAfterPing(t *testing.T, ip netip.Addr, holder *machine) {
	t.Helper()
	m.canPing(&machine{ip: ip}, "")
	m.waitForNeighbor(t, ip, holder.port.Mac)
	m.waitForHolder(t, ip, holder)
}

func TestRestartedAgentFindsTheAddressesThatItsGuestHasTaken(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	ips := []netip.Addr{virtualIP, netip.MustParseAddr("10.0.1.130")}
	addServer := func(hostIndex int, address string) *machine {
		server := s.addMachine(t, hostIndex, "red-1", address, "red-open")
		s.addPair(t, server, "10.0.1.100/32", "")
		s.addPair(t, server, "10.0.1.128/25", "")
		return server
	}
	client, primary := s.addMachine(t, 0, "red-1", "10.0.1.12", "red-open"), addServer(0, "10.0.1.10")
	for _, ip := range ips {
		primary.takeAddress(t, ip, nil)
	}
	// Its hypervisor has missed the announcements.
	backup := addServer(1, "10.0.1.11")
	client.waitForPing(t, backup)
	s.Agents[1].Kill()
	for _, ip := range ips {
		primary.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", ip) // It postpones the periodic probe.
		client.waitForNeighborAfterPing(t, ip, primary)
		backup.takeAddress(t, ip, primary)
	}
	require.NoError(t, s.Agents[1].Start())
	for _, ip := range ips {
		client.waitForNeighbor(t, ip, backup.port.Mac)
	}
}

func TestPairsInAProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	guest, unfiltered := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 0, "public", "198.51.100.21")
	neighbor := s.addMachine(t, 0, "public", "198.51.100.22", "red-open")
	t.Run("a wide pair is reached from its own hypervisor", func(t *testing.T) {
		s.addPair(t, guest, "198.51.100.64/28", "")
		guest.MustRun(t, "ip address add 198.51.100.65/24 dev eth0")
		neighbor.requireConnection(t, &machine{ip: netip.MustParseAddr("198.51.100.65"), port: guest.port}, 80)
	})
	t.Run("a guest's announcement of its own address gets no answer", func(t *testing.T) {
		mac, err := net.ParseMAC(guest.port.Mac)
		require.NoError(t, err)
		// An answer has the address as both its sender and its target, and the guest's MAC as its target.
		address := netip.MustParseAddr("198.51.100.65").AsSlice()
		stop := guest.countFrames(t, slices.Concat([]byte{0, 2}, mac, address, mac, address))
		guest.MustRun(t, "busybox arping -U -c 2 -I eth0 198.51.100.65")
		require.Zero(t, stop())
	})
	t.Run("further MACs reach a physical machine", func(t *testing.T) {
		s.addPair(t, guest, "198.51.100.100/32", "02:aa:00:00:00:01")
		unfiltered.port.PortSecurityDisabled = true
		s.applyIntent(t, intenttest.Put(unfiltered.port))
		for _, container := range []*machine{guest.addContainer(t, "198.51.100.100", "02:aa:00:00:00:01"), unfiltered.addContainer(t, "198.51.100.101", "02:aa:00:00:00:02")} {
			container.requireConnection(t, s.outside, 80)
			s.outside.requireConnection(t, container, 80)
			container.requireConnection(t, neighbor, 80)
			neighbor.MustRun(t, "ip neighbor flush all")
			neighbor.requireConnection(t, container, 80)
		}
		require.NotContains(t, s.outside.MustRun(t, "bridge fdb show"), "02:aa:")
	})
	t.Run("a wide pair takes no port's IP", func(t *testing.T) {
		s.outside.requireConnection(t, neighbor, 80)
		unfiltered.MustRun(t, "ip address add %s/32 dev eth0", neighbor.ip)
		// Linux ignores a change within a second of the last.
		_, err := unfiltered.Run("busybox arping -c 3 -w 3 -I eth0 -s %s %s", neighbor.ip, s.outside.ip)
		require.ErrorContains(t, err, "exit status 1", "no request may be answered")
		require.Contains(t, s.outside.MustRun(t, "ip neighbor show %s", neighbor.ip), neighbor.port.Mac)
	})
	t.Run("broadcast and multicast stay inside", func(t *testing.T) {
		marker := []byte("a guest's broadcast")
		stop := s.outside.countFrames(t, marker)
		for _, sender := range []*machine{neighbor, unfiltered} {
			for _, destination := range []string{"255.255.255.255:68", "198.51.100.255:68", "224.0.0.251:5353"} {
				_, err := sender.listenUDP(t, sender.ip).WriteToUDPAddrPort(marker, netip.MustParseAddrPort(destination))
				require.NoError(t, err)
			}
			require.True(t, sender.canSendDatagram(t, sender.ip, s.outside, deliveryTimeout))
		}
		time.Sleep(silenceDuration)
		require.Zero(t, stop())
	})
}

func TestPortWithTheAddressOfAFloatingIPIsAnnounced(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	client := s.addMachine(t, 1, "public", "198.51.100.20", "red-open")
	floating := s.putFloatingIP(t, "198.51.100.10", s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"))
	client.requireConnection(t, floating, 80)
	successor := newPort("public", floating.ip, "hv-0")
	s.applyIntent(t, intenttest.Delete(intent.KindFloatingIP, floating.ip.String()), intenttest.Put(successor))
	client.waitForNeighbor(t, floating.ip, successor.Mac)
}

func TestReservationOfAVirtualIPIsAnnouncedOnlyOnceItIsBound(t *testing.T) {
	clustertest.RunInParallel(t)
	s, reservation := newSite(t), newPort("red-1", virtualIP, "")
	s.applyIntent(t, append(newTenant("red"), intenttest.Put(reservation))...)
	client, server := s.addMachine(t, 0, "red-1", "10.0.1.12", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	s.addPair(t, server, virtualIP.String()+"/32", "")
	server.takeAddress(t, virtualIP, nil)
	client.waitForNeighborAfterPing(t, virtualIP, server)
	mac, err := net.ParseMAC(reservation.Mac)
	require.NoError(t, err)
	stop := client.countFrames(t, mac)
	s.applyIntent(t, intenttest.Delete(intent.KindPort, reservation.Id))
	s.applyIntent(t, intenttest.Put(reservation))
	time.Sleep(silenceDuration)
	require.Zero(t, stop(), "frames with the MAC of the unbound port")

	reservation.Hypervisor = "hv-1"
	s.applyIntent(t, intenttest.Put(reservation))
	client.waitForNeighbor(t, virtualIP, reservation.Mac)
}
