package simnet

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

const (
	linkRate      = 1e6
	queueDuration = 50 * time.Millisecond
)

// fixture is a server behind a limited link, and a client.
type fixture struct {
	t              *testing.T
	network        *Network
	server, client *Process
	listener       net.Listener
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: New()}
		f.server, f.client = f.network.AddHost().StartProcess(), f.network.AddHost().StartProcess()
		defer f.network.Close()
		defer f.server.Kill()
		defer f.client.Kill()
		f.server.host.SetLink(linkRate, queueDuration)
		var err error
		f.listener, err = f.server.Listen("tcp", "0.0.0.0:1")
		require.NoError(t, err)
		test(t, f)
	})
}

func (f *fixture) dial(settings *net.Dialer) (net.Conn, error) {
	return f.client.NewDialer(settings).DialContext(f.t.Context(), "tcp", f.listener.Addr().String())
}

func (f *fixture) connect(settings *net.Dialer) (serverEnd, clientEnd net.Conn) {
	clientEnd, err := f.dial(settings)
	require.NoError(f.t, err)
	serverEnd, err = f.listener.Accept()
	require.NoError(f.t, err)
	return serverEnd, clientEnd
}

func dropAll(_, _ *Host, _ int) bool { return true }

// transfer checks that size bytes arrive intact, and returns the sender's largest smoothed round trip.
func (f *fixture) transfer(size int) (maxRoundTrip time.Duration) {
	serverEnd, clientEnd := f.connect(&net.Dialer{})
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // It never fails.
	go func() {
		_, err := serverEnd.Write(sent)
		assert.NoError(f.t, err)
	}()
	socket, _ := serverEnd.(syscall.Conn).SyscallConn()
	for offset := 0; offset < size; {
		count, err := clientEnd.Read(received[offset:])
		require.NoError(f.t, err)
		info, err := tcpinfo.Get(socket)
		require.NoError(f.t, err)
		offset, maxRoundTrip = offset+count, max(maxRoundTrip, time.Duration(info.Rtt)*time.Microsecond)
	}
	require.Equal(f.t, sent, received)
	require.NoError(f.t, serverEnd.Close())
	_, err := clientEnd.Read(received)
	require.Equal(f.t, io.EOF, err)
	return maxRoundTrip
}

func TestTransferFillsTheLinkAndItsQueue(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		maxRoundTrip := f.transfer(3 * linkRate)
		assert.InEpsilon(t, 3.0*(segmentSize+tcpHeaderSize)/segmentSize, time.Since(start).Seconds(), 0.02)
		assert.InEpsilon(t, queueDuration, maxRoundTrip, 0.1)
		egress, _ := f.server.host.GetCounts()
		assert.Positive(t, egress.DroppedPackets)
	})
}

func TestTransferSurvivesLoss(t *testing.T) {
	for seed := range uint64(20) {
		runFixture(t, func(_ *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			f.network.AddFilter(func(_, _ *Host, _ int) bool { return random.IntN(10) == 0 })
			f.transfer(200_000)
		})
	}
}

func TestRetransmissionBacksOff(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		serverEnd, clientEnd := f.connect(&net.Dialer{})
		start := time.Now()
		time.AfterFunc(2*time.Second, f.network.AddFilter(dropAll))
		_, err := serverEnd.Write([]byte{1})
		require.NoError(t, err)
		require.NoError(t, clientEnd.SetReadDeadline(start.Add(time.Second)))
		_, err = clientEnd.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, clientEnd.SetReadDeadline(time.Time{}))
		_, err = clientEnd.Read(make([]byte, 1))
		require.NoError(t, err)
		require.InEpsilon(t, (1+2+4+8)*minTimeout, time.Since(start), 0.02)
	})
}

func TestDialerSettingsEndASilentConnection(t *testing.T) {
	setUserTimeout := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 4000))
		})
	}
	for _, settings := range []*net.Dialer{
		{Control: setUserTimeout}, {KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3}},
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			_, clientEnd := f.connect(settings)
			time.Sleep(time.Minute)
			f.network.AddFilter(dropAll)
			start := time.Now()
			_, err := clientEnd.Write([]byte{1})
			require.NoError(t, err)
			_, err = clientEnd.Read(make([]byte, 1))
			require.ErrorIs(t, err, syscall.ETIMEDOUT)
			require.InDelta(t, 4, time.Since(start).Seconds(), 2)
			_, err = f.dial(&net.Dialer{Timeout: time.Second})
			require.True(t, os.IsTimeout(err), err)
		})
	}
}

func TestKilledProcessResetsAndRefusesConnections(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, clientEnd := f.connect(&net.Dialer{})
		f.server.Kill()
		_, err := clientEnd.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = f.dial(&net.Dialer{})
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestDatagramWaitsForAStall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		receiver, err := f.server.ListenDatagrams(1)
		require.NoError(t, err)
		sender, err := f.client.DialDatagrams(netip.AddrPortFrom(f.server.host.Address, 1))
		require.NoError(t, err)
		start := time.Now()
		f.server.host.Stall(time.Second)
		_, err = sender.Write([]byte("data"))
		require.NoError(t, err)
		count, source, err := receiver.ReadFromUDPAddrPort(make([]byte, 10))
		require.NoError(t, err)
		require.Equal(t, 4, count)
		require.Equal(t, sender.LocalAddr().String(), source.String())
		require.InEpsilon(t, time.Second, time.Since(start), 0.01)
	})
}
