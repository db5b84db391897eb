package ovscluster

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// metadataAddress replaces the default one in all tests with packets, so that none can reach the service of the machine that runs them.
var metadataAddress = netip.MustParseAddr("192.0.2.80")

const metadataSecret = "shared secret"

// largeUserData has 64 KiB, the most that Nova accepts.
var largeUserData = strings.Repeat("0123456789abcdef", 4096)

// startMetadataAPI returns the flags of an agent for a server that checks the signature as Nova does, and then calls handler.
func startMetadataAPI(t *testing.T, handler http.HandlerFunc) (flags []string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		signature := hmac.New(sha256.New, []byte(metadataSecret))
		signature.Write([]byte(request.Header.Get("X-Instance-ID")))
		if hex.EncodeToString(signature.Sum(nil)) != request.Header.Get("X-Instance-ID-Signature") {
			http.Error(writer, "invalid signature", http.StatusForbidden)
			return
		}
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(metadataSecret+"\n"), 0o600))
	return []string{"--metadata-url", server.URL, "--metadata-secret-file", secretFile}
}

func describeInstance(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/user_data" {
		_, _ = io.WriteString(writer, largeUserData)
		return
	}
	_, _ = fmt.Fprintf(writer, "%s of %s at %s", request.Header.Get("X-Instance-ID"), request.Header.Get("X-Tenant-ID"), request.Header.Get("X-Forwarded-For"))
}

func newMetadataSite(t *testing.T, handler http.HandlerFunc) *site {
	s, flags := newSiteWithoutAgents(t), startMetadataAPI(t, handler)
	for _, host := range s.hosts {
		_, err := s.AddAgent(host, flags...)
		require.NoError(t, err)
	}
	require.NoError(t, s.WaitForVersion(s.ctx, 1))
	return s
}

func newMetadataNetwork(id, tenant string, dhcp *holdfastv1.DHCP) *holdfastv1.Network {
	return &holdfastv1.Network{Id: id, Tenant: tenant, Cidrs: []string{"10.0.1.0/24"}, Dhcp: dhcp, Metadata: true, MetadataAddress: metadataAddress.String()}
}

// sendMetadataRequest connects from source, whose zero value leaves the address to the kernel.
func (m *machine) sendMetadataRequest(source netip.AddrPort, path string, timeout time.Duration) (connection net.Conn, err error) {
	dialer := net.Dialer{Timeout: timeout, LocalAddr: net.TCPAddrFromAddrPort(source)}
	service := metadataAddress
	if m.ip.Is6() {
		// Package net caches the names of interfaces across namespaces.
		index, err := m.Run("ip -oneline link show eth0")
		if err != nil {
			return nil, err
		}
		index, _, _ = strings.Cut(index, ":")
		service = netip.MustParseAddr("fe80::" + metadataAddress.String()).WithZone(index)
	}
	if err := m.Enter(func() error {
		connection, err = dialer.Dial(selectFamily("tcp", service), netip.AddrPortFrom(service, 80).String())
		return err
	}); err != nil {
		return nil, err
	}
	_ = connection.SetDeadline(time.Now().Add(timeout)) // A failure shows in the write.
	if _, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, metadataAddress); err != nil {
		_ = connection.Close()
	}
	return connection, err
}

func readMetadataResponse(connection net.Conn, err error) (string, error) {
	if err != nil {
		return "", err
	}
	defer connection.Close()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("status %s: %s", response.Status, body)
	}
	return string(body), err
}

func (m *machine) requireMetadata(t *testing.T, path, expected string) {
	t.Helper()
	body, err := readMetadataResponse(m.sendMetadataRequest(netip.AddrPort{}, path, deliveryTimeout))
	require.NoError(t, err)
	require.Equal(t, expected, body)
}

// addMetadataRoute installs the route that DHCP offers.
func (m *machine) addMetadataRoute(t *testing.T) {
	m.MustRun(t, "ip route add %s dev eth0", metadataAddress)
}

func TestMetadata(t *testing.T) {
	clustertest.RunInParallel(t)
	testMetadata(t)
}

