package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// requestLease runs BusyBox's DHCP client, and returns the lease as its script sees it.
func (m *machine) requestLease(t *testing.T, options string) string {
	t.Helper()
	script := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\necho \"$1: $ip/$mask, $router, $dns, $mtu, $lease, $staticroutes\"\n"), 0o700))
	output := m.MustRun(t, "busybox udhcpc -f -q -n -i eth0 -t 30 -T 1 -s %s %s", script, options)
	_, lease, _ := strings.Cut(output, "bound: ")
	return strings.TrimSpace(strings.Split(lease, "\n")[0])
}

func TestGuestsBoot(t *testing.T) {
	clustertest.RunInParallel(t)
	testGuestsBoot(t)
}

func testGuestsBoot(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Dhcp: &holdfastv1.DHCP{
		Gateway: "10.0.1.1", DnsServers: []string{"192.0.2.54", "192.0.2.53"}, Mtu: 1400, Routes: []*holdfastv1.Route{{Destination: "192.168.0.0/16", NextHop: "10.0.1.9"}},
	}}))
	client, withoutGroups := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11")
	server := s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	withoutGroups.port.Ips = append(withoutGroups.port.Ips, "10.0.1.5")
	s.applyIntent(t, intenttest.Put(withoutGroups.port))
	const options = "/24, 10.0.1.1, 192.0.2.54 192.0.2.53, 1400, 43200, 0.0.0.0/0 10.0.1.1 192.168.0.0/16 10.0.1.9"

	t.Run("routers answer pings and report an expired TTL", func(t *testing.T) {
		for _, arguments := range []string{"10.0.1.1", "10.0.2.1", "-t 1 10.0.1.1", "-t 1 10.0.2.1"} {
			client.MustRun(t, "ping -n -c 1 -W 30 %s", arguments)
		}
		output, err := client.Run("ping -n -c 1 -W 30 -t 1 %s", server.ip)
		require.Regexp(t, "From 10.0.1.1 .* Time to live exceeded", fmt.Sprintf("%s %v", output, err))
		require.False(t, client.canPing(&machine{ip: netip.MustParseAddr("10.0.2.99")}, ""), "an unassigned address")
		require.False(t, withoutGroups.canPing(&machine{ip: netip.MustParseAddr("10.0.1.1")}, ""), "no egress rule")
	})

	t.Run("a reused IP is announced", func(t *testing.T) {
		former := s.addMachine(t, 1, "red-1", "10.0.1.20", "red-open")
		client.waitForPing(t, former)
		s.applyIntent(t, intenttest.Delete(intent.KindPort, former.port.Id))
		former.port.Id, former.port.Mac = "successor", "02:00:00:00:00:99"
		start := time.Now()
		_, err := s.Commit(s.ctx, intenttest.Put(former.port))
		require.NoError(t, err)
		// The client sends nothing, so only an announcement can change its cache.
		ovstest.WaitUntil(t, "the client has the new MAC", func() bool {
			return strings.Contains(client.MustRun(t, "ip neighbor show %s", former.ip), former.port.Mac)
		})
		t.Logf("the guest had the new MAC %s after the submission", time.Since(start))
	})

	t.Run("a flood of requests is limited to its port", func(t *testing.T) {
		const floodCount = 3000
		socket, start := client.listenUDP(t, client.ip), time.Now()
		for range floodCount {
			_, err := socket.WriteTo(make([]byte, 300), &net.UDPAddr{IP: net.IPv4(10, 0, 1, 1), Port: 67})
			require.NoError(t, err)
			time.Sleep(50 * time.Microsecond)
		}
		require.Equal(t, "10.0.1.11"+options, withoutGroups.requestLease(t, ""))
		statistics := s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 meter-stats br-int meter=1")
		counts := regexp.MustCompile(`(?s)packet_in_count:(\d+).* packet_count:(\d+)`).FindStringSubmatch(statistics)
		require.NotNil(t, counts, statistics)
		receivedCount, _ := strconv.Atoi(counts[1])
		droppedCount, _ := strconv.Atoi(counts[2])
		require.Positive(t, droppedCount, statistics)
		require.LessOrEqual(t, float64(receivedCount-droppedCount), 110+50*time.Since(start).Seconds(), statistics)
	})

	t.Run("DHCP needs no controller", func(t *testing.T) {
		for _, controller := range s.Controllers {
			controller.Kill()
		}
		s.Agents[0].Kill()
		require.NoError(t, s.Agents[0].Start())
		require.Equal(t, "10.0.1.10"+options, client.requestLease(t, "-B -r 10.0.1.77"))
		output, err := server.Run("busybox udhcpc -f -q -n -i eth0 -t 1 -T 1 -s /bin/true")
		require.Error(t, err, "red-2 has no DHCP: %s", output)
	})
}
