package connlimit

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fixture struct {
	t        *testing.T
	listener *Listener
	accepted chan net.Conn
}

func startListener(t *testing.T, limits Limits) *fixture {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := NewListener(inner, limits)
	t.Cleanup(func() { listener.Close() })
	f := &fixture{t, listener, make(chan net.Conn, 16)}
	go func() {
		for server, err := listener.Accept(); err == nil; server, err = listener.Accept() {
			f.accepted <- server
		}
	}()
	return f
}

func (f *fixture) dial() net.Conn {
	client, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { client.Close() })
	require.NoError(f.t, client.SetDeadline(time.Now().Add(time.Minute)))
	return client
}

func (f *fixture) connect() (client, server net.Conn) { return f.dial(), <-f.accepted }

func (f *fixture) requireClosed(client net.Conn) {
	f.t.Helper()
	_, err := io.ReadAll(client)
	require.NoError(f.t, err)
}

func (f *fixture) requireOpen(server net.Conn) {
	f.t.Helper()
	_, err := server.Write([]byte{0})
	require.NoError(f.t, err)
}

func TestFullListenerEvictsTheOldestUnprotectedConnection(t *testing.T) {
	f := startListener(t, Limits{MaxConnections: 3, MaxUnprotected: 3, MaxProtectedPerIdentity: 1})
	firstClient, first := f.connect()
	secondClient, second := f.connect()
	_, third := f.connect()
	Protect(tls.Server(first, nil), "a")
	Protect(second, "a") // The identity is at its limit.
	_, fourth := f.connect()
	f.requireClosed(secondClient)

	Protect(third, "b")
	Protect(fourth, "c")
	f.requireClosed(f.dial())
	f.requireOpen(first)

	Unprotect(first)
	_, fifth := f.connect()
	f.requireClosed(firstClient)
	require.NoError(t, third.Close())
	f.connect()
	f.requireOpen(fifth)
	require.EqualValues(t, 3, f.listener.GetDroppedCount())
}

func TestUnprotectedConnectionsHaveTheirOwnLimit(t *testing.T) {
	f := startListener(t, Limits{MaxConnections: 10, MaxUnprotected: 1, MaxProtectedPerIdentity: 1})
	client, _ := f.connect()
	_, server := f.connect()
	f.requireClosed(client)
	f.requireOpen(server)
}

func TestSuspendedListenerClosesEveryConnection(t *testing.T) {
	f := startListener(t, Limits{MaxConnections: 3, MaxUnprotected: 3, MaxProtectedPerIdentity: 1})
	protectedClient, protected := f.connect()
	Protect(protected, "a")
	unprotectedClient, _ := f.connect()
	f.listener.SetSuspended(true)
	for _, client := range []net.Conn{protectedClient, unprotectedClient, f.dial()} {
		f.requireClosed(client)
	}
	f.listener.SetSuspended(false)
	_, later := f.connect()
	f.requireOpen(later)
}
