package datagram

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// Route is the pair of addresses of a session's datagrams. It is immutable.
type Route struct {
	Remote  netip.AddrPort
	address *net.UDPAddr
	// control sets the source address: an agent's socket accepts only the one that it has dialed.
	control []byte
}

func newRoute(local netip.Addr, remote netip.AddrPort) *Route {
	route := &Route{Remote: remote, address: net.UDPAddrFromAddrPort(remote)}
	if local.Is4() {
		route.control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	} else {
		route.control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
	}
	return route
}

// Packet is one datagram to send.
type Packet struct {
	Data  []byte
	Route *Route
}

// Counts are events of senders.
type Counts struct {
	// Segments counts the messages that went to the connection.
	Segments                               uint64
	FollowUps, Retransmissions, PathProbes uint64
	Fallbacks                              uint64
}

// Batch collects the datagrams for one system call. The zero value is empty.
type Batch struct {
	Packets []Packet
	Counts  Counts
	buffer  []byte
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	clear(b.Packets)
	*b = Batch{Packets: b.Packets[:0], buffer: b.buffer[:0]}
}

// Socket is a controller's UDP socket.
type Socket interface {
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	// WritePackets does not retain packets. One that cannot be sent is lost.
	WritePackets(packets []Packet)
	Close() error
}

const (
	// writeTimeout limits the wait for the send buffer, which is full while the host's own interface queues.
	writeTimeout = 20 * time.Millisecond
	// receiveBufferSize is a request, which net.core.rmem_max limits.
	receiveBufferSize = 4 << 20
)

type udpSocket struct {
	*net.UDPConn
	batchWriter *ipv4.PacketConn // WriteBatch serves IPv6 too.

	mutex    sync.Mutex
	messages []ipv4.Message
	buffers  [][]byte
}

// Listen opens the UDP socket with the IP address and port of a TCP listener.
func Listen(listener net.Addr) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(GetAddrPort(listener)))
	if err != nil {
		return nil, err
	}
	if err := conn.SetReadBuffer(receiveBufferSize); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &udpSocket{UDPConn: conn, batchWriter: ipv4.NewPacketConn(conn)}, nil
}

// GetAddrPort returns the zero value if address is not a TCP address.
func GetAddrPort(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort()
}

func (s *udpSocket) WritePackets(packets []Packet) {
	if len(packets) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.messages, s.buffers = s.messages[:0], s.buffers[:0]
	for index, packet := range packets {
		s.buffers = append(s.buffers, packet.Data)
		s.messages = append(s.messages, ipv4.Message{Buffers: s.buffers[index : index+1], OOB: packet.Route.control, Addr: packet.Route.address})
	}
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only on a closed socket.
	for remaining := s.messages; len(remaining) > 0; {
		count, err := s.batchWriter.WriteBatch(remaining, 0)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		// An error is that of the first message, such as an unreachable network.
		remaining = remaining[max(count, 1):]
	}
}
