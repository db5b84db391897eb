package ovscluster

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	flagSYN = 0x02
	flagACK = 0x10
)

// rawEndpoint sends and receives TCP segments without a socket for each connection.
type rawEndpoint struct {
	*net.IPConn
	own, peer netip.Addr
}

// dropResets keeps the machine's stack from ending the connections that have no socket.
func (m *machine) dropResets(t *testing.T) {
	m.MustRun(t, "nft add table ip resets ; add chain ip resets output { type filter hook output priority 0 ; } ; add rule ip resets output tcp flags & rst == rst drop")
}

func (m *machine) openRawEndpoint(t *testing.T, peer *machine) *rawEndpoint {
	m.dropResets(t)
	e := &rawEndpoint{own: m.ip, peer: peer.ip}
	require.NoError(t, m.Enter(func() (err error) {
		e.IPConn, err = net.DialIP("ip4:tcp", nil, &net.IPAddr{IP: peer.ip.AsSlice()})
		return err
	}))
	t.Cleanup(func() { _ = e.Close() })
	return e
}

// sendSegment sends one step of a handshake in which both initial sequence numbers are 0.
func (e *rawEndpoint) sendSegment(sourcePort, destinationPort uint16, flags byte) {
	segment := []byte{12: 5 << 4, 13: flags, 14: 0xff, 19: 0}
	binary.BigEndian.PutUint16(segment, sourcePort)
	binary.BigEndian.PutUint16(segment[2:], destinationPort)
	if flags&flagSYN == 0 {
		segment[7] = 1
	}
	if flags&flagACK != 0 {
		segment[11] = 1
	}
	binary.BigEndian.PutUint16(segment[16:], computeChecksum(slices.Concat(e.own.AsSlice(), e.peer.AsSlice(), []byte{0, unix.IPPROTO_TCP, 0, byte(len(segment))}, segment)))
	_, _ = e.Write(segment) // A flood ignores losses.
}

// answerSegments answers each segment with receivedFlags, and then calls onAnswer, until the endpoint is closed.
func (e *rawEndpoint) answerSegments(receivedFlags, answerFlags byte, onAnswer func()) {
	for segment := make([]byte, 200); ; {
		if _, _, err := e.ReadFrom(segment); err != nil {
			return
		}
		if segment[13] == receivedFlags {
			e.sendSegment(binary.BigEndian.Uint16(segment[2:]), binary.BigEndian.Uint16(segment), answerFlags)
			onAnswer()
		}
	}
}

// startFlood completes handshakes as fast as the switch answers, and never closes
// them. Unlike unanswered packets, these leave entries that a full table keeps.
func (m *machine) startFlood(t *testing.T, peer *machine) (stop func()) {
	const windowSize, firstPort, portCount = 32, 2000, 60000
	client, server := m.openRawEndpoint(t, peer), peer.openRawEndpoint(t, m)
	answers := make(chan struct{}, windowSize)
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	workers.Go(func() { server.answerSegments(flagSYN, flagSYN|flagACK, func() {}) })
	workers.Go(func() {
		client.answerSegments(flagSYN|flagACK, flagACK, func() {
			select {
			case answers <- struct{}{}:
			default:
			}
		})
	})
	workers.Go(func() {
		for index, sendCount := 0, windowSize; !isStopped.Load(); {
			for range sendCount {
				client.sendSegment(uint16(firstPort+index%portCount), uint16(firstPort+index/portCount), flagSYN)
				index++
			}
			select {
			case <-answers:
				sendCount = 1
			case <-time.After(100 * time.Millisecond):
				sendCount = windowSize
			}
		}
	})
	stop = sync.OnceFunc(func() {
		isStopped.Store(true)
		_, _ = client.Close(), server.Close()
		workers.Wait()
	})
	t.Cleanup(stop)
	return stop
}

// connectionLoad is the TCP connections from one machine to another.
type connectionLoad struct {
	client  *machine
	address string
	// isShort means that the server closes each connection at once. Otherwise it stays open.
	isShort bool
	// dialCount selects the source port.
	dialCount atomic.Int64
	// recent keeps the last sockets open, because only they answer a late copy of a SYN without restarting the handshake.
	recent chan net.Conn
}

func newConnectionLoad(t *testing.T, client, server *machine, isShort bool) *connectionLoad {
	if !isShort {
		client.dropResets(t)
		server.dropResets(t)
	}
	var listener net.Listener
	require.NoError(t, server.Enter(func() (err error) {
		listener, err = net.Listen("tcp4", server.ip.String()+":0")
		return err
	}))
	t.Cleanup(func() { _ = listener.Close() })
	load := &connectionLoad{client: client, address: listener.Addr().String(), isShort: isShort, recent: make(chan net.Conn, 1000)}
	t.Cleanup(func() {
		for range len(load.recent) {
			_ = (<-load.recent).Close()
		}
	})
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = load.releaseSocket(connection) // A failure shows in the table's count.
		}
	}()
	return load
}

// releaseSocket frees the descriptor, soon or at once. In repair mode that sends no packet, so a held connection stays open for the switch.
func (l *connectionLoad) releaseSocket(connection net.Conn) error {
	if l.isShort {
		return connection.Close()
	}
	for {
		select {
		case l.recent <- connection:
			return nil
		default:
		}
		if err := closeSilently(<-l.recent); err != nil {
			return err
		}
	}
}

func closeSilently(connection net.Conn) error {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1)
	})
	return errors.Join(controlError, err)
}

func (l *connectionLoad) openConnection() error {
	const firstPort, portCount = 1024, 64000
	dialer := net.Dialer{Timeout: deliveryTimeout, KeepAlive: -1, LocalAddr: &net.TCPAddr{Port: firstPort + int(l.dialCount.Add(1)%portCount)}}
	connection, err := dialer.Dial("tcp4", l.address)
	if err != nil {
		return err
	}
	if l.isShort {
		err = connection.SetDeadline(time.Now().Add(deliveryTimeout))
		if err == nil {
			_, err = io.ReadAll(connection)
		}
	}
	return errors.Join(err, l.releaseSocket(connection))
}

// openConnections opens up to rate connections a second while shouldContinue, and stops at the first failure.
func (l *connectionLoad) openConnections(rate int, shouldContinue func(index int) bool) (openedCount int, err error) {
	const workerCount = 8
	var nextIndex, opened atomic.Int64
	start, results := time.Now(), make(chan error, workerCount)
	for range workerCount {
		go func() {
			results <- l.client.Enter(func() error {
				for index := int(nextIndex.Add(1) - 1); shouldContinue(index); index = int(nextIndex.Add(1) - 1) {
					time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
					if err := l.openConnection(); err != nil {
						return err
					}
					opened.Add(1)
				}
				return nil
			})
		}()
	}
	for range workerCount {
		if workerError := <-results; workerError != nil {
			err = workerError
		}
	}
	return int(opened.Load()), err
}

// countRepeatedSYNs returns the number of times that the machine has sent a SYN again.
func (m *machine) countRepeatedSYNs(t *testing.T) int {
	output, err := m.Run("nstat --ignore --noupdate --zeros TcpExtTCPSynRetrans")
	require.NoError(t, err)
	count, err := strconv.Atoi(strings.Fields(output)[2])
	require.NoError(t, err, output)
	return count
}