func testMetadata(t *testing.T) {
	s := newMetadataSite(t, describeInstance)
	// The network "red-1" has a router, and "blue" has neither a router nor a gateway. No port has a group.
	red := newMetadataNetwork("red-1", "red", &holdfastv1.DHCP{Gateway: "10.0.1.1"})
	s.applyIntent(t, append(newTenant("red"), intenttest.Put(red), intenttest.Put(newMetadataNetwork("blue", "blue", &holdfastv1.DHCP{})))...)
	first, second := s.createMachine(t, 0, "red-1", "10.0.1.10"), s.createMachine(t, 0, "blue", "10.0.1.10")
	first.port.InstanceId = "6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10"
	second.addMetadataRoute(t)
	firstData, secondData := first.port.InstanceId+" of red at 10.0.1.10", second.port.Id+" of blue at 10.0.1.10"

	t.Run("the first packet after the port is active gets an answer", func(t *testing.T) {
		for m, expected := range map[*machine]string{first: firstData, second: secondData} {
			s.hosts[0].Namespace.MustRun(t, "ip link set %s up", m.device)
			s.hosts[0].MustRun(t, "ovs-vsctl add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=%s", m.device, m.port.Id)
			_, err := s.Commit(s.ctx, intenttest.Put(m.port))
			require.NoError(t, err)
			s.requireCommand(t, 0, "", "wait %s", m.port.Id)
			m.requireMetadata(t, "/", expected)
			require.Regexp(t, `TcpExtTCPSynRetrans +0 `, m.MustRun(t, "nstat -asz TcpExtTCPSynRetrans"))
		}
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	})

	t.Run("DHCP offers a route on the link, and keeps the default route", func(t *testing.T) {
		require.Equal(t, "10.0.1.10/24, 10.0.1.1, , 1450, 43200, 192.0.2.80/32 0.0.0.0 0.0.0.0/0 10.0.1.1", first.requestLease(t, ""))
		require.Equal(t, "10.0.1.10/24, , , 1450, 43200, 169.254.0.67/32 0.0.0.0 192.0.2.80/32 0.0.0.0", second.requestLease(t, ""))
	})

	t.Run("equal addresses and port numbers in two networks", func(t *testing.T) {
		source := netip.AddrPortFrom(first.ip, 20000)
		firstConnection, firstErr := first.sendMetadataRequest(source, "/", deliveryTimeout)
		body, err := readMetadataResponse(second.sendMetadataRequest(source, "/", deliveryTimeout))
		require.NoError(t, err)
		require.Equal(t, secondData, body)
		body, err = readMetadataResponse(firstConnection, firstErr)
		require.NoError(t, err)
		require.Equal(t, firstData, body)
	})

	t.Run("user data arrives at any MTU", func(t *testing.T) {
		for _, mtu := range []int{576, 1280, 8950, 1400} {
			s.hosts[0].Namespace.MustRun(t, "ip link set %s mtu %d", second.device, mtu)
			second.MustRun(t, "ip link set eth0 mtu %d", mtu)
			second.requireMetadata(t, "/user_data", largeUserData)
		}
	})

	t.Run("only the port's own IPs are served", func(t *testing.T) {
		second.port.Ips = append(second.port.Ips, "10.0.1.11")
		second.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.0.1.12/32"}}
		s.applyIntent(t, intenttest.Put(second.port))
		second.MustRun(t, "ip address add 10.0.1.11/24 dev eth0")
		second.MustRun(t, "ip address add 10.0.1.12/24 dev eth0")
		body, err := readMetadataResponse(second.sendMetadataRequest(netip.MustParseAddrPort("10.0.1.11:0"), "/", deliveryTimeout))
		require.NoError(t, err)
		require.Equal(t, second.port.Id+" of blue at 10.0.1.11", body)
		_, err = second.sendMetadataRequest(netip.MustParseAddrPort("10.0.1.12:0"), "/", silenceDuration)
		require.ErrorContains(t, err, "timeout")
	})

	t.Run("guests without IPv4 and with equal link-local addresses", func(t *testing.T) {
		for _, tenant := range []string{"green", "yellow"} {
			network := newMetadataNetwork(tenant, tenant, nil)
			network.Cidrs = []string{"2001:db8:1::/64"}
			s.applyIntent(t, intenttest.Put(network))
			guest := s.createMachine(t, 0, tenant, "10.0.1.10").configureIPv6(t)
			guest.port.Ips = guest.port.Ips[1:]
			s.plugMachine(t, guest, 0)
			guest.waitForLinkLocal(t)
			guest.requireMetadata(t, "/", fmt.Sprintf("%s of %s at %s", guest.port.Id, tenant, getLinkLocal(guest.port.Mac)))
			guest.MustRun(t, "ip -6 address flush dev eth0 scope link")
			guest.MustRun(t, "ip address add fe80::1234/64 dev eth0 nodad")
			guest.MustRun(t, "ip neighbor flush dev eth0")
			guest.requireMetadata(t, "/", fmt.Sprintf("%s of %s at fe80::1234", guest.port.Id, tenant))
			guest.requireMetadata(t, "/user_data", largeUserData)
		}
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	})

	t.Run("the network turns it off and on", func(t *testing.T) {
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: red.Id, Tenant: red.Tenant, Cidrs: red.Cidrs}))
		_, err := first.sendMetadataRequest(netip.AddrPort{}, "/", silenceDuration)
		require.ErrorContains(t, err, "timeout")
		s.applyIntent(t, intenttest.Put(red))
		first.requireMetadata(t, "/", firstData)
	})

	t.Run("a deleted device is replaced", func(t *testing.T) {
		device := strings.TrimSpace(s.hosts[0].MustRun(t, "ovs-vsctl --bare --columns=name find Interface ofport_request=64999"))
		s.hosts[0].Namespace.MustRun(t, "ip link delete %s", device)
		first.requireMetadata(t, "/", firstData)
	})

	t.Run("a device whose inner end is down is replaced", func(t *testing.T) {
		device := strings.TrimSpace(s.hosts[0].MustRun(t, "ovs-vsctl --bare --columns=name find Interface ofport_request=64999"))
		s.hosts[0].Namespace.MustRun(t, "ip link set %s down", strings.Replace(device, "hfmeta-", "hfprox-", 1))
		first.requireMetadata(t, "/", firstData)
		require.NotContains(t, s.hosts[0].Namespace.MustRun(t, "ip -oneline link"), device)
	})

	t.Run("a restart without controllers writes no flow", func(t *testing.T) {
		writes := s.getSwitch(t, 0)
		for _, controller := range s.Controllers {
			controller.Kill()
		}
		s.Agents[0].Kill()
		require.NoError(t, s.Agents[0].Start())
		first.requireMetadata(t, "/", firstData)
		ovstest.WaitUntil(t, "the agent answers", func() bool { _, err := s.Agents[0].GetSwitch(s.ctx); return err == nil })
		restarted := s.getSwitch(t, 0)
		require.Equal(t, writes.Adds+writes.Modifies+writes.Deletes, restarted.Adds+restarted.Modifies+restarted.Deletes)
		require.Equal(t, 1, strings.Count(s.hosts[0].MustRun(t, "ovs-vsctl list-ports br-int"), "hfmeta-"))
	})
}

