package datagram

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listenOnFreePort repeats its choice of a TCP port if another process has that UDP port.
func listenOnFreePort(t *testing.T) (Socket, uint16) {
	for attempt := 0; ; attempt++ {
		listener, err := net.Listen("tcp", ":0")
		require.NoError(t, err)
		socket, err := Listen(listener.Addr())
		require.NoError(t, listener.Close())
		if !errors.Is(err, syscall.EADDRINUSE) || attempt == 100 {
			require.NoError(t, err)
			return socket, GetAddrPort(listener.Addr()).Port()
		}
	}
}

// A host with several addresses would otherwise answer from the one of its route.
func TestSocketSendsFromTheDialedAddress(t *testing.T) {
	socket, port := listenOnFreePort(t)
	defer socket.Close()
	dialed := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), port)
	client, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(dialed))
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Write([]byte("offer"))
	require.NoError(t, err)
	buffer := make([]byte, MaxSize)
	_, source, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)

	// The first packet has an invalid port, and must not hold back the others.
	route, invalid := newRoute(dialed.Addr(), source), newRoute(dialed.Addr(), netip.AddrPortFrom(source.Addr(), 0))
	socket.WritePackets([]Packet{{[]byte("lost"), invalid, nil}, {[]byte("first"), route, nil}, {[]byte("second"), route, nil}})
	require.NoError(t, client.SetReadDeadline(time.Now().Add(10*time.Second)))
	for _, expected := range []string{"first", "second"} {
		size, err := client.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer[:size]))
	}

	time.AfterFunc(10*time.Millisecond, func() { socket.Close() })
	_, _, err = socket.ReadFromUDPAddrPort(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
