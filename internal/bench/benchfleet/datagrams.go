package benchfleet

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// relayedConnection is the agent's end of a relay, with the addresses of the TCP connection behind it.
type relayedConnection struct {
	net.Conn
	socket net.Conn
}

func (c relayedConnection) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c relayedConnection) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// dialDatagram is the agent's DialDatagram.
func (h *host) dialDatagram(controller agent.Controller, connection net.Conn) (net.Conn, error) {
	socket, err := sockets.GetNetwork(h.lifetime).DialDatagrams(connection)
	if err != nil {
		return nil, err
	}
	return &filteredSocket{socket, h, controller.Name}, nil
}

// hasInjectedFault spares each datagram a cache miss until this process gets its first fault.
var hasInjectedFault atomic.Bool

// filteredSocket drops the datagrams of both directions while a fault separates host from controller.
type filteredSocket struct {
	net.Conn
	host       *host
	controller string
}

// AddToPrefetchList implements prefetch.Source.
func (s *filteredSocket) AddToPrefetchList(list *prefetch.List) { list.AddObjects(s.Conn) }

// SyscallConn gives the agent the arrival times of its datagrams.
func (s *filteredSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (s *filteredSocket) isBlocked() bool {
	if !hasInjectedFault.Load() {
		return false
	}
	s.host.networkMutex.Lock()
	defer s.host.networkMutex.Unlock()
	return !s.host.canReach(s.controller) || s.host.link != nil && s.host.link.IsBlocked()
}

func (s *filteredSocket) Read(buffer []byte) (int, error) {
	for {
		size, err := s.Conn.Read(buffer)
		if err != nil || !s.isBlocked() {
			return size, err
		}
	}
}

func (s *filteredSocket) Write(packet []byte) (int, error) {
	if s.isBlocked() {
		return len(packet), nil
	}
	return s.Conn.Write(packet)
}
