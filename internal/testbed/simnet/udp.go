package simnet

import (
	"bytes"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// datagramBufferLength is the number of full datagrams in Linux's default receive buffer.
const datagramBufferLength = 128

type receivedDatagram struct {
	data   []byte
	source netip.AddrPort
}

// DatagramSocket is a UDP socket. It is a net.Conn if DialDatagrams has created it.
type DatagramSocket struct {
	process       *Process
	local, remote netip.AddrPort
	received      []receivedDatagram
	readers       *waiter
	isClosed      bool
}

// ListenDatagrams opens port.
func (p *Process) ListenDatagrams(port uint16) (*DatagramSocket, error) {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	return p.openDatagramSocket(port, netip.AddrPort{})
}

// DialDatagrams opens an ephemeral port whose Write sends to remote.
func (p *Process) DialDatagrams(remote netip.AddrPort) (*DatagramSocket, error) {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	return p.openDatagramSocket(p.host.allocatePort(), remote)
}

func (p *Process) openDatagramSocket(port uint16, remote netip.AddrPort) (*DatagramSocket, error) {
	if p.isKilled || p.host.datagramSockets[port] != nil {
		return nil, syscall.EADDRINUSE
	}
	s := &DatagramSocket{process: p, local: netip.AddrPortFrom(p.host.Address, port), remote: remote, readers: newWaiter(p.host.network)}
	p.host.datagramSockets[port], p.sockets[s] = s, true
	return s, nil
}

// WriteToUDPAddrPort never blocks.
func (s *DatagramSocket) WriteToUDPAddrPort(data []byte, remote netip.AddrPort) (int, error) {
	s.readers.L.Lock()
	defer s.readers.L.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	host, sent := s.process.host, receivedDatagram{bytes.Clone(data), s.local}
	destination := host.network.hosts[remote.Addr()]
	host.sentBytes[Service{IsUDP: true, Port: min(s.local.Port(), remote.Port())}] += int64(udpHeaderSize + len(data))
	host.sendPacket(destination, udpHeaderSize+len(data), func() {
		if receiver := destination.datagramSockets[remote.Port()]; receiver != nil && len(receiver.received) < datagramBufferLength {
			receiver.received = append(receiver.received, sent)
			receiver.readers.Signal()
		}
	})
	return len(data), nil
}

// ReadFromUDPAddrPort returns the next datagram.
func (s *DatagramSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	s.readers.L.Lock()
	defer s.readers.L.Unlock()
	err := s.readers.waitUntil(func() bool { return s.isClosed || len(s.received) > 0 })
	if s.isClosed {
		err = net.ErrClosed
	}
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	first := s.received[0]
	s.received = s.received[1:]
	return copy(buffer, first.data), first.source, nil
}

func (s *DatagramSocket) Read(buffer []byte) (int, error) {
	count, _, err := s.ReadFromUDPAddrPort(buffer)
	return count, err
}

func (s *DatagramSocket) Write(data []byte) (int, error) { return s.WriteToUDPAddrPort(data, s.remote) }

func (s *DatagramSocket) Close() error {
	s.readers.L.Lock()
	defer s.readers.L.Unlock()
	s.abort()
	return nil
}

func (s *DatagramSocket) abort() {
	if !s.isClosed {
		s.isClosed = true
		delete(s.process.host.datagramSockets, s.local.Port())
		delete(s.process.sockets, s)
		s.readers.Broadcast()
	}
}

func (s *DatagramSocket) LocalAddr() net.Addr                  { return net.UDPAddrFromAddrPort(s.local) }
func (s *DatagramSocket) RemoteAddr() net.Addr                 { return net.UDPAddrFromAddrPort(s.remote) }
func (s *DatagramSocket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
func (s *DatagramSocket) SetWriteDeadline(time.Time) error     { return nil }
func (s *DatagramSocket) SetReadDeadline(deadline time.Time) error {
	return s.readers.setDeadline(deadline)
}
