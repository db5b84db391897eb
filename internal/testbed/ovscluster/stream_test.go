package ovscluster

import (
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

const (
	// streamWindowSize limits the packets after the last one that has arrived. A socket of the userspace datapath
	// holds about 250, so without a window a switch that does not run for 250 ms would lose packets.
	streamWindowSize = 64
	// fullWindowInterval separates the packets while the window is full, because they may all be lost.
	fullWindowInterval = 100 * time.Millisecond
	// reorderingTimeout is how long a packet may arrive after a later one.
	reorderingTimeout = time.Second
)

type streamResult struct {
	sentCount, lostCount int
	longestGap           time.Duration
}

// stream sends a numbered UDP packet every millisecond.
type stream struct {
	t                *testing.T
	sender, receiver *net.UDPConn
	// sendMutex is held while the stream is paused, and precedes mutex.
	sendMutex sync.Mutex

	mutex sync.Mutex
	streamResult
	received map[int]bool
	// windowStart is the index after the highest one in received.
	windowStart int
	lastSent    time.Time
	isStopped   bool
}

// startStream is openStream for a stream that needs no pause.
func (m *machine) startStream(t *testing.T, destination *machine) (stop func() streamResult) {
	return m.openStream(t, destination).stop
}

func (m *machine) openStream(t *testing.T, destination *machine) *stream {
	s := &stream{t: t, sender: m.listenUDP(t, m.ip), receiver: destination.listenUDP(t, destination.ip), received: map[int]bool{}}
	raw, err := s.receiver.SyscallConn()
	require.NoError(t, err)
	// A stall of this process must not count as loss in the network.
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20)
	}))
	require.NoError(t, err)
	go s.receivePackets()
	go func() {
		for ticks := time.Tick(time.Millisecond); t.Context().Err() == nil && s.sendIfDue(); {
			<-ticks
		}
	}()
	return s
}

// sendIfDue reports whether the stream continues.
func (s *stream) sendIfDue() bool {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped && (s.sentCount-s.windowStart < streamWindowSize || time.Since(s.lastSent) >= fullWindowInterval) {
		s.sendPacket()
	}
	return !s.isStopped
}

// sendPacket requires mutex. A failed send counts as loss.
func (s *stream) sendPacket() {
	_, _ = s.sender.WriteTo(binary.BigEndian.AppendUint64(nil, uint64(s.sentCount)), s.receiver.LocalAddr())
	s.sentCount, s.lastSent = s.sentCount+1, time.Now()
}

// receivePackets returns when the test closes the socket.
func (s *stream) receivePackets() {
	for packet, previous := make([]byte, 8), time.Now(); ; previous = time.Now() {
		if _, err := s.receiver.Read(packet); err != nil {
			return
		}
		index := int(binary.BigEndian.Uint64(packet))
		s.mutex.Lock()
		s.received[index], s.windowStart, s.longestGap = true, max(s.windowStart, index+1), max(s.longestGap, time.Since(previous))
		s.mutex.Unlock()
	}
}

// pauseDuring calls action while no packet is in flight. It fails the test if the path stays broken.
func (s *stream) pauseDuring(action func()) {
	s.t.Helper()
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	ovstest.WaitUntil(s.t, "the last packet of the stream has arrived", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.windowStart < s.sentCount && time.Since(s.lastSent) >= reorderingTimeout {
			s.sendPacket()
		}
		return s.windowStart == s.sentCount
	})
	action()
}

// stop counts a packet as lost only after a later one has arrived, so a delay of any length is no loss.
func (s *stream) stop() streamResult {
	s.t.Helper()
	s.pauseDuring(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isStopped = true
	})
	time.Sleep(reorderingTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostCount = s.sentCount - len(s.received)
	for index := range s.sentCount {
		if !s.received[index] {
			s.t.Logf("packet %d of %d is the first that the stream has lost", index, s.sentCount)
			break
		}
	}
	return s.streamResult
}
