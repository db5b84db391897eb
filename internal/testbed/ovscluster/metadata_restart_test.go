package ovscluster

import (
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestNextAgentResetsTheOpenMetadataRequests(t *testing.T) {
	clustertest.RunInParallel(t)
	received := make(chan struct{}, 2)
	s := newMetadataSite(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			received <- struct{}{}
			<-request.Context().Done()
		}
		describeInstance(writer, request)
	})
	ipv6Network := newMetadataNetwork("green", "green", nil)
	ipv6Network.Cidrs = []string{"2001:db8:1::/64"}
	s.applyIntent(t, intenttest.Put(newMetadataNetwork("red", "red", nil)), intenttest.Put(ipv6Network))
	ipv4Guest, ipv6Guest := s.addMachine(t, 0, "red", "10.0.1.10"), s.createMachine(t, 0, "green", "10.0.1.10").configureIPv6(t)
	ipv4Guest.addMetadataRoute(t)
	ipv6Guest.port.Ips = ipv6Guest.port.Ips[1:]
	s.plugMachine(t, ipv6Guest, 0)
	ipv6Guest.waitForLinkLocal(t)

	var pending []net.Conn
	for _, guest := range []*machine{ipv4Guest, ipv6Guest} {
		connection, err := guest.sendMetadataRequest(netip.AddrPort{}, "/slow", deliveryTimeout)
		require.NoError(t, err)
		// A keepalive probe or a retransmission of the request would get a reset from any agent.
		require.NoError(t, connection.(*net.TCPConn).SetKeepAlive(false))
		select {
		case <-received:
		case <-time.After(deliveryTimeout):
			require.Fail(t, "the request has not reached the metadata API")
		}
		ovstest.WaitUntil(t, "the request is acknowledged", func() bool { return countUnacknowledgedBytes(t, connection) == 0 })
		pending = append(pending, connection)
	}
	s.Agents[0].Kill()
	<-s.Agents[0].Done()
	require.NoError(t, s.Agents[0].Start())
	for _, connection := range pending {
		require.NoError(t, connection.SetDeadline(time.Now().Add(deliveryTimeout)))
		_, err := readMetadataResponse(connection, nil)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
	ipv4Guest.requireMetadata(t, "/", ipv4Guest.port.Id+" of red at 10.0.1.10")
}

func countUnacknowledgedBytes(t *testing.T, connection net.Conn) (byteCount int) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { byteCount, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }))
	require.NoError(t, err)
	return byteCount
}