func TestMetadataAcrossAMigrationAndAFlood(t *testing.T) {
	clustertest.RunInParallel(t)
	var floodCount atomic.Int64
	s := newMetadataSite(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/flood" {
			floodCount.Add(1)
		}
		describeInstance(writer, request)
	})
	s.applyIntent(t, append(newTenant("red"), intenttest.Put(newMetadataNetwork("red-1", "red", nil)))...)
	guest, flooder := s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11")
	guest.addMetadataRoute(t)
	guest.MustRun(t, "bridge link set dev link0 learning off") // The guest's bridge would keep the service's MAC on that link.
	var workers sync.WaitGroup
	var isDone atomic.Bool
	start := time.Now()
	for range 64 {
		workers.Go(func() {
			for ; !isDone.Load(); time.Sleep(10 * time.Millisecond) {
				_, _ = readMetadataResponse(flooder.sendMetadataRequest(netip.AddrPort{}, "/flood", time.Second))
			}
		})
	}
	// A connection does not move with the guest, so the move waits for the current request.
	var requestMutex sync.Mutex
	var requestCount atomic.Int64
	workers.Go(func() {
		for ; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
			requestMutex.Lock()
			body, err := readMetadataResponse(guest.sendMetadataRequest(netip.AddrPort{}, "/", deliveryTimeout))
			requestMutex.Unlock()
			assert.NoError(t, err, "request %d", requestCount.Load())
			assert.Equal(t, guest.port.Id+" of red at 10.0.1.10", body)
			requestCount.Add(1)
		}
	})
	defer workers.Wait()
	defer isDone.Store(true)
	waitForRequests := func() {
		expectedCount := requestCount.Load() + 20
		ovstest.WaitUntil(t, "the guest has 20 more answers", func() bool { return requestCount.Load() >= expectedCount })
	}
	waitForRequests()
	migrating := guest.port.CloneVT()
	migrating.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(migrating))
	s.requireCommand(t, 0, "", "wait %s", guest.port.Id)
	openConnection, err := guest.dialTCP(metadataAddress, 80, deliveryTimeout)
	require.NoError(t, err)
	defer openConnection.Close()
	requestMutex.Lock()
	guest.switchHypervisor(t)
	requestMutex.Unlock()
	require.ErrorIs(t, exchangeData(openConnection, 1, deliveryTimeout), syscall.ECONNRESET, "the target's proxy resets a connection of the source's")
	waitForRequests()
	migrating.Hypervisor, migrating.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(migrating))
	waitForRequests()
	require.Positive(t, floodCount.Load())
	require.LessOrEqual(t, float64(floodCount.Load()), 200+50*time.Since(start).Seconds(), "requests of the flood that reached the API")
}

