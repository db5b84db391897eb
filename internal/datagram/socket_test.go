package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A host with several addresses would otherwise answer from the one of its route.
func TestSocketSendsFromTheDialedAddress(t *testing.T) {
	listener, err := net.Listen("tcp", ":0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := Listen(listener.Addr())
	require.NoError(t, err)
	defer socket.Close()
	dialed := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), GetAddrPort(listener.Addr()).Port())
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
