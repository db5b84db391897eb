package session

import (
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAbandonedConnectionGetsNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	server := newTestServer()
	require.True(t, server.admitHandshake(t.Context(), accepted))

	require.NoError(t, dialed.Close())
	_, err = io.ReadAll(accepted)
	require.NoError(t, err)
	require.False(t, server.admitHandshake(t.Context(), accepted))
}

// agentDialTimeout is the time after which an agent closes a connection without a handshake.
const agentDialTimeout = 5 * time.Second

// dialedSocket is a connection whose ClientHello arrived at dialTime.
type dialedSocket struct {
	syscall.RawConn
	dialTime time.Time
}

func (s dialedSocket) GetTCPInfo() (*unix.TCPInfo, error) {
	age := time.Since(s.dialTime)
	info := &unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Last_data_recv: uint32(age.Milliseconds())}
	if age >= agentDialTimeout {
		info.State = unix.BPF_TCP_CLOSE_WAIT
	}
	return info, nil
}

type dialedConn struct {
	net.Conn
	socket dialedSocket
}

func (c dialedConn) SyscallConn() (syscall.RawConn, error) { return c.socket, nil }

func TestHandshakesCompleteWhileDialsExceedTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeRate, dialInterval, handshakeDuration = 25, 5 * time.Millisecond, 100 * time.Millisecond
		server, start, completedCount := newTestServer(), time.Now(), 0
		server.handshakeLimiter.SetLimit(handshakeRate)
		for dialTime := start; time.Since(start) < time.Minute; dialTime = dialTime.Add(dialInterval) {
			time.Sleep(time.Until(dialTime))
			isAdmitted := server.admitHandshake(t.Context(), dialedConn{socket: dialedSocket{dialTime: dialTime}})
			if isAdmitted && time.Since(dialTime)+handshakeDuration < agentDialTimeout {
				completedCount++
			}
		}
		require.InDelta(t, handshakeRate*60, completedCount, 2*handshakeBurst)
	})
}