func TestMetadataAnswerDoesNotReachTheNextPortOfAnInterface(t *testing.T) {
	clustertest.RunInParallel(t)
	received, release := make(chan struct{}), make(chan struct{})
	s := newMetadataSite(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			close(received)
			<-release
		}
		describeInstance(writer, request)
	})
	s.applyIntent(t, intenttest.Put(newMetadataNetwork("red", "red", nil)), intenttest.Put(newMetadataNetwork("blue", "blue", nil)))
	guest := s.addMachine(t, 0, "red", "10.0.1.10")
	guest.addMetadataRoute(t)
	pending, pendingErr := guest.sendMetadataRequest(netip.AddrPort{}, "/slow", deliveryTimeout)
	require.NoError(t, pendingErr)
	<-received
	// The next guest has the same addresses, interface and open connection.
	successor := guest.port.CloneVT()
	successor.Network = "blue"
	s.applyIntent(t, intenttest.Delete(intent.KindPort, guest.port.Id))
	s.applyIntent(t, intenttest.Put(successor))
	close(release)
	guest.requireMetadata(t, "/", successor.Id+" of blue at 10.0.1.10")
	require.NoError(t, pending.SetDeadline(time.Now().Add(silenceDuration)))
	body, err := readMetadataResponse(pending, nil)
	require.Error(t, err, "the former port's request got the answer %q", body)
}

func TestPortWithMetadataIsDownWithoutAProxy(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, intenttest.Put(newMetadataNetwork("red", "red", nil)))
	guest := s.addMachine(t, 0, "red", "10.0.1.10")
	s.waitForCommand(t, exitCheckFailed, "the agent has no --metadata-url", "wait %s --timeout 1s", guest.port.Id)
}

// The userspace datapath can drop tunnel packets whenever a device of the host comes or goes.
func TestRestartOfAnAgentWithMetadataLosesNoPacket(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newMetadataSite(t, describeInstance)
	s.applyIntent(t, newTenant("red")...)
	sender, receiver := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	sender.waitForPing(t, receiver)
	devices, stop := s.hosts[0].Namespace.MustRun(t, "ip -oneline link"), sender.startStream(t, receiver)
	require.Contains(t, devices, "hfmeta-")
	for range 8 {
		s.Agents[0].Kill()
		require.NoError(t, s.Agents[0].Start())
		time.Sleep(silenceDuration)
	}
	require.Zero(t, stop().lostCount, "packets were lost")
	require.Equal(t, devices, s.hosts[0].Namespace.MustRun(t, "ip -oneline link"))
}
