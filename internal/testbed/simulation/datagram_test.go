package simulation

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
)

// socketQueueLength is the number of datagrams in a receive buffer.
const socketQueueLength = 64

// hostAddress is that of every simulated host.
var hostAddress = netip.MustParseAddr("192.0.2.1")

// addressedConn is a pipe with the address of a TCP connection. port is the controller's UDP port at the time of the dial.
type addressedConn struct {
	net.Conn
	port *datagramPort
}

func (addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(hostAddress, 1))
}

// datagramPort is a controller's datagram.Socket.
type datagramPort struct {
	received  chan receivedDatagram
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// sockets are the agents', by port number.
	sockets []*agentSocket
}

type receivedDatagram struct {
	data   []byte
	source netip.AddrPort
}

func newDatagramPort() *datagramPort {
	return &datagramPort{received: make(chan receivedDatagram, socketQueueLength), closed: make(chan struct{})}
}

func (p *datagramPort) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	select {
	case received := <-p.received:
		return copy(buffer, received.data), received.source, nil
	case <-p.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (p *datagramPort) WritePackets(packets []datagram.Packet) (unsent []datagram.Packet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, packet := range packets {
		socket := p.sockets[packet.Route.Remote.Port()]
		socket.transmit(packet.Data, &socket.route.down, func(data []byte) { offerTo(socket.received, data) })
	}
	return nil
}

func (p *datagramPort) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

func offerTo[T any](queue chan T, value T) {
	select {
	case queue <- value:
	default:
	}
}

// agentSocket is an agent's UDP socket. The pipe provides Read with its deadline.
type agentSocket struct {
	net.Conn
	world      *world
	route      *route
	controller *controller
	port       *datagramPort
	address    netip.AddrPort
	stream     string
	received   chan []byte
}

func (h *hypervisor) dialDatagram(target agent.Controller, connection net.Conn) (net.Conn, error) {
	w, port := h.world, connection.(addressedConn).port
	readEnd, writeEnd := net.Pipe()
	socket := &agentSocket{
		Conn: readEnd, world: w, route: h.routes[target.Address], controller: w.getController(target.Address), port: port,
		stream: "udp" + h.name + target.Address, received: make(chan []byte, socketQueueLength),
	}
	port.mutex.Lock()
	defer port.mutex.Unlock()
	socket.address, port.sockets = netip.AddrPortFrom(hostAddress, uint16(len(port.sockets))), append(port.sockets, socket)
	w.group.Go(func() {
		for {
			select {
			case data := <-socket.received:
				_, _ = writeEnd.Write(data) // A closed socket drops it.
			case <-w.ctx.Done():
				return
			}
		}
	})
	return socket, nil
}

func (s *agentSocket) Write(packet []byte) (int, error) {
	s.transmit(packet, &s.route.up, func(data []byte) { offerTo(s.port.received, receivedDatagram{data, s.address}) })
	return len(packet), nil
}

// transmit drops, duplicates and reorders. What a paused controller sends arrives when it resumes.
func (s *agentSocket) transmit(packet []byte, direction *gate, deliver func([]byte)) {
	anomalyProbability := s.world.anomalyProbability
	var loss float64
	var isBlocked bool
	s.route.configure(func(r *route) { loss, isBlocked = max(r.lossProbability, anomalyProbability), r.blocksDatagrams })
	// The packet number distinguishes the datagrams of one instant.
	random := s.world.newRandom(s.stream + string(packet[8:16]))
	for copyCount := 0; copyCount == 0 || random.Float64() < anomalyProbability; copyCount++ {
		if isBlocked || direction.isClosed() || random.Float64() < loss {
			continue
		}
		data, maxDelay := slices.Clone(packet), time.Millisecond
		if random.Float64() < anomalyProbability {
			maxDelay = 300 * time.Millisecond
		}
		delay := 50*time.Microsecond + time.Duration(random.Int64N(int64(maxDelay)))
		s.world.group.Go(func() {
			time.Sleep(delay)
			if waitForGates(s.world.ctx.Done(), &s.controller.running) {
				deliver(data)
			}
		})
	}
}

func TestBlockedDatagramsCauseNoFailover(t *testing.T) {
	for name, isBlockedAtStart := range map[string]bool{"at the start": true, "later": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 3, func(w *world) {
				generator, h := intenttest.NewGenerator(1), w.addHypervisor(intenttest.ListHypervisors()[0])
				master := w.rankControllers(h)[0]
				runLoad := func(isBlocked bool, duration time.Duration) {
					h.routes[master.name].configure(func(r *route) { r.blocksDatagrams = isBlocked })
					for end := time.Now().Add(duration); time.Now().Before(end); {
						w.log.append(intent.NewTransactionCommand(generator.GenerateRequest()))
						w.waitForDelivery(1500 * time.Millisecond)
					}
					require.Equal(w.t, !isBlocked, master.getSessionServer().GetStatistics().DatagramSessions == 1)
				}
				h.routes[master.name].blocksDatagrams = isBlockedAtStart
				h.startAgent()
				runLoad(isBlockedAtStart, 3*time.Second)
				runLoad(true, 5*time.Second)
				runLoad(false, 10*time.Second)
				require.Equal(w.t, uint64(1), h.agent.GetStatus().Snapshots)
				require.Equal(w.t, isBlockedAtStart, master.getSessionServer().GetStatistics().DatagramFallbacks == 0)
			})
		})
	}
}

func TestAgentWithoutAUDPSocketStaysOnTheConnection(t *testing.T) {
	simulate(t, 1, 3, func(w *world) {
		generator, h := intenttest.NewGenerator(1), w.addHypervisor(intenttest.ListHypervisors()[0])
		h.config.DialDatagram = func(agent.Controller, net.Conn) (net.Conn, error) { return nil, syscall.EMFILE }
		h.startAgent()
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
			w.log.append(intent.NewTransactionCommand(generator.GenerateRequest()))
			w.waitForDelivery(1500 * time.Millisecond)
		}
		require.Equal(w.t, uint64(1), h.agent.GetStatus().Snapshots)
		require.Zero(w.t, w.rankControllers(h)[0].getSessionServer().GetStatistics().DatagramSessions)
	})
}
