package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a controller's UDP socket.
type Socket interface {
	// ReadFromUDPAddrPort returns net.ErrClosed after Close.
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	// WritePackets may be called concurrently, and neither blocks nor retains packets.
	// It returns those for which the send buffer has no room. Any other that cannot be sent is lost.
	WritePackets(packets []Packet) (unsent []Packet)
	Close() error
}

// Route is the pair of addresses of a session's datagrams. It is immutable.
type Route struct {
	Remote netip.AddrPort
	// name is Remote as a struct sockaddr. An IPv6 socket accepts that of IPv4 too.
	name []byte
	// control sets the source address: an agent's socket accepts only the one that it has dialed.
	control []byte
	// storage holds name and control, also for IPv6, so that a route is one cache miss.
	storage [72]byte
}

// NewPeerRoute returns the route to remote from the source address that the kernel chooses.
func NewPeerRoute(remote netip.AddrPort) *Route {
	if remote.Addr().Unmap().Is4() {
		return newRoute(netip.IPv4Unspecified(), remote)
	}
	return newRoute(netip.IPv6Unspecified(), remote)
}

func newRoute(local netip.Addr, remote netip.AddrPort) *Route {
	route, address := &Route{Remote: remote}, remote.Addr().Unmap()
	// These calls fail only for a type without a fixed size.
	if address.Is4() {
		route.name, _ = binary.Append(nil, binary.NativeEndian, unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.As4()})
	} else {
		scope, _ := strconv.ParseUint(address.Zone(), 10, 32) // Only a link-local address has a zone.
		route.name, _ = binary.Append(nil, binary.NativeEndian, unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: address.As16(), Scope_id: uint32(scope)})
	}
	binary.BigEndian.PutUint16(route.name[unsafe.Offsetof(unix.RawSockaddrInet4{}.Port):], remote.Port())
	if local.Is4() {
		route.control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	} else {
		route.control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
	}
	stored := append(append(route.storage[:0], route.control...), route.name...)
	route.control, route.name = stored[:len(route.control)], stored[len(route.control):]
	return route
}

const (
	// bufferSize is a request, which net.core.rmem_max and wmem_max limit.
	bufferSize = 4 << 20
	// maxMessageCount is the number of datagrams in one system call.
	maxMessageCount = 64
)

// blockingSocket bypasses Go's poller, which admits one writer at a time, and
// which the kernel wakes for every datagram that leaves the send buffer.
type blockingSocket struct {
	file     *os.File
	raw      syscall.RawConn
	isClosed atomic.Bool
}

// Listen opens the UDP socket with the IP address and port of a TCP listener.
func Listen(listener net.Addr) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(GetAddrPort(listener)))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	raw, _ := conn.SyscallConn() // It fails only for a nil conn, as does that of a file.
	var descriptor int
	_ = raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	err = errors.Join(conn.SetReadBuffer(bufferSize), conn.SetWriteBuffer(bufferSize), unix.SetNonblock(descriptor, false))
	socket := &blockingSocket{file: os.NewFile(uintptr(descriptor), "udp")}
	if err != nil {
		return nil, errors.Join(err, socket.file.Close())
	}
	socket.raw, _ = socket.file.SyscallConn()
	return socket, nil
}

// GetAddrPort returns the zero value if address is not a TCP address.
func GetAddrPort(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort()
}

func (s *blockingSocket) ReadFromUDPAddrPort(buffer []byte) (size int, source netip.AddrPort, err error) {
	var address unix.Sockaddr
	_ = s.raw.Control(func(descriptor uintptr) { size, address, err = unix.Recvfrom(int(descriptor), buffer, 0) })
	if s.isClosed.Load() {
		return 0, source, net.ErrClosed
	}
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		source = netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		ip := netip.AddrFrom16(address.Addr)
		if address.ZoneId != 0 {
			ip = ip.WithZone(strconv.FormatUint(uint64(address.ZoneId), 10))
		}
		source = netip.AddrPortFrom(ip, uint16(address.Port))
	}
	return max(size, 0), source, err
}

func (s *blockingSocket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// GetReadDelay returns the time from the arrival of the datagram that was last read from socket
// until now, or 0 unless socket is a syscall.Conn. The first call makes the kernel record arrivals.
func GetReadDelay(socket any, now time.Time) (delay time.Duration) {
	source, isSocket := socket.(syscall.Conn)
	if !isSocket {
		return 0
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		var arrival unix.Timespec
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&arrival)))
		if errno == 0 {
			delay = max(0, time.Duration(now.UnixNano()-arrival.Nano()))
		}
	})
	return delay
}

func (s *blockingSocket) Close() error {
	s.isClosed.Store(true)
	// On a socket that is not connected, shutdown reports an error but wakes the reader.
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	return s.file.Close()
}

// messageVector is the argument of sendmmsg(2).
type messageVector struct {
	headers [maxMessageCount]struct {
		unix.Msghdr
		sentSize uint32
	}
	buffers [maxMessageCount]unix.Iovec
}

var messageVectors = sync.Pool{New: func() any { return new(messageVector) }}

func (s *blockingSocket) WritePackets(packets []Packet) (unsent []Packet) {
	vector := messageVectors.Get().(*messageVector)
	defer messageVectors.Put(vector)
	_ = s.raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		for len(packets) > 0 {
			count := min(len(packets), maxMessageCount)
			for index, packet := range packets[:count] {
				buffer, header, route := &vector.buffers[index], &vector.headers[index], packet.Route
				buffer.Base = &packet.Data[0]
				buffer.SetLen(len(packet.Data))
				header.Msghdr = unix.Msghdr{Name: &route.name[0], Namelen: uint32(len(route.name)), Iov: buffer, Iovlen: 1, Control: &route.control[0]}
				header.SetControllen(len(route.control))
			}
			sentCount, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, descriptor, uintptr(unsafe.Pointer(&vector.headers)), uintptr(count), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
			switch errno {
			case 0:
				packets = packets[sentCount:]
			case unix.EINTR:
			case unix.EAGAIN:
				return
			default: // The error is that of the first packet, such as an unreachable network.
				packets = packets[1:]
			}
		}
	})
	return packets
}
